//! Following the view's word on which version of our residual counts.

use ringsum_protocol::View;

use super::Process;
use crate::env::Env;

impl Process {
    /// Brings our residual into line with a new view.
    pub(super) fn follow_version(&mut self, view: &View, env: &mut Env) {
        match view.find(&self.me.name) {
            Some((worker, version)) if *worker == self.me => {
                self.listed = true;
                let admitted = view.rank_of(self.id()).is_some();
                let settlement = self.file.holdings().settle(view.run, Some(version), admitted);
                self.file.settle(settlement);
                self.save_file(env);
            }
            Some(_) if self.listed => self.exit(),
            // An earlier life's residual is settled too, once that life is no longer a member.
            Some((_, version)) if view.absentee(&self.me.name).is_some() => {
                self.file.settle(self.file.holdings().settle(view.run, Some(version), false));
            }
            _ => {}
        }
    }
}
