//! Loads a checkpoint into the state that members share, and says what that has written off.

use std::time::Duration;

use super::{Checkpoint, Worker};
use crate::backend::Backend;
use crate::error::Error;
use crate::owed::Owed;
use crate::view::{Position, WriteOff};

/// A joiner's first load, which was taken for part of a restart's set-up.
pub(super) struct IgnoredLoad {
    pub at: Position,
    pub checkpoint: Checkpoint,
    /// The members have loaded there too, and we have no model to copy from them.
    pub is_due: bool,
}

pub(super) fn restore<B: Backend>(
    worker: &mut Worker<B>,
    checkpoint: &Checkpoint,
    now: Duration,
) -> Result<(), Error> {
    let seen = worker.delivery.seen;
    let is_untold = worker.delivery.untold.is_some();
    if is_untold || worker.consensus.in_doubt() || seen != worker.consensus.position() {
        return Err(Error::unclaimed_outcome());
    }
    let stays = |ours: &Owed| checkpoint.owed.as_ref().is_some_and(|it| it.values == ours.values);
    let backend = worker.backend.read();
    let was_exact = seen.is_exact(backend.epoch()) && backend.owed().is_none_or(stays);
    drop(backend);
    load(worker, checkpoint)?;
    if let Some(why) = loss_by_a_load(checkpoint.exact, was_exact) {
        worker.write_off(WriteOff::EVERYONE.to_owned(), f64::NAN, why);
    }
    worker.advance(now);
    Ok(())
}

fn load<B: Backend>(worker: &mut Worker<B>, checkpoint: &Checkpoint) -> Result<(), Error> {
    let (seen, mut backend) = (worker.delivery.seen, worker.backend.write());
    backend.load_codec(seen.step, &checkpoint.codec).map_err(Error::Failed)?;
    backend.set_owed(checkpoint.owed.clone());
    backend.set_epoch(seen.next_epoch());
    worker.delivery.owed.clone_from(&checkpoint.owed);
    worker.snapshots.machine.drop_snapshots();
    Ok(())
}

/// The members have loaded a checkpoint just as we were admitted. Returns whether our caller has
/// too, and has kept the weights that it loaded, so that its gradient is still good.
pub(super) fn heeds_ignored_load<B: Backend>(worker: &mut Worker<B>) -> bool {
    let (keeps_weights, at) = (!worker.settings.shares_model, worker.consensus.position());
    let ignored = worker.ignored_load.as_mut().filter(|it| keeps_weights && it.at == at);
    ignored.map(|it| it.is_due = true).is_some()
}

/// No job may be out, and no attempt have begun since that was heeded.
pub(super) fn make_due_load<B: Backend>(worker: &mut Worker<B>) -> Result<(), Error> {
    let Some(ignored) = worker.ignored_load.as_mut().filter(|it| it.is_due) else { return Ok(()) };
    ignored.is_due = false;
    let checkpoint = ignored.checkpoint.clone();
    load(worker, &checkpoint)
}

fn loss_by_a_load(is_checkpoint_exact: bool, was_exact: bool) -> Option<&'static str> {
    match (is_checkpoint_exact, was_exact) {
        (true, true) => None,
        (true, false) => Some("the job has gone back to a checkpoint"),
        (false, _) => Some(
            "the checkpoint does not hold them. That costs about one step's gradient; a Job's pause \
             avoids it, as does a flush just before the save",
        ),
    }
}

/// The next round's epoch shows whether the others loaded there too, which makes it a rollback.
pub(super) fn settle_ignored_load<B: Backend>(worker: &mut Worker<B>) {
    let seen = worker.delivery.seen;
    if let Some(IgnoredLoad { at, checkpoint, .. }) = worker.ignored_load.take()
        && seen.epoch == at.next_epoch()
        && let Some(why) = loss_by_a_load(checkpoint.exact, at.is_exact(at.epoch))
    {
        worker.write_off_at(at.step, WriteOff::EVERYONE.to_owned(), f64::NAN, why);
    }
}
