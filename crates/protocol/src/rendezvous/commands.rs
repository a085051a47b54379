//! Keeps a shell's finished command out of the job of its next one.
//!
//! Only `ringsum run` counts a [`Turn`](super::Turn) across processes. Under any other launcher the
//! store remembers which commands have finished a job of this name, and the next run admits none.

use crate::view::{Peer, View};

/// Each worker may have a command of its own, and the list travels in every view.
const MOST_KEPT: usize = 1024;

/// For a run that `founders` begin after `last`. Nothing is finished once the shell has started over.
pub fn finished_before<'a>(
    mut founders: impl Iterator<Item = &'a Peer>,
    last: &View,
    has_last_finished: bool,
) -> Vec<u32> {
    let mut commands = last.finished_commands.clone();
    let members = last.members.iter().map(|member| &member.worker);
    for worker in members.chain(last.absent.iter().map(|absentee| &absentee.worker)) {
        if has_last_finished && worker.command != 0 && !commands.contains(&worker.command) {
            commands.push(worker.command);
        }
    }
    if founders.any(|founder| commands.contains(&founder.command)) {
        return Vec::new();
    }
    commands.split_off(commands.len().saturating_sub(MOST_KEPT))
}

/// Whether `ahead` has finished the very command that `behind` runs, and gone on to another.
pub fn has_gone_on(ahead: &Peer, behind: &Peer, finished: &View) -> bool {
    let is_finished = |command| {
        finished.finished_commands.contains(&command)
            || finished.find(&ahead.name).is_some_and(|(before, _)| before.command == command)
    };
    behind.command != 0 && is_finished(behind.command) && !is_finished(ahead.command)
}
