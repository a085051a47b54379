//! Brings the residual into line with each new view, without holding up the rest of the worker.

use parking_lot::RwLock;

use crate::backend::Backend;
use crate::consensus::Consensus;
use crate::residual::Settlement;
use crate::view::ResidualVersion;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Stage {
    Due,
    Underway,
    /// An earlier life of ours is still a member, so the view cannot say yet.
    #[default]
    Unknown,
    Done,
}

#[derive(Default)]
pub(super) struct Settling {
    stage: Stage,
    /// A [`Settle`] is out, which waits for the last attempt's jobs. Meanwhile the worker must not
    /// wait for the backend, so no attempt starts and no other view is settled.
    pub is_busy: bool,
}

/// Picks the version of the residual that a view names. It may be done on any thread.
pub struct Settle {
    run: u64,
    version: Option<ResidualVersion>,
    is_member: bool,
    /// The first view announces what an earlier run has left with the job's first workers.
    is_announced: bool,
    ring: u32,
    /// The last ring to list a write-off in our name.
    written_off_in: Option<u32>,
}

pub struct Settled {
    /// The norm of an earlier run's residual that was erased unannounced, or zero.
    pub(super) erased: Result<f64, String>,
    pub(super) norm: Option<f64>,
    pub(super) loss: Option<u32>,
}

impl Settling {
    pub fn enter_ring(&mut self) {
        self.stage = Stage::Due;
    }

    pub fn is_done(&self) -> bool {
        self.stage == Stage::Done && !self.is_busy
    }

    pub fn is_due(&self) -> bool {
        self.stage == Stage::Due && !self.is_busy
    }

    pub fn next(&mut self, consensus: &Consensus) -> Option<Settle> {
        if !self.is_due() {
            return None;
        }
        let (view, name) = (consensus.view(), &consensus.me().name);
        let is_member = consensus.rank().is_some();
        if !is_member && view.members.iter().any(|member| member.worker.name == *name) {
            self.stage = Stage::Unknown;
            return None;
        }
        (self.stage, self.is_busy) = (Stage::Underway, true);
        let ours = view.write_offs.iter().filter(|lost| lost.worker == *name);
        Some(Settle {
            run: view.run,
            version: view.find(name).map(|(_, version)| version),
            is_member,
            is_announced: ours.clone().any(|lost| lost.ring == 1),
            ring: view.ring.number,
            written_off_in: ours.map(|lost| lost.ring).max(),
        })
    }

    pub fn done(&mut self) {
        self.is_busy = false;
        if self.stage == Stage::Underway {
            self.stage = Stage::Done;
        }
    }
}

impl Settle {
    pub fn perform(self, backend: &RwLock<impl Backend>) -> Settled {
        let mut backend = backend.write();
        // An earlier life that was only paused when we started may have counted since.
        let lacks = |version| !backend.holdings().versions(self.run).contains(&version);
        if !self.is_member && self.version.is_some_and(lacks) {
            backend.reread();
        }
        let settlement = backend.holdings().settle(self.run, self.version, self.is_member);
        let erases = matches!(settlement, Settlement::StartFromZero(_)) && !self.is_announced;
        let erased = if erases { backend.leftover(self.run) } else { 0.0 };
        let erased = backend.settle(settlement, self.is_member).map(|()| erased);
        // No checksum covers that word. One that names a ring to come is damaged.
        let is_void = |ring| Some(ring) < self.written_off_in || self.is_member && ring > self.ring;
        if backend.loss().is_some_and(is_void) {
            backend.forget_loss();
        }
        let norm = backend.residual_norm().filter(|_| settlement != Settlement::Wait);
        Settled { erased, norm, loss: backend.loss() }
    }
}
