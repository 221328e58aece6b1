//! Reading objects as a [snapshot](sixfold_protocol::snapshot) has them.
//!
//! Such an object never changes, so this needs no lock, no lease and no home. Four servers say which version it is, and
//! whatever has been fetched stays true. Data is not cached, since the kernel does that.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use sixfold_protocol::entry::FragmentRange;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::id::Era;
use sixfold_protocol::message::{Data, Mode, Want};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::snapshot::{Agreed, Frozen, agreed};
use sixfold_protocol::timing::RECHECK_AFTER;
use sixfold_protocol::{
    DATA_FRAGMENTS, InodeId, Instant, LogError, READ_QUORUM, SET_SIZE, ServerId, Version,
};

use crate::cache::Cache;
use crate::inode::{Decoded, decode};
use crate::{Leader, Object, StateMachine, Stop};

/// Once the objects that have been used lately take this much, those from before are forgotten.
const GENERATION_BYTES: usize = 16 << 20;
/// About what an object takes besides its cache.
const OBJECT_BYTES: usize = 1024;
/// The other servers are asked too if the first have not answered in this time.
const ASK_OTHERS_AFTER: Duration = Duration::from_millis(200);
/// Garbage collection has settled a dead leader's entries long before a read has waited this long.
const PATIENCE: Duration = Duration::from_secs(20);

/// Reads any snapshot through one client. Clones share what they have fetched.
#[derive(Clone)]
pub struct FrozenReader<S: StateMachine> {
    leader: Leader<S>,
    objects: Arc<Mutex<Objects<S>>>,
}

type Shared<S> = Arc<Mutex<Cache<S>>>;

#[derive(Default)]
struct Objects<S> {
    recent: HashMap<(Era, InodeId), Shared<S>>,
    older: HashMap<(Era, InodeId), Shared<S>>,
    recent_bytes: usize,
}

/// What has come for a [`Want`].
enum Fetched {
    Stripes(Decoded),
    Other(Want, Data),
}

impl<S: StateMachine> FrozenReader<S> {
    /// A reader that has fetched nothing.
    pub fn new(leader: Leader<S>) -> Self {
        Self { leader, objects: Arc::default() }
    }

    /// Runs a read on an object until it lacks nothing. It gives [`LogError::Gone`] once the snapshot has been deleted.
    pub async fn read<T>(
        &self,
        era: Era,
        id: InodeId,
        mut work: impl FnMut(&mut Object<S>) -> Result<T, Stop<S::Error>>,
    ) -> Result<T, S::Error> {
        let (began, mut fetched) = (self.leader.now(), Vec::new());
        let mut object = self.object(era, id, began).await?;
        loop {
            let (step, wants, version) = {
                let cache = &mut *object.lock();
                let before = cache.bytes();
                fetched.drain(..).for_each(|part: Fetched| part.fill(cache));
                let (step, wants) = self.leader.with(|cx| {
                    let mut object =
                        Object::new(id, (cx.now, cx.wall), cx.sessions, cache.version.seq, cache);
                    (work(&mut object), object.finish().1)
                });
                cache.forget_stripes(0..u64::MAX);
                self.objects.lock().count(cache.bytes().saturating_sub(before));
                (step, wants, cache.version)
            };
            match step {
                Ok(output) => return Ok(output),
                Err(Stop::Failed(error)) => return Err(error),
                Err(Stop::Missing) => {}
                Err(Stop::Blocked(_) | Stop::Parked(_)) => return Err(LogError::Stalled(id).into()),
            }
            let parts = wants.into_iter().map(|want| self.fetch(id, version, want));
            match futures::future::join_all(Vec::from_iter(parts)).await.into_iter().collect() {
                Some(parts) => fetched = parts,
                // A recovery may have given the version another name.
                None => {
                    self.objects.lock().forget((era, id));
                    self.rest(id, began).await?;
                    object = self.object(era, id, began).await?;
                }
            }
        }
    }

    async fn object(&self, era: Era, id: InodeId, began: Instant) -> Result<Shared<S>, LogError> {
        if let Some(object) = self.objects.lock().get((era, id)) {
            return Ok(object);
        }
        loop {
            if let Some(Agreed { version, metadata, .. }) = self.find(era, id).await? {
                let object = Arc::new(Mutex::new(Cache::new(id, version, metadata)));
                self.objects.lock().insert((era, id), object.clone());
                return Ok(object);
            }
            self.rest(id, began).await?;
        }
    }

    /// Only servers that have a session now are asked, so none can lose its disk between two of the answers.
    async fn find(&self, era: Era, id: InodeId) -> Result<Option<Agreed>, LogError> {
        let ask = async |server| (server, self.leader.ask(server, Query::Frozen(id, era)).await);
        let mut answers: FuturesUnordered<_> = self.answering(id).into_iter().map(ask).collect();
        let mut found = Vec::new();
        while let Some((server, answer)) = answers.next().await {
            match answer {
                Ok(Answer::Frozen(frozen)) if *frozen == Frozen::Dead => return Err(LogError::Gone(id)),
                Ok(Answer::Frozen(frozen)) => found.push((server, *frozen)),
                _ => continue,
            }
            if let Some(agreed) = agreed(&found, READ_QUORUM) {
                return Ok(Some(agreed));
            }
        }
        let lost = found.iter().filter(|(_, frozen)| *frozen == Frozen::Lost).count();
        if lost > SET_SIZE - READ_QUORUM { Err(LogError::Damaged(id)) } else { Ok(None) }
    }

    /// Those that have plain bytes come first.
    fn answering(&self, id: InodeId) -> Vec<ServerId> {
        self.leader.with(|cx| {
            cx.sessions.need(id.set(), cx.now);
            let mut slots = id.slots();
            slots.sort_by_key(|&slot| cx.lags(id, slot));
            slots
                .into_iter()
                .map(|slot| id.set().server(slot))
                .filter(|&it| cx.sessions[it].is_answering())
                .collect()
        })
    }

    /// Waits before another try, unless the read is to fail.
    async fn rest(&self, id: InodeId, began: Instant) -> Result<(), LogError> {
        let (outage, waited) = self
            .leader
            .with(|cx| (cx.sessions.outage(id.set(), Mode::Shared, began, cx.now), cx.now - began));
        match outage {
            Some(outage) if !self.leader.waits_for(id.set()) => return Err(outage),
            None if waited >= PATIENCE && !crate::HardWait::goes_on() => return Err(LogError::Stalled(id)),
            _ => self.leader.sleep((waited / 8).clamp(RECHECK_AFTER, ASK_OTHERS_AFTER)).await,
        }
        Ok(())
    }

    /// Asks the fewest servers that will do, and the others if one of those fails or is slow.
    async fn fetch(&self, id: InodeId, at: Version, want: Want) -> Option<Fetched> {
        let mut servers = self.answering(id);
        let needed = if want.credit().is_some() { DATA_FRAGMENTS } else { 1 };
        let mut others = servers.split_off(needed.min(servers.len()));
        let ask = async |server: ServerId| match self
            .leader
            .ask(server, Query::ReadFrozen(id, at, want.clone()))
            .await
        {
            Ok(Answer::Copied(_, data)) => Some((id.fragment_index(server.slot()), data)),
            _ => None,
        };
        let mut answers: FuturesUnordered<_> = servers.into_iter().map(ask).collect();
        let mut given: [Option<FragmentRange>; SET_SIZE] = Default::default();
        loop {
            let answer = match select(answers.next(), pin!(self.leader.sleep(ASK_OTHERS_AFTER))).await {
                Either::Left((None, _)) if others.is_empty() => return None,
                Either::Left((answer, _)) => answer.flatten(),
                Either::Right(_) => None,
            };
            match (answer, &want) {
                (Some((index, Data::Fragments(fragments))), Want::Fragments(stripes)) => {
                    given[index] = Some(fragments);
                    if let Some(decoded) = decode(given.each_ref().map(Option::as_ref), stripes) {
                        return Some(Fetched::Stripes(decoded));
                    }
                }
                (Some((_, data)), Want::Items(_) | Want::Extents(_)) => {
                    return Some(Fetched::Other(want.clone(), data));
                }
                _ => answers.extend(others.drain(..).map(ask)),
            }
        }
    }
}

impl Fetched {
    fn fill<S: StateMachine>(self, cache: &mut Cache<S>) {
        match self {
            Self::Stripes(decoded) => decoded.fill(cache),
            Self::Other(Want::Items(Range { start, .. }), Data::Items(page)) => cache.fill_items(start, page),
            Self::Other(Want::Extents(from), Data::Extents(extents, end)) => {
                cache.fill_allocation(from..end, &extents)
            }
            Self::Other(..) => {}
        }
    }
}

impl<S> Objects<S> {
    fn get(&mut self, key: (Era, InodeId)) -> Option<Shared<S>> {
        self.recent.get(&key).or(self.older.get(&key)).cloned()
    }

    fn insert(&mut self, key: (Era, InodeId), object: Shared<S>) {
        self.recent.insert(key, object);
        self.count(OBJECT_BYTES);
    }

    fn forget(&mut self, key: (Era, InodeId)) {
        self.recent.remove(&key);
        self.older.remove(&key);
    }

    fn count(&mut self, bytes: usize) {
        self.recent_bytes += bytes;
        if self.recent_bytes > GENERATION_BYTES {
            (self.older, self.recent_bytes) = (std::mem::take(&mut self.recent), 0);
        }
    }
}
