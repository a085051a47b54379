//! The emulated kernel against the CPU.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ringsum_codec::{Device, Launch};
use ringsum_gpu::{Emulated, check};

/// Counts the launches, and those of them whose work the CPU has not done again.
#[derive(Default)]
struct Counting([AtomicUsize; 2]);

impl Device for Counting {
    fn launch(&self, launch: &mut Launch<'_>) {
        Emulated.launch(launch);
        self.0[0].fetch_add(1, Relaxed);
        self.0[1].fetch_add(launch.is_done().into(), Relaxed);
    }
}

#[test]
fn the_kernel_gives_the_bits_of_the_cpu_and_leaves_it_only_extreme_sizes() {
    let seeds = std::env::var("SEEDS").map_or(120, |seeds| seeds.parse().unwrap());
    let counting = Arc::new(Counting::default());
    let device: Arc<dyn Device> = counting.clone();
    (0..seeds).for_each(|seed| check(&device, seed));
    let [launches, counted] = counting.0.each_ref().map(|count| count.load(Relaxed));
    assert!(launches * 6 / 10 < counted && counted < launches, "{counted} of {launches}");
}
