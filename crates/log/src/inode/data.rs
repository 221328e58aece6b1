//! An inode's cached data: reading it without making a call, and giving it up.

use std::ops::Range;

use sixfold_protocol::runs::stripes_of;

use super::Inode;
use super::fetch::Source;
use crate::context::Context;
use crate::object::KnownState;
use crate::{CommittedView, Data, StateMachine};

impl<S: StateMachine> Inode<S> {
    /// Answers a read of data on the spot, if the cache has it all and may be trusted. It may start to read ahead.
    pub(crate) fn read_data_at_once(&mut self, cx: &mut Context, op: &S::Op) -> Option<S::Output> {
        let (wanted @ Data::Read(_), true) = (S::properties(op).data, self.pipeline.is_empty()) else {
            return None;
        };
        let is_ours = self.lock.is_undisturbed(cx);
        if self.cache.is_blank() || !is_ours && !self.has_standing_copy(cx) {
            return None;
        }
        let (id, cache, committed) = (self.id, &self.cache, self.cache.version.seq);
        let data =
            &|bytes: Range<u64>| cache.gaps(stripes_of(bytes.clone())).is_empty().then(|| cache.read(bytes));
        let view = CommittedView {
            id,
            latest: &cache.state,
            committed,
            state: KnownState::Latest,
            item: &|_| None,
            earlier_item: &|_| None,
            data,
        };
        let output = S::read_at_once(op, &view)?;
        cx.stats.leased_reads += u64::from(!is_ours);
        self.fetches.read_ahead(cx, Source::of(&self.lock, &self.pipeline, cache), cache, &wanted);
        Some(output)
    }

    /// How many bytes of data are cached, and whether they have been read again.
    pub(crate) fn cached_data(&self) -> (usize, bool) {
        (self.cache.data_bytes(), self.cache.is_reread())
    }

    pub(crate) fn forget_data(&mut self) {
        assert!(!self.is_busy(), "a fetch or a deferred change may rest on the cache");
        self.cache.forget_data();
    }

    /// Gives up the lock and the leases.
    pub(crate) fn keep_only_copy(&mut self, cx: &mut Context) {
        self.give_up_lock(cx);
        self.give_leases_back(cx);
    }
}
