//! A mount's request that a home runs, and what the mount does when it loses that home.
//!
//! A mount that dies does no more than one that waits for ever. So a request is closed only if the scenario has a further
//! client, which is to begin the call afresh.

use super::state::{Stage, State};
use super::{AT_MOST_ONCE, Faults, Flaw, Names};
use crate::search::Next;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Request {
    pub(super) mount: Mount,
    /// What the directory has cached under the request's id.
    reply: Option<Reply>,
    /// The call has taken effect, or has been answered with an error. No rule may look at this.
    is_settled: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) enum Mount {
    #[default]
    Waits,
    /// It has sent the request again, marked as in doubt.
    Closes,
    BeginsAfresh,
    /// It could not close the request, and has reported an error after the deadline.
    HasGivenUp,
    HasReturned,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Reply {
    Made,
    HandedBack,
}

impl Names {
    pub(super) fn request_steps(&self, state: &State, client: usize, next: &mut Next<State>) {
        let (stage, request) = (state.clients[client].stage, state.clients[client].request);
        if !self.programs.get(client + 1).is_some_and(|it| it.is_afresh) || stage == Stage::NotCalled {
            return;
        }
        let mut step = |name: &str, change: &dyn Fn(&mut Request)| {
            self.step(next, format_args!("client {client}'s mount {name}"), |state| {
                change(&mut state.clients[client].request)
            })
        };
        match request.mount {
            Mount::Waits if stage == Stage::Dead || self.faults >= Faults::Timeouts => {
                let has_no_close = self.has(Flaw::RunsRequestInDoubt);
                step("loses its home", &|it| {
                    it.mount = if has_no_close { Mount::BeginsAfresh } else { Mount::Closes }
                })
            }
            Mount::Closes => {
                match request.reply {
                    Some(Reply::Made) => step("finds the cached reply", &|it| it.mount = Mount::HasReturned),
                    _ => step("closes the request", &|it| {
                        it.reply = Some(Reply::HandedBack).filter(|_| !self.has(Flaw::CloseOnlyLooks));
                        it.mount = Mount::BeginsAfresh;
                    }),
                }
                step("gives up", &|it| (it.mount, it.is_settled) = (Mount::HasGivenUp, true));
            }
            _ => {}
        }
    }

    /// Whether the directory refuses to run anything more under the id of a client's request.
    pub(super) fn is_request_over(&self, state: &State, client: usize) -> bool {
        let shares_id = self.has(Flaw::RunsRequestInDoubt);
        let Request { mount, reply, .. } =
            state.clients[if shares_id { self.first_of(client) } else { client }].request;
        reply.is_some() && !self.has(Flaw::DecidesUnderOwnId)
            || mount == Mount::HasGivenUp && !self.has(Flaw::IgnoresDeadline)
    }

    /// The entry that commits a call caches its reply.
    pub(super) fn cache_reply(&self, state: &mut State, client: usize) {
        self.settle_call(state, client);
        if !self.has(Flaw::DecidesUnderOwnId) {
            state.clients[self.first_of(client)].request.reply = Some(Reply::Made);
        }
    }

    /// A refusal goes straight to the mount, which heeds only the answer to its latest try.
    pub(super) fn note_refusal(&self, state: &mut State, client: usize) {
        let mount = &mut state.clients[client].request.mount;
        if *mount == Mount::Waits || self.has(Flaw::HeedsClosedErrand) {
            *mount = if *mount == Mount::Waits { Mount::HasReturned } else { *mount };
            self.settle_call(state, client);
        }
    }

    fn settle_call(&self, state: &mut State, client: usize) {
        let was_settled =
            std::mem::replace(&mut state.clients[self.first_of(client)].request.is_settled, true);
        state.require(!was_settled, AT_MOST_ONCE);
    }

    /// The client that has run a call first.
    fn first_of(&self, client: usize) -> usize {
        client - usize::from(self.programs[client].is_afresh)
    }
}
