//! Runs a small ring on the CPU and on devices, and compares every bit that comes of it.
//!
//! A worker does so before it trusts its GPU, and the tests do with far worse gradients.

use std::ops::Range;
use std::sync::Arc;

use half::{bf16, f16};
use ringsum_codec::offload::{ResidentSource, Target};
use ringsum_codec::{
    BadValue, Codec, Dtype, Encode, Holdback, Message, Place, Settings, Sink, Source, TensorSpec,
};

use crate::{Device, Fault, Gpu, Gradient, Options, Scaled, Shard, Tensor};

/// The extra bits of each member's message. The last is the owner, and the others' parent.
pub const MEMBERS: [i8; 3] = [-1, 2, 0];

pub struct Trial {
    pub tensors: Vec<TensorSpec>,
    pub settings: Settings,
    pub dtype: Dtype,
    /// Of the gradients. The sums are divided by it.
    pub factor: f32,
    pub steps: u64,
    /// A step that delivers every residual.
    pub flush: Option<u64>,
    pub chunk_blocks: usize,
    pub options: Options,
}

/// Whether a device gives the CPU's bits. It takes some milliseconds.
pub fn device(device: &Arc<dyn Device>) -> Result<(), Fault> {
    for (dtype, bits) in [(Dtype::Float32, 2), (Dtype::Bfloat16, 3), (Dtype::Float16, 7)] {
        let shapes: [&[usize]; 3] = [&[9, 512], &[11, 333], &[600]];
        let trial = Trial {
            tensors: shapes.map(|shape| TensorSpec::new("", shape)).into(),
            settings: Settings { early_steps: 1, ..Settings::new(bits).expect("it is a width") },
            dtype,
            factor: 1.5,
            steps: 4,
            flush: None,
            chunk_blocks: 64,
            options: Options { lanes: 1, lane_bytes: 1 << 18, caches_residual: false },
        };
        let mut random = fastrand::Rng::with_seed(0);
        let mut value = || (random.u8(..) > 0) as u8 as f32 * (random.f32() - 0.5).powi(3);
        trial.compare(std::slice::from_ref(device), |_, _, tensor| {
            Some((0..trial.tensors[tensor].value_count()).map(|_| value()).collect())
        })?;
    }
    Ok(())
}

impl Trial {
    /// Each tensor has a shard on each device. `gradient` is given a step, a member and a tensor.
    /// Returns the owner's use of the devices, for its counts.
    pub fn compare(
        &self,
        devices: &[Arc<dyn Device>],
        mut gradient: impl FnMut(u64, usize, usize) -> Option<Vec<f32>>,
    ) -> Result<Vec<Arc<Gpu>>, Fault> {
        let ring = |devices| MEMBERS.iter().map(move |&bits| Member::new(self, bits, devices));
        let mut on_cpu = ring(&[]).collect::<Result<Vec<_>, _>>()?;
        let mut on_device = ring(devices).collect::<Result<Vec<_>, _>>()?;
        for step in 0..self.steps {
            let gradients = Vec::from_iter((0..MEMBERS.len()).map(|member| {
                let tensors = (0..self.tensors.len()).map(|it| gradient(step, member, it));
                Vec::from_iter(tensors.map(|values| Some(narrow(self.dtype, &values?))))
            }));
            let expected = self.step(&mut on_cpu, step, &gradients)?;
            let found = self.step(&mut on_device, step, &gradients)?;
            if let Some(((what, _), _)) = expected.iter().zip(&found).find(|(a, b)| a != b) {
                return Err(Fault(format!("in step {step} of a trial, {what} is not the CPU's")));
            }
        }
        Ok(on_device.pop().expect("there is an owner").gpus)
    }

    /// All that can be seen of a step, with a name for each part.
    fn step(
        &self,
        members: &mut [Member<'_>],
        step: u64,
        gradients: &[Vec<Option<Vec<u8>>>],
    ) -> Result<Vec<(String, Vec<u8>)>, Fault> {
        let (mut seen, mut sent) = (Vec::new(), Vec::new());
        for (rank, member) in members.iter_mut().enumerate() {
            let children = if member.extra_bits == 0 { &sent[..] } else { &[] };
            let encode = || member.encode(step, &gradients[rank], children);
            let messages = match std::panic::catch_unwind(std::panic::AssertUnwindSafe(encode)) {
                Ok(outcome) => outcome?,
                Err(why) => Err(*why
                    .downcast::<Fault>()
                    .unwrap_or_else(|it| std::panic::resume_unwind(it)))?,
            };
            let messages = match messages {
                Ok(messages) => messages,
                Err(bad) => return Ok(vec![(format!("the refusal, {bad:?},"), Vec::new())]),
            };
            let Version { residual, holdback, checksums } = &member.staged;
            let parts = [
                ("message", messages.concat()),
                ("residual", bytemuck::cast_slice(residual).to_vec()),
                ("holdback", bytemuck::cast_slice(holdback).to_vec()),
                ("checksum", bytemuck::cast_slice(checksums).to_vec()),
            ];
            seen.extend(parts.map(|(what, bytes)| (format!("member {rank}'s {what}"), bytes)));
            sent.push(messages);
        }
        for (rank, member) in members.iter_mut().enumerate() {
            seen.push((
                format!("member {rank}'s sum"),
                member.decode(step, &sent[sent.len() - 1])?,
            ));
            std::mem::swap(&mut member.current, &mut member.staged);
            member.codec.commit(false);
            seen.push((format!("member {rank}'s state"), member.codec.save_state().to_vec()));
        }
        Ok(seen)
    }
}

#[derive(Clone)]
struct Version {
    residual: Vec<f32>,
    holdback: Vec<f32>,
    /// By chunk.
    checksums: Vec<u64>,
}

struct Member<'a> {
    trial: &'a Trial,
    extra_bits: i8,
    codec: Codec,
    chunks: Vec<Range<usize>>,
    current: Version,
    staged: Version,
    /// None for a member on the CPU.
    gpus: Vec<Arc<Gpu>>,
}

impl<'a> Member<'a> {
    fn new(trial: &'a Trial, extra_bits: i8, devices: &[Arc<dyn Device>]) -> Result<Self, Fault> {
        let codec = Codec::new(trial.tensors.clone(), trial.settings.clone(), 0);
        let (blocks, each) = (codec.layout().block_count(), trial.chunk_blocks);
        let chunks = Vec::from_iter((0..blocks).step_by(each).map(|at| at..blocks.min(at + each)));
        let residual = vec![0.0; codec.layout().buffer_len()];
        let zeros =
            Version { holdback: residual.clone(), residual, checksums: vec![0; chunks.len()] };
        let gpu =
            |device: &Arc<dyn Device>| Gpu::new(device.clone(), codec.tables(), trial.options);
        let gpus = devices.iter().map(|it| gpu(it).map(Arc::new)).collect::<Result<_, _>>()?;
        Ok(Self { trial, extra_bits, codec, chunks, current: zeros.clone(), staged: zeros, gpus })
    }

    /// `None` for a member on the CPU.
    fn on_device(&self, bytes: &[u8]) -> Result<Option<Arc<Tensor>>, Fault> {
        let (dtype, mut buffers, mut shards) = (self.trial.dtype, Vec::new(), Vec::new());
        let bound = |index| bytes.len() / dtype.size() * index / self.gpus.len();
        for (index, gpu) in self.gpus.iter().enumerate() {
            let (buffer, values) =
                (gpu.bus.allocate(bytes.len() + 1)?, bound(index)..bound(index + 1));
            shards.push(Shard { gpu: gpu.clone(), address: buffer.address, values });
            buffers.push(buffer);
        }
        // SAFETY: the tensor owns its buffers.
        let tensor = unsafe { Tensor::new(dtype, shards, buffers) };
        tensor.write(0..tensor.value_count(), Some(bytes))?;
        Ok((!self.gpus.is_empty()).then(|| Arc::new(tensor)))
    }

    /// The messages, like each child's, are by chunk.
    fn encode(
        &mut self,
        step: u64,
        gradients: &[Option<Vec<u8>>],
        children: &[Vec<Vec<u8>>],
    ) -> Result<Result<Vec<Vec<u8>>, BadValue>, Fault> {
        let Trial { dtype, factor, flush, .. } = *self.trial;
        if flush == Some(step) {
            self.codec.begin_flush()
        } else {
            self.codec.begin()
        }
        let (mut here, mut there) = (Vec::new(), Vec::new());
        for bytes in gradients {
            let tensor = bytes.as_ref().map_or(Ok(None), |bytes| self.on_device(bytes))?;
            let bytes = bytes.as_deref().filter(|_| tensor.is_none());
            here.push(bytes.map(|bytes| Source { dtype, bytes, factor }));
            there.push(tensor.map(|tensor| Gradient::new(tensor, factor)));
        }

        let Self { codec, current, staged, extra_bits, .. } = self;
        let encode = |(chunk, blocks): (usize, &Range<usize>)| {
            let layout = codec.layout();
            let (tensors, values) =
                (layout.tensors_in(blocks.clone()), layout.values(blocks.clone()));
            let children = MEMBERS.iter().zip(children);
            let children =
                children.map(|(&extra_bits, it)| Message { extra_bits, bytes: &it[chunk] });
            let mut message = vec![0; layout.partial_sum_len(blocks.clone(), *extra_bits)];
            let mut job = Encode {
                step,
                blocks: blocks.clone(),
                gradients: &here[tensors.clone()],
                children: &Vec::from_iter(children),
                residual: &current.residual[values.clone()],
                staged: &mut staged.residual[values.clone()],
                holdback: (*extra_bits == 0).then(|| Holdback {
                    held: &current.holdback[values.clone()],
                    staged: &mut staged.holdback[values],
                }),
                extra_bits: *extra_bits,
                message: &mut message,
            };
            let mut attempt = |checksum: Option<u64>| {
                let sources = there[tensors.clone()].iter();
                let sources =
                    Vec::from_iter(sources.map(|it| Some(it.as_ref()?.source(checksum.is_some()))));
                let sources = sources.iter().map(|it| Some(it.as_ref()? as &dyn ResidentSource));
                codec.encode_resident(job.reborrow(), &Vec::from_iter(sources), checksum)
            };
            let encoded = attempt(Some(current.checksums[chunk])).or_else(|_| attempt(None))?;
            staged.checksums[chunk] = encoded.checksum;
            Ok(encoded.sparse.unwrap_or(message))
        };
        Ok(self.chunks.iter().enumerate().map(encode).collect())
    }

    fn decode(&self, step: u64, result: &[Vec<u8>]) -> Result<Vec<u8>, Fault> {
        let (dtype, factor) = (self.trial.dtype, self.trial.factor.recip());
        let unwritten = |it: &TensorSpec| vec![u8::MAX; it.value_count() * dtype.size()];
        let mut here = Vec::from_iter(self.trial.tensors.iter().flat_map(unwritten));
        let there = self.trial.tensors.iter().map(|it| self.on_device(&unwritten(it)));
        let there = there.filter_map(Result::transpose).collect::<Result<Vec<_>, _>>()?;
        let sinks = Vec::from_iter(there.iter().map(|tensor| Scaled { tensor, factor }));
        let mut rest = &mut here[..];
        for (blocks, message) in self.chunks.iter().zip(result) {
            self.codec.decode_to(
                step,
                blocks.clone(),
                message,
                |Place { tensor, values, .. }| {
                    let bytes = rest.split_off_mut(..values.len() * dtype.size()).expect("it fits");
                    let sink = Target::Host(Sink { dtype, bytes, factor });
                    sinks.get(tensor).map_or(sink, |sink| Target::Resident(sink))
                },
            );
        }
        let read = there.iter().map(|tensor| tensor.read(0..tensor.value_count()));
        Ok(if there.is_empty() { here } else { read.collect::<Result<Vec<_>, _>>()?.concat() })
    }
}

fn narrow(dtype: Dtype, values: &[f32]) -> Vec<u8> {
    match dtype {
        Dtype::Float32 => bytemuck::cast_slice(values).to_vec(),
        Dtype::Bfloat16 => values.iter().flat_map(|&it| bf16::from_f32(it).to_le_bytes()).collect(),
        Dtype::Float16 => values.iter().flat_map(|&it| f16::from_f32(it).to_le_bytes()).collect(),
    }
}
