//! Questions to single servers, outside any lock.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::channel::oneshot;
use sixfold_protocol::message::Request;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{Instant, LogError, ServerId};

use crate::session::Sessions;

/// How long a query waits for its server.
const QUERY_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Queries {
    waiting: BTreeMap<u64, Waiting>,
}

struct Waiting {
    server: ServerId,
    /// `None` once the query has been sent, in `session`.
    query: Option<Query>,
    session: Option<u64>,
    deadline: Instant,
    reply: oneshot::Sender<Result<Answer, LogError>>,
}

impl Queries {
    pub(crate) fn add(
        &mut self,
        serial: u64,
        server: ServerId,
        query: Query,
        now: Instant,
    ) -> oneshot::Receiver<Result<Answer, LogError>> {
        let (reply, answer) = oneshot::channel();
        self.waiting.insert(
            serial,
            Waiting { server, query: Some(query), session: None, deadline: now + QUERY_MAX, reply },
        );
        answer
    }

    pub(crate) fn handle_answer(&mut self, serial: u64, answer: Answer) {
        if let Some(waiting) = self.waiting.remove(&serial) {
            // A task that has gone away needs no answer.
            let _ = waiting.reply.send(Ok(answer));
        }
    }

    /// Sends what can be sent, and fails what cannot be answered. Returns the next deadline.
    pub(crate) fn run(&mut self, sessions: &mut Sessions, now: Instant) -> Option<Instant> {
        let failed = self.waiting.extract_if(.., |&serial, waiting| {
            let server = waiting.server;
            if let Some(query) = waiting.query.take_if(|_| sessions[server].is_reachable()) {
                waiting.session = sessions[server].serial();
                sessions.send(server, Request::Query(serial, query));
            }
            let hopeful = match waiting.query {
                Some(_) => sessions[server].is_opening(),
                None => sessions[server].is_reachable() && sessions[server].serial() == waiting.session,
            };
            !hopeful || now >= waiting.deadline
        });
        for (_, Waiting { server, reply, .. }) in failed.collect::<Vec<_>>() {
            let rejected = sessions[server].rejection().map(|reason| LogError::Rejected { server, reason });
            let _ = reply.send(Err(rejected.unwrap_or(LogError::Silent(server))));
        }
        self.waiting.values().next().map(|oldest| oldest.deadline)
    }
}
