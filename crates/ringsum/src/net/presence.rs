//! Proof that a worker of this machine has ended, which no firewall can fake.
//!
//! Each worker holds an abstract Unix socket that is named for its incarnation. Such names belong
//! to a network namespace, as addresses do, and the kernel frees them however a process ends.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, UdpSocket};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use parking_lot::Mutex;
use ringsum_protocol::{Incarnation, Peer};
use ringsum_secure::{between_forks, close_on_fork};

/// The workers that have run in this very process, and listen no more.
static ENDED: Mutex<BTreeSet<Incarnation>> = Mutex::new(BTreeSet::new());

/// Held for as long as a worker listens.
pub struct Presence {
    worker: Incarnation,
    _socket: UnixDatagram,
}

impl Presence {
    pub fn new(worker: Incarnation) -> io::Result<Self> {
        let name = name_of(worker)?;
        let socket = between_forks(|| UnixDatagram::bind_addr(&name).inspect(close_on_fork))?;
        Ok(Self { worker, _socket: socket })
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        ENDED.lock().insert(self.worker);
    }
}

pub fn has_ended_here(worker: &Peer) -> bool {
    ENDED.lock().contains(&worker.incarnation)
}

/// Whether the worker at `theirs` ran on the machine whose address is `ours`, and has ended. Behind
/// NAT, workers of several namespaces advertise one address, which then proves nothing.
pub fn has_ended_on(ours: IpAddr, theirs: IpAddr, worker: Incarnation) -> bool {
    let knock = || UnixDatagram::unbound()?.connect_addr(&name_of(worker)?);
    (ours == theirs || ours.is_loopback() && theirs.is_loopback())
        && knock().is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
        && UdpSocket::bind((ours, 0)).is_ok()
}

fn name_of(worker: Incarnation) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("ringsum-{:016x}", worker.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_free_name_at_an_address_of_our_own_namespace_proves_an_end() {
        let worker = Incarnation(ringsum_secure::random());
        let [ours, of_a_nat] = [[127, 0, 0, 1], [192, 0, 2, 1]].map(IpAddr::from);
        let presence = Presence::new(worker).unwrap();
        assert!(!has_ended_on(ours, ours, worker));
        drop(presence);
        assert!(has_ended_on(ours, ours, worker));
        assert!(!has_ended_on(of_a_nat, of_a_nat, worker));
    }
}
