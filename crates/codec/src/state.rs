//! All that members learn from past sums, and must share to decode the next one alike.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use crate::feedback::Load;
use crate::layout::Layout;
use crate::matrix::Dimensions;
use crate::measure::Measures;
use crate::scales::Matrix;
use crate::settings::{PLAIN_BITS, Settings};
use crate::spikes::{Seen, SpikeWatch};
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

/// Both lists are by tensor.
#[derive(Clone, Debug)]
pub struct SharedState {
    matrices: Vec<Option<Matrix>>,
    watches: Vec<SpikeWatch>,
    /// See [`Load`].
    pub residual_weight: f32,
    /// Steps that have been folded in.
    pub steps: u64,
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

    /// For each tensor, the width at which the next step flushes it, if it does.
    pub fn flushes(&self) -> impl Iterator<Item = Option<u8>> + Clone {
        self.watches.iter().map(SpikeWatch::flush_bits)
    }

    /// Takes in what was seen while a committed step was decoded.
    pub fn follow(
        &mut self,
        tallies: &mut Tallies,
        measures: &Measures,
        layout: &Layout,
        settings: &Settings,
        load: Load,
        is_partial: bool,
    ) {
        for (tensor, (matrix, watch)) in self.matrices.iter_mut().zip(&mut self.watches).enumerate()
        {
            if let (Some(matrix), Some(tally)) = (matrix, tallies.merged(tensor)) {
                matrix.follow(tally, settings.scales_rate);
            }
            let (energies, flush_bits) = (measures.energies(tensor), layout.flush_bits(tensor));
            let seen = Seen { energies, flush_bits, load, is_partial };
            watch.follow(&seen, layout.usual_bits(tensor), settings);
        }
        let is_left = (0..self.watches.len()).any(|t| layout.flush_bits(t) != Some(PLAIN_BITS));
        self.residual_weight = if is_left { load.residual_weight_after(settings) } else { 0.0 };
        self.steps = self.steps.saturating_add(1);
        self.save();
    }

    pub fn loaded(&self, mut bytes: &[u8]) -> Result<Self, StateError> {
        let expected = self.saved.len();
        if bytes.len() != expected {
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
        self.digest = xxh3_64(bytes);
    }
}

/// Reads a value off the front of a saved state.
pub fn take<T: bytemuck::Pod>(bytes: &mut &[u8]) -> T {
    let (taken, rest) = bytes.split_at(size_of::<T>());
    *bytes = rest;
    bytemuck::pod_read_unaligned(taken)
}
