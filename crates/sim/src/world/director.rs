//! Follows a [`Script`], in place of the nemesis.

use std::collections::VecDeque;
use std::time::Duration;

use ringsum_protocol::lockstep::Cause;
use ringsum_protocol::{Fault, Reason};

use super::World;
use crate::agenda::{Event, Input, Order};
use crate::checker::promise;
use crate::env::host_of;
use crate::harm::Harm;
use crate::network::{Partitioned, STORE, Side};
use crate::script::{Deed, Hosts, Line, Script, State};
use crate::stats::Spent;
use crate::store::Backup;
use crate::trace::note;

/// How long a run is given to reach a mark.
const PATIENCE: Duration = Duration::from_secs(10);

/// In waits for a core.
const OVERLOAD_IS_FORGOTTEN_IN: u32 = 30;

#[derive(Default)]
pub struct Director {
    lines: VecDeque<(String, Line)>,
    /// When the script came to its present line, and the first step that had not begun by then.
    since: Duration,
    next_step: u64,
    wiped: Backup,
}

impl Director {
    pub fn new(script: &Script) -> Self {
        Self { lines: script.lines.iter().cloned().collect(), ..Self::default() }
    }

    pub fn is_at_work(&self) -> bool {
        !self.lines.is_empty()
    }
}

impl World {
    /// Goes as far as it can, after an event that may `just` have put a host in a passing state.
    pub(super) fn follow_script(&mut self, just: Option<(usize, State)>) {
        while let Some((text, line)) = self.director.lines.front().cloned() {
            let waited = self.env.now() - self.director.since;
            let holds = |who: &Hosts, state| who.iter().all(|&host| self.is(host, state, just));
            match line {
                Line::Wait(time) if waited < time => return,
                Line::Await(who, state) if !holds(&who, state) => {
                    if waited < PATIENCE {
                        return;
                    }
                    self.env.stats.missed_marks.insert(text, 1);
                    self.director.lines.clear();
                }
                Line::Within(time, who, state) if !holds(&who, state) => {
                    return promise!("script", waited < time, "{text}\n{}", self.describe());
                }
                Line::For(time, who, state) if waited < time => {
                    return promise!("script", holds(&who, state), "{text}\n{}", self.describe());
                }
                _ => {
                    note!(self.env, "SCRIPT {text}");
                    self.act_out(line);
                    self.director.lines.pop_front();
                }
            }
            (self.director.since, self.director.next_step) = (self.env.now(), self.next_step());
            if !self.director.is_at_work() {
                self.env.network.heal();
                self.env.damaged.clear();
                let crawls = self.env.hosts.iter_mut().filter_map(|host| host.crawl.take());
                let longest = crawls.max().unwrap_or_default();
                self.disturb_until(self.env.now() + longest * OVERLOAD_IS_FORGOTTEN_IN);
                // A connection that lost a message may take this long to break.
                self.disturb_until(self.env.now() + self.env.scenario.timing.heartbeat_timeout);
            }
        }
    }

    fn is(&self, host: usize, state: State, just: Option<(usize, State)>) -> bool {
        if let (STORE, State::InRing(number)) = (host, state) {
            return self.env.store.ring().is_some_and(|ring| ring.number == number);
        }
        let name = self.env.hosts[host].name;
        let members = &self.env.checker.newest_view().members;
        let is_member = members.iter().any(|member| member.worker.name == format!("{name:?}"));
        let worker = self.processes.get(&host).map(|process| process.consensus());
        let is_behind = worker
            .filter(|worker| worker.rank().is_some())
            .map(|worker| worker.position().round < worker.view().start.round);
        match state {
            State::Dead => worker.is_none(),
            State::Member => is_member,
            State::Evicted => !is_member,
            State::InRing(number) => worker.is_some_and(|w| w.view().ring.number >= number),
            State::Needs(least) => worker.is_some_and(|w| w.view().quorum.min_workers == least),
            State::Behind => is_behind == Some(true),
            State::CaughtUp => is_behind == Some(false),
            State::InDoubt => worker.is_some_and(|worker| worker.in_doubt()),
            State::Faulty => worker.is_some_and(|worker| worker.is_faulty()),
            State::Overdue => self.processes.get(&host).is_some_and(|process| {
                process.consensus().insists() && process.worker.unseen().count() > 1
            }),
            State::Stopped => worker.is_some_and(|worker| worker.is_stopped()),
            State::Acknowledges => worker.is_some_and(|worker| worker.successor().is_some()),
            State::Served | State::Votes => just == Some((host, state)),
            State::Steady => self.processes.get(&host).is_none_or(|it| it.copies_tried.len() < 2),
            State::Fetches => self.processes.get(&host).is_some_and(|it| it.has_asked_for_a_chunk),
            State::ToldOfAClose => {
                self.env.checker.losses.told.get(&name).is_some_and(|it| it.cause == Cause::Closed)
            }
            State::WillOwe => {
                self.processes.get(&host).is_some_and(|it| it.worker.seen().is_owed_round())
            }
            State::LetGo => {
                let absentee = self.env.checker.newest_view().absentee(&format!("{name:?}"));
                !is_member && absentee.is_none_or(|it| it.reason == Reason::Left)
            }
            State::WillLoad => self
                .processes
                .get(&host)
                .is_some_and(|it| self.env.loads.contains(&it.worker.seen().round)),
            State::Owes => self.processes.get(&host).is_some_and(|it| it.worker.owed().is_some()),
            State::Cleared => self.env.checker.cleared.iter().any(|&it| host_of(it) == host),
            State::Counts => self.env.checker.has_counted_since(name, self.director.next_step),
        }
    }

    fn act_out(&mut self, line: Line) {
        let now = self.env.now();
        match line {
            Line::Each(deed, hosts) => hosts.into_iter().for_each(|host| self.do_to(host, deed)),
            Line::Rollback => self.inflict(Harm::Rollback, 0, now..now),
            Line::Cut { from, to, one_way, lasts } => {
                self.count(Harm::Split);
                let during = now..now + lasts.unwrap_or(Duration::MAX / 4);
                let cut = Partitioned { from: Side::Only(from), to: Side::Only(to), during };
                self.env.network.cut(cut, one_way);
            }
            Line::Gone(hosts) => self.say_hosts_are_gone(&hosts),
            Line::Hire(count) => (0..count).for_each(|_| self.inflict(Harm::Newcomer, 0, now..now)),
            Line::Heal => self.env.network.heal(),
            Line::FillStore(time) => {
                self.count(Harm::StoreOutage);
                self.disturb_until(now + time);
                self.env.store.full_until = now + time;
            }
            Line::WipeStore => {
                self.count(Harm::StoreForgets);
                self.director.wiped = self.env.store.backups.last().cloned().unwrap_or_default();
                self.env.store.come_back_with(Backup::default(), self.env.now());
            }
            Line::RestoreStore => {
                self.count(Harm::OldStore);
                let backup = self.director.wiped.clone();
                backup.view.iter().for_each(|old| self.env.checker.lineage.bring_back(old.ring));
                self.env.store.come_back_with(backup, self.env.now());
            }
            Line::Meter => self.env.hosts.iter_mut().for_each(|h| h.spent = Some(Spent::default())),
            Line::Budget(budget) => {
                for (host, spent) in self.env.hosts.iter().map(|host| host.spent).enumerate() {
                    let spent = spent.expect("`meter` comes before `budget`");
                    self.env.stats.note_spent(spent);
                    promise!("budget", spent.is_within(budget), "w{host} is over it: {spent:?}");
                }
            }
            Line::Wait(_) | Line::Await(..) | Line::Within(..) | Line::For(..) => {}
        }
    }

    fn do_to(&mut self, host: usize, deed: Deed) {
        let now = self.env.now();
        match deed {
            Deed::Kill => {
                self.count(Harm::Crash);
                self.kill(host);
            }
            Deed::Start => self.env.agenda.after(Duration::ZERO, Event::Start(host)),
            Deed::Double => {
                self.count(Harm::Double);
                self.double(host);
            }
            Deed::Crash => self.inflict(Harm::Crash, host, now..now),
            Deed::CopyFiles => {
                self.env.hosts[host].copy = Some(self.env.hosts[host].file.holdings());
            }
            Deed::Pause(time) => {
                if let Some(crawl) = self.env.hosts[host].crawl.take() {
                    self.disturb_until(now + time + crawl * OVERLOAD_IS_FORGOTTEN_IN);
                    self.env.hosts[host].paused = now..now;
                }
                self.inflict(Harm::Pause, host, now..now + time);
            }
            Deed::Crawl(time) => {
                self.count(Harm::Pause);
                self.env.hosts[host].crawl = Some(time);
            }
            Deed::Slow(time) => _ = self.env.scenario.sickness.links.insert(host, now..now + time),
            Deed::Hang(time) => {
                self.count(Harm::Hang);
                self.disturb_until(now + time);
                self.tell(host, Input::Order(Order::Hang(now + time)));
            }
            Deed::Request(kind) => self.tell(host, Input::Order(Order::Request(kind))),
            Deed::Leave => self.inflict(Harm::Leave, host, now..now),
            Deed::Signal => {
                self.do_to(host, Deed::Leave);
                self.tell(host, Input::Order(Order::Signal));
            }
            Deed::Close => {
                self.count(Harm::Close);
                self.tell(host, Input::Order(Order::CloseAfterStep));
            }
            Deed::Interrupt => {
                self.count(Harm::Withdraw);
                self.tell(host, Input::Order(Order::TakeBack));
            }
            Deed::Repeat => {
                self.count(Harm::Withdraw);
                self.tell(host, Input::Order(Order::Repeat));
            }
            Deed::Discard => self.tell(host, Input::Order(Order::Discard)),
            Deed::Rush => self.tell(host, Input::Order(Order::Rush)),
            Deed::Diverge => self.inflict(Harm::Diverge, host, now..now),
            Deed::Poison => {
                self.count(Harm::BadGradient);
                self.tell(host, Input::Order(Order::Poison));
            }
            Deed::Corrupt => self.env.hosts[host].corrupts_history = true,
            Deed::Damage => {
                self.count(Harm::Storm);
                self.env.damaged.insert(host);
            }
            Deed::Rot(overflows) => {
                self.count(Harm::Rot);
                self.tell(host, Input::Order(Order::Rot(overflows)));
            }
            Deed::Stall(work) => {
                self.count(Harm::Hang);
                self.processes
                    .get_mut(&host)
                    .into_iter()
                    .for_each(|it| it.threads.will_stick = Some(work));
            }
            Deed::WriteOff => self.inflict(Harm::WriteOff, host, now..now),
            Deed::Suspect => {
                self.count(Harm::FalseSuspicion);
                let Some(suspect) = self.env.hosts[host].running else { return };
                for other in (0..self.env.hosts.len()).filter(|&other| other != host) {
                    self.tell(other, Input::Suspect(suspect, Fault::Broken));
                }
            }
        }
    }
}
