//! Handing a residual over, and following the view's word on which version of it counts.

use ringsum_protocol::{Incarnation, Proposal, ResidualVersion, Settlement, Stamp, View};

use super::Process;
use crate::env::Env;
use crate::packet::Packet;
use crate::residual::Residual;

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

    pub(super) fn take_handoff(&mut self, from: Incarnation, handoff: Residual, env: &mut Env) {
        if self.worker.awaits_handoff() || self.wants_to_leave || self.worker.rank().is_none() {
            return;
        }
        self.note(env, format_args!("is offered the residual of {}", from.0));
        env.checker.may_inherit(self.name, self.worker.view().ring, &handoff.tokens);
        let version = handoff.stamp.version;
        let tagged = ResidualVersion::default().with_handoff(version.tag(from));
        let stamp = Stamp { run: self.worker.view().run, checkpoint: 0, version: tagged };
        self.file.handoff = Some(Residual { stamp, ..handoff });
        self.save_file(env);
        self.worker.propose(Proposal::Handoff { from, version }, env.now());
    }

    /// Brings our residual into line with a new view.
    pub(super) fn follow_version(&mut self, view: &View, env: &mut Env) {
        match view.find(&self.me.name) {
            Some((worker, version)) if *worker == self.me => {
                self.listed = true;
                let admitted = view.rank_of(self.id()).is_some();
                let settlement = self.file.holdings().settle(view.run, Some(version), admitted);
                env.stats.hand_overs += u64::from(matches!(settlement, Settlement::AddHandoff(..)));
                self.file.settle(settlement);
                self.save_file(env);
            }
            Some(_) if self.listed => self.exit(),
            None if self.listed && self.trainer.is_leaving() => self.exit_for_good(env),
            _ => {}
        }
    }
}
