//! Stands in front of a worker, holds the job's secret, and alters messages as they pass.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use fastrand::Rng;
use ringsum_protocol::Peer;
use ringsum_secure::{Listener, Stream, connect, socket_of};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf, split};
use tokio::task::{JoinHandle, JoinSet};

use crate::{RUNTIME, SECRET};

/// A chunk's header has this much beyond its kind and length.
const LABEL_BYTES: usize = 24;
const FIRST_CHUNK_KIND: u8 = 4;
const LINK: u8 = 0;

type Reader = ReadHalf<Stream>;
type Writer = WriteHalf<Stream>;

#[derive(Clone, Copy, PartialEq)]
enum Channel {
    Greeting,
    Request,
    Response,
    Frame,
}

/// Alters a few messages of a job, as a seed decides.
pub struct Meddler {
    seed: u64,
    /// How many of each kind have passed.
    passed: Mutex<HashMap<u8, u32>>,
}

impl Meddler {
    pub fn new(seed: u64) -> Self {
        Self { seed, passed: Mutex::default() }
    }

    fn meddle(&self, channel: Channel, message: &mut Vec<u8>) {
        // The first byte of a message says what it is.
        let kind = 16 * channel as u8 + message[0] % 16;
        let nth = *self.passed.lock().unwrap().entry(kind).and_modify(|n| *n += 1).or_insert(1);
        let mut rng = Rng::with_seed(self.seed ^ (u64::from(nth) << 8 | u64::from(kind)));
        // A kind that passes once must not be drowned by one that passes a thousand times.
        if rng.u32(..6 * nth) > 0 {
            return;
        }
        // Most of what is parsed lies near the start.
        let within = [8, 32, 256, usize::MAX][rng.usize(..4)];
        let at = rng.usize(..message.len().min(within));
        match rng.u8(..4) {
            0 => message[at] = rng.u8(..),
            1 => message[at] = message[at].wrapping_add_signed(rng.i8(-2..=2)),
            2 => message[at] ^= 1 << rng.u8(..8),
            // Makes an integer huge, and leaves what follows it in place.
            _ => drop(message.splice(at..at, vec![0xff; rng.usize(1..10)])),
        }
    }
}

pub struct Proxy {
    pub address: SocketAddr,
    /// Where the worker must listen.
    pub target: SocketAddr,
    task: JoinHandle<()>,
}

impl Proxy {
    pub fn start(meddler: Arc<Meddler>) -> Self {
        let _inside = RUNTIME.enter();
        let mut listener = Listener::bind(([127, 0, 0, 2], 0).into(), &SECRET).unwrap();
        let address = listener.local_address();
        let target = SocketAddr::from(([127, 0, 0, 3], address.port()));
        let task = tokio::spawn(async move {
            let mut relays = JoinSet::new();
            loop {
                relays.spawn(relay(listener.accept().await, target, meddler.clone()));
            }
        });
        Self { address, target, task }
    }

    /// Without this, a worker that has gone would look silent, and be waited for.
    pub fn stop(&self) {
        self.task.abort();
    }
}

async fn relay(caller: Stream, target: SocketAddr, meddler: Arc<Meddler>) -> io::Result<()> {
    let worker = connect(target, &SECRET).await.map_err(io::Error::other)?;
    socket_of(&caller).set_zero_linger()?;
    socket_of(&worker).set_zero_linger()?;
    let ((mut from_caller, mut to_caller), (mut from_worker, mut to_worker)) =
        (split(caller), split(worker));

    let greeting = pass(Channel::Greeting, &mut from_caller, &mut to_worker, &meddler).await?;
    pass(Channel::Greeting, &mut from_worker, &mut to_caller, &meddler).await?;
    let (_version, _job, rest): (&str, &str, &[u8]) = postcard::from_bytes(&greeting).unwrap();
    let (there, back) = match postcard::from_bytes::<(Peer, u8)>(rest).unwrap() {
        (_, LINK) => (Channel::Frame, Channel::Frame),
        _ => (Channel::Request, Channel::Response),
    };
    tokio::select! {
        ended = pass_all(there, from_caller, to_worker, &meddler) => ended,
        ended = pass_all(back, from_worker, to_caller, &meddler) => ended,
    }
}

async fn pass_all(
    channel: Channel,
    mut from: Reader,
    mut to: Writer,
    meddler: &Meddler,
) -> io::Result<()> {
    loop {
        pass(channel, &mut from, &mut to, meddler).await?;
    }
}

/// Passes one message on, with a length that suits what it has become. Returns it as it came.
async fn pass(
    channel: Channel,
    from: &mut Reader,
    to: &mut Writer,
    meddler: &Meddler,
) -> io::Result<Vec<u8>> {
    let is_frame = channel == Channel::Frame;
    let label_bytes = |kind: &[u8]| match kind {
        [FIRST_CHUNK_KIND..=u8::MAX] => LABEL_BYTES,
        _ => 0,
    };
    let mut message = if is_frame { vec![from.read_u8().await?] } else { Vec::new() };
    let len = from.read_u32_le().await? as usize + label_bytes(&message);
    if len == 0 && !is_frame || from.take(len as u64).read_to_end(&mut message).await? < len {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }

    let mut altered = message.clone();
    meddler.meddle(channel, &mut altered);
    let (kind, body) = altered.split_at(is_frame.into());
    let len = body.len().saturating_sub(label_bytes(kind)) as u32;
    to.write_all(&[kind, &len.to_le_bytes(), body].concat()).await?;
    to.flush().await?;
    Ok(message)
}
