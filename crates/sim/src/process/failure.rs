//! A worker may end itself only for a cause that the schedule has really given it.

use ringsum_protocol::{Error, Keeper};

use super::Process;
use crate::checker::promise;
use crate::env::{Env, host_of};
use crate::harm::{Cause, Stuck};

/// A newcomer gives up on a ring once so many of its queries have had no answer.
const ENOUGH_SILENCES: usize = 8;

impl Process {
    pub(super) fn fail(&mut self, error: &Error, env: &mut Env) {
        if let Error::Lost(loss) = error {
            env.checker.losses.tell(self.name, loss, &env.scenario);
            return self.exit();
        }
        let cause = Cause::of(error);
        let is_true = cause.is_some_and(|cause| self.has_had(cause, env));
        promise!("no needless failure", is_true, "{:?} ended: {error}", self.name);
        *env.stats.failures.entry(cause.expect("it is true")).or_default() += 1;
        self.exit();
    }

    /// Whether it still holds its residual, while a later ring that the store shows waits for that.
    pub(super) fn has_forsaken_heirs(&self, env: &Env) -> bool {
        let newest = env.checker.newest_view();
        let mut members = newest.members.iter().map(|member| member.worker.incarnation);
        self.consensus().leaves_with_a_debt()
            && newest.ring.number > self.consensus().view().ring.number
            && newest.leavers().any(|leaver| leaver.worker == self.me)
            && members.any(|it| env.is_alive(it) && env.hosts[host_of(it)].has_model)
            && env.store.vouches_for(newest.ring)
            // It may have been told that they are dead.
            && !env.has_false_word
    }

    fn has_had(&self, cause: Cause, env: &Env) -> bool {
        let (view, shares_model) = (self.consensus().view(), env.scenario.shares_model);
        let missed_load = || env.loads.iter().any(|&round| round >= self.toy.read().epoch());
        match cause {
            Cause::Namesake => env.checker.is_doubled(self.name),
            Cause::NonFinite => self.trainer.was_ever_bad(),
            // The ring goes by those that have a result. One that is wrong outvotes nobody.
            Cause::OtherBits => (env.divergers.get(&self.voted_in))
                .is_some_and(|wrong| wrong.contains(&self.id()) || wrong.len() > 1),
            // The run's last round went wrong, with no two members to outvote the wrong one. So did a
            // retry, or no two members of it are left.
            Cause::Deadlock => {
                let is_last = |ring: &_| env.diverged_in[ring] + 1 >= view.start.round;
                let rings = Vec::from_iter(env.divergers.iter().filter(|(ring, _)| is_last(ring)));
                rings.iter().any(|&(&ring, wrong)| {
                    let Some(last) = env.checker.view(ring) else { return false };
                    let members = view.members.iter().map(|it| it.worker.incarnation);
                    // One that was out of our last ring has had no part in a retry.
                    let ours =
                        env.checker.view(self.ring).filter(|_| self.ring.number > ring.number);
                    let has_stayed =
                        |it| [last, ours.unwrap_or(last)].iter().all(|v| v.rank_of(it).is_some());
                    let stayed = Vec::from_iter(members.filter(|&it| has_stayed(it)));
                    let right = stayed.iter().filter(|it| !wrong.contains(it)).count();
                    (rings.len() > 1 || stayed.len() < 2) && (right < 2 || wrong.len() > 1)
                })
            }
            Cause::LeftInARollback => self.consensus().is_leaving() && missed_load(),
            Cause::MissedCheckpoint => {
                !shares_model
                    && missed_load()
                    && self.trainer.loaded_in_vain != Some(self.worker.seen().round)
            }
            Cause::TooFarBehind => !shares_model,
            Cause::Stuck => matches!(self.threads.stuck, Some(Stuck::Job | Stuck::Settlement)),
            // It then goes back to the rendezvous, which is slower to take a job for dead.
            Cause::JobGone => {
                let mut members = view.members.iter().map(|member| member.worker.incarnation);
                members.all(|it| it == self.id() || self.calls.unanswered.contains(&it))
                    || self.calls.silences >= ENOUGH_SILENCES
            }
            Cause::LastRoundLost => {
                let members = view.members.iter().map(|member| &member.worker);
                members.chain(view.absent.iter().map(|it| &it.worker)).all(|worker| {
                    let worker = worker.incarnation;
                    !env.is_alive(worker) || env.hosts[host_of(worker)].round < view.start.round
                })
            }
            Cause::OnlyLeavers => {
                let members = view.members.iter().map(|member| &member.worker);
                members.chain(view.absent.iter().map(|it| &it.worker)).all(|worker| {
                    !env.is_alive(worker.incarnation)
                        || !env.hosts[host_of(worker.incarnation)].has_model
                })
            }
            Cause::NoDonor => env.now() >= self.started + env.scenario.join_timeout,
        }
    }
}

impl Cause {
    fn of(error: &Error) -> Option<Self> {
        let says = |words| error.to_string().contains(words);
        Some(match error {
            Error::JobGone => Self::JobGone,
            _ if says("every member of the job has died") => Self::JobGone,
            _ if says("every member that had step") => Self::LastRoundLost,
            _ if says("are leaving, and can give none") => Self::OnlyLeavers,
            Error::TooFarBehind(_) => Self::TooFarBehind,
            _ if says("worker named") => Self::Namesake,
            _ if says("a NaN or an infinity") => Self::NonFinite,
            _ if says("computed other bits") => Self::OtherBits,
            _ if says("computed different bits") => Self::Deadlock,
            _ if says("was leaving") => Self::LeftInARollback,
            _ if says("have loaded a checkpoint") => Self::MissedCheckpoint,
            _ if says("has been stuck") => Self::Stuck,
            Error::Join(_) => Self::NoDonor,
            _ => return None,
        })
    }
}
