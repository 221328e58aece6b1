//! Who is behind a request, so that the inode's leader can check permissions.
//!
//! A request has the caller's user, group and thread, but neither its supplementary groups nor its capabilities.
//! Those are in `/proc`, and cannot change while the thread waits for our answer. Most checks do not depend on
//! them, so they are read only when one has failed as undetermined.
//!
//! `/proc` may hide a caller from us, and cannot show the identity that the kernel has borrowed
//! for a stacked file system. For those the kernel's own check stands in, as far as the node's record shows that
//! the kernel made it against the present permissions. Whatever is still in doubt is refused. A borrowed identity
//! usually has other ids than its thread, but overlayfs may lend root all the capabilities that root in a container
//! lacks. So the kernel's check also stands in for a root whom its own capabilities do not let through.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;

use fuser::Request;
use rustix::process::Pid;
use sixfold_fs::identity::{Capability, KnownPrivileges, Namespace, Privileges, Vouch};
use sixfold_fs::{Client, Error, Result};

use crate::mount::Mount;
use crate::quirks::IS_PROC_OURS;

/// The kernel withholds ids only on an id-mapped mount, which we do not allow. No file has this id.
const NO_ID: u32 = u32::MAX;
/// A rename has at most two directories and two files, and each may change once while it is tried.
const VOUCHED_MAX: usize = 8;
/// Linux gives it a fixed number (`PROC_USER_INIT_INO`).
const FIRST_USER_NAMESPACE: &str = "user:[4026531837]";

static OWN_UID_MAP: LazyLock<Option<String>> =
    LazyLock::new(|| fs::read_to_string("/proc/self/uid_map").ok());

/// The thread that made a request, and its ids for file access.
#[derive(Clone, Copy)]
pub(crate) struct Requester {
    pub(crate) uid: u32,
    pub(crate) gid: u32,
    pub(crate) thread: u32,
}

impl Requester {
    pub(crate) fn of(request: &Request) -> Self {
        Self {
            uid: request.uid().unwrap_or(NO_ID),
            gid: request.gid().unwrap_or(NO_ID),
            thread: request.pid(),
        }
    }

    /// The caller's privileges in full, as far as we can learn them ourselves.
    pub(crate) fn privileges_without_kernel(self) -> Privileges {
        match self.privileges_at_hand() {
            Privileges::Unread => self.read_privileges(),
            privileges => privileges,
        }
    }

    pub(crate) fn is_in(self, group: u32) -> bool {
        self.gid == group
            || matches!(self.read_privileges(), Privileges::Known(known) if known.groups.contains(&group))
    }

    /// Whether the thread has `CAP_SYS_ADMIN` over the whole machine, and not only in a user namespace.
    pub(crate) fn is_administrator(self) -> bool {
        let is_in_first_namespace = || match fs::read_link(format!("/proc/{}/ns/user", self.thread)) {
            Ok(link) => link == Path::new(FIRST_USER_NAMESPACE),
            Err(_) => matches!(self.read_privileges(), Privileges::Known(known) if known.namespace.is_none()),
        };
        self.capabilities() & Capability::SysAdmin.bit() != 0
            && if *IS_PROC_OURS { is_in_first_namespace() } else { self.uid == 0 }
    }

    /// Whether Linux lets the thread open a file by its handle.
    pub(crate) fn may_use_handles(self) -> bool {
        self.uid == 0 || self.capabilities() & Capability::DacReadSearch.bit() != 0
    }

    /// Those that the thread has in its own user namespace.
    fn capabilities(self) -> u64 {
        let sets =
            Pid::from_raw(self.thread as i32).and_then(|it| rustix::thread::capabilities(Some(it)).ok());
        sets.map_or(0, |sets| sets.effective.bits() & Capability::ALL)
    }

    /// What can be learnt without `/proc`. Nearly all of root's checks depend on its capabilities.
    fn privileges_at_hand(self) -> Privileges {
        if self.uid == 0 && self.capabilities() == Capability::ALL {
            Privileges::All
        } else {
            Privileges::Unread
        }
    }

    fn read_privileges(self) -> Privileges {
        let read = |file| fs::read(format!("/proc/{}/{file}", self.thread)).ok();
        let text = |file| Some(String::from_utf8_lossy(&read(file)?).into_owned());
        let known = || {
            let mut known = self.parse_status(&text("status")?)?;
            if known.capabilities != 0 {
                let uids = text("uid_map")?;
                if Some(&uids) != OWN_UID_MAP.as_ref() {
                    known.namespace =
                        Some(Namespace { uids: parse_map(&uids)?, gids: parse_map(&text("gid_map")?)? });
                }
            }
            Some(Privileges::Known(known.into()))
        };
        IS_PROC_OURS.then(known).flatten().unwrap_or(Privileges::Vouched(Vec::new()))
    }

    /// Gives nothing if the thread's own ids are not those of its request.
    fn parse_status(self, status: &str) -> Option<KnownPrivileges> {
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
        let ids = |name| parse_numbers(field(name)?);
        // The last of the four ids is the one for file access.
        (ids("Uid:")?.last() == Some(&self.uid) && ids("Gid:")?.last() == Some(&self.gid)).then_some(())?;
        let capabilities = u64::from_str_radix(field("CapEff:")?.trim(), 16).ok()? & Capability::ALL;
        Some(KnownPrivileges { groups: ids("Groups:")?, capabilities, namespace: None })
    }
}

impl Mount {
    /// Runs `work` with a client that acts as the caller, and again if the permission check needs to know more.
    pub(crate) async fn act<T, F>(&self, caller: Requester, work: impl Fn(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.act_with(caller, caller.privileges_at_hand(), work).await
    }

    /// Like `act`, for a request whose sender need not be waiting. If that exits, a look at it can wait for this very request.
    pub(crate) async fn act_for_sender<T, F>(
        &self,
        sender: Requester,
        work: impl Fn(Client) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        match work(self.client_for(sender, sender.privileges_at_hand())).await {
            Err(Error::Undetermined(_)) => {}
            result => return result,
        }
        let read = self.read_memory(move || sender.read_privileges()).await;
        Box::pin(self.act_with(sender, read.unwrap_or(Privileges::Vouched(Vec::new())), work)).await
    }

    /// Like `act`, for a change of names. A refused transaction costs much more than a read of `/proc`.
    pub(crate) async fn transact<T, F>(&self, caller: Requester, work: impl Fn(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.act_with(caller, caller.privileges_without_kernel(), work).await
    }

    async fn act_with<T, F>(
        &self,
        caller: Requester,
        mut privileges: Privileges,
        work: impl Fn(Client) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut refusal = None;
        loop {
            let result = work(self.client_for(caller, privileges.clone())).await;
            match (&result, &mut privileges) {
                (Err(Error::Undetermined(_)), Privileges::Unread) => privileges = caller.read_privileges(),
                (Err(Error::Undetermined(met)), Privileges::Vouched(passed))
                    if passed.len() < VOUCHED_MAX && self.nodes.has_checked_against(*met) =>
                {
                    passed.push(Vouch::new(*met, self.tree.list_given(caller.thread, met.inode)));
                }
                (Err(Error::Denied | Error::NotPermitted), Privileges::Known(_)) if caller.uid == 0 => {
                    (privileges, refusal) = (Privileges::Vouched(Vec::new()), result.err());
                }
                (Err(Error::Undetermined(_)), _) => return refusal.map_or(result, Err),
                _ => return result,
            }
        }
    }
}

/// The ids outside a namespace, from lines of: first id inside, first id outside, count.
fn parse_map(map: &str) -> Option<Vec<Range<u32>>> {
    let range = |line| match parse_numbers(line)?[..] {
        [_, first, count] => Some(first..first.saturating_add(count)),
        _ => None,
    };
    map.lines().map(range).collect()
}

fn parse_numbers(text: &str) -> Option<Vec<u32>> {
    text.split_whitespace().map(|word| word.parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_status_counts_only_if_it_has_the_ids_of_the_request() {
        let status = "Name:\tUid: 0 0 0 0\nUid:\t1\t1\t1\t5\nGid:\t6\t6\t6\t6\nGroups:\t7 8 \nCapEff:\t0000000000000402\n";
        let parse = |uid| Requester { uid, gid: 6, thread: 1 }.parse_status(status);
        assert_eq!(parse(5), Some(KnownPrivileges { groups: vec![7, 8], capabilities: 2, namespace: None }));
        assert_eq!([parse(0), parse(1)], [None, None]);
    }

    #[test]
    fn a_map_gives_the_ids_outside_its_namespace() {
        assert_eq!(parse_map("  0  1000  1\n  1  100000  65536\n"), Some(vec![1000..1001, 100_000..165_536]));
    }
}
