//! The state of one attempt: which chunks are waiting for what, and which job is due next.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use ringsum_protocol::{Attempt, Incarnation, Roll};

use super::job::{Done, Job, Made, Work};
use super::routing::Chunk;
use super::seal::{SEAL, split};
use super::window::Window;
use super::{Outputs, Refusal, Routing, Submission};
use crate::encoding::encode;
use crate::net::{Frame, Pass};

/// A frame that a correct member would not have sent.
#[derive(Debug)]
pub struct Unexpected;

/// The whole result of an attempt.
pub struct Finished {
    pub routing: Arc<Routing>,
    pub results: Vec<Frame>,
    pub roll: Roll,
    pub chunk_digests: Vec<u64>,
    /// Their sum.
    pub digest: u64,
    pub refusal: Option<Refusal>,
    /// Our own gradient holds a NaN or an infinity.
    pub non_finite: bool,
}

struct ChunkState {
    /// The tensors that it lacks.
    unsupplied: usize,
    /// Those and the children's messages: all that it lacks before it can be encoded.
    lacking: usize,
    result: Option<Frame>,
}

pub struct Run {
    pub attempt: Attempt,
    routing: Arc<Routing>,
    chunks: Vec<ChunkState>,
    /// Every chunk's children's, until they are encoded.
    messages: Vec<Option<Frame>>,
    supplied: Vec<bool>,
    sealed: bool,

    /// Chunks that others are waiting for us to pass on.
    relays: VecDeque<usize>,
    window: Window,
    decodes: VecDeque<usize>,
    /// Where the sums go. Without it they go nowhere.
    outputs: Option<Arc<Outputs>>,
    /// The divisor's chunk, until it has been decoded.
    awaited_divisor: Option<usize>,
    /// Frames to send, and the ranks of the members to send them to.
    pub outgoing: Vec<(usize, Frame)>,

    unencoded: usize,
    undecoded: usize,
    checksum: u64,
    chunk_digests: Vec<u64>,
    refusal: Option<Refusal>,
    non_finite: bool,
}

impl Run {
    /// No job of an earlier run may be left.
    pub fn new(
        attempt: Attempt,
        routing: Arc<Routing>,
        submission: &Submission,
        outputs: Option<Arc<Outputs>>,
    ) -> Self {
        outputs.iter().for_each(|outputs| outputs.begin());
        let chunks = routing.chunks.iter().enumerate().map(|(index, chunk)| {
            let unsupplied = chunk.tensors.len() + usize::from(index == SEAL);
            ChunkState {
                unsupplied,
                lacking: unsupplied + chunk.route.children.len(),
                result: None,
            }
        });
        let children = routing.chunks.last().map_or(0, |chunk| chunk.children.end);
        let mut run = Self {
            attempt,
            chunks: chunks.collect(),
            messages: (0..children).map(|_| None).collect(),
            supplied: vec![false; submission.gradients.len()],
            sealed: false,
            relays: VecDeque::new(),
            window: Window::new(routing.window, routing.chunks.len(), Instant::now()),
            decodes: VecDeque::new(),
            outputs,
            awaited_divisor: routing.divisor,
            outgoing: Vec::new(),
            unencoded: routing.chunks.len(),
            undecoded: routing.chunks.len(),
            checksum: 0,
            chunk_digests: vec![0; routing.chunks.len()],
            refusal: None,
            non_finite: false,
            routing,
        };
        for (tensor, _) in submission.gradients.iter().enumerate().filter(|(_, g)| g.is_some()) {
            run.supply(tensor);
        }
        if submission.finished.is_some() {
            run.seal();
        }
        run
    }

    pub fn is_flush(&self) -> bool {
        self.routing.is_flush
    }

    /// Whether it goes on without the caller. It has then been given all that it will get.
    pub fn abstains(&self) -> bool {
        self.outputs.is_none()
    }

    /// The submission now has this tensor.
    pub fn supply(&mut self, tensor: usize) {
        if !std::mem::replace(&mut self.supplied[tensor], true) {
            self.window.forget_stalled(Instant::now());
            self.routing.clone().chunks_of[tensor].iter().for_each(|&chunk| self.feed(chunk));
        }
    }

    /// The submission is finished.
    pub fn seal(&mut self) {
        if !std::mem::replace(&mut self.sealed, true) {
            (0..self.supplied.len()).for_each(|tensor| self.supply(tensor));
            self.feed(SEAL);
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

    /// Takes a frame of this attempt.
    pub fn receive(&mut self, from: Incarnation, frame: Frame) -> Result<(), Unexpected> {
        let index = frame.label.chunk;
        let (chunk, state) =
            self.routing.chunks.get(index).zip(self.chunks.get(index)).ok_or(Unexpected)?;
        let is_sender = |rank| self.routing.incarnation(rank) == from;
        let members = self.routing.names.len();
        let (_, body) = split(&frame).filter(|(roll, _)| roll.fits(members)).ok_or(Unexpected)?;
        let fits = |len| {
            if frame.label.refused {
                Refusal::in_frame(&frame).is_some()
            } else {
                body.len() == len
            }
        };
        match frame.label.pass {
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
                    && fits(chunk.result_bytes.len()))
                {
                    return Err(Unexpected);
                }
                self.take_result(index, frame);
            }
        }
        Ok(())
    }

    fn take_result(&mut self, index: usize, frame: Frame) {
        let sinks = &self.routing.chunks[index].route.result_to;
        self.outgoing.extend(sinks.iter().map(|&rank| (rank, frame.clone())));
        self.chunks[index].result = Some(frame);
        if Some(index) == self.awaited_divisor {
            self.decodes.push_front(index);
        } else {
            self.decodes.push_back(index);
        }
        self.window.close(self.routing.chunks[index].priority, Instant::now());
    }

    /// How many jobs [`Run::next_job`] would give, if the outbox had room for all.
    pub fn jobs_due(&self) -> usize {
        self.relays_due() + self.decodes_due() + usize::from(self.may_start())
    }

    /// How much of its residual a chunk feeds back depends on the divisor.
    fn may_encode(&self, chunk: usize) -> bool {
        self.awaited_divisor.is_none_or(|divisor| divisor == chunk)
    }

    fn may_start(&self) -> bool {
        self.window.next().is_some_and(|chunk| self.may_encode(chunk))
    }

    /// Nobody sends any other chunk before the divisor's has passed us.
    fn relays_due(&self) -> usize {
        self.relays
            .front()
            .filter(|&&chunk| self.may_encode(chunk))
            .map_or(0, |_| self.relays.len())
    }

    fn decodes_due(&self) -> usize {
        match (self.decodes.front(), self.awaited_divisor) {
            (None, _) => 0,
            _ if self.outputs.as_ref().is_some_and(|outputs| outputs.is_full()) => 0,
            (Some(&first), Some(divisor)) => usize::from(first == divisor),
            (Some(_), None) => self.decodes.len(),
        }
    }

    /// What others wait for comes first, then what keeps our link busy, then what only we need.
    pub fn next_job(
        &mut self,
        submission: &Submission,
        own_roll: impl Fn() -> Roll,
    ) -> Option<Job> {
        let to_encode = match self.relays_due() {
            0 => self.may_start().then(|| self.window.start()).flatten(),
            _ => self.relays.pop_front(),
        };
        let (chunk, work) = match to_encode {
            Some(chunk) => {
                let Chunk { tensors, children, .. } = &self.routing.chunks[chunk];
                let gradients = submission.gradients[tensors.clone()].into();
                let children =
                    self.messages[children.clone()].iter_mut().filter_map(Option::take).collect();
                (chunk, Work::Encode { gradients, children, refusal: submission.refusal.clone() })
            }
            None => {
                let chunk = *self.decodes.front().filter(|_| self.decodes_due() > 0)?;
                let room = match &self.outputs {
                    Some(outputs) => outputs.try_reserve(self.routing.chunks[chunk].values).ok()?,
                    None => None,
                };
                self.decodes.pop_front();
                let result = self.chunks[chunk].result.clone()?;
                (chunk, Work::Decode { result, deliver: self.outputs.is_some(), room })
            }
        };
        let roll = match &work {
            Work::Encode { children, .. } if chunk == SEAL => {
                let mut roll = own_roll();
                children.iter().filter_map(split).for_each(|(theirs, _)| roll.merge(&theirs));
                encode(&roll)
            }
            _ => Vec::new(),
        };
        Some(Job { attempt: self.attempt, routing: self.routing.clone(), chunk, work, roll })
    }

    /// Takes what a job made. If that staged the last piece of the residual, returns the whole's
    /// checksum, and the residual must be sealed before `outgoing` is sent.
    pub fn complete(&mut self, Done { chunk, made, non_finite, .. }: Done) -> Option<u64> {
        self.non_finite |= non_finite;
        match made {
            Made::Message { frame, checksum } => {
                match self.routing.chunks[chunk].route.parent {
                    Some(parent) => self.outgoing.push((parent.member, frame)),
                    None => self.take_result(chunk, frame),
                }
                self.checksum = self.checksum.wrapping_add(checksum);
                self.unencoded -= 1;
                (self.unencoded == 0).then_some(self.checksum)
            }
            Made::Sums { digest, refusal } => {
                self.chunk_digests[chunk] = digest;
                self.refusal = self.refusal.take().into_iter().chain(refusal).min();
                self.undecoded -= 1;
                self.awaited_divisor.take_if(|divisor| *divisor == chunk);
                None
            }
        }
    }

    pub fn is_finished(&self) -> bool {
        self.unencoded == 0 && self.undecoded == 0
    }

    pub fn into_finished(self) -> Finished {
        let results = Vec::from_iter(self.chunks.into_iter().filter_map(|chunk| chunk.result));
        let (roll, _) = split(&results[SEAL]).expect("it was checked when it came");
        let Self { routing, chunk_digests, refusal, non_finite, .. } = self;
        let digest = chunk_digests.iter().copied().fold(0, u64::wrapping_add);
        Finished { routing, results, roll, chunk_digests, digest, refusal, non_finite }
    }
}
