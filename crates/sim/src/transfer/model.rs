//! A caller's model, with one word for each chunk, and what it does with the transfer's tasks.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ringsum_protocol::Position;
use ringsum_protocol::transfer::{Chunk, Chunks, Outcome, Outline, Source, Task};

use super::Scenario;
use crate::checker::promise;
use crate::rng::mix;

const MEMORY_BYTES_PER_S: f64 = 5e9;

pub struct Model {
    /// Which initial weights it descends from.
    pub seed: u64,
    pub seen: Position,
    /// A serialized copy differs each time that it is made.
    salt: u64,
    /// The chunks written since `Prepare`.
    incoming: Option<BTreeMap<usize, Word>>,
    is_in_place: bool,
    is_described: bool,
    pub copies_to_fail: u32,
    /// Where it differs from the job's model, and how, until it is given a copy.
    pub flaw: Option<(Flaw, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    Chunk(usize),
    AllChunks,
    Header,
}

/// The seed, round, salt and index of a chunk.
type Word = [u64; 4];

fn encode(word: Word) -> Bytes {
    Bytes::copy_from_slice(word.map(u64::to_le_bytes).as_flattened())
}

fn decode(bytes: &[u8]) -> Word {
    std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at]))
}

impl Model {
    pub fn new(seed: u64, scenario: &Scenario) -> Self {
        Self {
            seed,
            seen: Position::default(),
            salt: 0,
            incoming: None,
            is_in_place: scenario.is_in_place,
            is_described: false,
            copies_to_fail: 0,
            flaw: None,
        }
    }

    pub fn is_half_loaded(&self) -> bool {
        self.is_in_place && self.incoming.is_some()
    }

    /// The call has ended, so the script may do what it likes with its buffers.
    pub fn leave_call(&mut self) {
        self.is_described = false;
        if self.is_in_place {
            self.incoming.iter_mut().for_each(BTreeMap::clear);
        }
    }

    fn read(&self, id: u64, index: usize) -> Chunk {
        let word = match &self.incoming {
            Some(incoming) if !self.is_described => incoming[&index],
            _ => {
                assert!(self.is_described, "a state is read outside the call that described it");
                let is_here =
                    |&(flaw, _): &_| [Flaw::Chunk(index), Flaw::AllChunks].contains(&flaw);
                let flipped = self.flaw.filter(is_here).map_or(0, |(_, bits)| bits);
                [self.seed, self.seen.round, self.salt, index as u64 ^ flipped]
            }
        };
        Chunk::new(id, index, encode(word))
    }

    /// The outcome, and how long it takes.
    pub fn perform(&mut self, task: Task, scenario: &Scenario, luck: u64) -> (Outcome, Duration) {
        let pass_over = |bytes: u64| Duration::from_secs_f64(bytes as f64 / MEMORY_BYTES_PER_S);
        match task {
            Task::Describe => {
                promise!("a whole model", !self.is_half_loaded(), "half a model is described");
                (self.is_described, self.salt) = (true, if self.is_in_place { 0 } else { luck });
                let (bytes, none) = (scenario.state_bytes(self.seen.round), Bytes::new);
                let header = match self.flaw {
                    Some((Flaw::Header, bits)) => encode([bits; 4]),
                    _ => none(),
                };
                let outline = Outline::new(self.seen, header, none(), bytes, self.is_in_place);
                (Outcome::Described(outline), scenario.callback)
            }
            Task::Hash(Chunks { total_bytes }) => {
                (Outcome::Hashed(mix(self.seed) ^ self.salt), pass_over(total_bytes))
            }
            Task::Digest { id, chunks, indices } => {
                let digests = indices.iter().map(|&index| self.read(id, index).digest).collect();
                let bytes = indices.iter().map(|&index| chunks.len(index)).sum();
                (Outcome::Digested { id, digests }, pass_over(bytes))
            }
            Task::Copy { .. } if self.copies_to_fail > 0 => {
                self.copies_to_fail -= 1;
                (Outcome::Failed("out of memory".to_owned()), Duration::ZERO)
            }
            Task::Copy { id, chunks, indices } => {
                let copies = indices.iter().map(|&index| self.read(id, index)).collect();
                let bytes = indices.iter().map(|&index| chunks.len(index)).sum();
                (Outcome::Copied { id, chunks: copies }, pass_over(bytes))
            }
            Task::Read { id, chunks, index } => {
                (Outcome::Read(self.read(id, index)), pass_over(chunks.len(index)))
            }
            Task::Prepare(_) => {
                (self.incoming, self.is_described) = (Some(BTreeMap::new()), false);
                (Outcome::Prepared, Duration::ZERO)
            }
            Task::Write { id, index, chunk, .. } if !chunk.is_intact(id, index) => {
                (Outcome::Corrupt, Duration::ZERO)
            }
            Task::Write { chunks, index, chunk, .. } => {
                let incoming = self.incoming.as_mut().expect("a state is written unprepared");
                incoming.insert(index, decode(&chunk.bytes));
                (Outcome::Written, pass_over(chunks.len(index)))
            }
            Task::Finish { outline, source } => {
                let is_new = source == Source::Fetched;
                if is_new {
                    self.check_and_adopt(&outline);
                }
                self.seen = outline.position;
                (Outcome::Finished, if is_new { scenario.callback } else { Duration::ZERO })
            }
        }
    }

    fn check_and_adopt(&mut self, outline: &Outline) {
        let incoming = self.incoming.take().expect("a state is finished unprepared");
        let [seed, _, salt, _] = incoming.get(&0).copied().unwrap_or([self.seed; 4]);
        for index in 0..outline.chunks().count() {
            let (held, due) =
                (incoming.get(&index), [seed, outline.position.round, salt, index as u64]);
            promise!("a whole model", held == Some(&due), "chunk {index} is {held:?}, not {due:?}");
        }
        promise!("a whole model", outline.header.is_empty(), "the header is a minority's");
        (self.seed, self.flaw) = (seed, None);
    }
}
