//! The command line: sweep many seeds, or replay one with its trace.

use std::panic::RefUnwindSafe;
use std::process::ExitCode;

use clap::Parser;
use ringsum_sim::{Failure, Script, Trace, catch, cores, rendezvous, simulate, sweep, transfer};

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Runs many schedules, and names the seeds that break a promise.
    Sweep {
        schedules: u64,
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = cores())]
        threads: usize,
        /// Stop after this many failures.
        #[arg(long, default_value_t = 10)]
        failures: usize,
        /// A file that says which faults strike, and when.
        #[arg(long, value_parser = read_script)]
        script: Option<Script>,
    },
    /// Runs one schedule, and prints what happens in it.
    Replay {
        seed: u64,
        #[arg(long, value_enum, default_value_t = Trace::Story)]
        trace: Trace,
        #[arg(long, value_parser = read_script)]
        script: Option<Script>,
    },
    /// Runs schedules of start-up and state transfer, and stops at the first that fails.
    Transfer {
        schedules: u64,
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        /// Draw only states as large as the reference job's, or larger.
        #[arg(long)]
        large: bool,
        /// Give a minority of the members other models.
        #[arg(long, conflicts_with = "large")]
        flawed: bool,
        #[arg(long, value_enum, default_value_t = Trace::Off)]
        trace: Trace,
    },
    /// Runs schedules of the rendezvous, and stops at the first that fails.
    Rendezvous {
        schedules: u64,
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
    },
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Sweep { schedules, first_seed, threads, failures, script } => {
            std::panic::set_hook(Box::new(|_| {}));
            let seeds = first_seed..first_seed + schedules;
            let (stats, failures) = sweep(seeds, script.as_ref(), threads, failures);
            println!("{stats:#?}");
            for Failure { seed, message } in &failures {
                println!("seed {seed}: {}", message.lines().next().unwrap_or_default());
            }
            println!(
                "{}, {} failed",
                passed(stats.schedules, stats.refused_schedules),
                failures.len()
            );
            ExitCode::from(u8::from(!failures.is_empty()))
        }
        Command::Transfer { schedules, first_seed, large, flawed, trace } => {
            let simulate = if large { transfer::simulate_large } else { transfer::simulate };
            let simulate = if flawed { transfer::simulate_flawed } else { simulate };
            until_one_fails(first_seed, schedules, |seed| simulate(seed, trace).restarted_jobs > 0)
        }
        Command::Rendezvous { schedules, first_seed } => {
            until_one_fails(first_seed, schedules, |seed| rendezvous::simulate(seed).refusals > 0)
        }
        Command::Replay { seed, trace, script } => {
            ExitCode::from(u8::from(simulate(seed, script.as_ref(), trace).is_err()))
        }
    }
}

fn read_script(path: &str) -> Result<Script, String> {
    std::fs::read_to_string(path).map_err(|error| error.to_string())?.parse()
}

/// `run` returns whether the schedule had a refusal.
fn until_one_fails(
    first_seed: u64,
    schedules: u64,
    run: impl Fn(u64) -> bool + RefUnwindSafe,
) -> ExitCode {
    let mut refused = 0;
    for seed in first_seed..first_seed + schedules {
        match catch(seed, || run(seed)) {
            Ok(was_refused) => refused += u64::from(was_refused),
            Err(Failure { seed, message }) => {
                println!(
                    "seed {seed}: {message}\n{}, 1 failed",
                    passed(seed - first_seed, refused)
                );
                return ExitCode::FAILURE;
            }
        }
    }
    println!("{}", passed(schedules, refused));
    ExitCode::SUCCESS
}

fn passed(schedules: u64, refused: u64) -> String {
    format!("{schedules} passed ({refused} of them with a permitted refusal)")
}
