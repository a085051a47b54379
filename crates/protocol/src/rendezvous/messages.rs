//! What a worker that looks for its job says to others, and to its driver.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::consensus::Stored;
use crate::view::{Incarnation, Peer, View};

/// All that a job's workers must agree on, as the driver encodes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobConfig(pub Arc<[u8]>);

impl JobConfig {
    pub fn digest(&self) -> u64 {
        xxh3_64(&self.0)
    }
}

/// `config` is the digest of the caller's [`JobConfig`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// To a member.
    Join { config: u64 },
    /// To the host. `leftover` is as in [`Founder`](crate::Founder), and `replaces` is an earlier
    /// bearer of our name that we found dead.
    Enrol { config: u64, leftover: f64, replaces: Option<Incarnation> },
}

impl Query {
    /// What a worker says that has found its job.
    pub fn answer_as_member(&self, ours: &JobConfig, view: &Arc<View>) -> Reply {
        let (Self::Join { config } | Self::Enrol { config, .. }) = *self;
        if config == ours.digest() {
            Reply::View(view.clone())
        } else {
            Reply::OtherConfig(ours.clone())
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
    },
    NameTaken(Peer),
    OtherConfig(JobConfig),
    /// This worker is neither a member nor the host.
    Later,
}

/// Any call to the store may also come to [`Event::StoreUnreachable`].
#[derive(Debug)]
pub enum Action {
    /// A cheap read, which may be out of date. Comes to [`Event::View`].
    PeekView,
    /// Comes to [`Event::Stored`].
    ReadView,
    /// Comes to [`Event::Swapped`].
    SwapView {
        version: u64,
        view: Arc<View>,
    },
    /// Comes to [`Event::Host`].
    ReadHost,
    /// Names this worker as the host. Comes to [`Event::Swapped`].
    SwapHost {
        version: u64,
    },
    /// Comes to [`Event::Reply`], [`Event::Gone`] or [`Event::Silent`].
    Call(Peer, Query),
    /// A hedged request. Comes to the first reply other than [`Reply::Later`], or [`Event::Silent`].
    Hedge(Vec<Peer>, Query),
    /// Comes to [`Event::Waited`].
    Wait(Duration),
    Finish(Result<Arc<View>, Refusal>),
}

#[derive(Debug)]
pub enum Event {
    View(Option<Arc<View>>),
    Stored(Stored),
    /// Whether the swap won.
    Swapped(bool),
    Host {
        version: u64,
        host: Option<Peer>,
    },
    StoreUnreachable(String),
    Reply(Peer, Reply),
    Gone,
    Silent,
    Waited,
}

/// Why this worker cannot join.
#[derive(Debug)]
pub enum Refusal {
    NameTaken(Peer),
    OtherConfig(Peer, JobConfig),
    /// Another worker was refused, and the job will stay short of it.
    Conflict(String),
}
