//! One member's codec: its entry points, and the state of the attempt under way.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use crate::decode::{self, Place};
use crate::earlier_states::Earlier;
use crate::encode::{self, BadValue, Encode, Encoded, Encoder, Fate};
use crate::layout::{Layout, TensorSpec};
use crate::measure::{Findings, Measure};
use crate::memory::Sink;
use crate::message::{Marks, Message, OWNER, Reader};
use crate::offload::Device;
use crate::random::Key;
use crate::settings::Settings;
use crate::simd::{Level, with_standard_floats};
use crate::sketch::Sketches;
use crate::state::{SharedState, StateError};

/// The votes add up the errors of so many tensors in each step, in turn.
pub const MEASURED_TENSORS: usize = 8;

/// An attempt is `begin`, then `encode` and `decode` of every block from any threads, with `absorb`
/// of what each has found, and then `commit` if the step commits. The lists are by tensor.
pub struct Codec {
    layout: Layout,
    settings: Settings,
    state: SharedState,
    level: Level,
    device: Option<Arc<dyn Device>>,
    key: Key,
    /// What this attempt has absorbed. Unlike a measure, the marks are the same on every member.
    found: Vec<Mutex<(Measure, Marks)>>,
    sketches: Mutex<Sketches>,
    fates: Vec<Fate>,
    /// See [`Encoder`] for these two.
    is_zero: Vec<OnceLock<bool>>,
    delivers_all: bool,
    /// The tensor by which the caller divides sums, and this attempt's sum of its first value.
    divisor: Option<(usize, OnceLock<f32>)>,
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
        Self {
            state: SharedState::new(&tensors),
            level,
            device: None,
            key: Key(seed),
            found: tensors.iter().map(|_| Mutex::default()).collect(),
            sketches: Mutex::default(),
            fates: vec![Fate::Counts; tensors.len()],
            is_zero: vec![OnceLock::new(); tensors.len()],
            delivers_all: false,
            divisor: None,
            layout: Layout::new(tensors, &settings),
            settings,
        }
    }

    /// Makes the sum of this exact scalar, if any, each step's weight.
    pub fn with_divisor(self, tensor: Option<usize>) -> Self {
        Self { divisor: tensor.map(|tensor| (tensor, OnceLock::new())), ..self }
    }

    /// Has a device do the arithmetic, with the same bits. That gains nothing yet, since all values
    /// come from the host's memory, and so only checks of the kernel do it. See
    /// `journal/codec-on-the-gpu.md`.
    pub fn with_device(self, device: Arc<dyn Device>) -> Self {
        Self { device: Some(device), ..self }
    }

    pub fn divisor_tensor(&self) -> Option<usize> {
        self.divisor.as_ref().map(|(tensor, _)| *tensor)
    }

    /// This attempt's, once we have decoded its block, or 1 if there is none.
    pub fn divisor(&self) -> f32 {
        self.divisor.as_ref().and_then(|(_, sum)| sum.get().copied()).unwrap_or(1.0)
    }

    /// Of the next step. Only its messages' lengths ever change.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// Starts an attempt, and forgets whatever the last one found.
    pub fn begin(&mut self) {
        self.begin_as(false);
    }

    /// As [`Codec::begin`], for a step that sends all as float32, and so leaves no residual.
    pub fn begin_flush(&mut self) {
        self.begin_as(true);
    }

    fn begin_as(&mut self, delivers_all: bool) {
        self.found.fill_with(Mutex::default);
        self.sketches = Mutex::default();
        self.fates.fill(Fate::Counts);
        self.is_zero.fill_with(OnceLock::new);
        self.divisor.iter_mut().for_each(|(_, sum)| _ = sum.take());
        self.delivers_all = delivers_all;
        self.layout.is_flush = delivers_all || self.drains();
    }

    fn drains(&self) -> bool {
        self.settings.drains && self.state.is_draining()
    }

    /// Whether this attempt delivers the residuals even of members that have no gradient.
    pub fn delivers_all(&self) -> bool {
        self.delivers_all
    }

    /// Of our own accounts, by tensor. They are set after `begin`, for that attempt.
    pub fn fates_mut(&mut self) -> &mut [Fate] {
        &mut self.fates
    }

    pub fn fates(&self) -> &[Fate] {
        &self.fates
    }

    /// Writes the job's message and its staged accounts. A message that this accepts decodes to
    /// finite values. A job that fails leaves no trace, and may be done again.
    pub fn encode(&self, job: Encode<'_>) -> Result<Encoded, BadValue> {
        let Self { layout, settings, fates, is_zero, .. } = self;
        let tensors = &layout.tensors()[layout.tensors_in(job.blocks.clone())];
        assert_eq!(job.gradients.len(), tensors.len());
        for (gradient, tensor) in job.gradients.iter().zip(tensors) {
            assert!(gradient.is_none_or(|gradient| gradient.value_count() == tensor.value_count()));
        }
        assert_eq!(job.message.len(), layout.partial_sum_len(job.blocks.clone(), job.extra_bits));
        let lens =
            [job.residual.len(), job.recent.len(), job.staged.len(), job.staged_recent.len()];
        let has_none = lens == [0; 4] && layout.are_plain(job.blocks.clone());
        assert!(has_none || lens == [layout.values(job.blocks.clone()).len(); 4]);
        let (level, delivers_all, step_key) =
            (self.level, self.delivers_all, self.key.child(job.step));
        let is_early = self.state.steps < settings.early_steps;
        let encoder = Encoder {
            level,
            device: self.device.as_deref(),
            layout,
            settings,
            step_key,
            is_early,
            fates,
            delivers_all,
            is_zero,
        };
        with_standard_floats(|| encoder.encode(job))
    }

    /// Decodes part of a step's result. Each block must be decoded once an attempt, in any order.
    /// Any bytes are accepted.
    ///
    /// `sinks` is given each place in order, and says where its sums go.
    pub fn decode<'a>(
        &self,
        step: u64,
        blocks: Range<usize>,
        message: &[u8],
        mut sinks: impl FnMut(Place) -> Sink<'a>,
    ) -> Findings {
        let message = Message { sender: OWNER, extra_bits: 0, bytes: message };
        let reader =
            Reader::new(self.key.child(step), message, self.layout.result_len(blocks.clone()));
        with_standard_floats(|| {
            decode::decode(
                (self.level, self.device.as_deref()),
                (&self.layout, blocks),
                reader,
                |run, reader| {
                    if let Some((_, sum)) = self.divisor.as_ref().filter(|it| it.0 == run.tensor) {
                        _ = sum.set(
                            reader.plain.first_chunk().copied().map_or(0.0, f32::from_le_bytes),
                        );
                    }
                    let is_absent = reader.marks.is_absent && !self.delivers_all;
                    sinks(Place { tensor: run.tensor, values: run.values.clone(), is_absent })
                },
            )
        })
    }

    /// Takes in what a job of this attempt has found, here or in a copy of this codec.
    pub fn absorb(&self, findings: &Findings) {
        for (tensor, part, theirs) in &findings.tensors {
            let (measure, marks) = &mut *self.found(*tensor);
            measure.add(part);
            marks.is_absent |= theirs.is_absent;
            marks.is_discarded |= theirs.is_discarded;
            marks.is_unjudged |= theirs.is_unjudged;
        }
        self.sketches.lock().unwrap_or_else(PoisonError::into_inner).add(&findings.sketches);
    }

    /// Of this attempt.
    pub fn sketches(&self) -> Sketches {
        *self.sketches.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn found(&self, tensor: usize) -> MutexGuard<'_, (Measure, Marks)> {
        self.found[tensor].lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Of this attempt, by tensor. An exact tensor measures zero: errors are relative to what was
    /// quantized, and a count of frames can outweigh a whole gradient.
    pub fn measures(&self) -> Vec<Measure> {
        let tensors = self.layout.tensors().iter().enumerate();
        tensors
            .map(|(i, spec)| if spec.exact { Measure::default() } else { self.found(i).0 })
            .collect()
    }

    /// The tensors whose errors the votes of this attempt add up.
    pub fn in_turn(&self) -> impl Iterator<Item = usize> + use<> {
        let tensors = self.fates.len();
        let first = (self.state.steps % tensors.max(1) as u64) as usize * MEASURED_TENSORS;
        (first..first + MEASURED_TENSORS.min(tensors)).map(move |place| place % tensors)
    }

    /// Whether this attempt's result, once decoded, says that the last sum was thrown away.
    pub fn is_discarded(&self, tensor: usize) -> bool {
        self.found(tensor).1.is_discarded
    }

    /// Whether that result holds a residual of a sum that was thrown away, and so must not commit.
    pub fn holds_discarded(&self) -> bool {
        let mut marks = (0..self.fates.len()).map(|tensor| self.found(tensor).1);
        marks.any(|marks| marks.is_discarded && marks.is_unjudged)
    }

    /// The steps that have committed since the last whose sum of this tensor was thrown away.
    pub fn steps_since_discard(&self, tensor: usize) -> Option<u64> {
        Some(self.state.since_discard[tensor].into()).filter(|&steps| steps > 0)
    }

    /// The tensors that no member added to this attempt, once all of it has been decoded. One that
    /// has no values is absent if all the others are.
    pub fn absent(&self) -> Vec<usize> {
        let tensors = || 0..self.layout.tensors().len();
        let is_absent = |&tensor: &usize| self.found(tensor).1.is_absent;
        let are_all = tensors().all(|t| is_absent(&t) || self.layout.tensor_blocks(t).is_empty());
        tensors().filter(|tensor| are_all || is_absent(tensor)).collect()
    }

    /// Ends a step whose whole result has been decoded and absorbed.
    pub fn commit(&mut self) {
        let found =
            |tensor: usize| *self.found[tensor].lock().unwrap_or_else(PoisonError::into_inner);
        let (mut has_gradient, mut is_zero) = (false, true);
        for (tensor, spec) in self.layout.tensors().iter().enumerate() {
            let (measure, marks) = found(tensor);
            if !marks.is_absent && !spec.exact && spec.value_count() > 0 {
                has_gradient = true;
                is_zero &= measure.sum_energy == 0.0;
            }
        }
        self.state.follow(has_gradient, is_zero, |tensor| found(tensor).1.is_discarded);
        self.layout.is_flush = self.drains();
    }

    /// Members with the same digest decode the same bytes to the same sums.
    pub fn state_digest(&self) -> u64 {
        self.state.digest()
    }

    pub fn save_state(&self) -> Vec<u8> {
        self.state.save()
    }

    /// The lengths of the states that load: first that of `save_state`, then earlier releases'.
    pub fn state_lens(&self) -> Vec<usize> {
        [self.state.saved_len()].into_iter().chain(self.earlier().map(Earlier::len)).collect()
    }

    /// Changes nothing if it fails.
    pub fn load_state(&mut self, bytes: &[u8]) -> Result<(), StateError> {
        self.state.load(bytes, &self.earlier())?;
        self.layout.is_flush = self.drains();
        Ok(())
    }

    fn earlier(&self) -> [Earlier; 3] {
        Earlier::all(self.layout.tensors(), self.settings.row_column_scales)
    }

    /// Of accounts that are cut to `values(blocks)`: the wrapping sum of what `encode` returned as it
    /// staged them. It is zero if they are.
    pub fn checksum_of(&self, blocks: Range<usize>, residual: &[f32], recent: &[u8]) -> u64 {
        assert_eq!([residual.len(), recent.len()], [self.layout.values(blocks.clone()).len(); 2]);
        with_standard_floats(|| {
            encode::checksum_of(self.level, &self.layout, blocks, residual, recent)
        })
    }
}
