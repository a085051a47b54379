//! The promises of lockstep. A launcher starts the job again whenever all its workers have ended,
//! and once the faults have passed it must step. Then one more ordeal strikes. The ring must wait it
//! out, or else all must end in time, and name those that it struck.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use ringsum_protocol::lockstep::Cause;

use super::World;
use crate::agenda::{Input, Order};
use crate::checker::promise;
use crate::harm::Ordeal;
use crate::network::{Partitioned, STORE, Side};
use crate::tokens::Name;
use crate::trace::note;

/// From when a loss is certain until every worker has ended: the judges' turns, and the store.
const VERDICT_BOUND: Duration = Duration::from_secs(4);
/// The same for one death in a ring that reaches its store. The watchdog's grace comes on top.
const DEATH_BOUND: Duration = Duration::from_millis(1_800);
const HEALING_BOUND: Duration = Duration::from_secs(30);
const FOREVER: Duration = Duration::from_secs(1 << 20);

#[derive(Clone)]
pub struct Trial {
    ordeal: Ordeal,
    victims: BTreeSet<usize>,
    /// It is over by then, and the ring has this long to get over it.
    until: Duration,
    deadline: Duration,
    respite: Range<Duration>,
    /// The first step that no attempt begun by then can have become.
    step: u64,
}

impl World {
    pub(super) fn begin_healing_in_lockstep(&mut self, patience: Duration) -> Trial {
        let (until, limit) = (self.env.now(), self.env.scenario.timing.step_timeout);
        let deadline = until + patience + limit + HEALING_BOUND;
        let (ordeal, victims) = (Ordeal::Aftermath, BTreeSet::new());
        Trial { ordeal, victims, until, deadline, respite: until..until, step: self.next_step() }
    }

    pub(super) fn launch_again_if_over(&mut self) -> bool {
        let is_over = self.processes.is_empty();
        if is_over {
            self.env.stats.relaunches += 1;
            self.bootstrap();
        }
        is_over
    }

    /// Returns the trial that is then under way.
    pub(super) fn inspect_trial(&mut self, mut trial: Trial) -> Option<Trial> {
        let (now, ordeal) = (self.env.now(), trial.ordeal);
        if now <= trial.until || (ordeal == Ordeal::Aftermath && self.launch_again_if_over()) {
            trial.step = self.next_step();
        }
        let is_whole = self.processes.len() == self.env.scenario.quorum.workers;
        let steps = is_whole
            && self
                .processes
                .values()
                .all(|p| p.is_untroubled() && p.has_counted_since(trial.step));
        match ordeal {
            Ordeal::Aftermath if steps && self.is_calm() => return Some(self.begin_ordeal()),
            Ordeal::Aftermath => {}
            Ordeal::ShortPause
            | Ordeal::ShortCut
            | Ordeal::ShortPartition
            | Ordeal::Resets
            | Ordeal::Relapse
            | Ordeal::Busy => {
                promise!("patience", is_whole, "{ordeal:?}: {:?}", self.env.checker.losses.told);
                if now >= trial.until || trial.respite.contains(&now) {
                    self.env.damaged.clear();
                } else if ordeal == Ordeal::Relapse {
                    self.env.damaged.extend(trial.victims.first());
                }
                if steps {
                    return None;
                }
            }
            _ if self.processes.is_empty() => {
                self.check_verdicts(&trial);
                return None;
            }
            _ => {}
        }
        promise!("recovery", now <= trial.deadline, "{ordeal:?} is not over\n{}", self.describe());
        Some(trial)
    }

    fn is_calm(&self) -> bool {
        let (sum, view) = self.env.checker.last_sum().expect("it has stepped");
        self.env.store.vouches_for(view.ring)
            && !self.processes.values().any(|it| it.consensus().knows_of_a_loss())
            && self.env.now() > self.env.store_calls_hang_until
            && self.env.breaking.iter().all(|&(end, _)| !self.env.is_alive(end))
            && self.env.loads.last().is_none_or(|&round| round <= sum.round)
    }

    fn begin_ordeal(&mut self) -> Trial {
        let (now, env) = (self.env.now(), &mut self.env);
        let (workers, timing) = (env.scenario.quorum.workers, env.scenario.timing);
        let patience = env.scenario.patience.expect("it is in lockstep");
        // Of two workers, nobody can say which is cut off.
        let needs_a_third = |it: Ordeal| it.is_a_cut() || it == Ordeal::ShortPartition;
        let is_possible =
            |&it: &Ordeal| workers > 1 + usize::from(needs_a_third(it)) || it == Ordeal::End;
        let ordeal = env.rng.pick(&Vec::from_iter(Ordeal::ALL.into_iter().filter(is_possible)));
        let ordeal = ordeal.expect("any job can end");
        let most = if ordeal.strikes_one() || env.rng.percent(50) { 1 } else { (workers - 1) / 2 };
        let victims = (0..env.rng.within(1..=most.max(1))).map(|_| env.rng.within(0..=workers - 1));
        let mut victims = BTreeSet::from_iter(victims);
        let first = *victims.first().expect("there is one");
        let other = (first + env.rng.within(1..=workers.max(2) - 1)) % workers;
        let (has_store, one_way) = (env.rng.percent(50), env.rng.percent(30));
        let side = victims.iter().copied().chain(has_store.then_some(STORE)).collect();
        let short = patience - env.rng.any_scale_up_to(patience);
        let silence = patience + 2 * timing.heartbeat_timeout + VERDICT_BOUND;
        let step = 2 * super::bound::step_bound(workers + 8, &env.scenario);
        note!(env, "AN ORDEAL: {ordeal:?} at hosts {victims:?}");
        *env.stats.ordeals.entry(ordeal).or_default() += 1;
        env.checker.losses.disturbed_for =
            if ordeal.outlasts_patience() { FOREVER } else { Duration::ZERO };

        let spell = short.saturating_sub(2 * timing.heartbeat_timeout);
        let respite = now + spell..now + spell + silence + step;
        let (lasts, bound) = match ordeal {
            Ordeal::Aftermath => unreachable!("it is not drawn"),
            Ordeal::ShortPause | Ordeal::LongPause => {
                let lasts = if ordeal == Ordeal::ShortPause { short } else { silence };
                victims.iter().for_each(|&host| env.hosts[host].paused = now..now + lasts);
                (lasts, if ordeal == Ordeal::ShortPause { HEALING_BOUND } else { VERDICT_BOUND })
            }
            Ordeal::ShortCut => {
                self.isolate(side, now..now + short, one_way);
                (short, HEALING_BOUND)
            }
            Ordeal::ShortPartition => {
                env.scenario.refuses = env.scenario.ever_refuses;
                let neighbours = self.neighbours_of(first);
                let other = neighbours[other % neighbours.len()];
                self.partition_pair(first, other, now..now + short, one_way);
                (short, HEALING_BOUND)
            }
            Ordeal::Resets | Ordeal::Relapse => {
                env.damaged.insert(first);
                let last_began = if ordeal == Ordeal::Relapse { respite.end } else { now };
                (last_began + spell - now, HEALING_BOUND)
            }
            Ordeal::Busy | Ordeal::Hang => {
                let is_busy = ordeal == Ordeal::Busy;
                let lasts = if is_busy {
                    timing.step_timeout * 9 / 10 - env.scenario.compute
                } else {
                    FOREVER
                };
                victims.iter().for_each(|&host| self.hang(host, now + lasts));
                if is_busy {
                    (lasts, HEALING_BOUND)
                } else {
                    (timing.step_timeout, step + VERDICT_BOUND)
                }
            }
            Ordeal::Death => {
                victims.iter().for_each(|&host| self.kill(host));
                (Duration::ZERO, if victims.len() == 1 { DEATH_BOUND } else { VERDICT_BOUND })
            }
            Ordeal::DeathWithStore => {
                env.store.down_until = now + FOREVER;
                self.kill(first);
                (Duration::ZERO, VERDICT_BOUND)
            }
            Ordeal::Vanishing => {
                self.isolate(victims.clone(), now..now + FOREVER, false);
                victims.iter().for_each(|&host| self.kill(host));
                (Duration::ZERO, silence)
            }
            // A few that have the store to themselves cannot tell a cut from the others' vanishing.
            Ordeal::LongCut if has_store => {
                let rest = (0..workers).filter(|host| !victims.contains(host));
                let (from, to) = (Side::Only(victims.clone()), Side::Only(rest.collect()));
                env.network.cut(Partitioned { from, to, during: now..now + FOREVER }, false);
                (Duration::ZERO, silence)
            }
            Ordeal::LongCut => {
                self.isolate(victims.clone(), now..now + FOREVER, false);
                (Duration::ZERO, silence)
            }
            Ordeal::BadCard | Ordeal::NoDials => {
                let struck =
                    if ordeal == Ordeal::BadCard { &mut env.damaged } else { &mut env.cannot_dial };
                struck.insert(first);
                victims.extend(self.neighbours_of(first));
                (patience, HEALING_BOUND)
            }
            Ordeal::EarlyClose => {
                self.tell(first, Input::Order(Order::CloseAfterStep));
                (Duration::ZERO, 2 * step + VERDICT_BOUND)
            }
            Ordeal::End => {
                let rounds = self.processes.values().map(|it| it.consensus().position().round);
                let pause = now + env.rng.up_to(step);
                let saves_for = env.rng.up_to(3 * timing.step_timeout);
                env.ending = rounds.max().map(|latest| (latest + 2, first, saves_for));
                match env.rng.percent(50) {
                    true => env.hosts[other].paused = pause..pause + short / 2,
                    false => self.isolate([other].into(), pause..pause + short / 2, one_way),
                }
                (saves_for + short, HEALING_BOUND)
            }
        };
        let until = now + lasts;
        Trial { ordeal, victims, until, deadline: until + bound, respite, step: self.next_step() }
    }

    fn neighbours_of(&self, host: usize) -> Vec<usize> {
        let neighbours = self.processes[&host].consensus().neighbours();
        neighbours.map(|peer| crate::env::host_of(peer.incarnation)).collect()
    }

    fn check_verdicts(&self, Trial { ordeal, victims, .. }: &Trial) {
        let losses = &self.env.checker.losses;
        let causes: &[Cause] = match ordeal {
            Ordeal::Death | Ordeal::DeathWithStore => &[Cause::Died],
            Ordeal::Hang => &[Cause::Idle, Cause::Late],
            Ordeal::BadCard | Ordeal::NoDials => &[Cause::Partitioned],
            Ordeal::EarlyClose => &[Cause::Closed],
            Ordeal::End => {
                let have_closed = losses.closed.len() == self.env.scenario.quorum.workers;
                return promise!(
                    "patience",
                    have_closed && losses.told.is_empty(),
                    "{:?}",
                    losses.told
                );
            }
            _ => &[Cause::Silent],
        };
        let is_victim = |name: Name| victims.contains(&name.0);
        let untold = losses.died.union(&losses.closed).find(|&&name| !is_victim(name));
        promise!("one culprit", untold.is_none(), "{untold:?} was told nothing of {ordeal:?}");
        let first = losses.told.values().next().expect("not all are victims");
        let is_true = causes.contains(&first.cause)
            && first.workers.iter().all(|name| is_victim(Name::parse(name)));
        let is_shared = losses.told.values().all(|loss| loss == first);
        promise!(
            "one culprit",
            is_true && is_shared,
            "{ordeal:?} at {victims:?}: {:?}",
            losses.told
        );
    }
}
