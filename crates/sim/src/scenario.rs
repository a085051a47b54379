//! What a seed fixes before its run begins: the job, the network, and which faults may strike.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use ringsum_plan::Schedule;
use ringsum_protocol::{Quorum, Retention, Sharding, StragglerWait, Timing};

use crate::harm::Harm;
use crate::rng::Rng;
use crate::script::Script;

/// From this seed on, in most schedules firewalls refuse connections.
pub const FIRST_WIDE_SEED: u64 = 1 << 32;
/// From this one on, work may also be late or never end, absent
/// workers are written off in time, and newcomers come in crowds.
pub const FIRST_ROUGH_SEED: u64 = 2 << 32;
/// From this one on, the job is in lockstep.
pub const FIRST_LOCKSTEP_SEED: u64 = 3 << 32;
/// From this one on it is not, and some trainers and links are slow.
pub const FIRST_SICK_SEED: u64 = 4 << 32;
/// From this one on, the quorum mostly follows the ring, and an operator resizes it and names the dead.
pub const FIRST_FLEET_SEED: u64 = 5 << 32;
pub const NEVER: Duration = Duration::from_secs(1 << 30);
/// Documented: a thread is taken for stuck after `step_timeout`, and at least this long.
const LEAST_STUCK_AFTER: Duration = Duration::from_secs(6);

#[derive(Debug)]
pub struct Scenario {
    pub quorum: Quorum,
    pub racks: usize,
    pub schedule: Schedule,
    pub blocks: usize,
    /// Consecutive hosts have one address, and so catch up together.
    pub hosts_per_machine: usize,
    pub shares_model: bool,
    /// Otherwise only one run in four has a model that is copied in slices.
    pub is_always_sliced: bool,
    /// What history takes a round to be. It sets the number of shards.
    pub result_bytes: usize,
    pub retention: Retention,
    pub timing: Timing,
    /// The longest that a healthy message, a gradient or a failing call to the store takes.
    pub latency: Duration,
    pub compute: Duration,
    pub store_timeout: Duration,
    /// This host is always the last with its gradient, and by far.
    pub straggler: Option<usize>,
    /// Each run draws from a few kinds of harm, so that rare pairs of them meet often.
    pub harms: Vec<Harm>,
    pub fault_count: usize,
    /// Until the faults are over, a dial across a cut is refused, as if its callee were dead.
    pub refuses: bool,
    /// The same, for a job in lockstep, which may name the dead after the faults are over.
    pub ever_refuses: bool,
    /// Until then, so much of all work ends late.
    pub late_percent: usize,
    /// Members of different epochs cannot read one another's frames.
    pub widens: bool,
    pub join_timeout: Duration,
    pub write_off_after: Duration,
    /// If the job is in lockstep.
    pub patience: Option<Duration>,
    pub sickness: Sickness,
    /// Once the faults are over, a ring that is blocked is told who is dead.
    pub has_operator: bool,
}

#[derive(Debug, Default)]
pub struct Sickness {
    /// The hosts that are always about as late as the straggler.
    pub trainers: BTreeSet<usize>,
    /// When each of these hosts has a slow link.
    pub links: BTreeMap<usize, Range<Duration>>,
    pub repeats_work: bool,
}

impl Scenario {
    /// Four racks lie in halls, which give sums and votes a deeper tree.
    pub fn rack_of(&self, worker: usize) -> String {
        match (self.racks, worker % self.racks) {
            (4, rack) => ["a/r0", "a/r1", "b/r2", "b/c/r3"][rack].to_owned(),
            (_, rack) => format!("r{rack}"),
        }
    }

    pub fn draw(rng: &mut Rng) -> Self {
        // Most bugs need few workers, and small runs are cheap. The tree of votes gains a level
        // at 18 members, and another at 274.
        let workers = match rng.within(0..=9_999) {
            0 => rng.within(300..=340),
            1..300 => rng.within(18..=40),
            300..1_000 => rng.within(8..=17),
            1_000..1_200 => 1,
            _ => rng.within(2..=7),
        };
        let min_workers = if rng.percent(70) { workers / 2 + 1 } else { rng.within(1..=workers) };
        let mut harms = Vec::from_iter((0..rng.within(1..=6)).map(|_| rng.one_of(Harm::ALL)));
        // The protocol's most delicate arguments are about a store that forgets.
        harms.extend(rng.percent(20).then_some(Harm::StoreForgets));
        let milliseconds = |rng: &mut Rng, range| Duration::from_millis(rng.within(range) as u64);
        let straggler_wait = match rng.within(0..=9) {
            0..4 => StragglerWait::Forever,
            4..6 => StragglerWait::Auto,
            _ => StragglerWait::After(rng.any_scale_up_to(Duration::from_millis(500))),
        };
        Self {
            quorum: Quorum::at_least(workers, min_workers),
            racks: rng.within(1..=4),
            schedule: rng.one_of([Schedule::Flat, Schedule::Nested, Schedule::Direct]),
            blocks: rng.one_of([1, 2, 5, 16]),
            hosts_per_machine: rng.one_of([1, 1, 2, 4]),
            shares_model: rng.percent(70),
            is_always_sliced: false,
            result_bytes: rng.one_of([1_000, 100_000, 600_000, 800_000]),
            retention: Retention { budget_bytes: rng.one_of([1, 16, 256]) << 20, rounds: None },
            timing: Timing {
                heartbeat_timeout: milliseconds(rng, 300..=1_500),
                step_timeout: milliseconds(rng, 2_000..=4_000),
                straggler_wait,
            },
            latency: milliseconds(rng, 20..=200) / workers.max(4) as u32,
            compute: milliseconds(rng, 50..=400),
            store_timeout: milliseconds(rng, 50..=1_000),
            straggler: (rng.percent(10) && straggler_wait != StragglerWait::Forever)
                .then(|| rng.within(0..=workers - 1)),
            harms,
            fault_count: rng.within(1..=10),
            refuses: false,
            ever_refuses: false,
            late_percent: 0,
            widens: false,
            join_timeout: NEVER,
            write_off_after: NEVER,
            patience: None,
            sickness: Sickness::default(),
            has_operator: false,
        }
    }

    pub fn draw_wide(rng: &mut Rng) -> Self {
        let mut scenario = Self { refuses: rng.percent(60), ..Self::draw(rng) };
        if scenario.refuses {
            scenario.harms.push(rng.one_of([Harm::Split, Harm::PairPartition, Harm::Flap]));
        }
        scenario
    }

    pub fn draw_rough(rng: &mut Rng) -> Self {
        let mut scenario = if rng.percent(40) { Self::draw_wide(rng) } else { Self::draw(rng) };
        scenario.late_percent = rng.one_of([0, 3, 10, 60]);
        if rng.percent(40) {
            scenario.write_off_after = rng.up_to(4 * scenario.timing.heartbeat_timeout);
        }
        if rng.percent(25) {
            scenario.harms.push(Harm::Stall);
            scenario.join_timeout = 2 * LEAST_STUCK_AFTER;
        }
        scenario.harms.extend(rng.percent(15).then_some(Harm::Crowd));
        scenario.widens = rng.percent(30);
        scenario.harms.extend(rng.percent(20).then_some(Harm::Rot));
        scenario
    }

    /// Nobody joins, leaves or is doubled, so only the harms that can strike such a job are drawn.
    pub fn draw_lockstep(rng: &mut Rng) -> Self {
        let mut scenario = Self::draw(rng);
        let of_one_worker = [
            Harm::Crash,
            Harm::FalseSuspicion,
            Harm::BadGradient,
            Harm::Diverge,
            Harm::Hang,
            Harm::Withdraw,
            Harm::Close,
            Harm::Flush,
            Harm::Rollback,
        ];
        scenario.harms.retain(|harm| harm.keeps_apart() || of_one_worker.contains(harm));
        scenario.harms.push(rng.one_of([Harm::Pause, Harm::Split, Harm::Crash]));
        scenario.quorum.min_workers = scenario.quorum.workers;
        (scenario.timing.straggler_wait, scenario.straggler) = (StragglerWait::Forever, None);
        let (heartbeat, refuses) = (scenario.timing.heartbeat_timeout, rng.percent(20));
        let patience = Some(2 * heartbeat + rng.up_to(4 * heartbeat));
        Self { patience, refuses, ever_refuses: refuses, ..scenario }
    }

    pub fn draw_sick(rng: &mut Rng) -> Self {
        let mut scenario = Self::draw(rng);
        let (second, last) = (Duration::from_secs(1), scenario.quorum.workers - 1);
        (scenario.timing.straggler_wait, scenario.compute) =
            (StragglerWait::Auto, second + rng.up_to(second));
        let may_hang = scenario.harms.contains(&Harm::Hang);
        scenario.timing.step_timeout += second * if may_hang || rng.percent(50) { 4 } else { 40 };
        let sickness = &mut scenario.sickness;
        sickness.trainers = (0..rng.within(0..=3)).map(|_| rng.within(0..=last)).collect();
        for _ in 0..rng.within(usize::from(sickness.trainers.is_empty())..=3) {
            let start = rng.up_to(4 * second);
            sickness.links.insert(rng.within(0..=last), start..start + rng.up_to(20 * second));
        }
        sickness.repeats_work = rng.percent(30);
        Self { straggler: None, ..scenario }
    }

    pub fn draw_fleet(rng: &mut Rng) -> Self {
        let mut scenario = if rng.percent(30) { Self::draw_wide(rng) } else { Self::draw(rng) };
        if rng.percent(80) {
            scenario.quorum = Quorum::majority_of(scenario.quorum.workers);
        }
        if rng.percent(30) {
            scenario.write_off_after = rng.up_to(4 * scenario.timing.heartbeat_timeout);
        }
        scenario.harms.truncate(3);
        let of_size = [Harm::Shrink, Harm::Crowd, Harm::LostHall, Harm::TrueWord, Harm::FalseWord];
        scenario.harms.extend(of_size.into_iter().filter(|_| rng.percent(50)));
        let of_store = [Harm::StoreForgets, Harm::OldStore];
        scenario.harms.extend(of_store.into_iter().filter(|_| rng.percent(40)));
        Self { has_operator: true, ..scenario }
    }

    /// Whether its flushes are owed rounds, as under an optimizer. No script's are, since it has
    /// no random faults.
    pub fn has_owed_sums(&self) -> bool {
        !self.fault_count.is_multiple_of(2)
    }

    pub fn is_sick(&self) -> bool {
        !self.sickness.trainers.is_empty() || !self.sickness.links.is_empty()
    }

    /// Documented: the longest that a slow trainer goes without a gradient that counts.
    /// A straggler is one too, in a `whole_ring` of so many that lacks nothing else.
    pub fn longest_convalescence(&self, whole_ring: Option<usize>) -> Duration {
        let is_weighed = self.timing.straggler_wait == StragglerWait::Auto;
        let others = match whole_ring {
            _ if self.sickness.repeats_work => 100,
            _ if self.is_sick() => self.quorum.workers,
            Some(members) if is_weighed && self.straggler.is_some() => members,
            _ => 0,
        };
        3 * others.min(100) as u32 * self.compute
    }

    /// How long a worker may take to give up on a thread.
    pub fn longest_stuck(&self) -> Duration {
        let settling = Some(self.join_timeout).filter(|&limit| limit < NEVER);
        self.timing.step_timeout.max(settling.unwrap_or(LEAST_STUCK_AFTER))
    }

    /// Room for as many of the toy's rounds as `retention` has for rounds of `result_bytes`.
    pub fn toy_retention(&self) -> Retention {
        let round_bytes = 400 * Sharding::new(self.result_bytes).count + 600 * self.blocks.min(4);
        let rounds = self.retention.budget_bytes as f64 / self.result_bytes as f64;
        Retention { budget_bytes: (rounds * round_bytes as f64) as usize, ..self.retention }
    }

    /// A script speaks of ranks and of seconds, so it fixes the order of the ring and the timeouts.
    pub fn draw_for(script: &Script, rng: &mut Rng) -> Self {
        let (workers, milliseconds) = (script.quorum.workers, Duration::from_millis);
        let drawn = Self {
            quorum: script.quorum,
            racks: 1,
            shares_model: script.shares_model,
            is_always_sliced: script.is_sliced,
            timing: Timing {
                heartbeat_timeout: milliseconds(if script.is_patient { 3_000 } else { 500 }),
                step_timeout: milliseconds(3_000),
                straggler_wait: match script.skips {
                    true => StragglerWait::After(milliseconds(10)),
                    false if script.is_auto => StragglerWait::Auto,
                    false => StragglerWait::Forever,
                },
            },
            latency: milliseconds(rng.within(20..=200) as u64) / workers.max(4) as u32,
            store_timeout: milliseconds(rng.within(50..=300) as u64)
                * if script.has_slow_store { 10 } else { 1 },
            patience: script.is_lockstep.then_some(milliseconds(3_000)),
            straggler: script.skips.then_some(workers - 1),
            harms: Vec::new(),
            fault_count: 0,
            refuses: script.refuses,
            widens: script.widens,
            has_operator: !script.quorum.is_fixed,
            ..Self::draw(rng)
        };
        if script.is_one_machine { Self { hosts_per_machine: usize::MAX, ..drawn } } else { drawn }
    }
}
