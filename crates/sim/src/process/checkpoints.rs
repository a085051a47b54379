//! The script's flushes and checkpoints. A checkpoint is only an epoch here.

use ringsum_protocol::Position;

use super::Process;
use crate::checker::promise;
use crate::env::Env;

impl Process {
    pub(super) fn request_flush(&mut self) {
        self.worker.request_flush(None);
        self.flush_awaited_for.get_or_insert(0);
    }

    /// We took part in a sum. The one under way may miss a request, and the next must carry it.
    pub(super) fn check_flush_comes(&mut self, was_flush: bool, env: &mut Env) {
        env.stats.flushes += u64::from(was_flush);
        self.flush_awaited_for = self.flush_awaited_for.filter(|_| !was_flush).map(|sums| sums + 1);
        promise!("flush", self.flush_awaited_for <= Some(2), "{:?} waits in vain", self.name);
    }

    /// The caller has been given every round before this one.
    pub(super) fn come_to(&mut self, round: u64, env: &Env) {
        self.must_load = env.loads.contains(&round) && !self.wants_to_leave;
        if self.must_load {
            self.worker.forbid_skipping(env.now());
        }
    }

    /// Returns whether the caller may go on to compute a gradient for the round at `seen`.
    pub(super) fn load_if_due(&mut self, seen: u64, env: &mut Env) -> bool {
        let position = self.worker.position();
        if self.must_load && seen == position.round {
            if self.worker.in_doubt() {
                return false;
            }
            self.load(position, env);
        }
        self.must_load = false;
        true
    }

    fn load(&mut self, position: Position, env: &mut Env) {
        self.note(env, format_args!("loads a checkpoint before round {}", position.round));
        env.stats.loads += 1;
        self.epoch = position.next_epoch();
        self.forget_model(env.now());
    }
}
