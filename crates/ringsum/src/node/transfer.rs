//! Drives state transfer on the network's threads: its requests, its responses and its time.
//! `ring/snapshot.rs` does the part that needs the caller.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ringsum_protocol::transfer::{
    Context, LONGEST_WAIT, Manifest, Notice, Output, Progress, Request, Response, TICK, Transfer,
    Unreachable,
};
use ringsum_protocol::{Attempt, Incarnation, Peer, Summary, View};
use ringsum_secure::{Stream, read_value, socket_of, write_value};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::io::InspectReader;

use super::{Node, State};
use crate::encoding::encode;
use crate::error::Error;
use crate::log::Level;
use crate::net::{DialError, Purpose};
use crate::status::TransferStatus;

const REQUEST_LIMIT_BYTES: usize = 1 << 10;
/// A manifest holds the codec's state, which grows with the root of the model's size.
const RESPONSE_LIMIT_BYTES: usize = 1 << 30;
const CHUNK_LIMIT_BYTES: usize = 2 << 20;
/// A server hangs up on a connection that has been idle for twice this long.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// It also gives up a response after this long, which bounds the memory that a frozen joiner pins.
const LONGEST_RESPONSE: Duration = Duration::from_secs(300);
/// `TC_PRIO_BULK`: where a host's queue has bands, a step's chunks pass ours.
const BULK_PRIORITY: u32 = 2;

pub struct TransferDriver {
    pub machine: Transfer,
    responders: HashMap<u64, oneshot::Sender<Response>>,
    idle_connections: HashMap<Incarnation, Vec<(Stream, Instant)>>,
    /// The codec's state before each commit that the caller has yet to see, while a joiner may ask.
    earlier_codecs: BTreeMap<u64, Bytes>,
    /// Wakes the task that keeps time.
    is_needed: Arc<Notify>,
}

impl TransferDriver {
    pub fn new(machine: Transfer) -> Self {
        let (responders, idle_connections, earlier_codecs, is_needed) = Default::default();
        Self { machine, responders, idle_connections, earlier_codecs, is_needed }
    }

    pub fn free_memory(&mut self) {
        self.machine.drop_snapshots();
        self.idle_connections.clear();
    }
}

impl State {
    /// The machine, and what it needs to know of the rest of this worker.
    pub fn transfer_in_context<'a>(
        &'a mut self,
        node: &'a Node,
    ) -> (&'a mut Transfer, Context<'a>) {
        let has_handed_in = self.submission.as_ref().is_some_and(|s| s.finished.is_some());
        let context = Context {
            me: node.me(),
            view: self.worker.view(),
            position: self.worker.position(),
            is_caught_up: self.is_caught_up(),
            wanted: self.catch_up.snapshot_wanted(&self.worker),
            has_voted: self.ready.is_some() && !self.worker.is_stopped(),
            is_exchanging: has_handed_in && self.run.is_some(),
            is_blocked: self.worker.blocked().is_some(),
            now: node.now(),
        };
        (&mut self.transfer.machine, context)
    }
}

impl Node {
    /// Must come before the codec moves on.
    pub(super) fn note_commit_for_transfer(
        &self,
        state: &mut State,
        attempt: Attempt,
        view: &Arc<View>,
        summary: Option<&Summary>,
    ) {
        let TransferDriver { machine, earlier_codecs, .. } = &mut state.transfer;
        if !machine.is_copy_due() {
            self.slice_memory.clear();
        }
        earlier_codecs.retain(|&round, _| round >= state.seen.round);
        if !machine.is_idle() {
            let codec = self.workspace.read().save_state(attempt.step);
            earlier_codecs.insert(attempt.round, codec.into());
        }
        if let Some(summary) = summary {
            machine.committed(summary.snapshots, attempt.round + 1, view, self.now());
        }
    }

    /// The codec's state that goes with the caller's model.
    pub fn codec_as_seen(&self, state: &State) -> Option<Bytes> {
        match state.seen == state.worker.position() {
            true => Some(self.workspace.read().save_state(state.seen.step).into()),
            false => state.transfer.earlier_codecs.get(&state.seen.round).cloned(),
        }
    }

    pub fn advance_transfer(&self, state: &mut State) {
        if state.transfer.machine.is_idle() && !state.catch_up.needs_snapshot() {
            return;
        }
        let (machine, context) = state.transfer_in_context(self);
        machine.tick(&context);
        if let Some(at) = machine.progressed().filter(|_| context.wanted.is_some()) {
            state.worker.note_loading(at);
        }
        while let Some(output) = state.transfer.machine.poll() {
            match output {
                Output::Ask { to, request, ticket } => self.spawn(|node| async move {
                    let answer = node.ask_for_state(&to, &request).await;
                    node.with_transfer(|state| {
                        let (machine, context) = state.transfer_in_context(&node);
                        machine.answered((&to, request, ticket), answer, &context);
                    });
                }),
                Output::Respond { ticket, response } => {
                    if let Some(responder) = state.transfer.responders.remove(&ticket) {
                        _ = responder.send(response);
                    }
                }
                Output::Reserve { bytes } => {
                    self.slice_memory.expect(bytes);
                    self.spawn(|node| async move {
                        _ = spawn_blocking(move || node.slice_memory.fill()).await
                    });
                }
                Output::Notice(notice) => self.log_notice(notice),
                Output::FirstModelLost => {
                    let line = "the first model has died with its holders, so the job is bootstrapped anew";
                    self.say(Level::Warning, line.to_owned());
                    self.fail(state, Error::JobGone);
                }
            }
        }
        if !state.transfer.machine.is_idle() {
            state.transfer.is_needed.notify_one();
        }
    }

    /// As [`Node::update`], for an event that concerns only the transfer, and may need the caller.
    fn with_transfer(&self, change: impl FnOnce(&mut State)) {
        let state = &mut *self.state.lock();
        change(state);
        self.advance_transfer(state);
        self.news.notify_all();
    }

    pub(super) async fn time_transfer(&self) {
        let is_needed = self.state.lock().transfer.is_needed.clone();
        loop {
            let is_idle = {
                let state = &mut *self.state.lock();
                self.advance_transfer(state);
                let connections = &mut state.transfer.idle_connections;
                connections.retain(|_, kept| {
                    kept.retain(|(_, since)| since.elapsed() < KEPT_FOR);
                    !kept.is_empty()
                });
                connections.is_empty() && state.transfer.machine.is_idle()
            };
            if is_idle { is_needed.notified().await } else { sleep(TICK).await }
        }
    }

    async fn ask_for_state(&self, to: &Peer, request: &Request) -> Result<Response, Unreachable> {
        let kept =
            self.state.lock().transfer.idle_connections.get_mut(&to.incarnation).and_then(Vec::pop);
        if let Some((stream, _)) = kept {
            match self.exchange(to, stream, request).await {
                Ok(response) => return Ok(response),
                Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                    return Err(Unreachable::Silent);
                }
                // It may only have hung up, and a new connection tells whether it has died.
                Err(_) => {}
            }
        }
        match self.rpc.identity.dial(to, Purpose::Transfer).await {
            Ok(stream) => self.exchange(to, stream, request).await.map_err(|_| Unreachable::Silent),
            Err(DialError::Gone) => Err(Unreachable::Gone),
            Err(_) => Err(Unreachable::Silent),
        }
    }

    /// Takes as long as the response does, provided that its bytes keep coming.
    async fn exchange(
        &self,
        to: &Peer,
        mut stream: Stream,
        request: &Request,
    ) -> io::Result<Response> {
        let has_moved = AtomicBool::new(false);
        let response = {
            let note = |bytes: &[u8]| _ = has_moved.fetch_or(!bytes.is_empty(), Relaxed);
            let mut line = InspectReader::new(self.as_background(&mut stream), note);
            let mut exchange = pin!(async {
                write_value(&mut line, request).await?;
                read_response(&mut line).await
            });
            loop {
                match timeout(self.config.dial_timeout() + LONGEST_WAIT, &mut exchange).await {
                    Ok(response) => break response?,
                    Err(_) if has_moved.swap(false, Relaxed) => {}
                    Err(_) => return Err(io::ErrorKind::TimedOut.into()),
                }
            }
        };
        let connections = &mut self.state.lock().transfer.idle_connections;
        connections.entry(to.incarnation).or_default().push((stream, Instant::now()));
        Ok(response)
    }

    /// Ends when the other worker has gone.
    pub(super) async fn serve_state(&self, from: Peer, stream: Stream) -> Option<()> {
        // This only tunes, so a refusal is no error.
        _ = SockRef::from(socket_of(&stream)).set_priority(BULK_PRIORITY);
        let mut line = self.as_background(stream);
        loop {
            let request = read_value(&mut line, REQUEST_LIMIT_BYTES);
            let response = match timeout(2 * KEPT_FOR, request).await.ok()?.ok()? {
                Request::Offer { wish, .. } if !self.config.shares_model => {
                    self.offer_codec(wish.not_before).unwrap_or(Response::Unready)
                }
                request => {
                    let (responder, response) = oneshot::channel();
                    self.with_transfer(|State { transfer, .. }| {
                        let ticket = transfer.machine.requested(from.clone(), request, self.now());
                        transfer.responders.insert(ticket, responder);
                    });
                    response.await.ok()?
                }
            };
            timeout(LONGEST_RESPONSE, write_response(&mut line, response)).await.ok()?.ok()?;
        }
    }

    /// In a job that shares no model, a newcomer needs only this, and our caller plays no part.
    fn offer_codec(&self, not_before: u64) -> Option<Response> {
        let state = self.state.lock();
        let (position, ring) = (state.worker.position(), state.worker.view().ring);
        if !state.is_caught_up() || position.round < not_before {
            return None;
        }
        let codec = self.workspace.try_read()?.save_state(position.step);
        drop(state);
        Some(Response::Offer {
            manifest: Manifest::of_codec(position, codec.into()),
            ring,
            relay: None,
        })
    }

    pub(super) fn transfers(&self, state: &State) -> Vec<TransferStatus> {
        let status = |(worker, Progress { done_bytes, total_bytes }): (&Peer, _)| TransferStatus {
            worker: worker.name.clone(),
            done_bytes,
            total_bytes,
        };
        state.transfer.machine.downloads(self.me()).map(status).collect()
    }

    fn log_notice(&self, notice: Notice) {
        let (level, line) = match notice {
            Notice::Progress { step, progress: Progress { done_bytes, total_bytes } } => {
                let [done, total] = [done_bytes, total_bytes].map(|bytes| bytes as f64 / 1e6);
                (
                    Level::Info,
                    format!("fetching the model of step {step}: {done:.0} of {total:.0} MB"),
                )
            }
            Notice::Corrupt { source } => (
                Level::Warning,
                format!(
                    "a part of the model from {source} does not match its digest, and is fetched \
                     from another; suspect that machine's memory, or this one's"
                ),
            ),
            Notice::StartingOver { members_differ: false } => (
                Level::Warning,
                "a part of the model is no longer to be had, so a later copy is fetched".to_owned(),
            ),
            Notice::StartingOver { members_differ: true } => (
                Level::Warning,
                "the members' states have different headers, so one member must copy all of its \
                 own; keep what differs between workers out of the shared state"
                    .to_owned(),
            ),
            Notice::AwaitingHolder { name } => {
                (Level::Warning, format!("waiting for {name}, which may hold the first model"))
            }
        };
        self.say(level, line);
    }
}

/// A chunk's bytes follow its response as they are, so that neither end copies them.
async fn write_response(
    line: &mut (impl AsyncWrite + Unpin),
    mut response: Response,
) -> io::Result<()> {
    let Response::Chunk(chunk) = &mut response else { return write_value(line, &response).await };
    let bytes = std::mem::take(&mut chunk.bytes);
    let head = encode(&response);
    let lengths = [head.len(), bytes.len()].map(|len| (len as u32).to_le_bytes());
    line.write_all(&[&lengths[0][..], &head, &lengths[1]].concat()).await?;
    line.write_all(&bytes).await?;
    line.flush().await
}

async fn read_response(line: &mut (impl AsyncRead + Unpin)) -> io::Result<Response> {
    let mut response = read_value(line, RESPONSE_LIMIT_BYTES).await?;
    if let Response::Chunk(chunk) = &mut response {
        let len = line.read_u32_le().await? as usize;
        if len > CHUNK_LIMIT_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let (mut bytes, mut rest) = (Vec::with_capacity(len), line.take(len as u64));
        while bytes.len() < len {
            if rest.read_buf(&mut bytes).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        chunk.bytes = bytes.into();
    }
    Ok(response)
}
