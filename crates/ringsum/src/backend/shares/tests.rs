//! Threads stand in for the other processes. They reach the memory by mappings of their own.

use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::Relaxed;

use ringsum_codec::{Dtype, Settings, TensorSpec};
use ringsum_protocol::Backend;

use super::*;
use crate::backend::steady::{Member, members, step};
use crate::backend::{Gradient, Readable, Writable};

const SHAPES: [[usize; 2]; 3] = [[2800, 150], [1, 77], [3900, 99]];
const VALUES: usize = 1 << 20;
const STEPS: u64 = 12;

struct Part(Arc<Floats>, Range<usize>);

impl Readable for Part {
    fn source(&self) -> Source<'_> {
        // SAFETY: the test writes only between steps.
        unsafe { self.0.slice(self.1.clone()) }.into()
    }
}

// SAFETY: the test reads only between steps.
unsafe impl Writable for Part {
    fn bytes(&self) -> *mut [u8] {
        // SAFETY: the same.
        bytemuck::cast_slice_mut(unsafe { self.0.slice_mut(self.1.clone()) })
    }
}

fn shares_of(processes: usize) -> Arc<Shares> {
    let (ours, theirs): (Vec<_>, Vec<_>) =
        (1..processes).map(|_| UnixStream::pair().unwrap()).unzip();
    let shares = Shares::new(ours.into_iter().map(Into::into).collect(), 2 * VALUES).unwrap();
    theirs.into_iter().for_each(|socket| drop(serve(socket.into(), 2 * VALUES).unwrap()));
    shares.into()
}

/// Heavy tails, with zeros in some steps and a spike in one.
fn gradient(rank: usize, number: u64, tensor: usize, values: &mut [f32]) {
    let mut random = fastrand::Rng::with_seed(number << 16 | (rank * 8 + tensor) as u64);
    let size = if (number, rank) == (7, 1) { 1e4 } else { 1.0 };
    for (at, value) in values.iter_mut().enumerate() {
        let is_zero = number % 4 == 1 && at % 3000 < 1000;
        let drawn = (random.f32() - 0.5) / (random.f32() + 1e-4) * (1 + at % 7) as f32;
        *value = if is_zero { 0.0 } else { size * drawn };
    }
}

/// What every member has after each step: its averages, its residual, and its codec's state.
fn train(processes: usize, mut between: impl FnMut(u64, &[Arc<Shares>], &[Member])) -> Vec<u64> {
    let dir = tempfile::tempdir().unwrap();
    let mut members = members(3, dir.path(), |config| {
        let exact = |name| TensorSpec { exact: true, ..TensorSpec::new(name, [1]) };
        let summed = SHAPES.iter().enumerate().map(|(at, it)| TensorSpec::new(at.to_string(), *it));
        config.tensors = [exact("(held)"), exact("(weight)")].into_iter().chain(summed).collect();
        config.divisor = Some(1);
        config.codec = Settings { early_steps: 3, ..Settings::new(2).unwrap() };
    });
    let shares = Vec::from_iter(members.iter().map(|_| shares_of(processes)));
    for ((_, workspace), shares) in members.iter().zip(&shares).filter(|_| processes > 1) {
        workspace.write().share_out(shares.clone());
    }
    let mut seen = Vec::new();
    for number in 0..STEPS {
        between(number, &shares, &members);
        let mut gradients = Vec::new();
        for (rank, ((_, workspace), shares)) in members.iter().zip(&shares).enumerate() {
            let (workspace, memory) = (workspace.read(), &shares.memory);
            workspace.outputs.open(0.5, None);
            let mut own = vec![None, Some(Arc::new(vec![1.0 + rank as f32]) as Gradient)];
            for tensor in 2..2 + SHAPES.len() {
                let values = workspace.codec.layout().tensor_values(tensor);
                // SAFETY: no step is under way.
                gradient(rank, number, tensor, unsafe { memory.slice_mut(values.clone()) });
                let average = Part(memory.clone(), VALUES + values.start..VALUES + values.end);
                let average = Destination::Memory(Dtype::Float32, Arc::new(average));
                workspace.outputs.divert(tensor, average);
                let is_used = (number, tensor) != (5, 4) && (rank, tensor) != (2, 3);
                own.push(is_used.then(|| Arc::new(Part(memory.clone(), values)) as Gradient));
            }
            gradients.push(own);
        }
        step(&mut members, &gradients);
        for ((_, workspace), shares) in members.iter().zip(&shares) {
            let workspace = workspace.read();
            assert!(workspace.outputs.close());
            // SAFETY: no step is under way.
            let averages = unsafe { shares.memory.slice(VALUES..2 * VALUES) };
            let residual = workspace.residual.values(0..workspace.codec.layout().buffer_len());
            let digest = |values| xxhash_rust::xxh3::xxh3_64(bytemuck::cast_slice(values));
            seen.extend([digest(averages), digest(&residual), workspace.state_digest()]);
        }
    }
    seen
}

fn answers(shares: &Shares) -> Vec<usize> {
    shares.others.iter().map(|process| process.answers.swap(0, Relaxed)).collect()
}

#[test]
fn every_process_does_its_share_and_the_bits_are_those_of_one_process() {
    let shared = train(4, |number, shares, members| {
        let chunks = members[0].0.routing().unwrap().chunks.len();
        for answered in answers(&shares[0]) {
            // A quarter of the chunks are encoded and decoded, but the first step has no residual.
            assert!(number < 2 || (chunks / 3..chunks).contains(&answered), "{answered} {chunks}");
        }
    });
    assert_eq!(shared, train(1, |_, _, _| {}));
}

#[test]
fn the_first_process_takes_over_the_share_of_one_that_has_ended() {
    let shared = train(3, |number, shares, _| {
        let Switchboard { trunk, idle, .. } = &shares[1].others[0];
        if number == 6 {
            let end = |line: &Line| line.socket.shutdown(Shutdown::Both).unwrap();
            idle.lock().iter().for_each(end);
            end(&trunk.lock());
        }
        assert_eq!(answers(&shares[1])[0] > 0, (1..=6).contains(&number));
    });
    assert_eq!(shared, train(1, |_, _, _| {}));
}

#[test]
fn a_damaged_residual_is_dropped_whichever_process_reads_it() {
    let damage = |number, _: &[Arc<Shares>], members: &[Member]| {
        let workspace = members[0].1.read();
        for (floats, _) in workspace.residual.regions().filter(|_| number == STEPS - 1) {
            // SAFETY: no step is under way.
            let value = unsafe { floats.slice_mut(200_000..200_001) };
            value[0] += 1.0;
        }
    };
    let shared = train(4, damage);
    assert_eq!(shared, train(1, damage));
    assert_ne!(shared, train(1, |_, _, _| {}));
}
