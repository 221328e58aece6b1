//! [References](sixfold_protocol::reference) to inodes, and the notices that they bring.

use futures::{Stream, StreamExt};
use sixfold_log::{News, StateMachine};
use sixfold_protocol::InodeId;
use sixfold_protocol::reference::Flags;

use crate::inode::{Attrs, InodeState};
use crate::ops::StatSettled;
use crate::retries::Retries;
use crate::{Client, HardWait, LogError, Result};

/// While this lives, what concerns its flags comes up in [`Client::notices`].
pub struct Reference {
    client: Client,
    inode: InodeId,
    flags: Flags,
}

impl Reference {
    /// Whether every change since the inode was last read for this reference has come up, or has yet to be
    /// shown to anybody.
    pub fn is_sure(&self) -> bool {
        self.client.is_sure(self.inode, self.flags)
    }

    /// Tries once to make that so. If it takes a read, this gives the attributes from which the notices count.
    pub fn stand(&self) -> impl Future<Output = Result<Option<Attrs>>> + use<> {
        let (client, inode, flags) = (self.client.clone(), self.inode, self.flags);
        async move {
            if client.is_sure(inode, flags) {
                return Ok(None);
            }
            client.review(inode).await.map(Some)
        }
    }
}

impl Drop for Reference {
    fn drop(&mut self) {
        self.client.drop_reference(self.inode, self.flags);
    }
}

/// News for the holder of a reference. To drop this is to confirm it.
pub struct Notice {
    /// What it is about.
    pub inode: InodeId,
    /// A change has no attributes if it has deleted the inode.
    pub news: News<Option<Attrs>>,
    client: Client,
    number: u64,
}

impl Drop for Notice {
    fn drop(&mut self) {
        self.client.heeded(self.inode, self.number);
    }
}

impl Client {
    /// Takes a reference. This waits for nothing, and costs nothing under the inode's lock or a lease on it.
    pub fn refer(&self, inode: InodeId, flags: Flags) -> Reference {
        self.add_reference(inode, flags);
        Reference { client: self.clone(), inode, flags }
    }

    /// Takes a reference with one flag, unless another client has its [rival](Flags::rival).
    pub async fn claim(&self, inode: InodeId, flag: Flags) -> Result<Option<Reference>> {
        let has_claimed = || self.now() < self.claimed_until(inode, flag);
        // An undecided claim gives others `ETXTBSY`, so one that is sure to be refused must not be made.
        let asks_first = flag.intersects(Flags::WRITES | Flags::RUNS) && !has_claimed();
        if asks_first && self.try_claim(inode, flag, || ()).await?.is_none() {
            return Ok(None);
        }
        if has_claimed() {
            return Ok(Some(self.refer(inode, flag)));
        }
        let asked_at = self.now();
        let reference = self.try_claim(inode, flag, || self.refer(inode, flag)).await?;
        Ok(reference.inspect(|_| self.note_claimed(inode, flag, asked_at)))
    }

    /// Has something `held` while it asks whether a flag is unopposed, and gives that if so.
    pub(crate) async fn try_claim<T>(
        &self,
        inode: InodeId,
        flag: Flags,
        held: impl Fn() -> T,
    ) -> Result<Option<T>> {
        // The kernel lets go of any other file as soon as it has started its interpreter.
        let may_be_held = || async {
            flag != Flags::WRITES
                || Box::pin(self.read(inode, 0, 4)).await.map_or(true, |start| *start == *b"\x7fELF")
        };
        let mut retries = Retries::default();
        loop {
            let held = held();
            if let Some(is_unopposed) = self.is_unopposed(inode, flag, may_be_held).await {
                return Ok(is_unopposed.then_some(held));
            }
            drop(held);
            if HardWait::is_over() {
                return Err(LogError::Interrupted { inode, down: self.down(inode.set()) }.into());
            }
            // This waits for the servers, or fails as any call in an outage does.
            self.apply(inode, StatSettled).await?;
            retries.next(self, inode).await?;
        }
    }

    /// Reads the attributes from which the notices for an inode's references count. See [`News::Review`].
    pub async fn review(&self, inode: InodeId) -> Result<Attrs> {
        self.read_followed(inode, async { self.apply(inode, StatSettled).await }).await
    }

    /// The news for all of this client's references. Until this is called, notices are confirmed unseen.
    pub fn notices(&self) -> impl Stream<Item = Notice> + Unpin + use<> {
        let client = self.clone();
        self.news().map(move |(inode, number, news)| {
            let news = match news {
                News::Changed { concerns, value, seq } => {
                    let value = InodeState::load(inode, &value).attrs().map(Attrs::shown);
                    let value = value.map(|it| Attrs { size: it.size.max(client.unsaved_end(inode)), ..it });
                    News::Changed { concerns, value, seq }
                }
                News::Announced(flag) => News::Announced(flag),
                News::OutOfTouch => News::OutOfTouch,
                News::Review { after_gap } => News::Review { after_gap },
            };
            Notice { inode, news, client: client.clone(), number }
        })
    }
}
