//! Finds a member whose gradient is far out of line with the rest, as votes go up the commit tree.

use serde::{Deserialize, Serialize};

/// A gradient is out of line if its norm is this many times the root mean square of the others'.
/// Batches of unequal length and difficulty differ by a few times.
const OUT_OF_LINE: f64 = 8.0;

/// The energies of some members' gradients. Those that are zero do not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gradients {
    /// The member with the largest.
    pub rank: usize,
    largest: f64,
    /// Of all the others together.
    rest: f64,
    count: usize,
}

impl Gradients {
    pub fn of_member(energy: f64) -> Self {
        Self { rank: 0, largest: energy, rest: 0.0, count: usize::from(energy > 0.0) }
    }

    pub fn energy(&self) -> f64 {
        self.largest + self.rest
    }

    /// The rank of a member that is out of line, and its norm over the others'.
    pub fn outlier(&self) -> Option<(usize, f64)> {
        let others = self.count.checked_sub(1).filter(|&others| others > 0)?;
        let ratio = (self.largest / self.rest * others as f64).sqrt();
        (ratio > OUT_OF_LINE).then_some((self.rank, ratio))
    }

    pub(crate) fn add(self, other: Self) -> Self {
        let (large, small) =
            if other.largest > self.largest { (other, self) } else { (self, other) };
        let rest = large.rest + small.rest + small.largest;
        Self { rest, count: self.count.saturating_add(other.count), ..large }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outlier(energies: &[f64]) -> Option<(usize, f64)> {
        let members = energies.iter().enumerate();
        let members = members.map(|(rank, &e)| Gradients { rank, ..Gradients::of_member(e) });
        members.reduce(Gradients::add)?.outlier()
    }

    #[test]
    fn only_a_gradient_far_above_the_others_that_sent_one_is_named() {
        assert_eq!(outlier(&[1.0, 1e40, 1.0, 0.0]), Some((1, 1e20)));
        assert_eq!(outlier(&[1.0, 20.0, 1.0]), None);
        assert_eq!(outlier(&[0.0, 1e40, 0.0]), None);
        assert_eq!(outlier(&[1e40; 3]), None);
    }
}
