//! All of a worker's links: opening them when first needed, watching them, and letting them go.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use ringsum_protocol::{Fault, Incarnation, Message, Peer};
use ringsum_secure::Stream;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use super::acceptor::{DialError, Identity, Purpose};
use super::frame::{self, Frame};
use super::link::{Link, Listen};
use super::meter::Reading;
use super::silence::Silence;

/// A link to a worker that is no longer a neighbour is closed once unused for this long.
const LINGER: Duration = Duration::from_secs(5);
/// How many times in each `heartbeat_timeout` a link is looked at, and pinged if it is idle.
const LOOKS_PER_TIMEOUT: u32 = 10;
/// However long the `heartbeat_timeout`, a peer that is silent for twice this can then be named.
const LONGEST_LOOK_INTERVAL: Duration = Duration::from_secs(1);

struct Watched {
    link: Arc<Link>,
    task: AbortHandle,
    silence: Silence,
    unused_for: Duration,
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
    /// Peers that have lately been silent for a third of `heartbeat_timeout`, and when they last
    /// were.
    lapses: HashMap<Incarnation, Instant>,
    identity: Identity,
    heartbeat_timeout: Duration,
    looked: Instant,
    listener: Weak<L>,
    runtime: Handle,
}

impl<L: Listen> Links<L> {
    pub fn new(
        identity: Identity,
        heartbeat_timeout: Duration,
        listener: Weak<L>,
        runtime: Handle,
    ) -> Self {
        let (peers, sinks, lapses) = Default::default();
        Self {
            peers,
            sinks,
            lapses,
            identity,
            heartbeat_timeout,
            looked: Instant::now(),
            listener,
            runtime,
        }
    }

    pub fn accept(&mut self, peer: Incarnation, stream: Stream) {
        self.start(peer, async { Ok(stream) });
    }

    /// Opens a link to this worker, unless there is one.
    pub fn connect(&mut self, to: &Peer) {
        if !self.peers.contains_key(&to.incarnation) {
            let (identity, worker) = (self.identity.clone(), to.clone());
            self.start(to.incarnation, async move { identity.dial(&worker, Purpose::Link).await });
        }
    }

    fn start(
        &mut self,
        peer: Incarnation,
        opening: impl Future<Output = Result<Stream, DialError>> + Send + 'static,
    ) {
        let Some(listener) = self.listener.upgrade() else { return };
        let link = Arc::new(Link::new(peer, self.sinks.contains(&peer)));
        let carried = link.clone();
        let task = self.runtime.spawn(async move {
            let _alarm = listener.alarm();
            let fault = match opening.await {
                Ok(stream) => {
                    carried.carry(stream, &*listener).await;
                    Fault::Broken
                }
                Err(DialError::Silent) => Fault::Silent,
                Err(DialError::Gone | DialError::Version(_)) => Fault::Gone,
            };
            listener.on_end(&carried, fault);
        });
        let (silence, unused_for) = Default::default();
        let watched = Watched { link, task: task.abort_handle(), silence, unused_for };
        self.peers.entry(peer).or_default().push(watched);
    }

    fn link(&self, peer: Incarnation) -> Option<&Link> {
        Some(&self.peers.get(&peer)?.first()?.link)
    }

    /// The message is lost if there is no link.
    pub fn send_message(&self, to: Incarnation, message: &Message) {
        if let Some(link) = self.link(to) {
            link.used.store(true, Relaxed);
            link.send_control(frame::message(message));
        }
    }

    pub fn send_chunk(&mut self, to: &Peer, frame: Frame) {
        self.connect(to);
        if let Some(link) = self.link(to.incarnation) {
            link.send_chunk(frame);
        }
    }

    pub fn drop_chunks(&self) {
        self.peers.values().flatten().for_each(|watched| watched.link.drop_chunks());
    }

    /// Starts a ring in which we send chunks to `sinks`.
    pub fn enter_ring(&mut self, sinks: HashSet<Incarnation>) {
        self.drop_chunks();
        // A dial that is still waiting speaks of the last ring's troubles, and not of this one's.
        self.retain(|watched| watched.link.open.load(Relaxed) || watched.silence.lasted.is_zero());
        for watched in self.peers.values().flatten() {
            // What it carried for the last ring says nothing about this one.
            watched.link.meter.take();
            watched.link.carries_chunks.store(sinks.contains(&watched.link.peer), Relaxed);
        }
        self.sinks = sinks;
    }

    /// Lets go of the links to these peers that have missed a heartbeat. After a partition has
    /// healed, TCP may take seconds to try again, and that silence would be held against a healthy
    /// member.
    pub fn drop_lagging(&mut self, peers: impl Fn(Incarnation) -> bool) {
        let limit = 2 * self.look_interval();
        self.retain(|watched| watched.silence.counted() < limit || !peers(watched.link.peer));
    }

    /// Forgets a link that has ended. Returns whether it was still one of ours.
    pub fn remove(&mut self, link: &Arc<Link>) -> bool {
        let mut found = false;
        self.retain(|watched| {
            found |= Arc::ptr_eq(&watched.link, link);
            !Arc::ptr_eq(&watched.link, link)
        });
        found
    }

    pub fn look_interval(&self) -> Duration {
        (self.heartbeat_timeout / LOOKS_PER_TIMEOUT).min(LONGEST_LOOK_INTERVAL)
    }

    /// The peers that have been quiet for longer than any pause between heartbeats.
    pub fn quiet(&self) -> impl Iterator<Item = Incarnation> {
        let is_quiet = |watched: &Watched| watched.silence.counted() >= 2 * LONGEST_LOOK_INTERVAL;
        self.peers
            .iter()
            .filter(move |(_, links)| links.iter().all(is_quiet))
            .map(|(&peer, _)| peer)
    }

    /// Whether we have lately lost touch with most of these peers at once, even if they are back.
    pub fn lost_most_of(&self, peers: impl Iterator<Item = Incarnation>) -> bool {
        let (lost, kept): (Vec<_>, Vec<_>) = peers.partition(|peer| self.lapses.contains_key(peer));
        lost.len() > kept.len().max(1)
    }

    /// What has been sent to each of our sinks since the last call.
    pub fn readings(&self) -> impl Iterator<Item = (Incarnation, Reading)> {
        self.sinks.iter().filter_map(|&peer| Some((peer, self.link(peer)?.meter.take()?)))
    }

    /// Pings idle links, closes those that are not needed, and returns the peers that went silent.
    pub fn look(&mut self, is_needed: impl Fn(Incarnation) -> bool) -> Vec<Incarnation> {
        let (interval, heartbeat_timeout) = (self.look_interval(), self.heartbeat_timeout);
        if self.looked.elapsed() < interval {
            return Vec::new();
        }
        // Time for which we ourselves were paused or starved is no evidence against anyone.
        let elapsed =
            std::mem::replace(&mut self.looked, Instant::now()).elapsed().min(2 * interval);
        let (mut silent, busy_round_trip) = (Vec::new(), self.busy_round_trip());
        let mut lapses = std::mem::take(&mut self.lapses);
        lapses.retain(|_, at| at.elapsed() < heartbeat_timeout);
        self.retain(|watched| {
            let Watched { link, silence, unused_for, .. } = watched;
            silence.lasted += elapsed;
            if !link.open.load(Relaxed) {
                // A dial has a time limit of its own.
                return true;
            }
            if link.heard.swap(false, Relaxed) {
                *silence = Silence::default();
            } else if let Some(busy) = busy_round_trip {
                silence.round_trip = link.meter.longest_round_trip().max(busy);
            }
            let used = link.used.swap(false, Relaxed) || is_needed(link.peer);
            *unused_for = if used { Duration::ZERO } else { *unused_for + elapsed };
            if !link.spoke.swap(false, Relaxed) {
                link.ping();
            }
            if silence.counted() >= heartbeat_timeout / 3 {
                lapses.insert(link.peer, Instant::now());
            }
            let is_silent = silence.counted() >= heartbeat_timeout;
            if is_silent {
                silent.push(link.peer);
            }
            !is_silent && *unused_for < LINGER
        });
        self.lapses = lapses;
        silent
    }

    /// The longest round trip of the links that carry chunks, if some link has missed a heartbeat.
    /// They see a queue grow, while a link with one heartbeat at the back of it has yet to learn
    /// anything.
    fn busy_round_trip(&self) -> Option<Duration> {
        let links = || self.peers.values().flatten();
        let busy = links().filter(|watched| watched.link.carries_chunks.load(Relaxed));
        let round_trips = busy.map(|watched| watched.link.meter.longest_round_trip());
        let is_wanted = links().any(|watched| !watched.silence.lasted.is_zero());
        is_wanted.then(|| round_trips.max().unwrap_or_default())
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
