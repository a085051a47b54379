//! Conservation: each token is delivered once, or lies in one residual, or is written off aloud.

use std::collections::BTreeMap;

use ringsum_protocol::View;

use super::promise;
use crate::tokens::{Contribution, Name, Token};

/// A token that was submitted in a committed step, and has not been delivered.
#[derive(Clone)]
struct Debt {
    /// The worker that rounded it off, and any that have been offered that worker's residual.
    holders: Vec<Holder>,
    written_off: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Holder {
    pub name: Name,
    /// A write-off that was announced by then was of an earlier residual.
    pub since_ring: u32,
}

#[derive(Clone, Default)]
pub struct Ledger {
    debts: BTreeMap<Token, Debt>,
    write_offs_seen: usize,
}

impl Ledger {
    /// Books a committed step.
    pub fn settle(
        &mut self,
        view: &View,
        contributions: &BTreeMap<Name, Contribution>,
        sum: &[Token],
    ) {
        self.write_off(view);
        let mut put_in: Vec<Token> = Vec::new();
        for (worker, contribution) in contributions {
            for token in &contribution.residual_before {
                let owed = self.debts.remove(token).is_some();
                promise!(
                    "conservation",
                    owed,
                    "{worker:?} brought in {token:?}, which is not owed"
                );
            }
            put_in.extend(contribution.gradient.iter().flat_map(|gradient| gradient.tokens()));
            put_in.extend(&contribution.residual_before);
        }

        // Every member has shown its whole residual, so whatever is left must be with the absent.
        self.debts.retain(|token, Debt { holders, written_off }| {
            let mut absentees = view.absent.iter().map(|a| Name::parse(&a.worker.name));
            let absent = absentees.any(|name| holders.iter().any(|holder| holder.name == name));
            promise!("conservation", absent || *written_off, "{holders:?} lost {token:?} silently");
            absent
        });

        let mut taken_out = Vec::new();
        for (&name, contribution) in contributions {
            let holder = Holder { name, since_ring: view.ring.number };
            for &token in &contribution.residual_after {
                self.debts.insert(token, Debt { holders: vec![holder], written_off: false });
                taken_out.push(token);
            }
        }
        taken_out.extend(sum);
        put_in.sort_unstable();
        taken_out.sort_unstable();
        promise!("conservation", put_in == taken_out, "{put_in:?} became {taken_out:?}");
    }

    fn write_off(&mut self, view: &View) {
        for lost in &view.write_offs[self.write_offs_seen..] {
            let worker = Name::parse(&lost.worker);
            self.debts.retain(|_, debt| {
                let meant = |held: &mut Holder| held.name == worker && held.since_ring < lost.ring;
                debt.written_off |= debt.holders.extract_if(.., meant).count() > 0;
                !debt.holders.is_empty()
            });
        }
        self.write_offs_seen = view.write_offs.len();
    }
}
