//! Keeps a step that the callers have thrown away from coming back through the residuals.
//!
//! A member whose caller has said so takes its residual for zero in the next step, and marks its
//! messages. The mark reaches the result, and so the codec's shared state. From that, a worker that
//! was late or away learns that its own residual is older than the discard.
//!
//! A worker that joins before the others have decided is never given the step to throw away. Its own
//! residual would come back, and so would that of a late member that relays its gradient. So it marks
//! its messages too, and nobody votes for a result that has both marks. It learns of the discard from
//! that result, and has the attempt made again.

use std::collections::BTreeSet;

use ringsum_codec::{Codec, Fate};
use serde::{Deserialize, Serialize};

/// What the caller has thrown away.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Discard {
    step: u64,
    tensors: BTreeSet<usize>,
    /// The step before which we took a copy, so that our caller never saw the one before.
    #[serde(skip)]
    pub unjudged_before: Option<u64>,
}

impl Discard {
    /// Returns whether these are that step's first.
    pub fn add(&mut self, step: u64, tensors: impl Iterator<Item = usize>) -> bool {
        if std::mem::replace(&mut self.step, step) != step {
            self.tensors.clear();
        }
        let was_empty = self.tensors.is_empty();
        self.tensors.extend(tensors);
        was_empty && !self.tensors.is_empty()
    }

    /// All that a copy from before `step` must hold. Members' copies are compared, so it has no
    /// trace of earlier steps, which each has come through in its own way.
    pub fn pending_at(&self, step: u64) -> Self {
        let is_pending = self.step + 1 == step && !self.tensors.is_empty();
        if is_pending { self.clone() } else { Self::default() }
    }

    /// Takes up the discards that our caller could not know of, from the decoded result of `step`.
    /// Returns whether there were any.
    pub fn learn(&mut self, codec: &Codec, step: u64) -> bool {
        if self.unjudged_before != Some(step) {
            return false;
        }
        let is_news = |&it: &usize| codec.is_discarded(it) && codec.fates()[it] != Fate::Discarded;
        let news = Vec::from_iter((0..codec.fates().len()).filter(is_news));
        if !news.is_empty() {
            self.add(step - 1, news.iter().copied());
        }
        !news.is_empty()
    }

    /// Sets the fates of an attempt at `step`. A caller that `has_gradient` may never have been given
    /// the step before.
    pub fn mark(&self, codec: &mut Codec, step: u64, has_gradient: bool) {
        if has_gradient && self.unjudged_before == Some(step) {
            codec.fates_mut().fill(Fate::Unjudged);
        }
        for &tensor in self.tensors.iter().filter(|_| self.step + 1 == step) {
            codec.fates_mut()[tensor] = Fate::Discarded;
        }
    }
}

/// Whether a tensor's residual, which step `counted` staged, may hold a step that has been discarded
/// before `step`. Also whether that is since its worker relayed the step that had the mark, and its
/// caller had yet to see the one before, unless it `knew`.
pub fn predates_discard(
    codec: &Codec,
    tensor: usize,
    (step, counted): (u64, u64),
    knew: bool,
) -> (bool, bool) {
    let Some(since) = codec.steps_since_discard(tensor) else { return (false, false) };
    let age = step.saturating_sub(counted);
    let was_unaware = age == since && !knew;
    (age > since || was_unaware, was_unaware)
}
