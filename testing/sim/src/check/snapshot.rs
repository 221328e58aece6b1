//! Reads a whole snapshot, and gives what it shows as calls that must all fit at one instant.

use std::time::Duration;

use sixfold_fs::inode::Attrs;
use sixfold_fs::ops::{GetXattr, List, Read, Stat};
use sixfold_fs::snapshots::Reader;
use sixfold_fs::{Client, Error, Result};
use sixfold_protocol::id::Era;

use crate::call::{Call, Ending, Handle, Observed, Output, Place, XATTR};
use crate::workload::WHOLE_FILE;

/// All that a snapshot shows, in an order that depends on nothing else.
#[derive(Clone, Debug, Default)]
pub(crate) struct Picture(Vec<(Call, Ending)>);

impl Picture {
    /// It trusts nothing that the client has read before.
    pub(crate) async fn read(client: &Client, era: Era) -> Result<Self> {
        let (reader, mut shown) = (Reader::new(client), Vec::new());
        let (mut found, mut next) = (vec![Handle::ROOT], 0);
        while let Some(&handle @ Handle { inode, .. }) = found.get(next) {
            next += 1;
            let Attrs { size, links, gid: group, mode, .. } = reader.apply(era, inode, Stat).await?;
            shown.push((Call::Stat(handle), Ending::Ok(Output::Stat { size, links })));
            shown.push((Call::Permissions(handle), Ending::Ok(Output::Permissions { group, mode })));
            shown.push(match reader.apply(era, inode, GetXattr(XATTR)).await {
                Err(Error::NoXattr) => (Call::Xattr(handle), Ending::Refused(Error::NoXattr)),
                value => (Call::Xattr(handle), Ending::Ok(Output::Bytes(value?))),
            });
            if !inode.is_directory() {
                let bytes = reader.apply(era, inode, Read(WHOLE_FILE)).await?;
                shown.push((Call::Read(handle, WHOLE_FILE), Ending::Ok(Output::Bytes(bytes))));
                continue;
            }
            let mut listed = reader.apply(era, inode, List::AfterPosition(0)).await?;
            listed.sort_by_key(|line| line.name.clone());
            let letters = listed.iter().map(|line| line.name[0]).collect();
            shown.push((Call::List(handle), Ending::Ok(Output::Letters(letters))));
            for line in listed {
                let inode = line.entry.inode;
                let child = Handle { tag: reader.apply(era, inode, Stat).await?.uid, inode };
                let lookup = Call::Lookup(Place { dir: handle, letter: line.name[0] });
                shown.push((lookup, Ending::Ok(Output::Found(child))));
                found.extend(Some(child).filter(|child| !found.contains(child)));
            }
        }
        Ok(Self(shown))
    }

    /// The first thing that the two show differently.
    pub(crate) fn difference(&self, other: &Self) -> Option<String> {
        let differs = self.0.iter().zip(&other.0).find(|(ours, theirs)| ours.1 != theirs.1);
        differs.map(|((call, ours), (_, theirs))| format!("{call:?} gave {ours:?}, and later {theirs:?}"))
    }

    /// One call at the instant `at`, which has all that this shows of the files for which `top` gives `part`.
    pub(crate) fn as_call(&self, at: Duration, part: Handle, top: impl Fn(&Call) -> Handle) -> Observed {
        let observed = |call, ending| Observed {
            call,
            ending,
            start: at,
            end: at + Duration::from_nanos(1),
            referenced: false,
            locks: Default::default(),
        };
        let reads = self.0.iter().filter(|(call, _)| top(call) == part).cloned();
        let reads = reads.map(|(call, ending)| observed(call, ending)).collect();
        observed(Call::AtOnce(part, reads), Ending::Ok(Output::Done))
    }
}
