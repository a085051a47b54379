//! Holds a device against the CPU, on drawn shapes, widths, zeros and sizes.

use std::sync::Arc;

use bytemuck::{cast_slice, cast_slice_mut};
use fastrand::Rng;
use half::{bf16, f16};
use ringsum_codec::{
    Codec, Device, Dtype, Encode, Encoded, Findings, Message, OWNER, Settings, Sink, Source,
    TensorSpec,
};

const STEPS: u64 = 4;
const SHAPES: [&[usize]; 8] =
    [&[128, 128], &[70, 100], &[4, 200], &[20, 64], &[300, 9], &[40], &[5000], &[1100]];
/// The extra bits of two leaves, and of the member that adds them up. The owner comes last.
const EXTRA_BITS: [i8; 4] = [-1, 0, 2, 0];

/// Panics unless four members send, keep, find and deliver just the same with the `device` as without.
pub fn check(device: &Arc<dyn Device>, seed: u64) {
    let random = &mut Rng::with_seed(seed);
    let shape = SHAPES[seed as usize % SHAPES.len()];
    let mut settings = Settings { early_steps: 2, ..Settings::new(random.u8(1..=8)).unwrap() };
    if random.bool() {
        settings.levels = [(); _].map(|()| random.choice([2, 3, 4, 5, 6, 11, 256]).unwrap());
    }
    // One leaf that outweighs the others, behind coarse hops, makes the owner's input noisy.
    let loudness = if random.u8(..6) == 0 { 10.0 } else { 1.0 };
    if loudness > 1.0 {
        settings.levels = [2, 4, 2, 2, 2, 2];
    }
    settings.row_column_scales = random.u8(..8) > 0;
    let dtype = random.choice([Dtype::Float32, Dtype::Bfloat16, Dtype::Float16]).unwrap();
    let codec = || Codec::new(vec![TensorSpec::new("", shape)], settings.clone(), seed);
    let mut chains = [codec(), codec().with_device(device.clone())].map(Chain::new);
    for step in 0..STEPS {
        // The last of these are rare, and so the CPU's.
        let factor =
            random.choice([1.0, 1.0, 1.0, 1.0, 0.3, 1e-3, 500.0, 1e-9, 1e-25, 1e25]).unwrap();
        let pattern = random.u64(..);
        let gradients = EXTRA_BITS.map(|_| gradient(shape, dtype, pattern, random));
        let mut sources = gradients.each_ref().map(|words| Source {
            dtype,
            bytes: &cast_slice(words)[..words.len() * dtype.size()],
            factor,
        });
        sources[0].factor *= loudness;
        let [expected, found] = chains.each_mut().map(|chain| chain.step(step, sources));
        for (member, (expected, found)) in expected.0.iter().zip(&found.0).enumerate() {
            assert!(expected == found, "member {member} in step {step} of seed {seed}");
        }
        assert!(expected == found, "the sums of step {step} of seed {seed}");
    }
}

/// The `pattern` picks the zeros, which all members share.
fn gradient(shape: &[usize], dtype: Dtype, pattern: u64, random: &mut Rng) -> Vec<u32> {
    let (len, columns) = (shape.iter().product(), shape[shape.len() - 1]);
    let drawn = |place: usize| Rng::with_seed(pattern ^ place as u64).f32();
    let mut words = vec![0; len];
    for at in 0..len {
        let (row, column) = (drawn((at / columns) << 20), drawn((at % columns) << 40));
        let zeros = [
            false,
            false,
            drawn(at) < 0.002,
            drawn(at) < 0.5,
            drawn(at) < 0.95,
            row < 0.8,
            column < 0.3,
            at < len / 2,
        ];
        let is_zero = zeros[(pattern >> 8) as usize % zeros.len()];
        let scale = (row * column + 0.01).powi(pattern as i32 & 3);
        let value = if is_zero { 0.0 } else { (random.f32() - 0.5).powi(3) * scale * 100.0 };
        match dtype {
            Dtype::Float32 => words[at] = value.to_bits(),
            Dtype::Bfloat16 => cast_slice_mut(&mut words)[at] = bf16::from_f32(value).to_bits(),
            Dtype::Float16 => cast_slice_mut(&mut words)[at] = f16::from_f32(value).to_bits(),
        }
    }
    words
}

/// Four members that sum one tensor.
pub struct Chain {
    codec: Codec,
    accounts: [(Vec<u32>, Vec<u8>, u64); EXTRA_BITS.len()],
}

/// A member's message, its findings and its accounts.
type Hop = (Vec<u8>, Encoded, Vec<u32>, Vec<u8>);

impl Chain {
    pub fn new(codec: Codec) -> Self {
        let len = codec.layout().buffer_len();
        Self { codec, accounts: [(); _].map(|()| (vec![0; len], vec![0; len], 0)) }
    }

    pub fn step(
        &mut self,
        step: u64,
        gradients: [Source<'_>; 4],
    ) -> (Vec<Hop>, Vec<u32>, Findings) {
        self.codec.begin();
        let (codec, mut hops) = (&self.codec, Vec::<Hop>::new());
        let (blocks, len) = (0..codec.layout().block_count(), codec.layout().buffer_len());
        for (member, (residual, recent, checksum)) in self.accounts.iter_mut().enumerate() {
            let children = [0..0, 0..0, 0..2, 2..3][member].clone().map(|child| Message {
                sender: child as u32 + 1,
                extra_bits: EXTRA_BITS[child],
                bytes: &hops[child].0,
            });
            let mut message =
                vec![0; codec.layout().partial_sum_len(blocks.clone(), EXTRA_BITS[member])];
            let (mut staged, mut staged_recent) = (vec![0; len], vec![0; len]);
            let job = Encode {
                step,
                blocks: blocks.clone(),
                gradients: &[Some(gradients[member])],
                children: &Vec::from_iter(children),
                residual: cast_slice(residual),
                recent,
                checksum: Some(*checksum),
                staged: cast_slice_mut(&mut staged),
                staged_recent: &mut staged_recent,
                sender: if member == 3 { OWNER } else { member as u32 + 1 },
                extra_bits: EXTRA_BITS[member],
                message: &mut message,
            };
            let mut encoded = codec.encode(job).expect("finite values and whole accounts");
            (*residual, *recent, *checksum) =
                (staged.clone(), staged_recent.clone(), encoded.checksum);
            hops.push((encoded.sparse.take().unwrap_or(message), encoded, staged, staged_recent));
        }
        let (Source { dtype, bytes, factor }, mut sums) = (gradients[0], vec![0; len]);
        let bytes = &mut cast_slice_mut(&mut sums)[..bytes.len()];
        let mut sink = Some(Sink { dtype, bytes, factor: 0.25 / factor });
        let findings = codec.decode(step, blocks, &hops[3].0, |_| sink.take().expect("one tensor"));
        codec.absorb(&findings);
        self.codec.commit();
        (hops, sums, findings)
    }
}
