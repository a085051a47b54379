//! All that a kernel reads besides its blocks. It is the same on every member.

use crate::layout::{Layout, Run};
use crate::random::Key;
use crate::rotation::Tables;
use crate::settings::Settings;
use crate::spikes::reported_backlog;
use crate::state::SharedState;

/// Of one step.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub layout: &'a Layout,
    pub settings: &'a Settings,
    pub tables: &'a Tables,
    pub state: &'a SharedState,
    /// See [`Load::share`](crate::feedback::Load::share).
    pub share: f32,
    /// By which the sums will be divided, or that of recent steps if it was more.
    pub weight: f32,
    /// It is a flush on request, which delivers residuals even where gradients are zero or absent.
    pub delivers_all: bool,
    /// Its children are the keys of the blocks, by their numbers.
    pub key: Key,
}

impl Context<'_> {
    /// See [`SpikeWatch::backlog_limit`](crate::spikes::SpikeWatch::backlog_limit).
    pub fn backlog_limit(&self, run: &Run) -> f64 {
        let recent = self.state.recent(run.tensor);
        self.state.watch(run.tensor).backlog_limit(run.is_flush, &recent, self.settings)
    }

    /// See [`reported_backlog`].
    pub fn reported_backlog(&self, run: &Run) -> f64 {
        reported_backlog(run.is_flush, &self.state.recent(run.tensor), self.settings)
    }
}
