//! One member's codec: its entry points, and the state that lasts from step to step.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use crate::checksum;
use crate::context::Context;
use crate::decode::{self, Decode, Place};
use crate::delivery::Delivery;
use crate::encode::{self, BadValue, Encode, Encoded, Fate};
use crate::feedback::Load;
use crate::findings::Findings;
use crate::layout::{BLOCK_LEN, Form, Layout, Run, TensorSpec, Width};
use crate::matrix::Dimensions;
use crate::measure::{Measure, Measures};
use crate::message::Message;
use crate::offload::{self, ResidentSource, Target};
use crate::random::Key;
use crate::rotation::Tables;
use crate::settings::{PLAIN_BITS, Settings};
use crate::simd::{self, Level, with_standard_floats};
use crate::sink::Sink;
use crate::sparse::Reader;
use crate::spikes::Energies;
use crate::state::{SharedState, StateError};
use crate::tally::Tallies;
use crate::widening::{MEASURED_TENSORS, MOST_BITS};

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
    /// Of our own residuals in this attempt, by tensor.
    fates: Vec<Fate>,
    /// The extra bits that we ask for in this attempt, by tensor.
    requests: Vec<u8>,
    /// The size of the largest value in each of our own tensors, once this attempt has had to know.
    largest: Vec<OnceLock<f32>>,
    /// See [`Context::delivers_all`].
    delivers_all: bool,
    /// The tensor by which the caller divides sums, and this attempt's sums of its two values.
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
        let layout = Layout::new(tensors, settings.bits);
        let dimensions = Dimensions::of_tensors(&layout, &settings, true);
        with_standard_floats(|| Self {
            tables: Tables::new(Key(seed).child(0), settings.turns),
            state: SharedState::new(&dimensions, settings.scales_floor),
            tallies: Tallies::new(&dimensions),
            level,
            key: Key(seed).child(1),
            measures: Measures::new(0..dimensions.len()),
            fates: vec![Fate::Counts; dimensions.len()],
            requests: vec![0; dimensions.len()],
            largest: vec![OnceLock::new(); dimensions.len()],
            delivers_all: false,
            divisor: None,
            early: settings.early(),
            layout,
            settings,
        })
    }

    /// Makes the sum of this exact scalar, if any, each step's weight. Its block must be decoded,
    /// by itself, before any other is encoded or decoded.
    pub fn with_divisor(self, tensor: Option<usize>) -> Self {
        Self { divisor: tensor.map(|tensor| (tensor, OnceLock::new())), ..self }
    }

    pub fn divisor_tensor(&self) -> Option<usize> {
        self.divisor.as_ref().map(|(tensor, _)| *tensor)
    }

    /// This attempt's, or 1 if there is none.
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

    /// Starts an attempt, and forgets whatever the last one measured.
    pub fn begin(&mut self) {
        self.begin_as(false);
    }

    /// As [`Codec::begin`], for a step that sends all as float32, and so leaves no residual.
    pub fn begin_flush(&mut self) {
        self.begin_as(true);
    }

    fn begin_as(&mut self, delivers_all: bool) {
        self.tallies.clear();
        self.measures.clear();
        self.fates.fill(Fate::Counts);
        self.requests.fill(0);
        self.divisor.iter_mut().for_each(|(_, sum)| _ = sum.take());
        self.delivers_all = delivers_all;
        self.written_off().into_iter().for_each(|tensor| self.fates[tensor] = Fate::Discarded);
        self.largest.fill_with(OnceLock::new);
        let plain =
            (delivers_all || self.state.is_draining()).then_some(Width::Flush { bits: PLAIN_BITS });
        self.layout.set_widths(self.state.widths().map(|width| plain.unwrap_or(width)));
    }

    /// Whether this attempt delivers the residuals even of members that have no gradient.
    pub fn delivers_all(&self) -> bool {
        self.delivers_all
    }

    /// The tensors whose stale residuals this attempt drops, on all members. The caller must say so.
    pub fn written_off(&self) -> Vec<usize> {
        let cannot_wait = self.delivers_all || self.state.is_draining();
        let is_due = |&tensor: &usize| self.state.watch(tensor).is_written_off(cannot_wait);
        (0..self.fates.len()).filter(is_due).collect()
    }

    /// Of our own residuals, by tensor. They are set after `begin`, for that attempt.
    pub fn fates_mut(&mut self) -> &mut [Fate] {
        &mut self.fates
    }

    pub fn fates(&self) -> &[Fate] {
        &self.fates
    }

    /// The extra bits that we ask for, by tensor. They are set after `begin`, for that attempt.
    pub fn requests_mut(&mut self) -> &mut [u8] {
        &mut self.requests
    }

    pub fn requests(&self) -> &[u8] {
        &self.requests
    }

    /// The tensors whose ordinary steps now have more than their usual bits, and how many they have.
    pub fn widened(&self) -> Vec<(usize, u8)> {
        let widened = |tensor| {
            let usual = self.layout.usual_bits(tensor);
            let bits = (usual + self.state.recent(tensor).extra_bits()).min(MOST_BITS);
            let is_sparse = self.state.recent(tensor).is_sparse();
            (bits > usual && !is_sparse).then_some((tensor, bits))
        };
        (0..self.fates.len()).filter_map(widened).collect()
    }

    /// The tensors whose errors the votes of this attempt add up.
    pub fn in_turn(&self) -> impl Iterator<Item = usize> + use<> {
        let tensors = self.fates.len();
        let first = (self.state.steps % tensors.max(1) as u64) as usize * MEASURED_TENSORS;
        (first..first + MEASURED_TENSORS.min(tensors)).map(move |place| place % tensors)
    }

    /// Whether this attempt's result, once decoded, says that the last sum was thrown away.
    pub fn is_discarded(&self, tensor: usize) -> bool {
        self.measures.marks(tensor).is_discarded
    }

    /// Whether that result holds a residual of a sum that was thrown away, and so must not commit.
    pub fn holds_discarded(&self) -> bool {
        let mut marks = (0..self.fates.len()).map(|tensor| self.measures.marks(tensor));
        marks.any(|marks| marks.is_discarded && marks.is_unjudged)
    }

    /// The steps that have committed since the last whose sum of this tensor was thrown away.
    pub fn steps_since_discard(&self, tensor: usize) -> Option<u64> {
        Some(self.state.recent(tensor).since_discard.into()).filter(|&steps| steps > 0)
    }

    /// The tensors that no member added to this attempt, once all of it has been decoded. One that
    /// has no values is absent if all the others are.
    pub fn absent(&self) -> Vec<usize> {
        let tensors = || 0..self.layout.tensors().len();
        let is_absent = |&tensor: &usize| self.measures.marks(tensor).is_absent;
        let are_all = tensors().all(|t| is_absent(&t) || self.layout.tensor_blocks(t).is_empty());
        tensors().filter(|tensor| are_all || is_absent(tensor)).collect()
    }

    /// Writes `job.message` and `job.staged`. A message that this accepts decodes to finite values.
    pub fn encode(&self, job: Encode<'_>) -> Result<Encoded, BadValue> {
        self.encode_with(&self.measures, job, &[], None, None)
    }

    /// As [`Codec::encode`], and checks the residual against its `checksum` in the same pass. `None`
    /// if that fails, a value is bad, or a fate leaves part of the residual unread. The job may then
    /// be done again.
    pub fn encode_checking(&self, job: Encode<'_>, checksum: u64) -> Option<Encoded> {
        self.encode_with(&self.measures, job, &[], Some(checksum), None).ok()
    }

    /// As [`Codec::encode`], or as [`Codec::encode_checking`] if there is a `checksum`. Each of
    /// `residents` stands for the job's gradient in its place, which must be `None`.
    pub fn encode_resident(
        &self,
        job: Encode<'_>,
        residents: &[Option<&dyn ResidentSource>],
        checksum: Option<u64>,
    ) -> Result<Encoded, BadValue> {
        self.encode_with(&self.measures, job, residents, checksum, None)
    }

    /// The place of these blocks' sums, if their owner may [`Codec::encode_and_decode`] them.
    pub fn owners_place(&self, blocks: Range<usize>) -> Option<Place> {
        let run = self.only_run(blocks)?;
        Some(Place { tensor: run.tensor, values: run.values(), is_absent: false })
    }

    /// Of whole compressed blocks, beside which a copy of the columns' tallies costs little.
    fn only_run(&self, blocks: Range<usize>) -> Option<Run> {
        let run = self.layout.runs(blocks.clone()).next()?;
        let columns = self.state.matrix(run.tensor).map_or(0, |it| it.dimensions.scaled_columns());
        let is_whole = run.blocks == blocks.len() && run.block_len == BLOCK_LEN;
        (is_whole && run.form != Form::Plain && 4 * columns <= run.values().len()).then_some(run)
    }

    /// As [`Codec::encode_checking`], for an owner, which saves a rotation by decoding its result in
    /// the same pass. It says whether it has. If not, as where the result has outliers, `sink` may
    /// hold anything, nothing is tallied, and the blocks are yet to be decoded.
    pub fn encode_and_decode(
        &self,
        job: Encode<'_>,
        checksum: u64,
        sink: Sink<'_>,
    ) -> Option<(Encoded, bool)> {
        let run = self.only_run(job.blocks.clone()).expect("the blocks have an owner's place");
        let (values, matrix) = (run.values(), self.state.matrix(run.tensor));
        assert!(job.extra_bits == 0 && sink.bytes.len() == values.len() * sink.dtype.size());
        let (sheet, energies) = (&mut self.tallies.sheet(), &mut Energies::default());
        let tally = sheet[run.tensor].as_mut().zip(matrix).map(|(tally, matrix)| {
            let columns = matrix.dimensions.columns;
            tally.mark(values.start / columns..values.end.div_ceil(columns));
            (tally, matrix)
        });
        let delivery = &mut Delivery::new(&run, sink, tally, energies);
        let encoded = self.encode_with(&self.measures, job, &[], Some(checksum), Some(delivery));
        let (is_decoded, sum_energy) =
            (encoded.is_ok() && !delivery.is_partial, delivery.sum_energy);
        if is_decoded {
            with_standard_floats(|| {
                self.measures.add_energies(run.tensor, energies);
                self.measures.add(run.tensor, Measure { sum_energy, ..Measure::default() });
            });
        } else if let Some(tally) = &mut sheet[run.tensor] {
            tally.roll_back();
        }
        Some((encoded.ok()?, is_decoded))
    }

    /// For a device.
    pub fn tables(&self) -> offload::Tables {
        offload::Tables::of(&self.tables)
    }

    /// As [`Codec::encode_checking`], in a copy of another codec, which has that `divisor` by now.
    /// The other must [`Codec::absorb`] the findings.
    pub fn encode_apart(
        &self,
        job: Encode<'_>,
        checksum: u64,
        divisor: f32,
    ) -> Option<(Encoded, Findings)> {
        self.divisor.iter().for_each(|(_, sum)| _ = sum.set(divisor));
        let tensors = self.layout.tensors_in(job.blocks.clone());
        let measures = Measures::new(tensors.clone());
        let encoded = self.encode_with(&measures, job, &[], Some(checksum), None).ok()?;
        Some((encoded, Findings::new(tensors, &measures, Vec::new())))
    }

    /// The same for [`Codec::decode_into`], and any blocks but the divisor's.
    pub fn decode_apart<'a>(
        &self,
        step: u64,
        blocks: Range<usize>,
        message: &[u8],
        mut sinks: impl FnMut(Place) -> Sink<'a>,
    ) -> Findings {
        let sinks = |place| Target::Host(sinks(place));
        let tensors = self.layout.tensors_in(blocks.clone());
        let measures = Measures::new(tensors.clone());
        let mut sheet = self.tallies.loose_sheet(tensors.clone());
        let (context, job) = (self.context(step), Decode { blocks, message });
        with_standard_floats(|| {
            decode::decode(self.level, context, &measures, &mut sheet, job, sinks)
        });
        Findings::new(tensors, &measures, sheet)
    }

    pub fn absorb(&self, findings: &Findings) {
        with_standard_floats(|| findings.add_to(&self.measures, &mut self.tallies.sheet()));
    }

    fn encode_with(
        &self,
        measures: &Measures,
        job: Encode<'_>,
        residents: &[Option<&dyn ResidentSource>],
        checksum: Option<u64>,
        delivery: Option<&mut Delivery<'_>>,
    ) -> Result<Encoded, BadValue> {
        let blocks = || job.blocks.clone();
        let tensors = self.layout.tensors_in(blocks());
        assert_eq!(job.gradients.len(), tensors.len());
        for (gradient, tensor) in job.gradients.iter().zip(&self.layout.tensors()[tensors]) {
            assert!(gradient.is_none_or(|gradient| gradient.value_count() == tensor.value_count()));
        }
        assert_eq!(job.message.len(), self.layout.partial_sum_len(blocks(), job.extra_bits));
        assert_eq!(job.residual.len(), self.layout.values(blocks()).len());
        assert_eq!(job.staged.len(), job.residual.len());
        let context = self.context(job.step);
        with_standard_floats(|| {
            encode::encode(
                self.level,
                context,
                (measures, &self.fates, &self.requests, &self.largest),
                job,
                residents,
                checksum,
                delivery,
            )
        })
    }

    /// Decodes part of a step's result. Each block must be decoded once an attempt, in any order.
    /// Any bytes are accepted.
    ///
    /// `sinks` is given each place in order, and says where its sums go.
    pub fn decode_into<'a>(
        &self,
        step: u64,
        blocks: Range<usize>,
        message: &[u8],
        mut sinks: impl FnMut(Place) -> Sink<'a>,
    ) {
        self.decode_to(step, blocks, message, |place| Target::Host(sinks(place)));
    }

    /// As [`Codec::decode_into`], for sums that may go to a device.
    pub fn decode_to<'a>(
        &self,
        step: u64,
        blocks: Range<usize>,
        message: &[u8],
        sinks: impl FnMut(Place) -> Target<'a>,
    ) {
        if let Some((tensor, sum)) = &self.divisor
            && self.layout.tensor_blocks(*tensor).start == blocks.start
            && let Some(run) = self.layout.runs(blocks.clone()).next()
        {
            let whole = Message { extra_bits: 0, bytes: message };
            let message = Reader::new(&self.layout, blocks.clone(), whole).part(&run).bytes;
            _ = sum.set(message.first_chunk().copied().map_or(0.0, f32::from_ne_bytes));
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
        self.decode_into(step, blocks, message, |Place { tensor, values, .. }| {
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
        let was_early = self.state.steps < self.settings.early_steps;
        let Self { state, tallies, measures, layout, delivers_all, .. } = self;
        with_standard_floats(|| {
            state.follow(tallies, measures, layout, settings, load, (is_partial, *delivers_all));
            if was_early && state.steps == self.settings.early_steps {
                state.expect_holdback(layout, &self.settings);
            }
        });
        tallies.clear();
        layout.set_widths(state.widths());
    }

    /// Members with the same digest decode the same bytes to the same sums.
    pub fn state_digest(&self) -> u64 {
        self.state.digest
    }

    pub fn save_state(&self) -> Arc<Vec<u8>> {
        self.state.saved.clone()
    }

    /// What `save_state` may give: the length with stacks, and without.
    pub fn state_lens(&self) -> [usize; 2] {
        [true, false].map(|stacks| {
            let dimensions = Dimensions::of_tensors(&self.layout, &self.settings, stacks);
            SharedState::new(&dimensions, self.settings.scales_floor).saved.len()
        })
    }

    /// Changes nothing if it fails. A state whose scales know of no stacks goes on that way.
    pub fn load_state(&mut self, bytes: &[u8]) -> Result<(), StateError> {
        let Self { layout, settings, state, tallies, .. } = self;
        let mut recast = |stacks| {
            let dimensions = Dimensions::of_tensors(layout, settings, stacks);
            let state = SharedState::new(&dimensions, settings.scales_floor).loaded(bytes).ok()?;
            *tallies = Tallies::new(&dimensions);
            Some(state)
        };
        *state = with_standard_floats(|| {
            state.loaded(bytes).or_else(|error| recast(false).or_else(|| recast(true)).ok_or(error))
        })?;
        self.layout.set_widths(self.state.widths());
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
        let (weight, delivers_all, key) = (
            self.load().weight.max(state.residual_weight),
            self.delivers_all,
            self.key.child(step),
        );
        Context { layout, settings, tables, state, share, weight, delivers_all, key }
    }
}

#[test]
fn a_state_from_before_stacks_loads_whole_and_goes_on() {
    let settings = Settings::new(2).unwrap();
    let mut codec = Codec::new(vec![TensorSpec::new("", [8, 64, 100])], settings.clone(), 0);
    let flat = Dimensions::of_tensors(&codec.layout, &settings, false);
    let (old, new) = (SharedState::new(&flat, settings.scales_floor).saved, codec.save_state());
    assert!(old.len() > 4 * new.len());
    for state in [old, new] {
        codec.load_state(&state).unwrap();
        assert_eq!(codec.save_state(), state);
        let (blocks, len) = (0..codec.layout.block_count(), codec.layout.buffer_len());
        let result = vec![0x3e; codec.layout.result_len(blocks.clone())];
        codec.begin();
        codec.decode(0, blocks, &result, &mut vec![0.0; len]);
        codec.commit(false);
        assert!(codec.save_state() != state && codec.save_state().len() == state.len());
    }
}
