//! `sixfold volume`, `credential` and `upgrade`: making a volume, and changing it while it runs.
//!
//! Every command checks first, and asks if it finds a `risk`. If it then fails or is killed, running it again
//! finishes it.

mod admin_dir;
pub(crate) mod credential;
mod risk;
pub(crate) mod upgrade;
pub(crate) mod volume;

use std::path::PathBuf;

pub(crate) use self::admin_dir::{AUTHORITY, AdminDir};

#[derive(clap::Args)]
pub(crate) struct Args<C: clap::Subcommand> {
    /// The volume file. The credentials are in a folder beside it.
    #[arg(long, value_name = "FILE", global = true, default_value = "volume.toml")]
    volume: PathBuf,
    #[command(subcommand)]
    command: C,
}
