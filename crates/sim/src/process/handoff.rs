//! Handing a residual over, and following the view's word on which version of it counts.

use std::time::Duration;

use ringsum_protocol::{Incarnation, Merge, Proposal, View};

use super::Process;
use crate::env::Env;
use crate::packet::Packet;
use crate::residual::Residual;

/// A leaving worker's residual, in the memory of a member that has yet to merge it.
pub struct Arrived {
    from: Incarnation,
    residual: Residual,
    since: Duration,
}

impl Process {
    /// Offers our residual to any member, again and again until a view no longer lists us.
    /// If that takes too long, the caller goes back to training.
    pub(super) fn offer_residual(&mut self, env: &mut Env) {
        if self.trainer.is_leaving() {
            let members = env.answering_members(self.worker.view(), self.host());
            // A worker that was admitted and evicted without hearing of it may have no residual.
            let residual = self.file.current().filter(|_| self.listed && env.rng.percent(90));
            match env.rng.pick(&members).zip(residual.cloned()) {
                Some((recipient, residual)) => self.send(recipient, Packet::Handoff(residual), env),
                None => {
                    self.wants_to_leave = false;
                    self.compute(env);
                }
            }
        }
    }

    pub(super) fn take_handoff(&mut self, from: Incarnation, residual: Residual, env: &Env) {
        if !self.wants_to_leave && self.arrived.is_none() {
            self.arrived = Some(Arrived { from, residual, since: env.now() });
        }
    }

    pub(super) fn merge_handoff(&mut self, env: &mut Env) {
        let Some(Arrived { from, residual: Residual { stamp, tokens }, since }) =
            self.arrived.take()
        else {
            return;
        };
        let (now, version) = (env.now(), stamp.version);
        match self.worker.merge_handoff((from, version), self.is_staging(), now - since, now) {
            Merge::Never => {}
            Merge::Later => {
                self.arrived = Some(Arrived { from, residual: Residual { stamp, tokens }, since });
            }
            Merge::Now => {
                let ours = self.file.current().map(|ours| ours.stamp);
                let Some(merged) = self.file.holdings().merged(ours, from, stamp) else { return };
                self.note(env, format_args!("merges the residual of {}", from.0));
                env.checker.may_inherit(self.name, self.worker.view().ring, &tokens);
                self.file.stage_sum(merged, &tokens);
                self.save_file(env);
                self.worker.propose(Proposal::Handoff { from, version }, now);
            }
        }
    }

    /// Brings our residual into line with a new view.
    pub(super) fn follow_version(&mut self, view: &View, env: &mut Env) {
        match view.find(&self.me.name) {
            Some((worker, version)) if *worker == self.me => {
                self.listed = true;
                let admitted = view.rank_of(self.id()).is_some();
                let settlement = self.file.holdings().settle(view.run, Some(version), admitted);
                self.file.settle(settlement);
                self.save_file(env);
            }
            Some(_) if self.listed => self.exit(),
            // An earlier life's residual is settled too, once that life is no longer a member.
            Some((_, version)) if view.absentee(&self.me.name).is_some() => {
                self.file.settle(self.file.holdings().settle(view.run, Some(version), false));
            }
            None if self.listed && self.trainer.is_leaving() => {
                env.stats.hand_overs += 1;
                self.exit_for_good(env);
            }
            _ => {}
        }
    }
}
