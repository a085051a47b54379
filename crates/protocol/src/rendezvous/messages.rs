//! What a worker that looks for its job says to others, and to its driver.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Predecessor, RunNote};
use crate::consensus::Stored;
use crate::quorum::Quorum;
use crate::view::{Incarnation, Launch, Peer, View};

/// All that a job's workers must agree on, as the driver encodes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobConfig(pub Arc<[u8]>);

impl JobConfig {
    pub fn digest(&self) -> u64 {
        xxh3_64(&self.0)
    }
}

/// A run that the caller's process has closed. It is admitted again only if the run goes on beyond
/// `round`, or it would enter a run that the others are about to close too.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Closed {
    pub run: u64,
    pub round: u64,
}

/// `config` is the digest of the caller's [`JobConfig`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// To a member.
    Join { config: u64, quorum: Quorum, closed: Option<Closed>, launch: Launch },
    /// To the host. `leftover` is as in [`Founder`](crate::Founder), and `replaces` is an earlier
    /// bearer of our name that we found dead. `dead` is a member of the last run that has ended on
    /// our own machine.
    Enrol {
        config: u64,
        quorum: Quorum,
        closed: Option<Closed>,
        launch: Launch,
        leftover: f64,
        replaces: Option<Incarnation>,
        dead: Option<Incarnation>,
        predecessor: Predecessor,
    },
}

impl Query {
    /// What a worker of `our_launch` says that has found its job, and has made or begun so many
    /// `rounds`.
    pub fn answer_as_member(
        &self,
        caller: Incarnation,
        (ours, our_launch): (&JobConfig, Launch),
        view: &Arc<View>,
        rounds: u64,
    ) -> Reply {
        let (Self::Join { config, quorum, closed, launch }
        | Self::Enrol { config, quorum, closed, launch, .. }) = *self;
        let is_closed =
            closed.is_some_and(|closed| closed.run == view.run && rounds <= closed.round);
        if our_launch.outdates(launch) {
            Reply::Outdated(our_launch)
        } else if launch.outdates(our_launch) {
            // It has been started in our place. Members of other launches may yet answer.
            Reply::Later
        } else if is_closed || (view.is_lockstep && view.rank_of(caller).is_none()) {
            Reply::Closing
        } else if config != ours.digest() {
            Reply::OtherConfig(ours.clone())
        } else if !quorum.fits(view.quorum) {
            Reply::OtherQuorum(view.quorum)
        } else {
            Reply::View(view.clone())
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    View(Arc<View>),
    /// `conflict` tells of a worker that was refused, and so may never come.
    Enrolled {
        present: usize,
        conflict: Option<String>,
        given_up: bool,
        last_run: Option<Doubt>,
    },
    /// The caller has closed this worker's run, or that is in lockstep.
    Closing,
    /// The launcher has since started the job again, and this worker is of that start.
    Outdated(Launch),
    NameTaken(Peer),
    OtherConfig(JobConfig),
    /// Founders must agree on all of it. A job that runs takes a newcomer whatever size it expects.
    OtherQuorum(Quorum),
    /// This worker is neither a member nor the host.
    Later,
}

/// Why a host whose roster is full has not replaced the job's last run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Doubt {
    pub why: String,
    /// Waiting will settle it, one way or the other.
    pub is_passing: bool,
}

/// Any call to the store may also come to [`Event::StoreUnreachable`].
#[derive(Debug)]
pub enum Action {
    /// A cheap read, which may be out of date. Comes to [`Event::View`].
    PeekView,
    /// Comes to [`Event::Stored`].
    ReadView,
    /// As `ReadView`, but first leaves a challenge beside the view, unless one stands. A member that
    /// reaches the store takes it away. Comes to [`Event::Challenged`].
    Challenge,
    /// Comes to [`Event::Swapped`].
    SwapView {
        version: u64,
        view: Arc<View>,
    },
    /// Comes to [`Event::Note`].
    ReadNote,
    /// Comes to [`Event::Host`].
    ReadHost,
    /// Names this worker as the host. Comes to [`Event::Swapped`].
    SwapHost {
        version: u64,
    },
    /// Comes to [`Event::Reply`], [`Event::Gone`] or [`Event::Silent`].
    Call(Peer, Query),
    /// A hedged request. Comes to the first reply other than [`Reply::Later`], to
    /// [`Event::Gone`] if every one of them is, or else to [`Event::Silent`].
    Hedge(Vec<Peer>, Query),
    /// Comes to [`Event::Waited`].
    Wait(Duration),
    Finish(Result<Arc<View>, Refusal>),
}

#[derive(Debug)]
pub enum Event {
    View(Option<Arc<View>>),
    Stored(Stored),
    /// With a number that names the challenge that stands at that version.
    Challenged(Stored, u64),
    Note(RunNote),
    /// Whether the swap won.
    Swapped(bool),
    Host {
        version: u64,
        host: Option<(Peer, Launch)>,
    },
    StoreUnreachable(String),
    Reply(Peer, Reply),
    Gone,
    /// In place of `Gone`, if those that were called are known to have ended, firewall or not.
    Ended,
    /// In place of `Silent`, if some of those that were called are gone.
    SomeGone,
    Silent,
    Waited,
}

/// Why this worker cannot join.
#[derive(Debug)]
pub enum Refusal {
    NameTaken(Peer),
    OtherConfig(Peer, JobConfig),
    OtherQuorum(Peer, Quorum),
    Outdated(Peer, Launch),
    /// Our own start has run this job to its end.
    Finished,
    /// Another worker was refused, and the job will stay short of it.
    Conflict(String),
}
