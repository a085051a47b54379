//! The faults, and when they strike.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use ringsum_protocol::Fault;

use super::World;
use crate::agenda::{Event, Input, Order};
use crate::env::Moment;
use crate::harm::{Harm, Stuck};
use crate::network::{Network, Partitioned, STORE, Side, Storm};
use crate::residual::ResidualFile;
use crate::store::Backup;
use crate::tokens::Name;
use crate::trace::{Brief, note};

const LONGEST_GAP: Duration = Duration::from_secs(2);
/// The most hosts that are doubled at once. Without a limit, their number grows exponentially.
const RACK: usize = 16;

#[derive(Default)]
pub struct Nemesis {
    struck: usize,
    /// When the last effect of any fault so far will have passed.
    calm_from: Duration,
}

impl World {
    pub(super) fn faults_are_over(&self) -> bool {
        self.nemesis.struck == self.env.scenario.fault_count
            && !self.director.is_at_work()
            && self.env.now() >= self.nemesis.calm_from
    }

    /// The next fault comes after a random gap, or lies in wait for a delicate moment.
    pub(super) fn plan_fault(&mut self) {
        let (env, number) = (&mut self.env, self.nemesis.struck);
        let moments = [Moment::Ready, Moment::Commit, Moment::Swap, Moment::Swap, Moment::Ring];
        let (moment, ambush) = (env.rng.one_of(moments), env.rng.percent(50));
        env.ambush = ambush.then_some((moment, Event::Strike(number)));
        let gap = match (ambush, number) {
            (true, _) => env.rng.up_to(LONGEST_GAP),
            (false, 0) => env.rng.up_to(LONGEST_GAP / 2),
            (false, _) => env.rng.any_scale_up_to(LONGEST_GAP),
        };
        env.agenda.after(gap, Event::Strike(number));
    }

    pub(super) fn strike(&mut self, number: usize) {
        if number != self.nemesis.struck || number == self.env.scenario.fault_count {
            return;
        }
        let env = &mut self.env;
        let harm = env.rng.pick(&env.scenario.harms).expect("a scenario has harms");
        let scale = env.rng.one_of([1, 1, 4, 16]);
        let during =
            env.now()..env.now() + env.rng.up_to(env.scenario.timing.heartbeat_timeout * 4 / scale);
        let victim = env.rng.within(0..=env.hosts.len() - 1);
        note!(env, "FAULT {harm:?} at host {victim}, until {:?}", during.end);
        self.inflict(harm, victim, during);
        self.nemesis.struck += 1;
        self.plan_fault();
    }

    pub(super) fn count(&mut self, harm: Harm) {
        *self.env.stats.faults.entry(harm).or_default() += 1;
    }

    pub(super) fn inflict(&mut self, harm: Harm, victim: usize, during: Range<Duration>) {
        self.count(harm);
        self.disturb_until(during.end);
        let env = &mut self.env;
        if harm.keeps_apart() {
            let lag = Network::LONGEST_DELAY * u32::from(harm == Harm::Storm);
            env.checker.losses.disturb(during.end - during.start + lag);
        }
        let (name, other) = (env.hosts[victim].name, env.rng.within(0..=env.hosts.len() - 1));
        let one_way = env.rng.percent(40);
        match harm {
            Harm::Crash => {
                if let Some(process) = self.processes.get_mut(&victim) {
                    process.fuse = env.rng.within(1..=12) as u64;
                }
            }
            Harm::PowerLoss => {
                let hosts = self.some_hosts(victim);
                self.isolate(hosts.clone(), during, false);
                hosts.into_iter().for_each(|host| self.kill(host));
            }
            Harm::LostFile | Harm::OldFile => {
                let host = &mut env.hosts[victim];
                let backup = (harm == Harm::OldFile).then(|| host.old_file.clone());
                host.file = backup.unwrap_or_else(ResidualFile::default);
                env.checker.forfeits(name);
                self.kill(victim);
            }
            Harm::Double => {
                let hosts = BTreeSet::from_iter(self.some_hosts(victim).into_iter().take(RACK));
                self.isolate(hosts.clone(), during, false);
                hosts.into_iter().for_each(|host| self.double(host));
            }
            Harm::Pause if !env.hosts[victim].paused.contains(&during.start) => {
                env.hosts[victim].paused = during;
            }
            Harm::Pause => {}
            Harm::Storm => {
                let [loss, delay, duplication] = [(); 3].map(|()| env.rng.one_of([0, 1, 5, 30]));
                env.network.storm = Storm { until: during.end, loss, delay, duplication };
                self.disturb_until(during.end + Network::LONGEST_DELAY);
            }
            Harm::PairPartition => self.partition_pair(victim, other, during, one_way),
            Harm::Split => {
                let mut side = self.some_hosts(victim);
                side.extend(self.env.rng.percent(50).then_some(STORE));
                self.isolate(side, during, one_way);
            }
            Harm::Flap => {
                let period = (during.end - during.start) / 4;
                for start in (0..4).map(|flap| during.start + period * flap) {
                    self.isolate(BTreeSet::from([victim]), start..start + period / 2, one_way);
                }
            }
            Harm::FalseSuspicion => {
                let fault = env.rng.one_of([Fault::Broken, Fault::Silent]);
                if let Some(peer) = env.hosts[other].running.filter(|_| other != victim) {
                    self.tell(victim, Input::Suspect(peer, fault));
                }
            }
            Harm::StoreOutage => {
                let until = env.store.outage(one_way);
                *until = during.end.max(*until);
            }
            Harm::StoreUnheard => {
                let (from, to) = (Side::Only([STORE].into()), Side::Only(self.some_hosts(victim)));
                self.env.network.cut(Partitioned { from, to, during }, true);
            }
            // No protocol could keep two sides apart then: see docs/guarantees.md.
            Harm::StoreForgets | Harm::OldStore if env.has_false_word => {}
            Harm::StoreForgets => {
                self.restart_store(Backup::default(), during);
                self.env.store.relic = self.earlier_run.clone().filter(|_| one_way);
            }
            Harm::OldStore => {
                let recent = env.store.backups.len().saturating_sub(env.rng.one_of([2, 3, 30]));
                let backup = env.rng.pick(&env.store.backups[recent..]);
                let backup = backup.expect("the job has been bootstrapped");
                if let Some(old) =
                    backup.view.as_ref().filter(|old| Some(old.ring) != env.store.ring())
                {
                    note!(env, "      with {}", Brief(old));
                    env.checker.lineage.bring_back(old.ring);
                }
                self.restart_store(backup, during);
            }
            Harm::BadGradient => self.tell(victim, Input::Order(Order::BadGradient)),
            Harm::Diverge => self.tell(victim, Input::Order(Order::Diverge)),
            Harm::Hang => {
                let until = during.end + env.rng.up_to(env.scenario.timing.step_timeout);
                self.disturb_until(until);
                self.hang(victim, until);
            }
            Harm::Withdraw => {
                let order = env.rng.one_of([Order::Withdraw, Order::Interrupt]);
                self.tell(victim, Input::Order(order));
            }
            Harm::Close => self.tell(victim, Input::Order(Order::Close)),
            Harm::Leave => {
                env.checker.leaves(name);
                let is_sudden = one_way && !self.director.is_at_work();
                self.tell(
                    victim,
                    Input::Order(if is_sudden { Order::Signal } else { Order::Leave }),
                );
            }
            Harm::Flush => self.tell(victim, Input::Order(Order::Flush)),
            Harm::Rollback => {
                let rounds = self.processes.values().map(|p| p.consensus().position().round);
                // A round may have committed that no living worker knows of.
                let latest = rounds.max().unwrap_or(0).max(env.checker.round_count());
                env.loads.insert(latest + 2);
            }
            Harm::WriteOff => {
                let view = env.checker.newest_view().clone();
                if let Some(absentee) = env.rng.pick(&view.absent) {
                    self.tell(victim, Input::Order(Order::WriteOff(absentee.worker.incarnation)));
                }
            }
            Harm::Newcomer => {
                let fresh = Name(env.hosts.len());
                self.hire(fresh);
            }
            Harm::Crowd => {
                let count = env.rng.within(1..=env.scenario.quorum.workers.min(RACK));
                (0..count).for_each(|_| self.hire(Name(self.env.hosts.len())));
            }
            Harm::Shrink => self.shrink(during),
            Harm::LostHall => self.lose_a_hall(during),
            Harm::TrueWord => self.say_the_dead_are_gone(),
            Harm::FalseWord => self.misjudge_a_hall(during),
            Harm::Rot => {
                let overflows = env.rng.one_of([0, 3]);
                self.tell(victim, Input::Order(Order::Rot(overflows)));
            }
            Harm::Stall => {
                let work = env.rng.one_of([Stuck::Job, Stuck::Settlement, Stuck::Callback]);
                if let Some(process) = self.processes.get_mut(&victim) {
                    process.threads.will_stick = Some(work);
                }
            }
            Harm::JobRestart => {
                let delay = env.rng.any_scale_up_to(LONGEST_GAP);
                env.agenda.after(delay, Event::Found);
                self.disturb_until(during.start + delay);
            }
        }
    }

    fn restart_store(&mut self, backup: Backup, during: Range<Duration>) {
        let env = &mut self.env;
        env.store.come_back_with(backup, env.now());
        env.store.down_until = if env.rng.percent(50) { during.end } else { during.start };
        if env.rng.percent(50) {
            note!(env, "      and moves to the other side of any split");
            env.network.move_store();
        }
    }

    /// A supervisor restarts a dead worker sooner or later, or gives up on it.
    pub(super) fn after_death(&mut self, host: usize) {
        if self.director.is_at_work() {
            return;
        }
        let env = &mut self.env;
        if self.nemesis.struck < env.scenario.fault_count && env.rng.percent(10) {
            env.hosts[host].retired = true;
        }
        let delay = env.rng.any_scale_up_to(LONGEST_GAP);
        env.agenda.after(delay, Event::Start(host));
    }

    pub(super) fn disturb_until(&mut self, time: Duration) {
        self.nemesis.calm_from = self.nemesis.calm_from.max(time);
    }

    pub(super) fn disturbance_left(&self) -> Duration {
        self.nemesis.calm_from.saturating_sub(self.env.now())
    }

    pub(super) fn hang(&mut self, host: usize, until: Duration) {
        self.env.checker.losses.hung.insert(self.env.hosts[host].name);
        self.tell(host, Input::Order(Order::Hang(until)));
    }

    pub(super) fn double(&mut self, host: usize) {
        let name = self.env.hosts[host].name;
        self.env.checker.doubles(name);
        self.env.hosts[host].retired = true;
        self.hire(name);
    }

    fn hire(&mut self, name: Name) {
        let host = self.env.add_host(name);
        self.env.agenda.after(Duration::ZERO, Event::Start(host));
    }

    fn some_hosts(&mut self, including: usize) -> BTreeSet<usize> {
        let shard = self.env.rng.one_of([0, 10, 30, 50]);
        let hosts = (0..self.env.hosts.len()).filter(|_| self.env.rng.percent(shard));
        let hosts = hosts.chain([including]).collect();
        note!(self.env, "      hosts {hosts:?}");
        hosts
    }

    pub(super) fn partition_pair(
        &mut self,
        a: usize,
        b: usize,
        during: Range<Duration>,
        one_way: bool,
    ) {
        note!(self.env, "      host {a} from host {b}, one way: {one_way}");
        let (from, to) = (Side::Only([a].into()), Side::Only([b].into()));
        self.env.network.cut(Partitioned { from, to, during }, one_way);
    }

    pub(super) fn isolate(
        &mut self,
        hosts: BTreeSet<usize>,
        during: Range<Duration>,
        one_way: bool,
    ) {
        let (mut from, mut to) = (Side::Only(hosts.clone()), Side::AllBut(hosts));
        if self.env.rng.percent(50) {
            (from, to) = (to, from);
        }
        note!(self.env, "      {from:?} from {to:?}, one way: {one_way}");
        self.env.network.cut(Partitioned { from, to, during }, one_way);
    }
}
