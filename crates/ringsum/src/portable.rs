//! How a job's values are laid out in the store, so that every release can read enough of any other's.
//!
//! A value has four parts: an outline, the writer's release, a supplement, and the value itself.
//! Only the writer's own release reads the last. Any other learns from the first three whom to call,
//! and whether the run has ended, which is all that it needs to be refused or to begin the next run.
//!
//! In a store that others can read, all that is encrypted, and follows another outline that names no
//! worker and no address. With it, an older release or another secret still waits for the run's end.
//!
//! **The first three parts must never change.** The outline is laid out as 0.1.0's whole value was,
//! and that release ignores what follows. See journal/releases.md.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use ringsum_protocol::encoding;
use ringsum_protocol::lockstep::{Cause, Loss};
use ringsum_protocol::rendezvous::RunNote;
use ringsum_protocol::{Founder, Incarnation, Launch, Peer, Quorum, RingId, View, bootstrap};
use ringsum_secure::Secret;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::RELEASE;
use crate::requeues::GENERATIONS_A_REQUEUE;

/// Stands for the release, before an encrypted value.
const ENCRYPTED: &str = "encrypted";
/// Stands for a worker's address. TCP to it fails with no packet sent, which passes for silence.
pub const NO_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::BROADCAST), 0);

pub trait Portable: Serialize + DeserializeOwned {
    type Outline: Serialize + DeserializeOwned;
    /// What 0.1.0 had no place for.
    type Supplement: Serialize + DeserializeOwned;

    fn summary(&self) -> (Self::Outline, Self::Supplement);
    fn of_another_release(outline: Self::Outline, supplement: Option<Self::Supplement>) -> Self;
    /// Takes the workers' names, racks and addresses out.
    fn anonymize(outline: &mut Self::Outline);
}

pub fn encode(value: &impl Portable) -> Vec<u8> {
    encode_as(RELEASE, value)
}

fn encode_as(release: &str, value: &impl Portable) -> Vec<u8> {
    let (outline, supplement) = value.summary();
    encoding::encode(&(outline, release, supplement, value))
}

pub fn encrypt<T: Portable>(value: &T, secret: &Secret) -> Vec<u8> {
    let (mut outline, supplement) = value.summary();
    T::anonymize(&mut outline);
    [encoding::encode(&(outline, ENCRYPTED, supplement)), secret.encrypt(&encode(value))].concat()
}

/// As [`decode`], for a value that may be encrypted. Another secret's gives only its outline.
pub fn decrypt<T: Portable>(bytes: &[u8], secret: &Secret) -> Option<T> {
    let inner = match postcard::take_from_bytes::<(T::Outline, &str, T::Supplement)>(bytes) {
        Ok(((_, ENCRYPTED, _), rest)) => secret.decrypt(rest),
        _ => None,
    };
    decode(inner.as_deref().unwrap_or(bytes))
}

pub fn decode<T: Portable>(bytes: &[u8]) -> Option<T> {
    let (outline, rest) = postcard::take_from_bytes(bytes).ok()?;
    if rest.is_empty() {
        return Some(T::of_another_release(outline, None));
    }
    match postcard::take_from_bytes::<(&str, _)>(rest).ok()? {
        ((RELEASE, _), value) => postcard::from_bytes(value).ok(),
        ((_, supplement), _) => Some(T::of_another_release(outline, Some(supplement))),
    }
}

/// Its name, rack, address and incarnation.
type PeerOutline = (String, String, SocketAddr, u64);
/// Its id, generation and restarts.
type LaunchOutline = (u64, u64, u64);
// These are only stepped over, and written as zeros.
type Attempt = (u32, u32, u64, u64, u16);
type Position = (u64, u64, u64, Option<Attempt>, Option<u64>, bool, bool, u64);
type ResidualVersion = (u32, Option<Attempt>, bool);
type Absentee = (PeerOutline, ResidualVersion, Position, u32, f64);
type WriteOff = (String, f64, u64, u32);

#[derive(Default, Serialize, Deserialize)]
pub struct ViewOutline {
    run: u64,
    slurm_job: u64,
    requeues: u64,
    must_resume: bool,
    ring: (u32, u32),
    quorum: (usize, usize),
    start: Position,
    members: Vec<(PeerOutline, ResidualVersion, bool)>,
    rest: (Vec<Absentee>, Vec<WriteOff>, bool, u32, bool),
}

impl Portable for View {
    type Outline = ViewOutline;
    /// With whether it is in lockstep.
    type Supplement = (LaunchOutline, bool);

    fn summary(&self) -> (Self::Outline, Self::Supplement) {
        let members =
            self.members.iter().map(|it| (outline_of(&it.worker), Default::default(), false));
        let outline = ViewOutline {
            run: self.run,
            slurm_job: self.launch.id,
            requeues: self.launch.generation / GENERATIONS_A_REQUEUE,
            ring: (self.ring.number, self.ring.nonce),
            quorum: (self.quorum.workers, self.quorum.min_workers),
            members: members.collect(),
            ..ViewOutline::default()
        };
        (outline, (outline_of_launch(self.launch), self.is_lockstep))
    }

    fn of_another_release(outline: Self::Outline, supplement: Option<Self::Supplement>) -> Self {
        let ViewOutline { run, slurm_job, requeues, ring: (number, nonce), .. } = outline;
        let generation = requeues.saturating_mul(GENERATIONS_A_REQUEUE);
        let (launch, is_lockstep) = supplement.unwrap_or(((slurm_job, generation, 0), false));
        let members = outline.members.into_iter().map(|(member, ..)| Founder::from(peer(member)));
        let (workers, min_workers) = outline.quorum;
        let first =
            bootstrap(&Vec::from_iter(members), Quorum::at_least(workers, min_workers), run);
        Self { launch: launch_of(launch), is_lockstep, ring: RingId { number, nonce }, ..first }
    }

    fn anonymize(outline: &mut Self::Outline) {
        for (rank, (member, ..)) in outline.members.iter_mut().enumerate() {
            *member = anonymous(rank, member.3);
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct NoteOutline {
    run: u64,
    round: u64,
    closed: Vec<u64>,
    failed: Vec<u64>,
    rest: (bool, Option<u64>, Option<(u32, u32, Position)>),
}

impl Portable for RunNote {
    type Outline = NoteOutline;
    /// Whether a loss has ended the run.
    type Supplement = bool;

    fn summary(&self) -> (Self::Outline, Self::Supplement) {
        let [closed, failed] =
            [&self.closed, &self.failed].map(|all| all.iter().map(|it| it.0).collect());
        let (run, round, rest) = (self.run, self.round, Default::default());
        (NoteOutline { run, round, closed, failed, rest }, self.loss.is_some())
    }

    fn of_another_release(outline: Self::Outline, is_lost: Option<bool>) -> Self {
        let NoteOutline { run, round, closed, failed, .. } = outline;
        let [closed, failed] =
            [closed, failed].map(|all| all.into_iter().map(Incarnation).collect());
        let loss = (is_lost == Some(true)).then(|| Loss::new(Cause::Replaced, []));
        Self { run, round, closed, failed, loss, ..Self::default() }
    }

    fn anonymize(_: &mut Self::Outline) {}
}

/// The host of a rendezvous.
impl Portable for (Peer, Launch) {
    type Outline = PeerOutline;
    type Supplement = LaunchOutline;

    fn summary(&self) -> (Self::Outline, Self::Supplement) {
        (outline_of(&self.0), outline_of_launch(self.1))
    }

    fn of_another_release(host: Self::Outline, launch: Option<Self::Supplement>) -> Self {
        (peer(host), launch_of(launch.unwrap_or_default()))
    }

    fn anonymize(host: &mut Self::Outline) {
        *host = anonymous(0, host.3);
    }
}

/// An older release prints this name when it says whom it waits for.
fn anonymous(rank: usize, incarnation: u64) -> PeerOutline {
    let name =
        if rank == 0 { format!("a worker of ringsum {RELEASE}") } else { format!("#{rank}") };
    (name, String::new(), NO_ADDRESS, incarnation)
}

fn outline_of(peer: &Peer) -> PeerOutline {
    (peer.name.clone(), peer.rack.clone(), peer.address, peer.incarnation.0)
}

pub fn peer((name, rack, address, incarnation): PeerOutline) -> Peer {
    Peer {
        name,
        host: String::new(),
        machine: 0,
        number: None,
        rack,
        address,
        incarnation: Incarnation(incarnation),
    }
}

fn outline_of_launch(Launch { id, generation, restarts }: Launch) -> LaunchOutline {
    (id, generation, restarts)
}

fn launch_of((id, generation, restarts): LaunchOutline) -> Launch {
    Launch { id, generation, restarts }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn worker() -> Peer {
        peer(("w0".to_owned(), "r".to_owned(), ([10, 0, 0, 1], 7).into(), 5))
    }

    fn view() -> View {
        let first = bootstrap(&[worker().into()], Quorum::at_least(3, 2), 9);
        let (launch, ring) = (launch_of((4, 6, 8)), RingId { number: 2, nonce: 3 });
        View { launch, ring, is_lockstep: true, restored: true, ..first }
    }

    fn note() -> RunNote {
        let loss = Some(Loss::new(Cause::Died, ["w0"]));
        RunNote { run: 9, round: 4, closed: vec![Incarnation(5)], loss, ..RunNote::default() }
    }

    #[test]
    fn a_release_reads_all_of_its_own_values() {
        assert_eq!(decode(&encode(&view())), Some(view()));
        assert_eq!(decode(&encode(&note())), Some(note()));
    }

    #[test]
    fn another_release_learns_whom_to_call_and_how_the_run_ended_whatever_follows() {
        fn read<T: Portable>(value: &T) -> T {
            let mut bytes = encode_as("9.0.0", value);
            bytes.truncate(bytes.len() - encoding::encode(value).len());
            decode(&[&bytes[..], &[0xff; 3]].concat()).unwrap()
        }
        let (theirs, ours) = (read(&view()), view());
        assert_eq!((theirs.run, theirs.ring, theirs.launch), (9, ours.ring, ours.launch));
        assert!(theirs.is_lockstep && theirs.members[0].worker == worker());
        assert!(read(&note()).loss.is_some() && read(&note()).closed == [Incarnation(5)]);
        assert_eq!(read(&(worker(), ours.launch)), (worker(), ours.launch));
    }

    #[test]
    fn an_encrypted_value_shows_others_its_run_and_no_worker() {
        let [secret, other] = ["secret", "other"].map(|it| Secret::new(Some(it)));
        let bytes = encrypt(&view(), &secret);
        assert_eq!(decrypt(&bytes, &secret), Some(view()));
        assert_eq!(decrypt(&encode(&view()), &secret), Some(view()));
        for seen in [decrypt::<View>(&bytes, &other), decode(&bytes)].map(Option::unwrap) {
            let member = &seen.members[0].worker;
            assert_eq!((seen.run, seen.launch), (9, view().launch));
            assert_eq!((member.address, member.incarnation), (NO_ADDRESS, Incarnation(5)));
            assert!(member.name != worker().name && member.rack.is_empty());
        }
    }

    #[test]
    fn what_other_releases_read_keeps_its_bytes() {
        let host = b"\x02w0\x01r\0\x0a\0\0\x01\x07\x05";
        let start = b"\x09\x04\0\0\x02\x03\x03\x02\0\0\0\0\0\0\0\0\x01";
        let end = b"\0\0\0\0\0\0\0\0\0\x01v\x04\x06\x08\x01";
        assert!(encode_as("v", &view()).starts_with(&[&start[..], host, end].concat()));
        assert!(encode_as("v", &note()).starts_with(b"\x09\x04\x01\x05\0\0\0\0\x01v\x01"));
        let ours = encode_as("v", &(worker(), view().launch));
        assert!(ours.starts_with(&[&host[..], b"\x01v\x04\x06\x08"].concat()));
    }
}
