//! Decoded sums on their way to a device.
//!
//! Jobs decode into a few megabytes of the caller's pinned memory, and one of the caller's threads
//! uploads each piece and frees its room. So the host never holds a whole step's sums. While there
//! is no room, results wait in compressed form, and encoding and relaying go on.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use super::Writable;

/// Each upload takes the GIL from the backward pass. So the uploader waits until a quarter of the
/// memory is ready, or no piece has come for this long.
const LULL: Duration = Duration::from_millis(1);

/// Some of a tensor's sums, and where they lie in the upload queue's memory.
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
    taken: Vec<Range<usize>>,
    is_full: bool,
    is_closed: bool,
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

    /// Room for those bytes of the whole sum. `None` if there will never be any.
    pub(super) fn try_reserve(self: &Arc<Self>, bytes: Range<usize>) -> Result<Option<Room>, Full> {
        self.fit(&mut self.queue.lock(), bytes)
    }

    /// As [`UploadQueue::try_reserve`], but waits.
    pub(super) fn reserve(self: &Arc<Self>, bytes: Range<usize>) -> Option<Room> {
        let mut queue = self.queue.lock();
        loop {
            match self.fit(&mut queue, bytes.clone()) {
                Ok(room) => return room,
                Err(Full) => self.changed.wait(&mut queue),
            }
        }
    }

    /// Neighbours in the sum lie side by side if they can, so that one copy takes them all.
    fn fit(self: &Arc<Self>, queue: &mut Queue, bytes: Range<usize>) -> Result<Option<Room>, Full> {
        let (capacity, len) = (self.memory.bytes().len(), bytes.len());
        if queue.is_closed || len > capacity {
            return Ok(None);
        }
        let starts = [0].into_iter().chain(queue.reserved.iter().map(|room| room.end));
        let ends = queue.reserved.iter().map(|room| room.start).chain([capacity]);
        let (mut gaps, own) = (starts.zip(ends).enumerate(), bytes.start % capacity.max(1));
        let in_order = gaps.clone().find(|&(_, (start, end))| start <= own && own + len <= end);
        let Some((index, (start, _))) = in_order
            .map(|(index, (_, end))| (index, (own, end)))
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
        let mut seen = 0;
        while seen < queue.ready.len() && !self.is_due(&queue) {
            seen = queue.ready.len();
            self.changed.wait_for(&mut queue, LULL);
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
        (!queue.taken.is_empty()).then(|| joined(pieces))
    }

    fn is_due(&self, queue: &Queue) -> bool {
        let ready: usize = queue.ready.iter().map(|(room, _)| room.len()).sum();
        queue.is_full || queue.is_closed || 4 * ready >= self.memory.bytes().len()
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

/// Makes one piece of neighbours, unless a retry's sums are among them and must land last.
fn joined(pieces: Vec<Piece>) -> Vec<Piece> {
    let mut sorted = pieces.clone();
    sorted.sort_by_key(|piece| (piece.tensor, piece.values.start));
    if !sorted.is_sorted_by(|a, b| a.tensor != b.tensor || a.values.end <= b.values.start) {
        return pieces;
    }
    sorted.dedup_by(|next, last| {
        let end = (last.tensor, last.values.end, last.bytes.end);
        let follows = end == (next.tensor, next.values.start, next.bytes.start);
        if follows {
            (last.values.end, last.bytes.end) = (next.values.end, next.bytes.end);
        }
        follows
    });
    sorted
}

impl Drop for Room {
    fn drop(&mut self) {
        let mut queue = self.uploads.queue.lock();
        if !queue.is_closed {
            queue.ready.push_back((self.bytes.clone(), std::mem::take(&mut self.pieces)));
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
        let mut room = uploads.try_reserve(0..64).unwrap().unwrap();
        room.pieces.push(Piece { tensor, values: 0..16, bytes: room.bytes.clone() });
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
    fn neighbours_are_uploaded_as_one_but_never_ahead_of_the_sums_that_they_replace() {
        let uploads = Arc::new(UploadQueue::new(Arc::new(Untouched(1024)), || {}));
        let upload = |starts: &[usize]| {
            for values in starts.iter().map(|&start| start..start + 16) {
                let mut room = uploads.reserve(4 * values.start..4 * values.end).unwrap();
                room.pieces.push(Piece { tensor: 0, values, bytes: room.bytes.clone() });
            }
            Vec::from_iter(uploads.take().unwrap().into_iter().map(|piece| piece.values))
        };
        assert_eq!(upload(&[288, 256, 272, 320]), [256..304, 320..336]);
        assert_eq!(upload(&[112, 112, 96]), [112..128, 112..128, 96..112]);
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
