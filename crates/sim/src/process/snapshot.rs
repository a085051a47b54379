//! Snapshots, as one message that says where a member's model stands.

use ringsum_protocol::{Incarnation, Position, RingId};

use super::Process;
use crate::env::Env;
use crate::packet::Packet;

impl Process {
    pub(super) fn ask_for_snapshot(&mut self, env: &mut Env) {
        if self.catch_up.snapshot_wanted(&self.worker).is_some() {
            let members = env.answering_members(self.worker.view(), self.host());
            if let Some(donor) = env.rng.pick(&members) {
                self.send(donor, Packet::WantSnapshot, env);
            }
        }
    }

    pub(super) fn give_snapshot(&mut self, to: Incarnation, env: &mut Env) {
        if self.catch_up.is_caught_up(&self.worker) {
            self.send(to, Packet::Snapshot(self.worker.view().ring, self.worker.position()), env);
        }
    }

    pub(super) fn take_snapshot(&mut self, ring: RingId, position: Position, env: &mut Env) {
        let wanted = self.catch_up.snapshot_wanted(&self.worker);
        if ring == self.worker.view().ring && wanted.is_some_and(|round| position.round >= round) {
            self.empty_backlog(env);
            self.load_model(position, env);
            self.catch_up.snapshot_loaded(position);
        }
    }

    pub fn load_model(&mut self, position: Position, env: &mut Env) {
        self.note(env, format_args!("loads a model at round {}", position.round));
        env.checker.loaded(self.id(), position);
        self.worker.caught_up(position);
        (self.unsettled, self.trainer) = (None, Default::default());
        self.compute(env);
    }
}
