//! `sixfold quota`: shows and sets the [quotas](sixfold_fs::quotas) of trees, through a mount.

use std::fmt;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use rustix::io::Errno;
use serde::Serialize;
use sixfold_fs::quotas::{Order, Report, Stage, UNLIMITED};
use sixfold_fuse::order_quota;
use sixfold_protocol::id::ProjectId;
use sixfold_protocol::project::PROJECTS_MAX;

use crate::process::{Progress, report};
use crate::words::{printable, size};

const COUNT_POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A directory on a mount.
    path: PathBuf,
    /// Limit its data, as in 500G or 2TiB. With `none` it is only counted.
    #[arg(long, value_name = "N", value_parser = parse_limit)]
    bytes: Option<u64>,
    /// Limit the number of its files and directories, or lift that limit with `none`.
    #[arg(long, value_name = "N", value_parser = parse_limit)]
    files: Option<u64>,
    /// Take its quota away, and stop counting.
    #[arg(long, group = "other", conflicts_with_all = ["bytes", "files"])]
    remove: bool,
    /// Go through the tree again, as after `fsck --repair` has moved files.
    #[arg(long, group = "other", conflicts_with_all = ["bytes", "files"])]
    recount: bool,
    /// Show every quota of the volume, the largest tree first.
    #[arg(long, group = "other", conflicts_with_all = ["bytes", "files"])]
    all: bool,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Quota {
    path: String,
    bytes: u64,
    files: u64,
    bytes_limit: Option<u64>,
    files_limit: Option<u64>,
    /// The servers are still going through the tree.
    counting: bool,
}

#[derive(Serialize)]
struct Listing(Vec<Quota>);

pub(crate) fn run(args: &Args) -> Result<()> {
    let path = args.path.display();
    let dir = File::open(&args.path).with_context(|| format!("cannot open {path}"))?;
    let ask = |order| match order_quota(&dir, order) {
        Ok(found) => Ok(Some(found)),
        Err(error) => match Errno::from_io_error(&error) {
            Some(Errno::NOENT) => Ok(None),
            Some(Errno::NOTTY) => bail!("{path} is not on a Sixfold mount"),
            Some(Errno::PERM) => bail!(
                "that needs root, on a mount without `root-squash`; `--all` also needs the whole volume"
            ),
            Some(Errno::MLINK) => bail!("a volume can have only {PROJECTS_MAX} quotas"),
            _ => Err(error).with_context(|| format!("cannot reach the quota of {path}")),
        },
    };
    if args.all {
        let (mut all, mut after) = (Vec::new(), ProjectId(0));
        while let Some(found) = ask(Order::Next(after))? {
            after = found.id;
            all.push(Quota::new(&found, found.path.as_deref().unwrap_or("(deleted)")));
        }
        all.sort_by_key(|quota| std::cmp::Reverse(quota.bytes));
        return report(&Listing(all), args.json);
    }
    let order = match *args {
        Args { remove: true, .. } => Order::Remove,
        Args { recount: true, .. } => Order::Recount,
        Args { bytes: None, files: None, .. } => Order::Show,
        Args { bytes, files, .. } => Order::Limit { bytes, files },
    };
    let lacks = || {
        anyhow!("{path} has no quota of its own; `--bytes N` gives it one, and `--bytes none` only counts")
    };
    let (mut found, mut progress) = (ask(order)?.ok_or_else(lacks)?, Progress::start());
    while order != Order::Show && found.project.stage != Stage::Counted {
        progress.tell(|| {
            format!("the servers are going through the tree, also if you leave; {} files count", found.files)
        });
        std::thread::sleep(COUNT_POLL);
        match ask(Order::Show)?.filter(|now| now.id == found.id) {
            Some(now) => found = now,
            None if args.remove => return Ok(()),
            None => return Err(lacks()),
        }
    }
    let is_top = |dir: &&std::path::Path| dir.metadata().is_ok_and(|it| it.ino() == found.project.top.0);
    let full = args.path.canonicalize()?;
    let top =
        full.ancestors().find(is_top).map_or("The tree around this mount".into(), |it| it.to_string_lossy());
    report(&Quota::new(&found, &top), args.json)
}

/// `K`, `M`, `G`, `T` and `P` are powers of 1000, as in what the commands print. With an `i` they are powers of 1024.
fn parse_limit(text: &str) -> Result<u64> {
    let limit = if text == "none" { Ok(UNLIMITED) } else { parse_size::parse_size(text) };
    limit.ok().context("give a number such as 20000, 1.5T or 500GiB, or `none`")
}

impl Quota {
    fn new(&Report { project, bytes, files, .. }: &Report, path: &str) -> Self {
        let [bytes_limit, files_limit] =
            [project.bytes, project.files].map(|it| (it != UNLIMITED).then_some(it));
        Self {
            path: printable(path),
            bytes,
            files,
            bytes_limit,
            files_limit,
            counting: project.stage != Stage::Counted,
        }
    }
}

impl fmt::Display for Quota {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let of = |limit: Option<String>| limit.map_or(String::new(), |limit| format!(" of {limit}"));
        let (bytes, files) = (of(self.bytes_limit.map(size)), of(self.files_limit.map(|it| it.to_string())));
        write!(f, "{}: {}{bytes}, {}{files} files", self.path, size(self.bytes), self.files)?;
        let reaches = |taken, limit: Option<u64>| limit.is_some_and(|limit| taken >= limit);
        match self.counting {
            true => write!(f, ", still being counted"),
            false if reaches(self.bytes, self.bytes_limit) || reaches(self.files, self.files_limit) => {
                write!(f, ", full")
            }
            false => Ok(()),
        }
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let lines = Vec::from_iter(self.0.iter().map(Quota::to_string));
        f.write_str(&if lines.is_empty() { "No tree has a quota.".into() } else { lines.join("\n") })
    }
}
