//! All that members learn from past sums, and must share to decode the next one alike.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use crate::feedback::Load;
use crate::holdback::Pacing;
use crate::layout::{Layout, Width};
use crate::matrix::Dimensions;
use crate::measure::Measures;
use crate::recent::Recent;
use crate::scales::Matrix;
use crate::settings::{PLAIN_BITS, Settings};
use crate::spikes::{CHEAP_FLUSH_BITS, Seen, SpikeWatch};
use crate::tally::Tallies;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    #[error(
        "the codec's saved state has {found} bytes, not {expected}: \
         it comes from a job with other tensors or settings"
    )]
    Length { found: usize, expected: usize },
    #[error("the codec's saved state is damaged: it holds an impossible scale or energy")]
    Damaged,
}

/// A job whose whole gradient has been zero for this many steps in a row is draining its residuals,
/// and in its next step each member delivers those of the tensors that it still has only zeros for.
const DRAIN_AFTER: u8 = 8;

/// The lists are by tensor.
#[derive(Clone, Debug)]
pub struct SharedState {
    matrices: Vec<Option<Matrix>>,
    watches: Vec<SpikeWatch>,
    /// See [`Load`].
    pub residual_weight: f32,
    /// Steps that have been folded in, but for those in which every gradient was absent.
    pub steps: u64,
    recent: Vec<Recent>,
    /// The steps in a row that have had gradients, and only zeros in them.
    zero_steps: u8,
    /// All the above. Made as they change, since a large model's take milliseconds to copy.
    pub saved: Arc<Vec<u8>>,
    /// The one before, whose memory is used next unless somebody still holds it.
    spare: Arc<Vec<u8>>,
    pub digest: u64,
}

impl SharedState {
    pub fn new(dimensions: &[Option<Dimensions>], floor: f32) -> Self {
        let matrices = dimensions
            .iter()
            .map(|dimensions| dimensions.map(|dimensions| Matrix::new(dimensions, floor)));
        let watches = vec![SpikeWatch::default(); dimensions.len()];
        let mut state = Self {
            matrices: matrices.collect(),
            watches,
            residual_weight: 0.0,
            steps: 0,
            recent: vec![Recent::default(); dimensions.len()],
            zero_steps: 0,
            saved: Arc::default(),
            spare: Arc::default(),
            digest: 0,
        };
        state.save();
        state.spare = Vec::with_capacity(state.saved.len()).into();
        state
    }

    /// A tensor's row and column scales, if it has any.
    pub fn matrix(&self, tensor: usize) -> Option<&Matrix> {
        self.matrices[tensor].as_ref()
    }

    pub fn watch(&self, tensor: usize) -> &SpikeWatch {
        &self.watches[tensor]
    }

    pub fn recent(&self, tensor: usize) -> Recent {
        self.recent[tensor]
    }

    pub fn is_draining(&self) -> bool {
        self.zero_steps == DRAIN_AFTER
    }

    /// Of each tensor, in the next step.
    pub fn widths(&self) -> impl Iterator<Item = Width> + Clone {
        self.watches.iter().zip(&self.recent).map(|(watch, recent)| {
            match watch.flush_bits().or(recent.is_sparse().then_some(CHEAP_FLUSH_BITS)) {
                Some(bits) => Width::Flush { bits },
                None => Width::Ordinary { extra_bits: recent.extra_bits() },
            }
        })
    }

    /// Takes in what was seen while a committed step was decoded.
    pub fn follow(
        &mut self,
        tallies: &mut Tallies,
        measures: &Measures,
        layout: &Layout,
        settings: &Settings,
        load: Load,
        (is_partial, delivers_all): (bool, bool),
    ) {
        let (mut is_left, mut has_gradient, mut is_zero) = (false, false, true);
        for (tensor, (matrix, watch)) in self.matrices.iter_mut().zip(&mut self.watches).enumerate()
        {
            if let (Some(matrix), Some(tally)) = (matrix, tallies.merged(tensor)) {
                matrix.follow(tally, settings.scales_rate);
            }
            let (energies, flush_bits) = (measures.energies(tensor), layout.flush_bits(tensor));
            let has_no_sum = measures.of(tensor).sum_energy == 0.0;
            let has_waited = has_no_sum && !delivers_all;
            let is_sparse = self.recent[tensor].is_sparse();
            let is_widened = self.recent[tensor].is_widened();
            let sent_bits = layout.bits(tensor);
            let seen = Seen {
                energies,
                flush_bits,
                sent_bits,
                has_waited,
                load,
                is_partial,
                is_sparse,
                is_widened,
            };
            let spec = &layout.tensors()[tensor];
            let (recent, bits) = (&mut self.recent[tensor], layout.usual_bits(tensor));
            let fall = watch.fall(&seen);
            match is_sparse && !settings.writes_off() {
                true => *watch = SpikeWatch::default(),
                false => watch.follow(&seen, bits, settings),
            }
            recent.follow(
                &seen,
                (spec.value_count(), bits),
                (fall, layout.tensors().len()),
                settings,
            );
            if self.steps < settings.early_steps {
                recent.swings.narrow();
            }

            is_left |= flush_bits != Some(PLAIN_BITS) || has_waited;
            if !energies.marks.is_absent && !spec.exact && spec.value_count() > 0 {
                has_gradient = true;
                is_zero &= has_no_sum;
            }
        }
        // A flush with no gradient may be an owed round, whose sum goes back into the residuals.
        if !is_left && has_gradient {
            self.residual_weight = 0.0;
        } else if has_gradient {
            self.residual_weight = load.residual_weight_after(settings);
        }
        if has_gradient || self.is_draining() {
            self.zero_steps = if is_zero { self.zero_steps.saturating_add(1) } else { 0 };
        }
        self.steps = self.steps.saturating_add(has_gradient.into());
        self.save();
    }

    /// The holdback begins with the next step, and will shrink every sum.
    pub fn expect_holdback(&mut self, layout: &Layout, settings: &Settings) {
        for (tensor, watch) in self.watches.iter_mut().enumerate() {
            if let bits @ ..PLAIN_BITS = layout.usual_bits(tensor) {
                watch.rescale(Pacing::new(settings, bits).delivered_energy());
            }
        }
        self.save();
    }

    pub fn loaded(&self, mut bytes: &[u8]) -> Result<Self, StateError> {
        let expected = self.saved.len();
        // The first release's state ends before `recent`.
        let first_release = expected - self.recent.len() * Recent::SAVED_LEN - size_of::<u8>();
        if bytes.len() != expected && bytes.len() != first_release {
            return Err(StateError::Length { found: bytes.len(), expected });
        }

        let mut loaded = self.clone();
        for matrix in loaded.matrices.iter_mut().flatten() {
            matrix.read(&mut bytes)?;
        }
        for watch in &mut loaded.watches {
            *watch = SpikeWatch::read(&mut bytes)?;
        }
        loaded.steps = take(&mut bytes);
        loaded.residual_weight = take(&mut bytes);
        if !(0.0..f32::INFINITY).contains(&loaded.residual_weight) {
            return Err(StateError::Damaged);
        }
        if bytes.is_empty() {
            loaded.recent.fill(Recent::default());
            loaded.zero_steps = 0;
        } else {
            for recent in &mut loaded.recent {
                *recent = Recent::read(&mut bytes)?;
            }
            loaded.zero_steps = take(&mut bytes);
        }
        loaded.save();
        Ok(loaded)
    }

    fn save(&mut self) {
        std::mem::swap(&mut self.saved, &mut self.spare);
        let bytes = Arc::make_mut(&mut self.saved);
        bytes.clear();
        let mut write = |piece: &[u8]| bytes.extend_from_slice(piece);
        self.matrices.iter().flatten().for_each(|matrix| matrix.write(&mut write));
        self.watches.iter().for_each(|watch| watch.write(&mut write));
        write(&self.steps.to_le_bytes());
        write(&self.residual_weight.to_le_bytes());
        self.recent.iter().for_each(|recent| recent.write(&mut write));
        write(&[self.zero_steps]);
        self.digest = xxh3_64(bytes);
    }
}

/// Reads a value off the front of a saved state.
pub fn take<T: bytemuck::Pod>(bytes: &mut &[u8]) -> T {
    let (taken, rest) = bytes.split_at(size_of::<T>());
    *bytes = rest;
    bytemuck::pod_read_unaligned(taken)
}
