//! The failure detector: decides, from how long each link has been silent, who has failed.
//!
//! It gives two kinds of answer. A peer is *silent* after `heartbeat_timeout`, in any ring. In a
//! ring that may skip workers, it is *overdue* much sooner: when its heartbeats are later than the
//! recent `jitter` can explain, and the rest of its watch `group` say the same.
//!
//! Only time for which this process was running counts, so a pause of ours accuses nobody.

mod group;
mod jitter;
mod overload;

use std::collections::BTreeMap;
use std::time::Duration;

pub use self::group::{Group, Heartbeat};
use self::jitter::Jitter;
use self::overload::Overload;
use crate::set::MemberSet;
use crate::view::Incarnation;

/// How often the members of a watch group send one another heartbeats.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// Where jitter has stretched the timeout, they are sent less often, since a busy machine feels
/// their cost. There are always this many to a timeout.
const HEARTBEATS_PER_TIMEOUT: u32 = 5;
const MOST_OMITTED: u8 = 3;
/// Every link carries something, if only a ping, this often in each `heartbeat_timeout`.
const PINGS_PER_TIMEOUT: u32 = 10;
/// Overload saves only so many, since the peer may have none, and keep to the plain timeout.
const MOST_PINGS_AS_ONE: u32 = 3;
/// However long the timeout, a peer that is silent for twice this can be named in the log.
const LONGEST_PING_INTERVAL: Duration = Duration::from_secs(1);
/// Silence counts in full up to this round trip. Beyond it, the timeout grows with its square:
/// a queue that long also overflows, and TCP doubles its wait each time that it resends.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(750);
/// Keeps a bound on recovery, whatever the network does.
const MOST_STRETCH: f64 = 10.0;
/// A peer's word that it is overloaded lasts for so many `heartbeat_timeout`s of its silence.
const OVERLOAD_BELIEVED_FOR: u32 = 3;
const WARM_UP: Duration = Duration::from_secs(3);

/// What the driver has measured of its open connections to one peer.
#[derive(Clone, Copy, Debug)]
pub struct LinkSample {
    pub peer: Incarnation,
    /// Since anything last arrived: a ping, a message or a chunk.
    pub silent_for: Duration,
    /// The same for the quietest connection. Two workers that dial each other at once have two,
    /// and each must work, though one may carry only pings.
    pub worst_silent_for: Duration,
    /// The longest that TCP expects. Acknowledgements come late behind a slow link, at once from a
    /// paused process, and never across a partition. So only a slow link raises this.
    pub round_trip: Duration,
    /// Many of our recent packets were lost, though others arrived.
    pub is_lossy: bool,
    /// Some of what we sent has yet to be acknowledged. It is read only while some link is quiet.
    pub awaits_ack: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Silence {
    lasted: Duration,
    worst_lasted: Duration,
    /// Less than `worst_lasted`, if round trips are long.
    counted: Duration,
    /// The part of `lasted` that its last heartbeat announced, or that queues and one resending can
    /// explain. `None` unless we watch the peer.
    excused: Option<Duration>,
}

/// What one look at the links has found.
#[derive(Debug, Default)]
pub struct Findings {
    pub silent: Vec<Incarnation>,
    /// A link that has sent nothing for this long cannot wait until the next look for its ping.
    pub ping_if_idle_for: Duration,
    /// This process stood still for so long that it could have been bypassed.
    pub was_paused: bool,
}

#[derive(Clone, Debug)]
pub struct Detector {
    /// A shorter silence costs the ring less than the member's absence would.
    pub patience: Duration,
    /// The same while a watched member may be silent with its whole rack. Only a stepping ring waits for this.
    pub rack_patience: Duration,
    /// Overload excuses no silence beyond this.
    pub lockstep_patience: Option<Duration>,
    heartbeat_timeout: Duration,
    links: BTreeMap<Incarnation, Silence>,
    /// When each peer was last found to have been silent for a third of the timeout, or lossy.
    lapses: BTreeMap<Incarnation, Duration>,
    /// The same for this process, which stood still.
    own_lapse: Option<Duration>,
    group: Option<Group>,
    /// A view change makes all members gossip, dial and catch up at once, so its jitter is kept
    /// apart from that of steps. It lasts from when the ring stops until the next commit.
    is_changing_view: bool,
    step_jitter: Jitter,
    change_jitter: Jitter,
    pub overload: Overload,
    /// Nobody is overdue until a few seconds of steps have shown what is usual.
    warm_from: Option<Duration>,
    heartbeats_to_omit: u8,
    looked: Duration,
}

impl Detector {
    pub fn new(heartbeat_timeout: Duration, now: Duration) -> Self {
        Self {
            patience: Duration::ZERO,
            rack_patience: Duration::ZERO,
            lockstep_patience: None,
            heartbeat_timeout,
            links: BTreeMap::new(),
            lapses: BTreeMap::new(),
            own_lapse: None,
            group: None,
            is_changing_view: true,
            step_jitter: Jitter::default(),
            change_jitter: Jitter::default(),
            overload: Overload::default(),
            warm_from: None,
            heartbeats_to_omit: 0,
            looked: now,
        }
    }

    /// Starts a view. It has a watch group only if it may go on without an overdue member.
    pub fn enter_view(&mut self, group: Option<Group>, now: Duration) {
        // Looks will now come more often, and the wait for this one must not pass for a delay.
        if self.group.is_none() && group.is_some() {
            self.looked = self.looked.max(now.saturating_sub(HEARTBEAT_INTERVAL));
        }
        (self.group, self.is_changing_view) = (group, true);
    }

    pub fn group(&self) -> Option<&Group> {
        self.group.as_ref()
    }

    pub fn hear_heartbeat(&mut self, sender: usize, heartbeat: Heartbeat) {
        if let Some(group) = &mut self.group {
            group.hear(sender, heartbeat);
        }
    }

    /// What to send to the watch group after a look, if anything.
    pub fn heartbeat(&mut self) -> Option<Heartbeat> {
        let overdue = self.overdue();
        if self.heartbeats_to_omit > 0 && overdue.len() == 0 {
            self.heartbeats_to_omit -= 1;
            return None;
        }
        let interval = self.step_jitter.timeout().max(self.patience) / HEARTBEATS_PER_TIMEOUT;
        let looks = interval.div_duration_f32(HEARTBEAT_INTERVAL).round() as u8;
        let omits = looks.saturating_sub(1).min(MOST_OMITTED);
        self.heartbeats_to_omit = omits / self.beats_a_look();
        Some(Heartbeat {
            overdue,
            omits: (self.heartbeats_to_omit + 1) * self.beats_a_look() - 1,
            stretch: self.overload.own_stretch(),
        })
    }

    pub fn ping_interval(&self) -> Duration {
        (self.heartbeat_timeout / PINGS_PER_TIMEOUT).min(LONGEST_PING_INTERVAL)
    }

    fn look_interval(&self) -> Duration {
        let pings = self.ping_interval();
        if self.group.is_some() {
            pings.min(HEARTBEAT_INTERVAL * self.beats_a_look().into())
        } else {
            pings
        }
    }

    /// An overloaded machine does not even wake for the heartbeats that it omits.
    fn beats_a_look(&self) -> u8 {
        (self.overload.stretch() as u8).min(1 + MOST_OMITTED)
    }

    pub fn next_look(&self) -> Duration {
        self.looked + self.look_interval()
    }

    /// `samples` has every peer with an open connection. A dial has a time limit of its own.
    pub fn look(&mut self, samples: &[LinkSample], now: Duration) -> Findings {
        let own_delay = now.saturating_sub(self.next_look());
        let ran_for = now.saturating_sub(self.looked).min(2 * self.look_interval());
        (self.own_lapse, self.looked) = (self.own_lapse_at(now), now);
        self.overload.record(own_delay);
        self.share_overload();
        self.lapses.retain(|_, &mut at| now < at + self.heartbeat_timeout);

        // A peer may have been due to ping when it stopped, and that wait is not part of its pause.
        let limit = self.heartbeat_timeout + self.ping_interval();
        let most = self.lockstep_patience.map_or(f64::MAX, |it| it.div_duration_f64(limit));
        let overload = most.min(self.overload.stretch().into());
        let (before, mut silent, mut delay) = (std::mem::take(&mut self.links), vec![], own_delay);
        for &LinkSample { peer, silent_for, worst_silent_for, round_trip, is_lossy, .. } in samples
        {
            let last = before.get(&peer).copied().unwrap_or_default();
            let lasted = silent_for.min(last.lasted + ran_for);
            let worst_lasted = worst_silent_for.min(last.worst_lasted + ran_for);
            if lasted < last.lasted
                && let Some(excused) = last.excused
            {
                delay = delay.max(last.lasted.saturating_sub(HEARTBEAT_INTERVAL + excused));
            }
            let mut watched = self.group.iter().flat_map(Group::watched);
            let omits = watched.find(|&(_, other, _)| other == peer).map(|(.., beat)| beat.omits);
            let excused = omits.map(|omits| HEARTBEAT_INTERVAL * u32::from(omits) + 2 * round_trip);
            let stretch = round_trip.div_duration_f64(LONG_ROUND_TRIP).powi(2);
            let stretch = stretch.clamp(1.0, MOST_STRETCH);
            let counted = worst_lasted.div_f64(stretch.max(overload));
            if counted >= self.heartbeat_timeout / 3 || is_lossy {
                self.lapses.insert(peer, now);
            }
            if counted >= limit {
                silent.push(peer);
            } else {
                self.links.insert(peer, Silence { lasted, worst_lasted, counted, excused });
            }
        }
        match self.is_changing_view {
            true => self.change_jitter.record(delay, now),
            false => self.step_jitter.record(delay, now),
        }

        let pings = self.ping_interval() * self.overload.stretch().min(MOST_PINGS_AS_ONE);
        let ping_if_idle_for = pings - self.look_interval();
        Findings { silent, ping_if_idle_for, was_paused: own_delay >= jitter::LEAST_TIMEOUT }
    }

    fn share_overload(&mut self) {
        let Some(group) = self.group.as_mut().filter(|it| it.ranks().count() > 1) else {
            return self.overload.of_others = 1;
        };
        for (&peer, link) in &self.links {
            if link.lasted / OVERLOAD_BELIEVED_FOR >= self.heartbeat_timeout {
                group.note_long_silence(peer);
            }
        }
        self.overload.of_others = group.stretch(self.overload.of_others);
    }

    pub fn note_stop(&mut self) {
        self.is_changing_view = true;
    }

    pub fn note_commit(&mut self) {
        self.is_changing_view = false;
        self.overload.expect_from(0);
        self.warm_from.get_or_insert(self.looked + WARM_UP);
    }

    fn timeout(&self) -> Duration {
        let in_steps = self.step_jitter.timeout();
        if self.is_changing_view {
            self.change_jitter.timeout().max(2 * in_steps)
        } else {
            in_steps
        }
    }

    /// The members of our watch group whose heartbeats we miss.
    pub fn overdue(&self) -> MemberSet {
        let is_warm = self.warm_from.is_some_and(|from| self.looked >= from);
        let Some(group) = self.group().filter(|_| is_warm) else { return MemberSet::default() };
        let timeout = self.timeout().max(jitter::LEAST_TIMEOUT * self.overload.stretch().pow(2));
        let of_rack = if self.is_changing_view { Duration::ZERO } else { self.rack_patience };
        let limit = |excused| self.patience.max(of_rack).max(timeout + excused);
        let is_late = |link: &Silence| link.excused.is_some_and(|it| link.lasted >= limit(it));
        let late = group.watched().filter(|(_, peer, _)| self.links.get(peer).is_some_and(is_late));
        late.map(|(rank, ..)| rank).collect()
    }

    /// The peers that we will find silent, if they are.
    pub fn linked(&self) -> impl Iterator<Item = Incarnation> {
        self.links.keys().copied()
    }

    /// The peers that have been quiet for longer than any pause between pings.
    pub fn quiet(&self) -> impl Iterator<Item = Incarnation> {
        self.silent_for(2 * LONGEST_PING_INTERVAL)
    }

    /// The peers that have missed a ping.
    pub fn lagging(&self) -> impl Iterator<Item = Incarnation> {
        self.silent_for(2 * self.ping_interval())
    }

    fn silent_for(&self, least: Duration) -> impl Iterator<Item = Incarnation> {
        self.links.iter().filter(move |(_, link)| link.counted >= least).map(|(&peer, _)| peer)
    }

    /// Until when we were out of touch, if we lately were: paused, or with bad links to most `neighbours`.
    pub fn last_lapse(
        &self,
        neighbours: impl Iterator<Item = Incarnation>,
        now: Duration,
    ) -> Option<Duration> {
        let (mut lost, mut kept, mut latest) = (0, 0, None);
        for peer in neighbours {
            match self.lapses.get(&peer) {
                Some(&at) => (lost, latest) = (lost + 1, latest.max(Some(at))),
                None => kept += 1,
            }
        }
        let is_cut_off = lost > kept.max(1);
        self.own_lapse_at(now).max(latest.filter(|_| is_cut_off))
    }

    /// A process that has just woken may handle messages before it next looks at its links.
    fn own_lapse_at(&self, now: Duration) -> Option<Duration> {
        if now >= self.next_look() + self.heartbeat_timeout / 3 {
            return Some(now);
        }
        self.own_lapse.filter(|&at| now < at + self.heartbeat_timeout)
    }
}

#[cfg(test)]
mod tests;
