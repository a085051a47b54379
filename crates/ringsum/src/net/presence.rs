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
use ringsum_protocol::encoding::digest;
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

/// Whether a worker ran on our machine, and has ended. Both are as in [`Peer::machine`].
pub fn has_ended_on(ours: u32, theirs: u32, worker: Incarnation) -> bool {
    let knock = || UnixDatagram::unbound()?.connect_addr(&name_of(worker)?);
    ours == theirs && knock().is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}

/// Names the network namespace of a worker that others dial at `ip`, in a way that outlasts a reboot.
///
/// The address alone would not do. Every machine has loopback, and behind NAT many namespaces
/// advertise their host's address. Each of those is `told` a port of its own.
pub fn machine(hostname: &str, ip: IpAddr, told: [Option<std::net::SocketAddr>; 2]) -> u32 {
    let is_behind_nat = UdpSocket::bind((ip, 0)).is_err();
    digest(&(hostname, (!ip.is_loopback()).then_some(ip), is_behind_nat.then_some(told))) as u32
}

fn name_of(worker: Incarnation) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("ringsum-{:016x}", worker.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_free_name_on_our_own_machine_proves_an_end() {
        let worker = Incarnation(ringsum_secure::random());
        let presence = Presence::new(worker).unwrap();
        assert!(!has_ended_on(1, 1, worker));
        drop(presence);
        assert!(has_ended_on(1, 1, worker) && !has_ended_on(1, 2, worker));
    }

    #[test]
    fn loopback_is_one_machine_only_under_one_name() {
        let at = |hostname, last| machine(hostname, [127, 0, 0, last].into(), [None; 2]);
        assert!(at("a", 1) == at("a", 2) && at("a", 1) != at("b", 1));
    }

    #[test]
    fn containers_behind_one_address_are_different_machines() {
        let ip = IpAddr::from([192, 0, 2, 1]);
        let at = |port| machine("a", ip, [None, Some((ip, port).into())]);
        assert!(at(7000) == at(7000) && at(7000) != at(7001));
    }
}
