//! A worker's residual file: two slots, each sealed under the residual version that it belongs to.

use std::rc::Rc;

use ringsum_protocol::ResidualVersion;

use crate::tokens::Token;

#[derive(Clone, Debug, Default)]
pub struct Residual {
    pub version: ResidualVersion,
    pub tokens: Rc<[Token]>,
}

#[derive(Clone, Debug, Default)]
pub struct ResidualFile {
    run: u64,
    pub current: Residual,
    /// The staged residual, or the one before the current. `None` while it is being written.
    pub other: Option<Residual>,
    /// A leaving worker's residual, and its tag.
    pub handoff: Option<(u32, Rc<[Token]>)>,
}

impl ResidualFile {
    /// The file as a worker of `run` finds it: that of another run is ignored.
    pub fn open(&self, run: u64) -> Self {
        if self.run == run { self.clone() } else { Self { run, ..Self::default() } }
    }

    fn sealed(&self) -> impl Iterator<Item = ResidualVersion> {
        [&self.current].into_iter().chain(&self.other).map(|slot| slot.version)
    }

    /// The versions that we could produce.
    pub fn holds(&self) -> Vec<ResidualVersion> {
        self.sealed()
            .chain(self.sealed().filter_map(|version| self.with_handoff(version)))
            .collect()
    }

    fn with_handoff(&self, version: ResidualVersion) -> Option<ResidualVersion> {
        self.handoff.as_ref().map(|&(tag, _)| version.with_handoff(tag))
    }

    /// Makes the version that the view names the current one. Returns whether that took the
    /// handoff.
    pub fn settle(&mut self, version: ResidualVersion, admitted: bool) -> bool {
        if self.select(version) {
            return false;
        }
        let before_handoff =
            self.sealed().find(|&sealed| self.with_handoff(sealed) == Some(version));
        if let Some(before_handoff) = before_handoff
            && let Some((_, handoff)) = self.handoff.take()
        {
            self.select(before_handoff);
            let tokens = [&*self.current.tokens, &*handoff].concat().into();
            self.replace(Residual { version, tokens });
        } else if admitted {
            // An absentee must not do this: it would claim the residual version, and escape its
            // write-off.
            (self.current, self.other) = (Residual { version, ..Residual::default() }, None);
        }
        before_handoff.is_some()
    }

    fn replace(&mut self, residual: Residual) {
        self.other = Some(std::mem::replace(&mut self.current, residual));
    }

    pub fn flip(&mut self) {
        let staged = self.other.take().expect("a sum committed without our staged residual");
        self.replace(staged);
    }

    /// Makes the slot of `version` the current one, if there is such a slot.
    fn select(&mut self, version: ResidualVersion) -> bool {
        if self.current.version != version && self.sealed().any(|sealed| sealed == version) {
            self.flip();
        }
        self.current.version == version
    }
}
