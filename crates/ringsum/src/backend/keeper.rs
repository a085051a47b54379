//! The runtime's [`Keeper`], which is the residual's files wherever the codec runs.

use ringsum_protocol::{Attempt, Holdings, Keeper, Settlement};

use super::Workspace;
use crate::failpoint;

impl Keeper for Workspace {
    fn seal(&self, attempt: Attempt, flushed: bool, checksum: u64) {
        self.residual.seal_staged(attempt, flushed, checksum);
        failpoint::reach("staged", attempt.step);
    }

    fn epoch(&self) -> u64 {
        self.residual.epoch
    }

    fn set_epoch(&mut self, epoch: u64) {
        self.residual.epoch = epoch;
        self.debts.forget();
    }

    fn holdings(&self) -> Holdings {
        self.residual.holdings()
    }

    fn leftover(&mut self, run: u64) -> f64 {
        self.residual.leftover(|old| old.run != run)
    }

    fn reread(&mut self) {
        self.residual.reread(&self.codec);
    }

    fn settle(&mut self, settlement: Settlement, is_member: bool) -> Result<(), String> {
        if is_member {
            self.residual.publish().map_err(|error| error.to_string())?;
        }
        let stamp = self.residual.stamp();
        self.residual.settle(settlement);
        if is_member {
            self.residual.gather();
        }
        if self.residual.stamp() != stamp {
            self.debts.forget();
        }
        Ok(())
    }

    fn residual_norm(&self) -> Option<f64> {
        self.residual.norm()
    }

    fn is_dropping(&self) -> bool {
        self.residual.is_dropping()
    }

    fn loss(&self) -> Option<u32> {
        self.residual.loss()
    }

    fn forget_loss(&mut self) {
        self.residual.forget_loss();
    }
}
