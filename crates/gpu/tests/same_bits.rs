//! The kernel gives the CPU's messages, residuals, sums and state.
//!
//! These run on the emulated device, or on a real one if `RINGSUM_TEST_ON_CUDA` is set.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fastrand::Rng;
use ringsum_codec::Dtype::{self, Bfloat16, Float16, Float32};
use ringsum_codec::{Settings, TensorSpec};
use ringsum_gpu::check::{self, Trial};
use ringsum_gpu::{Address, Counts, Cuda, Device, Emulated, Fault, Op, Options, Stream};

const DTYPES: [Dtype; 3] = [Float32, Bfloat16, Float16];
/// Rows of whole blocks, rows that blocks span, short rows, a wide matrix, a tall one whose columns
/// are sampled, a stack, a vector with each kind of tail, and nothing.
const SHAPES: [&[usize]; 11] = [
    &[12, 512],
    &[23, 300],
    &[300, 9],
    &[8, 3, 700],
    &[520, 24],
    &[3, 81, 90],
    &[712],
    &[356],
    &[259],
    &[40],
    &[0],
];

fn devices(count: usize) -> Vec<Arc<dyn Device>> {
    let device = |_| match std::env::var_os("RINGSUM_TEST_ON_CUDA") {
        Some(_) => Arc::new(Cuda::open(0).unwrap()) as _,
        None => Arc::new(Emulated::new(Duration::ZERO).unwrap()) as _,
    };
    (0..count).map(device).collect()
}

fn trial(bits: u8, dtype: Dtype) -> Trial {
    Trial {
        tensors: SHAPES.map(|shape| TensorSpec::new("", shape)).into(),
        settings: Settings { early_steps: 2, ..Settings::new(bits).unwrap() },
        dtype,
        factor: 1.0,
        steps: 8,
        flush: None,
        chunk_blocks: 29,
        options: Options { lanes: 1, lane_bytes: 1 << 20, caches_residual: false },
    }
}

/// With heavy tails, and stretches whose sizes are decades apart.
fn usual(random: &mut Rng, len: usize) -> Vec<f32> {
    let size = |at: usize| 10_f32.powi((at / 300 % 3) as i32 - 2);
    let mut value = || (random.f32() - 0.5) / (random.f32() + 1e-4).powf(0.3);
    (0..len).map(|at| size(at) * value()).collect()
}

/// Does one of many bad things to a gradient, or to a stretch of it.
fn spoil(random: &mut Rng, values: &mut [f32]) {
    let (start, end) = (random.usize(..=values.len()), random.usize(..=values.len()));
    let values = if random.bool() { values } else { &mut values[start.min(end)..start.max(end)] };
    let (share, factor) = match random.u8(..8) {
        0 => (1.0, 0.0),
        1 => (0.002, 0.0),
        2 | 3 => (random.f32(), 0.0),
        4 => (0.003, 1e3),
        5 => (1.0, 2_f32.powi(random.i32(-12..10))),
        6 => (1.0, 2_f32.powi(random.i32(-126..0))),
        _ => (1.0, 2_f32.powi(random.i32(-45..35))),
    };
    values.iter_mut().filter(|_| random.f32() < share).for_each(|value| *value *= factor);
}

fn share_on_device(counts: &Counts) -> f64 {
    let [there, here] =
        [&counts.values_on_device, &counts.values_on_host].map(|it| it.load(Relaxed));
    there as f64 / (there + here) as f64
}

#[test]
fn every_width_and_type_gives_the_same_bits() {
    let (devices, random) = (devices(1), &mut Rng::with_seed(1));
    for (bits, dtype) in (1..=8).chain([32]).flat_map(|bits| DTYPES.map(|it| (bits, it))) {
        let trial = Trial { factor: [1.0, 0.37][usize::from(bits % 2)], ..trial(bits, dtype) };
        let gradient = |_, _, at: usize| Some(usual(random, trial.tensors[at].value_count()));
        let gpus = trial.compare(&devices, gradient);
        let gpus = gpus.unwrap_or_else(|fault| panic!("{bits} bits, {dtype:?}: {fault}"));
        assert!(bits == 32 || share_on_device(&gpus[0].counts) > 0.9);
    }
}

#[test]
fn zeros_outliers_spikes_and_extreme_sizes_give_the_same_bits_on_any_shards() {
    let tunings = [
        ("scale", "least-error"),
        ("feedback", "1"),
        ("feedback", "0"),
        ("stale_above", "16"),
        ("row_column_scales", "off"),
        ("turns", "off"),
    ];
    let seeds = std::env::var("SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    let (devices, mut shares) = (devices(3), 0.0);
    for seed in 0..seeds {
        let random = &mut Rng::with_seed(seed);
        let dtype = DTYPES[random.usize(..4) % 3];
        let mut trial = Trial { steps: 14, ..trial(random.u8(1..=8), dtype) };
        (trial.flush, trial.chunk_blocks) = (Some(random.u64(..30)), random.usize(5..200));
        trial.options.caches_residual = random.bool();
        trial.options.lane_bytes = 1 << random.u8(16..21);
        tunings.get(random.usize(..12)).inspect(|it| trial.settings.tune(it.0, it.1).unwrap());
        let exponents = [0, 0, 0, 0, -41, 27, -130, 100];
        let exponent =
            if dtype == Float16 { random.i32(-16..4) } else { exponents[seed as usize % 8] };
        let gradient = |_, _, tensor: usize| {
            let mut values = usual(random, trial.tensors[tensor].value_count());
            values.iter_mut().for_each(|it| *it = (f64::from(*it) * 2_f64.powi(exponent)) as f32);
            // What is alike for all members in all steps reaches the result, and the rest does not.
            if (seed as usize + tensor).is_multiple_of(2) {
                spoil(&mut Rng::with_seed(100 * seed + tensor as u64), &mut values);
            }
            if random.u8(..) < 30 {
                spoil(random, &mut values);
            }
            let most = if dtype == Float16 { 6e4 } else { 1e36 };
            values.iter_mut().for_each(|value| *value = value.clamp(-most, most));
            (random.u8(..) > 40).then_some(values)
        };
        let gpus = trial.compare(&devices[..=seed as usize % 3], gradient);
        let gpus = gpus.unwrap_or_else(|fault| panic!("seed {seed}: {fault}"));
        shares += share_on_device(&gpus[0].counts);
    }
    let share = shares / seeds as f64;
    assert!((0.3..0.9).contains(&share), "both must have had a share, and the device had {share}");
}

#[test]
fn a_few_zeros_or_whole_blocks_of_them_stay_on_the_device() {
    let trial = Trial { tensors: vec![TensorSpec::new("", [64, 300])], ..trial(2, Float32) };
    let (random, is_zero) = (&mut Rng::with_seed(2), |at| at % 7 == 0 || at / 256 % 5 == 0);
    let mut value = |at: i32| if is_zero(at) { 0.0 } else { random.f32() - 0.5 };
    let gpus = trial.compare(&devices(1), |_, _, _| Some((0..64 * 300).map(&mut value).collect()));
    // The CPU encodes the first step.
    assert_eq!(gpus.unwrap()[0].counts.values_on_host.load(Relaxed), 64 * 300);
}

#[test]
fn a_value_that_is_not_finite_is_refused_as_on_the_cpu_and_spoils_no_later_step() {
    let (devices, random) = (devices(1), &mut Rng::with_seed(3));
    for (dtype, bad) in
        DTYPES.into_iter().flat_map(|it| [f32::NAN, -f32::INFINITY, 3e38].map(|bad| (it, bad)))
    {
        let mut trial = trial(2, dtype);
        trial.options.caches_residual = true;
        let gradient = |step, member, tensor: usize| {
            let mut values = usual(random, trial.tensors[tensor].value_count());
            if (step, tensor) == (3, 3) && member > 0 {
                values[9000] = bad;
            }
            Some(values)
        };
        trial.compare(&devices, gradient).unwrap();
    }
}

#[test]
fn a_cached_residual_only_comes_down_the_bus() {
    let bytes = |caches_residual| {
        let (mut trial, random) =
            (Trial { steps: 20, ..trial(2, Float32) }, &mut Rng::with_seed(4));
        (trial.tensors, trial.chunk_blocks) = (vec![TensorSpec::new("", [200, 512])], 100);
        trial.options.caches_residual = caches_residual;
        let gpus = trial.compare(&devices(1), |_, _, _| Some(usual(random, 200 * 512))).unwrap();
        [&gpus[0].counts.bytes_up, &gpus[0].counts.bytes_down].map(|it| it.load(Relaxed))
    };
    let ([up, down], [cached_up, cached_down]) = (bytes(false), bytes(true));
    // The CPU encodes the first step, and the second fills the cache.
    assert_eq!((up - cached_up, down), (18 * 4 * 200 * 512, cached_down));
}

/// Runs no kernel, and does not say so.
struct Faulty<T>(T);

impl Device for Faulty<Emulated> {
    fn allocate(&self, len: usize) -> Result<Address, Fault> {
        self.0.allocate(len)
    }

    unsafe fn free(&self, _: Address) {}

    unsafe fn pin(&self, host: std::ops::Range<usize>, file: &std::fs::File) -> Result<(), Fault> {
        // SAFETY: as our caller promises.
        unsafe { self.0.pin(host, file) }
    }

    fn unpin(&self, _: usize) {}

    fn stream(&self) -> Result<Box<dyn Stream>, Fault> {
        Ok(Box::new(Faulty(self.0.stream()?)))
    }
}

impl Stream for Faulty<Box<dyn Stream>> {
    unsafe fn run(&mut self, ops: &[Op]) -> Result<(), Fault> {
        let copies = ops.iter().filter(|op| !matches!(op, Op::Launch { .. }));
        // SAFETY: as our caller promises.
        unsafe { self.0.run(&Vec::from_iter(copies.cloned())) }
    }
}

#[test]
fn the_check_at_the_start_passes_a_sound_device_and_no_other() {
    check::device(&devices(1)[0]).unwrap();
    let emulated = || Emulated::new(Duration::ZERO).unwrap();
    let wrong = check::device(&(Arc::new(Faulty(emulated())) as _)).unwrap_err();
    assert!(wrong.0.contains("is not the CPU's"), "{wrong}");
    let broken = emulated();
    broken.fail();
    assert!(check::device(&(Arc::new(broken) as _)).unwrap_err().0.contains("told to fail"));
}

#[test]
fn a_gpu_that_is_not_there_is_an_error() {
    assert!(Cuda::open(1000).is_err());
}
