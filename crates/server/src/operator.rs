//! Showing operators what is going on, and evicting a client at their word.
//!
//! Eviction only ends a session, as a broken connection would. The client may not have heard, and may still
//! trust its cache, so its grants stand until its lease has run out.

use sixfold_protocol::ClientId;
use sixfold_protocol::activity::{Activity, Caller, Usage};
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::Reply;
use sixfold_protocol::query::Answer;

use crate::core::Core;
use crate::queries::as_many_as_fit;
use crate::sessions::Session;

impl Core {
    pub(crate) fn activity(&self) -> Activity {
        let claims = self.contended.iter().flat_map(|&inode| self.claims(inode));
        let waits: Vec<_> = claims.filter(|claim| !claim.held).map(|claim| claim.time).collect();
        Activity {
            health: self.health(),
            entries: self.stats.entries_accepted,
            recalls: self.stats.recalls,
            flushes: self.stats.flushes.clone(),
            waiters: waits.len() as u64,
            longest_wait: waits.into_iter().max().unwrap_or_default(),
            callers: as_many_as_fit(self.sessions.all().map(|session| self.caller(session))),
        }
    }

    fn caller(&self, session: &Session) -> Caller {
        let usage = session.usage.as_ref().filter(|(at, _)| self.now - *at < Usage::EVERY * 3 / 2);
        Caller {
            client: session.hello.client,
            name: session.hello.name.clone(),
            host: session.hello.host,
            silent: self.now - session.pinged_at,
            usage: usage.map(|(_, usage)| usage.clone()),
        }
    }

    pub(crate) fn handle_report(&mut self, link: LinkId, usage: Box<Usage>) -> Answer {
        let Some(session) = self.sessions.get_mut(link) else {
            return Answer::Unable;
        };
        session.usage = Some((self.now, usage));
        Answer::Done
    }

    pub(crate) fn handle_evict(&mut self, client: ClientId) -> Answer {
        // A server without its own clients could neither heal nor execute.
        if self.sessions.all().any(|session| session.hello.client == client && session.hello.host.is_some()) {
            return Answer::Unable;
        }
        if self.sessions.evicted.len() >= self.limits.evictions && !self.sessions.evicted.contains(&client) {
            return Answer::Unable;
        }
        if self.sessions.evicted.insert(client) {
            tracing::warn!(%client, "evicting a client");
        }
        for link in self.sessions.links(|session| session.hello.client == client) {
            self.turn_out(link);
        }
        Answer::Done
    }

    pub(crate) fn turn_out(&mut self, link: LinkId) {
        self.reply(link, Reply::Evicted);
        self.close(link);
    }
}
