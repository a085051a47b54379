//! Whose residuals a worker has taken over since its last step.
//!
//! A worker may save a checkpoint and then leave, before its recipient saves the same step. Its
//! residual is then in both files, and whoever loads them must be told.

use ringsum_protocol::{ResidualVersion, Stamp};

/// A worker's name, and the ring in which its residual started from zero. It may leave, return and
/// leave again, but each of these is handed on as its own only once.
pub type Leaver = (String, u32);

#[derive(Default)]
pub struct Inherited {
    /// By version, since a merge counts only if a view comes to name it.
    leavers: Vec<(ResidualVersion, Vec<Leaver>)>,
    /// What an earlier life left of residuals that took part in a handoff, since the files hold no
    /// names, and any residual that such a one has been added to.
    unknown: Vec<Stamp>,
}

impl Inherited {
    pub fn from_earlier_life(stamps: impl IntoIterator<Item = Stamp>) -> Self {
        let unknown = stamps.into_iter().filter(|stamp| stamp.version.handoffs != 0).collect();
        Self { leavers: Vec::new(), unknown }
    }

    /// Whether this residual may have gained others since it last counted, that we cannot name.
    pub fn is_unknown(&self, stamp: Stamp) -> bool {
        let origin = |stamp: Stamp| (stamp.run, stamp.version.opened, stamp.version.counted);
        self.unknown.iter().any(|&found| origin(found) == origin(stamp))
    }

    /// `merged` is the sum of `current` and the residuals of `leavers`, if they are known.
    pub fn note(&mut self, current: Stamp, merged: ResidualVersion, leavers: Option<&[Leaver]>) {
        let Some(leavers) = leavers else { return self.unknown.push(current) };
        let leavers = [&self.leavers_in(current.version), leavers].concat();
        self.leavers.retain(|(version, _)| *version == current.version);
        self.leavers.push((merged, leavers));
    }

    pub fn leavers_in(&self, version: ResidualVersion) -> Vec<Leaver> {
        let found = self.leavers.iter().find(|(each, _)| *each == version);
        found.map(|(_, leavers)| leavers.clone()).unwrap_or_default()
    }
}
