//! The arrivals of `peak`, with every program replaced by a caller of the farm's floor.

use std::net::TcpListener;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use super::Planner;
use super::peak::GROUP;
use crate::harness::parts::listen;
use crate::kind::Kind;
use crate::programs::farm_floor::{Caller, Pool, SET_SIZE, Server};

/// The servers that run inside the generator, if no machines are named for them.
const LOCAL_SERVERS: usize = 2 * SET_SIZE;

impl Planner<'_> {
    pub(super) fn farm_floor(&mut self) -> Result<()> {
        self.peak();
        let pool = Arc::new(Pool::new(self.args.patience()));
        self.plan.retain(|kind| ![Kind::FrameWrite, Kind::FrameRead].contains(&kind));
        self.plan.replace_programs(|client| Caller { pool: pool.clone(), group: client / GROUP });

        let mut addresses = self.args.servers.clone();
        ensure!(addresses.len().is_multiple_of(SET_SIZE), "the servers must make whole sets of six");
        if addresses.is_empty() {
            ensure!(self.site.part.count == 1, "in parts, the floor needs --servers");
            let listeners: Vec<_> =
                (0..LOCAL_SERVERS).map(|_| listen("127.0.0.1:0")).collect::<Result<_>>()?;
            for listener in &listeners {
                addresses.push(listener.local_addr()?.to_string());
            }
            for (index, listener) in listeners.into_iter().enumerate() {
                self.start_floor_server(listener, index, addresses.clone());
            }
        }
        let connections = 4 + self.site.part.share(0..self.args.clients()).count() / 8;
        self.plan.fixture(move || pool.connect(&addresses, connections));
        Ok(())
    }

    /// All that a server's machine does.
    pub(super) fn farm_floor_server(&mut self, index: usize) -> Result<()> {
        let address = self.args.servers.get(index).context("--servers has too few addresses")?;
        self.start_floor_server(listen(address)?, index, self.args.servers.clone());
        Ok(())
    }

    fn start_floor_server(&mut self, listener: TcpListener, index: usize, addresses: Vec<String>) {
        let (directory, patience) = (self.site.roots()[0].clone(), self.args.patience());
        let server = Arc::new(Mutex::new(None));
        let started = server.clone();
        self.plan.fixture(move || {
            *started.lock() = Some(Server::start(listener, (index, &addresses), &directory, patience)?);
            Ok(())
        });
        // Audits come after every part has stopped calling.
        self.plan.audit(move || {
            drop(server);
            Ok(())
        });
    }
}
