//! Reads the kernel's own account of a connection. It sends nothing, and costs a step one system
//! call.

use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use linux_raw_sys::net::tcp_info;
use parking_lot::Mutex;

/// Every path carries this much in a packet.
const SMALL_PACKET_BYTES: u64 = 1200;
const RESENT_IN_VAIN: u8 = 3;
/// Losses are averaged over about so many readings.
const LOSS_READINGS: f32 = 8.0;
/// One lost ping stays under this.
const LOSSY_SHARE: f32 = 0.07;

#[derive(Clone, Copy, Default)]
pub struct Reading {
    /// Those that the peer has acknowledged.
    pub bytes: u64,
    /// How long bytes were outstanding, less the time for which the peer was too slow to read them.
    pub busy_us: u64,
    /// Roughly, and less those that were resent needlessly.
    lost_bytes: u64,
}

impl Reading {
    /// Of two connections that were busy at the same time.
    pub fn beside(self, other: Self) -> Self {
        Self {
            bytes: self.bytes + other.bytes,
            busy_us: self.busy_us.max(other.busy_us),
            lost_bytes: self.lost_bytes + other.lost_bytes,
        }
    }

    /// It takes several packets.
    pub fn is_lossy(self) -> bool {
        self.lost_bytes as f32 > LOSSY_SHARE * self.bytes as f32
            && self.lost_bytes > 3 * SMALL_PACKET_BYTES
    }
}

/// A connection's packets so far. The counts wrap.
#[derive(Clone, Copy, Default)]
struct Packets {
    sent: u32,
    delivered: u32,
    /// It falls again when the peer reports that a packet was resent needlessly.
    lost: u32,
}

#[derive(Default)]
struct Losses {
    last: Packets,
    recent_share: f32,
}

impl Losses {
    /// A time in which nothing arrived was a cut, which either end may have caused.
    fn record(&mut self, now: Packets) {
        let last = std::mem::replace(&mut self.last, now);
        let (sent, lost) = (now.sent.wrapping_sub(last.sent), now.lost.wrapping_sub(last.lost));
        if sent > 0 && now.delivered != last.delivered {
            self.recent_share +=
                (lost as i32 as f32 / sent as f32 - self.recent_share) / LOSS_READINGS;
        }
    }
}

#[derive(Default)]
pub struct Meter {
    socket: Mutex<Option<(RawFd, Reading)>>,
    /// As `has_lost_packets` last saw.
    resent: AtomicU32,
    losses: Mutex<Losses>,
}

/// The meter reads the socket for as long as this lives.
pub struct Attached<'a>(&'a Meter);

impl Meter {
    pub fn attach<'a>(&'a self, socket: BorrowedFd<'a>) -> Attached<'a> {
        *self.socket.lock() = Some((socket.as_raw_fd(), Reading::default()));
        Attached(self)
    }

    /// What has been sent since the last call.
    pub fn take(&self) -> Option<Reading> {
        self.sent_since(std::mem::replace)
    }

    /// What [`take`](Self::take) would give.
    pub fn peek(&self) -> Option<Reading> {
        self.sent_since(|last, _| *last)
    }

    fn sent_since(&self, before: fn(&mut Reading, Reading) -> Reading) -> Option<Reading> {
        let mut attached = self.socket.lock();
        let (socket, last) = attached.as_mut()?;
        let info = read(*socket)?;
        let busy_us = info.tcpi_busy_time.saturating_sub(info.tcpi_rwnd_limited);
        let lost_bytes = u64::from(packets_lost(&info)) * u64::from(info.tcpi_snd_mss);
        let now = Reading { bytes: info.tcpi_bytes_acked, busy_us, lost_bytes };
        let before = before(last, now);
        Some(Reading {
            bytes: now.bytes.saturating_sub(before.bytes),
            busy_us: now.busy_us.saturating_sub(before.busy_us),
            lost_bytes: now.lost_bytes.saturating_sub(before.lost_bytes),
        })
    }

    pub fn awaits_ack(&self) -> bool {
        self.socket.lock().and_then(|(socket, _)| read(socket)).is_some_and(|i| i.tcpi_unacked > 0)
    }

    /// Whether a packet had been resent by the last call, and the peer has still not reported it as
    /// a duplicate.
    pub fn has_lost_packets(&self) -> bool {
        let info = self.socket.lock().and_then(|(socket, _)| read(socket));
        info.is_some_and(|i| self.resent.swap(i.tcpi_total_retrans, Relaxed) > i.tcpi_dsack_dups)
    }

    pub fn read_losses(&self) {
        let Some(info) = self.socket.lock().and_then(|(socket, _)| read(socket)) else { return };
        let (sent, delivered) = (info.tcpi_data_segs_out, info.tcpi_delivered);
        let lost = info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups);
        self.losses.lock().record(Packets { sent, delivered, lost });
    }

    /// As of the last few calls of [`read_losses`](Self::read_losses).
    pub fn is_lossy(&self) -> bool {
        self.losses.lock().recent_share > LOSSY_SHARE
    }

    /// Our MTU, if a full packet has been lost time after time while smaller ones have passed.
    pub fn black_hole(&self) -> Option<u32> {
        let info = self.socket.lock().and_then(|(socket, _)| read(socket))?;
        let lost_bytes =
            (info.tcpi_bytes_sent - info.tcpi_bytes_retrans).saturating_sub(info.tcpi_bytes_acked);
        // A path that has ever carried a full packet has some other fault.
        let has_carried_little =
            info.tcpi_bytes_acked < u64::from(info.tcpi_delivered) * SMALL_PACKET_BYTES;
        (info.tcpi_retransmits >= RESENT_IN_VAIN
            && lost_bytes > SMALL_PACKET_BYTES
            && has_carried_little)
            .then_some(info.tcpi_pmtu)
    }

    pub fn resend_soon(&self) {
        self.socket.lock().inspect(|(socket, _)| ringsum_secure::resend_soon(*socket, true));
    }

    /// The longest round trip that TCP expects. Only acknowledgements move it, so a partition does
    /// not.
    pub fn longest_round_trip(&self) -> Duration {
        let info = self.socket.lock().and_then(|(socket, _)| read(socket));
        let micros = info.map_or(0, |i| u64::from(i.tcpi_rtt) + 4 * u64::from(i.tcpi_rttvar));
        Duration::from_micros(micros)
    }
}

impl Drop for Attached<'_> {
    fn drop(&mut self) {
        *self.0.socket.lock() = None;
    }
}

/// Of all the packets with data that a connection has sent.
pub fn share_lost(socket: BorrowedFd) -> f64 {
    let share = |i: tcp_info| f64::from(packets_lost(&i)) / f64::from(i.tcpi_data_segs_out.max(1));
    read(socket.as_raw_fd()).map_or(0.0, share)
}

/// A queue that grows at once makes TCP resend packets that were only waiting, as the peer then reports.
fn packets_lost(info: &tcp_info) -> u32 {
    info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups)
}

fn read(socket: RawFd) -> Option<tcp_info> {
    let mut len = size_of::<tcp_info>() as libc::socklen_t;
    // SAFETY: the structure is plain integers, and the kernel writes at most `len` bytes of it.
    let (code, info) = unsafe {
        let mut info: tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut len), info)
    };
    (code == 0).then_some(info)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reading has so many more packets sent, and lost.
    fn is_lossy_after(readings: &[(u32, u32)]) -> bool {
        let mut losses = Losses::default();
        for (more_sent, more_lost) in readings {
            let (sent, lost) = (losses.last.sent + more_sent, losses.last.lost + more_lost);
            losses.record(Packets { sent, delivered: sent - lost, lost });
        }
        losses.recent_share > LOSSY_SHARE
    }

    #[test]
    fn a_connection_is_lossy_only_while_it_keeps_losing_some_of_its_packets() {
        assert!(is_lossy_after(&[(10, 2); 4]));
        assert!(!is_lossy_after(&[[(10, 2); 8], [(10, 0); 8]].concat()));
        assert!(!is_lossy_after(&[(2, 1)]), "one lost ping");
        assert!(!is_lossy_after(&[(1, 1); 8]), "a cut");
    }
}
