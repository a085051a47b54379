//! How large a job is, and how few of its workers may go on.
//!
//! Each view has a quorum of its own. That is safe, since rival views are judged by the quorum of the
//! ring that they follow: see `succession.rs`, and journal/a-quorum-that-follows-the-ring.md.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    /// The job's size: its members, and the places that are kept for workers which it has lost. For
    /// a worker that has no view yet, it is how many found the job.
    pub workers: usize,
    /// A ring with fewer members commits nothing.
    pub min_workers: usize,
    /// The user has chosen `min_workers`. Otherwise it is a majority, and follows the size.
    pub is_fixed: bool,
}

impl Quorum {
    pub fn majority_of(workers: usize) -> Self {
        Self { workers, min_workers: workers / 2 + 1, is_fixed: false }
    }

    pub fn at_least(workers: usize, min_workers: usize) -> Self {
        Self { workers, min_workers, is_fixed: true }
    }

    pub fn fixed_min(self) -> Option<usize> {
        self.is_fixed.then_some(self.min_workers)
    }

    /// How few members may be left, once others have gone in good order.
    pub fn floor(self) -> usize {
        self.fixed_min().unwrap_or(1)
    }

    /// Whether a worker with this setting may enter a job that `runs` with that quorum.
    pub fn fits(self, runs: Self) -> bool {
        self.fixed_min().is_none_or(|least| least == runs.floor())
    }

    /// How a worker with this setting differs from the `other`, whose job has `theirs`.
    pub fn difference(self, theirs: Self, other: &str) -> String {
        // As in lockstep, where the user gives no `min_workers`.
        let need_all = [self, theirs].iter().all(|it| it.min_workers == it.workers);
        if (self.fits(theirs) || need_all) && self.workers != theirs.workers {
            return format!("workers is {} here and {} on {other}", self.workers, theirs.workers);
        }
        let [here, there] = [self, theirs].map(|it| match it.fixed_min() {
            Some(least) => least.to_string(),
            None => "not given".to_owned(),
        });
        format!("min_workers is {here} here and {there} on {other}")
    }

    /// The size has no more places than these `holders`: members, and absentees that are awaited.
    /// A departure need not lower it, if a newcomer had filled that place already.
    pub(crate) fn within(self, holders: usize) -> Self {
        let workers = self.workers.min(holders).max(self.floor());
        let min_workers = self.fixed_min().unwrap_or(self.min_workers.min(workers / 2 + 1));
        Self { workers, min_workers, ..self }
    }

    /// For a ring of so many members, which the last quorum has backed. Leavers count as backers, so
    /// it may be no majority. It then needs all its members.
    pub(crate) fn of_ring(self, members: usize) -> Self {
        let workers = self.workers.max(members);
        // A majority of two is both, and a second worker must not make a job easier to stop.
        let majority = if (workers, self.min_workers) == (2, 1) { 1 } else { workers / 2 + 1 };
        let min_workers = self.fixed_min().unwrap_or(members.min(majority));
        Self { workers, min_workers, ..self }
    }
}
