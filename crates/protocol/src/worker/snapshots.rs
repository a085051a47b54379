//! Keeps the time of state [`Transfer`], and the codec's states that go with the caller's model.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::output::{Level, Outbox, Output};
use crate::error::Error;
use crate::transfer::{self, Notice, Progress, TICK, Transfer};

const NO_MAJORITY: &str = "this worker takes no copy, since the members' states differ and no \
    majority says which is right. Keep what differs between workers out of the state; if it holds \
    no such thing, suspect a member's memory, and start the job again from a checkpoint";
const ONLY_LEAVERS: &str = "this worker needs a copy of the model, and all that have its last \
    step are leaving, and can give none; start the job again from a checkpoint";

pub(super) struct Snapshots {
    pub machine: Transfer,
    /// The codec's state before each commit that the caller has yet to see, while a joiner may ask.
    pub earlier_codecs: BTreeMap<u64, Bytes>,
    pub deadline: Option<Duration>,
}

impl Snapshots {
    pub fn new(machine: Transfer) -> Self {
        Self { machine, earlier_codecs: BTreeMap::new(), deadline: None }
    }

    /// Passes on what a tick has led to.
    pub fn carry_out(&mut self, outbox: &mut Outbox, now: Duration) -> Result<(), Error> {
        while let Some(output) = self.machine.poll() {
            outbox.push(match output {
                transfer::Output::Ask { to, request, ticket } => {
                    Output::AskForState { to, request, ticket }
                }
                transfer::Output::Respond { ticket, response } => {
                    Output::RespondWithState { ticket, response }
                }
                transfer::Output::Reserve { bytes } => Output::ReserveSlice { bytes },
                transfer::Output::Notice(notice) => log(notice),
                transfer::Output::NoMajority => return Err(Error::Join(NO_MAJORITY.to_owned())),
                transfer::Output::OnlyLeavers => {
                    return Err(Error::RingDead(ONLY_LEAVERS.to_owned()));
                }
                transfer::Output::FirstModelLost => {
                    let line = "the first model has died with its holders, so the job is bootstrapped anew";
                    outbox.say(Level::Warning, line);
                    return Err(Error::JobGone);
                }
            });
        }
        self.deadline = self.machine.is_busy().then_some(now + TICK);
        Ok(())
    }
}

fn log(notice: Notice) -> Output {
    let (level, line) = match notice {
        Notice::Progress { progress: Progress { done_bytes, total_bytes } } => {
            let [done, total] = [done_bytes, total_bytes].map(|bytes| bytes as f64 / 1e6);
            (Level::Info, format!("fetching the model: {done:.0} of {total:.0} MB"))
        }
        Notice::Corrupt { source } => (
            Level::Warning,
            format!(
                "a part of the model from {source} does not match its digest, and is fetched \
                 from another; suspect that machine's memory, or this one's"
            ),
        ),
        Notice::StartingOver => (
            Level::Warning,
            "a part of the model is no longer to be had, so a later copy is fetched".to_owned(),
        ),
        Notice::Outvoted { names } => (
            Level::Warning,
            format!(
                "the state of {} differs from most members', so this worker copies theirs; restart \
                 what differs, and suspect its memory or its kernels",
                names.join(", ")
            ),
        ),
        Notice::AwaitingHolder { name } => {
            (Level::Warning, format!("waiting for {name}, which may hold the first model"))
        }
    };
    Output::Log(level, line)
}
