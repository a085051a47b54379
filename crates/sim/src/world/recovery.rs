//! The promise of recovery. Once the faults have passed, all workers must sum together again within
//! a bound. Then one more fault strikes and stays, and those that it spares must go on.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use ringsum_protocol::{Consensus, Member, RingId, StragglerWait, View};

use super::World;
use super::bound::{Lasting, recovery_bound, stalled_step_bound, step_bound};
use super::lockstep::Trial;
use crate::agenda::{Event, Input, Order};
use crate::checker::promise;
use crate::env::host_of;
use crate::harm::{Harm, Stuck};
use crate::scenario::NEVER;
use crate::tokens::Name;
use crate::trace::{Brief, note};

const INSPECT_EVERY: Duration = Duration::from_millis(100);
/// Each worker that was away may need a ring of its own, and a step in it.
const HEALING_BOUND: Duration = Duration::from_secs(20);
/// The documented bound is on a new ring's first step. Its second must follow within this long.
const SECOND_STEP_BOUND: Duration = Duration::from_secs(5);
/// The failure detector has forgotten the jitter of earlier faults after this long.
const CALM_AFTER: Duration = Duration::from_secs(61);

pub enum Act {
    Faults,
    Healing(Watch),
    /// This host will freeze at this time.
    Calming(usize, Duration),
    LastingFault(Lasting, Watch, Duration),
    Lockstep(Trial),
    Over,
}

/// Waits for a step that no attempt begun so far can have become.
#[derive(Clone, Copy)]
pub struct Watch {
    since: Duration,
    step: u64,
    /// Of the last step before.
    ring: Option<RingId>,
    /// The step that was under way had to wait for a member that had been skipped too often.
    has_insisted: bool,
}

impl World {
    pub(super) fn inspect(&mut self) {
        self.env.agenda.after(INSPECT_EVERY, Event::Inspect);
        self.env.network.forget_healed_partitions(self.env.now());
        self.judge();
    }

    pub(super) fn judge(&mut self) {
        match self.act {
            Act::Faults if self.faults_are_over() => self.begin_healing(),
            Act::Faults if self.env.scenario.patience.is_some() && !self.director.is_at_work() => {
                self.launch_again_if_over();
            }
            Act::Lockstep(ref trial) => {
                self.act = self.inspect_trial(trial.clone()).map_or(Act::Over, Act::Lockstep);
            }
            Act::Healing(watch) => self.inspect_healing(watch),
            Act::LastingFault(fault, watch, bound) => self.inspect_recovery(fault, watch, bound),
            Act::Calming(victim, until) if self.env.now() >= until => {
                self.await_recovery(Lasting::Freeze, &BTreeSet::from([victim]));
                self.env.hosts[victim].paused = self.env.now()..Duration::MAX / 2;
            }
            Act::Faults | Act::Calming(..) | Act::Over => {}
        }
    }

    /// The first step that no attempt begun so far can have become.
    pub(super) fn next_step(&self) -> u64 {
        self.env.checker.last_sum().map_or(1, |(sum, _)| sum.step + 2)
    }

    fn watch(&self) -> Watch {
        let ring = self.env.checker.last_sum().map(|(sum, _)| sum.ring);
        Watch { since: self.env.now(), step: self.next_step(), ring, has_insisted: false }
    }

    fn has_stepped(&self, watch: Watch) -> bool {
        self.env.checker.last_sum().is_some_and(|(sum, _)| sum.step >= watch.step)
    }

    fn begin_healing(&mut self) {
        self.env.scenario.late_percent = 0;
        self.processes.values_mut().for_each(|process| process.threads.will_stick = None);
        let slow_until = self.env.scenario.sickness.links.values().map(|during| during.end);
        if self.env.now() < slow_until.fold(self.env.busy_until, Duration::max) {
            return;
        }
        note!(self.env, "THE FAULTS ARE OVER");
        // A script that hangs in its own code is for the operator to end.
        let hung = self.processes.iter().filter(|(_, p)| p.threads.stuck == Some(Stuck::Callback));
        Vec::from_iter(hung.map(|(&host, _)| host)).into_iter().for_each(|host| self.kill(host));
        self.staff();
        self.env.scenario.refuses = false;
        self.act = match self.env.scenario.patience {
            Some(patience) => Act::Lockstep(self.begin_healing_in_lockstep(patience)),
            None => Act::Healing(self.watch()),
        };
    }

    fn inspect_healing(&mut self, watch: Watch) {
        let staff = self.staff();
        for &host in staff.iter().filter(|host| !self.processes.contains_key(host)) {
            self.env.agenda.after(Duration::ZERO, Event::Start(host));
        }
        if self.env.scenario.write_off_after == NEVER {
            self.write_off_the_retired(&staff);
        }

        let waited = self.env.now() - watch.since;
        let is_blocked = self.processes.values().any(|it| it.consensus().blocked().is_some());
        if self.env.scenario.has_operator && is_blocked {
            self.say_the_dead_are_gone();
        }
        if self.has_stepped(watch) && self.is_whole(&staff) && self.starves_nobody(watch) {
            self.env.stats.slowest_healing = self.env.stats.slowest_healing.max(waited);
            self.inflict_lasting_fault(&staff);
        } else if self.is_dead_end(self.env.checker.newest_view()) || self.awaits_dead_end() {
            self.env.stats.dead_ends += 1;
            self.restart_job();
        } else if waited > HEALING_BOUND / 4 && (self.cannot_restore() || self.lacks_a_majority()) {
            self.env.stats.refused_restorations += 1;
            self.restart_job();
        } else {
            let awaits_turns = self.has_stepped(watch)
                && self.is_whole(&staff)
                && self.starved(watch).all(|host| Some(host) == self.env.scenario.straggler);
            let turns =
                self.env.scenario.longest_convalescence(awaits_turns.then_some(staff.len()));
            let bound = HEALING_BOUND + turns;
            promise!("recovery", waited <= bound, "not healed\n{}", self.describe());
        }
    }

    /// Plays the operator, who declares that the workers which nobody restarts are gone for good.
    fn write_off_the_retired(&mut self, staff: &[usize]) {
        let view = self.env.checker.newest_view().clone();
        let names = BTreeSet::from_iter(staff.iter().map(|&host| self.env.hosts[host].name));
        for gone in view.absent.iter().map(|absentee| absentee.worker.incarnation) {
            if !names.contains(&self.env.hosts[host_of(gone)].name) {
                let asked = host_of(view.members[0].worker.incarnation);
                self.tell(asked, Input::Order(Order::WriteOff(gone)));
            }
        }
    }

    /// Whether every worker has had a gradient counted, however often it was skipped.
    fn starves_nobody(&self, watch: Watch) -> bool {
        self.starved(watch).next().is_none()
    }

    /// The hosts of those that have not.
    fn starved(&self, watch: Watch) -> impl Iterator<Item = usize> {
        let (_, view) = self.env.checker.last_sum().expect("it has stepped");
        let processes = view.members.iter().filter_map(|m| self.running(m.worker.incarnation));
        processes.filter(move |it| !it.has_counted_since(watch.step)).map(|it| host_of(it.id()))
    }

    /// Whether the last sum was of all workers, so that the ledger has seen every residual.
    fn is_whole(&self, staff: &[usize]) -> bool {
        let Some((sum, view)) = self.env.checker.last_sum() else { return false };
        let settled = |member: &Member| {
            self.running(member.worker.incarnation).is_some_and(|process| process.is_untroubled())
        };
        self.env.store.vouches_for(view.ring)
            && self.env.store.view.as_ref().is_some_and(|it| it.said_gone.is_empty())
            && self.env.now() > self.env.store_calls_hang_until
            && self.env.loads.last().is_none_or(|&round| round <= sum.round)
            && !self.env.checker.unannounced.iter().any(|&it| self.env.is_alive(it))
            && view.absent.is_empty()
            && view.members.len() == staff.len()
            && view.members.iter().all(settled)
    }

    /// The latest view that a living member has acted on. A worker that is not a member tells
    /// nobody.
    fn known_view(&self) -> &View {
        let members = self.processes.values().map(|process| process.consensus());
        let known = members.filter(|member| member.rank().is_some()).map(Consensus::view);
        let latest = known.max_by_key(|view| view.ring.number);
        latest.unwrap_or(self.env.checker.newest_view())
    }

    /// Nothing is promised once all members that hold the latest step are dead. A worker that has
    /// been admitted is not a member while nobody is left to tell it so.
    fn is_dead_end(&self, view: &View) -> bool {
        let mut admitted =
            self.processes.values().filter(|process| process.consensus().rank().is_some());
        let can_be_told =
            admitted.any(|p| p.consensus().view().ring.number + 1 >= view.ring.number);
        let mut living = view.members.iter().filter_map(|m| self.running(m.worker.incarnation));
        !living.any(|process| match process.consensus().view().ring == view.ring {
            true => process.worker.is_caught_up(),
            false => can_be_told,
        })
    }

    /// Whether the store holds a next view that is a dead end, and no living member acknowledges
    /// another.
    fn awaits_dead_end(&self) -> bool {
        let newest = self.env.checker.newest_view();
        self.env.store.view.as_ref().is_some_and(|next| {
            let mut backed = self.living(newest).filter_map(Consensus::successor);
            next.ring.number > newest.ring.number
                && backed.all(|backed| backed.ring == next.ring)
                && self.is_dead_end(next)
        })
    }

    /// Nor if the store has lost the view, and enough members are dead to have gone on without
    /// the rest. Nor if the living are split between rival successors, and either some member has
    /// died or the store could vouch for neither. In both cases they must say that they refuse.
    fn cannot_restore(&self) -> bool {
        let view = self.known_view();
        let living = Vec::from_iter(self.living(view));
        let (members, quorum) = (view.members.len(), view.quorum);
        // To leave is not to die, unless some other fault may have silenced the leaver's last
        // words.
        let some_died =
            living.len() < members && !self.env.stats.faults.keys().all(Harm::is_gentle);
        let others = quorum.workers - living.len();
        let outnumbered = living.len() * 2 <= members || others >= quorum.min_workers;
        let is_lost = self.env.store.has_forgotten_since(view.ring);

        let backed = living.iter().filter_map(|member| Some(member.successor()?.ring));
        let is_split = BTreeSet::from_iter(backed).len() > 1;
        let lost_twice = self.env.checker.lineage.was_distrusted_twice(view.ring);
        let is_hopeless =
            (is_lost && some_died && outnumbered) || (is_split && (some_died || lost_twice));
        is_hopeless && living.iter().all(|member| member.blocked().is_some())
    }

    /// Nor if most members are gone for good, and no worker is on their machines: a firewall
    /// would look the same, unless an operator can say otherwise. The rest must say that they refuse.
    fn lacks_a_majority(&self) -> bool {
        let view = self.known_view();
        let has_no_heir = |gone: &&Member| {
            self.processes
                .values()
                .map(|process| process.consensus().me())
                .all(|it| it.machine != gone.worker.machine)
        };
        let (members, lost) = (view.members.len(), view.members.iter().filter(has_no_heir).count());
        let takes_a_word =
            self.env.scenario.has_operator && !self.env.store.has_forgotten_since(view.ring);
        2 * lost > members
            && !takes_a_word
            && members - lost < view.quorum.min_workers
            && self.living(view).all(|member| member.blocked().is_some())
    }

    fn living<'a>(&'a self, view: &'a View) -> impl Iterator<Item = &'a Consensus> {
        let running =
            view.members.iter().filter_map(|member| self.running(member.worker.incarnation));
        running.map(|process| process.consensus())
    }

    fn restart_job(&mut self) {
        note!(self.env, "THE JOB IS RESTARTED\n{}", self.describe());
        self.env.stats.refused_schedules = 1;
        self.bootstrap();
        self.act = Act::Healing(self.watch());
    }

    fn inflict_lasting_fault(&mut self, staff: &[usize]) {
        use Lasting::{Death, Hang, OneWaySplit, PairPartitions, Pause, Split, StoreOutage};
        let spare = staff.len() - self.env.checker.newest_view().quorum.min_workers;
        let rng = &mut self.env.rng;
        let fault = match spare {
            0 => StoreOutage,
            _ => rng.one_of([Death, Hang, OneWaySplit, PairPartitions, Pause, Split, StoreOutage]),
        };
        let picks = (0..rng.within(1..=spare.max(1))).map(|_| rng.pick(staff));
        let victims = BTreeSet::from_iter(picks.flatten());
        let (one_way, forever) = (rng.percent(40), self.env.now()..Duration::MAX / 2);
        // A calm is long to simulate, so only some pauses wait for one. Two members have no witness.
        let may_skip = matches!(self.env.scenario.timing.straggler_wait, StragglerWait::After(_));
        if fault == Pause && victims.len() == 1 && may_skip && staff.len() > 2 && one_way {
            let victim = *victims.first().expect("there is one");
            self.act = Act::Calming(victim, self.env.now() + CALM_AFTER);
            return;
        }
        self.await_recovery(fault, &victims);

        match fault {
            Death => victims.into_iter().for_each(|victim| {
                self.env.hosts[victim].retired = true;
                self.kill(victim);
            }),
            Hang => victims.into_iter().for_each(|victim| {
                self.tell(victim, Input::Order(Order::Hang(forever.end)));
            }),
            PairPartitions => victims.into_iter().for_each(|victim| {
                let other = self.env.rng.pick(staff).expect("there are workers");
                self.partition_pair(victim, other, forever.clone(), one_way);
            }),
            Pause | Lasting::Freeze => {
                victims.into_iter().for_each(|v| self.env.hosts[v].paused = forever.clone())
            }
            Split | OneWaySplit => self.isolate(victims, forever, fault == OneWaySplit),
            StoreOutage => {
                *self.env.store.outage(one_way) = forever.end;
                // Not even a worker that asks for admission may stop the ring now.
                let host = self.env.add_host(Name(self.env.hosts.len()));
                self.start_in(host, self.env.checker.newest_view().clone());
            }
        }
    }

    fn await_recovery(&mut self, fault: Lasting, victims: &BTreeSet<usize>) {
        let staff = self.staff();
        note!(self.env, "A LASTING FAULT: {fault:?} at hosts {victims:?}");
        let neighbours = |host: usize| {
            let peers = self.processes[&host].consensus().neighbours();
            (host, peers.map(|peer| host_of(peer.incarnation)).collect())
        };
        let neighbours = staff.into_iter().map(neighbours).collect();
        let bound = recovery_bound(fault, victims, &neighbours, &self.env.scenario);
        self.act = Act::LastingFault(fault, self.watch(), bound);
    }

    fn inspect_recovery(&mut self, fault: Lasting, mut watch: Watch, bound: Duration) {
        let waited = self.env.now() - watch.since;
        watch.has_insisted |= self.processes.values().any(|process| {
            let member = process.consensus();
            process.hangs(self.env.now())
                && member.insists()
                && member.position().step + 1 == watch.step
        });
        self.act = Act::LastingFault(fault, watch, bound);
        if self.has_stepped(watch) {
            self.env.stats.slowest_recovery = self.env.stats.slowest_recovery.max(waited);
            return self.act = Act::Over;
        }
        let (sum, view) = self.env.checker.last_sum().expect("it has healed");
        let step = step_bound(view.members.len(), &self.env.scenario);
        let bound = match fault {
            _ if Some(sum.ring) != watch.ring => bound + SECOND_STEP_BOUND,
            // Those that were waiting for the step under way hang only from its end.
            Lasting::Hang if sum.step + 1 == watch.step => {
                let longest =
                    stalled_step_bound(view.members.len(), watch.has_insisted, &self.env.scenario);
                bound - step + longest.min(self.env.last_round_seen - watch.since)
            }
            _ => bound,
        };
        let is_overdue = waited >= bound;
        let bound = self.with_stale_gradients(bound, step, watch);
        self.env.stats.waits_for_stale_gradients |= u64::from(is_overdue);
        promise!(
            "recovery",
            waited < bound,
            "no step {bound:?} after {fault:?}\n{}",
            self.describe()
        );
        if bound - waited < INSPECT_EVERY {
            self.env.agenda.at(watch.since + bound, Event::Deadline);
        }
    }

    /// Only a fresh gradient may count, and nothing can interrupt a trainer. So each is excused the
    /// time that it has spent computing stale ones, though never more than a `step` beyond the last.
    /// A new ring needs `min_workers` of them.
    fn with_stale_gradients(&self, bound: Duration, step: Duration, watch: Watch) -> Duration {
        let view = self.env.checker.newest_view();
        let members = view.members.iter().filter_map(|m| self.running(m.worker.incarnation));
        let mut bounds = Vec::from_iter(members.map(|process| {
            let [mut spent, mut last] = [Duration::ZERO; 2];
            for Range { start, end } in process.stale_spells(self.env.now()) {
                spent += end.saturating_sub(start.max(watch.since));
                last = (end + step).saturating_sub(watch.since);
            }
            bound.max(Duration::min(last, bound + spent))
        }));
        bounds.sort_unstable();
        let last_needed = bounds.get(view.quorum.min_workers - 1);
        last_needed.filter(|_| Some(view.ring) != watch.ring).copied().unwrap_or(bound)
    }

    pub(super) fn describe(&self) -> String {
        let lines = self.processes.values().map(|process| {
            let (id, member) = (process.id().0, process.consensus());
            let (round, stopped, why) =
                (member.position().round, member.is_stopped(), member.blocked());
            format!(
                "  {id} at round {round}, stopped: {stopped}, {why:?}, in {}",
                Brief(member.view())
            )
        });
        Vec::from_iter(lines).join("\n")
    }
}
