//! Whose residuals a worker has taken over since its last step.
//!
//! A worker may save a checkpoint and then leave, before its recipient saves the same step. Its
//! residual is then in both files, and whoever loads them must be told.

use ringsum_protocol::ResidualVersion;

/// By version, since a merge counts only if a view comes to name it.
#[derive(Default)]
pub struct Inherited(Vec<(ResidualVersion, Vec<String>)>);

impl Inherited {
    /// `merged` is the sum of `current` and the residuals of `leavers`.
    pub fn note(&mut self, current: ResidualVersion, merged: ResidualVersion, leavers: &[String]) {
        let leavers = [&self.leavers_in(current), leavers].concat();
        self.0.retain(|(version, _)| *version == current);
        self.0.push((merged, leavers));
    }

    pub fn leavers_in(&self, version: ResidualVersion) -> Vec<String> {
        let found = self.0.iter().find(|(each, _)| *each == version);
        found.map(|(_, leavers)| leavers.clone()).unwrap_or_default()
    }
}
