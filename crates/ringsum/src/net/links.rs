//! All of a worker's links: opening them when first needed, measuring them, and letting them go.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use ringsum_protocol::{Fault, FlowSample, Frame, Incarnation, LinkSample, Message, Peer, View};
use ringsum_secure::Stream;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use super::acceptor::{DialError, Identity, Purpose};
use super::frame;
use super::link::{Link, Listen};
use super::meter::{Meter, Reading};
use super::tail_probe::TailProbe;

/// A link to a worker that is no longer a neighbour is closed once unused for this long.
const LINGER: Duration = Duration::from_secs(5);
/// A dial that has waited this long speaks of the last ring's troubles, and not of the next one's.
const DIAL_IS_STALE_AFTER: Duration = Duration::from_millis(300);
/// Reading round trips costs system calls, and they seldom matter to a shorter silence.
const READ_ROUND_TRIPS_AFTER: Duration = Duration::from_millis(400);
/// Long enough for a peer to report that a packet was resent needlessly.
const COUNT_LOSSES_EVERY: Duration = Duration::from_millis(250);
/// A thread encrypts and sends about 10 Gbit/s, and a connection has one thread at a time.
const MOST_LANES: usize = 4;

struct Watched {
    link: Arc<Link>,
    task: AbortHandle,
    used: Instant,
    /// We opened it beside a strained link, to send chunks on. Those may arrive in any order.
    is_lane: bool,
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub struct Links<L> {
    /// Two workers that dial each other at once have two links. Each then sends on its first.
    peers: HashMap<Incarnation, Vec<Watched>>,
    /// Those that we send chunks to in this ring.
    sinks: HashSet<Incarnation>,
    pub tail_probe: Arc<TailProbe>,
    counted_losses: Instant,
    has_found_black_hole: bool,
    read_round_trips: Instant,
    identity: Identity,
    listener: Weak<L>,
    runtime: Handle,
}

impl<L: Listen> Links<L> {
    pub fn new(identity: Identity, listener: Weak<L>, runtime: Handle) -> Self {
        let (peers, sinks, tail_probe) = Default::default();
        Self {
            peers,
            sinks,
            tail_probe,
            counted_losses: Instant::now(),
            has_found_black_hole: false,
            read_round_trips: Instant::now(),
            identity,
            listener,
            runtime,
        }
    }

    pub fn accept(&mut self, peer: Incarnation, stream: Stream) {
        self.start(peer, false, async { Ok(stream) });
    }

    /// Opens a link to this worker if it is a member, unless there is one.
    pub fn connect(&mut self, to: Incarnation, view: &View) {
        if !self.peers.contains_key(&to)
            && let Some(rank) = view.rank_of(to)
        {
            self.dial(view.members[rank].worker.clone(), false);
        }
    }

    fn dial(&mut self, worker: Peer, is_lane: bool) {
        let (identity, peer) = (self.identity.clone(), worker.incarnation);
        self.start(peer, is_lane, async move { identity.dial(&worker, Purpose::Link).await });
    }

    fn start(
        &mut self,
        peer: Incarnation,
        is_lane: bool,
        opening: impl Future<Output = Result<Stream, DialError>> + Send + 'static,
    ) {
        let Some(listener) = self.listener.upgrade() else { return };
        let link = Arc::new(Link::new(peer));
        let (carried, tail_probe) = (link.clone(), self.tail_probe.clone());
        let task = self.runtime.spawn(async move {
            let _alarm = listener.alarm();
            let fault = match opening.await {
                Ok(stream) => {
                    carried.carry(stream, &tail_probe, &*listener).await;
                    Fault::Broken
                }
                Err(DialError::Silent) => Fault::Silent,
                Err(DialError::Gone | DialError::Release(_)) => Fault::Gone,
            };
            listener.on_end(&carried, fault);
        });
        let watched = Watched { link, task: task.abort_handle(), used: Instant::now(), is_lane };
        self.peers.entry(peer).or_default().push(watched);
    }

    fn link(&self, peer: Incarnation) -> Option<&Arc<Link>> {
        Some(&self.peers.get(&peer)?.first()?.link)
    }

    /// The message is lost if there is no link.
    pub fn send_message(&self, to: Incarnation, message: &Message) {
        if let Some(link) = self.link(to) {
            link.used.store(true, Relaxed);
            link.send_control(frame::message(message));
            if !message.is_heartbeat() {
                self.tail_probe.note_send(link);
            }
        }
    }

    /// The links that we send chunks to this peer on: the first, and any open lanes.
    fn carriers(&self, peer: Incarnation) -> impl Iterator<Item = &Arc<Link>> {
        let links = self.peers.get(&peer).into_iter().flatten().enumerate();
        links.filter(|(at, it)| *at == 0 || it.is_lane && it.link.is_open()).map(|(_, it)| &it.link)
    }

    pub fn send_chunk(&mut self, to: Incarnation, frame: Frame, view: &View) {
        self.connect(to, view);
        let Some(link) = self.carriers(to).min_by_key(|link| link.queued_chunks()) else { return };
        link.send_chunk(frame);
        self.tail_probe.note_send(link);
        if link.is_strained.swap(false, Relaxed)
            && let Some(rank) = view.rank_of(to)
        {
            // Half the threads are for what we receive.
            let most = MOST_LANES.min(self.runtime.metrics().num_workers() / 2);
            if 1 + self.peers[&to].iter().filter(|it| it.is_lane).count() < most {
                self.dial(view.members[rank].worker.clone(), true);
            }
        }
    }

    pub fn drop_chunks(&self) {
        self.peers.values().flatten().for_each(|watched| watched.link.drop_chunks());
    }

    /// Starts a ring in which we send chunks to `sinks`.
    pub fn enter_ring(&mut self, sinks: HashSet<Incarnation>) {
        self.drop_chunks();
        self.retain(|Watched { link, .. }| {
            link.is_open() || link.silent_for() < DIAL_IS_STALE_AFTER
        });
        for watched in self.peers.values().flatten() {
            // What it carried for the last ring says nothing about this one.
            watched.link.meter.take();
            watched.link.carries_chunks.store(false, Relaxed);
        }
        self.sinks = sinks;
    }

    pub fn disconnect(&mut self, peer: Incarnation) {
        self.peers.remove(&peer);
    }

    /// Forgets a link that has ended. Returns whether it was still one of ours, and was relied on.
    pub fn remove(&mut self, link: &Arc<Link>) -> bool {
        let mut found = false;
        self.retain(|watched| {
            found |= Arc::ptr_eq(&watched.link, link) && (link.is_open() || !watched.is_lane);
            !Arc::ptr_eq(&watched.link, link)
        });
        found
    }

    /// What has been sent to each of our sinks since the last call.
    pub fn readings(&self) -> impl Iterator<Item = (Incarnation, Reading)> {
        self.sinks.iter().filter_map(|&peer| {
            let readings = self.carriers(peer).filter_map(|link| link.meter.take());
            Some((peer, readings.reduce(Reading::beside)?))
        })
    }

    /// What [`readings`](Self::readings) would give, and how those links fare.
    pub fn peek(&self, view: &View) -> Vec<FlowSample> {
        let sample = |&peer: &_| {
            let meters = || self.carriers(peer).map(|link| &link.meter);
            let sent = meters().filter_map(Meter::peek).reduce(Reading::beside)?;
            Some(FlowSample {
                to: view.rank_of(peer)?,
                bytes: sent.bytes,
                busy: Duration::from_micros(sent.busy_us),
                round_trip: meters().map(Meter::longest_round_trip).min()?,
                is_lossy: sent.is_lossy() || meters().any(Meter::is_lossy),
            })
        };
        self.sinks.iter().filter_map(sample).collect()
    }

    /// Pings the open links that are idle, and closes those that are no longer needed.
    pub fn ping(
        &mut self,
        idle_for: Duration,
        lingers: u32,
        is_needed: impl Fn(Incarnation) -> bool,
    ) {
        self.retain(|Watched { link, used, .. }| {
            if link.used.swap(false, Relaxed) || !link.is_open() || is_needed(link.peer) {
                *used = Instant::now();
            }
            if link.is_open() && link.idle_for() >= idle_for {
                link.ping();
            }
            used.elapsed() < lingers * LINGER
        });
    }

    /// Probes and a short retransmission timeout are only for a network that loses packets. Linux
    /// restarts slow start after a pause as long as that timeout, which would be after most chunks.
    ///
    /// There is no way back: Linux lets a connection's timeout sink to its least, but never lifts it.
    pub fn adapt_to_losses(&mut self) {
        if self.tail_probe.is_enabled() || self.counted_losses.elapsed() < COUNT_LOSSES_EVERY {
            return;
        }
        self.counted_losses = Instant::now();
        let meters = || self.peers.values().flatten().map(|watched| &watched.link.meter);
        if meters().any(Meter::has_lost_packets) {
            self.tail_probe.enable();
            meters().for_each(Meter::resend_soon);
        }
    }

    /// The first peer to which small packets pass and large ones do not, and our MTU. It is told
    /// only once.
    pub fn new_black_hole(&mut self) -> Option<(Incarnation, u32)> {
        if self.has_found_black_hole || !self.tail_probe.is_enabled() {
            return None;
        }
        let mut links = self.peers.values().flatten().map(|watched| &watched.link);
        let found = links.find_map(|link| Some((link.peer, link.meter.black_hole()?)));
        self.has_found_black_hole = found.is_some();
        found
    }

    /// Dials and calls cross the same queues as the open links. This also notes what those lose.
    /// Returns whether it was time to.
    pub fn adapt_to_queues(&mut self) -> bool {
        let is_due = self.read_round_trips.elapsed() >= READ_ROUND_TRIPS_AFTER;
        if is_due {
            self.read_round_trips = Instant::now();
            let meters = self.peers.values().flatten().map(|watched| &watched.link.meter);
            if self.tail_probe.is_enabled() {
                meters.clone().for_each(Meter::read_losses);
            }
            let longest = meters.map(Meter::longest_round_trip).max();
            self.identity.patience.note_round_trip(longest.unwrap_or_default());
        }
        is_due
    }

    /// One for each peer that has an open link. A flush fills queues at once, and so may delay
    /// heartbeats far more than the steps before it did.
    pub fn samples(&self, is_flushing: bool) -> Vec<LinkSample> {
        let read_after = READ_ROUND_TRIPS_AFTER / if is_flushing { 2 } else { 1 };
        // Links that carry chunks see a queue grow, while one with a ping at the back of that
        // queue has yet to learn anything.
        let busy_round_trip = LazyCell::new(|| {
            let links = self.peers.values().flatten().map(|watched| &watched.link);
            let busy = links.filter(|link| self.sinks.contains(&link.peer));
            busy.map(|link| link.meter.longest_round_trip()).max().unwrap_or_default()
        });
        let mut all = self.peers.values().flatten().map(|watched| &watched.link);
        let is_any_quiet = all.any(|link| link.is_open() && link.silent_for() >= read_after);
        let sample = |links: &Vec<Watched>| {
            let open = links.iter().map(|watched| &watched.link).filter(|link| link.is_open());
            let silences = open.map(|link| (link.silent_for(), link));
            let silent_for = silences.clone().map(|(silent_for, _)| silent_for).min()?;
            let (worst_silent_for, link) = silences.max_by_key(|&(silent_for, _)| silent_for)?;
            let round_trip = match worst_silent_for < read_after {
                true => Duration::ZERO,
                false => link.meter.longest_round_trip().max(*busy_round_trip),
            };
            let is_lossy = links.iter().any(|watched| watched.link.meter.is_lossy());
            let awaits_ack = is_any_quiet && links.iter().any(|it| it.link.meter.awaits_ack());
            Some(LinkSample {
                peer: link.peer,
                silent_for,
                worst_silent_for,
                round_trip,
                is_lossy,
                awaits_ack,
            })
        };
        self.peers.values().filter_map(sample).collect()
    }

    fn retain(&mut self, mut keep: impl FnMut(&mut Watched) -> bool) {
        self.peers.retain(|_, links| {
            links.retain_mut(&mut keep);
            !links.is_empty()
        });
    }

    /// Sends what is queued and hangs up. Each link is removed once its peer has hung up too.
    pub fn close(&self) {
        self.peers.values().flatten().for_each(|watched| watched.link.close());
    }

    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    /// Drops every link at once.
    pub fn sever(&mut self) {
        self.peers.clear();
    }
}

#[cfg(test)]
mod tests;
