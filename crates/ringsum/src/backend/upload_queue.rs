//! Decoded sums on their way to a device.
//!
//! Jobs decode into a few megabytes of the caller's pinned memory, and one of the caller's threads
//! uploads each piece and frees its room. So the host never holds a whole step's sums. While there
//! is no room, results wait in compressed form, and encoding and relaying go on.
//!
//! Each piece costs the uploader a few calls into PyTorch, under the GIL that the backward pass may
//! want. So chunks that are neighbours in the model get neighbouring rooms, and go as one piece.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use super::Writable;

/// The uploader waits for more pieces until this share of the memory is ready, or none comes for so long.
const GATHER_ONE_IN: usize = 4;
const GATHER_FOR: Duration = Duration::from_millis(1);
/// Rooms start on cache lines, as chunks do.
const LINE_BYTES: usize = 64;

/// Some of a tensor's sums, and where they are in the upload queue's memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub tensor: usize,
    pub values: Range<usize>,
    pub bytes: Range<usize>,
}

pub struct UploadQueue {
    pub(super) memory: Arc<dyn Writable>,
    queue: Mutex<Queue>,
    changed: Condvar,
    /// Called when there is room again after [`UploadQueue::try_reserve`] found none. It must not block.
    on_room: Box<dyn Fn() + Send + Sync>,
}

#[derive(Default)]
struct Queue {
    /// Every room that is being written, waiting or being uploaded, in the order of their starts.
    reserved: Vec<Range<usize>>,
    /// First in, first out: a retry's sums must land after those of the attempt before it.
    ready: VecDeque<(Range<usize>, Vec<Piece>)>,
    last_ready: Option<Instant>,
    taken: Vec<Range<usize>>,
    is_full: bool,
    is_closed: bool,
}

impl Queue {
    fn has_enough(&self, capacity: usize) -> bool {
        let ready: usize = self.ready.iter().map(|(room, _)| room.len()).sum();
        self.is_full || self.is_closed || ready >= capacity / GATHER_ONE_IN
    }
}

/// Joins neighbours, unless some values are there twice: those of a retry must land last.
fn join(pieces: Vec<Piece>) -> Vec<Piece> {
    let mut sorted = pieces.clone();
    sorted.sort_unstable_by_key(|piece| (piece.tensor, piece.values.start));
    if sorted.windows(2).any(|w| w[0].tensor == w[1].tensor && w[0].values.end > w[1].values.start)
    {
        return pieces;
    }
    sorted.dedup_by(|next, run| {
        let follows = (run.tensor, run.values.end, run.bytes.end)
            == (next.tensor, next.values.start, next.bytes.start);
        if follows {
            (run.values.end, run.bytes.end) = (next.values.end, next.bytes.end);
        }
        follows
    });
    sorted
}

/// Bytes of an upload queue that one job alone may write.
pub struct Room {
    pub(super) uploads: Arc<UploadQueue>,
    pub(super) bytes: Range<usize>,
    /// What has been written. It is queued when the room is dropped.
    pub(super) pieces: Vec<Piece>,
}

/// There is no room until the uploader has caught up.
#[derive(Debug)]
pub struct Full;

impl UploadQueue {
    pub fn new(memory: Arc<dyn Writable>, on_room: impl Fn() + Send + Sync + 'static) -> Self {
        Self {
            memory,
            queue: Mutex::default(),
            changed: Condvar::new(),
            on_room: Box::new(on_room),
        }
    }

    /// Room for these bytes of a model-shaped buffer, or `None` if there never will be.
    pub(super) fn try_reserve(self: &Arc<Self>, of: Range<usize>) -> Result<Option<Room>, Full> {
        self.fit(&mut self.queue.lock(), &of)
    }

    /// As [`UploadQueue::try_reserve`], but waits.
    pub(super) fn reserve(self: &Arc<Self>, of: Range<usize>) -> Option<Room> {
        let mut queue = self.queue.lock();
        loop {
            match self.fit(&mut queue, &of) {
                Ok(room) => return room,
                Err(Full) => self.changed.wait(&mut queue),
            }
        }
    }

    fn fit(self: &Arc<Self>, queue: &mut Queue, of: &Range<usize>) -> Result<Option<Room>, Full> {
        let (capacity, len) = (self.memory.bytes().len(), of.len());
        if queue.is_closed || len > capacity {
            return Ok(None);
        }
        let starts = [0].into_iter().chain(queue.reserved.iter().map(|room| room.end));
        let ends = queue.reserved.iter().map(|room| room.start).chain([capacity]);
        let mut gaps = starts.zip(ends).enumerate();
        let wanted = of.start % (capacity - capacity % LINE_BYTES);
        let best = gaps.clone().find(|&(_, (start, end))| start <= wanted && wanted + len <= end);
        let Some((index, (start, _))) = best
            .map(|(index, (_, end))| (index, (wanted, end)))
            .or_else(|| gaps.find(|(_, (start, end))| end - start >= len))
        else {
            queue.is_full = true;
            self.changed.notify_all();
            return Err(Full);
        };
        queue.reserved.insert(index, start..start + len);
        Ok(Some(Room { uploads: self.clone(), bytes: start..start + len, pieces: Vec::new() }))
    }

    pub(super) fn is_full(&self) -> bool {
        self.queue.lock().is_full
    }

    /// Frees the pieces that the last call gave, and waits for more. `None` once the upload queue is
    /// closed and empty. One thread alone may call it.
    pub fn take(&self) -> Option<Vec<Piece>> {
        let mut queue = self.queue.lock();
        let Queue { reserved, taken, .. } = &mut *queue;
        if !taken.is_empty() {
            reserved.retain(|room| !taken.contains(room));
            taken.clear();
            self.announce_room(&mut queue);
        }
        self.changed.wait_while(&mut queue, |queue| queue.ready.is_empty() && !queue.is_closed);
        while let Some(until) = queue.last_ready.map(|last| last + GATHER_FOR)
            && Instant::now() < until
            && !queue.has_enough(self.memory.bytes().len())
        {
            self.changed.wait_until(&mut queue, until);
        }

        // Up to half of the memory, so that jobs can fill the rest during the upload.
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        while 2 * bytes < self.memory.bytes().len()
            && let Some((room, mut more)) = queue.ready.pop_front()
        {
            bytes += room.len();
            queue.taken.push(room);
            pieces.append(&mut more);
        }
        (!queue.taken.is_empty()).then(|| join(pieces))
    }

    /// What is queued can still be taken. Nothing more will be.
    pub(super) fn close(&self) {
        let mut queue = self.queue.lock();
        queue.is_closed = true;
        self.announce_room(&mut queue);
    }

    fn announce_room(&self, queue: &mut Queue) {
        self.changed.notify_all();
        if std::mem::take(&mut queue.is_full) {
            (self.on_room)();
        }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        let mut queue = self.uploads.queue.lock();
        if !queue.is_closed {
            queue.ready.push_back((self.bytes.clone(), std::mem::take(&mut self.pieces)));
            queue.last_ready = Some(Instant::now());
            if queue.ready.len() == 1 {
                self.uploads.changed.notify_all();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    struct Untouched(usize);

    // SAFETY: these tests write nothing.
    unsafe impl Writable for Untouched {
        fn bytes(&self) -> *mut [u8] {
            std::ptr::slice_from_raw_parts_mut(std::ptr::null_mut(), self.0)
        }
    }

    fn fill(uploads: &Arc<UploadQueue>, tensor: usize) -> Room {
        fill_from(uploads, tensor, 0)
    }

    fn fill_from(uploads: &Arc<UploadQueue>, tensor: usize, start: usize) -> Room {
        let mut room = uploads.try_reserve(4 * start..4 * start + 64).unwrap().unwrap();
        room.pieces.push(Piece { tensor, values: start..start + 16, bytes: room.bytes.clone() });
        room
    }

    fn take(uploads: &UploadQueue) -> Option<Vec<(usize, usize)>> {
        Some(uploads.take()?.iter().map(|piece| (piece.tensor, piece.bytes.start)).collect())
    }

    #[test]
    fn room_is_reused_only_once_its_pieces_are_uploaded_and_then_the_engine_is_woken() {
        let wakes = Arc::new(AtomicUsize::new(0));
        let counter = wakes.clone();
        let wake = move || _ = counter.fetch_add(1, Relaxed);
        let uploads = Arc::new(UploadQueue::new(Arc::new(Untouched(128)), wake));
        let (first, second) = (fill(&uploads, 0), fill(&uploads, 1));
        drop((second, first));
        assert_eq!(take(&uploads), Some(vec![(1, 64)]));
        assert!(uploads.try_reserve(0..64).is_err());
        assert_eq!((take(&uploads), wakes.load(Relaxed)), (Some(vec![(0, 0)]), 1));
        assert_eq!(fill(&uploads, 2).bytes, 64..128);
    }

    #[test]
    fn neighbours_go_as_one_piece_in_whatever_order_they_come_but_a_retry_lands_last() {
        let uploads = Arc::new(UploadQueue::new(Arc::new(Untouched(1024)), || {}));
        [112, 80, 96].into_iter().for_each(|start| drop(fill_from(&uploads, 0, start)));
        assert_eq!(
            uploads.take().unwrap(),
            [Piece { tensor: 0, values: 80..128, bytes: 320..512 }]
        );
        [16, 8].into_iter().for_each(|start| drop(fill_from(&uploads, 0, start)));
        assert_eq!(uploads.take().unwrap().last().unwrap().values, 8..24);
    }

    #[test]
    fn a_closed_upload_queue_gives_what_it_holds_and_makes_nobody_wait() {
        let uploads = Arc::new(UploadQueue::new(Arc::new(Untouched(128)), || {}));
        drop(fill(&uploads, 0));
        let late = fill(&uploads, 1);
        uploads.close();
        drop(late);
        assert!(uploads.reserve(0..64).is_none());
        assert_eq!((take(&uploads), take(&uploads)), (Some(vec![(0, 0)]), None));
    }
}
