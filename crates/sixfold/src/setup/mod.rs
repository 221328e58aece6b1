//! `sixfold volume` and `sixfold credential`: making a volume, and changing it while it runs.

pub(crate) mod credential;
mod office;
pub(crate) mod volume;

use std::path::PathBuf;

pub(crate) use self::office::Office;

#[derive(clap::Args)]
pub(crate) struct Args<C: clap::Subcommand> {
    /// The volume file. The credentials are in a folder beside it.
    #[arg(long, value_name = "FILE", global = true, default_value = "volume.toml")]
    volume: PathBuf,
    #[command(subcommand)]
    command: C,
}
