//! Reading items and fragments back. It needs no lock, because each request names its version.

use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{Data, InodeReply, Want};
use sixfold_protocol::query::Answer;
use sixfold_protocol::{InodeId, Version, wire};

use crate::core::{Core, Result};
use crate::jobs::Job;
use crate::quota::Account;
use crate::sync_point::SyncPoint;

/// The request that some data will answer.
#[derive(Clone, Copy)]
pub(crate) enum Asker {
    Fetch { inode: InodeId, serial: u64 },
    Copy { inode: InodeId, serial: u64, at: Version },
}

impl Core {
    pub(crate) fn read(
        &mut self,
        link: LinkId,
        asker: Asker,
        inode: InodeId,
        at: Version,
        want: Want,
    ) -> Result<()> {
        let (credential, limits) = (self.credential(link), self.limits);
        let Account { reads, answer_bytes, .. } = *self.account(link);
        let data = match want {
            _ if answer_bytes >= limits.answer_bytes => None,
            _ if self.store.replica(inode)?.replica_state.partial => None,
            Want::Items(keys) if keys.start < keys.end => self.store.items(inode, at, keys)?.map(Data::Items),
            Want::Extents(from) => {
                self.store.extents(inode, at, from)?.map(|(extents, end)| Data::Extents(extents, end))
            }
            Want::Fragments(stripes) if !stripes.is_empty() => {
                match self.store.fragments(inode, at, stripes)? {
                    // Readers go round a slow disk, and so do not wait for it before they ask again.
                    Some(read) if read.needs_disk() && reads >= limits.reads => None,
                    Some(read) if read.needs_disk() => {
                        self.account(link).reads += 1;
                        self.jobs.push_back(Job::read((link, credential), asker, read, self.now));
                        return Ok(());
                    }
                    read => read.map(|read| Data::Fragments(read.load())),
                }
            }
            Want::Items(_) | Want::Fragments(_) => None,
        };
        // Fragments that are in memory are shared with the store, and take no room until they are sent.
        if let Some(listed @ (Data::Items(_) | Data::Extents(..))) = &data {
            self.account(link).answer_bytes += wire::size(listed);
        }
        self.send_data(link, asker, data);
        Ok(())
    }

    pub(crate) fn send_data(&mut self, link: LinkId, asker: Asker, data: Option<Data>) {
        match asker {
            Asker::Fetch { inode, serial } => {
                self.reply_about(link, inode, InodeReply::Fetched(serial, data))
            }
            Asker::Copy { inode, serial, at } => {
                let answer = data.map_or(Answer::Unable, |data| Answer::Copied(at, data));
                self.answer(link, serial, answer, SyncPoint::of(&self.store, &[inode]));
            }
        }
    }
}
