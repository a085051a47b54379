//! The timing of a view change: whom to probe, and who tries the store first.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::blocked::Blocked;
use crate::commit_tree::CommitTree;
use crate::decide::StoreState;
use crate::gossip::Gossip;
use crate::reports::Reports;
use crate::set::MemberSet;
use crate::succession::Successor;
use crate::view::{Reason, View, fingerprint};
use crate::worth::Stakes;

/// The head start that each group of writers gives the group before it. Groups double in size.
const HEAD_START: Duration = Duration::from_millis(250);
/// Lets the reports of the silent overtake the suspicions, where they are alive after all.
const SETTLE: Duration = Duration::from_millis(20);
/// How long it takes an absent worker to see that the ring is stalled, and to ask for admission.
const TIME_TO_ASK: Duration = Duration::from_secs(1);
/// How much longer it is given if it needs a copy. The ring then tries again, as the cut may have healed.
const TIME_TO_COPY: Duration = Duration::from_secs(3);
/// Even a member that is all alone looks at the store every few seconds.
const MOST_FRAGMENTS: usize = 16;
/// So many members keep trying the store at full pace. The rest pause twice as long after each try,
/// so often, or a large ring that heals would find the store too busy to take its view.
const EAGER_WRITERS: u32 = 8;
const MOST_DOUBLINGS: u32 = 7;
/// In a ring that stays blocked for so many tries, only the first keeps its pace.
const EAGER_TRIES: u32 = 6;
const MOST_EAGER_DOUBLINGS: u32 = 4;
/// Of each group of writers, so many take its turn. Any that reaches the store speaks for all.
const SAMPLED_WRITERS: u32 = 4;
/// While nobody may write a view, only so many read the store: as many as in a healthy ring.
const WATCHERS: u32 = 2;
/// The eager writers have all had a turn within this time.
const EAGER_TURNS: Duration = Duration::from_secs(1);
/// A member that has had no word of the store for this long may be in touch with no writer.
const LOST_TOUCH_AFTER: Duration = Duration::from_secs(5);
/// A member calls so many of the missing that follow it in rank, and as many before it.
const CALLED_EACH_WAY: usize = 2;
/// If more than this share of the ring is overdue, the fault is likelier the network's than theirs.
const MOST_BYPASSED_PERCENT: usize = 3;

/// To weigh the reports takes time for each member and suspicion, and every message would call for
/// it. So beyond a few of those, it is done only once in this time for each.
const WEIGH_EVERY: Duration = Duration::from_micros(10);
const WEIGHED_AT_ONCE: usize = 128;

/// What would come of writing a view now.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Outlook {
    /// It would leave out members that are about to be heard.
    TooEarly,
    TooFew,
    Open,
}

/// One member's picture of its stopped ring.
#[derive(Clone, Debug)]
pub struct ViewChange {
    pub reports: Reports,
    pub gossip: Gossip,
    pub successor: Option<Successor>,
    pub blocked: Option<Blocked>,
    /// Those whose refutations we do not take.
    pub accused: MemberSet,
    /// When we were last out of touch, if the reports say that we were.
    pub lapsed_until: Duration,
    pub stopped_at: Duration,
    /// By an absent worker that may return.
    pub was_asked_for_copy: bool,
    me: usize,
    members: usize,
    /// By how much overload slows all that follows.
    pub stretch: u32,
    complete_since: Option<Duration>,
    suspected_since: Option<Duration>,
    outlook: Outlook,
    /// When that last became better. The writers then take their turns afresh.
    brightened_at: Duration,
    /// How many have reported, and when the last of them was first heard of.
    reporters: (usize, Duration),
    /// The missing members that we have called.
    called: MemberSet,
    /// The suspects that have reported after all.
    returned: MemberSet,
    /// Of each member that has denied being gone: how often it had when it next refused us, and when.
    refused_again: BTreeMap<usize, (u32, Duration)>,
    /// A partition is healing, and those that it cut off have until then to be heard again.
    heals_until: Option<Duration>,
    /// The same for a firewall that has refused, from when the first of the gone denied it.
    denials_until: Option<Duration>,
    /// A successor that we have heard of is left to spread by itself until then.
    spreads_until: Option<Duration>,
    probed: Duration,
    probes: usize,
    tried_store: Option<Duration>,
    tries: u32,
    weighed: Option<Duration>,
    is_put_off: bool,
    judged: Duration,
}

impl ViewChange {
    pub fn new(me: usize, tree: CommitTree, now: Duration) -> Self {
        let members = tree.members();
        Self {
            reports: Reports::default(),
            gossip: Gossip::new(me, tree),
            successor: None,
            blocked: None,
            accused: MemberSet::default(),
            lapsed_until: now,
            stopped_at: now,
            was_asked_for_copy: false,
            me,
            members,
            stretch: 1,
            complete_since: None,
            suspected_since: None,
            outlook: Outlook::Open,
            brightened_at: now,
            reporters: (0, now),
            called: MemberSet::default(),
            returned: MemberSet::default(),
            refused_again: BTreeMap::new(),
            heals_until: None,
            denials_until: None,
            spreads_until: None,
            probed: now,
            probes: 0,
            tried_store: None,
            tries: 0,
            weighed: None,
            is_put_off: false,
            judged: now,
        }
    }

    /// We hold a proposal, which may be all that a blocked ring lacks.
    pub fn note_proposal(&mut self, now: Duration) {
        if self.reports.proposers.insert(self.me) {
            (self.gossip.has_news, self.brightened_at) = (true, now);
        }
    }

    pub fn pause(&self) -> Duration {
        let entries = self.members + self.reports.suspicions.len();
        WEIGH_EVERY * entries.saturating_sub(WEIGHED_AT_ONCE) as u32 * self.stretch.isqrt()
    }

    /// Whether to weigh the reports and act on them now.
    pub fn is_due(&mut self, now: Duration) -> bool {
        let is_due = self.weighed.is_none_or(|at| now >= at + self.pause());
        self.weighed = self.weighed.max(is_due.then_some(now));
        self.is_put_off = !is_due && self.gossip.has_news;
        is_due
    }

    /// When to weigh news that has come too soon after the last.
    pub fn deadline(&self) -> Option<Duration> {
        self.weighed.filter(|_| self.is_put_off).map(|at| at + self.pause())
    }

    /// A member's host has refused us. Returns whether to take it for gone.
    ///
    /// One that has denied that is behind a partition, though it may yet die. So it is asked to deny it
    /// again, but not at once: that would be all that the ring talked of.
    pub fn believes_refusal(&mut self, member: usize, now: Duration) -> bool {
        let Some(&denials) = self.reports.denials.get(&member) else { return true };
        let first = self.refused_again.entry(member).or_insert((denials, now));
        if first.0 != denials {
            *first = (denials, now);
        }
        now >= first.1 + 2 * HEAD_START
    }

    /// Our links to these members will show whether they are silent, so nobody need guess it. That
    /// is said only of those whose reports are late, or it would be news in every view change.
    pub fn vouch_for(
        &mut self,
        linked: impl Iterator<Item = usize>,
        now: Duration,
        heartbeat_timeout: Duration,
    ) {
        let wait = heartbeat_timeout / self.stretch / 16;
        if self.suspected_since.is_some_and(|since| now >= since + wait) {
            let missing = self.reports.missing(self.members);
            if missing.len() > 0 {
                let late = linked.filter(|&rank| missing.contains(rank)).collect();
                self.gossip.has_news |= self.reports.vouched.merge(&late);
            }
        }
    }

    /// Notes the time at which the reports became as full as they are likely to get.
    pub fn observe(&mut self, view: &View, now: Duration, heartbeat_timeout: Duration) {
        if self.reports.suspicions.standing().next().is_some() {
            self.notice_healing(now, heartbeat_timeout);
        }
        if !self.reports.denials.is_empty() {
            self.denials_until.get_or_insert(now + heartbeat_timeout);
        }
        let missing = self.reports.missing(self.members);
        let is_full = self.may_bypass(&missing, view, now);
        // Whoever went silent with the suspects has already had its `heartbeat_timeout`.
        let is_late = now >= self.stopped_at + heartbeat_timeout
            || (self.suspected_since.is_some_and(|since| now >= since + heartbeat_timeout / 4)
                && missing.iter().all(|rank| !self.reports.vouched.contains(rank)));
        if is_late || is_full {
            self.complete_since.get_or_insert(now);
        }
        let reporters = self.reports.reporters().len();
        if reporters > self.reporters.0 {
            self.reporters = (reporters, now);
        }
        // Where the fault has broken the tree of votes, reports come in slowly by other ways.
        let are_coming_in = !is_full
            && now < self.reporters.1 + self.probe_interval()
            && now < self.stopped_at + heartbeat_timeout;
        let outlook = if are_coming_in || self.is_healing(now, heartbeat_timeout) {
            Outlook::TooEarly
        } else if reporters < view.quorum.min_workers {
            Outlook::TooFew
        } else {
            Outlook::Open
        };
        if outlook > std::mem::replace(&mut self.outlook, outlook) {
            self.brightened_at = now;
        }
        if !self.reports.acks.is_empty() {
            self.spreads_until.get_or_insert(now + 5 * self.probe_interval());
        }
    }

    /// A suspect that reports later than gossip can explain has been cut off, and is back. Links
    /// come back one by one, and the first `min_workers` to meet must not leave the rest behind.
    ///
    /// A deaf member accuses one reporter after another, which looks the same. So a ring that has
    /// enough members waits a second time only if its writers have had their turns in vain.
    fn notice_healing(&mut self, now: Duration, heartbeat_timeout: Duration) {
        let gossip = self.head_start() + self.probe_interval();
        let is_late = now >= *self.suspected_since.get_or_insert(now) + gossip;
        let (reporters, suspicions) =
            (self.reports.reporters(), self.reports.suspicions.standing());
        let returned = suspicions.map(|s| s.suspect).filter(|&rank| reporters.contains(rank));
        let has_returned = self.returned.merge(&returned.collect());
        let turns = if self.outlook == Outlook::TooFew { Duration::ZERO } else { EAGER_TURNS };
        if has_returned && is_late && self.heals_until.is_none_or(|last| now >= last + turns) {
            self.heals_until = Some(now + heartbeat_timeout);
        }
    }

    /// Whether we need not wait for these: all are overdue, and they are few, or one machine's. Any
    /// others are first waited for as long as their gradients are worth.
    fn may_bypass(&self, missing: &MemberSet, view: &View, now: Duration) -> bool {
        let patience =
            Stakes { members: self.members, ..Stakes::default() }.patience(missing.len());
        let machine = |rank: usize| view.members[rank].worker.address.ip();
        let other_machine = missing.iter().map(machine).find(|&ip| ip != machine(self.me));
        missing.iter().all(|rank| self.reports.overdue.contains(rank))
            && (missing.len() <= (self.members * MOST_BYPASSED_PERCENT / 100).max(1)
                || missing.iter().all(|rank| Some(machine(rank)) == other_machine)
                || now >= self.stopped_at + patience * self.stretch)
    }

    fn is_healing(&self, now: Duration, heartbeat_timeout: Duration) -> bool {
        let (reporters, gone) = (self.reports.reporters(), &self.reports.gone);
        let is_unheard = |member| !reporters.contains(member) && !gone.contains(member);
        let is_cut = (0..self.members).any(is_unheard)
            || self.reports.partitions(|member| !gone.contains(member)).next().is_some();
        // One that was cut off suspects all that it lost, and may be heard before it hears them again.
        let suspicions = &self.reports.suspicions;
        let (lapsed, has_mended) =
            (&self.reports.lapsed, suspicions.len() > suspicions.standing().count());
        let is_back = lapsed.len() > 0 && (self.returned.len() > 0 || has_mended);
        // Once some links have mended, the rest are likely to.
        let hears_again = |rank| lapsed.contains(rank) && self.reports.hearing.contains(rank);
        let is_mending = has_mended || self.returned.iter().any(hears_again);
        let may_mend = if is_mending { is_cut } else { (0..self.members).any(is_unheard) };
        (self.heals_until.is_some_and(|until| now < until) && is_cut)
            || (is_back && may_mend && now < self.stopped_at + heartbeat_timeout)
            || (self.denials_until.is_some_and(|until| now < until) && (is_cut || gone.len() > 0))
    }

    /// Whether a successor is on its way round the ring, which probes and reads would only slow.
    pub fn is_spreading(&self, now: Duration) -> bool {
        !self.reports.acks.is_empty() && self.spreads_until.is_none_or(|until| now < until)
    }

    /// Each probe may open a connection, and a large ring's gossip takes longer to make it
    /// needless.
    fn probe_interval(&self) -> Duration {
        Duration::from_micros(100_000 + 400 * self.members as u64) * self.stretch
    }

    fn head_start(&self) -> Duration {
        HEAD_START * self.stretch
    }

    pub fn is_stalled(&self, now: Duration) -> bool {
        let is_overdue = self.complete_since.is_some_and(|at| now >= at + 2 * self.head_start());
        self.blocked.is_some() || (is_overdue && !self.is_spreading(now))
    }

    /// Tells the others if we are blocked for want of one that has asked us for a copy.
    pub fn note_copying(&mut self) {
        let is_needed = self.was_asked_for_copy && self.blocked.is_some() && self.is_partitioned();
        if is_needed && !std::mem::replace(&mut self.reports.aid_is_copying, true) {
            self.gossip.has_news = true;
        }
    }

    fn is_partitioned(&self) -> bool {
        let reporters = self.reports.reporters();
        self.reports.suspects().iter().any(|rank| reporters.contains(rank))
    }

    /// Only the member that was asked can admit one, so it is given as long again to write the view.
    pub fn absent_had_time(&self, now: Duration) -> bool {
        let has_asked_another = self.reports.proposers.iter().any(|member| member != self.me);
        let time = TIME_TO_ASK * (1 + u32::from(has_asked_another))
            + TIME_TO_COPY * u32::from(self.reports.aid_is_copying);
        self.complete_since.is_some_and(|since| now >= since + time)
    }

    /// The missing members next to us in rank, once each, if somebody is silent. Their only links may
    /// be to the silent, and they would then notice it too late to keep their places.
    pub fn call_the_missing(&mut self) -> Vec<usize> {
        if self.suspected_since.is_none() || !self.reports.acks.is_empty() {
            return Vec::new();
        }
        let (reporters, suspects) = (self.reports.reporters(), self.reports.suspects());
        let nearest = |stride: usize| {
            let ranks = (1..self.members).map(move |n| n * stride);
            let ranks = ranks.map(|distance| (self.me + distance) % self.members);
            let unheard = ranks.take_while(|&rank| !reporters.contains(rank));
            unheard.filter(|&rank| !suspects.contains(rank)).take(CALLED_EACH_WAY)
        };
        let mut missing = Vec::from_iter(nearest(1).chain(nearest(self.members - 1)));
        missing.retain(|&rank| self.called.insert(rank));
        missing
    }

    /// A member to call on, since its own neighbours may all be dead. Each member begins at a
    /// distance of its own. If all used the same, groups could miss one another for a dozen probes.
    pub fn probe(&mut self, now: Duration) -> Option<usize> {
        if now < self.probed + self.probe_interval() {
            return None;
        }
        (self.probed, self.probes) = (now, self.probes + 1);
        // Multiples of the golden ratio spread evenly, and in time reach every distance.
        let start = f64::from(fingerprint([self.me as u64])) / f64::from(u32::MAX);
        let distance =
            (start + self.probes as f64 * 0.618_033_988_75).fract() * self.members as f64;
        let member = (self.me + distance as usize) % self.members;
        // Whoever passed on a report may have died before it could pass on a successor.
        let heard = match &self.successor {
            Some(ours) => self.reports.acks[&ours.view.ring].contains(member),
            None => self.reports.acks.is_empty() && self.reports.reporters().contains(member),
        };
        let heard = heard && !self.may_have_lost_touch(now);
        // Those that seem gone may be behind a firewall, and needed.
        let is_gone = self.reports.gone.contains(member);
        (if is_gone { self.blocked.is_some() } else { !heard }).then_some(member)
    }

    /// Those that passed the others' reports on to us may all have died since.
    fn may_have_lost_touch(&self, now: Duration) -> bool {
        self.complete_since.is_some_and(|since| now >= since + LOST_TOUCH_AFTER * self.stretch)
            && self.blocked.is_none()
            && self.reports.store.is_none()
            && self.is_partitioned()
    }

    /// Whether to go to the store now. Usually one member does, and the rest hear of its view
    /// before their time comes. If it cannot, twice as many try, and so on.
    pub fn try_store(&mut self, now: Duration) -> bool {
        let Some(since) = self.complete_since.map(|at| at.max(self.brightened_at)) else {
            return false;
        };
        let ahead = self.writers_ahead();
        let is_eager = ahead < EAGER_WRITERS;
        let due = match self.tried_store {
            _ if self.outlook == Outlook::TooEarly && ahead >= WATCHERS => false,
            Some(at) if at >= since || !is_eager => {
                let pause = self.head_start() + Duration::from_millis(20) * ahead;
                let doublings = match ahead {
                    0 => 0,
                    _ if is_eager => {
                        self.tries.saturating_sub(EAGER_TRIES).min(MOST_EAGER_DOUBLINGS)
                    }
                    _ => self.tries.min(MOST_DOUBLINGS),
                };
                now >= at.max(since) + pause * self.fragments() * (1 << doublings)
            }
            _ => {
                let silent = self.reports.suspicions.standing().count();
                let suspected = silent + self.reports.overdue.len();
                let settle = if suspected == 0 { Duration::ZERO } else { SETTLE };
                self.tries = 0;
                now >= since + settle + self.head_start() * head_starts(ahead)
            }
        };
        if due {
            (self.tried_store, self.tries) = (Some(now), self.tries.saturating_add(1));
        }
        due
    }

    /// What blocked members have found in the store, if it is time to go by that. One that is far back
    /// in line has yet to read it, and must still tell its caller why the ring waits.
    pub fn hearsay(&mut self, now: Duration) -> Option<Option<StoreState>> {
        let since = self.complete_since?.max(self.brightened_at).max(self.judged);
        let is_due = self.tried_store.is_none()
            && self.outlook != Outlook::TooEarly
            && now >= since + EAGER_TURNS * self.stretch;
        self.reports.store.filter(|_| is_due).inspect(|_| self.judged = now)
    }

    /// We are blocked, and have found this in the store.
    pub fn note_store(&mut self, found: Option<StoreState>) {
        if self.members > EAGER_WRITERS as usize {
            self.gossip.has_news |= self.reports.note_store(Some(found));
        }
    }

    /// Into how many groups like ours the ring may have broken, if ours is too small to go on. Each
    /// has writers of its own, and together they must not ask more of the store than one ring
    /// would.
    fn fragments(&self) -> u32 {
        let is_helpless = matches!(self.blocked, Some(Blocked::TooFew { .. } | Blocked::Awaits(_)))
            && !self.reports.proposers.contains(self.me);
        let fragments = self.members / self.reports.reporters().len().max(1);
        if is_helpless { fragments.min(MOST_FRAGMENTS) as u32 } else { 1 }
    }

    /// A writer stays in the ring. So if we are the end of a partition that should go, we let the
    /// others write, even those that first wait for it to heal.
    fn must_defer(&self, now: Duration, heartbeat_timeout: Duration) -> bool {
        let reporters = self.reports.reporters();
        let mut ends = self.reports.partitions(|member| reporters.contains(member)).flatten();
        let since = self.suspected_since.unwrap_or(now).min(self.lapsed_until);
        self.reports.lapsed.contains(self.me)
            && ends.any(|end| end == self.me)
            && now < since + 2 * heartbeat_timeout
    }

    /// A member that nobody hears would write out those that have noticed. So it lets any go first
    /// whom nobody suspects.
    fn may_be_unheard(&self, now: Duration) -> bool {
        let suspects = self.reports.suspects();
        suspects.contains(self.me)
            && self.suspected_since.is_none_or(|since| now < since + 2 * self.head_start())
            && self.reports.reporters().iter().any(|member| !suspects.contains(member))
    }

    /// Whether to write a successor. One that is on its way to us must not be given a rival.
    pub fn may_write(&self, now: Duration, heartbeat_timeout: Duration) -> bool {
        self.tried_store.is_some() && self.may_judge(now, heartbeat_timeout)
    }

    /// Whether we would write one if it were our turn.
    pub fn may_judge(&self, now: Duration, heartbeat_timeout: Duration) -> bool {
        let suspect = self.reports.suspects();
        let mut acks = self.reports.acks.values().flat_map(MemberSet::iter);
        self.successor.is_none()
            && self.outlook != Outlook::TooEarly
            && !self.is_healing(now, heartbeat_timeout)
            && !self.must_defer(now, heartbeat_timeout)
            && !self.may_be_unheard(now)
            && acks.all(|b| suspect.contains(b))
    }

    /// A writer never cuts itself off, so those at the end of most partitions write last.
    fn writers_ahead(&self) -> u32 {
        let (reports, reporters) = (&self.reports, self.reports.reporters());
        let willing = |m| {
            reporters.contains(m) && !reports.gone.contains(m) && !reports.excused.contains_key(&m)
        };
        let mut partitions = vec![0; self.members];
        reports.partitions(willing).flatten().for_each(|end| partitions[end] += 1);
        let precedence =
            |member: usize| (partitions[member], !reports.proposers.contains(member), member);
        let ours = precedence(self.me);
        (0..self.members).filter(|&member| willing(member) && precedence(member) < ours).count()
            as u32
    }

    /// When a job ends its members close one by one, and nobody needs a ring of those that remain.
    pub fn is_winding_down(&self) -> bool {
        !self.reports.is_wanted()
            && self.reports.excused.values().any(|&reason| reason == Reason::Closed)
    }
}

/// How many a writer gives to those `ahead` of it.
fn head_starts(ahead: u32) -> u32 {
    let group = u32::BITS - ahead.leading_zeros();
    let is_sampled =
        ahead < EAGER_WRITERS || ahead.is_multiple_of((1 << (group - 1)) / SAMPLED_WRITERS);
    if is_sampled { group } else { 2 * SAMPLED_WRITERS * (ahead - EAGER_WRITERS) + group }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::decide::bootstrap;
    use crate::decide::tests::candidate;
    use crate::quorum::Quorum;
    use crate::reports::{Progress, Report};
    use crate::suspicions::Suspicion;

    /// By one member of a blocked ring of 256.
    fn reads_in_a_minute(me: usize) -> usize {
        let (members, second) = (256, Duration::from_secs(1));
        let mut change = ViewChange::new(me, CommitTree::without_halls(members), Duration::ZERO);
        let report = Report { position: Default::default(), progress: Progress::Partial };
        change.reports.reports.insert(report, (0..members).collect());
        change.complete_since = Some(Duration::ZERO);
        (0..1200).filter(|&tick| change.try_store(tick * second / 20)).count()
    }

    #[test]
    fn a_large_ring_that_stays_blocked_asks_less_of_the_store() {
        assert!(reads_in_a_minute(0) > 200);
        assert!((0..256).map(reads_in_a_minute).sum::<usize>() < 60 * 50);
    }

    #[test]
    fn a_large_ring_that_stays_blocked_reads_the_store_under_ten_times_a_second() {
        let reads = (0..256).map(reads_in_a_minute).sum::<usize>();
        assert!(reads < 60 * 10, "{reads} reads in a minute");
    }

    const TICK: Duration = Duration::from_millis(10);
    const TIMEOUT: Duration = Duration::from_secs(3);

    fn ring_of(workers: usize) -> View {
        let founder = |id| candidate(&format!("w{id:03}"), id as u64, &[]).worker.into();
        let quorum = Quorum::at_least(workers, workers / 2 + 1);
        bootstrap(&Vec::from_iter((0..workers).map(founder)), quorum, 0)
    }

    fn hear_from(change: &mut ViewChange, ranks: Range<usize>) {
        let report = Report { position: Default::default(), progress: Progress::Partial };
        change.reports.reports.entry(report).or_default().merge(&ranks.collect());
    }

    /// When it reads the store in the first 12 s, and whether it may then write. `news` comes by tick.
    fn turns(me: usize, view: &View, news: impl Fn(&mut ViewChange, u32)) -> Vec<(Duration, bool)> {
        let mut change =
            ViewChange::new(me, CommitTree::without_halls(view.members.len()), Duration::ZERO);
        let turn = |tick| {
            let now = tick * TICK;
            news(&mut change, tick);
            change.observe(view, now, TIMEOUT);
            change.try_store(now).then(|| (now, change.may_write(now, TIMEOUT)))
        };
        (0..1200).filter_map(turn).collect()
    }

    #[test]
    fn a_member_whose_informants_have_died_calls_on_those_that_it_has_only_heard_of() {
        let mut change = ViewChange::new(29, CommitTree::without_halls(30), Duration::ZERO);
        hear_from(&mut change, 0..30);
        change.reports.suspicions.raise(Suspicion { suspect: 1, observer: 29 });
        change.complete_since = Some(Duration::ZERO);
        let first = (0..1200).map(|tick| tick * TICK).find(|&now| change.probe(now).is_some());
        assert!(first.is_some_and(|at| at >= TIMEOUT), "{first:?}");
    }

    #[test]
    fn a_deaf_member_that_accuses_one_after_another_holds_the_ring_up_only_once() {
        let turns = turns(0, &ring_of(30), |change, tick| {
            hear_from(change, 0..30);
            let suspect = 1 + (tick as usize / 30).min(27);
            change.reports.suspicions.raise(Suspicion { suspect, observer: 29 });
        });
        let (wrote, _) = turns.into_iter().find(|&(at, may)| may && at > TIMEOUT / 4).unwrap();
        assert!(wrote < TIMEOUT + 3 * HEAD_START, "{wrote:?}");
    }

    #[test]
    fn no_view_is_written_while_reports_still_come_in_and_one_is_as_soon_as_all_have() {
        let turns = turns(0, &ring_of(30), |change, tick| {
            hear_from(change, 0..(1 + tick as usize / 5).min(29));
            change.reports.suspicions.raise(Suspicion { suspect: 29, observer: 0 });
        });
        let (wrote, _) = turns.into_iter().find(|&(_, may_write)| may_write).unwrap();
        assert_eq!(wrote, 140 * TICK + SETTLE);
    }

    #[test]
    fn many_that_are_overdue_are_waited_for_as_long_as_they_are_worth_whatever_their_racks() {
        let wrote = [16, 8].map(|rack_size| {
            let mut view = ring_of(64);
            for (rank, member) in view.members.iter_mut().enumerate() {
                member.worker.rack = format!("r{}", rank / rack_size);
            }
            let turns = turns(0, &view, |change, _| {
                hear_from(change, 0..48);
                change.reports.overdue = (48..64).collect();
            });
            turns.into_iter().find(|&(_, may_write)| may_write).unwrap().0
        });
        assert_eq!(wrote, [Duration::from_secs(2) + SETTLE; 2]);
    }

    /// A third of the ring is blocked for 6 s. Then all but one of the rest are back.
    #[test]
    fn a_large_ring_that_heals_leaves_the_store_to_its_first_writers() {
        let view = ring_of(256);
        let news = |change: &mut ViewChange, tick| match tick {
            0 => {
                hear_from(change, 0..85);
                for suspect in [85, 255] {
                    change.reports.suspicions.raise(Suspicion { suspect, observer: 84 });
                }
            }
            600 => hear_from(change, 85..255),
            _ => {}
        };
        let (healed, written) = (600 * TICK, 600 * TICK + TIMEOUT + HEAD_START);
        let turns = (0..256).step_by(3).flat_map(|me| turns(me, &view, news));
        let reads = Vec::from_iter(turns.filter(|(at, _)| (healed..written).contains(at)));
        assert!(reads.len() < 15 && reads.iter().any(|&(_, may_write)| may_write), "{reads:?}");
    }

    #[test]
    fn a_member_that_is_back_from_a_cut_does_not_have_one_written_out_on_its_word_alone() {
        let (second, timeout) = (Duration::from_secs(1), Duration::from_secs(3));
        let mut change = ViewChange::new(0, CommitTree::without_halls(3), Duration::ZERO);
        let report = Report { position: Default::default(), progress: Progress::Partial };
        change.reports.reports.insert(report, MemberSet::from_iter([0, 1]));
        change.reports.lapsed.insert(1);
        for suspect in [0, 2] {
            change.reports.suspicions.raise(Suspicion { suspect, observer: 1 });
        }
        change.reports.suspicions.withdraw(Suspicion { suspect: 0, observer: 1 });
        change.tried_store = Some(second);
        assert!(!change.may_write(second, timeout) && change.may_write(timeout, timeout));
    }

    #[test]
    fn a_pause_before_a_fault_holds_back_a_writer_only_from_when_it_woke() {
        let (second, timeout) = (Duration::from_secs(1), Duration::from_secs(3));
        let mut change = ViewChange::new(0, CommitTree::without_halls(2), 9 * second);
        let report = Report { position: Default::default(), progress: Progress::Partial };
        change.reports.reports.insert(report, MemberSet::from_iter([0, 1]));
        change.reports.suspicions.raise(Suspicion { suspect: 0, observer: 1 });
        change.reports.lapsed.insert(0);
        (change.lapsed_until, change.suspected_since) = (7 * second, Some(9 * second));
        assert!(
            change.must_defer(12 * second, timeout) && !change.must_defer(13 * second, timeout)
        );
    }
}
