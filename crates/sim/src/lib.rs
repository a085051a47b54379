//! Runs the production protocol through seeded faults, and holds each run against the promises.
//!
//! A seed fixes a whole *schedule*: the job, every latency and every fault. A broken promise, or a
//! failed assertion in the protocol itself, panics, and the same seed panics in the same way again.
//!
//! Each module knows only those below it:
//!
//! - `world`: one run. Its `nemesis` inflicts the faults, or its `director` those of a [`Script`],
//!   its `operator` resizes the job, and `recovery` waits for the job to heal, or `lockstep` for it to wait or end.
//! - `process`: the production [`ringsum_protocol::Worker`], with a driver and a script.
//! - `toy`: its backend, whose values are tokens.
//! - `env`, `agenda`, `network`, `store`: what lies between workers.
//! - `checker`: what must hold all the same.
//! - `scenario`, `harm`, `packet`, `residual`, `tokens`: plain data.
//!
//! [`rendezvous`] is a world of its own, which ends where the others begin: at the first view.
//! So is [`transfer`], for start-up and state transfer at the sizes of real models.
//! A [`campaign`] runs them all.

mod agenda;
pub mod campaign;
mod checker;
mod env;
mod harm;
mod network;
mod packet;
mod process;
pub mod rendezvous;
mod residual;
mod rng;
mod scenario;
pub mod script;
mod stats;
mod store;
mod tokens;
mod toy;
mod trace;
pub mod transfer;
mod world;

use std::ops::Range;
use std::sync::Mutex;
use std::{fmt, panic, thread};

pub use harm::{Cause, Harm, Ordeal, Stuck};
pub use scenario::{
    FIRST_FLEET_SEED, FIRST_LOCKSTEP_SEED, FIRST_ROUGH_SEED, FIRST_SICK_SEED, FIRST_WIDE_SEED,
};
pub use script::Script;
pub use stats::Stats;
pub use trace::Trace;

#[derive(Debug, PartialEq)]
pub struct Failure {
    pub seed: u64,
    /// Starts with the name of the promise, if one was broken.
    pub message: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seed {}: {}", self.seed, self.message.lines().next().unwrap_or_default())
    }
}

pub fn simulate(seed: u64, script: Option<&Script>, trace: Trace) -> Result<Stats, Failure> {
    catch(seed, || world::World::run(seed, script, trace))
}

/// Turns the panic of a run into its failure.
pub fn catch<T>(seed: u64, run: impl FnOnce() -> T + panic::UnwindSafe) -> Result<T, Failure> {
    panic::catch_unwind(run).map_err(|panic| {
        let text = panic.downcast_ref::<&str>().copied();
        let message = panic.downcast_ref::<String>().map(String::as_str).or(text);
        Failure { seed, message: message.unwrap_or_default().to_owned() }
    })
}

/// As many threads as a sweep can keep busy.
pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Runs all `seeds`, or as many as it takes to collect `enough` failures, lowest seed first.
pub fn sweep(
    seeds: Range<u64>,
    script: Option<&Script>,
    threads: usize,
    enough: usize,
) -> (Stats, Vec<Failure>) {
    let shared = Mutex::new((seeds, Stats::default(), Vec::new()));
    let lock = || shared.lock().expect("no run holds the lock");
    let next_seed = || {
        let (seeds, _, failures) = &mut *lock();
        seeds.next().filter(|_| failures.len() < enough)
    };
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    match simulate(seed, script, Trace::Off) {
                        Ok(stats) => lock().1.add(stats),
                        Err(failure) => lock().2.push(failure),
                    }
                }
            });
        }
    });
    let (_, stats, mut failures) = shared.into_inner().expect("no run holds the lock");
    failures.sort_by_key(|failure| failure.seed);
    (stats, failures)
}
