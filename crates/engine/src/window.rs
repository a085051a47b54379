//! Flow control: which of the chunks that start with us may go.
//!
//! A chunk is open from when we have its tensors until we have its result. One may start if few
//! open chunks come before it, and that bounds every queue on the way. It cannot deadlock: the
//! first chunk that anyone lacks is near the front of everyone's order.
//!
//! Open chunks are counted, and not measured by the distance between priorities, since a backward
//! pass need not follow the order of priorities. Each jump would wait for the whole pipeline to
//! drain.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

/// During the backward pass, chunks that have had no result for this long leave the window.
const STALLED_AFTER: Duration = Duration::from_millis(50);
/// A full window can take as long on a busy link. So the time begins again whenever frames for a
/// quarter of it have come, until there have been the two for each chunk that a whole lap brings.
const REPRIEVES_PER_WINDOW: usize = 4;
const FRAMES_PER_CHUNK: usize = 2;

pub struct Window {
    size: usize,
    /// Their priorities, sorted.
    open: VecDeque<usize>,
    /// Open chunks that start with us and have yet to, by priority.
    waiting: BinaryHeap<Reverse<(usize, usize)>>,
    /// Since when the first open chunk has seemed to be stalled.
    still_since: Duration,
    /// The frames that have come while it was the first.
    heard: usize,
}

impl Window {
    pub fn new(size: usize, chunks: usize, now: Duration) -> Self {
        let (open, waiting) = (VecDeque::with_capacity(chunks), BinaryHeap::with_capacity(chunks));
        Self { size, open, waiting, still_since: now, heard: 0 }
    }

    pub fn open(&mut self, priority: usize) {
        self.open.insert(self.open.partition_point(|&other| other < priority), priority);
    }

    pub fn close(&mut self, priority: usize, now: Duration) {
        if let Ok(place) = self.open.binary_search(&priority) {
            self.open.remove(place);
            if place == 0 {
                (self.still_since, self.heard) = (now, 0);
            }
        }
    }

    /// A frame of any chunk has come.
    pub fn hear(&mut self, now: Duration) {
        self.heard += 1;
        if self.heard <= FRAMES_PER_CHUNK * self.size
            && self.heard.is_multiple_of(self.size.div_ceil(REPRIEVES_PER_WINDOW))
        {
            self.still_since = now;
        }
    }

    /// This open chunk starts with us.
    pub fn queue(&mut self, priority: usize, chunk: usize) {
        self.waiting.push(Reverse((priority, chunk)));
    }

    /// The next chunk that may start.
    pub fn next(&self) -> Option<usize> {
        let &Reverse((priority, chunk)) = self.waiting.peek()?;
        self.open.get(self.size).is_none_or(|&end| priority < end).then_some(chunk)
    }

    /// Takes that chunk.
    pub fn start(&mut self) -> Option<usize> {
        self.next().inspect(|_| _ = self.waiting.pop())
    }

    /// Another member may have skipped some tensors, and so hold their chunks back until it
    /// finishes. They would fill the window, and end all overlap.
    pub fn forget_stalled(&mut self, now: Duration) {
        if self.open.is_empty() || now.saturating_sub(self.still_since) > STALLED_AFTER {
            let next = self.next_priority().unwrap_or(usize::MAX);
            self.open.retain(|&priority| priority >= next);
            (self.still_since, self.heard) = (now, 0);
        }
    }

    fn next_priority(&self) -> Option<usize> {
        self.waiting.peek().map(|&Reverse((priority, _))| priority)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues a chunk of each priority, and returns all that may then start.
    fn offer(window: &mut Window, ranks: impl IntoIterator<Item = usize>) -> Vec<usize> {
        for priority in ranks {
            window.open(priority);
            window.queue(priority, priority);
        }
        std::iter::from_fn(|| window.start()).collect()
    }

    #[test]
    fn chunks_start_by_priority_and_each_result_lets_one_more_go() {
        let now = Duration::ZERO;
        let mut window = Window::new(3, 10, now);
        assert_eq!(offer(&mut window, (0..10).rev()), [0, 1, 2]);
        window.close(1, now);
        assert_eq!(offer(&mut window, []), [3]);
    }

    #[test]
    fn a_jump_in_priority_does_not_wait_for_the_chunks_in_flight() {
        let mut window = Window::new(3, 100, Duration::ZERO);
        assert_eq!(offer(&mut window, [10, 11]), [10, 11]);
        assert_eq!(offer(&mut window, [98, 99]), [98]);
    }

    #[test]
    fn a_window_full_of_later_chunks_does_not_hold_up_the_one_that_others_wait_for() {
        let mut window = Window::new(3, 10, Duration::ZERO);
        assert_eq!(offer(&mut window, 5..10), [5, 6, 7]);
        assert_eq!(offer(&mut window, [0]), [0]);
    }

    #[test]
    fn chunks_that_another_member_holds_back_give_up_their_room_while_others_still_move() {
        let began = Duration::ZERO;
        let mut window = Window::new(3, 10, began);
        assert_eq!(offer(&mut window, 0..10), [0, 1, 2]);
        window.close(2, began + STALLED_AFTER);
        window.forget_stalled(began + STALLED_AFTER);
        assert_eq!(offer(&mut window, []), [3]);
        window.forget_stalled(began + 2 * STALLED_AFTER);
        assert_eq!(offer(&mut window, []), [4, 5, 6]);
    }

    /// How many chunks may start after three times the limit, if so many frames come evenly.
    fn started_beyond_the_window(frames: u32) -> usize {
        let mut window = Window::new(16, 100, Duration::ZERO);
        assert_eq!(offer(&mut window, 0..100).len(), 16);
        for frame in 1..=frames {
            let now = 3 * STALLED_AFTER * frame / frames;
            window.hear(now);
            window.forget_stalled(now);
        }
        offer(&mut window, []).len()
    }

    #[test]
    fn a_busy_link_is_no_stall_unless_it_has_carried_far_more_than_the_window() {
        assert_eq!([6, 32, 100].map(started_beyond_the_window), [16, 0, 16]);
    }

    #[test]
    fn the_time_before_any_chunk_was_open_is_no_stall() {
        let mut window = Window::new(3, 10, Duration::ZERO);
        window.forget_stalled(STALLED_AFTER);
        assert_eq!(offer(&mut window, 0..10), [0, 1, 2]);
        window.forget_stalled(2 * STALLED_AFTER);
        assert_eq!(offer(&mut window, []), []);
    }
}
