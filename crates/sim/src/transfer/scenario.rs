//! What a seed fixes before a run of state transfer begins.

use std::time::Duration;

use crate::rng::Rng;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub workers: usize,
    pub min_workers: usize,
    pub rack_size: usize,
    /// The racks are dealt to so many.
    pub halls: usize,
    /// The weights, which the job starts with. With the optimizer's state they are three times this.
    pub weight_bytes: u64,
    pub link_bytes_per_s: f64,
    pub compute: Duration,
    /// How much longer the last worker computes.
    pub lateness: Duration,
    pub exchange: Duration,
    /// How long the caller takes to describe its state, and to finish loading one.
    pub callback: Duration,
    pub is_in_place: bool,
    /// How many different states the workers start with.
    pub seeds: u64,
    pub faults: Vec<Fault>,
    /// The longest wait for each fault after the first, which may strike during the start.
    pub fault_gap: Duration,
    /// The faults begin once the job is training.
    pub starts_calmly: bool,
    /// How many members' models go wrong by then, each in its own way.
    pub flawed: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Restart,
    RestartRack,
    Pause,
    /// A worker's next few copies fail.
    OutOfMemory,
    /// A bit flips in the next chunk that a worker sends.
    Corrupt,
    /// A caller is interrupted, scribbles on its buffers if they are half loaded, and calls again.
    Interrupt,
    /// A worker is evicted, and finds that it cannot replay.
    FallBehind,
    /// The next commit is learnt through a view change, and so carries no votes.
    LoseVotes,
}

impl Fault {
    pub const ALL: [Self; 8] = [
        Self::Restart,
        Self::RestartRack,
        Self::Pause,
        Self::OutOfMemory,
        Self::Corrupt,
        Self::Interrupt,
        Self::FallBehind,
        Self::LoseVotes,
    ];
}

impl Scenario {
    /// 1.2e9 parameters with AdamW, on 10 Gbit/s.
    pub fn reference(workers: usize) -> Self {
        Self {
            workers,
            min_workers: workers / 2 + 1,
            rack_size: 16,
            halls: 1,
            weight_bytes: 4_800_000_000,
            link_bytes_per_s: 1.25e9,
            compute: Duration::from_millis(1500),
            lateness: Duration::ZERO,
            exchange: Duration::from_millis(480),
            callback: Duration::from_millis(50),
            is_in_place: true,
            seeds: 1,
            faults: Vec::new(),
            fault_gap: Duration::ZERO,
            starts_calmly: true,
            flawed: 0,
        }
    }

    pub fn draw(rng: &mut Rng) -> Self {
        let workers = if rng.percent(5) { rng.within(9..=40) } else { rng.within(2..=8) };
        // Large states cost the most to simulate, and differ only in their number of chunks.
        let scale = if rng.percent(2) { 1 } else { 1 << rng.within(10..=17) };
        let reference = Self::reference(workers);
        let slowness = scale as f64 * rng.one_of([0.01, 0.1, 1.0, 1.0]);
        let callback = if rng.percent(10) { Duration::from_secs(15) } else { reference.callback };
        Self {
            min_workers: rng.one_of([1, workers / 2 + 1, workers / 2 + 1, workers]),
            rack_size: rng.within(1..=4),
            weight_bytes: reference.weight_bytes / scale * u64::from(rng.percent(98)),
            link_bytes_per_s: (reference.link_bytes_per_s / slowness.max(1.0)).max(1e6),
            compute: rng.one_of([1, 1, 10, 40]) * rng.any_scale_up_to(reference.compute).max(TENTH),
            exchange: rng.up_to(reference.exchange) * rng.one_of([1, 1, 1, 10]),
            callback: rng.up_to(callback),
            is_in_place: rng.percent(75),
            seeds: rng.one_of([1, 2, 1000]),
            faults: (0..rng.within(1..=6)).map(|_| rng.one_of(Fault::ALL)).collect(),
            fault_gap: Duration::from_secs(rng.one_of([1, 5, 30])),
            starts_calmly: rng.percent(70),
            ..reference
        }
    }

    /// Up to four times the reference job's state, on 1 to 100 Gbit/s, with callbacks of up to a minute.
    pub fn draw_large(rng: &mut Rng) -> Self {
        let small = Self::draw(rng);
        let reference = Self::reference(small.workers);
        Self {
            weight_bytes: reference.weight_bytes * rng.within(1..=4) as u64,
            link_bytes_per_s: reference.link_bytes_per_s * rng.one_of([0.1, 1.0, 2.5, 10.0]),
            callback: rng.any_scale_up_to(Duration::from_secs(60)),
            ..small
        }
    }

    /// A minority of the members have models that differ from the rest.
    pub fn draw_flawed(rng: &mut Rng) -> Self {
        let mut usual = Self::draw(rng);
        let workers = usual.workers + 2;
        usual.faults.insert(0, Fault::Restart);
        let flawed = rng.within(1..=workers / 2 - 1);
        Self { workers, flawed, is_in_place: true, starts_calmly: true, ..usual }
    }

    pub fn state_bytes(&self, round: u64) -> u64 {
        if round == 0 { self.weight_bytes } else { 3 * self.weight_bytes }
    }

    pub fn copy_time(&self, round: u64) -> Duration {
        Duration::from_secs_f64(self.state_bytes(round) as f64 / self.link_bytes_per_s)
    }
}

const TENTH: Duration = Duration::from_millis(100);
