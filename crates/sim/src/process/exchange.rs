//! One attempt's flow of tokens, along the routes of the production plan.

use std::collections::BTreeMap;

use ringsum_plan::Route;
use ringsum_protocol::{Attempt, ResultDigest, Role, Roll, Summary, Vote};

use super::Process;
use crate::env::{Env, Moment};
use crate::packet::{Label, Packet, Piece};
use crate::rng::mix;
use crate::routes::LANES;
use crate::tokens::{Contribution, Gradient, Outcome, Token};

/// Pieces that have arrived, some of them for attempts that we have yet to begin.
pub type Inbox = BTreeMap<(Attempt, Label), Piece>;

pub struct Exchange {
    pub attempt: Attempt,
    pub rank: usize,
    gradient: Option<Gradient>,
    reduced: [bool; LANES],
    results: [Option<Piece>; LANES],
    staged: Vec<Token>,
    pub outcome: Option<Outcome>,
}

impl Exchange {
    fn new(attempt: Attempt, rank: usize) -> Self {
        let (reduced, results) = Default::default();
        Self { attempt, rank, gradient: None, reduced, results, staged: Vec::new(), outcome: None }
    }

    pub fn has_sent(&self) -> bool {
        self.reduced.contains(&true)
    }
}

impl Process {
    /// Does whatever the pieces at hand allow.
    pub(super) fn exchange_pieces(&mut self, env: &mut Env) {
        let (Some(attempt), Some(rank)) = (self.worker.attempt(), self.worker.rank()) else {
            return;
        };
        // Its caller is still in `join`.
        if self.catch_up.needs_snapshot() {
            return;
        }
        let current = self.exchange.take().filter(|exchange| exchange.attempt == attempt);
        let mut exchange = current.unwrap_or_else(|| Exchange::new(attempt, rank));
        let routes = env.routes(self.worker.view());
        for lane in 0..LANES {
            let route = routes.lane(rank, attempt.round, lane);
            self.reduce(&mut exchange, lane, route, env);
            self.gather(&mut exchange, lane, route, env);
        }
        if exchange.outcome.is_none() && exchange.results.iter().all(Option::is_some) {
            self.vote(&mut exchange, env);
        }
        self.exchange = Some(exchange);
    }

    fn reduce(&mut self, exchange: &mut Exchange, lane: usize, route: &Route, env: &mut Env) {
        let attempt = exchange.attempt;
        let gradient = match (self.worker.role(), self.trainer.supplied(lane)) {
            _ if exchange.reduced[lane] => return,
            (Role::Contributes, Some(gradient)) => Some(gradient),
            (Role::Contributes, None) if self.trainer.is_leaving() => None,
            (Role::Abstains, _) => None,
            _ => return,
        };
        let from = |from| self.inbox.get(&(attempt, Label::Partial { lane, from }));
        let children: Option<Vec<_>> = route.children.iter().map(|hop| from(hop.member)).collect();
        let Some(children) = children else { return };

        let mut residual = self.file.current().expect("a member's residual is settled").clone();
        if residual.stamp.version.is_zero(self.epoch) {
            residual.tokens = [].into();
        }
        let gradient = gradient.map(|gradient| *exchange.gradient.get_or_insert(gradient));
        self.trainer.has_sent |= gradient.is_some();
        let own =
            gradient.into_iter().flat_map(Gradient::tokens).chain(residual.tokens.iter().copied());
        let own = own.filter(|token| token.gradient() as usize % LANES == lane);
        let theirs =
            children.iter().flat_map(|piece| &piece.tokens).flat_map(|sum| sum.iter().copied());
        let mut sum = Vec::from_iter(own.chain(theirs));
        let is_flush = self.worker.position().is_flush();
        let rounds_off = |token: &mut Token| {
            !is_flush && matches!(token, Token::Crumb(_)) && env.rng.percent(30)
        };
        exchange.staged.extend(sum.extract_if(.., rounds_off));
        let good = gradient.is_none_or(|gradient| !gradient.bad)
            && children.iter().all(|piece| piece.tokens.is_some());
        let mut roll = self.worker.roll(gradient.is_some()).with_state(self.epoch);
        children.iter().for_each(|piece| roll.merge(&piece.roll));

        exchange.reduced[lane] = true;
        let last = !exchange.reduced.contains(&false);
        self.file.stage(attempt, is_flush, last.then(|| exchange.staged.as_slice().into()));
        self.save_file(env);
        if last {
            let (residual_before, residual_after) =
                (residual.tokens.to_vec(), exchange.staged.clone());
            let contribution =
                Contribution { gradient, epoch: self.epoch, residual_before, residual_after };
            if self.survives() {
                env.checker.contributed(self.name, attempt, contribution);
            }
            self.worker.contributed();
            self.unsettled = Some(attempt);
        }

        let piece = Piece { tokens: good.then(|| sum.into()), roll };
        match (route.parent, self.worker.rank()) {
            (Some(parent), Some(from)) => {
                self.send_piece(parent.member, attempt, Label::Partial { lane, from }, piece, env);
            }
            _ => _ = self.inbox.insert((attempt, Label::Result { lane }), piece),
        }
    }

    fn gather(&mut self, exchange: &mut Exchange, lane: usize, route: &Route, env: &mut Env) {
        let (attempt, label) = (exchange.attempt, Label::Result { lane });
        if exchange.results[lane].is_none()
            && let Some(piece) = self.inbox.get(&(attempt, label)).cloned()
        {
            for &rank in &route.result_to {
                self.send_piece(rank, attempt, label, piece.clone(), env);
            }
            exchange.results[lane] = Some(piece);
        }
    }

    fn vote(&mut self, exchange: &mut Exchange, env: &mut Env) {
        let attempt = exchange.attempt;
        let results = || exchange.results.iter().flatten();
        let mut roll = Roll::default();
        results().for_each(|piece| roll.merge(&piece.roll));
        let pieces: Option<Vec<_>> = results().map(|piece| piece.tokens.clone()).collect();
        let mut sum = pieces.map(|pieces| pieces.concat());
        sum.iter_mut().for_each(|sum| sum.sort_unstable());

        // The last digest stands in for the state that decoding depends on.
        let position = self.worker.position();
        let state = position.digest ^ u64::from(std::mem::take(&mut self.diverges));
        let digest = sum.iter().flatten().fold(mix(state), |hash, t| mix(hash ^ t.gradient()));
        let result = ResultDigest {
            digest,
            refused: sum.is_none(),
            mixed: roll.is_mixed(),
            asks_flush: roll.asks_flush && sum.is_some(),
            flushed: position.is_flush(),
            exact: position.is_flush() && self.worker.view().holds_all_residuals(self.epoch),
            epoch: self.epoch,
            restarts: attempt.restarts,
        };
        let after = position.after(attempt.ring, result);
        exchange.outcome = Some(Outcome { attempt, skipped: roll.abstained(), sum, result, after });

        self.note(env, format_args!("is ready with round {}", attempt.round));
        let non_finite = exchange.gradient.is_some_and(|gradient| gradient.bad).into();
        let transfer = &self.snapshots.transfer;
        let keep_history = self.catch_up.has_joiner(env.now()) || transfer.wants_history();
        let snapshots = transfer.demand(env.now());
        let summary = Summary { non_finite, keep_history, snapshots, ..Summary::default() };
        self.worker.ready(Vote { result, summary }, &roll, env.now());
        env.reached(Moment::Ready);
    }

    fn send_piece(
        &mut self,
        to: usize,
        attempt: Attempt,
        label: Label,
        piece: Piece,
        env: &mut Env,
    ) {
        let to = self.worker.view().members[to].worker.incarnation;
        self.send(to, Packet::Piece(attempt, label, piece), env);
    }
}
