//! Times a ring worker's encode and decode against a memcpy of the same values.
//!
//! ```text
//! cargo run --release -p ringsum-codec --example speed -- [values=1.2e9] [threads=1] [bits=2] \
//!     [columns=4096] [children=1] [zero_rows=0] [pruned=0] [owns=false] [dtype=bfloat16] \
//!     [pages=small] [steps=5] [any key of Settings::tune=...]
//! ```
//!
//! `zero_rows` is the share of rows that have no gradient, as in an embedding table, and `pruned`
//! that of single values. A worker `owns` only a small part of its sums, so by default it does not.
//! At full size this needs 24 GB of memory.

use std::error::Error;
use std::ops::Range;
use std::time::Instant;

use bytemuck::{cast_slice, cast_slice_mut};
use memmap2::MmapMut;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StudentT;
use ringsum_codec::{
    Codec, Dtype, Encode, Message, OWNER, Place, Settings, Sink, Source, TensorSpec, simd_level,
};

const TENSOR_LEN: usize = 4 << 20;
const CHUNK_LEN: usize = 1 << 18;
const WARM_UP_STEPS: u64 = 2;

struct Options {
    values: usize,
    threads: usize,
    columns: usize,
    children: usize,
    zero_rows: f64,
    pruned: f64,
    owns: bool,
    steps: u64,
    dtype: Dtype,
    has_huge_pages: bool,
    settings: Settings,
}

fn options() -> Result<Options, Box<dyn Error>> {
    let settings = Settings::new(2)?;
    let mut options = Options {
        values: 1_200_000_000,
        threads: 1,
        columns: 4096,
        children: 1,
        zero_rows: 0.0,
        pruned: 0.0,
        owns: false,
        steps: 5,
        dtype: Dtype::Float32,
        has_huge_pages: true,
        settings,
    };
    for argument in std::env::args().skip(1) {
        let (key, value) = argument.split_once('=').ok_or("arguments look like threads=4")?;
        match key {
            "values" => options.values = value.parse::<f64>()? as usize,
            "threads" => options.threads = value.parse()?,
            "columns" => options.columns = value.parse()?,
            "children" => options.children = value.parse()?,
            "zero_rows" => options.zero_rows = value.parse()?,
            "pruned" => options.pruned = value.parse()?,
            "owns" => options.owns = value.parse()?,
            "steps" => options.steps = value.parse()?,
            "dtype" if value == "bfloat16" => options.dtype = Dtype::Bfloat16,
            "pages" if value == "small" => options.has_huge_pages = false,
            "bits" => options.settings = Settings::new(value.parse()?)?,
            _ => options.settings.tune(key, value)?,
        }
    }
    Ok(options)
}

/// Touched already. The runtime's buffers have huge pages, and a caller's often do not.
fn buffer(len: usize, has_huge_pages: bool) -> MmapMut {
    let mut buffer = MmapMut::map_anon(len).expect("enough memory");
    #[cfg(target_os = "linux")]
    if has_huge_pages {
        let _ = buffer.advise(memmap2::Advice::HugePage);
    }
    buffer.fill(0);
    buffer
}

/// One thread's share of the model.
struct Stripe {
    chunks: Vec<Range<usize>>,
    residual: MmapMut,
    staged: MmapMut,
    sums: MmapMut,
    /// Of each chunk: the last, and the first.
    results: Vec<[Vec<u8>; 2]>,
    /// Current and staged.
    recent: [MmapMut; 2],
    /// Of each chunk's residual.
    checksums: Vec<u64>,
}

struct Worker {
    codec: Codec,
    gradients: Vec<MmapMut>,
    children: usize,
    sender: u32,
    dtype: Dtype,
    has_huge_pages: bool,
}

impl Worker {
    fn stripe(&self, blocks: Range<usize>) -> Stripe {
        let layout = self.codec.layout();
        let chunk_blocks = CHUNK_LEN.div_ceil(layout.values(0..1).len());
        let chunk = |start: usize| start..blocks.end.min(start + chunk_blocks);
        let bytes = layout.values(blocks.clone()).len() * size_of::<f32>();
        Stripe {
            chunks: blocks.clone().step_by(chunk_blocks).map(chunk).collect(),
            residual: buffer(bytes, true),
            staged: buffer(bytes, true),
            sums: buffer(bytes, self.has_huge_pages),
            checksums: vec![0; blocks.len().div_ceil(chunk_blocks)],
            recent: [(); 2].map(|()| buffer(bytes / 4, true)),
            results: vec![Default::default(); blocks.len().div_ceil(chunk_blocks)],
        }
    }

    /// Each chunk of a stripe, with its place in the stripe's buffers.
    fn places<'a>(&'a self, chunks: &'a [Range<usize>]) -> impl Iterator<Item = [Range<usize>; 2]> {
        let layout = self.codec.layout();
        chunks.iter().map(move |blocks| {
            let [before, through] = [blocks.start, blocks.end].map(|end| chunks[0].start..end);
            let values = layout.values(before).len()..layout.values(through).len();
            [blocks.clone(), values]
        })
    }

    fn copy(&self, stripe: &mut Stripe) {
        stripe.staged.copy_from_slice(&stripe.residual);
    }

    /// The children's messages are real ones: the first step's result.
    fn encode(&self, step: u64, stripe: &mut Stripe) {
        let [recent, staged_recent] = &mut stripe.recent;
        let chunks = self.places(&stripe.chunks).zip(&mut stripe.results);
        for (([blocks, values], [result, received]), checksum) in chunks.zip(&mut stripe.checksums)
        {
            let tensors = &self.gradients[self.codec.layout().tensors_in(blocks.clone())];
            let source = |bytes| Some(Source { dtype: self.dtype, bytes, factor: 1.0 });
            let gradients: Vec<_> = tensors.iter().map(|tensor| source(&tensor[..])).collect();
            if step == 1 {
                result.clone_into(received);
            }
            result.resize(self.codec.layout().result_len(blocks.clone()), 0);
            let job = Encode {
                step,
                blocks,
                gradients: &gradients,
                children: &vec![
                    Message { sender: OWNER, extra_bits: 0, bytes: received };
                    self.children
                ],
                residual: &cast_slice(&stripe.residual)[values.clone()],
                recent: &recent[values.clone()],
                checksum: Some(*checksum),
                staged: &mut cast_slice_mut(&mut stripe.staged)[values.clone()],
                staged_recent: &mut staged_recent[values],
                sender: self.sender,
                extra_bits: 0,
                message: result,
            };
            let encoded = self.codec.encode(job).expect("finite gradients");
            self.codec.absorb(&encoded.findings);
            *checksum = encoded.checksum;
            encoded.sparse.into_iter().for_each(|sparse| *result = sparse);
        }
        std::mem::swap(&mut stripe.residual, &mut stripe.staged);
        stripe.recent.reverse();
    }

    fn decode(&self, step: u64, stripe: &mut Stripe) {
        for ([blocks, values], [result, _]) in self.places(&stripe.chunks).zip(&stripe.results) {
            let (dtype, size) = (self.dtype, self.dtype.size());
            let mut sums = &mut stripe.sums[values.start * size..];
            let findings = self.codec.decode(step, blocks, result, |Place { values, .. }| {
                let bytes = sums.split_off_mut(..values.len() * size).expect("room for the chunk");
                Sink { dtype, bytes, factor: 1.0 }
            });
            self.codec.absorb(&findings);
        }
    }
}

fn seconds(work: impl FnOnce()) -> f64 {
    let start = Instant::now();
    work();
    start.elapsed().as_secs_f64()
}

/// Of all threads together, so that the slowest does not stand for the others.
fn seconds_on_threads(stripes: &mut [Stripe], work: impl Fn(&mut Stripe) + Sync) -> f64 {
    let timed = &|stripe: &mut Stripe| seconds(|| work(stripe));
    let (first, others) = stripes.split_first_mut().expect("a thread");
    std::thread::scope(|scope| {
        let others = Vec::from_iter(others.iter_mut().map(|it| scope.spawn(move || timed(it))));
        timed(first) + others.into_iter().map(|it| it.join().expect("no panic")).sum::<f64>()
    })
}

fn main() -> Result<(), Box<dyn Error>> {
    let Options {
        values,
        threads,
        columns,
        children,
        zero_rows,
        pruned,
        owns,
        steps,
        dtype,
        has_huge_pages,
        settings,
    } = options()?;
    let spec = TensorSpec {
        name: "weight".into(),
        shape: vec![TENSOR_LEN.min(values).div_ceil(columns), columns],
        exact: false,
        bits: None,
    };
    let random = &mut SmallRng::seed_from_u64(0);
    let noise = random.sample_iter(StudentT::new(4.0)?);
    let mut gradient: Vec<f32> = noise.take(spec.value_count()).collect();
    let rows = gradient.chunks_mut(columns);
    rows.filter(|_| random.random_bool(zero_rows)).for_each(|row| row.fill(0.0));
    gradient.iter_mut().filter(|_| random.random_bool(pruned)).for_each(|value| *value = 0.0);
    let tensors = vec![spec; values.div_ceil(gradient.len())];
    // A bfloat16 is the upper half of a float32.
    let bytes =
        gradient.iter().flat_map(|value| value.to_le_bytes().into_iter().skip(4 - dtype.size()));
    let bytes = Vec::from_iter(bytes);
    let mut gradients: Vec<_> =
        tensors.iter().map(|_| buffer(bytes.len(), has_huge_pages)).collect();
    gradients.iter_mut().for_each(|tensor| tensor.copy_from_slice(&bytes));

    let (codec, sender) = (Codec::new(tensors, settings, 0), OWNER + u32::from(!owns));
    let mut worker = Worker { codec, gradients, children, sender, dtype, has_huge_pages };
    let blocks = worker.codec.layout().block_count();
    let stripe = |thread| worker.stripe(blocks * thread / threads..blocks * (thread + 1) / threads);
    let mut stripes: Vec<_> = (0..threads).map(stripe).collect();

    let mut times = [const { Vec::new() }; 4];
    for step in 0..WARM_UP_STEPS + steps {
        worker.codec.begin();
        let step_times = [
            seconds_on_threads(&mut stripes, |stripe| worker.copy(stripe)),
            seconds_on_threads(&mut stripes, |stripe| worker.encode(step, stripe)),
            seconds_on_threads(&mut stripes, |stripe| worker.decode(step, stripe)),
            seconds(|| worker.codec.commit()),
        ];
        if step >= WARM_UP_STEPS {
            times.iter_mut().zip(step_times).for_each(|(times, time)| times.push(time));
        }
    }
    let [copy, encode, decode, commit] = times.map(|mut times| {
        times.sort_by(f64::total_cmp);
        times[times.len() / 2] * 1e9 / worker.codec.layout().buffer_len() as f64
    });
    println!(
        "{}, {threads} threads, median core-ns a value: memcpy {copy:.3}, encode {encode:.3}, \
         decode {decode:.3}, commit {commit:.3}",
        simd_level()
    );
    Ok(())
}
