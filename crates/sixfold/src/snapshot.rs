//! `sixfold snapshot`: taking, listing, comparing, restoring and deleting [snapshots](sixfold_fs::snapshots).

use std::fmt;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Serialize;
use sixfold_cluster::{Connection, Options};
use sixfold_fs::item::Name;
use sixfold_fs::snapshots::{self, Change, Reader, Restored, Snapshot, Target, format_time, scheduled_name};
use sixfold_fs::{Client, Error};
use sixfold_protocol::InodeId;
use sixfold_protocol::id::Era;
use sixfold_protocol::snapshot::SNAPSHOTS_MAX;

use crate::access::{self, Inquiry};
use crate::advice::command;
use crate::process::{report, say};
use crate::words::{printable, size};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Take a snapshot of the whole volume. It stays until it is deleted.
    Create {
        /// Letters, digits and any of -_.:+@
        name: String,
        #[command(flatten)]
        access: access::Args,
    },
    /// List the snapshots, and the data that each alone holds.
    List(Inquiry),
    /// Delete a snapshot, and free what only it holds.
    Delete {
        /// The snapshot.
        #[arg(required_unless_present = "stranded")]
        name: Option<String>,
        /// Delete what is left of the snapshots that set 0 lost when it went back in time.
        #[arg(long, conflicts_with = "name")]
        stranded: bool,
        #[command(flatten)]
        access: access::Args,
    },
    /// List the paths that differ between two snapshots: + is added, - removed, and M modified.
    Diff {
        /// The snapshot to start from.
        old: String,
        /// The snapshot to compare it with.
        new: String,
        /// Look only below this path, from the top of the volume.
        #[arg(default_value = "/")]
        path: PathBuf,
        #[command(flatten)]
        inquiry: Inquiry,
    },
    /// Copy back what is missing of a file or a tree. Nothing that exists is changed.
    Restore {
        /// The snapshot.
        name: String,
        /// What to copy, from the top of the volume.
        path: PathBuf,
        /// Copy it to this path instead.
        #[arg(long, value_name = "PATH")]
        to: Option<PathBuf>,
        #[command(flatten)]
        inquiry: Inquiry,
    },
    /// Set how often the servers take a snapshot by themselves.
    Schedule {
        /// The minutes between two snapshots, or `off`.
        #[arg(value_name = "MINUTES|off", value_parser = interval)]
        interval: Duration,
        #[command(flatten)]
        access: access::Args,
    },
}

fn interval(text: &str) -> Result<Duration> {
    match text.parse::<u32>() {
        Ok(minutes @ 1..) => Ok(Duration::from_secs(60) * minutes),
        _ if text == "off" => Ok(Duration::ZERO),
        _ => bail!("give a number of minutes, or `off`"),
    }
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { name, access } => on(&access, |client| create(client, name)),
        Command::Delete { name: Some(name), access, .. } => on(&access, |client| delete(client, name)),
        Command::Delete { name: None, access, .. } => on(&access, delete_stranded),
        Command::List(Inquiry { access, json }) => {
            let connection = connect(&access)?;
            let listing = list(connection.client().clone(), connection.volume().has_snapshot_schedule());
            let listing = connection.block_on(listing);
            connection.close();
            report(&listing?, json)
        }
        Command::Diff { old, new, path, inquiry } => {
            on(&inquiry.access, |client| diff(client, [old, new], path, inquiry.json))
        }
        Command::Restore { name, path, to, inquiry } => {
            let copied = on(&inquiry.access, |client| restore(client, name, path, to))?;
            report(&copied, inquiry.json)?;
            ensure!(
                copied.failed.is_empty(),
                "the restore is not complete; remove the causes and run it again, or restore those paths elsewhere with --to"
            );
            Ok(())
        }
        Command::Schedule { interval, access } => on(&access, |client| schedule(client, interval)),
    }
}

fn connect(access: &access::Args) -> Result<Connection> {
    Ok(Connection::start(&access.as_admin()?, Options { name: "snapshot".into(), ..Options::default() })?)
}

/// A server shows its description before its first answer. So the client knows every set once it has read the catalog.
fn on<T: Send + 'static, F>(access: &access::Args, task: impl FnOnce(Client) -> F) -> Result<T>
where
    F: Future<Output = Result<T>> + Send + 'static,
{
    let connection = connect(access)?;
    let outcome = connection.block_on(task(connection.client().clone()));
    connection.close();
    outcome
}

pub(crate) async fn find(client: &Client, name: &str) -> Result<Era> {
    let catalog = snapshots::catalog(client).await?;
    let missing = || format!("there is no snapshot {name:?}; {} shows them", command("snapshot list"));
    Ok(catalog.find(name.as_bytes()).with_context(missing)?.era)
}

async fn create(client: Client, name: String) -> Result<()> {
    ensure!(
        Snapshot::is_name(&name),
        "a name begins with a letter or a digit, and has up to 64 of those and of the signs -_.:+@"
    );
    match snapshots::take(&client, &name, false).await {
        Err(Error::Exists) => bail!("there is a snapshot {name} already"),
        Err(Error::TooManyLinks) => bail!("a volume has at most {SNAPSHOTS_MAX} snapshots; delete one first"),
        taken => taken.with_context(|| format!("cannot take a snapshot; see {}", command("status")))?,
    };
    say(format_args!("Took snapshot {name}. Any mount shows it under .snapshots/{name}/."));
    Ok(())
}

async fn delete(client: Client, name: String) -> Result<()> {
    snapshots::delete(&client, vec![find(&client, &name).await?]).await?;
    say(format_args!("Deleted snapshot {name}."));
    Ok(())
}

async fn delete_stranded(client: Client) -> Result<()> {
    let stranded = snapshots::catalog(&client).await?.stranded;
    snapshots::delete(&client, stranded.iter().copied().collect()).await?;
    say(format_args!("Deleted {} stranded snapshots.", stranded.len()));
    Ok(())
}

pub(crate) fn describe_stranded(count: usize) -> String {
    format!(
        "{count} snapshots are stranded, since set 0 has gone back to before them. The servers delete no snapshot until it \
         has its right folders back, or you run {}",
        command("snapshot delete --stranded")
    )
}

async fn schedule(client: Client, interval: Duration) -> Result<()> {
    let catalog = snapshots::set_interval(&client, interval).await?;
    // The servers of a volume that has never had a snapshot do not look at the catalog.
    if catalog.interval(false).is_some() && catalog.decided == Era(0) {
        snapshots::take(&client, &scheduled_name(client.wall()), true).await?;
    }
    say(Schedule(catalog.interval(false).map(|it| it.as_secs() / 60)));
    Ok(())
}

#[derive(Serialize)]
struct Listing {
    schedule_minutes: Schedule,
    snapshots: Vec<Line>,
    stranded: usize,
}

#[derive(Serialize)]
struct Schedule(Option<u64>);

#[derive(Serialize)]
struct Line {
    name: String,
    taken_at: String,
    scheduled: bool,
    /// What deleting it would free, unless a set does not answer.
    own_bytes: Option<u64>,
}

async fn list(client: Client, has_schedule: bool) -> Result<Listing> {
    let catalog = snapshots::catalog(&client).await?;
    let mut listing = Listing {
        schedule_minutes: Schedule(catalog.interval(has_schedule).map(|it| it.as_secs() / 60)),
        snapshots: Vec::new(),
        stranded: catalog.stranded.len(),
    };
    for Snapshot { era, name, taken_at, is_scheduled } in catalog.snapshots {
        let own_bytes = snapshots::own_bytes(&client, era).await;
        listing.snapshots.push(Line {
            name,
            taken_at: format_time(taken_at),
            scheduled: is_scheduled,
            own_bytes,
        });
    }
    Ok(listing)
}

fn names_in(path: &Path) -> Result<Vec<Name>> {
    let steps = path.components().filter(|it| !matches!(it, Component::RootDir | Component::CurDir));
    let name = |step| match step {
        Component::Normal(name) => Ok(Name::copy_from_slice(name.as_bytes())),
        _ => Err(anyhow!("give {} without `..`", path.display())),
    };
    steps.map(name).collect()
}

async fn diff(client: Client, [old, new]: [String; 2], path: PathBuf, json: bool) -> Result<()> {
    let (eras, reader) = ([find(&client, &old).await?, find(&client, &new).await?], Reader::new(&client));
    let (above, _readings) = (names_in(&path)?, eras.map(|era| reader.hold(era)));
    let tops = [reader.walk(eras[0], &above).await?, reader.walk(eras[1], &above).await?];
    ensure!(
        tops.into_iter().flatten().any(InodeId::is_directory),
        "neither snapshot has a directory {}",
        path.display()
    );
    let print = |change, below: &[Name]| {
        let path = above.iter().chain(below).flat_map(|name| [&b"/"[..], name].concat());
        let path = String::from_utf8_lossy(&Vec::from_iter(path)).into_owned();
        let (sign, word) = match change {
            Change::Added => ('+', "added"),
            Change::Removed => ('-', "removed"),
            Change::Modified => ('M', "modified"),
        };
        // Whoever has stopped reading wants no more.
        _ = match json {
            true => writeln!(std::io::stdout(), "{}", serde_json::json!({ "change": word, "path": path })),
            false => writeln!(std::io::stdout(), "{sign} {}", printable(&path)),
        };
    };
    Ok(snapshots::diff(&reader, eras, tops, print).await?)
}

async fn restore(client: Client, name: String, path: PathBuf, to: Option<PathBuf>) -> Result<Copied> {
    let (era, reader) = (find(&client, &name).await?, Reader::new(&client));
    let old = reader.walk(era, &names_in(&path)?).await?;
    let old = old.with_context(|| {
        format!("snapshot {name} has no {}; a path starts at the top of the volume", path.display())
    })?;
    let to = to.unwrap_or(path.clone());
    let (mut above, mut dir) = (names_in(&to)?, InodeId::ROOT);
    let is_old_place = above == names_in(&path)?;
    ensure!(is_old_place || above != [".snapshots"], "that name would hide the snapshots; choose another");
    let top = above.iter().flat_map(|name| [&b"/"[..], name].concat()).collect::<Vec<_>>();
    let last = above.pop();
    let (mut old_dir, mut pairs) = (is_old_place.then_some(InodeId::ROOT), Vec::new());
    for step in above {
        let missing = || {
            format!(
                "the volume has no directory {}; restore that instead",
                to.parent().unwrap_or(&to).display()
            )
        };
        dir = client
            .entry(dir, &step)
            .await?
            .map(|it| it.inode)
            .filter(|it| it.is_directory())
            .with_context(missing)?;
        if let Some(old) = old_dir {
            old_dir = reader.entry(era, old, step).await?.map(|it| it.inode);
            pairs.extend(old_dir.map(|old| (old, dir)));
        }
    }
    ensure!(last.is_some() || old.is_directory(), "give the file a name");
    let restored = snapshots::restore(
        &client,
        &reader,
        (era, old),
        Target { dir, name: last, above: is_old_place.then_some(pairs) },
    )
    .await;
    let Restored { names, bytes, existing, unsealed, failed } =
        restored.context("the restore is not complete; run it again")?;
    let in_full = |below: &Name| String::from_utf8_lossy(&[&top[..], below].concat()).into_owned();
    let failed = failed
        .iter()
        .map(|(path, cause)| Failure { path: in_full(path), cause: cause.to_string() })
        .collect();
    Ok(Copied { names, bytes, existing, unsealed: unsealed.iter().map(in_full).collect(), failed })
}

#[derive(Serialize)]
struct Copied {
    names: u64,
    bytes: u64,
    existing: u64,
    unsealed: Vec<String>,
    failed: Vec<Failure>,
}

#[derive(Serialize)]
struct Failure {
    path: String,
    cause: String,
}

impl fmt::Display for Copied {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { names, bytes, existing, unsealed, failed } = self;
        write!(f, "Restored {names} files and directories, with {}.", size(*bytes))?;
        if *existing > 0 {
            write!(f, " {existing} exist, and are left as they are; use --to for their old versions.")?;
        }
        for path in unsealed {
            write!(f, "\n{} was sealed, and its copy is not until you seal it.", printable(path))?;
        }
        failed
            .iter()
            .try_for_each(|Failure { path, cause }| write!(f, "\nNot restored: {}: {cause}", printable(path)))
    }
}

impl fmt::Display for Schedule {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Some(minutes) => {
                write!(f, "The servers take a snapshot every {minutes} min, and thin those out with age.")
            }
            None => write!(f, "The schedule is off. {} turns it on.", command("snapshot schedule 15")),
        }
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if let Some(width) = self.snapshots.iter().map(|line| line.name.len().max("NAME".len())).max() {
            writeln!(f, "{:width$}  {:20}  {:>11}  KEPT", "NAME", "TAKEN", "HOLDS ALONE")?;
            for Line { name, taken_at, scheduled, own_bytes } in &self.snapshots {
                let kept = if *scheduled { "by the schedule" } else { "until deleted" };
                writeln!(
                    f,
                    "{name:width$}  {taken_at:20}  {:>11}  {kept}",
                    own_bytes.map_or("?".into(), size)
                )?;
            }
        }
        if self.stranded > 0 {
            writeln!(f, "{}.", describe_stranded(self.stranded))?;
        }
        self.schedule_minutes.fmt(f)
    }
}
