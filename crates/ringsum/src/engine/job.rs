//! The arithmetic on one chunk. This is the only part of a step that runs outside the node's lock.

use std::sync::Arc;

use ringsum_codec::{BadValue, Cause, Encode, Message, Sink};
use ringsum_protocol::Attempt;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::outbox::Room;
use super::seal::body;
use super::{Few, Gradient, Grounds, Readable, Refusal, Routing, Workspace};
use crate::encoding::encode;
use crate::net::{Frame, Label, Pass, Pool};
use crate::timeline::Activity;

/// A run gives out each of its chunks' jobs once, and the next run starts only when they have
/// ended.
pub struct Job {
    pub(super) attempt: Attempt,
    pub(super) routing: Arc<Routing>,
    pub(super) chunk: usize,
    pub(super) work: Work,
    /// What goes before our message: in the seal, the roll so far.
    pub(super) roll: Vec<u8>,
}

#[expect(clippy::large_enum_variant, reason = "a box would be an allocation for each chunk")]
pub(super) enum Work {
    Encode {
        gradients: Few<Option<Gradient>>,
        children: Few<Frame>,
        refusal: Option<Refusal>,
    },
    /// Without `deliver`, only the codec sees the sums.
    Decode {
        result: Frame,
        deliver: bool,
        room: Option<Room>,
    },
}

pub struct Done {
    pub attempt: Attempt,
    pub(super) chunk: usize,
    pub(super) made: Made,
    /// Our own gradient holds a NaN or an infinity in this chunk.
    pub(super) non_finite: bool,
}

pub(super) enum Made {
    Message { frame: Frame, checksum: u64 },
    Sums { digest: u64, refusal: Option<Refusal> },
}

/// What one chunk's result adds to the digest that members vote on.
pub fn chunk_digest(result: &Frame) -> u64 {
    xxh3_64_with_seed(result.wire(), result.label.chunk as u64)
}

impl Job {
    pub fn activity(&self) -> Activity {
        match self.work {
            Work::Encode { .. } => Activity::Encode { chunk: self.chunk },
            Work::Decode { .. } => Activity::Decode { chunk: self.chunk },
        }
    }

    pub fn perform(mut self, workspace: &Workspace, pool: &Arc<Pool>) -> Done {
        let room = match &mut self.work {
            Work::Decode { room, .. } => room.take(),
            Work::Encode { .. } => None,
        };
        let mut non_finite = false;
        let made = match &self.work {
            Work::Decode { result, deliver, .. } => self.decode(result, *deliver, room, workspace),
            Work::Encode { gradients, children, refusal } => {
                let refusals = children.iter().filter_map(Refusal::in_frame).chain(refusal.clone());
                let earlier = refusals.min();
                // Even in a refused round we must learn whether our own gradient is finite.
                let children = if earlier.is_some() { &[] } else { &children[..] };
                match (self.encode(gradients, children, workspace, pool), earlier) {
                    (Ok(made), None) => made,
                    (Ok(_), Some(earlier)) => self.refuse(&earlier, pool),
                    (Err(ours), earlier) => {
                        non_finite = ours.grounds == Grounds::Input;
                        self.refuse(earlier.iter().fold(&ours, Ord::min), pool)
                    }
                }
            }
        };
        Done { attempt: self.attempt, chunk: self.chunk, made, non_finite }
    }

    fn encode(
        &self,
        gradients: &[Option<Gradient>],
        children: &[Frame],
        workspace: &Workspace,
        pool: &Arc<Pool>,
    ) -> Result<Made, Refusal> {
        let (codec, chunk) = (&workspace.codec, &self.routing.chunks[self.chunk]);
        let extra_bits = chunk.route.parent.map_or(0, |parent| parent.extra_bits);
        let values = codec.layout().values(chunk.blocks.clone());
        let len = codec.layout().partial_sum_len(chunk.blocks.clone(), extra_bits);
        let mut frame = self.frame(false, len, pool);

        let messages = chunk.route.children.iter().zip(children);
        let messages =
            messages.map(|(hop, child)| Message { extra_bits: hop.extra_bits, bytes: body(child) });
        let gradients = gradients.iter().map(|gradient| gradient.as_deref().map(Readable::source));
        let residual = workspace.residual.values(values.clone());
        let encoded = codec.encode(Encode {
            step: workspace.codec_step(self.attempt.step),
            blocks: chunk.blocks.clone(),
            gradients: &Few::from_iter(gradients),
            children: &Few::from_iter(messages),
            residual: &residual,
            // SAFETY: chunks are disjoint, and this is the only job that encodes this one.
            staged: unsafe { workspace.residual.staged().slice_mut(values) },
            extra_bits,
            message: &mut frame.payload_mut()[self.roll.len()..],
        });
        encoded.map(|checksum| Made::Message { frame, checksum }).map_err(
            |BadValue { tensor, cause }| {
                let us = &self.routing.names[self.routing.rank][..];
                let (grounds, worker, reason) = match cause {
                    Cause::NotFinite => (Grounds::Input, us, "holds a NaN or an infinity"),
                    Cause::Overflow => (Grounds::Overflow, "*", "makes the sum overflow float32"),
                };
                Refusal {
                    grounds,
                    worker: worker.to_owned(),
                    tensor: codec.layout().tensors()[tensor].name.clone(),
                    reason: reason.to_owned(),
                }
            },
        )
    }

    fn refuse(&self, refusal: &Refusal, pool: &Arc<Pool>) -> Made {
        let bytes = encode(refusal);
        let mut frame = self.frame(true, bytes.len(), pool);
        frame.payload_mut()[self.roll.len()..].copy_from_slice(&bytes);
        Made::Message { frame, checksum: 0 }
    }

    fn decode(
        &self,
        result: &Frame,
        deliver: bool,
        room: Option<Room>,
        workspace: &Workspace,
    ) -> Made {
        let (codec, blocks) = (&workspace.codec, self.routing.chunks[self.chunk].blocks.clone());
        let (step, bytes) = (workspace.codec_step(self.attempt.step), body(result));
        match (result.label.refused, deliver) {
            (true, _) => {}
            // SAFETY: chunks are disjoint, this is the only job that decodes this one, and the run
            // gives out no other until the divisor's has ended.
            (false, true) => unsafe { workspace.outputs.decode(codec, step, blocks, bytes, room) },
            (false, false) => codec.decode_into(step, blocks, bytes, |_, _| Sink::discard()),
        }
        let digest = chunk_digest(result);
        Made::Sums { digest, refusal: Refusal::in_frame(result) }
    }

    /// With room for `len` bytes after the roll.
    fn frame(&self, refused: bool, len: usize, pool: &Arc<Pool>) -> Frame {
        let owned = self.routing.chunks[self.chunk].route.parent.is_none();
        let pass = if owned { Pass::Gather } else { Pass::Reduce };
        let label = Label {
            ring: self.attempt.ring,
            round: self.attempt.round,
            restarts: self.attempt.restarts,
            chunk: self.chunk,
            pass,
            refused,
        };
        let mut frame = pool.frame(label, self.roll.len() + len);
        frame.payload_mut()[..self.roll.len()].copy_from_slice(&self.roll);
        frame
    }
}
