//! All families of schedules in one run. They advance together, so a run that is stopped early has
//! covered the same share of each.

use std::panic::RefUnwindSafe;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use cpu_time::ThreadTime;
use parking_lot::Mutex;

use crate::scenario::{
    FIRST_FLEET_SEED, FIRST_LOCKSTEP_SEED, FIRST_ROUGH_SEED, FIRST_SICK_SEED, FIRST_WIDE_SEED,
};
use crate::trace::Trace;
use crate::world::World;
use crate::{Failure, catch, rendezvous, transfer};

const PROGRESS_EVERY: Duration = Duration::from_secs(30);

pub struct Family {
    pub name: &'static str,
    pub first_seed: u64,
    pub schedules: u64,
    /// Panics if a promise is broken, and returns whether the schedule had a permitted refusal.
    pub run: Box<dyn Fn(u64) -> bool + Sync + RefUnwindSafe>,
}

impl Family {
    /// Each begins `offset` seeds after its first.
    pub fn all(schedules: u64, transfers: u64, offset: u64) -> [Self; 10] {
        let family = |name, first_seed: u64, schedules, run: fn(u64) -> bool| Self {
            name,
            first_seed: first_seed + offset,
            schedules,
            run: Box::new(run),
        };
        let ring = |seed| World::run(seed, None, Trace::Off).refused_schedules > 0;
        let meeting = |seed| rendezvous::simulate(seed).refusals > 0;
        let sound = |seed| transfer::simulate(seed, Trace::Off).restarted_jobs > 0;
        let flawed = |seed| transfer::simulate_flawed(seed, Trace::Off).restarted_jobs > 0;
        [
            family("plain", 0, schedules, ring),
            family("firewalls", FIRST_WIDE_SEED, schedules, ring),
            family("rough", FIRST_ROUGH_SEED, schedules, ring),
            family("lockstep", FIRST_LOCKSTEP_SEED, schedules, ring),
            family("sick", FIRST_SICK_SEED, schedules, ring),
            family("fleet", FIRST_FLEET_SEED, schedules, ring),
            family("transfer", 0, transfers, sound),
            family("transfer --flawed", 0, transfers, flawed),
            family("rendezvous", 0, schedules, meeting),
            family("short rendezvous", rendezvous::FIRST_SHORT_SEED, schedules, meeting),
        ]
    }
}

/// Of one family.
#[derive(Debug, Default)]
pub struct Tally {
    pub passed: u64,
    pub refused: u64,
    pub failures: Vec<Failure>,
    pub processor_time: Duration,
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { passed, refused, failures, processor_time } = self;
        let (failed, seconds) = (failures.len(), processor_time.as_secs_f64());
        write!(f, "{passed} passed ({refused} of them with a permitted refusal), ")?;
        write!(f, "{failed} failed, in {seconds:.1} core-seconds")?;
        failures.iter().try_for_each(|failure| write!(f, "\n{failure}"))
    }
}

/// Runs every schedule, but no more of a family that has `enough` failures. Each failure goes to
/// stderr at once, and so does the progress.
pub fn run(families: &[Family], threads: usize, enough: usize) -> Vec<Tally> {
    let tallies = Vec::from_iter(families.iter().map(|_| Mutex::new(Tally::default())));
    let turns = families.iter().map(|family| family.schedules).max().unwrap_or(0);
    let (next_turn, start, told) = (AtomicU64::new(0), Instant::now(), Mutex::new(Instant::now()));
    let work = || {
        while let Some(turn) =
            Some(next_turn.fetch_add(1, Ordering::Relaxed)).filter(|&it| it < turns)
        {
            for (family, tally) in families.iter().zip(&tallies) {
                let seed_at = |turn| family.first_seed + family.schedules * turn / turns;
                if seed_at(turn) < seed_at(turn + 1) && tally.lock().failures.len() < enough {
                    run_one(family, seed_at(turn), tally);
                }
            }
            let mut told = told.lock();
            if told.elapsed() >= PROGRESS_EVERY {
                *told = Instant::now();
                let failed: usize = tallies.iter().map(|it| it.lock().failures.len()).sum();
                let left = start.elapsed().as_secs() * (turns - turn) / (turn + 1) / 60;
                eprintln!("{turn} of {turns}, {failed} failed, about {left} minutes left");
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut tallies = Vec::from_iter(tallies.into_iter().map(Mutex::into_inner));
    tallies.iter_mut().for_each(|tally| tally.failures.sort_by_key(|failure| failure.seed));
    tallies
}

fn run_one(Family { name, run, .. }: &Family, seed: u64, tally: &Mutex<Tally>) {
    let start = ThreadTime::now();
    let result = catch(seed, || run(seed));
    let mut tally = tally.lock();
    tally.processor_time += start.elapsed();
    match result {
        Ok(was_refused) => {
            tally.passed += 1;
            tally.refused += u64::from(was_refused);
        }
        Err(failure) => {
            eprintln!("{name}: {failure}");
            tally.failures.push(failure);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seed_of_every_family_runs_once_though_some_fail() {
        let fails_at_tens = |seed: u64| {
            assert!(!seed.is_multiple_of(10));
            seed % 10 == 1
        };
        let family = |first_seed, schedules| Family {
            name: "",
            first_seed,
            schedules,
            run: Box::new(fails_at_tens),
        };
        let tallies = run(&[family(0, 31), family(100, 13), family(5, 0)], 3, usize::MAX);
        let found = tallies.iter().map(|it| {
            (it.passed, it.refused, Vec::from_iter(it.failures.iter().map(|failure| failure.seed)))
        });
        let expected = [(27, 3, vec![0, 10, 20, 30]), (11, 2, vec![100, 110]), (0, 0, vec![])];
        assert_eq!(Vec::from_iter(found), expected);
    }
}
