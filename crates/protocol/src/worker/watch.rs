//! Tells the log what goes on, and lists the residuals that are written off.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::output::{Level, Outbox, Output};
use crate::consensus::Consensus;
use crate::decide::Proposal;
use crate::names::some_of;
use crate::numbering::Numbering;
use crate::skipping::Role;
use crate::view::{Incarnation, Reason, View, WriteOff};

/// A wait that goes on is logged again this often.
const REMIND_EVERY: Duration = Duration::from_secs(10);
const WARN_OF_LATENESS_EVERY: Duration = Duration::from_secs(60);
const ADVERTISE_EVERY: Duration = Duration::from_secs(5);
const WRITE_OFFS_KEPT: usize = 4096;
/// In a larger ring, only its first members and those outside it warn of an eviction.
const MOST_THAT_ALL_WARN: usize = 32;
const FIRST_THAT_WARN: usize = 2;
const MOST_WRITE_OFFS_LOGGED: usize = 4;
pub(super) const DROPPED: &str = "a damaged or unwanted part of it was dropped";

#[derive(Default)]
pub(super) struct Watch {
    pub write_offs: VecDeque<WriteOff>,
    pub numbering: Numbering,
    last_ring: Option<u32>,
    /// The damage that we have listed, and no view has yet, by worker and step.
    damaged: BTreeSet<(String, u64)>,
    absent_since: BTreeMap<Incarnation, Duration>,
    /// The first member, which alone hears who is returning, and since when it has been.
    first: Option<(Incarnation, Duration)>,
    complained: Option<Duration>,
    told_of_replay: Option<Duration>,
    warned_of_lateness: Option<Duration>,
    advertised: Option<Duration>,
    warned_of_schedule: bool,
}

fn is_due(last: &mut Option<Duration>, every: Duration, now: Duration) -> bool {
    let due = last.is_none_or(|at| now >= at + every);
    if due {
        *last = Some(now);
    }
    due
}

impl Watch {
    /// The store has lost the view.
    pub fn advertise(&mut self, outbox: &mut Outbox, now: Duration) {
        if is_due(&mut self.advertised, ADVERTISE_EVERY, now) {
            outbox.push(Output::Advertise);
        }
    }

    /// `has_begun`: the caller has begun to hand in a gradient.
    pub fn complain(
        &mut self,
        consensus: &Consensus,
        has_begun: bool,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        let (step, awaited) = (self.numbering.of(consensus.position().step), consensus.awaited());
        let silent = consensus.silent();
        let complaint = match consensus.blocked() {
            // At the end of a job the others close while we may still be busy, and that is no
            // trouble.
            Some(_) if !has_begun => return,
            None if silent.is_empty() && awaited.is_empty() => return self.complained = None,
            _ if !is_due(&mut self.complained, REMIND_EVERY, now) => return,
            Some(blocked) => format!("step {step} cannot go on: {blocked}"),
            None if !silent.is_empty() => {
                format!("step {step} is waiting for {}, which has gone silent", some_of(&silent))
            }
            None => format!("step {step} is waiting for the gradient of {}", some_of(&awaited)),
        };
        outbox.say(Level::Warning, complaint);
    }

    /// `goal` is the step that replay is to bring us to, if it can.
    pub fn tell_of_replay(
        &mut self,
        step: u64,
        goal: Option<u64>,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        let Some(goal) = goal.filter(|&goal| step < goal) else {
            return self.told_of_replay = Some(now);
        };
        if is_due(&mut self.told_of_replay, REMIND_EVERY, now) {
            outbox.say(Level::Info, format!("catching up: {} steps behind", goal - step));
        }
    }

    /// We have just been skipped.
    pub fn warn_if_always_late(
        &mut self,
        consensus: &Consensus,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        if let Some((delay, rounds @ 1..)) = consensus.slowness()
            && is_due(&mut self.warned_of_lateness, WARN_OF_LATENESS_EVERY, now)
        {
            let line = format!(
                "this worker keeps being skipped, as its gradients come {:.1} s after the others', \
                 and the ring next waits for it in {rounds} steps; look at its data loader and \
                 accelerator, or set straggler_wait=inf if its data must count in every step",
                delay.as_secs_f32()
            );
            outbox.say(Level::Warning, line);
        } else if consensus.insists()
            && consensus.role() != Role::Abstains
            && is_due(&mut self.warned_of_lateness, WARN_OF_LATENESS_EVERY, now)
        {
            let line = format!(
                "this worker keeps being skipped for being late, so step {} waits for it; look at \
                 its data loader and accelerator, and apply ring.catch_up() before each gradient",
                self.numbering.of(consensus.position().step)
            );
            outbox.say(Level::Warning, line);
        }
    }

    pub fn note_return(&mut self, absentee: Incarnation, now: Duration) {
        self.absent_since.insert(absentee, now);
    }

    pub fn write_off_the_long_absent(
        &self,
        consensus: &mut Consensus,
        after: Duration,
        now: Duration,
    ) {
        if self.first.is_some_and(|(_, since)| now - since < after / 2) {
            return;
        }
        for (&of, _) in self.absent_since.iter().filter(|&(_, &since)| now - since >= after) {
            consensus.propose(Proposal::WriteOff { of });
        }
    }

    /// Logs and lists a loss that no view announces.
    pub fn write_off(&mut self, lost: WriteOff, why: &str, outbox: &mut Outbox) {
        let WriteOff { worker, norm, .. } = &lost;
        let owner = if worker == WriteOff::EVERYONE { "all workers" } else { worker };
        let size = if norm.is_nan() { String::new() } else { format!(", of norm {norm:.3e},") };
        outbox.say(Level::Warning, format!("the residual of {owner}{size} is written off: {why}"));
        self.write_offs.push_back(lost);
    }

    /// A view will tell those that were away, but may come many steps later.
    pub fn list_damage(
        &mut self,
        worker: String,
        (step, ring): (u64, u32),
        why: &str,
        outbox: &mut Outbox,
    ) {
        self.damaged.insert((worker.clone(), step));
        let lost = WriteOff { worker, norm: f64::NAN, step, ring };
        self.write_off(lost, why, outbox);
    }

    /// For when no view can be expected to announce it.
    pub fn list_unannounced_damage(&mut self, consensus: &Consensus, outbox: &mut Outbox) {
        let (step, ring) = (consensus.position().step, consensus.view().ring.number);
        for worker in consensus.unannounced_damage() {
            if !self.damaged.iter().any(|(listed, _)| *listed == worker) {
                self.list_damage(worker, (step, ring), DROPPED, outbox);
            }
        }
    }

    /// Notes a new view, and logs what is new in it.
    /// `warning` is about its schedule.
    pub fn enter_ring(
        &mut self,
        view: &View,
        rank: Option<usize>,
        warning: Option<&str>,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        let last = self.last_ring.replace(view.ring.number);
        let first = view.members[0].worker.incarnation;
        self.first = self.first.filter(|&(known, _)| known == first).or(Some((first, now)));
        let mut since = std::mem::take(&mut self.absent_since);
        let mut evicted = Vec::<(Reason, Vec<&str>)>::new();
        for absentee in &view.absent {
            let (worker, reason) = (&absentee.worker, absentee.reason);
            let known = since.remove(&worker.incarnation);
            // It may have been a member in a view that we have missed.
            let unbroken = known.filter(|_| last == Some(view.ring.number - 1));
            self.absent_since.insert(worker.incarnation, unbroken.unwrap_or(now));
            match evicted.iter_mut().find(|(same, _)| *same == reason) {
                _ if known.is_some() => {}
                Some((_, names)) => names.push(&worker.name),
                None => evicted.push((reason, vec![&worker.name])),
            }
        }
        let (number, members) = (view.ring.number, view.members.len());
        let step = self.numbering.of_start(view.start.step);
        // In its first ring, a worker has yet to learn which step its model resumes at.
        let is_known = last.is_some() && self.numbering.is_known();
        let since = if is_known { format!(" from step {step}") } else { String::new() };
        outbox.say(Level::Info, format!("ring {number} has {members} members{since}"));
        let warns = members <= MOST_THAT_ALL_WARN || rank.is_none_or(|it| it < FIRST_THAT_WARN);
        let level = if warns { Level::Warning } else { Level::Info };
        for (reason, names) in evicted.into_iter().filter(|_| last.is_some()) {
            let names = some_of(&names);
            match reason {
                Reason::Left => outbox.say(
                    Level::Info,
                    format!("the ring goes on without {names}{since}, and inherits what they owe"),
                ),
                Reason::Closed => {
                    outbox.say(
                        Level::Info,
                        format!("the ring goes on without {names}{since}: {reason}"),
                    );
                }
                _ => outbox.say(level, format!("{names} evicted{since}: {reason}")),
            }
        }

        let slow =
            view.members.iter().filter(|member| member.slow).map(|member| &member.worker.name);
        if let slow @ [_, ..] = &Vec::from_iter(slow)[..] {
            let line = "its link is slow, but min_workers needs it, so it stays and relays nothing";
            outbox.say(Level::Warning, format!("{} holds the ring up: {line}", some_of(slow)));
        }

        let known_up_to = last.unwrap_or(0);
        let mut news = Vec::from_iter(view.write_offs.iter().filter(|it| it.ring > known_up_to));
        news.retain(|it| !(it.norm.is_nan() && self.damaged.remove(&(it.worker.clone(), it.step))));
        self.write_offs.extend(news.iter().copied().cloned());
        news.retain(|lost| last.is_some() || lost.ring == number);
        // A crowd that returns with empty disks would have each worker log a line for each other.
        let size = if news.len() > MOST_WRITE_OFFS_LOGGED { news.len() } else { 1 };
        for lost in news.chunk_by(|a, b| a.ring == b.ring).flat_map(|it| it.chunks(size)) {
            let when = match lost[0].ring {
                1 if lost.len() > 1 => {
                    "since an earlier run left them, and this is a new one".into()
                }
                1 => "since an earlier run left it, and this is a new one".to_owned(),
                _ if is_known => format!("at step {}", self.numbering.of_start(lost[0].step)),
                ring => format!("in ring {ring}"),
            };
            let names = some_of(&Vec::from_iter(lost.iter().map(|it| &it.worker)));
            let norm = lost.iter().map(|it| it.norm).fold(f64::NAN, f64::max);
            let what = match lost {
                [_] if norm.is_nan() => format!("the residual of {names}, of unknown norm, is"),
                _ if norm.is_nan() => format!("the residuals of {names}, of unknown norms, are"),
                [_] => format!("the residual of {names}, of norm {norm:.3e}, is"),
                _ => format!("the residuals of {names}, of norms up to {norm:.3e}, are"),
            };
            outbox.say(Level::Warning, format!("{what} written off {when}"));
        }
        self.write_offs.drain(..self.write_offs.len().saturating_sub(WRITE_OFFS_KEPT));

        if let Some(warning) = warning
            && !std::mem::replace(&mut self.warned_of_schedule, true)
        {
            outbox.say(Level::Warning, warning);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decide::bootstrap;
    use crate::decide::tests::candidate;
    use crate::numbering::Mark;
    use crate::quorum::Quorum;
    use crate::view::Absentee;
    use crate::view::Member;

    #[test]
    fn an_absence_is_timed_afresh_after_a_missed_view() {
        let founders = [candidate("a", 0, &[]).worker.into()];
        let mut view = bootstrap(&founders, Quorum::at_least(1, 1), 1);
        let (worker, version) = (candidate("b", 1, &[]).worker, view.members[0].version);
        let (ended, reason) = (view.start, Reason::Silent);
        view.absent.push(Absentee {
            worker,
            version,
            gone: Default::default(),
            ended,
            reason,
            norm: 1.0,
        });
        let mut watch = Watch::default();
        let since = [2, 3, 5].map(|number| {
            view.ring.number = number;
            let now = Duration::from_secs(number.into());
            watch.enter_ring(&view, None, None, &mut Outbox::default(), now);
            watch.absent_since[&Incarnation(1)].as_secs()
        });
        assert_eq!(since, [2, 2, 5]);
    }

    #[test]
    fn many_write_offs_in_one_view_are_all_listed_and_logged_in_one_line() {
        let mut view = crate::history::tests::ring(1);
        let lost =
            |id: u32| WriteOff { worker: format!("w{id}"), norm: id.into(), step: 3, ring: 2 };
        (view.ring.number, view.write_offs) = (2, (1..=400).map(lost).collect());
        let (mut watch, mut outbox) = (Watch::default(), Outbox::default());
        watch.enter_ring(&view, Some(0), None, &mut outbox, Duration::ZERO);
        let warnings = std::iter::from_fn(|| outbox.pop()).filter_map(|output| match output {
            Output::Log(Level::Warning, line) => Some(line),
            _ => None,
        });
        let [line] = &Vec::from_iter(warnings)[..] else { panic!("not one line") };
        assert!(line.contains("392 more, of norms up to 4.000e2, are written off"), "{line}");
        assert_eq!(watch.write_offs.len(), 400);
    }

    /// How many of a ring's members warn that its last has died.
    fn warnings_of_a_death(workers: u64) -> usize {
        let founder = |id| candidate(&format!("w{id}"), id, &[]).worker.into();
        let founders = Vec::from_iter((0..workers).map(founder));
        let first = bootstrap(&founders, Quorum::majority_of(founders.len()), 1);
        let mut next = first.clone();
        let Member { worker, version, gone, .. } = next.members.pop().expect("it has members");
        let (ended, reason) = (next.start, Reason::Died);
        next.absent.push(Absentee { worker, version, gone, ended, reason, norm: 0.0 });
        next.ring.number += 1;
        let warns = |&rank: &usize| {
            let (mut watch, mut outbox) = (Watch::default(), Outbox::default());
            for view in [&first, &next] {
                watch.enter_ring(view, Some(rank), None, &mut outbox, Duration::ZERO);
            }
            std::iter::from_fn(|| outbox.pop())
                .any(|it| matches!(it, Output::Log(Level::Warning, _)))
        };
        (0..next.members.len()).filter(warns).count()
    }

    #[test]
    fn all_of_a_small_ring_warn_of_an_eviction_and_two_of_a_large_one() {
        assert_eq!([8, 100].map(warnings_of_a_death), [7, 2]);
    }

    #[test]
    fn a_joiner_names_no_step_until_it_knows_the_models() {
        let founders = [candidate("a", 0, &[]).worker.into()];
        let mut view = bootstrap(&founders, Quorum::at_least(1, 1), 1);
        view.start.step = 95;
        let mut watch = Watch::default();
        watch.enter_ring(&view, None, None, &mut Outbox::default(), Duration::ZERO);
        let mut evict = |watch: &mut Watch, worker| {
            let (version, ended, reason) = (view.members[0].version, view.start, Reason::Silent);
            view.absent.push(Absentee {
                worker,
                version,
                gone: Default::default(),
                ended,
                reason,
                norm: 1.0,
            });
            view.ring.number += 1;
            let mut outbox = Outbox::default();
            watch.enter_ring(&view, None, None, &mut outbox, Duration::ZERO);
            let lines = std::iter::from_fn(|| outbox.pop()).filter_map(|output| match output {
                Output::Log(_, line) => Some(line),
                _ => None,
            });
            Vec::from_iter(lines).join("\n")
        };

        let log = evict(&mut watch, candidate("b", 1, &[]).worker);
        assert!(log.contains("b evicted: ") && !log.contains("95"), "{log}");
        watch.numbering.tell(Mark { ring_step: 95, model_step: 41, ..Mark::default() });
        let log = evict(&mut watch, candidate("c", 2, &[]).worker);
        assert!(log.contains("c evicted from step 41: "), "{log}");
    }
}
