//! Decides when a call has waited long enough, and what it then says.

use std::time::{Duration, Instant};

use ringsum_protocol::Blocked;

use crate::config::Config;
use crate::descriptors::note_shortage;
use crate::error::Error;
use crate::node::State;

/// A call that has seen this many attempts fail, and has waited long, is refused.
const HOPELESS_ATTEMPTS: u32 = 8;

pub(super) struct WaitLimit<'a> {
    config: &'a Config,
    began: Instant,
    troubled_since: Option<Instant>,
}

impl<'a> WaitLimit<'a> {
    pub fn new(config: &'a Config) -> Self {
        Self { config, began: Instant::now(), troubled_since: None }
    }

    pub fn reached(&mut self, state: &State) -> Option<Error> {
        let config = self.config;
        let (refuse_after, step_timeout) = (config.refuse_after(), config.timing.step_timeout);
        let (waited, attempts) =
            (self.began.elapsed(), state.submission.as_ref().map_or(0, |s| s.attempts));
        let trouble = state.trouble();
        self.troubled_since =
            trouble.as_ref().map(|_| self.troubled_since.unwrap_or_else(Instant::now));
        // A store that is down is likely to be back soon, and needs nothing of the caller.
        let limit = match state.worker.blocked() {
            Some(Blocked::StoreUnreachable(_)) => step_timeout.max(refuse_after),
            _ => refuse_after,
        };
        let hopeless = (attempts >= HOPELESS_ATTEMPTS && waited > 4 * refuse_after)
            || (attempts > 1 && waited > 2 * step_timeout + refuse_after);
        let why = match trouble {
            Some(trouble)
                if self.troubled_since.map_or(Duration::ZERO, |at| at.elapsed()) >= limit =>
            {
                trouble
            }
            _ if hopeless => format!(
                "{attempts} rings in a row have failed, and evicting the worker at fault would \
                 leave fewer than min_workers; the log names it"
            ),
            _ => return None,
        };
        let (step, why) = (state.seen.step, note_shortage(why));
        Some(if state.may_have_counted(&config.name) {
            Error::OutcomeUnknown(format!(
                "step {step} may or may not have committed with this worker's gradient: {why}. \
                 Call again with the same gradient to find out"
            ))
        } else {
            Error::StepAborted(format!("step {step} is refused, and nothing has changed: {why}"))
        })
    }
}

impl State {
    /// Why we are getting no further, if we know.
    pub(super) fn trouble(&self) -> Option<String> {
        let outsider = self.catch_up.trouble().filter(|_| !self.is_caught_up());
        self.worker.blocked().map(Blocked::to_string).or(outsider)
    }

    /// Whether a gradient of the caller's may count in a round that it has not been given.
    fn may_have_counted(&self, name: &str) -> bool {
        let counted = self.worker.view().find(name).and_then(|(_, version)| version.counted);
        self.worker.in_doubt() || counted.is_some_and(|attempt| attempt.round >= self.seen.round)
    }
}
