//! One member's codec: its entry points, and the state that lasts from step to step.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use crate::checksum;
use crate::context::Context;
use crate::decode::{self, Decode};
use crate::encode::{self, BadValue, Encode};
use crate::feedback::Load;
use crate::layout::{Layout, TensorSpec};
use crate::matrix::Dimensions;
use crate::measure::{Measure, Measures};
use crate::random::Key;
use crate::rotation::Tables;
use crate::settings::{PLAIN_BITS, Settings};
use crate::simd::{self, Level, with_standard_floats};
use crate::sink::Sink;
use crate::state::{SharedState, StateError};
use crate::tally::Tallies;

/// An attempt is `begin`, then `encode` and `decode` of every block from any threads, and then
/// `commit` if the step commits.
pub struct Codec {
    layout: Layout,
    settings: Settings,
    early: Settings,
    tables: Box<Tables>,
    state: SharedState,
    tallies: Tallies,
    level: Level,
    key: Key,
    measures: Measures,
    /// The tensor by which the caller divides sums, and this attempt's sums of its two values.
    divisor: Option<(usize, OnceLock<[f32; 2]>)>,
}

impl Codec {
    /// All members of a job must give the same arguments.
    pub fn new(tensors: Vec<TensorSpec>, settings: Settings, seed: u64) -> Self {
        Self::at_level(Level::chosen(), tensors, settings, seed)
    }

    pub(crate) fn at_level(
        level: Level,
        tensors: Vec<TensorSpec>,
        settings: Settings,
        seed: u64,
    ) -> Self {
        let layout = Layout::new(tensors, settings.bits);
        let dimensions = Dimensions::of_tensors(&layout, &settings);
        with_standard_floats(|| Self {
            tables: Tables::new(Key(seed).child(0), settings.turns),
            state: SharedState::new(&dimensions, settings.scales_floor),
            tallies: Tallies::new(&dimensions),
            level,
            key: Key(seed).child(1),
            measures: Measures::new(dimensions.len()),
            divisor: None,
            early: settings.early(),
            layout,
            settings,
        })
    }

    /// Makes the sum of this exact scalar, if any, each step's weight. Its block must be decoded,
    /// by itself, before any other is encoded or decoded. It may have a second value: see
    /// [`Codec::is_void`].
    pub fn with_divisor(self, tensor: Option<usize>) -> Self {
        Self { divisor: tensor.map(|tensor| (tensor, OnceLock::new())), ..self }
    }

    /// This attempt's, or 1 if there is none.
    pub fn divisor(&self) -> f32 {
        if self.is_void() { 0.0 } else { self.divisor_sums()[0] }
    }

    /// Whether the members' parts of the least that this step needs add up to some, but not all.
    /// It then has no weight, and compresses no gradient, so that none is left in a residual.
    pub fn is_void(&self) -> bool {
        let parts = self.divisor_sums()[1];
        0.0 < parts && parts < 1.0
    }

    fn divisor_sums(&self) -> [f32; 2] {
        self.divisor.as_ref().and_then(|(_, sums)| sums.get().copied()).unwrap_or([1.0, 0.0])
    }

    /// Of the next step. Only its messages' lengths ever change.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// Starts an attempt, and forgets whatever the last one measured.
    pub fn begin(&mut self) {
        self.tallies.clear();
        self.measures.clear();
        self.divisor.iter_mut().for_each(|(_, sum)| _ = sum.take());
        self.layout.set_flushes(self.state.flushes());
    }

    /// As [`Codec::begin`], for a step that sends all as float32, and so leaves no residual.
    pub fn begin_flush(&mut self) {
        self.begin();
        let tensors = self.layout.tensors().len();
        self.layout.set_flushes(std::iter::repeat_n(Some(PLAIN_BITS), tensors));
    }

    /// Writes `job.message` and `job.staged`, and returns the checksum of the latter. A message
    /// that this accepts decodes to finite values.
    pub fn encode(&self, job: Encode<'_>) -> Result<u64, BadValue> {
        let blocks = || job.blocks.clone();
        let tensors = self.layout.tensors_in(blocks());
        assert_eq!(job.gradients.len(), tensors.len());
        for (gradient, tensor) in job.gradients.iter().zip(&self.layout.tensors()[tensors]) {
            assert!(gradient.is_none_or(|gradient| gradient.value_count() == tensor.value_count()));
        }
        for child in job.children {
            assert_eq!(child.bytes.len(), self.layout.partial_sum_len(blocks(), child.extra_bits));
        }
        assert_eq!(job.message.len(), self.layout.partial_sum_len(blocks(), job.extra_bits));
        assert_eq!(job.residual.len(), self.layout.values(blocks()).len());
        assert_eq!(job.staged.len(), job.residual.len());
        let context = self.context(job.step);
        with_standard_floats(|| encode::encode(self.level, context, &self.measures, job))
    }

    /// Decodes part of a step's result. Each block must be decoded once an attempt, in any order.
    /// Any bytes of the right length are accepted.
    ///
    /// `sinks` is given a tensor and a range of its values, in order, and says where those go.
    pub fn decode_into<'a>(
        &self,
        step: u64,
        blocks: Range<usize>,
        message: &[u8],
        sinks: impl FnMut(usize, Range<usize>) -> Sink<'a>,
    ) {
        assert_eq!(message.len(), self.layout.result_len(blocks.clone()));
        if let Some((tensor, sums)) = &self.divisor
            && self.layout.tensor_blocks(*tensor).start == blocks.start
        {
            let mut values = [0.0_f32; 2];
            let len = size_of::<f32>() * self.layout.tensors()[*tensor].value_count().min(2);
            bytemuck::cast_slice_mut(&mut values)[..len].copy_from_slice(&message[..len]);
            _ = sums.set(values);
        }
        let (context, job) = (self.context(step), Decode { blocks, message });
        let sheet = &mut self.tallies.sheet();
        with_standard_floats(|| {
            decode::decode(self.level, context, &self.measures, sheet, job, sinks)
        });
    }

    /// As [`Codec::decode_into`], for a model-shaped buffer that is cut to `values(blocks)`.
    pub fn decode(&self, step: u64, blocks: Range<usize>, message: &[u8], mut sums: &mut [f32]) {
        let Range { start, end } = self.layout.values(blocks.clone());
        assert_eq!(sums.len(), end - start);
        self.decode_into(step, blocks, message, |tensor, values| {
            let start = self.layout.tensor_values(tensor).start + values.start;
            let (padding, rest) = {
                let sums = std::mem::take(&mut sums);
                sums.split_at_mut(sums.len() - (end - start))
            };
            padding.fill(0.0);
            let (part, rest) = rest.split_at_mut(values.len());
            sums = rest;
            part.into()
        });
        sums.fill(0.0);
    }

    /// Of this attempt, by tensor. An exact tensor measures zero: errors are relative to what was
    /// quantized, and a count of frames can outweigh a whole gradient.
    pub fn measures(&self) -> Vec<Measure> {
        let tensors = self.layout.tensors().iter().enumerate();
        tensors
            .map(|(i, spec)| if spec.exact { Measure::default() } else { self.measures.of(i) })
            .collect()
    }

    /// Learns from what `decode` saw: the row and column scales, and what the next step flushes.
    /// A step `is_partial` if some member added no gradient.
    pub fn commit(&mut self, is_partial: bool) {
        let (load, settings) = (self.load(), &self.current_settings().clone());
        let Self { state, tallies, measures, layout, .. } = self;
        with_standard_floats(|| {
            state.follow(tallies, measures, layout, settings, load, is_partial)
        });
        tallies.clear();
        layout.set_flushes(state.flushes());
    }

    /// Whether this step flushes the tensor unasked.
    pub fn follows_spike(&self, tensor: usize) -> bool {
        self.state.flushes().nth(tensor).flatten().is_some()
    }

    /// Members with the same digest decode the same bytes to the same sums.
    pub fn state_digest(&self) -> u64 {
        self.state.digest
    }

    pub fn save_state(&self) -> Arc<Vec<u8>> {
        self.state.saved.clone()
    }

    /// Changes nothing if it fails.
    pub fn load_state(&mut self, bytes: &[u8]) -> Result<(), StateError> {
        self.state = with_standard_floats(|| self.state.loaded(bytes))?;
        self.layout.set_flushes(self.state.flushes());
        Ok(())
    }

    /// Of a whole buffer: the wrapping sum of what `encode` returned as it staged that buffer.
    pub fn checksum(&self, buffer: &[f32]) -> u64 {
        self.checksum_of(0..self.layout.block_count(), buffer)
    }

    /// As [`Codec::checksum`], for a buffer that is cut to `values(blocks)`.
    pub fn checksum_of(&self, blocks: Range<usize>, buffer: &[f32]) -> u64 {
        assert_eq!(buffer.len(), self.layout.values(blocks.clone()).len());
        let kernel = checksum::OfBuffer { layout: &self.layout, blocks, buffer };
        with_standard_floats(|| simd::run(self.level, kernel))
    }

    fn current_settings(&self) -> &Settings {
        if self.state.steps < self.settings.early_steps { &self.early } else { &self.settings }
    }

    fn load(&self) -> Load {
        Load { weight: self.divisor().abs(), residual_weight: self.state.residual_weight }
    }

    fn context(&self, step: u64) -> Context<'_> {
        let (Self { layout, tables, state, .. }, settings) = (self, self.current_settings());
        let share = with_standard_floats(|| self.load().share());
        Context { layout, settings, tables, state, share, key: self.key.child(step) }
    }
}
