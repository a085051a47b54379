//! Coming and going: replaying missed turns, asking for a seat, and handing a residual over.

use ringsum_protocol::{Candidate, Incarnation, Position, Record, Request};

use super::Process;
use crate::env::Env;
use crate::packet::{News, Packet};
use crate::residual::Residual;
use crate::store::Operation;

impl Process {
    fn is_behind(&self) -> bool {
        self.member.position().turn < self.member.record().start.turn
    }

    fn answering_members(&self, env: &Env) -> Vec<Incarnation> {
        env.answering_members(self.member.record(), self.host())
    }

    pub(super) fn ask_member_of(&mut self, record: &Record, env: &mut Env) {
        let members = env.answering_members(record, self.host());
        if let Some(peer) = env.rng.pick(&members) {
            self.send(peer, Packet::WantNews(self.member.position().turn), env);
        }
    }

    pub(super) fn ask_for_news(&mut self, env: &mut Env) {
        if self.member.place().is_some() && !self.is_behind() {
            return;
        }
        self.ask_member_of(&self.member.record().clone(), env);
        if self.member.place().is_none() && env.rng.percent(30) {
            env.call_store(self.id(), Operation::LookUp);
        }
    }

    pub(super) fn tell_news(&mut self, to: Incarnation, from_turn: u64, env: &mut Env) {
        let first = self.history.iter().position(|outcome| outcome.attempt.turn == from_turn);
        let turns = first.map_or(Vec::new(), |first| self.history[first..].to_vec());
        let (record, model) = (self.member.record().clone(), self.member.position());
        let stalled = self.member.is_stalled(env.now());
        self.send(to, Packet::News(News { record, turns, model, stalled }), env);
    }

    pub(super) fn hear_news(
        &mut self,
        News { record, turns, model, stalled }: News,
        env: &mut Env,
    ) {
        if record.run != self.member.record().run {
            return;
        }
        self.member.offer(record, env.now());
        self.carry_out(env);

        let seated = self.member.place().is_some();
        let goal = match seated {
            true => self.member.record().start.turn,
            // A worker with no model to load asks for its seat first, and catches up in it.
            false if env.rng.percent(20) => 0,
            false => model.turn,
        };
        for outcome in turns.into_iter().filter(|outcome| outcome.after.turn <= goal) {
            if outcome.attempt.turn == self.member.position().turn {
                env.stats.replays += 1;
                self.member.caught_up(outcome.after);
                self.deliver(outcome, env);
            }
        }
        if model.turn > self.member.position().turn && model.turn <= goal {
            self.load_model(model, env);
        }

        if !seated
            && (stalled || self.member.is_rested(env.now()))
            && self.trainer.wants_seat(env.now())
            && let Some(&sponsor) = self.answering_members(env).first()
        {
            let candidate = Candidate { worker: self.me.clone(), holds: self.file.holds() };
            self.send(sponsor, Packet::Admit(candidate, self.member.record().ring), env);
        }
    }

    pub fn load_model(&mut self, position: Position, env: &mut Env) {
        self.note(env, format_args!("loads a model at turn {}", position.turn));
        env.checker.loaded(self.id(), position);
        self.member.caught_up(position);
        self.history.clear();
        (self.unsettled, self.trainer) = (None, Default::default());
        self.compute(env);
    }

    /// Offers our residual to any member, again and again until a record no longer lists us.
    /// If that takes too long, the caller goes back to training.
    pub(super) fn offer_residual(&mut self, env: &mut Env) {
        if self.trainer.is_leaving() {
            let members = self.answering_members(env);
            match env.rng.pick(&members).filter(|_| self.listed && env.rng.percent(90)) {
                Some(heir) => self.send(heir, Packet::Gift(self.file.current.clone()), env),
                None => {
                    self.wants_to_leave = false;
                    self.compute(env);
                }
            }
        }
    }

    pub(super) fn take_gift(&mut self, from: Incarnation, gift: Residual, env: &mut Env) {
        if self.member.awaits_hand_over() || self.wants_to_leave || self.member.place().is_none() {
            return;
        }
        self.note(env, format_args!("is offered the residual of {}", from.0));
        env.checker.may_inherit(self.name, self.member.record().ring, &gift.tokens);
        self.file.gift = Some((gift.account.tag(from), gift.tokens));
        self.save_file(env);
        self.member.request(Request::HandOver { from, account: gift.account }, env.now());
    }

    /// Brings our residual into line with a new record.
    pub(super) fn follow_account(&mut self, record: &Record, env: &mut Env) {
        match record.find(&self.me.name) {
            Some((worker, account)) if *worker == self.me => {
                self.listed = true;
                let seated = record.place_of(self.id()).is_some();
                env.stats.hand_overs += u64::from(self.file.settle(account, seated));
                self.save_file(env);
            }
            Some(_) if self.listed => self.exit(),
            None if self.listed && self.trainer.is_leaving() => self.exit_for_good(env),
            _ => {}
        }
    }
}
