//! The values: gradients, the residual, the codec's state and the sums.
//!
//! A [`Worker`](crate::Worker) decides what becomes of them, and sees only compressed bytes and
//! digests. An attempt is `begin`, an `encode` and a `decode` for each chunk, `seal`, and then
//! `commit`. One that is aborted needs no call, since the next `begin` discards what it staged.

use std::sync::Arc;

use ringsum_engine::{Chunk, Routing};

use crate::commit_tree::Summary;
use crate::frame::Frame;
use crate::handover::Heir;
use crate::owed::Owed;
use crate::residual::{Holdings, Settlement};
use crate::view::{Attempt, Position};

/// The codec. Jobs share it for reading, on any threads, and each writes only its own chunk. So
/// whoever asks to write first waits for the jobs of the last attempt.
pub trait Backend: Keeper + Heir {
    /// One tensor, in the caller's own memory.
    type Gradient: Clone;
    /// Where one chunk's sums are to go.
    type Room;
    type Sums: Sums;

    /// Starts an attempt at the step that comes next `at` this position, and returns its routing:
    /// the ring's, unless its messages are longer. `delivers`: the sums go to the caller.
    fn begin(&mut self, at: Position, routing: &Arc<Routing>, delivers: bool) -> Arc<Routing>;
    fn has_room(&self) -> bool;
    /// `None` until the caller has made room.
    fn reserve(&self, chunk: &Chunk) -> Option<Self::Room>;
    /// The length that the routing must give for a frame with these values. See [`Encoded::body`].
    fn full_len(body: &[u8]) -> usize {
        body.len()
    }
    /// Sums a chunk into `message`, and stages what that leaves out.
    fn encode(
        &self,
        step: u64,
        chunk: &Chunk,
        gradients: &[Option<Self::Gradient>],
        children: &[Frame],
        message: &mut [u8],
    ) -> Result<Encoded, BadValue>;
    /// Without a room, only the codec sees the sums.
    fn decode(&self, step: u64, chunk: &Chunk, result: &[u8], room: Option<Self::Room>);
    /// Every chunk is decoded. Whether the result shows that our own part in it was wrong, and that
    /// another attempt would put that right.
    fn needs_another_attempt(&self, _step: u64) -> bool {
        false
    }
    /// Every chunk is decoded. Whether the result shows that some member needs another attempt.
    fn is_spoilt(&self) -> bool {
        false
    }
    /// Every chunk is decoded. The summary is of this member's values alone.
    fn measure(&self, step: u64) -> (Self::Sums, Summary);
    /// Swaps the staged residual in, and moves the codec on. Unless the `sums` were delivered, they
    /// must keep the `result`.
    fn commit(&mut self, at: Position, sums: &mut Self::Sums, result: &[Frame]);
    /// Delivers the result of a step that was committed without us, and moves the codec on.
    fn replay(&mut self, at: Position, result: &[Frame]) -> Self::Sums;

    /// Whether the step at this position leaves every member's residual zero.
    fn is_flush(&self, at: Position) -> bool;
    /// What an owed round or a load has left. The next step ends it, unless that [keeps](Position::keeps_owed) it.
    fn owed(&self) -> Option<&Owed>;
    fn set_owed(&mut self, owed: Option<Owed>);
    /// Comes before each `begin`. That attempt adds this member's share of the owed sum, if there is
    /// one, to its residual.
    fn take_seat(&mut self, rank: usize, members: usize);
    /// Covers all the state that decoding depends on, the owed sum, and the epoch.
    fn state_digest(&self) -> u64;
    /// What a later run can go on from.
    fn save_codec(&self, step: u64) -> Vec<u8>;
    /// Makes `step` go on from a saved state.
    fn load_codec(&mut self, step: u64, state: &[u8]) -> Result<(), String>;

    /// A round has been refused since its sum overflowed. Until the next step, the residual may be to blame.
    fn note_overflow(&mut self) {}
    /// Whether every tensor that could leave a residual is absent from the result just decoded.
    fn has_only_exact_sums(&self) -> bool {
        false
    }

    /// The codec's state and the epoch, for another worker of this run.
    fn save_state(&self, step: u64) -> Vec<u8> {
        [&self.epoch().to_le_bytes()[..], &self.save_codec(step)].concat()
    }

    fn load_state(&mut self, step: u64, state: &[u8]) -> Result<(), String> {
        let (epoch, codec) = state.split_first_chunk().ok_or("the codec's state is cut short")?;
        self.load_codec(step, codec)?;
        self.set_epoch(u64::from_le_bytes(*epoch));
        Ok(())
    }
}

/// The residual's versions: which there are, which counts, and what of them has been lost.
pub trait Keeper {
    /// Every piece of the residual is staged. Once this returns, it must outlive the process, since
    /// `attempt` may then commit without our knowledge.
    fn seal(&self, attempt: Attempt, flushed: bool, checksum: u64);
    /// As in [`Position::epoch`], but counting a load that has yet to commit.
    fn epoch(&self) -> u64;
    fn set_epoch(&mut self, epoch: u64);
    fn holdings(&self) -> Holdings;
    /// The norm of the last residual known to have counted in a run other than this, or zero.
    fn leftover(&mut self, run: u64) -> f64;
    /// Reads the files again, if all that we have is a copy of an earlier life's.
    fn reread(&mut self) {}
    /// A member also takes its files over from any earlier life.
    fn settle(&mut self, settlement: Settlement, is_member: bool) -> Result<(), String>;
    /// `None` if a step staged the residual.
    fn residual_norm(&self) -> Option<f64>;
    /// Whether the attempt under way has so far left out any of the residual.
    fn is_dropping(&self) -> bool {
        false
    }
    /// The last ring in which a step has counted that dropped a damaged part of the residual. It is
    /// kept with the residual, and so outlives the process.
    fn loss(&self) -> Option<u32> {
        None
    }
    /// A view has announced that loss.
    fn forget_loss(&mut self) {}
}

/// What a backend has for the caller of one step.
pub trait Sums: Clone {
    /// The memory that it holds.
    fn footprint(&self) -> usize;
    /// The sums' squared norm, for the status.
    fn energy(&self) -> f64;
    /// What an owed round has in place of sums.
    fn owed(&self) -> Option<&Owed>;
    /// For the status too.
    fn extent(&self) -> Extent {
        Extent::default()
    }
}

/// How much a step summed.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Extent {
    /// In the tensors that some member added.
    pub values: usize,
}

#[derive(Default)]
pub struct Encoded {
    /// Of what was staged.
    pub checksum: u64,
    /// To be sent in place of the message. It may be of any length.
    pub body: Option<Vec<u8>>,
}

pub struct BadValue {
    pub tensor: String,
    /// The sum has grown too large. Otherwise our own gradient holds a NaN or an infinity.
    pub is_overflow: bool,
}
