//! One connection between neighbours: a queue of frames to send, and the task that carries them.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use parking_lot::Mutex;
use ringsum_protocol::{Fault, Frame, Incarnation, Message, Pool};
use ringsum_secure::Stream;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use super::frame::{self, Incoming, RECORD_BYTES};
use super::meter::Meter;
use super::tail_probe::TailProbe;

/// The kernel holds no more than this unsent. It keeps a link busy while we wait for a core, and is
/// all that a vote or a failed attempt's leftovers can hold up.
const UNSENT_BYTES: u32 = 1 << 20;
/// The most that is handed to TLS at once.
const BATCH_BYTES: usize = 64 << 10;
/// What TLS 1.3 adds to each record.
const RECORD_OVERHEAD_BYTES: usize = 22;
/// The highest priority that needs no privilege. Given to a socket that sends no chunks, it lets
/// acknowledgements and votes pass the host's own queued data.
const URGENT: u32 = 6;

/// Chunks that have come together are handed over together, up to so many, or [`BATCH_BYTES`].
const BATCH_CHUNKS: usize = 64;
/// A link that has read this much lets the others, and the heartbeats, have its thread.
const TURN_BYTES: usize = 512 << 10;
/// A link that sends this much so quickly, and never catches up, is held back by its one thread
/// rather than by the wire. That is 3 Gbit/s, for longer than one tensor's burst.
const STRAIN_BYTES: usize = 48 << 20;
const STRAIN_WITHIN: Duration = Duration::from_millis(128);

/// Whoever a link reports to.
pub trait Listen: Send + Sync + 'static {
    /// Something to hold while working for it, which tells it if the work panics.
    fn alarm(&self) -> impl Send + '_;
    fn pool(&self) -> &Arc<Pool>;
    fn on_message(&self, from: Incarnation, message: Message);
    fn on_chunks(&self, from: Incarnation, frames: impl Iterator<Item = Frame>);
    fn on_sent(&self, bytes: usize);
    fn on_end(&self, link: &Arc<Link>, fault: Fault);
}

enum Outgoing {
    Control(Vec<u8>),
    Chunk(Frame),
}

#[derive(Default)]
struct Queue {
    /// Goes first.
    control: VecDeque<Vec<u8>>,
    chunks: VecDeque<Frame>,
    /// Nothing more will be queued.
    closing: bool,
}

pub struct Link {
    pub peer: Incarnation,
    queue: Mutex<Queue>,
    wake: Notify,
    pub(super) meter: Meter,
    open: AtomicBool,
    /// In this ring. Of two links to one peer, the second only acknowledges them.
    pub(super) carries_chunks: AtomicBool,
    /// When anything last arrived or, before that, when the link was dialled or opened.
    heard: Mutex<Instant>,
    /// When we last began to write.
    spoke: Mutex<Instant>,
    /// Set by all traffic but pings, and cleared by whoever watches the link.
    pub(super) used: AtomicBool,
    /// Set when a second connection would send more, and cleared by whoever opens one.
    pub(super) is_strained: AtomicBool,
}

impl Link {
    pub(super) fn new(peer: Incarnation) -> Self {
        Self {
            peer,
            queue: Mutex::default(),
            wake: Notify::new(),
            meter: Meter::default(),
            open: AtomicBool::new(false),
            carries_chunks: AtomicBool::new(false),
            heard: Mutex::new(Instant::now()),
            spoke: Mutex::new(Instant::now()),
            used: AtomicBool::new(true),
            is_strained: AtomicBool::new(false),
        }
    }

    pub(super) fn is_open(&self) -> bool {
        self.open.load(Relaxed)
    }

    pub(super) fn silent_for(&self) -> Duration {
        self.heard.lock().elapsed()
    }

    pub(super) fn idle_for(&self) -> Duration {
        self.spoke.lock().elapsed()
    }

    pub(super) fn send_control(&self, bytes: Vec<u8>) {
        self.queue.lock().control.push_back(bytes);
        self.wake.notify_one();
    }

    pub(super) fn ping(&self) {
        self.send_control(frame::ping());
    }

    pub(super) fn send_chunk(&self, frame: Frame) {
        self.carries_chunks.store(true, Relaxed);
        self.queue.lock().chunks.push_back(frame);
        self.wake.notify_one();
    }

    pub(super) fn queued_chunks(&self) -> usize {
        self.queue.lock().chunks.len()
    }

    /// Forgets the chunks of an attempt that has failed.
    pub(super) fn drop_chunks(&self) {
        self.queue.lock().chunks.clear();
    }

    /// Sends what is queued, and then tells the peer that no more will come.
    pub(super) fn close(&self) {
        self.queue.lock().closing = true;
        self.wake.notify_one();
    }

    /// Carries frames both ways until the connection ends.
    pub(super) async fn carry(
        &self,
        stream: Stream,
        tail_probe: &TailProbe,
        listener: &impl Listen,
    ) {
        *self.heard.lock() = Instant::now();
        self.open.store(true, Relaxed);
        // SAFETY: the halves of the stream keep the socket open until this function ends.
        let socket =
            unsafe { BorrowedFd::borrow_raw(ringsum_secure::socket_of(&stream).as_raw_fd()) };
        let (mut reader, mut writer) = tokio::io::split(stream);
        // Before the timeout has had time to sink: see `Links::adapt_to_losses`.
        ringsum_secure::resend_soon(socket.as_raw_fd(), false);
        let _metered = self.meter.attach(socket);
        if tail_probe.is_enabled() {
            self.meter.resend_soon();
        }
        let socket = SockRef::from(&socket);
        // This only tunes, as does the priority, so a refusal is no error.
        _ = socket.set_tcp_notsent_lowat(UNSENT_BYTES);
        tokio::select! {
            _ = self.read_all(&mut reader, listener) => {}
            _ = self.write_all(&mut writer, &socket, listener) => {}
        }
    }

    async fn read_all(
        &self,
        mut reader: impl AsyncRead + Unpin,
        listener: &impl Listen,
    ) -> io::Result<()> {
        let hear = || *self.heard.lock() = Instant::now();
        let (mut chunks, mut bytes, mut turn_bytes) = (Vec::new(), 0, 0);
        loop {
            let mut reading = pin!(frame::read(&mut reader, listener.pool(), hear));
            let has_room = chunks.len() < BATCH_CHUNKS && bytes < BATCH_BYTES;
            let at_hand =
                (has_room && bytes > 0).then(|| reading.as_mut().now_or_never()).flatten();
            if bytes > 0 && !matches!(at_hand, Some(Ok(Incoming::Chunk(_)))) {
                listener.on_chunks(self.peer, chunks.drain(..));
                turn_bytes += std::mem::take(&mut bytes);
            }
            if turn_bytes >= TURN_BYTES {
                turn_bytes = 0;
                tokio::task::yield_now().await;
            }
            let incoming = match at_hand {
                Some(incoming) => incoming?,
                None => reading.await?,
            };
            hear();
            match incoming {
                Incoming::Ping => continue,
                Incoming::Message(message) => listener.on_message(self.peer, message),
                Incoming::Chunk(frame) => {
                    bytes += frame.wire().len();
                    chunks.push(frame);
                }
            }
            self.used.store(true, Relaxed);
        }
    }

    async fn write_all(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        socket: &SockRef<'_>,
        listener: &impl Listen,
    ) -> io::Result<()> {
        let (mut batch, mut priority) = (Vec::new(), None);
        let (mut busy_since, mut busy_bytes) = (Instant::now(), 0);
        loop {
            let closing = self.take_batch(&mut batch);
            if batch.is_empty() {
                if closing {
                    writer.shutdown().await?;
                    // The reader goes on until the peer hangs up, which shows that it has read all.
                    return std::future::pending().await;
                }
                self.wake.notified().await;
                (busy_since, busy_bytes) = (Instant::now(), 0);
                continue;
            }
            *self.spoke.lock() = Instant::now();
            let wanted = if self.carries_chunks.load(Relaxed) { 0 } else { URGENT };
            if priority.replace(wanted) != Some(wanted) {
                _ = socket.set_priority(wanted);
            }
            let mut slices = Vec::from_iter(batch.iter().map(|outgoing| match outgoing {
                Outgoing::Control(bytes) => IoSlice::new(bytes),
                Outgoing::Chunk(frame) => IoSlice::new(frame.wire()),
            }));
            let mut rest = &mut slices[..];
            while !rest.is_empty() {
                let written = writer.write_vectored(rest).await?;
                listener.on_sent(written + written.div_ceil(RECORD_BYTES) * RECORD_OVERHEAD_BYTES);
                IoSlice::advance_slices(&mut rest, written);
                busy_bytes += written;
            }
            writer.flush().await?;
            batch.clear();
            if busy_bytes >= STRAIN_BYTES {
                self.is_strained.store(busy_since.elapsed() < STRAIN_WITHIN, Relaxed);
                (busy_since, busy_bytes) = (Instant::now(), 0);
            }
        }
    }

    /// Returns whether the link is closing.
    fn take_batch(&self, batch: &mut Vec<Outgoing>) -> bool {
        let mut queue = self.queue.lock();
        batch.extend(queue.control.drain(..).map(Outgoing::Control));
        let mut taken = 0;
        while taken < BATCH_BYTES
            && let Some(frame) = queue.chunks.pop_front()
        {
            taken += frame.wire().len();
            batch.push(Outgoing::Chunk(frame));
        }
        queue.closing
    }
}
