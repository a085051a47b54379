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

/// How long the uploader waits for more pieces, so that it need not wake for each.
const GATHER_FOR: Duration = Duration::from_millis(1);

/// Some of a tensor's sums, which start `offset` bytes into the upload queue's memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub tensor: usize,
    pub values: Range<usize>,
    pub offset: usize,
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

    /// `None` if there will never be room.
    pub(super) fn try_reserve(self: &Arc<Self>, len: usize) -> Result<Option<Room>, Full> {
        self.first_fit(&mut self.queue.lock(), len)
    }

    /// As [`UploadQueue::try_reserve`], but waits.
    pub(super) fn reserve(self: &Arc<Self>, len: usize) -> Option<Room> {
        let mut queue = self.queue.lock();
        loop {
            match self.first_fit(&mut queue, len) {
                Ok(room) => return room,
                Err(Full) => self.changed.wait(&mut queue),
            }
        }
    }

    fn first_fit(self: &Arc<Self>, queue: &mut Queue, len: usize) -> Result<Option<Room>, Full> {
        let capacity = self.memory.bytes().len();
        if queue.is_closed || len > capacity {
            return Ok(None);
        }
        let starts = [0].into_iter().chain(queue.reserved.iter().map(|room| room.end));
        let ends = queue.reserved.iter().map(|room| room.start).chain([capacity]);
        let Some((index, (start, _))) =
            starts.zip(ends).enumerate().find(|(_, (start, end))| end - start >= len)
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
        self.changed.wait_while_for(&mut queue, |q| !q.is_full && !q.is_closed, GATHER_FOR);

        // Up to half of the memory, so that jobs can fill the rest during the upload.
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        while 2 * bytes < self.memory.bytes().len()
            && let Some((room, mut more)) = queue.ready.pop_front()
        {
            bytes += room.len();
            queue.taken.push(room);
            pieces.append(&mut more);
        }
        (!queue.taken.is_empty()).then_some(pieces)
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
        let mut room = uploads.try_reserve(64).unwrap().unwrap();
        room.pieces.push(Piece { tensor, values: 0..16, offset: room.bytes.start });
        room
    }

    fn take(uploads: &UploadQueue) -> Option<Vec<(usize, usize)>> {
        Some(uploads.take()?.iter().map(|piece| (piece.tensor, piece.offset)).collect())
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
        assert!(uploads.try_reserve(64).is_err());
        assert_eq!((take(&uploads), wakes.load(Relaxed)), (Some(vec![(0, 0)]), 1));
        assert_eq!(fill(&uploads, 2).bytes, 64..128);
    }

    #[test]
    fn a_closed_upload_queue_gives_what_it_holds_and_makes_nobody_wait() {
        let uploads = Arc::new(UploadQueue::new(Arc::new(Untouched(128)), || {}));
        drop(fill(&uploads, 0));
        let late = fill(&uploads, 1);
        uploads.close();
        drop(late);
        assert!(uploads.reserve(64).is_none());
        assert_eq!((take(&uploads), take(&uploads)), (Some(vec![(0, 0)]), None));
    }
}
