//! Keeps a restart out of a later job of its script's.
//!
//! A script may run several jobs with one name and the same settings, as over folds. A restart begins
//! with the first of them, and would bring its data to whichever is running, and take that one's model.

use serde::{Deserialize, Serialize};

/// How many earlier runs of such a job a worker's script has been through.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Turn {
    pub of_shell: Runs,
    /// A shell that repeats a failed command has been through more than that command's restart.
    pub of_process: Runs,
    /// A launcher runs the same script for all workers.
    pub has_launcher: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Runs {
    pub entered: u64,
    /// A script may also go on to its next job after an error, so this may be fewer.
    pub finished: u64,
}

impl Turn {
    /// Whether we have finished a job that `other` has yet to come to. With no launcher, a worker that
    /// the run has not lost may have been started for this job alone.
    pub fn is_beyond(self, other: Self, was_other_lost: bool) -> bool {
        let is_ahead = self.of_shell.finished > other.of_shell.entered
            || self.of_process.finished > other.of_process.entered;
        is_ahead && (self.has_launcher || was_other_lost)
    }
}
