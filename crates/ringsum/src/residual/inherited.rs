//! Whose residuals a worker has taken over since its last step.
//!
//! A worker may save a checkpoint and then leave, before its recipient saves the same step. Its
//! residual is then in both files, and whoever loads them must be told.

use ringsum_protocol::{ResidualVersion, Stamp};

#[derive(Default)]
pub struct Inherited {
    /// By version, since a merge counts only if a view comes to name it.
    leavers: Vec<(ResidualVersion, Vec<String>)>,
    /// What an earlier life left of residuals that took part in a handoff. The files hold no names.
    unknown: Vec<Stamp>,
}

impl Inherited {
    pub fn from_earlier_life(stamps: impl IntoIterator<Item = Stamp>) -> Self {
        let unknown = stamps.into_iter().filter(|stamp| stamp.version.handoffs != 0).collect();
        Self { leavers: Vec::new(), unknown }
    }

    /// Whether an earlier life may have added to this residual since it last counted.
    pub fn is_unknown(&self, stamp: Stamp) -> bool {
        let origin = |stamp: Stamp| (stamp.run, stamp.version.opened, stamp.version.counted);
        self.unknown.iter().any(|&found| origin(found) == origin(stamp))
    }

    /// `merged` is the sum of `current` and the residuals of `leavers`.
    pub fn note(&mut self, current: ResidualVersion, merged: ResidualVersion, leavers: &[String]) {
        let leavers = [&self.leavers_in(current), leavers].concat();
        self.leavers.retain(|(version, _)| *version == current);
        self.leavers.push((merged, leavers));
    }

    pub fn leavers_in(&self, version: ResidualVersion) -> Vec<String> {
        let found = self.leavers.iter().find(|(each, _)| *each == version);
        found.map(|(_, leavers)| leavers.clone()).unwrap_or_default()
    }
}
