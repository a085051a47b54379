//! The part of state transfer that needs the caller's thread: reading its model, and writing it.

use std::ops::Range;

use bytes::Bytes;
use ringsum_protocol::transfer::{Chunk, Chunks, Outcome, Outline, Source, Task};
use ringsum_protocol::{Backend, Owed, Position};
use xxhash_rust::xxh3::Xxh3;

use super::Ring;
use super::owed::{Appendix, WithOwed};
use crate::slice_memory::{PIECE_BYTES, SliceMemory};
use crate::{CallerError, Error};

/// The caller's model, as it stands after the last step that it was given: a header, and a run of
/// bytes that is read and written in place.
pub trait SharedState {
    /// The bytes can be read from now until `release`.
    fn describe(&mut self) -> Result<Description, CallerError>;
    /// What [`Description::is_in_place`] would say, if that is known without describing.
    fn is_in_place(&self) -> bool {
        false
    }
    /// Shows these bytes to `sink`, in order, in as many pieces as it likes.
    fn read(&mut self, bytes: Range<u64>, sink: Sink<'_>) -> Result<(), CallerError>;
    /// Makes room for another worker's state, whose bytes can then be written and read.
    fn prepare(&mut self, header: &[u8], total_bytes: u64) -> Result<(), CallerError>;
    fn write(&mut self, offset: u64, bytes: Vec<u8>) -> Result<(), CallerError>;
    /// Every byte has been written.
    fn finish(&mut self) -> Result<(), CallerError>;
    /// The call is ending, so what was described need no longer be kept.
    fn release(&mut self);
    /// Whether this error is meant to end the call, as Ctrl-C is, and not a failure to save.
    fn is_interrupt(&self, error: &CallerError) -> bool;
}

pub type Sink<'a> = &'a mut (dyn FnMut(&[u8]) + Send);

#[derive(Default)]
pub struct Description {
    pub header: Vec<u8>,
    pub total_bytes: u64,
    /// The bytes are the model's own, and so equal on all members. If not, they are a serialized copy.
    pub is_in_place: bool,
}

/// The state of a caller that shares none.
pub struct NoState;

impl SharedState for NoState {
    fn describe(&mut self) -> Result<Description, CallerError> {
        Ok(Description::default())
    }

    fn read(&mut self, _: Range<u64>, _: Sink<'_>) -> Result<(), CallerError> {
        Ok(())
    }

    fn prepare(&mut self, _: &[u8], _: u64) -> Result<(), CallerError> {
        Ok(())
    }

    fn write(&mut self, _: u64, _: Vec<u8>) -> Result<(), CallerError> {
        Ok(())
    }

    fn finish(&mut self) -> Result<(), CallerError> {
        Ok(())
    }

    fn release(&mut self) {}

    fn is_interrupt(&self, _: &CallerError) -> bool {
        false
    }
}

impl Ring {
    pub(super) fn transfer(
        &self,
        task: Task,
        seen: Position,
        (codec, owed): (Option<Bytes>, Option<Owed>),
        model: &mut dyn SharedState,
    ) -> Result<Outcome, CallerError> {
        let appendix = &mut *self.appendix.lock();
        if matches!(task, Task::Describe) {
            *appendix = Appendix::of(owed);
        }
        let model = &mut WithOwed { model, appendix, values: self.layout().buffer_len() };
        Ok(match task {
            Task::Describe => {
                let codec = codec.ok_or_else(|| failure("its codec has moved on"))?;
                let Description { header, total_bytes, is_in_place } = model.describe()?;
                Outcome::Described(Outline::new(
                    seen,
                    header.into(),
                    codec,
                    total_bytes,
                    is_in_place,
                ))
            }
            Task::Hash(chunks) => {
                let mut hasher = Xxh3::new();
                for index in 0..chunks.count() {
                    model.read(chunks.bytes(index), &mut |piece| hasher.update(piece))?;
                }
                Outcome::Hashed(hasher.digest())
            }
            Task::Digest { id, chunks, indices } => {
                let digest = |index| {
                    let mut hasher = Xxh3::with_seed(Chunk::seed(id, index));
                    model.read(chunks.bytes(index), &mut |piece| hasher.update(piece))?;
                    Ok(hasher.digest())
                };
                let digests =
                    indices.into_iter().map(digest).collect::<Result<_, CallerError>>()?;
                Outcome::Digested { id, digests }
            }
            Task::Copy { id, chunks, ref indices } => Outcome::Copied {
                id,
                chunks: copy(model, &self.node.slice_memory, id, chunks, indices)?,
            },
            Task::Read { id, chunks, index } => {
                Outcome::Read(copy(model, &self.node.slice_memory, id, chunks, &[index])?.remove(0))
            }
            Task::Prepare(ref outline) => {
                model.prepare(&outline.header, outline.total_bytes)?;
                Outcome::Prepared
            }
            Task::Write { id, chunks, index, chunk } => {
                if chunk.bytes.len() as u64 != chunks.len(index) || !chunk.is_intact(id, index) {
                    return Ok(Outcome::Corrupt);
                }
                model.write(chunks.bytes(index).start, chunk.bytes.into())?;
                Outcome::Written
            }
            // Equal bytes need not mean that `load_state` has nothing to do.
            Task::Finish { ref outline, source: Source::Equal } if !outline.is_in_place => {
                let mut own = Vec::new();
                model.read(0..outline.total_bytes, &mut |piece| own.extend_from_slice(piece))?;
                model.prepare(&outline.header, outline.total_bytes)?;
                model.write(0, own)?;
                model.finish()?;
                Outcome::Finished
            }
            Task::Finish { source: Source::Origin | Source::Equal, .. } => Outcome::Finished,
            Task::Finish { ref outline, .. } => {
                model.finish()?;
                let mut workspace = self.node.workspace.write();
                workspace.load_state(outline.position.step, &outline.codec).map_err(failure)?;
                workspace.set_owed(model.appendix.owed.clone());
                Outcome::Finished
            }
        })
    }

    /// Seconds since a state last moved to or from this worker, or to one that it has heard from.
    pub fn seconds_since_transfer(&self) -> f64 {
        let progressed = self.node.state.lock().worker.transfer().progressed();
        progressed.map_or(f64::INFINITY, |at| self.node.now().saturating_sub(at).as_secs_f64())
    }
}

fn copy(
    model: &mut dyn SharedState,
    memory: &SliceMemory,
    id: u64,
    chunks: Chunks,
    indices: &[usize],
) -> Result<Vec<Chunk>, CallerError> {
    let size = |indices: &[usize]| indices.iter().map(|&index| chunks.len(index)).sum::<u64>();
    memory.check_room(size(indices)).map_err(failure)?;
    let mut copies = Vec::with_capacity(indices.len());
    for indices in indices.chunks(PIECE_BYTES / chunks.len(0) as usize) {
        let mut piece = memory.take(size(indices) as usize).map_err(failure)?;
        let (room, mut end, mut parts) = (piece.bytes_mut(), 0, Vec::new());
        for &index in indices {
            let start = end;
            model.read(chunks.bytes(index), &mut |bytes| {
                if let Some(room) = room.get_mut(end..end + bytes.len()) {
                    room.copy_from_slice(bytes);
                }
                end += bytes.len();
            })?;
            if (end - start) as u64 != chunks.len(index) {
                return Err(failure("a buffer gave more or fewer bytes than it was asked for"));
            }
            parts.push((start..end, Chunk::digest(id, index, &room[start..end])));
        }
        let bytes = piece.freeze();
        copies.extend(
            parts.into_iter().map(|(part, digest)| Chunk { bytes: bytes.slice(part), digest }),
        );
    }
    Ok(copies)
}

pub(super) fn failure(why: impl ToString) -> CallerError {
    std::sync::Arc::new(Error::Failed(why.to_string()))
}
