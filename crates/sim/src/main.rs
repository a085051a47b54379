//! The command line: sweep many seeds, or replay one with its trace.

use std::panic::RefUnwindSafe;
use std::process::ExitCode;

use clap::Parser;
use ringsum_sim::{Failure, Script, Trace, catch, rendezvous, simulate, sweep, transfer};

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Runs many schedules, and names the seeds that break a promise.
    Sweep {
        schedules: u64,
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 8)]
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
            println!("{} passed, {} failed", stats.schedules, failures.len());
            ExitCode::from(u8::from(!failures.is_empty()))
        }
        Command::Transfer { schedules, first_seed, trace } => {
            until_one_fails(first_seed, schedules, |seed| transfer::simulate(seed, trace))
        }
        Command::Rendezvous { schedules, first_seed } => {
            until_one_fails(first_seed, schedules, rendezvous::simulate)
        }
        Command::Replay { seed, trace, script } => {
            ExitCode::from(u8::from(simulate(seed, script.as_ref(), trace).is_err()))
        }
    }
}

fn read_script(path: &str) -> Result<Script, String> {
    std::fs::read_to_string(path).map_err(|error| error.to_string())?.parse()
}

fn until_one_fails<T>(
    first_seed: u64,
    schedules: u64,
    run: impl Fn(u64) -> T + RefUnwindSafe,
) -> ExitCode {
    let mut seeds = first_seed..first_seed + schedules;
    if let Some(Failure { seed, message }) = seeds.find_map(|seed| catch(seed, || run(seed)).err())
    {
        println!("seed {seed}: {message}");
        return ExitCode::FAILURE;
    }
    println!("{schedules} passed");
    ExitCode::SUCCESS
}
