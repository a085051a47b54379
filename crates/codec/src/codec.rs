//! One member's codec: its entry points, and the state that lasts from step to step.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::balance::{Balance, StateError};
use crate::encode::{self, BadValue, Encode};
use crate::layout::{Layout, TensorSpec};
use crate::matrix::Dimensions;
use crate::random::Key;
use crate::rotation::Tables;
use crate::settings::Settings;
use crate::simd::{self, Level, with_standard_floats};
use crate::tally::Tallies;
use crate::{checksum, decode};

/// What one attempt did to one tensor. For reports only: the last bits depend on thread timing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Measure {
    /// `|staged - residual|²`: this member's part in the error of the sums.
    pub error_energy: f64,
    /// `|staged|²`
    pub residual_energy: f64,
    pub sum_energy: f64,
}

/// An attempt is `begin`, then `encode` and `decode` of every block from any threads, and then
/// `commit` if the step commits.
pub struct Codec {
    pub(crate) layout: Layout,
    pub(crate) settings: Settings,
    pub(crate) tables: Box<Tables>,
    pub(crate) balance: Balance,
    pub(crate) tallies: Tallies,
    pub(crate) level: Level,
    key: Key,
    measures: Vec<Mutex<Measure>>,
}

impl Codec {
    /// All members of a job must give the same arguments.
    pub fn new(tensors: Vec<TensorSpec>, settings: Settings, seed: u64) -> Self {
        let layout = Layout::new(tensors, settings.bits);
        let dimensions = Dimensions::of_tensors(&layout, &settings);
        with_standard_floats(|| Self {
            tables: Tables::new(Key(seed).child(0), settings.turns),
            balance: Balance::new(&dimensions, settings.scales_floor),
            tallies: Tallies::new(&dimensions),
            level: Level::chosen(),
            key: Key(seed).child(1),
            measures: dimensions.iter().map(|_| Mutex::default()).collect(),
            layout,
            settings,
        })
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// Starts an attempt, and forgets whatever the last one measured.
    pub fn begin(&mut self) {
        self.tallies.clear();
        self.measures.fill_with(Mutex::default);
    }

    /// Writes `job.message` and `job.staged`, and returns the checksum of the latter. A message
    /// that this accepts decodes to finite values.
    pub fn encode(&self, job: Encode<'_>) -> Result<u64, BadValue> {
        let blocks = || job.blocks.clone();
        let tensors = self.layout.tensors_in(blocks());
        assert_eq!(job.gradients.len(), tensors.len());
        for (gradient, tensor) in job.gradients.iter().zip(&self.layout.tensors()[tensors]) {
            assert!(gradient.is_none_or(|gradient| gradient.len() == tensor.value_count()));
        }
        for child in job.children {
            assert_eq!(child.bytes.len(), self.layout.message_len(blocks(), child.bits));
        }
        assert_eq!(job.message.len(), self.layout.message_len(blocks(), job.bits));
        assert_eq!(job.residual.len(), self.layout.values(blocks()).len());
        assert_eq!(job.staged.len(), job.residual.len());
        with_standard_floats(|| encode::encode(self, job))
    }

    /// Decodes part of a step's result into `sums`, which is cut to `values(blocks)`. Each block
    /// must be decoded once an attempt, in any order. Any bytes of the right length are accepted.
    pub fn decode(&self, step: u64, blocks: Range<usize>, message: &[u8], sums: &mut [f32]) {
        assert_eq!(message.len(), self.layout.message_len(blocks.clone(), self.settings.bits));
        assert_eq!(sums.len(), self.layout.values(blocks.clone()).len());
        with_standard_floats(|| decode::decode(self, step, blocks, message, sums));
    }

    /// Of this attempt, by tensor. An exact tensor measures zero: errors are relative to what was
    /// rounded, and a count of frames can outweigh a whole gradient.
    pub fn measures(&self) -> Vec<Measure> {
        let tensors = self.layout.tensors().iter().enumerate();
        tensors
            .map(|(i, spec)| if spec.exact { Measure::default() } else { *self.measure(i) })
            .collect()
    }

    /// Folds what `decode` saw into the row and column scales.
    pub fn commit(&mut self) {
        with_standard_floats(|| self.balance.follow(&mut self.tallies, self.settings.scales_rate));
        self.tallies.clear();
    }

    /// Members with the same digest decode the same bytes to the same sums.
    pub fn state_digest(&self) -> u64 {
        self.balance.digest
    }

    pub fn save_state(&self) -> Vec<u8> {
        self.balance.save()
    }

    /// Changes nothing if it fails.
    pub fn load_state(&mut self, bytes: &[u8]) -> Result<(), StateError> {
        self.balance = with_standard_floats(|| self.balance.loaded(bytes))?;
        Ok(())
    }

    /// Of a whole buffer: the wrapping sum of what `encode` returned as it staged that buffer.
    pub fn checksum(&self, buffer: &[f32]) -> u64 {
        assert_eq!(buffer.len(), self.layout.buffer_len());
        let kernel = checksum::OfBuffer { layout: &self.layout, buffer };
        with_standard_floats(|| simd::run(self.level, kernel))
    }

    pub(crate) fn step_key(&self, step: u64) -> Key {
        self.key.child(step)
    }

    pub(crate) fn record(&self, tensor: usize, part: Measure) {
        let mut measure = self.measure(tensor);
        measure.error_energy += part.error_energy;
        measure.residual_energy += part.residual_energy;
        measure.sum_energy += part.sum_energy;
    }

    fn measure(&self, tensor: usize) -> MutexGuard<'_, Measure> {
        self.measures[tensor].lock().unwrap_or_else(PoisonError::into_inner)
    }
}
