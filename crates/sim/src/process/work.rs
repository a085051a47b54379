//! What a [`Process`] does on other threads, or its caller inside a call: at once, late or never.

use std::collections::BTreeMap;
use std::time::Duration;

use ringsum_protocol::{Call, Done, Performed, Settle, Settled, Task};

use super::Process;
use super::link::traffic;
use super::trainer::Purpose;
use crate::agenda::{Event, Input};
use crate::env::Env;
use crate::harm::Stuck;
use crate::toy::Toy;

pub enum Work {
    Settle(Settle),
    Settled(Settled),
    /// A job holds the backend from when it is taken, so only its return can be late.
    Done(Done),
    Task(Call, Purpose, Task<Toy>),
    Performed(Call, Purpose, Performed<Toy>),
}

#[derive(Default)]
pub struct Threads {
    late: BTreeMap<u64, Work>,
    /// The next work of this kind never ends.
    pub will_stick: Option<Stuck>,
    pub stuck: Option<Stuck>,
}

impl Threads {
    /// An interrupted caller is not let go while there are any, since they may yet count.
    pub fn has_jobs_out(&self) -> bool {
        self.stuck == Some(Stuck::Job) || self.late.values().any(|it| matches!(it, Work::Done(_)))
    }

    pub fn is_idle(&self) -> bool {
        self.late.is_empty() && self.will_stick.is_none() && self.stuck.is_none()
    }
}

impl Process {
    /// Carries out the outputs, and begins the work that is due.
    pub(super) fn follow_up(&mut self, env: &mut Env) {
        loop {
            self.carry_out(env);
            if let Some(settle) = self.worker.next_settlement() {
                // It waits for the backend, which a stuck job still holds.
                if self.threads.stuck == Some(Stuck::Job) || self.sticks(Stuck::Settlement, env) {
                    continue;
                }
                match env.lag() {
                    Some(lag) => self.put_off(Work::Settle(settle), lag, env),
                    None => self.worker.settled(settle.perform(&self.toy)),
                }
            } else if let Some(job) = self.worker.next_job() {
                if self.sticks(Stuck::Job, env) {
                    continue;
                }
                let done = job.perform(&self.toy.read(), &env.pool, &self.me.name);
                match env.lag() {
                    Some(lag) => self.put_off(Work::Done(done), lag, env),
                    None => self.worker.complete(done, |it| traffic(it, env), env.now()),
                }
            } else {
                return;
            }
            self.worker.advance(env.now());
        }
    }

    /// Whether this work, which is about to begin, never ends.
    pub(super) fn sticks(&mut self, work: Stuck, env: &mut Env) -> bool {
        let sticks = self.threads.will_stick.take_if(|kind| *kind == work).is_some()
            && self.threads.stuck.is_none();
        if sticks {
            self.note(env, format_args!("is stuck in a {work:?}"));
            self.threads.stuck = Some(work);
            self.toy.read().is_held.set(work == Stuck::Job);
            *env.stats.stuck.entry(work).or_default() += 1;
            env.busy_until = env.busy_until.max(env.now() + env.scenario.longest_stuck());
        }
        sticks
    }

    pub(super) fn put_off(&mut self, work: Work, lag: Duration, env: &mut Env) {
        let id = env.new_gradient_id();
        self.threads.late.insert(id, work);
        env.stats.late_work += 1;
        env.busy_until = env.busy_until.max(env.now() + lag);
        env.agenda.after(lag, Event::Process(self.id(), Input::Worked(id)));
    }

    pub(super) fn take_up(&mut self, id: u64, env: &mut Env) {
        let now = env.now();
        let rest = match self.threads.late.remove(&id).expect("it was put off") {
            Work::Settle(settle) => Work::Settled(settle.perform(&self.toy)),
            Work::Task(call, purpose, task) => {
                Work::Performed(call, purpose, self.perform(task, env))
            }
            Work::Settled(settled) => return self.worker.settled(settled),
            Work::Done(done) => return self.worker.complete(done, |it| traffic(it, env), now),
            Work::Performed(mut call, purpose, performed) => {
                let turn = call.performed(&mut self.worker, performed, now);
                return self.take_turn(call, purpose, turn, env);
            }
        };
        let lag = env.lag().unwrap_or_default();
        self.put_off(rest, lag, env);
    }
}
