//! Has each of a replica's processes encode and decode its own share of the chunks.
//!
//! The first process has the worker, and so makes every decision. The others only compute: each
//! job names its values in memory that all have mapped, and its answer holds all that it learned.
//! So the bits are the same whoever does a job, and the first process does any that is unusual, or
//! whose process has ended. A process that is stopped is waited for, until the replica kills it.
//! See journal/shares.md.

mod line;
mod request;
mod server;
mod switchboard;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, OnceLock};

use ringsum_codec::{Codec, Encode, Encoded, Layout, Source};
use serde::Deserialize;
use serde_bytes::Bytes;

use self::line::Line;
use self::request::{Attempt, DecodeJob, EncodeJob, EncodeReply, Request, Span};
pub use self::server::serve;
use self::switchboard::Switchboard;
use super::Destination;
use crate::floats::Floats;

/// The first process's side.
pub struct Shares {
    /// For the replica's gradients and their averages. A chunk whose tensors lie elsewhere is not shared out.
    pub memory: Arc<Floats>,
    others: Vec<Switchboard>,
}

/// The memory that jobs may name, which stays the same throughout an attempt.
pub type Regions<'a> = [(&'a Floats, &'a File)];

/// One attempt's use of the processes.
pub struct Sharing {
    shares: Arc<Shares>,
    /// Of the codec's state. If that is replaced in the middle of the attempt, the others lack it.
    digest: u64,
    /// Whether each process knows of the attempt, once it has been needed.
    is_told: Vec<OnceLock<bool>>,
}

impl Shares {
    /// Each of the `sockets` leads to a process that calls [`serve`], in the order of their ranks.
    pub fn new(sockets: Vec<OwnedFd>, values: usize) -> io::Result<Self> {
        let memory = Arc::new(Floats::shareable(values).and_then(Floats::filled)?);
        let greet = |socket| {
            let trunk = Line::new(socket);
            trunk.send_files(&Vec::from_iter(memory.file().map(File::as_fd)))?;
            Ok(Switchboard::new(trunk))
        };
        let others = sockets.into_iter().map(greet).collect::<io::Result<_>>()?;
        Ok(Self { memory, others })
    }

    pub fn processes(&self) -> usize {
        1 + self.others.len()
    }
}

impl Sharing {
    pub fn new(shares: Arc<Shares>, codec: &Codec) -> Self {
        let is_told = vec![OnceLock::new(); shares.others.len()];
        Self { shares, digest: codec.state_digest(), is_told }
    }

    /// As [`Codec::encode`]. `None` leaves the job to the caller, as one without a checksum is.
    pub fn encode(
        &self,
        (codec, regions): (&Codec, &Regions),
        job: &mut Encode<'_>,
    ) -> Option<Encoded> {
        let checksum = job.checksum?;
        let other = self.holder(codec, regions, &job.blocks)?;
        let floats = |values: &[f32]| span(regions, bytemuck::cast_slice::<_, u8>(values));
        let gradient = |source: &Option<Source>| match source {
            Some(it) => Some(Some((span(regions, it.bytes)?, it.dtype, it.factor))),
            None => Some(None),
        };
        let request = Request::Encode(EncodeJob {
            step: job.step,
            blocks: job.blocks.clone(),
            gradients: job.gradients.iter().map(gradient).collect::<Option<_>>()?,
            children: job
                .children
                .iter()
                .map(|it| (it.sender, it.extra_bits, Bytes::new(it.bytes)))
                .collect(),
            residual: floats(job.residual)?,
            recent: span(regions, job.recent)?,
            checksum,
            staged: floats(job.staged)?,
            staged_recent: span(regions, job.staged_recent)?,
            sender: job.sender,
            extra_bits: job.extra_bits,
        });
        self.shares.others[other].ask(|line| {
            let reply: Option<EncodeReply> = exchange(line, &request)?;
            Ok(reply.map(|EncodeReply { encoded, message }| {
                job.message[..message.len()].copy_from_slice(message);
                encoded
            }))
        })?
    }

    /// Decodes a result to its tensors' `destinations`. `None` leaves the job to the caller.
    pub fn decode(
        &self,
        (codec, regions): (&Codec, &Regions),
        (step, blocks, result): (u64, Range<usize>, &[u8]),
        (destinations, factor): (&[Destination], f32),
    ) -> Option<()> {
        let other = self.holder(codec, regions, &blocks)?;
        let place = |destination: &Destination| match destination {
            Destination::Memory(dtype, memory) => {
                Some(Some((span(regions, memory.bytes())?, *dtype)))
            }
            Destination::Ignored => Some(None),
            _ => None,
        };
        let places = destinations.iter().map(place).collect::<Option<_>>()?;
        let result = Bytes::new(result);
        let request = Request::Decode(DecodeJob { step, blocks, result, places, factor });
        self.shares.others[other]
            .ask(|line| exchange(line, &request).map(|found| codec.absorb(&found)))
    }

    /// Which of the others holds these blocks, if one does and is ready for them.
    fn holder(&self, codec: &Codec, regions: &Regions, blocks: &Range<usize>) -> Option<usize> {
        let layout = codec.layout();
        // The divisor is among the exact tensors, and is needed here.
        let has_divisor = codec
            .divisor_tensor()
            .is_some_and(|it| layout.tensors_in(blocks.clone()).contains(&it));
        if blocks.is_empty() || has_divisor || codec.state_digest() != self.digest {
            return None;
        }
        let other = rank_of(layout, blocks, self.shares.processes()).checked_sub(1)?;
        let tell = |line: &mut Line| {
            line.send(&Request::Begin(Attempt::of(codec, &codec.save_state(), regions)))?;
            line.send_files(&Vec::from_iter(regions.iter().map(|(_, file)| file.as_fd())))?;
            line.receive::<()>()
        };
        self.is_told[other]
            .get_or_init(|| self.shares.others[other].ask(tell).is_some())
            .then_some(other)
    }
}

/// Every tensor is cut into one run of rows for each process, as `fully_shard` cuts it, and a chunk
/// goes with its middle block.
fn rank_of(layout: &Layout, blocks: &Range<usize>, processes: usize) -> usize {
    let middle = blocks.start.midpoint(blocks.end);
    let tensors = layout.tensors_in(middle..middle + 1).map(|tensor| layout.tensor_blocks(tensor));
    let mut tensors = tensors.filter(|tensor| tensor.contains(&middle));
    tensors.next().map_or(0, |tensor| (middle - tensor.start) * processes / tensor.len())
}

fn span(regions: &Regions, bytes: *const [u8]) -> Option<Span> {
    regions.iter().enumerate().find_map(|(region, (floats, _))| {
        let start = bytes.addr().checked_sub(floats.as_ptr().addr())?;
        let bytes = start..start + bytes.len();
        (bytes.end <= size_of::<f32>() * floats.len()).then_some(Span { region, bytes })
    })
}

fn exchange<'a, T: Deserialize<'a>>(line: &'a mut Line, request: &Request) -> io::Result<T> {
    line.send(request)?;
    line.receive()
}
