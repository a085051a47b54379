//! The page of a residual's file that says who can tell whether its run goes on.

use std::net::SocketAddr;
use std::time::SystemTime;

use ringsum_protocol::encoding::{digest, encode};
use ringsum_protocol::{Incarnation, View};
use serde::{Deserialize, Serialize};

/// So many fit a page, with the longest name that a job's files can have.
const MOST_WORKERS: usize = 100;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub job: String,
    /// All of a small run, and an even sample of a large one. None until a run has been joined.
    pub workers: Vec<(SocketAddr, Incarnation)>,
}

impl Roster {
    pub fn follow(&mut self, view: &View) {
        let members = view.members.iter().map(|member| &member.worker);
        let workers = members.chain(view.absent.iter().map(|absentee| &absentee.worker));
        let stride = (view.members.len() + view.absent.len()).div_ceil(MOST_WORKERS).max(1);
        self.workers = workers.step_by(stride).map(|it| (it.address, it.incarnation)).collect();
    }

    /// With the time.
    pub fn to_bytes(&self) -> Vec<u8> {
        let dated = (self, SystemTime::now().max(SystemTime::UNIX_EPOCH));
        encode(&(dated, digest(&dated)))
    }

    pub fn from_bytes(page: &[u8]) -> Option<(Self, SystemTime)> {
        let (dated, checksum): (_, u64) = postcard::from_bytes(page).ok()?;
        (digest(&dated) == checksum).then_some(dated)
    }
}
