//! The memory that jobs work in. They share it for reading, and each writes only its own chunk.

use std::io;
use std::sync::Arc;

use ringsum_codec::{Codec, Measure};
use ringsum_protocol::Position;
use xxhash_rust::xxh3::xxh3_64;

use super::result::{begin, decode_all};
use super::{Outputs, StepResult};
use crate::config::Config;
use crate::encoding::digest;
use crate::net::Frame;
use crate::residual::Residual;

pub struct Workspace {
    pub codec: Codec,
    /// Added to a step's number to seed its rotations. It starts as a hash of the job's name, and
    /// is saved, so that a restored job goes on with the very bits that it would have had.
    pub step_offset: u64,
    pub residual: Residual,
    pub outputs: Arc<Outputs>,
}

impl Workspace {
    pub fn open(config: &Config) -> io::Result<Self> {
        let codec = Codec::new(config.tensors.clone(), config.codec.clone(), 0)
            .with_divisor(config.divisor);
        let residual = Residual::open(config, &codec)?;
        let outputs = Arc::new(Outputs::new(codec.layout(), config.divisor)?);
        Ok(Self { codec, step_offset: xxh3_64(config.job.as_bytes()), residual, outputs })
    }

    /// Starts an attempt at the step that comes next `at` this position.
    pub fn begin(&mut self, at: Position) {
        begin(&mut self.codec, at.is_flush());
    }

    pub fn codec_step(&self, step: u64) -> u64 {
        step.wrapping_add(self.step_offset)
    }

    /// Whether the step at this position leaves every member's residual zero.
    pub fn is_flush(&self, at: Position) -> bool {
        let layout = self.codec.layout();
        at.is_flush() || (0..layout.tensors().len()).all(|tensor| layout.usual_bits(tensor) == 32)
    }

    /// Covers all the state that decoding depends on.
    pub fn state_digest(&self) -> u64 {
        digest(&(self.codec.state_digest(), self.step_offset, self.residual.epoch))
    }

    /// That state, as of `step`, for another worker of this run.
    pub fn save_state(&self, step: u64) -> Vec<u8> {
        [&self.residual.epoch.to_le_bytes()[..], &self.save_codec(step)].concat()
    }

    pub fn load_state(&mut self, step: u64, state: &[u8]) -> Result<(), String> {
        let (epoch, codec) = state.split_first_chunk().ok_or("the codec's state is cut short")?;
        self.load_codec(step, codec)?;
        self.residual.epoch = u64::from_le_bytes(*epoch);
        Ok(())
    }

    /// The part of it that a later run can go on from.
    pub fn save_codec(&self, step: u64) -> Vec<u8> {
        [&self.codec_step(step).to_le_bytes()[..], &self.codec.save_state()].concat()
    }

    /// Makes `step` go on from a saved state.
    pub fn load_codec(&mut self, step: u64, state: &[u8]) -> Result<(), String> {
        let (saved_step, codec) =
            state.split_first_chunk().ok_or("the codec's state is cut short")?;
        self.codec.load_state(codec).map_err(|error| error.to_string())?;
        self.step_offset = u64::from_le_bytes(*saved_step).wrapping_sub(step);
        Ok(())
    }

    /// Keeps the result of the step that the codec is about to commit.
    pub fn step_result(&self, at: Position, frames: Vec<Frame>) -> StepResult {
        StepResult {
            codec_step: self.codec_step(at.step),
            is_flush: at.is_flush(),
            codec_state: self.codec.save_state(),
            frames,
        }
    }

    /// Decodes the whole result of a step that was committed without us.
    pub fn replay(
        &mut self,
        at: Position,
        result: &[Frame],
        is_partial: bool,
        threads: usize,
    ) -> Vec<Measure> {
        let step = self.codec_step(at.step);
        self.begin(at);
        // SAFETY: `&mut self` excludes any job.
        let measures = unsafe { decode_all(&self.codec, step, result, &self.outputs, threads) };
        self.codec.commit(is_partial);
        measures
    }
}
