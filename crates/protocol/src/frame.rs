//! A chunk as it travels: a header, and compressed values or a refusal.
//!
//! The connection vouches for the job and the sender, so a frame names neither, and a result can be
//! passed on as the very bytes that it came in.

use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use ringsum_engine::{HELD_CHUNK, Pass};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::notes::{Note, total_bytes};
use crate::roll::Roll;
use crate::view::RingId;

/// A frame starts with its kind and its payload's length, and then its ring, round, number and restarts,
/// and last its [`Label::droppers`].
const HEADER_BYTES: usize = 5 + LABEL_BYTES;
pub const LABEL_BYTES: usize = 24;

/// The kind of a frame is this, with flags. Smaller kinds are left to the link.
const CHUNK: u8 = 4;
const GATHER: u8 = 1;
const REFUSED: u8 = 2;
/// A frame with more notes than this is of a size that will not come again, and would clog its pool.
const POOLED_NOTES_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Label {
    pub ring: RingId,
    pub round: u64,
    pub restarts: u16,
    pub chunk: usize,
    pub pass: Pass,
    /// The payload is a refusal, and not values.
    pub refused: bool,
    /// How many of [`Frame::droppers`] end its payload.
    pub droppers: u16,
}

impl Label {
    pub fn is_kind(kind: u8) -> bool {
        kind & !(GATHER | REFUSED) == CHUNK
    }

    pub fn parse(kind: u8, bytes: [u8; LABEL_BYTES]) -> Self {
        let word = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
        Self {
            ring: RingId { number: word(0), nonce: word(1) },
            round: u64::from(word(2)) | u64::from(word(3)) << 32,
            restarts: u16::from_le_bytes([bytes[20], bytes[21]]),
            chunk: word(4) as usize,
            pass: if kind & GATHER == 0 { Pass::Reduce } else { Pass::Gather },
            refused: kind & REFUSED != 0,
            droppers: u16::from_le_bytes([bytes[22], bytes[23]]),
        }
    }
}

/// One chunk's message or result, ready for the wire. Its clones share its bytes.
#[derive(Clone)]
pub struct Frame {
    pub label: Label,
    buffer: Arc<[u8]>,
    len: usize,
    pool: Arc<Pool>,
}

impl Frame {
    pub fn wire(&self) -> &[u8] {
        &self.buffer[..self.len]
    }

    pub fn payload(&self) -> &[u8] {
        &self.buffer[HEADER_BYTES..self.len]
    }

    pub fn payload_mut(&mut self) -> &mut [u8] {
        &mut self.wire_mut()[HEADER_BYTES..]
    }

    /// The ranks, of those whose parts it holds, that have dropped some of their residuals. So all
    /// know of each loss before its step can commit.
    pub(crate) fn droppers(&self) -> impl Iterator<Item = u16> {
        let ranks = self.cut_off_droppers().unwrap_or_default().1;
        ranks.as_chunks().0.iter().map(|&rank| u16::from_le_bytes(rank))
    }

    /// They are known only once the values have been written. There are seldom any, so those are copied.
    pub(crate) fn with_droppers(self, ranks: &BTreeSet<u16>) -> Self {
        if ranks.is_empty() {
            return self;
        }
        let (label, len) =
            (Label { droppers: ranks.len() as u16, ..self.label }, self.payload().len());
        let mut frame = self.pool.frame(label, len + 2 * ranks.len());
        let (values, tail) = frame.payload_mut().split_at_mut(len);
        values.copy_from_slice(self.payload());
        tail.as_chunks_mut()
            .0
            .iter_mut()
            .zip(ranks)
            .for_each(|(to, rank)| *to = rank.to_le_bytes());
        frame
    }

    fn cut_off_droppers(&self) -> Option<(&[u8], &[u8])> {
        let at = self.payload().len().checked_sub(2 * usize::from(self.label.droppers))?;
        Some(self.payload().split_at(at))
    }

    fn wire_mut(&mut self) -> &mut [u8] {
        &mut Arc::get_mut(&mut self.buffer).expect("it is written before it is cloned")[..self.len]
    }

    /// The memory that it holds.
    pub fn footprint(&self) -> usize {
        self.buffer.len()
    }

    /// The roll and the notes, which only the held chunk carries, and the body that follows them.
    pub(crate) fn parts(&self) -> Option<(Roll, Vec<Note<'_>>, &[u8])> {
        let (payload, _) = self.cut_off_droppers()?;
        let ((roll, notes), body) = match self.label.chunk {
            HELD_CHUNK => postcard::take_from_bytes(payload).ok()?,
            _ => (Default::default(), payload),
        };
        Some((roll, notes, body))
    }

    /// The roll and the body.
    pub(crate) fn split(&self) -> Option<(Roll, &[u8])> {
        self.parts().map(|(roll, _, body)| (roll, body))
    }

    pub(crate) fn notes(&self) -> Vec<Note<'_>> {
        self.parts().map(|(_, notes, _)| notes).unwrap_or_default()
    }

    /// The values or the refusal in a frame that has been checked.
    pub fn body(&self) -> &[u8] {
        self.split().expect("it was checked when it came").1
    }

    /// What a chunk's result adds to the digest that members vote on.
    pub(crate) fn digest(&self) -> u64 {
        xxh3_64_with_seed(self.wire(), self.label.chunk as u64)
    }
}

impl fmt::Debug for Frame {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.label.fmt(f)
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        if self.len > POOLED_NOTES_BYTES && total_bytes(&self.notes()) > POOLED_NOTES_BYTES {
            return;
        }
        // Clones let go under the lock, so exactly one of them finds that it is the last.
        let mut free = self.pool.free.lock();
        let buffer = std::mem::take(&mut self.buffer);
        if Arc::strong_count(&buffer) == 1 && free.bytes < self.pool.limit_bytes {
            free.bytes += buffer.len();
            free.by_size.entry(buffer.len()).or_default().push(buffer);
        }
    }
}

/// Frames' buffers by size, used again from step to step so that a steady step faults in no page.
pub struct Pool {
    free: Mutex<Free>,
    /// A peer chooses the sizes of the frames that it sends, and so could fill any pool.
    limit_bytes: usize,
    /// What usual steps may leave in it. A flush leaves far more.
    usual_bytes: usize,
}

#[derive(Default)]
struct Free {
    by_size: HashMap<usize, Vec<Arc<[u8]>>>,
    /// Those that have lain here since [`Pool::take_idle`] was last called.
    idle: HashMap<usize, Vec<Arc<[u8]>>>,
    bytes: usize,
}

impl Free {
    fn take(&mut self, size: usize) -> Option<Arc<[u8]>> {
        let mut lists = [&mut self.by_size, &mut self.idle].into_iter();
        lists.find_map(|it| it.get_mut(&size)?.pop()).inspect(|_| self.bytes -= size)
    }
}

impl Pool {
    pub fn new(limit_bytes: usize) -> Self {
        Self { free: Mutex::default(), limit_bytes, usual_bytes: limit_bytes }
    }

    pub fn with_usual_bytes(self, usual_bytes: usize) -> Self {
        Self { usual_bytes, ..self }
    }

    /// If it holds more than usual, gives up the buffers that nobody has used since the last call.
    pub fn take_idle(&self) -> Vec<Arc<[u8]>> {
        let free = &mut *self.free.lock();
        if free.bytes <= self.usual_bytes {
            return Vec::new();
        }
        let idle = std::mem::replace(&mut free.idle, std::mem::take(&mut free.by_size));
        idle.into_values().flatten().inspect(|buffer| free.bytes -= buffer.len()).collect()
    }

    /// A frame whose payload is yet to be written.
    pub fn frame(self: &Arc<Self>, label: Label, payload_bytes: usize) -> Frame {
        let len = HEADER_BYTES + payload_bytes;
        let size = len.next_multiple_of(512);
        let reused = self.free.lock().take(size);
        let buffer = reused.unwrap_or_else(|| std::iter::repeat_n(0, size).collect());
        let mut frame = Frame { label, buffer, len, pool: self.clone() };

        let header = frame.wire_mut();
        let gather = if label.pass == Pass::Gather { GATHER } else { 0 };
        header[0] = CHUNK | gather | if label.refused { REFUSED } else { 0 };
        header[1..5].copy_from_slice(&(payload_bytes as u32).to_le_bytes());
        header[5..9].copy_from_slice(&label.ring.number.to_le_bytes());
        header[9..13].copy_from_slice(&label.ring.nonce.to_le_bytes());
        header[13..21].copy_from_slice(&label.round.to_le_bytes());
        header[21..25].copy_from_slice(&(label.chunk as u32).to_le_bytes());
        header[25..27].copy_from_slice(&label.restarts.to_le_bytes());
        header[27..29].copy_from_slice(&label.droppers.to_le_bytes());
        frame
    }

    /// Lets go of the free buffers, since a new ring's chunks have other sizes.
    pub fn clear(&self) {
        *self.free.lock() = Free::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LABEL: Label = Label {
        ring: RingId { number: 0, nonce: 0 },
        round: 0,
        restarts: 0,
        chunk: 0,
        pass: Pass::Gather,
        refused: false,
        droppers: 0,
    };

    #[test]
    fn a_buffer_is_used_again_only_once_its_last_clone_has_gone() {
        let pool = Arc::new(Pool::new(usize::MAX));
        let first = pool.frame(LABEL, 100);
        let (clone, address) = (first.clone(), first.wire().as_ptr());
        drop(first);
        let other = pool.frame(LABEL, 100);
        assert_ne!(other.wire().as_ptr(), address);
        drop(clone);
        assert_eq!(pool.free.lock().bytes, other.footprint());
        assert_eq!(pool.frame(LABEL, 100).wire().as_ptr(), address);
    }

    #[test]
    fn droppers_are_no_part_of_the_values_and_cannot_outnumber_the_bytes() {
        let (pool, label) = (Arc::new(Pool::new(0)), Label { chunk: 1, ..LABEL });
        let mut frame = pool.frame(label, 3);
        frame.payload_mut().copy_from_slice(b"sum");
        let frame = frame.with_droppers(&[0, 7, 999].into());
        assert_eq!(
            (frame.body(), Vec::from_iter(frame.droppers())),
            (&b"sum"[..], vec![0, 7, 999])
        );
        assert!(pool.frame(Label { droppers: 2, ..label }, 3).split().is_none());
    }

    #[test]
    fn a_pool_that_holds_more_than_usual_gives_up_only_what_a_round_did_not_use() {
        let pool = Arc::new(Pool::new(usize::MAX).with_usual_bytes(5000));
        let round = |size| {
            drop(pool.frame(LABEL, size - HEADER_BYTES));
            Vec::from_iter(pool.take_idle().iter().map(|buffer| buffer.len()))
        };
        let given_up = [1024, 512, 512, 8192, 8192, 1024, 1024].map(round);
        assert_eq!(given_up.map(|sizes| sizes.iter().sum::<usize>()), [0, 0, 0, 0, 1536, 8192, 0]);
    }

    #[test]
    fn frames_of_ever_new_sizes_do_not_grow_the_pool_without_bound() {
        let pool = Arc::new(Pool::new(1 << 20));
        (0..200).for_each(|kibibytes| drop(pool.frame(LABEL, kibibytes << 10)));
        let held: usize = pool.free.lock().by_size.values().flatten().map(|b| b.len()).sum();
        assert!((1 << 20..2 << 20).contains(&held));
    }
}
