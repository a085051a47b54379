//! The little that members must share from step to step, and its saved form.

use xxhash_rust::xxh3::Xxh3;

use crate::earlier_states::Earlier;
use crate::layout::TensorSpec;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    #[error(
        "the codec's saved state has {found} bytes, not {expected}: \
         it comes from a job with other tensors or settings"
    )]
    Length { found: usize, expected: usize },
    #[error("the codec's saved state is damaged, or comes from a job with other tensors")]
    Damaged,
}

/// A job whose whole gradient has been zero for this many steps in a row is draining its residuals,
/// and in its next step each member delivers those of the tensors that it still has only zeros for.
const DRAIN_AFTER: u8 = 8;

#[derive(Clone, Debug)]
pub struct SharedState {
    /// Steps that have committed, but for those in which every gradient was absent.
    pub steps: u64,
    /// The steps in a row that have had gradients, and only zeros in them.
    zero_steps: u8,
    /// By tensor, the steps since the last whose sum was thrown away. Zero if none was.
    pub since_discard: Vec<u32>,
    /// A digest of the matrices' shapes, which keeps another model's state from loading.
    shapes: u64,
    /// The exact tensors that come first. They are not saved, so that a state also loads in a job
    /// that has more or fewer of them.
    leading: usize,
}

impl SharedState {
    pub fn new(tensors: &[TensorSpec]) -> Self {
        let mut shapes = Xxh3::new();
        for tensor in tensors.iter().filter(|tensor| !tensor.exact && tensor.shape.len() > 1) {
            tensor.shape.iter().for_each(|&side| shapes.update(&(side as u64).to_le_bytes()));
        }
        let since_discard = vec![0; tensors.len()];
        let leading = tensors.iter().take_while(|tensor| tensor.exact).count();
        Self { steps: 0, zero_steps: 0, since_discard, shapes: shapes.digest(), leading }
    }

    pub fn is_draining(&self) -> bool {
        self.zero_steps == DRAIN_AFTER
    }

    /// Takes in a committed step. It `is_zero` if all the gradients that it had summed to zeros.
    pub fn follow(
        &mut self,
        has_gradient: bool,
        is_zero: bool,
        is_discarded: impl Fn(usize) -> bool,
    ) {
        for (tensor, since) in self.since_discard.iter_mut().enumerate() {
            *since =
                if is_discarded(tensor) { 1 } else { since.saturating_add((*since > 0).into()) };
        }
        if has_gradient || self.is_draining() {
            self.zero_steps = if is_zero { self.zero_steps.saturating_add(1) } else { 0 };
        }
        self.steps = self.steps.saturating_add(has_gradient.into());
    }

    pub fn save(&self) -> Vec<u8> {
        self.parts().concat()
    }

    pub fn digest(&self) -> u64 {
        let mut digest = Xxh3::new();
        self.parts().into_iter().for_each(|part| digest.update(part));
        digest.digest()
    }

    pub fn saved_len(&self) -> usize {
        self.parts().iter().map(|part| part.len()).sum()
    }

    /// Changes nothing if it fails. Of an `earlier` release's state, the learned scales are dropped.
    pub fn load(&mut self, bytes: &[u8], earlier: &[Earlier]) -> Result<(), StateError> {
        if let Some(earlier) = earlier.iter().find(|earlier| earlier.len() == bytes.len()) {
            (self.steps, self.zero_steps, self.since_discard) = earlier.read(bytes);
            return Ok(());
        }
        if bytes.len() != self.saved_len() {
            return Err(StateError::Length { found: bytes.len(), expected: self.saved_len() });
        }
        let rest = bytes.strip_prefix(&self.shapes.to_le_bytes()).ok_or(StateError::Damaged)?;
        let (steps, rest) = rest.split_at(size_of::<u64>());
        (self.steps, self.zero_steps) = (bytemuck::pod_read_unaligned(steps), rest[0]);
        bytemuck::cast_slice_mut(&mut self.since_discard[self.leading..])
            .copy_from_slice(&rest[1..]);
        Ok(())
    }

    fn parts(&self) -> [&[u8]; 4] {
        use bytemuck::{bytes_of, cast_slice};
        let Self { steps, zero_steps, since_discard, shapes, leading } = self;
        let since_discard = &since_discard[*leading..];
        [bytes_of(shapes), bytes_of(steps), bytes_of(zero_steps), cast_slice(since_discard)]
    }
}
