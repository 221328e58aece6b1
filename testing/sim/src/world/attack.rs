//! The attacker's place in the world. It has connections, but is no node: no fault strikes it.

use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::machine::{Action, Event, LinkId};
use sixfold_protocol::message::{Reply, Request};
use sixfold_protocol::validate::Verdict;
use sixfold_protocol::{CredentialId, VolumeId};
use sixfold_server::{Footprint, Limits};

use super::network::SocketId;
use super::node::Process;
use super::{NodeId, World};
use crate::hostile::{Attacker, Choose};

/// Stands for the attacker in the network.
pub(super) const ATTACKER: NodeId = NodeId::MAX;

impl World {
    /// Has the attacker make a move, with a credential of this role if it is the first.
    pub(crate) fn attack(&mut self, role: Role) {
        self.attack_with(role, Attacker::strike);
    }

    /// Like `attack`, with a move of the caller's choice.
    pub(crate) fn attack_with(&mut self, role: Role, make_move: impl FnOnce(&mut Attacker, Choose)) {
        let principal = Principal { volume: VolumeId(1), credential: CredentialId(0xbad << 52), role };
        let attacker = self.attacker.get_or_insert_with(|| Attacker::new(principal, Limits::tiny()));
        make_move(attacker, &mut |end| self.rng.usize(..end));
        self.send_attacks();
    }

    pub(crate) fn end_attack(&mut self) {
        self.attacker.iter_mut().for_each(Attacker::leave);
        self.send_attacks();
        self.attacker = None;
        self.network.close_all(ATTACKER, super::Notice::Soon);
    }

    pub(super) fn deliver_to_attacker(&mut self, socket: SocketId) {
        while let Some((_, event)) = self.network.receive(socket) {
            if let Some(attacker) = &mut self.attacker {
                attacker.handle(event);
            }
        }
        self.send_attacks();
    }

    fn send_attacks(&mut self) {
        let Some(attacker) = &mut self.attacker else { return };
        for action in std::mem::take(&mut attacker.actions) {
            match action {
                Action::Connect(server) => self.network.connect(ATTACKER, attacker.principal(), server, None),
                action => self.network.perform(ATTACKER, action),
            }
        }
    }

    /// Whether a request may go on to its server. An honest node must never lose its session here.
    pub(super) fn admit(&mut self, from: NodeId, server: NodeId, link: LinkId, request: &Request) -> bool {
        match self.network.judge(link, request) {
            Verdict::Allow => {
                if from == ATTACKER {
                    self.tally.add("attack.allowed", 1);
                }
                return true;
            }
            Verdict::Refuse(invalid) if from == ATTACKER || self.forger == Some(from) => {
                self.tally.add("attack.refused", 1);
                self.network.perform(server, Action::Reply(link, Reply::Rejected(invalid.to_string())));
                self.network.perform(server, Action::Close(link));
                self.nodes[server].process.iter_mut().for_each(|process| process.handle(Event::Closed(link)));
            }
            Verdict::Ignore if from == ATTACKER => self.tally.add("attack.ignored", 1),
            verdict => panic!("node {from} is honest, and gets {verdict:?} for {request:?}"),
        }
        false
    }

    /// A flood asks for four times a limit. The honest clients together have less than twice it.
    pub(super) fn check_footprint(&self, node: NodeId) {
        let (Some(Process::Server(server, home)), Some(_)) = (&self.nodes[node].process, &self.attacker)
        else {
            return;
        };
        let (Footprint { sessions, locks, open_refs, buffered_bytes, wanted_repairs, evictions }, limits) =
            (server.footprint(), Limits::tiny());
        for (what, kept, limit) in [
            ("sessions", sessions, limits.sessions),
            ("locks", locks, limits.locks),
            ("open references", open_refs, limits.open_refs),
            ("buffered bytes", buffered_bytes, limits.buffered_bytes),
            ("wanted repairs", wanted_repairs, limits.wanted_repairs),
            ("evictions", evictions, limits.evictions),
            ("bytes of forwarded requests", home.unanswered_bytes(), limits.forward_bytes),
        ] {
            assert!(kept <= 3 * limit, "server {node} keeps {kept} {what}, and the limit is {limit}");
        }
    }
}
