//! Conservation: each token is delivered once, or lies in one residual or in the owed sum, or is written off aloud.

use std::collections::{BTreeMap, BTreeSet};

use ringsum_protocol::{Kind, View};

use super::promise;
use crate::tokens::{Contribution, Name, Outcome, Token};

#[derive(Default)]
pub struct Ledger {
    /// The tokens that were submitted in committed steps and have not been delivered, each with the
    /// worker that rounded it off.
    debts: BTreeMap<Token, Name>,
    /// Those that have dropped a damaged residual. A write-off in their name may be of that alone,
    /// so what they held then may yet be brought in.
    damaged: BTreeSet<Name>,
    doubtful: BTreeMap<Token, Name>,
    /// The write-offs, by ring, that can only be of damage. Their workers still owe all that they hold.
    pub of_damage: BTreeSet<(u32, Name)>,
    /// How many tokens have passed from leavers to members.
    pub inherited: u64,
    /// The owed sum, sorted. The next step's members must share it out, unless that is plain or owed.
    pub owed: Option<Vec<Token>>,
    write_offs_seen: usize,
    epoch: u64,
}

impl Ledger {
    /// A round has committed with models of this epoch. Loading a checkpoint announces the loss of
    /// all residuals, unless the position `is_exact`, which [`Ledger::check_exact`] holds it to.
    pub fn enter_epoch(&mut self, epoch: u64, loads_owed: bool) {
        promise!("agreement", epoch >= self.epoch, "a rollback to epoch {epoch} was undone");
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.debts.clear();
            self.doubtful.clear();
            self.owed = Some(Token::loaded_in(epoch)).filter(|it| loads_owed && !it.is_empty());
        }
    }

    /// A checkpoint taken now would say whether it is exact. It must say so after a flush of all.
    pub fn check_exact(&self, says_exact: bool, must_be: bool) {
        let debts = &self.debts;
        promise!("checkpoint", !says_exact || debts.is_empty(), "an exact one lacks {debts:?}");
        promise!("checkpoint", says_exact || !must_be, "one after a flush is not exact");
    }

    /// Books a committed step.
    pub fn settle(
        &mut self,
        view: &View,
        contributions: &BTreeMap<Name, Contribution>,
        (sum, outcome): (&[Token], &Outcome),
    ) {
        for lost in &view.write_offs[self.write_offs_seen..] {
            let worker = Name::parse(&lost.worker);
            if self.of_damage.contains(&(lost.ring, worker)) {
                continue;
            }
            if self.damaged.contains(&worker) {
                self.doubtful.extend(self.debts.iter().filter(|&(_, &holder)| holder == worker));
            }
            self.debts.retain(|_, holder| *holder != worker);
        }
        self.write_offs_seen = view.write_offs.len();

        let mut put_in = Vec::from_iter(contributions.values().flat_map(|it| &it.share).copied());
        put_in.sort_unstable();
        let keeps = matches!(outcome.kind, Some(Kind::Plain | Kind::Owed));
        let owed = self.owed.clone().filter(|_| !keeps).unwrap_or_default();
        self.owed = Token::still_owed(self.owed.take(), sum, outcome.kind);
        promise!("conservation", put_in == owed, "{owed:?} was shared out as {put_in:?}");
        for (worker, contribution) in contributions {
            for token in &contribution.residual_before {
                let owed =
                    self.debts.remove(token).or(self.doubtful.remove(token)) == Some(*worker);
                promise!(
                    "conservation",
                    owed,
                    "{worker:?} brought in {token:?}, which is not owed"
                );
            }
            for token in &contribution.inherited {
                let holder = self.debts.remove(token).or(self.doubtful.remove(token));
                let is_owed = view.leavers().any(|it| Some(Name::parse(&it.worker.name)) == holder);
                promise!("conservation", is_owed, "{worker:?} inherited {token:?} of {holder:?}");
            }
            put_in.extend(&contribution.inherited);
            self.inherited += contribution.inherited.len() as u64;
            if contribution.drops_residual {
                self.debts.retain(|_, holder| holder != worker);
                self.damaged.insert(*worker);
            }
            self.doubtful.retain(|_, holder| holder != worker);
            put_in.extend(contribution.gradient.iter().flat_map(|gradient| gradient.tokens()));
            put_in.extend(&contribution.residual_before);
        }

        // Every member has shown its whole residual, so whatever is left must be with the absent.
        for (token, holder) in &self.debts {
            let is_absent = view.absent.iter().any(|a| Name::parse(&a.worker.name) == *holder);
            promise!("conservation", is_absent, "{holder:?} lost {token:?} silently");
        }

        let mut taken_out = sum.to_vec();
        for (&name, contribution) in contributions {
            self.debts.extend(contribution.residual_after.iter().map(|&token| (token, name)));
            taken_out.extend(&contribution.residual_after);
        }
        put_in.sort_unstable();
        taken_out.sort_unstable();
        promise!("conservation", put_in == taken_out, "{put_in:?} became {taken_out:?}");
    }
}
