//! Measures a worker's own link, by filling it both ways for a moment.
//!
//! All its other traffic counts along with the probe's, so a link that is busy does not look slow.
//! Partners are of the worker's own rack where it has any, so a slow uplink does not either.

use std::future::ready;
use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use ringsum_protocol::{Peer, View};
use ringsum_secure::{Stream, socket_of};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tokio_util::io::{InspectReader, InspectWriter};

use super::Node;
use crate::net::{Purpose, share_lost};
use crate::rpc::{Request, Response, shuffled};

/// Together they have room to spare, even if one is slow and all are busy.
const PARTNERS: usize = 3;
/// Several links may be slow at once.
const COMPARED: usize = 2;
/// For buffers to fill, and TCP to find its pace.
const WARM_UP: Duration = Duration::from_millis(200);
/// The better of two counts, so that one stall convicts nobody.
const WINDOW: Duration = Duration::from_millis(350);
const TICK: Duration = Duration::from_millis(10);
/// A flood hardly feels lost packets, but a step waits for the unluckiest. With a fifth lost, a flood
/// kept half its rate and a step a sixth.
const COST_OF_LOSS: f64 = 10.0;
/// No part of a probe may take longer, handshakes over a choked link included.
const LIMIT: Duration = Duration::from_secs(6);

impl Node {
    /// Bits a second, in the slower direction. `None` if there is no telling.
    pub(super) async fn probe(&self) -> Option<f64> {
        let view = self.state.lock().worker.consensus().view().clone();
        let partners = self.partners(&view).into_iter().take(PARTNERS + 1);
        let dials = partners.map(|partner| self.rpc.identity.dial(partner, Purpose::Flood));
        // One is dialled in reserve, so that a lost packet or a paused partner holds nothing up.
        let opened = FuturesUnordered::from_iter(dials).filter_map(|dial| ready(dial.ok()));
        let mut streams: Vec<Stream> = opened.take(PARTNERS).collect().await;
        let floods = streams.iter_mut().map(|stream| async move {
            stream.write_u8(0).await?;
            self.flood(stream).await
        });
        let measure = async {
            // In ticks, or a starved thread would count the filling of buffers as throughput.
            for _ in 0..WARM_UP.div_duration_f32(TICK) as u32 {
                sleep(TICK).await;
            }
            Some(self.throughput().await?.max(self.throughput().await?))
        };
        let rate = tokio::select! {
            _ = join_all(floods) => None,
            rate = measure => rate,
        }?;
        // What all the connections have lost, our own link has.
        let lost = streams.iter().map(|it| share_lost(socket_of(it).as_fd())).reduce(f64::min)?;
        Some(rate / (1.0 + COST_OF_LOSS * lost))
    }

    /// The best that probes of some other members nearby come to.
    pub(super) async fn usual_rate(&self) -> Option<f64> {
        let view = self.state.lock().worker.consensus().view().clone();
        let asked = self.partners(&view).into_iter().take(COMPARED).map(|other| async move {
            match timeout(LIMIT, self.rpc.call(other, &Request::Probe)).await {
                Ok(Ok(Response::Rate(rate))) => Some(rate),
                _ => None,
            }
        });
        let mut rates = FuturesUnordered::from_iter(asked).filter_map(ready);
        let first = rates.next().await?;
        // One that takes much longer is behind a slow link itself.
        Some(timeout(WINDOW, rates.next()).await.ok().flatten().map_or(first, |it| it.max(first)))
    }

    /// A partner's end. It waits for the first byte, so as not to drown the other handshakes.
    pub(super) async fn join_flood(&self, mut stream: Stream) {
        let answer = async {
            stream.read_u8().await?;
            self.flood(&mut stream).await
        };
        _ = timeout(LIMIT, answer).await;
    }

    /// Counts what passes through a connection that is not one of the ring's.
    pub(super) fn as_background(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> impl AsyncRead + AsyncWrite + Unpin {
        let received =
            |bytes: &[u8]| _ = self.bytes_received.fetch_add(bytes.len() as u64, Relaxed);
        let sent =
            |bytes: &[u8]| _ = self.background_bytes_sent.fetch_add(bytes.len() as u64, Relaxed);
        InspectWriter::new(InspectReader::new(stream, received), sent)
    }

    /// Fills a connection with zeros both ways, until either end hangs up.
    async fn flood(&self, stream: &mut Stream) -> io::Result<u64> {
        // Hanging up then throws away what the kernel still holds.
        _ = SockRef::from(socket_of(stream)).set_linger(Some(Duration::ZERO));
        let (mut reader, mut writer) = tokio::io::split(self.as_background(stream));
        let (mut zeros, mut sink) = (tokio::io::repeat(0), tokio::io::sink());
        tokio::select! {
            ended = tokio::io::copy(&mut zeros, &mut writer) => ended,
            ended = tokio::io::copy(&mut reader, &mut sink) => ended,
        }
    }

    /// Healthy members on other machines, in a random order but those of our rack first.
    fn partners<'a>(&self, view: &'a View) -> Vec<&'a Peer> {
        let me = self.me();
        let slow = Vec::from_iter(view.members.iter().filter(|s| s.slow).map(|s| &s.worker));
        let mut others = shuffled(view, me);
        others.retain(|other| other.address.ip() != me.address.ip() && !slow.contains(other));
        others.sort_by_key(|other| other.rack != me.rack);
        others
    }

    /// `None` if this thread was kept from running for so long that the fault may be its own.
    async fn throughput(&self) -> Option<f64> {
        let sent = || self.bytes_sent.load(Relaxed) + self.background_bytes_sent.load(Relaxed);
        let counts = || [sent(), self.all_bytes_received()];
        let (before, began, mut ticks) = (counts(), Instant::now(), 0);
        while began.elapsed() < WINDOW {
            sleep(TICK).await;
            ticks += 1;
        }
        let (after, elapsed) = (counts(), began.elapsed());
        let bytes = (after[0] - before[0]).min(after[1] - before[1]);
        (TICK * ticks >= elapsed / 2).then(|| 8.0 * bytes as f64 / elapsed.as_secs_f64())
    }
}
