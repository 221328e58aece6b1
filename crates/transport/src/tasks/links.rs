//! One machine's table of connections. It turns the machine's actions into commands for their tasks.

use std::collections::BTreeMap;
use std::sync::Arc;

use sixfold_machine::hash::HashMap;
use sixfold_machine::{Action, Event, LinkId};
use tokio::runtime::Handle;

use super::connection::{Command, Connection, Receivers};
use super::{Inlet, Input};
use crate::links::bulk::Bulk;
use crate::links::standby::Standbys;
use crate::policy::{Request, ServerId};
use crate::{Channel, Fault, Outgoing, Policy};

enum Peer<P: Policy> {
    Server(ServerId<P>),
    Bulk(Bulk<P>),
    Caller { is_server: bool },
}

struct Link<P: Policy> {
    peer: Peer<P>,
    connection: Arc<Connection<P>>,
    /// The value of [`Links::runs`] when the link was last added to [`Links::unsent`].
    listed_in: u64,
}

pub(super) struct Links<P: Policy> {
    policy: Arc<P>,
    inlet: Inlet<P>,
    handle: Handle,
    links: HashMap<LinkId, Link<P>>,
    last_id: LinkId,
    servers: HashMap<ServerId<P>, LinkId>,
    bulk_links: HashMap<ServerId<P>, LinkId>,
    standbys: Standbys<ServerId<P>>,
    faults: HashMap<ServerId<P>, String>,
    /// The connections that this run has given commands, and whether each is a client's.
    unsent: Vec<(Arc<Connection<P>>, bool)>,
    runs: u64,
    lost: Vec<ServerId<P>>,
}

async fn call<P: Policy>(policy: Arc<P>, server: ServerId<P>) -> Result<Channel, Fault> {
    policy.address(server).ok_or(Fault::NoSuchServer)?;
    tokio::task::spawn_blocking(move || policy.call(server)).await.unwrap_or_else(|_| Err(Fault::closed()))
}

impl<P: Policy> Links<P> {
    pub(super) fn new(policy: P, inlet: Inlet<P>, handle: Handle) -> Self {
        Self {
            policy: Arc::new(policy),
            inlet,
            handle,
            links: HashMap::default(),
            last_id: LinkId(0),
            servers: HashMap::default(),
            bulk_links: HashMap::default(),
            standbys: Standbys::new(),
            faults: HashMap::default(),
            unsent: Vec::new(),
            runs: 1,
            lost: Vec::new(),
        }
    }

    pub(super) fn policy(&self) -> &Arc<P> {
        &self.policy
    }

    pub(super) fn admit(&mut self, id: LinkId, connection: Arc<Connection<P>>, is_server: bool) {
        self.links.insert(id, Link { peer: Peer::Caller { is_server }, connection, listed_in: 0 });
    }

    /// Passes on a link's events, unless the machine has dropped the link since they were queued.
    pub(super) fn receive(
        &mut self,
        id: LinkId,
        mut events: Vec<Event<P::Messages>>,
        handle: impl FnMut(Event<P::Messages>),
    ) {
        match self.links.get_mut(&id).map(|link| &mut link.peer) {
            None => return,
            Some(&mut Peer::Server(server)) => {
                if self.faults.remove(&server).is_some() {
                    tracing::info!(%server, "server answers again");
                }
                self.standbys.take(server);
            }
            Some(Peer::Bulk(bulk)) => {
                events.retain(|event| matches!(event, Event::Reply(_, reply) if bulk.take_reply(reply)));
            }
            Some(Peer::Caller { .. }) => {}
        }
        events.into_iter().for_each(handle);
    }

    pub(super) fn act(&mut self, action: Action<P::Messages>) {
        match action {
            Action::Connect(server) => {
                self.disconnect(server);
                let standby = self.standbys.take(server);
                let id = self.dial(server, Peer::Server(server), standby);
                self.servers.insert(server, id);
            }
            Action::Suspect { server, may_end } => self.suspect(server, may_end),
            Action::Send(server, request) => {
                if let Some(&main) = self.servers.get(&server) {
                    let id = self.bulk_link_for(server, &request).unwrap_or(main);
                    self.post(id, Command::Send(Outgoing::Request(request)));
                }
            }
            Action::Disconnect(server) => self.disconnect(server),
            Action::Reply(id, reply) => self.post(id, Command::Send(Outgoing::Reply(reply))),
            Action::Close(id) => drop(self.end(id, Command::Close)),
        }
    }

    pub(super) fn attach_standby(&mut self, id: LinkId, channel: Option<Channel>) {
        self.standbys.attach(id, channel);
    }

    /// Both of a server's machines know its callers, so only the one that is `serving` tells them.
    pub(super) fn adopt(&mut self, policy: P, is_serving: bool) {
        let has_moved = |server: ServerId<P>| policy.address(server) != self.policy.address(server);
        let stale: Vec<_> =
            self.servers.iter().filter(|(server, _)| has_moved(**server)).map(|(_, id)| *id).collect();
        stale.into_iter().for_each(|id| self.fail(id, &Fault::Refused("it has a new address".into())));
        self.standbys = Standbys::new();
        self.policy = Arc::new(policy);
        self.own_links(is_serving)
            .into_iter()
            .for_each(|id| self.post(id, Command::Adopt(self.policy.clone())));
    }

    pub(super) fn tick(&mut self, is_serving: bool) {
        self.bulk_links.retain(|_, id| self.links.contains_key(id));
        for id in self.own_links(is_serving) {
            self.post(id, Command::Tick);
            if let Some(Link { peer: Peer::Bulk(bulk), connection, .. }) = self.links.get_mut(&id) {
                if connection.take_has_read() {
                    bulk.note_bytes();
                }
                if bulk.tick() {
                    self.fail(id, &Fault::Silent);
                }
            }
        }
    }

    pub(super) fn take_unsent(&mut self) -> Vec<(Arc<Connection<P>>, bool)> {
        self.runs += 1;
        std::mem::take(&mut self.unsent)
    }

    pub(super) fn has_lost(&self) -> bool {
        !self.lost.is_empty()
    }

    pub(super) fn drain_lost(&mut self) -> impl Iterator<Item = Event<P::Messages>> {
        self.lost.drain(..).map(Event::Lost)
    }

    pub(super) fn is_flushed(&self) -> bool {
        self.links.values().all(|link| link.connection.is_flushed())
    }

    pub(super) fn fault(&self, server: ServerId<P>) -> Option<String> {
        self.faults.get(&server).cloned()
    }

    pub(super) fn fail(&mut self, id: LinkId, fault: &Fault) {
        match self.end(id, Command::Abort) {
            Some(Peer::Server(server)) => {
                self.disconnect(server);
                let cause = fault.to_string();
                if self.faults.insert(server, cause.clone()).as_ref() != Some(&cause) {
                    tracing::warn!(%server, cause, "no connection to server");
                }
                self.lost.push(server);
            }
            Some(Peer::Bulk(bulk)) if let Some(&main) = self.servers.get(&bulk.server) => {
                for request in bulk.unanswered.into_values() {
                    self.post(main, Command::Send(Outgoing::Request(request)));
                }
            }
            _ => {}
        }
    }

    fn own_links(&self, is_serving: bool) -> Vec<LinkId> {
        let own =
            self.links.iter().filter(|(_, link)| is_serving || !matches!(link.peer, Peer::Caller { .. }));
        own.map(|(id, _)| *id).collect()
    }

    fn dial(&mut self, server: ServerId<P>, peer: Peer<P>, standby: Option<Channel>) -> LinkId {
        let (id, policy) = (self.new_id(), self.policy.clone());
        let connection = Connection::to_server(policy.clone(), server);
        self.links.insert(id, Link { peer, connection: connection.clone(), listed_in: 0 });
        let receivers = Receivers { main: self.inlet.clone(), delegate: None };
        let channel =
            async move { if let Some(channel) = standby { Ok(channel) } else { call(policy, server).await } };
        self.handle.spawn(connection.serve(id, channel, receivers));
        id
    }

    fn suspect(&mut self, server: ServerId<P>, may_end: bool) {
        let is_stuck =
            |id: &&LinkId| self.links.get(id).is_some_and(|link| link.connection.is_retransmitting());
        let Some(&link) = self.servers.get(&server).filter(is_stuck) else { return };
        let id = self.new_id();
        if self.standbys.begin(server, id) {
            let (policy, inlet) = (self.policy.clone(), self.inlet.clone());
            self.handle.spawn(async move {
                let channel = call(policy, server).await.ok();
                inlet.send(Input::Standby(id, channel)).await;
            });
        } else if may_end && self.standbys.is_ready(server) {
            self.fail(link, &Fault::Dead);
        }
    }

    fn bulk_link_for(&mut self, server: ServerId<P>, request: &Request<P>) -> Option<LinkId> {
        let cost = P::cost(request).filter(|_| P::is_bulk(request))?;
        let Some(&id) = self.bulk_links.get(&server) else {
            let bulk = Bulk { server, unanswered: BTreeMap::new(), quiet_ticks: 0 };
            let id = self.dial(server, Peer::Bulk(bulk), None);
            self.bulk_links.insert(server, id);
            return None;
        };
        let link = self.links.get_mut(&id).filter(|link| link.connection.is_attached())?;
        let Peer::Bulk(bulk) = &mut link.peer else { return None };
        if bulk.unanswered.is_empty() {
            bulk.note_bytes();
        }
        bulk.unanswered.insert(cost.serial, request.clone());
        Some(id)
    }

    fn new_id(&mut self) -> LinkId {
        self.last_id.0 += 1;
        self.last_id
    }

    fn post(&mut self, id: LinkId, command: Command<P>) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.connection.post(command);
        if std::mem::replace(&mut link.listed_in, self.runs) != self.runs {
            self.unsent
                .push((link.connection.clone(), matches!(link.peer, Peer::Caller { is_server: false })));
        }
    }

    fn end(&mut self, id: LinkId, how: Command<P>) -> Option<Peer<P>> {
        self.post(id, how);
        self.links.remove(&id).map(|link| link.peer)
    }

    fn disconnect(&mut self, server: ServerId<P>) {
        self.lost.retain(|lost| *lost != server);
        for id in [self.bulk_links.remove(&server), self.servers.remove(&server)].into_iter().flatten() {
            self.end(id, Command::Abort);
        }
    }
}
