//! A worker's residual file: two slots, each sealed under the account that it belongs to.

use std::rc::Rc;

use ringsum_protocol::Account;

use crate::tokens::Token;

#[derive(Clone, Debug, Default)]
pub struct Residual {
    pub account: Account,
    pub tokens: Rc<[Token]>,
}

#[derive(Clone, Debug, Default)]
pub struct ResidualFile {
    run: u64,
    pub current: Residual,
    /// The staged residual, or the one before the current. `None` while it is being written.
    pub other: Option<Residual>,
    /// A leaving worker's residual, and its tag.
    pub gift: Option<(u32, Rc<[Token]>)>,
}

impl ResidualFile {
    /// The file as a worker of `run` finds it: that of another run is ignored.
    pub fn open(&self, run: u64) -> Self {
        if self.run == run { self.clone() } else { Self { run, ..Self::default() } }
    }

    fn sealed(&self) -> impl Iterator<Item = Account> {
        [&self.current].into_iter().chain(&self.other).map(|slot| slot.account)
    }

    /// The versions that we could produce.
    pub fn holds(&self) -> Vec<Account> {
        self.sealed().chain(self.sealed().filter_map(|account| self.with_gift(account))).collect()
    }

    fn with_gift(&self, account: Account) -> Option<Account> {
        self.gift.as_ref().map(|&(tag, _)| account.with_gift(tag))
    }

    /// Makes the version that the record names the current one. Returns whether that took the gift.
    pub fn settle(&mut self, account: Account, seated: bool) -> bool {
        if self.select(account) {
            return false;
        }
        let before_gift = self.sealed().find(|&sealed| self.with_gift(sealed) == Some(account));
        if let Some(before_gift) = before_gift
            && let Some((_, gift)) = self.gift.take()
        {
            self.select(before_gift);
            let tokens = [&*self.current.tokens, &*gift].concat().into();
            self.replace(Residual { account, tokens });
        } else if seated {
            // An absentee must not do this: it would claim the account, and escape its write-off.
            (self.current, self.other) = (Residual { account, ..Residual::default() }, None);
        }
        before_gift.is_some()
    }

    fn replace(&mut self, residual: Residual) {
        self.other = Some(std::mem::replace(&mut self.current, residual));
    }

    pub fn flip(&mut self) {
        let staged = self.other.take().expect("a sum committed without our staged residual");
        self.replace(staged);
    }

    /// Makes the slot of `account` the current one, if there is such a slot.
    fn select(&mut self, account: Account) -> bool {
        if self.current.account != account && self.sealed().any(|sealed| sealed == account) {
            self.flip();
        }
        self.current.account == account
    }
}
