//! The command line: sweep many seeds, or replay one with its trace.

mod allocator;

use std::process::ExitCode;

use clap::{Args, Parser};
use ringsum_sim::campaign::{self, Family};
use ringsum_sim::{Script, Trace, cores, rendezvous, simulate, sweep, transfer};

#[global_allocator]
static ALLOCATOR: allocator::Recycler = allocator::Recycler;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Runs so many schedules of every family, and names the seeds that break a promise.
    All {
        schedules: u64,
        /// How many to run of the families of transfers, which are slower.
        transfers: u64,
        /// Begin so many seeds after each family's first.
        #[arg(long, default_value_t = 0)]
        offset: u64,
        #[command(flatten)]
        effort: Effort,
    },
    /// Runs many schedules, and names the seeds that break a promise.
    Sweep {
        schedules: u64,
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[command(flatten)]
        effort: Effort,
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
    /// Runs schedules of start-up and state transfer.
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
        #[command(flatten)]
        effort: Effort,
    },
    /// Runs schedules of the rendezvous.
    Rendezvous {
        schedules: u64,
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[command(flatten)]
        effort: Effort,
    },
}

#[derive(Args)]
struct Effort {
    #[arg(long, default_value_t = cores())]
    threads: usize,
    /// Stop after this many failures.
    #[arg(long)]
    failures: Option<usize>,
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::All { schedules, transfers, offset, effort } => {
            run(&Family::all(schedules, transfers, offset), effort)
        }
        Command::Sweep { schedules, first_seed, effort: Effort { threads, failures }, script } => {
            std::panic::set_hook(Box::new(|_| {}));
            let (seeds, enough) =
                (first_seed..first_seed + schedules, failures.unwrap_or(usize::MAX));
            let (stats, failures) = sweep(seeds, script.as_ref(), threads, enough);
            println!("{stats:#?}");
            failures.iter().for_each(|failure| println!("{failure}"));
            let (passed, refused, failed) =
                (stats.schedules, stats.refused_schedules, failures.len());
            println!(
                "{passed} passed ({refused} of them with a permitted refusal), {failed} failed"
            );
            ExitCode::from(u8::from(failed > 0))
        }
        Command::Transfer { schedules, first_seed, large, flawed, trace, effort } => {
            let simulate = if large { transfer::simulate_large } else { transfer::simulate };
            let simulate = if flawed { transfer::simulate_flawed } else { simulate };
            let one = Box::new(move |seed| simulate(seed, trace).restarted_jobs > 0);
            let threads = if trace == Trace::Off { effort.threads } else { 1 };
            run(
                &[Family { name: "transfer", first_seed, schedules, run: one }],
                Effort { threads, ..effort },
            )
        }
        Command::Rendezvous { schedules, first_seed, effort } => {
            let one = Box::new(|seed| rendezvous::simulate(seed).refusals > 0);
            run(&[Family { name: "rendezvous", first_seed, schedules, run: one }], effort)
        }
        Command::Replay { seed, trace, script } => {
            ExitCode::from(u8::from(simulate(seed, script.as_ref(), trace).is_err()))
        }
    }
}

fn read_script(path: &str) -> Result<Script, String> {
    std::fs::read_to_string(path).map_err(|error| error.to_string())?.parse()
}

fn run(families: &[Family], Effort { threads, failures }: Effort) -> ExitCode {
    std::panic::set_hook(Box::new(|_| {}));
    let tallies = campaign::run(families, threads, failures.unwrap_or(usize::MAX));
    families.iter().zip(&tallies).for_each(|(family, tally)| println!("{}: {tally}", family.name));
    ExitCode::from(u8::from(tallies.iter().any(|tally| !tally.failures.is_empty())))
}
