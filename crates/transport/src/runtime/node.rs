//! What a runtime's mutex guards: a machine, its connections and its alarm.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::thread;

use mio::Events;
use sixfold_protocol::access::Role;
use sixfold_protocol::machine::{Action, Event, Machine};
use sixfold_protocol::{Clock, Instant};

use super::{ALARM, QUEUED_TASKS, Runtime, Shared, TIDY_EVERY};
use crate::acceptor::Doorstop;
use crate::channel::Channel;
use crate::intake::Taps;
use crate::io_thread::{IoThread, Mail};
use crate::io_threads::IoThreads;
use crate::links::Links;
use crate::quota::Quotas;
use crate::system::Alarm;
use crate::{SystemClock, Volume};

pub(super) struct Node<M> {
    pub(super) machine: M,
    pub(super) volume_file: Option<PathBuf>,
    /// Only a server has one.
    pub(super) acceptor: Option<Doorstop>,
    pub(super) links: Links,
    pub(super) io_threads: Arc<IoThreads>,
    quotas: Quotas,
    alarm: Alarm,
    tidy_at: Instant,
    /// Kept between runs for its capacity.
    actions: Vec<Action>,
    this: Weak<Shared<M>>,
}

impl<M: Machine + 'static> Node<M> {
    pub(super) fn new(
        machine: M,
        links: Links,
        io_threads: Arc<IoThreads>,
        alarm: Alarm,
        this: Weak<Shared<M>>,
    ) -> Self {
        let (tidy_at, actions) = (SystemClock.now() + TIDY_EVERY, Vec::new());
        Self {
            machine,
            volume_file: None,
            acceptor: None,
            links,
            io_threads,
            quotas: Quotas::default(),
            alarm,
            tidy_at,
            actions,
            this,
        }
    }

    /// Says whether some connection has more to read already.
    pub(super) fn handle_batch(&mut self, events: &Events, taps: &mut Taps) -> bool {
        for event in events {
            match event.token() {
                ALARM => self.handle_alarm(),
                QUEUED_TASKS => {}
                _ => self.links.handle_ready(event),
            }
        }
        self.links.tap(taps);
        let more = self.links.receive(|event| self.machine.handle(event));
        if let Some(volume) = self.links.news.take() {
            self.adopt(volume);
        }
        more
    }

    /// Other servers stay with the machine, and clients go to an I/O thread.
    pub(super) fn admit(&mut self, channel: Channel, address: SocketAddr) {
        let share = self.quotas.admit(channel.peer.credential);
        if matches!(channel.peer.role, Role::Server(_)) {
            return self.links.admit(channel, address, share);
        }
        self.io_threads.next_home().post(Mail::Admit(Box::new(channel), address, share));
    }

    /// An executor only replies through its server's I/O threads. The server looks after them.
    fn post_to_io_threads(&self, mail: impl Fn() -> Mail) {
        self.io_threads
            .iter()
            .filter(|_| self.acceptor.is_some())
            .for_each(|io_thread| io_thread.post(mail()));
    }

    /// The file is synced on the spot: changes are rare, and whoever is told of one may rely on it.
    pub(super) fn adopt(&mut self, volume: Volume) {
        // Two I/O threads may have heard the same news.
        if !volume.supersedes(&self.links.access.volume) {
            return;
        }
        tracing::info!(version = volume.version(), sets = volume.sets(), "the volume has changed");
        if let Some(Err(error)) = self.volume_file.as_ref().map(|path| volume.save(path)) {
            tracing::error!(%error, "after a restart, this server will have to hear of the change again");
        }
        self.machine.handle(Event::Grown(volume.open_sets()));
        self.post_to_io_threads(|| Mail::Adopt(volume.clone()));
        self.links.adopt(volume);
    }

    fn handle_alarm(&mut self) {
        self.alarm.handle_ring();
        let now = SystemClock.now();
        if now >= self.tidy_at {
            self.tidy_at = now + TIDY_EVERY;
            self.links.tidy();
            self.post_to_io_threads(|| Mail::Tidy);
        }
    }

    /// Runs the machine and carries out its actions, and again if a link has ended.
    pub(super) fn run(&mut self) {
        let mut actions = std::mem::take(&mut self.actions);
        loop {
            self.links.drain_ended().for_each(|event| self.machine.handle(event));
            let wake_at = self.machine.run(&mut actions);
            actions.drain(..).for_each(|action| self.act(action));
            self.links.flush();
            if !self.links.has_ended() {
                self.actions = actions;
                return self.alarm.ring_by(wake_at.min(self.tidy_at));
            }
        }
    }

    fn act(&mut self, action: Action) {
        let Some(action) = self.io_threads.route(action) else { return };
        self.links.act(action, |id, server, access| {
            // A writer can name inodes on thousands of sets that do not exist, and each is called again and again.
            if access.volume.address(server).is_none() {
                return Err(io::Error::other("the volume has no such server"));
            }
            let node = self.this.clone();
            let call = move || {
                let channel = access.call(server);
                Runtime::with_links(&node, |links| links.attach(id, channel));
            };
            thread::Builder::new().name("call".into()).spawn(call).map(drop)
        });
    }
}

impl<M> Drop for Node<M> {
    /// The I/O threads' connections close when their threads end.
    fn drop(&mut self) {
        self.io_threads.iter().for_each(IoThread::wake);
    }
}
