//! Reading every stripe of a volume that does not change, in its files and in its snapshots.
//!
//! This asks the servers what a reader would, but gives up on a stripe as soon as all of them have answered. A stripe
//! that several versions of a file share is read once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rangemap::{RangeMap, RangeSet};
use sixfold_protocol::id::Era;
use sixfold_protocol::message::{Data, Want};
use sixfold_protocol::metadata::{Life, Metadata, Tag};
use sixfold_protocol::query::{Answer, Inspected, Query};
use sixfold_protocol::snapshot::agreed;
use sixfold_protocol::timing::RECONNECT_AFTER;
use sixfold_protocol::{DATA_FRAGMENTS, InodeId, READ_QUORUM, STRIPE, ServerId, SetId, Version};

use super::inventory::Pass;
use super::{Goal, Listener, Walk};
use crate::{Client, LogError, Result};

/// A server that has a version refuses to read it only while it is busy.
const PATIENCE: Duration = Duration::from_secs(5);

/// The most inodes that are listed for one snapshot, since all of them may share whatever is lost.
pub const UNREADABLE_IN_SNAPSHOT_MAX: usize = 10_000;

/// What cannot be read of one version of an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// So many bytes are in stripes of which too few servers have a good fragment.
    Bytes(u64),
    /// Too few servers agree on which version that is.
    Version,
}

/// By the era of a snapshot, or `None` for the files as they are now.
pub type Unreadables = BTreeMap<Option<Era>, BTreeMap<InodeId, Unreadable>>;

/// Finds all that cannot be read, now and in the `snapshots` of each set. Any four servers of a set will do.
pub async fn check_contents(
    client: &Client,
    snapshots: &BTreeMap<SetId, BTreeSet<Era>>,
    listener: Listener<'_>,
) -> Result<Unreadables> {
    let walk = Walk::new(READ_QUORUM, client, Goal::Check, listener);
    let (mut pass, mut found, none) = (Pass::new("reading the data"), Unreadables::new(), BTreeSet::new());
    while let Some(inodes) = walk.next_inodes(&mut pass).await? {
        let (eras, suspects) = (snapshots.get(&inodes[0].set()).unwrap_or(&none), Mutex::new(Vec::new()));
        let mut rest = &inodes[..];
        while !rest.is_empty() {
            let inspected = walk.inspect(rest).await?;
            let (these, later) = rest.split_at(inspected.len());
            let read = async |(&inode, copies): (&InodeId, Vec<_>)| {
                if !walk.read_inode(inode, &copies, eras).await.is_ok_and(|lacks| lacks.is_empty()) {
                    suspects.lock().push(inode);
                }
                Ok(())
            };
            walk.together(these.iter().zip(inspected).map(read).collect()).await?;
            rest = later;
        }
        // A drive that is asked for too much at once passes for absent.
        for inode in suspects.into_inner() {
            for (era, lack) in walk.read_inode(inode, &walk.inspect(&[inode]).await?[0], eras).await? {
                let lacks = found.entry(era).or_default();
                if era.is_none() || lacks.len() < UNREADABLE_IN_SNAPSHOT_MAX {
                    lacks.insert(inode, lack);
                }
            }
        }
    }
    Ok(found)
}

/// One inode's stripes, as far as they have been read.
struct Reading<'a> {
    client: &'a Client,
    inode: InodeId,
    holders: Vec<ServerId>,
    /// The stripes that those servers can give, with their versions.
    sound: RangeMap<u64, u64>,
}

impl Walk<'_> {
    async fn read_inode(
        &self,
        inode: InodeId,
        copies: &[(ServerId, Inspected)],
        eras: &BTreeSet<Era>,
    ) -> Result<Vec<(Option<Era>, Unreadable)>> {
        let whole = || copies.iter().filter(|(_, copy)| !copy.replica_state.partial);
        let Some((_, head)) = whole().max_by_key(|(_, copy)| copy.replica_state.committed) else {
            return Ok([None].into_iter().chain(eras.iter().copied().map(Some)).map(lacks_version).collect());
        };
        let (Tag { born, era: end, .. }, mut lacks) = (head.metadata.tag, Vec::new());
        let mut reading = Reading { client: self.client, inode, holders: Vec::new(), sound: RangeMap::new() };
        let mut from = if inode.is_counter() { end } else { born };
        while let Some(&era) = eras.range(from..).next().filter(|era| **era < end) {
            let pick = |answer| if let Answer::Frozen(frozen) = answer { Some(*frozen) } else { None };
            let found = self.ask_set(inode.set(), Query::Frozen(inode, era), pick).await?;
            let Some(kept) = agreed(&found, READ_QUORUM) else {
                lacks.push(lacks_version(Some(era)));
                from = era.next();
                continue;
            };
            from = kept.until.unwrap_or(end).clamp(era.next(), end);
            if let Some(lack) = reading.read(kept.version, &kept.metadata, kept.holders).await? {
                lacks.extend(eras.range(era..from).map(|era| (Some(*era), lack)));
            }
        }
        let version = head.replica_state.committed;
        let holders = whole().filter(|(_, copy)| copy.replica_state.last >= version).map(|(it, _)| *it);
        if let Some(lack) = reading.read(version, &head.metadata, holders.collect()).await? {
            lacks.extend(eras.range(end..).copied().map(Some).chain([None]).map(|era| (era, lack)));
        }
        Ok(lacks)
    }
}

fn lacks_version(era: Option<Era>) -> (Option<Era>, Unreadable) {
    (era, Unreadable::Version)
}

impl Reading<'_> {
    async fn read(
        &mut self,
        at: Version,
        metadata: &Metadata,
        holders: Vec<ServerId>,
    ) -> Result<Option<Unreadable>> {
        if self.inode.is_directory() || metadata.life == Life::Gone || metadata.length == 0 {
            return Ok(None);
        }
        if self.holders != holders {
            (self.holders, self.sound) = (holders, RangeMap::new());
        }
        let (mut from, mut lost) = (0, 0);
        while from < u64::MAX {
            let answers = self.ask(at, Want::Extents(from), 1, |answers| !answers.is_empty()).await?;
            let Some(Data::Extents(extents, end)) = answers.into_iter().next() else {
                return Ok(Some(Unreadable::Version));
            };
            let extents = extents.into_iter().filter(|extent| !extent.stripes.is_empty());
            let versions = RangeMap::from_iter(extents.map(|extent| (extent.stripes, extent.version)));
            let mut unread = RangeSet::from_iter(versions.iter().map(|(stripes, _)| stripes.clone()));
            for (stripes, version) in versions.iter() {
                for (known, _) in self.sound.overlapping(stripes).filter(|(_, it)| *it == version) {
                    unread.remove(known.start.max(stripes.start)..known.end.min(stripes.end));
                }
            }
            while let Some(start) = unread.first().map(|stripes| stripes.start) {
                let window = start..start.saturating_add(Want::STRIPES_MAX);
                let last = unread.overlapping(&window).next_back().map_or(window.end, |it| it.end);
                lost += self.read_stripes(at, start..last.min(window.end), &versions).await?;
                unread.remove(window);
            }
            from = end;
        }
        Ok((lost > 0).then_some(Unreadable::Bytes(lost * STRIPE as u64)))
    }

    /// Returns how many cannot be decoded.
    async fn read_stripes(
        &mut self,
        at: Version,
        stripes: Range<u64>,
        versions: &RangeMap<u64, u64>,
    ) -> Result<u64> {
        let wanted = Vec::from_iter(stripes.clone().filter_map(|it| Some((it, *versions.get(&it)?))));
        let is_sound = |answers: &[Data], &(stripe, version): &(u64, u64)| {
            let has_it = |data: &&Data| matches!(data, Data::Fragments(it) if it.fragments.get(stripe).is_some() && it.version(stripe) == Some(version));
            answers.iter().filter(has_it).count() >= DATA_FRAGMENTS
        };
        let are_sound = |answers: &[Data]| wanted.iter().all(|stripe| is_sound(answers, stripe));
        let answers = self.ask(at, Want::Fragments(stripes), DATA_FRAGMENTS, are_sound).await?;
        let (sound, lost): (Vec<_>, Vec<_>) = wanted.iter().partition(|stripe| is_sound(&answers, stripe));
        self.sound
            .extend(sound.into_iter().map(|(stripe, version): (u64, u64)| (stripe..stripe + 1, version)));
        Ok(lost.len() as u64)
    }

    /// Asks a `few` holders at a time, until the answers are `enough` or all have answered.
    async fn ask(
        &self,
        at: Version,
        want: Want,
        few: usize,
        enough: impl Fn(&[Data]) -> bool,
    ) -> Result<Vec<Data>> {
        let Self { client, inode, .. } = *self;
        let (mut waiting, mut answers, mut refused_since) = (self.holders.clone(), Vec::new(), None);
        let (down, slots) = (client.down(inode.set()), inode.slots());
        waiting.sort_by_key(|it| (down.contains(it), slots.iter().position(|slot| *slot == it.slot())));
        while !(waiting.is_empty() || enough(&answers)) {
            let asked = Vec::from_iter(waiting.drain(..few.min(waiting.len())));
            let ask = |server: &ServerId| client.ask(*server, Query::ReadFrozen(inode, at, want.clone()));
            let (heard, unasked) = (join_all(Vec::from_iter(asked.iter().map(ask))).await, waiting.len());
            for (server, answer) in asked.into_iter().zip(heard) {
                match answer {
                    Ok(Answer::Copied(_, data)) => answers.push(data),
                    _ => waiting.push(server),
                }
            }
            if let Some(&server) = waiting.get(unasked).filter(|_| !enough(&answers)) {
                if client.now() - *refused_since.get_or_insert(client.now()) >= PATIENCE {
                    return Err(LogError::Silent(server).into());
                }
                client.sleep(RECONNECT_AFTER).await;
            }
        }
        Ok(answers)
    }
}
