//! What `mount -t sixfold` runs: starts `sixfold mount` in the background, and returns once the mount works.
//!
//! With `remount` it changes the flags of a running mount instead. An option that cannot be honoured is an error.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Permissions};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use rustix::fs::{Mode, OFlags};
use rustix::process::geteuid;
use sixfold_fuse::is_dead_mount;

/// A remount of a volume that is not in fstab goes by the second name, which is the type that the kernel shows.
pub(crate) const NAMES: [&str; 2] = ["mount.sixfold", "mount.fuse.sixfold"];

/// The status with which mount(8) says that a mount has failed.
const MOUNT_FAILURE: u8 = 32;
const ROOTS_LOG: &str = "/var/log/sixfold-mount.log";
/// The flags that the kernel enforces and that are not the default, each with its option for `sixfold mount`.
const FLAGS: [(&str, &str); 4] =
    [("ro", "--read-only"), ("noexec", "--noexec"), ("suid", "--allow-suid"), ("dev", "--allow-dev")];
/// Such a mount is meant to last until `umount`, whatever signal its process or its caller gets.
const LASTING: [&str; 2] = ["--stay-in-place", "--detach"];

/// Mounts a Sixfold volume for mount(8).
#[derive(Parser)]
#[command(name = NAMES[0])]
struct Args {
    /// Some of the servers, with commas, or the path of a volume file.
    source: OsString,
    /// The directory to mount on.
    directory: PathBuf,
    /// Those of mount(8), and those of `sixfold mount` without their dashes.
    #[arg(short, value_delimiter = ',')]
    options: Vec<String>,
    /// Do nothing.
    #[arg(short)]
    fake: bool,
    #[arg(short = 'n', short_aliases = ['s', 'v'], action = clap::ArgAction::Count, hide = true)]
    _ignored: u8,
    #[arg(short = 't', hide = true)]
    _type: Option<String>,
}

/// What the options ask for.
#[derive(Default)]
struct Wanted {
    is_remount: bool,
    may_fail: bool,
    write: Option<&'static str>,
    run: Option<&'static str>,
    set_id: Option<&'static str>,
    devices: Option<&'static str>,
    /// The other options, as `sixfold mount` takes them.
    arguments: Vec<OsString>,
}

pub(crate) fn main() -> ExitCode {
    let args = Args::parse();
    match run(&args) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("{}: {}: {error:#}", NAMES[0], args.directory.display());
            MOUNT_FAILURE.into()
        }
    }
}

fn run(Args { source, directory, options, fake, .. }: &Args) -> Result<()> {
    if *fake {
        return Ok(());
    }
    let (mut wanted, present) = (Wanted::parse(options)?, flags_in_force(directory)?);
    if wanted.is_remount {
        return remount(directory, wanted, &present.context("no volume is mounted there")?);
    }
    let how = if source.as_bytes().contains(&b'/') { "--volume" } else { "--server" };
    wanted.arguments.splice(..0, [how.into(), source.clone()]);
    // `mount -a` does not recognise a FUSE mount as the one in fstab, and would lay another over it.
    let live = |present: Option<_>| present.filter(|_| !is_dead_mount(directory));
    let present = match live(present) {
        Some(present) => present,
        None => match start(directory, &wanted) {
            Ok(()) => return Ok(()),
            // Another command may have waited for the same servers, and come first.
            Err(error) => live(flags_in_force(directory)?).ok_or(error)?,
        },
    };
    let (running, arguments) = (running_on(directory), BTreeSet::from_iter(wanted.arguments.iter().cloned()));
    ensure!(
        !running.is_empty() && running.iter().all(|started_with| *started_with == arguments),
        "it is mounted already, from another source or with other options; unmount it first"
    );
    for flag in wanted.flags().filter(|flag| *flag == "ro" || flag.starts_with("no")) {
        ensure!(present.contains(flag), "it is mounted already, without {flag}; use remount");
    }
    Ok(())
}

impl Wanted {
    fn parse(options: &[String]) -> Result<Self> {
        let mut wanted = Self { write: Some("rw"), run: Some("exec"), ..Self::default() };
        for option in options {
            match option.split_once('=').map_or(option.as_str(), |(name, _)| &option[..=name.len()]) {
                "remount" => wanted.is_remount = true,
                "nofail" => wanted.may_fail = true,
                "ro" | "read-only" => wanted.write = Some("ro"),
                "rw" => wanted.write = Some("rw"),
                "exec" => wanted.run = Some("exec"),
                "noexec" => wanted.run = Some("noexec"),
                "nosuid" => wanted.set_id = Some("nosuid"),
                "nodev" => wanted.devices = Some("nodev"),
                // mount(8) takes these two for defaults, and mostly does not pass them on. So they have second names.
                "suid" | "allow-suid" => wanted.set_id = wanted.set_id.or(Some("suid")),
                "dev" | "allow-dev" => wanted.devices = wanted.devices.or(Some("dev")),
                // These are for mount(8) or systemd. Where `user` implies flags, mount(8) has added those.
                "" | "defaults" | "auto" | "noauto" | "_netdev" | "comment=" => {}
                "user" | "user=" | "nouser" | "users" | "owner" | "group" => {}
                name if name.starts_with("x-") || name.starts_with("X-") => {}
                // Every change is synchronous and no read moves the atime, and each of these allows that.
                "sync" | "async" | "dirsync" | "lazytime" | "nolazytime" | "iversion" | "noiversion" => {}
                "atime" | "noatime" | "diratime" | "nodiratime" | "norelatime" | "nostrictatime" => {}
                "nomand" | "silent" | "loud" | "stay-in-place" => {}
                "relatime" => {
                    eprintln!("{}: reading never moves the atime, so relatime acts as noatime", NAMES[0])
                }
                name if ["strictatime", "mand", "nosymfollow"].contains(&name)
                    || name.ends_with("context=") =>
                {
                    bail!("the option {option} is not supported")
                }
                // A remount is given these from the kernel's own list.
                "user_id=" | "group_id=" | "default_permissions" | "allow_other" => {}
                _ => wanted.arguments.push(format!("--{option}").into()),
            }
        }
        Ok(wanted)
    }

    fn flags(&self) -> impl Iterator<Item = &'static str> {
        [self.write, self.run, self.set_id, self.devices].into_iter().flatten()
    }
}

/// The kernel's options of the volume that is mounted on a directory, if one is.
fn flags_in_force(directory: &Path) -> Result<Option<BTreeSet<String>>> {
    let mut findmnt = Command::new("findmnt");
    findmnt.args([
        "--noheadings",
        "--output",
        "OPTIONS",
        "--types",
        "fuse.sixfold,fuseblk.sixfold",
        "--mountpoint",
    ]);
    let found = findmnt.arg(directory).output().context("cannot run findmnt")?.stdout;
    Ok(String::from_utf8_lossy(&found).lines().last().map(|line| line.split(',').map(String::from).collect()))
}

/// For each `sixfold mount` on a directory, its arguments but for those that a remount can change.
fn running_on(directory: &Path) -> Vec<BTreeSet<OsString>> {
    let namespace = |process: &Path| fs::read_link(process.join("ns/mnt")).ok();
    let arguments = |process: PathBuf| {
        let line = fs::read(process.join("cmdline")).ok()?;
        let words = Vec::from_iter(line.strip_suffix(&[0])?.split(|&byte| byte == 0).map(OsStr::from_bytes));
        let [program, verb, rest @ ..] = &words[..] else { return None };
        let is_it = Path::new(program).ends_with("sixfold")
            && *verb == "mount"
            && rest.contains(&directory.as_os_str())
            && namespace(&process) == namespace("/proc/self".as_ref());
        let is_fixed = |word: &&&OsStr| {
            **word != directory
                && FLAGS.iter().map(|(_, flag)| flag).chain(&LASTING).all(|flag| **word != *flag)
        };
        is_it.then(|| rest.iter().filter(is_fixed).map(OsString::from).collect())
    };
    fs::read_dir("/proc")
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(|entry| arguments(entry.path()))
        .collect()
}

fn remount(directory: &Path, mut wanted: Wanted, present: &BTreeSet<String>) -> Result<()> {
    // mount(8) repeats the options in fstab. Only those with which the mount was started can be in force.
    let running = running_on(directory);
    for argument in &wanted.arguments {
        ensure!(
            running.iter().any(|started_with| started_with.contains(argument)),
            "a remount cannot set {}; unmount the volume, and mount it again",
            argument.to_string_lossy().trim_start_matches('-')
        );
    }
    wanted.set_id.get_or_insert(if present.contains("nosuid") { "nosuid" } else { "suid" });
    wanted.devices.get_or_insert(if present.contains("nodev") { "nodev" } else { "dev" });
    let options = format!("remount,{},noatime", Vec::from_iter(wanted.flags()).join(","));
    let mut mount = Command::new("mount");
    Err(mount.args(["--internal-only", "--options", &options, "sixfold"]).arg(directory).exec())
        .context("cannot run mount")
}

fn start(directory: &Path, wanted: &Wanted) -> Result<()> {
    let mut log = open_log()?;
    let logged_before = log.seek(SeekFrom::End(0))?;
    let mut command = Command::new(std::env::current_exe()?);
    command.arg0("sixfold").arg("mount").args(LASTING).args(&wanted.arguments);
    command.args(
        FLAGS.iter().filter(|(flag, _)| wanted.flags().any(|it| it == *flag)).map(|(_, option)| option),
    );
    command.arg(directory).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log.try_clone()?);
    // systemd does not hold the boot up for such a mount, and never tries it again.
    if wanted.may_fail
        && std::env::var_os("INVOCATION_ID").is_some()
        && !io::IsTerminal::is_terminal(&io::stderr())
    {
        command.env(crate::mount::PATIENCE_VARIABLE, u32::MAX.to_string());
    }
    // A mount prints one line when it is ready, and nothing if it fails.
    let output =
        command.spawn().context("cannot start `sixfold mount`")?.stdout.expect("the output is piped");
    if BufReader::new(output).read_until(b'\n', &mut Vec::new())? == 0 {
        log.seek(SeekFrom::Start(logged_before))?;
        let mut logged = Vec::new();
        log.read_to_end(&mut logged)?;
        bail!("the mount has failed:\n{}", String::from_utf8_lossy(&logged).trim_end());
    }
    Ok(())
}

/// The log names files, also in directories that other users cannot list. And some systems let another user write to
/// `/var/log`, so the log is used only if no link has led to it.
fn open_log() -> Result<File> {
    ensure!(geteuid().is_root(), sixfold_fuse::MountError::NotRoot);
    let path = PathBuf::from(ROOTS_LOG);
    let flags = OFlags::RDWR | OFlags::APPEND | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let opened = rustix::fs::open(&path, flags, Mode::from(0o600));
    let log = File::from(
        opened.with_context(|| format!("cannot open the log {}, or it is a link", path.display()))?,
    );
    let facts = log.metadata()?;
    ensure!(
        facts.is_file() && facts.uid() == geteuid().as_raw() && facts.nlink() == 1,
        "the log {} is a link, or is another user's",
        path.display()
    );
    log.set_permissions(Permissions::from_mode(facts.mode() & 0o700))?;
    Ok(log)
}
