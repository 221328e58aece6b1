//! Lending what the lock guarantees to a cache outside the client, which is the kernel's.

use std::time::Duration;

use sixfold_proto::head::Attrs;
use sixfold_proto::message::Mode;
use sixfold_proto::{Instant, READ_QUORUM, Stamp, TenureId};

use super::tenure::Tenure;
use super::{Context, Inode};
use crate::apply;

/// The longest loan. The kernel runs one move at a time, and two in a row must fit within a second.
pub(crate) const LOAN_MAX: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Loans {
    /// The lock is not let go before this.
    kept_until: Instant,
    /// The attributes are lent until then, as they were in this tenure and version.
    attrs: Option<(Instant, TenureId, Stamp)>,
}

impl Inode {
    /// Lends the attributes, if they are at hand. The loan is called in when they can change.
    pub(crate) fn lend_attrs(&mut self, cx: &Context) -> Option<(Attrs, Instant)> {
        let ((until, tenure), attrs) = self.guaranteed_until(cx).zip(apply::stat(&self.cache.head))?;
        self.loans.attrs = Some((until, tenure, self.cache.stamp));
        Some((attrs, until))
    }

    /// Whether a loan of the attributes must be called in, which is then taken as done. That has to
    /// happen before our next messages go out.
    pub(crate) fn must_call_in(&mut self, now: Instant) -> bool {
        let current = self.tenure.as_ref().map(|tenure| (tenure.lock.tenure, self.cache.stamp));
        let ended = self.loans.attrs.take_if(|(_, tenure, stamp)| current != Some((*tenure, *stamp)));
        ended.is_some_and(|(until, ..)| now < until)
    }

    /// Undertakes to keep the lock until the time returned, for a loan that cannot be called in.
    pub(crate) fn keep(&mut self, cx: &Context) -> Option<Instant> {
        let (until, _) = self.guaranteed_until(cx)?;
        self.loans.kept_until = self.loans.kept_until.max(until);
        Some(until)
    }

    /// The present tenure, if it is a shared one that surely stands.
    pub(crate) fn shared_tenure(&self, cx: &Context) -> Option<TenureId> {
        let is_shared = self.tenure.as_ref()?.lock.mode == Mode::Shared;
        self.guaranteed_until(cx).filter(|_| is_shared).map(|(_, tenure)| tenure)
    }

    pub(crate) fn is_kept(&self, now: Instant) -> bool {
        now < self.loans.kept_until
    }

    /// Until when nobody can take the lock from this tenure, if all is calm.
    fn guaranteed_until(&self, cx: &Context) -> Option<(Instant, TenureId)> {
        let calm =
            |tenure: &&Tenure| tenure.is_serving() && !tenure.is_recalled() && self.pipeline.is_empty();
        let tenure = self.tenure.as_deref().filter(calm)?;
        let until = cx.now + LOAN_MAX;
        let lasts = |(slot, _): &(usize, _)| {
            let session = &cx.sessions[tenure.set.server(*slot)];
            session.backs_loan(until) && session.serial() == tenure.seats[*slot].session
        };
        (tenure.held().filter(lasts).count() >= READ_QUORUM).then_some((until, tenure.lock.tenure))
    }
}
