//! The passing of time: the protocol's timers, silent links, and telling the log what goes on.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ringsum_protocol::{Incarnation, Proposal, Reason, View};

use super::{Node, State};
use crate::engine::Run;
use crate::log::{Level, some_of};

/// A wait that goes on is logged again this often.
const REMIND_EVERY: Duration = Duration::from_secs(10);
const ADVERTISE_EVERY: Duration = Duration::from_secs(5);
const WRITE_OFFS_KEPT: usize = 4096;

#[derive(Default)]
pub struct Watch {
    last_view: Option<Arc<View>>,
    absent_since: HashMap<Incarnation, Instant>,
    stopped_since: Option<Duration>,
    complained: Option<Instant>,
    told_of_replay: Option<Instant>,
    advertised: Option<Instant>,
    warned_of_schedule: bool,
}

impl Watch {
    pub fn stopped_for(&mut self, now: Duration) -> Duration {
        now - *self.stopped_since.get_or_insert(now)
    }

    /// Whether to tell a store that has lost the view, once more, where newcomers can find us.
    pub fn should_advertise(&mut self) -> bool {
        is_due(&mut self.advertised, ADVERTISE_EVERY)
    }
}

fn is_due(last: &mut Option<Instant>, every: Duration) -> bool {
    let due = last.is_none_or(|at| at.elapsed() >= every);
    if due {
        *last = Some(Instant::now());
    }
    due
}

impl Node {
    pub(super) async fn keep_time(&self) {
        loop {
            let (interval, stopped) = self.update(|state, now| {
                if now >= state.worker.next_look() {
                    let is_flushing = state.run.as_ref().is_some_and(Run::is_flush);
                    state.worker.look(&state.links.samples(is_flushing), now);
                }
                self.complain(state);
                self.tell_of_replay(state);
                self.write_off_the_long_absent(state);
                (
                    state.worker.tick_interval().min(state.worker.next_look().saturating_sub(now)),
                    state.worker.is_stopped(),
                )
            });
            tokio::select! {
                () = tokio::time::sleep(interval) => {}
                () = self.hurry.notified(), if !stopped => {}
            }
        }
    }

    fn complain(&self, state: &mut State) {
        let (step, awaited) = (state.worker.position().step, state.worker.awaited());
        let silent = state.worker.silent();
        let complaint = match state.worker.blocked() {
            // At the end of a job the others close while we may still be busy, and that is no
            // trouble.
            Some(_) if state.submission.is_none() => return,
            Some(blocked) => format!("step {step} cannot go on: {blocked}"),
            None if !silent.is_empty() => {
                format!("step {step} is waiting for {}, which has gone silent", some_of(&silent))
            }
            None if awaited.is_empty() => return state.watch.complained = None,
            None => format!("step {step} is waiting for the gradient of {}", some_of(&awaited)),
        };
        if is_due(&mut state.watch.complained, REMIND_EVERY) {
            self.say(Level::Warning, complaint);
        }
    }

    fn tell_of_replay(&self, state: &mut State) {
        let (step, goal) = (state.worker.position().step, state.catch_up.target().step);
        if step >= goal || state.catch_up.needs_snapshot() {
            return state.watch.told_of_replay = Some(Instant::now());
        }
        if is_due(&mut state.watch.told_of_replay, REMIND_EVERY) {
            self.say(Level::Info, format!("catching up: at step {step}, and the ring at {goal}"));
        }
    }

    fn write_off_the_long_absent(&self, state: &mut State) {
        // A collective may be waiting for one, and would take it for gone.
        if state.worker.rank() != Some(0) || state.collectives.machine.is_active() {
            return;
        }
        for (&of, since) in &state.watch.absent_since {
            if since.elapsed() >= self.config.write_off_after {
                state.worker.propose(Proposal::WriteOff { of });
            }
        }
    }

    /// Notes a new view, and logs what is new in it.
    pub(super) fn announce_ring(&self, state: &mut State, view: &Arc<View>) {
        let watch = &mut state.watch;
        let last = watch.last_view.replace(view.clone());
        watch.stopped_since = None;

        let mut since = std::mem::take(&mut watch.absent_since);
        let mut evicted = Vec::<(Reason, Vec<&str>)>::new();
        for absentee in &view.absent {
            let (worker, reason) = (&absentee.worker, absentee.reason);
            let known = since.remove(&worker.incarnation);
            watch.absent_since.insert(worker.incarnation, known.unwrap_or_else(Instant::now));
            match evicted.iter_mut().find(|(same, _)| *same == reason) {
                _ if known.is_some() => {}
                Some((_, names)) => names.push(&worker.name),
                None => evicted.push((reason, vec![&worker.name])),
            }
        }
        let (number, members, step) = (view.ring.number, view.members.len(), view.start.step);
        self.say(Level::Info, format!("ring {number} has {members} members from step {step}"));
        for (reason, names) in evicted.into_iter().filter(|_| last.is_some()) {
            self.say(
                Level::Warning,
                format!("{} evicted from step {step}: {reason}", some_of(&names)),
            );
        }

        let slow =
            view.members.iter().filter(|member| member.slow).map(|member| &member.worker.name);
        if let slow @ [_, ..] = &Vec::from_iter(slow)[..] {
            let line = "its link is slow, but min_workers needs it, so it stays and relays nothing";
            self.say(Level::Warning, format!("{} holds the ring up: {line}", some_of(slow)));
        }

        let known_up_to = last.as_ref().map_or(0, |last| last.ring.number);
        for lost in view.write_offs.iter().filter(|lost| lost.ring > known_up_to) {
            if last.is_some() || lost.ring == number {
                let (worker, norm, step) = (&lost.worker, lost.norm, lost.step);
                let when = match lost.ring {
                    1 => "since an earlier run left it, and this is a new one".to_owned(),
                    _ => format!("at step {step}"),
                };
                let line =
                    format!("the residual of {worker}, of norm {norm:.3e}, is written off {when}");
                self.say(Level::Warning, line);
            }
            state.write_offs.push_back(lost.clone());
        }
        state.write_offs.drain(..state.write_offs.len().saturating_sub(WRITE_OFFS_KEPT));

        if let Some(warning) = state.routing.as_ref().and_then(|routing| routing.warning.clone())
            && !std::mem::replace(&mut watch.warned_of_schedule, true)
        {
            self.say(Level::Warning, warning);
        }
    }
}
