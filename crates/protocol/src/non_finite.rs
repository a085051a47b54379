//! Finds a faulty accelerator: a worker whose gradient is not finite, round after round, while most
//! members' are.
//!
//! Each vote says whether its member's own gradient was finite, so every commit tells a member
//! whether it was among the few. One that always is sends a last refusal, which tells all the
//! callers why so many steps were refused, and then asks to be evicted.

/// A loss scaler halves its scale after each refusal. To overflow this often while the others do
/// not, a healthy worker would need gradients some 64 times the size of theirs, on every batch.
pub const NON_FINITE_LIMIT: u32 = 7;

#[derive(Clone, Debug, Default)]
pub struct NonFinite {
    /// Whether our gradient for the attempt that we have voted in is not finite.
    pub is_ours: bool,
    /// The latest rounds, in a row, in which we were among the few.
    streak: u32,
}

impl NonFinite {
    /// A round has committed in which `count` of the `members` had gradients that were not finite.
    pub fn commit(&mut self, refused: bool, count: usize, members: usize) {
        let goes_on = self.has_reached_limit() || (self.is_ours && count <= members / 2);
        self.streak = if refused && goes_on { self.streak + 1 } else { 0 };
    }

    pub fn has_reached_limit(&self) -> bool {
        self.streak >= NON_FINITE_LIMIT
    }

    /// Whether our last refusal has committed, so that we must go. It says so once.
    pub fn take_eviction(&mut self) -> bool {
        self.streak > NON_FINITE_LIMIT && std::mem::take(&mut self.streak) > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first of these rounds after which we must go. Each is our gradient's fault, and how many
    /// of 8 members had it.
    fn evicted_after(rounds: impl IntoIterator<Item = (bool, usize)>) -> Option<usize> {
        let mut non_finite = NonFinite::default();
        rounds.into_iter().take(100).position(|(is_ours, count)| {
            non_finite.is_ours = is_ours;
            non_finite.commit(count > 0, count, 8);
            non_finite.take_eviction()
        })
    }

    #[test]
    fn a_worker_that_is_always_among_the_few_goes_after_one_last_refusal() {
        for count in [1, 4] {
            assert_eq!(evicted_after([(true, count)].repeat(9)), Some(NON_FINITE_LIMIT as usize));
        }
    }

    #[test]
    fn nobody_goes_while_a_loss_scale_is_too_high_for_most() {
        assert_eq!(evicted_after(std::iter::repeat((true, 5))), None);
    }

    #[test]
    fn one_finite_gradient_ends_a_streak() {
        let rounds = [(true, 1); NON_FINITE_LIMIT as usize - 1].into_iter().chain([(false, 1)]);
        assert_eq!(evicted_after(rounds.cycle()), None);
    }
}
