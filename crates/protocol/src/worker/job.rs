//! The arithmetic on one chunk, which a driver may do on any thread while the worker goes on.

use std::sync::Arc;

use bytes::Bytes;
use ringsum_engine::{Chunk, Few, HELD_CHUNK, Pass, Routing};

use crate::backend::{Backend, BadValue, Encoded};
use crate::encoding::encode;
use crate::frame::{Frame, Label, Pool};
use crate::notes::{Note, make_fit};
use crate::refusal::{Grounds, Refusal};
use crate::view::Attempt;

/// A run gives out each of its chunks' jobs once, and the next run starts only when they have
/// ended.
pub struct ChunkJob<B: Backend> {
    pub(super) attempt: Attempt,
    pub(super) routing: Arc<Routing>,
    /// The members', by rank.
    pub(super) names: Arc<Vec<String>>,
    /// Ours.
    pub(super) rank: usize,
    pub chunk: usize,
    pub(super) work: Work<B>,
}

#[expect(clippy::large_enum_variant, reason = "a box would be an allocation for each chunk")]
pub(super) enum Work<B: Backend> {
    Encode {
        gradients: Few<Option<B::Gradient>>,
        children: Few<Frame>,
        refusal: Option<Refusal>,
        /// What goes before our message: in the seal, the roll so far.
        roll: Vec<u8>,
        /// Our caller's, which goes after the roll.
        note: Option<Bytes>,
    },
    Decode {
        result: Frame,
        room: Option<B::Room>,
    },
}

pub struct Done {
    pub(super) attempt: Attempt,
    pub(super) chunk: usize,
    pub(super) made: Made,
}

pub(super) enum Made {
    /// `non_finite`: our own gradient holds a NaN or an infinity in this chunk.
    Message {
        frame: Frame,
        checksum: u64,
        non_finite: bool,
    },
    Sums {
        digest: u64,
        refusal: Option<Refusal>,
    },
}

impl<B: Backend> ChunkJob<B> {
    pub fn encodes(&self) -> bool {
        matches!(self.work, Work::Encode { .. })
    }

    /// The backend must have been locked before the worker was let go, so that no later attempt can
    /// slip in between. `me` is the worker's name.
    pub fn perform(self, backend: &B, pool: &Arc<Pool>, me: &str) -> Done {
        let Self { attempt, routing, names, rank, chunk: index, work } = self;
        let chunk = &routing.chunks[index];
        let made = match work {
            Work::Decode { result, room } => {
                if !result.label.refused {
                    backend.decode(attempt.step, chunk, result.body(), room);
                }
                Made::Sums { digest: result.digest(), refusal: Refusal::in_frame(&result) }
            }
            Work::Encode { gradients, children, mut refusal, mut roll, note } => {
                if index == HELD_CHUNK {
                    let mut notes = Vec::from_iter(children.iter().flat_map(Frame::notes));
                    notes.extend(note.as_deref().map(|bytes| Note { rank, bytes }));
                    refusal = refusal.into_iter().chain(make_fit(&mut notes, &names)).min();
                    roll.extend(encode(&notes));
                }
                let new_frame = |refused, len| {
                    let label = label(attempt, index, chunk, refused);
                    let mut frame = pool.frame(label, roll.len() + len);
                    frame.payload_mut()[..roll.len()].copy_from_slice(&roll);
                    frame
                };
                let earlier = children.iter().filter_map(Refusal::in_frame).chain(refusal).min();
                // Even in a refused round we must learn whether our own gradient is finite.
                let children = if earlier.is_some() { &[] } else { &children[..] };
                let mut frame = new_frame(false, chunk.message_bytes);
                let message = &mut frame.payload_mut()[roll.len()..];
                let encoded = backend.encode(attempt.step, chunk, &gradients, children, message);
                if let Ok(Encoded { body: Some(body), .. }) = &encoded {
                    frame = new_frame(false, body.len());
                    frame.payload_mut()[roll.len()..].copy_from_slice(body);
                }
                let ours = u16::try_from(rank).ok().filter(|_| backend.is_dropping());
                let droppers = children.iter().flat_map(Frame::droppers).chain(ours);
                frame = frame.with_droppers(&droppers.collect());
                let non_finite = encoded.as_ref().is_err_and(|bad| !bad.is_overflow);
                let mut checksum = encoded.as_ref().map_or(0, |encoded| encoded.checksum);
                let ours = encoded.err().map(|bad| refusal_of(bad, me));
                if let Some(refusal) = earlier.into_iter().chain(ours).min() {
                    let bytes = encode(&refusal);
                    (frame, checksum) = (new_frame(true, bytes.len()), 0);
                    frame.payload_mut()[roll.len()..].copy_from_slice(&bytes);
                }
                Made::Message { frame, checksum, non_finite }
            }
        };
        Done { attempt, chunk: index, made }
    }
}

fn label(attempt: Attempt, index: usize, chunk: &Chunk, refused: bool) -> Label {
    let Attempt { ring, round, restarts, .. } = attempt;
    let pass = if chunk.route.parent.is_none() { Pass::Gather } else { Pass::Reduce };
    Label { ring, round, restarts, chunk: index, pass, refused, droppers: 0 }
}

fn refusal_of(BadValue { tensor, is_overflow }: BadValue, me: &str) -> Refusal {
    let (grounds, worker, reason) = match is_overflow {
        false => (Grounds::Input, me, "holds a NaN or an infinity"),
        true => (Grounds::Overflow, "*", "makes the sum overflow float32"),
    };
    Refusal { grounds, worker: worker.to_owned(), tensor, reason: reason.to_owned() }
}
