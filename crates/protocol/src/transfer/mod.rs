//! State transfer: how a worker comes to hold the same model as the others.
//!
//! A state is a small header and a run of bytes, which is read and written in place, chunk by chunk.
//!
//! - `broadcast`: at the start of a job, rank 0's state spreads to all whose own differs.
//! - `donor`: for a later joiner, every member copies one slice of its state at an agreed round.
//! - `snapshot`: what a member keeps of it. `witnesses`: which bytes the members agree on.
//! - `sponsors`, `search`: finding a snapshot. `download`, `sources`, `window`: fetching its chunks.
//! - `joiner`: joins those three and the broadcast, for a worker that needs a state.
//! - `layout`: chunks, slices and trees. `message`: what goes over the wire.
//! - [`Transfer`] is one worker's side of all this.
//!
//! Only the caller's thread may touch the model, and only inside a call to ringsum. So the driver
//! carries out [`Output`]s on any thread, but asks for [`Task`]s on that one. It calls
//! [`Transfer::tick`] after each event, every [`TICK`] while [`Transfer::is_busy`], and a few times
//! a second unless [`Transfer::is_idle`].

mod broadcast;
mod donor;
mod download;
mod joiner;
mod layout;
mod message;
mod search;
mod snapshot;
mod sources;
mod sponsors;
mod window;
mod witnesses;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use self::donor::Donor;
use self::joiner::Joiner;
pub use self::layout::Chunks;
pub use self::message::{
    Chunk, Demand, Effort, Holders, Manifest, Outline, Progress, Request, Response, Unreachable,
    Wish,
};
use self::sponsors::Word;
use crate::view::{Peer, Position, View};

pub const TICK: Duration = Duration::from_millis(50);
/// A request that cannot be met yet is kept for this long, in case it soon can.
pub const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// A caller that has waited this long for one round is likely to go on waiting.
const STUCK_AFTER: Duration = Duration::from_secs(2);
/// A caller that is back this soon after a call has only been retrying it.
const RETRIED_WITHIN: Duration = Duration::from_secs(1);

/// What the rest of the worker knows, as of `now`.
pub struct Context<'a> {
    pub me: &'a Peer,
    pub view: &'a Arc<View>,
    pub position: Position,
    /// We are a member, and hold all that the ring has committed.
    pub is_caught_up: bool,
    /// We need a snapshot as of this round or later.
    pub wanted: Option<u64>,
    /// Our vote on the round at `position` is cast, and may yet commit it.
    pub has_voted: bool,
    /// The caller is waiting for a step that is on the wire.
    pub is_exchanging: bool,
    /// The ring cannot go on as it is.
    pub is_blocked: bool,
    /// Of the caller's model, counting a load that no round has yet committed. `None` if it cannot
    /// be read just now.
    pub epoch: Option<u64>,
    /// The caller has called `leave()`.
    pub is_leaving: bool,
    pub now: Duration,
}

#[derive(Debug)]
pub enum Output {
    /// Give the outcome to [`Transfer::answered`]. It must come, if only as a timeout.
    Ask {
        to: Peer,
        request: Request,
        ticket: u64,
    },
    /// Answers [`Transfer::requested`].
    Respond {
        ticket: u64,
        response: Response,
    },
    /// A hint that [`Task::Copy`] will need about this much memory in the coming step.
    Reserve {
        bytes: u64,
    },
    Notice(Notice),
    /// Everyone that held the first model has died, so the job must start anew.
    FirstModelLost,
    /// The members' states differ, and no majority says which is right.
    NoMajority,
    /// The ring waits for us, and only leavers have come as far as its last step.
    OnlyLeavers,
}

/// For the log.
#[derive(Debug)]
pub enum Notice {
    Progress { progress: Progress },
    Corrupt { source: String },
    StartingOver,
    Outvoted { names: Vec<String> },
    AwaitingHolder { name: String },
}

/// Work for the caller's thread. Each is answered with the [`Outcome`] that it names, or `Failed`.
#[derive(Debug)]
pub enum Task {
    /// `Described`. The state's bytes can be read from then on, until the call ends.
    Describe,
    /// `Hashed`, over all those bytes.
    Hash(Chunks),
    /// `Digested`, as by [`Chunk::digest`].
    Digest { id: u64, chunks: Chunks, indices: Vec<usize> },
    /// `Copied`, to memory that outlasts the call.
    Copy { id: u64, chunks: Chunks, indices: Vec<usize> },
    /// `Read`.
    Read { id: u64, chunks: Chunks, index: usize },
    /// `Prepared`: ready to be written. The model is of no use from now until a `Finish`.
    Prepare(Arc<Outline>),
    /// `Written`, or else `Corrupt` if the chunk does not match its digest.
    Write { id: u64, chunks: Chunks, index: usize, chunk: Chunk },
    /// `Finished`. The worker is at the outline's position.
    Finish { outline: Arc<Outline>, source: Source },
}

/// Where the state that a worker ends with has come from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    Fetched,
    /// It is the first model, and the worker's own.
    Origin,
    /// It is the first model, and the worker's own turned out to be the same.
    Equal,
}

#[derive(Debug)]
pub enum Outcome {
    Described(Outline),
    Hashed(u64),
    Digested {
        id: u64,
        digests: Vec<u64>,
    },
    Copied {
        id: u64,
        chunks: Vec<Chunk>,
    },
    Read(Chunk),
    Prepared,
    Written,
    Corrupt,
    Finished,
    /// Our own state could not be described, hashed, copied or read.
    Failed(String),
    /// A state could not be prepared, written or finished.
    LoadFailed,
}

/// A call in which the caller's model is that of `seen`, and stays so.
struct Call {
    seen: Position,
    has_handed_in: bool,
    since: Duration,
    /// A member has asked for the model, so no step can commit until it has that.
    awaits_member: bool,
    ended: Option<Duration>,
}

impl Call {
    fn is_recent(&self, now: Duration) -> bool {
        self.ended.is_none_or(|ended| now < ended + RETRIED_WITHIN)
    }

    /// Whether the ring has come to `round` by skipping this caller. Any other may have had one
    /// round, and have handed in the next, since it last waited.
    fn is_left_behind(&self, round: u64) -> bool {
        self.seen.round + 2 < round
    }

    fn is_stuck(&self, context: &Context) -> bool {
        context.position.round == self.seen.round
            && (context.is_blocked || self.awaits_member || context.now >= self.since + STUCK_AFTER)
    }
}

enum Reply {
    Now(Response),
    /// This, unless something better is possible within [`LONGEST_WAIT`].
    Later(Response),
    /// The caller's state must be described first.
    Describe,
    /// The caller must first hash each chunk of this state.
    Digest(Arc<Outline>),
    /// The caller can read the chunk in place. A relay sends it with the digest that it came with.
    Read(Chunks, Option<u64>),
}

struct Waiting {
    ticket: u64,
    from: Peer,
    request: Request,
    until: Duration,
}

#[derive(Default)]
struct Outbox {
    outputs: VecDeque<Output>,
    tickets: u64,
}

impl Outbox {
    fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    fn ticket(&mut self) -> u64 {
        self.tickets += 1;
        self.tickets
    }

    fn ask(&mut self, to: &Peer, request: Request) -> u64 {
        let ticket = self.ticket();
        self.push(Output::Ask { to: to.clone(), request, ticket });
        ticket
    }

    fn notify(&mut self, notice: Notice) {
        self.push(Output::Notice(notice));
    }
}

#[derive(Default)]
pub struct Transfer {
    donor: Donor,
    word: Word,
    joiner: Option<Joiner>,
    call: Option<Call>,
    waiting: Vec<Waiting>,
    /// The request whose chunk the caller is reading, and the digest to send with it.
    reading: Option<(u64, Option<u64>)>,
    /// When the caller began the task that it is at, and how long one may take.
    at_task_since: Option<Duration>,
    task_limit: Option<Duration>,
    is_half_loaded: bool,
    has_copy: bool,
    is_in_place: bool,
    progressed: Option<Duration>,
    outbox: Outbox,
}

impl Transfer {
    /// For a member of the first view of a job with `same_start`. Once it has the first model, it
    /// stays for the others until nothing has moved for `patience`.
    pub fn founder(first: Arc<View>, rank: usize, patience: Duration, now: Duration) -> Self {
        Self { joiner: Some(Joiner::founder(first, rank, patience, now)), ..Self::default() }
    }

    /// Joiners are told of a task that takes longer, as one that hangs in a driver does.
    pub fn limit_tasks_to(&mut self, limit: Duration) {
        self.task_limit = Some(limit);
    }

    /// How many times over the caller's task has taken its limit.
    fn times_overdue(&self, now: Duration) -> u32 {
        let taken = self.at_task_since.map(|since| now.saturating_sub(since));
        taken.zip(self.task_limit).map_or(0, |(taken, limit)| taken.div_duration_f32(limit) as u32)
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.outbox.outputs.pop_front()
    }

    /// Whether time changes nothing.
    pub fn is_idle(&self) -> bool {
        let has_mail = !self.waiting.is_empty() || !self.outbox.outputs.is_empty();
        self.joiner.is_none() && !has_mail && self.donor.is_idle()
    }

    /// Whether we fetch, or keep a request waiting. A member that only holds a slice does neither.
    pub fn is_busy(&self) -> bool {
        self.joiner.is_some() || !self.waiting.is_empty()
    }

    /// The state is read in place, so any member can sponsor a joiner at little cost.
    pub fn note_state_is_in_place(&mut self) {
        self.is_in_place = true;
    }

    /// Whether a copy is under way to this worker, or from a caller that is there to make it. One
    /// that stays away may hang, and the copy then does without it.
    pub fn occupies_caller(&self, now: Duration) -> bool {
        let is_here = self.call.as_ref().is_some_and(|call| call.is_recent(now));
        self.joiner.is_some() || (is_here && self.donor.needs_caller())
    }

    /// Whether the ring should keep its steps for a joiner.
    pub fn wants_history(&self) -> bool {
        self.donor.wants_history()
    }

    /// For our next vote.
    pub fn demand(&self, now: Duration) -> Demand {
        self.donor.demand(now)
    }

    /// The members of `view` have committed the round before `next_round`, with this in their votes.
    pub fn committed(&mut self, demand: Demand, next_round: u64, view: &Arc<View>, now: Duration) {
        if self.donor.committed(demand, next_round, view, now) && self.donor.held_bytes() == 0 {
            let bytes = 2 * (u64::from(demand.state_mib) << 20) / view.members.len().max(2) as u64;
            self.outbox.outputs.extend((bytes > 0).then_some(Output::Reserve { bytes }));
        }
    }

    /// The caller's model is part one state and part another, and must not be used.
    pub fn is_half_loaded(&self) -> bool {
        self.is_half_loaded
    }

    /// Whether the caller has loaded a donor's state.
    pub fn has_copy(&self) -> bool {
        self.has_copy
    }

    /// Whether we are being given the job's first model, which needs nothing of others' callers.
    pub fn is_founding(&self) -> bool {
        self.joiner.as_ref().is_some_and(Joiner::is_founding)
    }

    /// Whether it is our own state that the job is to start from.
    pub fn is_origin(&self) -> bool {
        self.joiner.as_ref().and_then(|j| j.broadcast.as_ref()).is_some_and(|b| b.is_origin())
    }

    /// Whether we have all of a state, and only stay for others or have yet to finish loading.
    pub fn is_complete(&self) -> bool {
        self.joiner.as_ref().is_some_and(Joiner::is_complete)
    }

    /// When a transfer that we take part in, or wait for, last moved.
    pub fn progressed(&self) -> Option<Duration> {
        self.progressed.max(self.joiner.as_ref().map(|joiner| joiner.progressed))
    }

    /// Why we have no state yet, if we know.
    pub fn trouble(&self) -> Option<String> {
        self.joiner.as_ref()?.trouble()
    }

    /// Our own download, and those that we hear of.
    pub fn downloads<'a>(&'a self, me: &'a Peer) -> impl Iterator<Item = (&'a Peer, Progress)> {
        let own = self.joiner.as_ref().and_then(|joiner| joiner.download.as_ref());
        own.map(|download| (me, download.progress())).into_iter().chain(self.donor.joiners())
    }

    /// For a worker that has ended, or whose caller has gone back to a checkpoint.
    pub fn drop_snapshots(&mut self) {
        self.donor = Donor::default();
    }

    /// Whether a slice is yet to be copied.
    pub fn is_copy_due(&self) -> bool {
        self.donor.is_copy_due()
    }

    /// The bytes that we keep for joiners.
    pub fn held_bytes(&self) -> u64 {
        self.donor.held_bytes()
    }

    pub fn tick(&mut self, context: &Context) {
        let now = context.now;
        if context.wanted.is_some() && self.joiner.is_none() {
            self.joiner = Some(Joiner::new(self.is_in_place, now));
        }
        if let Some(joiner) = &mut self.joiner {
            let is_present = self.call.as_ref().is_some_and(|call| call.is_recent(now));
            joiner.tick(is_present, context, &mut self.outbox);
        }
        self.donor.tick(context);
        let overdue = self.times_overdue(now);
        for waiting in std::mem::take(&mut self.waiting) {
            let response = match self.reply(&waiting, context) {
                Reply::Now(response) => response,
                _ if now < waiting.until => {
                    self.waiting.push(waiting);
                    continue;
                }
                Reply::Later(_)
                    if overdue > 0 && matches!(waiting.request, Request::Offer { .. }) =>
                {
                    Response::Overdue { times: overdue }
                }
                Reply::Later(response) => response,
                Reply::Describe | Reply::Digest(_) | Reply::Read(..) => Response::NotYet,
            };
            if matches!(response, Response::Chunk(_)) {
                self.progressed = Some(now);
            }
            self.outbox.push(Output::Respond { ticket: waiting.ticket, response });
        }
    }

    /// Takes another worker's request. Returns the ticket of the [`Output::Respond`] that will follow.
    pub fn requested(&mut self, from: Peer, request: Request, now: Duration) -> u64 {
        let ticket = self.outbox.ticket();
        self.waiting.push(Waiting { ticket, from, request, until: now + LONGEST_WAIT });
        ticket
    }

    fn reply(&mut self, Waiting { from, request, .. }: &Waiting, context: &Context) -> Reply {
        if let Some(reply) = self.joiner.as_ref().and_then(|j| j.reply(from, *request, context)) {
            return reply;
        }
        if let (
            Some(call),
            Request::Offer { .. } | Request::Chunk { .. } | Request::Digests { .. },
        ) = (&mut self.call, request)
        {
            call.awaits_member |= context.view.rank_of(from.incarnation).is_some();
        }
        let call = self.call.as_ref().filter(|call| call.ended.is_none());
        let is_stuck = call.is_some_and(|call| call.is_stuck(context));
        // A caller that is being skipped may take long to reach a round that a joiner could use.
        let is_late =
            self.call.as_ref().is_some_and(|it| it.is_left_behind(context.position.round));
        let away = self.call.as_ref().filter(|call| is_late && !call.is_recent(context.now));
        // A caller that polls is in a call only for moments, but is soon back.
        let polls = |call: &&Call| call.is_recent(context.now) && call.is_stuck(context);
        let call_or_poll = call.or(self.call.as_ref().filter(polls));
        Reply::Now(match *request {
            Request::Offer { wish, .. }
                if context.is_leaving && !self.donor.holds_one_for(&wish, context.now) =>
            {
                self.donor.release(from);
                Response::Leaving
            }
            Request::Offer { .. } if !context.is_caught_up => Response::Unready,
            Request::Offer { .. } if is_late && self.donor.held_bytes() == 0 => {
                self.donor.release(from);
                Response::Unready
            }
            Request::Offer { if_stuck: true, .. } if !is_stuck => Response::Away,
            Request::Offer { wish, .. } => return self.donor.offer(from, wish, call, context),
            Request::Chunk { as_relay: true, .. } => Response::Lacking,
            Request::Chunk { round, .. } | Request::Digests { round, .. }
                if away.is_some_and(|call| call.seen.round < round) =>
            {
                Response::Lacking
            }
            Request::Chunk { id, round, index, .. } => {
                return self.donor.chunk((id, round, index), call_or_poll, context);
            }
            Request::Digests { round, is_census } => {
                return self.donor.digests(round, is_census, call_or_poll, context);
            }
            Request::Progress { id, progress } => {
                let has_moved = self.donor.note_progress(from, id, progress, context.now);
                self.progressed = self.progressed.max(has_moved.then_some(context.now));
                let tell = if has_moved && is_stuck { self.word.next(context) } else { 0..0 };
                Response::Noted { tell }
            }
            Request::Release { id } => {
                self.donor.release_snapshot(from, id);
                Response::Done
            }
            Request::FirstManifest => Response::Lacking,
            Request::Subtree { .. } => Response::Done,
        })
    }

    pub fn answered(
        &mut self,
        (from, request, ticket): (&Peer, Request, u64),
        answer: Result<Response, Unreachable>,
        context: &Context,
    ) {
        if let Some(joiner) = &mut self.joiner {
            joiner.answered(from, request, ticket, answer, context);
        }
    }

    /// The caller is in a call, with its model as of `seen`. It must not be given the next round
    /// until this has returned `None`.
    pub fn next_task(
        &mut self,
        seen: Position,
        has_handed_in: bool,
        context: &Context,
    ) -> Option<Task> {
        let task = self.find_task(seen, has_handed_in, context);
        self.at_task_since = task.as_ref().map(|_| context.now);
        task
    }

    fn find_task(
        &mut self,
        seen: Position,
        has_handed_in: bool,
        context: &Context,
    ) -> Option<Task> {
        let now = context.now;
        let last = self.call.take().filter(|call| call.seen == seen && call.is_recent(now));
        let (since, awaits_member) =
            last.map_or((now, false), |call| (call.since, call.awaits_member));
        let call =
            self.call.insert(Call { seen, has_handed_in, since, awaits_member, ended: None });

        if self.joiner.is_none() {
            return self.donor.next_task(call, context).or_else(|| self.serve(context));
        }
        // Relaying comes first, since others wait for it. It cannot outrun our own writes.
        let task = self.serve(context).or_else(|| {
            let joiner = self.joiner.as_mut()?;
            joiner.next_task().or_else(|| joiner.last_task(now))
        });
        if let Some(Task::Prepare(outline)) = &task {
            self.is_half_loaded |= outline.is_in_place;
        }
        task
    }

    /// The task that the longest waiting request needs, if any does.
    fn serve(&mut self, context: &Context) -> Option<Task> {
        let mut waiting = std::mem::take(&mut self.waiting);
        let task = (0..waiting.len()).find_map(|at| {
            let request @ (Request::Chunk { .. } | Request::Digests { .. }) = waiting[at].request
            else {
                return None;
            };
            match (self.reply(&waiting[at], context), request) {
                (Reply::Describe, _) => Some(self.donor.describe()),
                (Reply::Digest(outline), _) => {
                    let (id, chunks) = (outline.digest(), outline.chunks());
                    Some(Task::Digest { id, chunks, indices: (0..chunks.count()).collect() })
                }
                (Reply::Read(chunks, digest), Request::Chunk { id, index, .. }) => {
                    self.reading = Some((waiting.remove(at).ticket, digest));
                    Some(Task::Read { id, chunks, index })
                }
                _ => None,
            }
        });
        self.waiting = waiting;
        task
    }

    pub fn done(&mut self, outcome: Outcome, now: Duration) {
        self.at_task_since = None;
        let broadcast = self.joiner.as_mut().and_then(|joiner| joiner.broadcast.as_mut());
        match outcome {
            Outcome::Described(outline) => {
                let outline = Arc::new(outline);
                if let (false, Some(broadcast)) = (self.donor.described(&outline), broadcast) {
                    broadcast.described(outline);
                }
            }
            Outcome::Hashed(digest) => broadcast.into_iter().for_each(|b| b.hashed(digest)),
            Outcome::Digested { id, digests } => self.donor.digested(id, digests),
            Outcome::Copied { id, chunks } => self.donor.copied(id, chunks),
            Outcome::Read(Chunk { bytes, digest }) => self.send_read(bytes, digest, now),
            Outcome::Prepared => self.donor.close(),
            Outcome::Written | Outcome::Corrupt => {
                if let Some(joiner) = &mut self.joiner {
                    joiner.written(matches!(outcome, Outcome::Written), now, &mut self.outbox);
                }
            }
            Outcome::Finished => {
                if let Some(download) = self.joiner.take().and_then(|joiner| joiner.download) {
                    self.has_copy |= !matches!(download.manifest.holders, Holders::Founders);
                    download.release(&mut self.outbox);
                }
                (self.is_half_loaded, self.progressed) = (false, Some(now));
            }
            Outcome::Failed(why) => {
                if let Some((ticket, _)) = self.reading.take() {
                    self.outbox.push(Output::Respond { ticket, response: Response::Lacking });
                }
                match (broadcast, &self.call) {
                    (Some(broadcast), _) => broadcast.failed(),
                    (None, Some(call)) => self.donor.failed(why, call.seen.round, now),
                    (None, None) => {}
                }
            }
            Outcome::LoadFailed => self.joiner = None,
        }
    }

    fn send_read(&mut self, bytes: Bytes, own_digest: u64, now: Duration) {
        let Some((ticket, digest)) = self.reading.take() else { return };
        let chunk = Chunk { bytes, digest: digest.unwrap_or(own_digest) };
        self.outbox.push(Output::Respond { ticket, response: Response::Chunk(chunk) });
        self.progressed = Some(now);
        if let Some(joiner) = self.joiner.as_mut().filter(|joiner| joiner.is_complete()) {
            joiner.progressed = now;
        }
    }

    /// The call has ended, so the caller's model may change. A download that has begun to write
    /// starts over, since the caller may since have put its buffers elsewhere.
    pub fn call_ended(&mut self, now: Duration) {
        self.donor.close();
        if let Some(call) = &mut self.call {
            call.ended.get_or_insert(now);
        }
        if let Some(joiner) = &mut self.joiner {
            joiner.download.take_if(|d| d.is_prepared && d.manifest.outline.is_in_place);
        }
    }

    /// Whether the call should go on, rather than end with an error that invites another.
    pub fn is_loading(&self) -> bool {
        let download = self.joiner.as_ref().and_then(|joiner| joiner.download.as_ref());
        self.is_half_loaded || download.is_some_and(|download| download.is_prepared)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decide::bootstrap;
    use crate::decide::tests::candidate;
    use crate::quorum::Quorum;

    /// A member at round 20, whose caller was last in a call `behind` rounds earlier.
    fn response(request: Request, behind: u64, is_blocked: bool) -> Response {
        let [me, joiner] = [("a", 0), ("b", 1)].map(|(name, id)| candidate(name, id, &[]).worker);
        let quorum = Quorum::at_least(1, 1);
        let view = Arc::new(bootstrap(&[me.clone().into()], quorum, 0));
        let at = |round| Position { round, step: round, ..Position::default() };
        let mut context = Context {
            me: &me,
            view: &view,
            position: at(20),
            is_caught_up: true,
            wanted: None,
            has_voted: false,
            is_exchanging: false,
            is_blocked,
            epoch: Some(0),
            is_leaving: false,
            now: Duration::ZERO,
        };
        let mut member = Transfer::default();
        member.next_task(at(20 - behind), false, &context);
        member.requested(joiner, request, context.now);
        context.now += LONGEST_WAIT;
        member.tick(&context);
        let Some(Output::Respond { response, .. }) = member.poll() else { panic!("no response") };
        response
    }

    #[test]
    fn a_member_whose_caller_is_being_skipped_sends_a_joiner_on_to_another() {
        let offer = Request::Offer { wish: Wish::default(), if_stuck: false };
        let gives_up = |behind| matches!(response(offer, behind, false), Response::Unready);
        assert_eq!([0, 2, 3, 16].map(gives_up), [false, false, true, true]);
    }

    /// The only member that committed that round has died, and the ring needs the joiner to go on.
    #[test]
    fn a_blocked_member_does_not_keep_a_joiner_waiting_for_a_round_that_it_cannot_reach() {
        let chunk = Request::Chunk { id: 1, round: 21, index: 0, as_relay: false };
        assert!(matches!(response(chunk, 0, false), Response::Away));
        assert!(matches!(response(chunk, 0, true), Response::Lacking));
    }
}
