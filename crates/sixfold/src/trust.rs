//! Whether another user could have prepared a file or a folder, or could swap it later.
//!
//! A command's paths say which files it writes, which servers it believes, and where the volume gets mounted. Whoever can put
//! a link on the way can aim those at anything that the command's user may change. So root checks every path that it is
//! given, one name at a time. Once no other user controls any step, the path cannot change between the check and its use.

use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::Mode;
use rustix::process::{getegid, geteuid};
use sixfold_fuse::is_dead_mount;

/// As many as Linux follows in one path.
const LINKS_MAX: usize = 40;

/// Fails if another user controls `folder` or any step of the way to it, whoever runs the command. A path is checked as far
/// as it exists.
pub(crate) fn check_own_folder(folder: &Path) -> Result<()> {
    let mut walk = Walk::new(Missing::Accept)?;
    let Some(reached) = walk.follow(folder)? else { return Ok(()) };
    check_own(&reached)
}

/// Keeps root from reading a file that another user controls.
pub(crate) fn check_file(file: &Path) -> Result<()> {
    as_root(file, || Walk::new(Missing::Distrust)?.follow(file).map(drop))
}

/// Keeps root from using a folder that another user controls, or that holds anything of another user's.
pub(crate) fn check_folder(folder: &Path) -> Result<()> {
    as_root(folder, || Walk::new(Missing::Distrust)?.check_tree(folder))
}

/// Makes a folder, and those above it, with these permissions. Root checks them as [`check_folder`] does.
pub(crate) fn make_folder(folder: &Path, mode: u32) -> Result<()> {
    as_root(folder, || Walk::new(Missing::Make(mode))?.check_tree(folder))?;
    let made = DirBuilder::new().recursive(true).mode(mode).create(folder);
    made.with_context(|| format!("cannot make the folder {}", folder.display()))
}

/// A new tmpfs is open to all. Root closes it, if it holds only names that are `expected`, and so is nobody else's to use.
pub(crate) fn close_new_file_system(top: &Path, expected: impl Fn(&str) -> bool) -> Result<()> {
    as_root(top, || {
        let Some(top) = Walk::new(Missing::Accept)?.follow(top)? else { return Ok(()) };
        let (facts, above) = (fs::metadata(&top)?, fs::metadata(top.with_file_name(""))?);
        if facts.is_dir() && is_sticky(&facts) && facts.dev() != above.dev() {
            let mut names = fs::read_dir(&top)?.flatten().map(|entry| entry.file_name());
            if names.all(|name| expected(&name.to_string_lossy())) {
                fs::set_permissions(&top, Permissions::from_mode(0o755))?;
            }
        }
        Ok(())
    })
}

/// Keeps root from mounting where another user could swap the mount point for a link. Whose the directory is matters only
/// where its owner may remove it, since a mount hides what it holds.
pub(crate) fn check_mount_point(at: &Path) -> Result<()> {
    as_root(at, || {
        let mut at = PathBuf::from_iter(std::path::absolute(at)?.components());
        let mut walk = Walk::new(Missing::Distrust)?;
        loop {
            let (Some(above), Some(name)) = (at.parent(), at.file_name()) else { return check_file(&at) };
            let Some(above) = walk.follow(above)? else { return Ok(()) };
            at = above.join(name);
            // A mount that is there already may be dead or hung, and so is asked as little as possible.
            if is_open_to_others(&fs::metadata(&above)?) && !is_dead_mount(&at) {
                walk.check_owner(&at, &look_at(&at)?)?;
            }
            let Ok(target) = fs::read_link(&at) else { return Ok(()) };
            walk.check_owner(&at, &look_at(&at)?)?;
            walk.count_link(&at)?;
            at = PathBuf::from_iter(above.join(target).components());
        }
    })
}

/// Empties or makes a file. Root follows no link of another user's to it.
pub(crate) fn create_file(file: &Path) -> Result<File> {
    let created = if file.symlink_metadata().is_ok() {
        check_file(file)?;
        File::create(file)
    } else {
        check_file(&std::path::absolute(file)?.with_file_name(""))?;
        File::create_new(file)
    };
    Ok(created?)
}

fn as_root(path: &Path, check: impl FnOnce() -> Result<()>) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    check().with_context(|| format!("root uses {} only if no other user controls it", path.display()))
}

/// What to do about a name that does not exist.
#[derive(Clone, Copy)]
enum Missing {
    Accept,
    /// Fail if another user could make it.
    Distrust,
    /// Make a folder with these permissions.
    Make(u32),
}

struct Walk {
    missing: Missing,
    program: PathBuf,
    superuser: u32,
    links: usize,
}

impl Walk {
    fn new(missing: Missing) -> Result<Self> {
        let program = std::env::current_exe().context("cannot find this program's own file")?;
        // In a user namespace, the system's own folders do not seem to be root's.
        Ok(Self { missing, program, superuser: fs::metadata("/")?.uid(), links: 0 })
    }

    /// Resolves a path one name at a time, and returns where it leads, if that exists.
    fn follow(&mut self, path: &Path) -> Result<Option<PathBuf>> {
        let mut reached = PathBuf::new();
        for component in std::path::absolute(path)?.components() {
            if component == Component::ParentDir {
                reached.pop();
                continue;
            }
            reached.push(component);
            let Some(facts) = self.find(&reached)? else { return Ok(None) };
            self.check_step(&reached, &facts)?;
            if facts.is_symlink() {
                self.count_link(&reached)?;
                let target = reached.with_file_name("").join(fs::read_link(&reached)?);
                let Some(resolved) = self.follow(&target)? else { return Ok(None) };
                reached = resolved;
            }
        }
        Ok(Some(reached))
    }

    fn find(&self, path: &Path) -> Result<Option<Metadata>> {
        if !path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            return look_at(path).map(Some);
        }
        match self.missing {
            Missing::Accept => Ok(None),
            Missing::Distrust => {
                let above = fs::metadata(path.with_file_name(""))?;
                ensure!(
                    !(is_sticky(&above) && is_open_to_others(&above)),
                    "{} does not exist",
                    path.display()
                );
                Ok(None)
            }
            Missing::Make(mode) => match DirBuilder::new().mode(mode).create(path) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                    Err(error).with_context(|| format!("cannot make the folder {}", path.display()))
                }
                _ => look_at(path).map(Some),
            },
        }
    }

    fn count_link(&mut self, link: &Path) -> Result<()> {
        self.links += 1;
        ensure!(self.links <= LINKS_MAX, "{} leads through too many links", link.display());
        Ok(())
    }

    fn check_step(&self, path: &Path, facts: &Metadata) -> Result<()> {
        // Whoever controls a folder above this program could replace the program, and so is trusted already.
        if self.program.starts_with(path) {
            return Ok(());
        }
        self.check_owner(path, facts)?;
        // In a sticky folder, such as /var/tmp, others cannot replace a name that is not theirs.
        let is_at_stake = facts.is_file() || facts.is_dir() && !is_sticky(facts);
        ensure!(!(is_at_stake && is_open_to_others(facts)), "other users may write to {}", path.display());
        Ok(())
    }

    fn check_owner(&self, path: &Path, facts: &Metadata) -> Result<()> {
        let is_trusted = [0, self.superuser, geteuid().as_raw()].contains(&facts.uid());
        ensure!(is_trusted, "{} is another user's", path.display());
        Ok(())
    }

    fn check_tree(&mut self, folder: &Path) -> Result<()> {
        let Some(reached) = self.follow(folder)? else { return Ok(()) };
        check_own(&reached)?;
        self.missing = Missing::Distrust;
        self.check_contents(&reached)
    }

    /// A folder that was once open to others may still hold what they put there.
    fn check_contents(&mut self, folder: &Path) -> Result<()> {
        // Whoever uses the folder reports what is wrong with it, and a running server may be deleting its files.
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let (path, Ok(facts)) = (entry.path(), entry.metadata()) else { continue };
            self.check_owner(&path, &facts)?;
            if facts.is_symlink() {
                self.links = 0;
                self.follow(&path)?;
            } else if facts.is_dir() && entry.file_name() != "lost+found" {
                self.check_contents(&path)?;
            }
        }
        Ok(())
    }
}

fn check_own(folder: &Path) -> Result<()> {
    let facts = look_at(folder)?;
    ensure!(facts.uid() == geteuid().as_raw(), "{} is another user's", folder.display());
    ensure!(!is_open_to_others(&facts), "other users may write to {}", folder.display());
    Ok(())
}

fn look_at(path: &Path) -> Result<Metadata> {
    path.symlink_metadata().with_context(|| format!("cannot look at {}", path.display()))
}

fn is_sticky(facts: &Metadata) -> bool {
    Mode::from(facts.mode()).contains(Mode::SVTX)
}

/// Many systems give each ordinary user a group, and let that group write to all of the user's folders. The group's
/// bits also show whether an access control list lets anybody write.
fn is_open_to_others(facts: &Metadata) -> bool {
    let is_own_group = !geteuid().is_root() && facts.gid() == getegid().as_raw();
    let mode = Mode::from(facts.mode());
    mode.contains(Mode::WOTH) || mode.contains(Mode::WGRP) && !is_own_group
}
