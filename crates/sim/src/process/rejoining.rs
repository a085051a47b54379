//! Coming and going: replaying missed rounds, asking for admission, and handing a residual over.

use ringsum_protocol::{
    Candidate, Incarnation, Position, Proposal, ResidualVersion, Settlement, Stamp, View,
};

use super::Process;
use crate::env::Env;
use crate::packet::{News, Packet};
use crate::residual::Residual;
use crate::store::Operation;

impl Process {
    fn is_behind(&self) -> bool {
        self.worker.position().round < self.worker.view().start.round
    }

    fn answering_members(&self, env: &Env) -> Vec<Incarnation> {
        env.answering_members(self.worker.view(), self.host())
    }

    pub(super) fn ask_member_of(&mut self, view: &View, env: &mut Env) {
        let members = env.answering_members(view, self.host());
        if let Some(peer) = env.rng.pick(&members) {
            self.send(peer, Packet::WantNews(self.worker.position().round), env);
        }
    }

    pub(super) fn ask_for_news(&mut self, env: &mut Env) {
        if self.worker.rank().is_some() && !self.is_behind() {
            return;
        }
        self.ask_member_of(&self.worker.view().clone(), env);
        if self.worker.rank().is_none() && env.rng.percent(30) {
            env.call_store(self.id(), Operation::LookUp);
        }
    }

    pub(super) fn tell_news(&mut self, to: Incarnation, from_round: u64, env: &mut Env) {
        let first = self.history.iter().position(|outcome| outcome.attempt.round == from_round);
        let rounds = first.map_or(Vec::new(), |first| self.history[first..].to_vec());
        let (view, model) = (self.worker.view().clone(), self.worker.position());
        let stalled = self.worker.is_stalled(env.now());
        self.send(to, Packet::News(News { view, rounds, model, stalled }), env);
    }

    pub(super) fn hear_news(&mut self, News { view, rounds, model, stalled }: News, env: &mut Env) {
        if view.run != self.worker.view().run {
            return;
        }
        self.worker.offer(view, env.now());
        self.carry_out(env);

        self.empty_backlog(env);

        let admitted = self.worker.rank().is_some();
        let goal = match admitted {
            true => self.worker.view().start.round,
            // A worker with no model to load asks for admission first, and catches up in it.
            false if env.rng.percent(20) => 0,
            false => model.round,
        };
        for outcome in rounds.into_iter().filter(|outcome| outcome.after.round <= goal) {
            if outcome.attempt.round == self.worker.position().round {
                env.stats.replays += 1;
                self.worker.caught_up(outcome.after);
                self.deliver(outcome, env);
            }
        }
        if model.round > self.worker.position().round && model.round <= goal {
            self.load_model(model, env);
        }

        if !admitted
            && (stalled || self.worker.is_rested(env.now()))
            && self.trainer.wants_admission(env.now())
            && let Some(&proposer) = self.answering_members(env).first()
        {
            let candidate = Candidate {
                worker: self.me.clone(),
                holds: self.file.holdings().versions(self.worker.view().run),
            };
            self.send(proposer, Packet::Admit(candidate, self.worker.view().ring), env);
        }
    }

    pub fn load_model(&mut self, position: Position, env: &mut Env) {
        self.note(env, format_args!("loads a model at round {}", position.round));
        env.checker.loaded(self.id(), position);
        self.worker.caught_up(position);
        self.history.clear();
        (self.unsettled, self.trainer) = (None, Default::default());
        self.compute(env);
    }

    /// Offers our residual to any member, again and again until a view no longer lists us.
    /// If that takes too long, the caller goes back to training.
    pub(super) fn offer_residual(&mut self, env: &mut Env) {
        if self.trainer.is_leaving() {
            let members = self.answering_members(env);
            match env.rng.pick(&members).filter(|_| self.listed && env.rng.percent(90)) {
                Some(recipient) => {
                    let residual = self.file.current().expect("a listed worker has one").clone();
                    self.send(recipient, Packet::Handoff(residual), env)
                }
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
