//! Whether another user could have prepared a folder, or could swap it later.
//!
//! A cluster's folder says which files get written and where the volume gets mounted. Whoever can put a link in it,
//! or in a folder above it, can aim both at anything that the cluster's user may change.

use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::Mode;
use rustix::process::{getegid, geteuid};

/// As many as Linux follows in one path.
const LINKS_MAX: usize = 40;

/// Fails if another user controls `folder` or any step of the way to it. A path is checked as far as it exists.
pub(super) fn check(folder: &Path) -> Result<()> {
    let mut walk = Walk {
        program: std::env::current_exe().context("cannot find this program's own file")?,
        // In a user namespace, the system's own folders do not seem to be root's.
        superuser: fs::metadata("/")?.uid(),
        links: 0,
    };
    let Some(reached) = walk.follow(&std::path::absolute(folder)?)? else { return Ok(()) };
    let facts = fs::metadata(&reached)?;
    ensure!(facts.uid() == geteuid().as_raw(), "{} is another user's", reached.display());
    ensure!(!is_open_to_others(&facts), "other users may write to {}", reached.display());
    Ok(())
}

struct Walk {
    program: PathBuf,
    superuser: u32,
    links: usize,
}

impl Walk {
    /// Resolves an absolute path one name at a time, and returns where it leads, if that exists.
    fn follow(&mut self, path: &Path) -> Result<Option<PathBuf>> {
        let mut reached = PathBuf::new();
        for component in path.components() {
            if component == Component::ParentDir {
                reached.pop();
                continue;
            }
            reached.push(component);
            let facts = match fs::symlink_metadata(&reached) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                facts => facts.with_context(|| format!("cannot look at {}", reached.display()))?,
            };
            self.check_step(&reached, &facts)?;
            if facts.is_symlink() {
                self.links += 1;
                ensure!(self.links <= LINKS_MAX, "{} leads through too many links", reached.display());
                let target = reached.with_file_name("").join(fs::read_link(&reached)?);
                let Some(resolved) = self.follow(&target)? else { return Ok(None) };
                reached = resolved;
            }
        }
        Ok(Some(reached))
    }

    fn check_step(&self, path: &Path, facts: &Metadata) -> Result<()> {
        // Whoever controls a folder above this program could replace the program, and so is trusted already.
        if self.program.starts_with(path) {
            return Ok(());
        }
        let is_trusted = [0, self.superuser, geteuid().as_raw()].contains(&facts.uid());
        ensure!(is_trusted, "{} is another user's", path.display());
        // In a sticky folder, such as /var/tmp, others cannot replace a name that is not theirs.
        let is_sticky = Mode::from(facts.mode()).contains(Mode::SVTX);
        ensure!(
            facts.is_symlink() || is_sticky || !is_open_to_others(facts),
            "other users may write to {}",
            path.display()
        );
        Ok(())
    }
}

/// Many systems give each ordinary user a group, and let that group write to all of the user's folders. The group's
/// bits also show whether an access control list lets anybody write.
fn is_open_to_others(facts: &Metadata) -> bool {
    let is_own_group = !geteuid().is_root() && facts.gid() == getegid().as_raw();
    let mode = Mode::from(facts.mode());
    mode.contains(Mode::WOTH) || mode.contains(Mode::WGRP) && !is_own_group
}
