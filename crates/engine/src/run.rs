//! The state of one attempt: which chunks are waiting for what, and which job is due next.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::Few;
use crate::routing::{Chunk, Routing};
use crate::window::Window;

/// The chunk that ends a member's part in an attempt. It is held back until the caller has finished.
/// Nobody can then be ready before every caller has, and a caller can refuse its input, or ask for a
/// flush, up to the last.
pub const HELD_CHUNK: usize = 0;
/// A message under this share of its usual length is as good as empty.
const EMPTY_BELOW_ONE_IN: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pass {
    Reduce,
    Gather,
}

/// What a run must know of a frame that has come.
pub struct Arrival {
    pub chunk: usize,
    pub pass: Pass,
    /// Of its values, or `None` if it holds a refusal in their place.
    pub len: Option<usize>,
}

/// A frame that a correct member would not have sent.
#[derive(Debug)]
pub struct Unexpected;

/// The work on one chunk, with the frames that it needs. A run gives out each once.
pub enum Due<F, Room> {
    Encode { children: Few<F> },
    Decode { result: F, room: Room },
}

struct ChunkState<F> {
    /// The tensors that it lacks.
    unsupplied: usize,
    /// Those and the children's messages: all that it lacks before it can be encoded.
    lacking: usize,
    result: Option<F>,
}

/// `F` is a frame, which a run never looks into.
pub struct Run<F> {
    routing: Arc<Routing>,
    chunks: Vec<ChunkState<F>>,
    /// Every chunk's children's, until they are encoded.
    messages: Vec<Option<F>>,
    supplied: Vec<bool>,
    released: bool,

    /// Chunks that others are waiting for us to pass on.
    relays: VecDeque<usize>,
    window: Window,
    decodes: VecDeque<usize>,
    /// The divisor's chunk, until it has been decoded.
    awaited_divisor: Option<usize>,
    /// Frames to send, and the ranks of the members to send them to.
    pub outgoing: Vec<(usize, F)>,

    unencoded: usize,
    undecoded: usize,
}

impl<F: Clone> Run<F> {
    pub fn new(routing: Arc<Routing>, now: Duration) -> Self {
        let chunks = routing.chunks.iter().enumerate().map(|(index, chunk)| {
            let unsupplied = chunk.tensors.len() + usize::from(index == HELD_CHUNK);
            ChunkState {
                unsupplied,
                lacking: unsupplied + chunk.route.children.len(),
                result: None,
            }
        });
        let children = routing.chunks.last().map_or(0, |chunk| chunk.children.end);
        Self {
            chunks: chunks.collect(),
            messages: (0..children).map(|_| None).collect(),
            supplied: vec![false; routing.chunks_of.len()],
            released: false,
            relays: VecDeque::with_capacity(routing.chunks.len()),
            window: Window::new(routing.window, routing.chunks.len(), now),
            decodes: VecDeque::with_capacity(routing.chunks.len()),
            awaited_divisor: routing.divisor,
            outgoing: Vec::new(),
            unencoded: routing.chunks.len(),
            undecoded: routing.chunks.len(),
            routing,
        }
    }

    pub fn routing(&self) -> &Arc<Routing> {
        &self.routing
    }

    /// The caller has handed in this tensor.
    pub fn supply(&mut self, tensor: usize, now: Duration) {
        if !std::mem::replace(&mut self.supplied[tensor], true) {
            self.window.forget_stalled(now);
            self.routing.clone().chunks_of[tensor].iter().for_each(|&chunk| self.feed(chunk));
        }
    }

    /// The caller will hand in no more.
    pub fn release(&mut self, now: Duration) {
        if !std::mem::replace(&mut self.released, true) {
            (0..self.supplied.len()).for_each(|tensor| self.supply(tensor, now));
            self.feed(HELD_CHUNK);
        }
    }

    /// As [`Run::provide`], for something that comes from the caller.
    fn feed(&mut self, index: usize) {
        self.chunks[index].unsupplied -= 1;
        if self.chunks[index].unsupplied == 0 {
            self.window.open(self.routing.chunks[index].priority);
        }
        self.provide(index);
    }

    /// The chunk lacks one thing fewer.
    fn provide(&mut self, index: usize) {
        self.chunks[index].lacking -= 1;
        if self.chunks[index].lacking > 0 {
            return;
        }
        let chunk = &self.routing.chunks[index];
        if chunk.route.children.is_empty() {
            self.window.queue(chunk.priority, index);
        } else {
            self.relays.push_back(index);
        }
    }

    /// Takes a frame of this attempt. `is_sender` says whether it came from the member of a rank.
    pub fn receive(
        &mut self,
        is_sender: impl Fn(usize) -> bool,
        Arrival { chunk: index, pass, len }: Arrival,
        frame: F,
        now: Duration,
    ) -> Result<(), Unexpected> {
        let (chunk, state) =
            self.routing.chunks.get(index).zip(self.chunks.get(index)).ok_or(Unexpected)?;
        let fits = |expected| len.is_none_or(|len| len == expected);
        self.window.hear(now);
        match pass {
            Pass::Reduce => {
                let child = chunk.route.children.iter().position(|hop| is_sender(hop.member));
                let messages = &mut self.messages[chunk.children.clone()];
                let is_due = |&child: &usize| state.lacking > 0 && messages[child].is_none();
                let child = child
                    .filter(is_due)
                    .filter(|&c| fits(chunk.child_bytes[c]))
                    .ok_or(Unexpected)?;
                messages[child] = Some(frame);
                self.provide(index);
            }
            Pass::Gather => {
                let is_due = state.lacking == 0 && state.result.is_none();
                if !(is_due
                    && chunk.route.result_from.is_some_and(is_sender)
                    && fits(chunk.result_bytes))
                {
                    return Err(Unexpected);
                }
                self.take_result(index, frame, now);
            }
        }
        Ok(())
    }

    fn take_result(&mut self, index: usize, frame: F, now: Duration) {
        let sinks = &self.routing.chunks[index].route.result_to;
        self.outgoing.extend(sinks.iter().map(|&rank| (rank, frame.clone())));
        self.chunks[index].result = Some(frame);
        if Some(index) == self.awaited_divisor {
            self.decodes.push_front(index);
        } else {
            self.decodes.push_back(index);
        }
        self.window.close(self.routing.chunks[index].priority, now);
    }

    /// How many jobs [`Run::next_job`] would give, if room for some sums is room for all.
    pub fn jobs_due(&self, has_room: impl FnOnce() -> bool) -> usize {
        let decodes = Some(self.decodes_due()).filter(|&due| due > 0 && has_room());
        self.relays.len() + decodes.unwrap_or(0) + usize::from(self.window.next().is_some())
    }

    /// Sums are decoded as averages, so none can be before the divisor.
    fn decodes_due(&self) -> usize {
        match (self.decodes.front(), self.awaited_divisor) {
            (None, _) => 0,
            (Some(&first), Some(divisor)) => usize::from(first == divisor),
            (Some(_), None) => self.decodes.len(),
        }
    }

    /// What others wait for comes first, then what keeps our link busy, then what only we need.
    /// `reserve` finds room for a chunk's sums.
    pub fn next_job<Room>(
        &mut self,
        reserve: impl FnOnce(&Chunk) -> Option<Room>,
    ) -> Option<(usize, Due<F, Room>)> {
        if let Some(chunk) = self.relays.pop_front().or_else(|| self.window.start()) {
            let messages = &mut self.messages[self.routing.chunks[chunk].children.clone()];
            let children = messages.iter_mut().filter_map(Option::take).collect();
            return Some((chunk, Due::Encode { children }));
        }
        let chunk = *self.decodes.front().filter(|_| self.decodes_due() > 0)?;
        let room = reserve(&self.routing.chunks[chunk])?;
        self.decodes.pop_front();
        Some((chunk, Due::Decode { result: self.chunks[chunk].result.clone()?, room }))
    }

    /// Takes our message for a chunk, of so many `bytes`, and returns whether it was the last.
    pub fn encoded(&mut self, chunk: usize, frame: F, bytes: usize, now: Duration) -> bool {
        let Chunk { message_bytes, priority, .. } = self.routing.chunks[chunk];
        // It fills no queue. Any member that has more to send counts it in a window of its own.
        if bytes < message_bytes / EMPTY_BELOW_ONE_IN {
            self.window.close(priority, now);
        }
        match self.routing.chunks[chunk].route.parent {
            Some(parent) => self.outgoing.push((parent.member, frame)),
            None => self.take_result(chunk, frame, now),
        }
        self.unencoded -= 1;
        self.unencoded == 0
    }

    pub fn decoded(&mut self, chunk: usize) {
        self.undecoded -= 1;
        self.awaited_divisor.take_if(|divisor| *divisor == chunk);
    }

    pub fn is_finished(&self) -> bool {
        self.unencoded == 0 && self.undecoded == 0
    }

    /// By chunk, once it is finished.
    pub fn into_results(self) -> Vec<F> {
        self.chunks.into_iter().map(|chunk| chunk.result.expect("it is finished")).collect()
    }

    pub fn result(&self, chunk: usize) -> Option<&F> {
        self.chunks[chunk].result.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use ringsum_plan::{Hop, Route};

    use super::*;

    /// A leaf's run of 100 chunks, with a window of 10.
    fn run(divisor: Option<usize>) -> Run<()> {
        let chunk = |index: usize| Chunk {
            rank: 0,
            route: Route {
                parent: Some(Hop { member: 1, extra_bits: 0 }),
                result_from: Some(1),
                ..Route::default()
            },
            blocks: index..index + 1,
            tensors: 0..1,
            values: 1 << 18,
            message_bytes: 1 << 16,
            result_bytes: 1 << 16,
            children: 0..0,
            child_bytes: Vec::new(),
            priority: index,
        };
        let routing = Routing {
            schedule: Default::default(),
            warning: None,
            chunks: (0..100).map(chunk).collect(),
            window: 10,
            chunks_of: vec![(0..100).collect()],
            divisor,
            is_flush: false,
        };
        let mut run = Run::new(Arc::new(routing), Duration::ZERO);
        run.release(Duration::ZERO);
        run
    }

    /// How many chunks it starts before any result is back, if each message has `bytes`.
    fn started(run: &mut Run<()>, bytes: usize) -> usize {
        while let Some((chunk, Due::Encode { .. })) = run.next_job(|_| Some(())) {
            run.encoded(chunk, (), bytes, Duration::ZERO);
        }
        run.outgoing.len()
    }

    #[test]
    fn only_empty_messages_pass_the_window() {
        assert_eq!(
            [4, 1 << 10, 1 << 16].map(|bytes| started(&mut run(None), bytes)),
            [100, 10, 10]
        );
    }

    #[test]
    fn chunks_are_sent_before_the_divisor_is_back_and_decoded_only_after_it() {
        let mut run = run(Some(1));
        assert_eq!(started(&mut run, 1 << 16), 10);
        let mut decodes_after_the_result_of = |chunk| {
            let arrival = Arrival { chunk, pass: Pass::Gather, len: Some(1 << 16) };
            run.receive(|_| true, arrival, (), Duration::ZERO).unwrap();
            let mut decodes = Vec::new();
            while let Some((chunk, due)) = run.next_job(|_| Some(())) {
                if let Due::Decode { .. } = due {
                    decodes.push(chunk);
                    run.decoded(chunk);
                }
            }
            decodes
        };
        assert_eq!(decodes_after_the_result_of(2), []);
        assert_eq!(decodes_after_the_result_of(1), [1, 2]);
    }
}
