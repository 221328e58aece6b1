//! `sixfold policy`: shows or sets how a tree on a mount is written.

use std::path::PathBuf;

use anyhow::{Context, Result};
use sixfold_fuse::orders::Order;

use crate::process::say;
use crate::seal::{check_writable_throughout, give};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Let writes return before they are saved. A machine that is lost may then lose the last of them.
    // Gains small sequential writes at the speed of large ones. Off because a write that has returned is otherwise never lost.
    // Turn it on for trees whose files can be made again, such as renders and caches. See journal/decisions/write-behind.md.
    #[arg(long, value_name = "on|off", value_parser = ["on", "off"], hide_possible_values = true)]
    write_behind: Option<String>,
    /// A directory or a file on a mount. A directory's policy is also set on all beneath it, and what is made there inherits it.
    path: PathBuf,
}

pub(crate) fn run(Args { write_behind, path }: &Args) -> Result<()> {
    let shown = path.display();
    if let Some(word) = write_behind {
        check_writable_throughout(path)?;
        give(&Order::WriteBehind(word == "on"), path)
            .with_context(|| format!("cannot set the policy of {shown}"))?;
    }
    let policy = give(&Order::Show, path).with_context(|| format!("cannot show the policy of {shown}"))?;
    say(format_args!("{shown}: {policy}"));
    Ok(())
}
