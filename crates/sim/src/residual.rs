//! A worker's residual files, with tokens for values. The protocol decides which slot counts.

use std::rc::Rc;

use ringsum_protocol::{Attempt, Holdings, ResidualVersion, Settlement, Stamp};

use crate::tokens::Token;

#[derive(Clone, Debug)]
pub struct Residual {
    pub stamp: Stamp,
    pub tokens: Rc<[Token]>,
    /// As in [`Keeper::loss`](ringsum_protocol::Keeper::loss).
    pub loss: Option<u32>,
}

#[derive(Clone, Debug, Default)]
pub struct ResidualFile {
    slots: [Option<Residual>; 2],
    current: usize,
}

impl ResidualFile {
    pub fn holdings(&self) -> Holdings {
        let stamp = |slot: &Option<Residual>| slot.as_ref().map(|residual| residual.stamp);
        Holdings { slots: self.slots.each_ref().map(stamp) }
    }

    pub fn current(&self) -> Option<&Residual> {
        self.slots[self.current].as_ref()
    }

    pub fn staged(&self) -> Option<&Residual> {
        self.slots[1 - self.current].as_ref()
    }

    pub fn settle(&mut self, settlement: Settlement) {
        match settlement {
            Settlement::Use(slot) => self.current = slot,
            Settlement::StartFromZero(stamp) => {
                let of_run = self.slots.iter().flatten().filter(|it| it.stamp.run == stamp.run);
                let loss = of_run.filter_map(|it| it.loss).max();
                self.slots = [Some(Residual { stamp, tokens: Rc::default(), loss }), None];
                self.current = 0;
            }
            Settlement::Wait => {}
        }
    }

    pub fn unseal(&mut self) {
        self.slots[1 - self.current] = None;
    }

    pub fn seal(&mut self, attempt: Attempt, flushed: bool, tokens: Rc<[Token]>, drops: bool) {
        let &Residual { stamp, loss, .. } = self.current().expect("a member's residual is settled");
        let loss = drops.then_some(attempt.ring.number).or(loss);
        let version = ResidualVersion { counted: Some(attempt), flushed, ..stamp.version };
        self.slots[1 - self.current] =
            Some(Residual { stamp: Stamp { version, ..stamp }, tokens, loss });
    }

    pub fn forget_loss(&mut self) {
        self.slots[self.current].iter_mut().for_each(|residual| residual.loss = None);
    }

    pub fn commit(&mut self) {
        self.current = 1 - self.current;
        assert!(self.current().is_some(), "a sum committed without our staged residual");
    }
}
