//! Which of the residuals in a worker's files counts.
//!
//! A step can commit with the contribution of a worker that has just died, so a worker cannot know
//! by itself whether its staged residual counts. It keeps two slots, each sealed with a [`Stamp`],
//! and the view names the version that counts. The driver only does what [`Holdings::settle`] says.

use serde::{Deserialize, Serialize};

use crate::view::ResidualVersion;

/// Says which version of a residual a slot holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    pub run: u64,
    pub version: ResidualVersion,
}

/// What a worker's files hold.
#[derive(Clone, Copy, Debug)]
pub struct Holdings {
    /// `None` for a slot that is empty, torn or being written.
    pub slots: [Option<Stamp>; 2],
}

/// How to bring the files into line with a view.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Settlement {
    /// This slot counts.
    Use(usize),
    /// Nothing here counts. Write zeros, which then count.
    StartFromZero(Stamp),
    /// Nothing here counts, but erase nothing: an outsider's view may be out of date, and zeros
    /// under the right stamp would save a lost residual from being written off.
    Wait,
}

impl Holdings {
    /// The versions that this worker could produce, for its request for admission.
    pub fn versions(&self, run: u64) -> Vec<ResidualVersion> {
        (0..2).filter_map(|slot| self.version_in(slot, run)).collect()
    }

    /// `version` is what the view of `run` gives for this worker, if it lists it.
    pub fn settle(&self, run: u64, version: Option<ResidualVersion>, admitted: bool) -> Settlement {
        let Some(version) = version else { return Settlement::Wait };
        let stamp = Stamp { run, version };
        if let Some(slot) = (0..2).find(|&slot| self.version_in(slot, run) == Some(version)) {
            Settlement::Use(slot)
        } else if admitted {
            Settlement::StartFromZero(stamp)
        } else {
            Settlement::Wait
        }
    }

    fn version_in(&self, slot: usize, run: u64) -> Option<ResidualVersion> {
        let stamp = self.slots[slot]?;
        (stamp.run == run).then_some(stamp.version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERSION: ResidualVersion = ResidualVersion { opened: 1, counted: None, flushed: false };
    const STAMP: Stamp = Stamp { run: 7, version: VERSION };
    const HELD: Holdings = Holdings { slots: [None, Some(STAMP)] };

    #[test]
    fn a_residual_of_another_run_never_counts() {
        assert_eq!(HELD.settle(7, Some(VERSION), true), Settlement::Use(1));
        assert_eq!(HELD.versions(8), []);
        let fresh = Stamp { run: 8, ..STAMP };
        assert_eq!(HELD.settle(8, Some(VERSION), true), Settlement::StartFromZero(fresh));
    }
}
