//! The operator of a fleet, who shrinks the job, and says which of its workers are dead.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::{Incarnation, Peer, say_gone};

use super::World;
use crate::agenda::Event;
use crate::env::host_of;
use crate::harm::Harm;
use crate::network::STORE;
use crate::store::{Call, Operation};
use crate::trace::note;

/// It runs on no host.
const OPERATOR: Incarnation = Incarnation(u64::MAX);
const LONGEST_DELAY: Duration = Duration::from_secs(2);

impl World {
    /// Some hosts are drained at once, which may be all but one.
    pub(super) fn shrink(&mut self, during: Range<Duration>) {
        for host in self.all_but_some() {
            self.env.hosts[host].retired = true;
            self.inflict(Harm::Leave, host, during.clone());
        }
    }

    /// Some hosts lose power, and most of the time they stay down.
    pub(super) fn lose_a_hall(&mut self, during: Range<Duration>) {
        let (hall, stays_down) = (self.all_but_some(), self.env.rng.percent(70));
        self.isolate(hall.clone(), during, false);
        for host in hall {
            self.env.hosts[host].retired |= stays_down;
            self.kill(host);
        }
    }

    /// Some hosts are cut off from the rest, and perhaps from the store. They are taken for dead.
    pub(super) fn misjudge_a_hall(&mut self, during: Range<Duration>) {
        let hall = self.all_but_some();
        let store = self.env.rng.percent(20).then_some(STORE);
        self.isolate(hall.iter().copied().chain(store).collect(), during, false);
        self.say_hosts_are_gone(&hall);
    }

    pub(super) fn say_the_dead_are_gone(&mut self) {
        let alive = BTreeSet::from_iter(self.processes.values().map(|process| process.id()));
        self.say_gone(|worker| !alive.contains(&worker.incarnation), LONGEST_DELAY);
    }

    pub(super) fn say_hosts_are_gone(&mut self, hosts: &BTreeSet<usize>) {
        let delay = self.env.scenario.latency;
        self.say_gone(|worker| hosts.contains(&host_of(worker.incarnation)), delay);
    }

    /// Reads the store now, and swaps the word in up to so much later.
    fn say_gone(&mut self, is_gone: impl Fn(&Peer) -> bool, delay: Duration) {
        let env = &mut self.env;
        if env.now() < env.store.down_until {
            return;
        }
        let stored = env.store.read(env.now(), &mut env.rng);
        match say_gone(&stored, is_gone) {
            Ok(view) if stored.view.as_deref().is_some_and(|it| it.said_gone == view.said_gone) => {
            }
            Ok(view) => {
                note!(env, "      the operator names {:?}", view.said_gone);
                env.has_false_word |= view.said_gone.iter().any(|&it| env.is_alive(it));
                let operation = Operation::Say { version: stored.version, view: Arc::new(view) };
                let (call, delay) =
                    (Call { operation, abandoned: true }, env.rng.any_scale_up_to(delay));
                env.agenda.after(delay, Event::Store(OPERATOR, call));
                self.disturb_until(self.env.now() + delay);
            }
            Err(why) => {
                note!(env, "      the operator is refused: {why:?}");
                env.stats.refused_words += 1;
            }
        }
    }

    fn all_but_some(&mut self) -> BTreeSet<usize> {
        let env = &mut self.env;
        let (spared, share) =
            (env.rng.within(0..=env.hosts.len() - 1), env.rng.one_of([30, 60, 90]));
        let hosts = (0..env.hosts.len()).filter(|&host| host != spared && env.rng.percent(share));
        let hosts = hosts.collect();
        note!(env, "      hosts {hosts:?}");
        hosts
    }
}
