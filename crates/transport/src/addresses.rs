//! The addresses that host names last had, so that no reconnection waits for a name server.
//!
//! The fault that has ended a connection may also have cost the name server's answer, and a resolver asks again only after
//! seconds. An address that is out of date does no harm, because the handshake proves who answers there.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::{io, thread};

use parking_lot::Mutex;

use crate::random;

static KNOWN: Mutex<BTreeMap<String, Known>> = Mutex::new(BTreeMap::new());

struct Known {
    addresses: Vec<SocketAddr>,
    is_being_refreshed: bool,
}

/// An address for `HOST:PORT`. This waits for a name server only until the name has been found once.
pub(crate) fn resolve(name: &str) -> io::Result<SocketAddr> {
    name.parse().or_else(|_| resolve_with(name, |name| Ok(name.to_socket_addrs()?.collect())))
}

fn resolve_with(
    name: &str,
    look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<SocketAddr> {
    if let Some(known) = KNOWN.lock().get_mut(name) {
        if !known.is_being_refreshed {
            let name = name.to_owned();
            let refresh = move || drop(remember(&name, look_up(&name)));
            known.is_being_refreshed = thread::Builder::new().name("resolver".into()).spawn(refresh).is_ok();
        }
        return pick(&known.addresses);
    }
    remember(name, look_up(name))
}

/// Picks from what has been `found`. If nothing has, the name keeps its old addresses.
fn remember(name: &str, found: io::Result<Vec<SocketAddr>>) -> io::Result<SocketAddr> {
    let known = &mut *KNOWN.lock();
    known.entry(name.into()).and_modify(|known| known.is_being_refreshed = false);
    let addresses = found?;
    let picked = pick(&addresses)?;
    known.insert(name.into(), Known { addresses, is_being_refreshed: false });
    Ok(picked)
}

/// The choice is random, so that retries find the address on which the server listens.
fn pick(addresses: &[SocketAddr]) -> io::Result<SocketAddr> {
    let index = (random() as usize).checked_rem(addresses.len());
    index.map(|index| addresses[index]).ok_or_else(|| io::Error::other("the host has no address"))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_name_keeps_its_address_until_a_name_server_gives_another() {
        let (name, [old, new]) =
            ("store0:7400", [1, 2].map(|host| SocketAddr::from(([192, 0, 2, host], 7400))));
        assert!(resolve_with(name, |_| Err(io::ErrorKind::TimedOut.into())).is_err());
        assert_eq!(resolve_with(name, move |_| Ok(vec![old])).unwrap(), old);
        let answers = [Err(io::ErrorKind::TimedOut.into()), Ok(Vec::new()), Ok(vec![new]), Ok(vec![new])];
        let given_before_each = answers.map(|found| {
            let (answer, answered) = mpsc::channel();
            let late =
                move |_: &str| answered.recv_timeout(Duration::from_secs(20)).map_err(io::Error::other)?;
            let given = resolve_with(name, late).unwrap();
            answer.send(found).unwrap();
            while KNOWN.lock()[name].is_being_refreshed {
                thread::yield_now();
            }
            given
        });
        assert_eq!(given_before_each, [old, old, old, new]);
    }
}
