//! Keeps a shell's finished command out of the job of its next one.
//!
//! Only `ringsum run` counts a [`Turn`](super::Turn) across processes. Under any other launcher the
//! store remembers which commands have finished a job of this name, and the next run admits none.

use crate::view::{Peer, View};

/// Each worker may have a command of its own, and the list travels in every view.
const MOST_KEPT: usize = 1024;
/// Stands before each run's commands, which are odd.
const NEXT_RUN: u32 = 2;

/// For a run that `founders` begin after `last`. A shell that repeats a command has finished
/// only the runs before its own.
pub fn finished_before<'a>(
    founders: impl Iterator<Item = &'a Peer>,
    last: &View,
    has_last_finished: bool,
) -> Vec<u32> {
    let mut commands = last.finished_commands.clone();
    commands.push(NEXT_RUN);
    let members = last.members.iter().map(|member| &member.worker);
    for worker in members.chain(last.absent.iter().map(|absentee| &absentee.worker)) {
        if has_last_finished && worker.command != 0 && !commands.contains(&worker.command) {
            commands.push(worker.command);
        }
    }
    let repeated = founders.filter_map(|it| commands.iter().position(|&old| old == it.command));
    if let Some(first) = repeated.min() {
        commands.truncate(commands[..first].iter().rposition(|&it| it == NEXT_RUN).unwrap_or(0));
    }
    commands.pop_if(|last| *last == NEXT_RUN);
    commands.split_off(commands.len().saturating_sub(MOST_KEPT))
}

/// Whether `ahead` has gone on to another command, while `behind` runs one that `ahead` has
/// finished, or the one in which it `was_lost` itself.
pub fn has_gone_on(ahead: &Peer, behind: &Peer, finished: &View, was_lost: bool) -> bool {
    let ran = |worker: &Peer| finished.find(&worker.name).map(|(before, _)| before.command);
    let is_finished =
        |command| finished.finished_commands.contains(&command) || ran(ahead) == Some(command);
    let repeats = is_finished(behind.command) || (was_lost && ran(behind) == Some(behind.command));
    behind.command != 0 && repeats && ran(ahead).is_some() && !is_finished(ahead.command)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decide::tests::candidate;
    use crate::{Quorum, bootstrap};

    #[test]
    fn a_job_that_is_run_again_bars_no_rank_that_has_a_command_of_its_own() {
        let ranks = [("w0", 1), ("w1", 3)]
            .map(|(name, command)| Peer { command, ..candidate(name, command.into(), &[]).worker });
        let quorum = Quorum { workers: 2, min_workers: 1 };
        let last = bootstrap(&ranks.clone().map(Into::into), quorum, 0);
        assert_eq!(finished_before(ranks[1..].iter(), &last, true), []);
    }
}
