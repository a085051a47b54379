//! TCP connections on which a lost packet costs milliseconds.
//!
//! Linux's defaults suit the internet. It waits at least 200 ms to resend the last packet of a
//! burst, and a second to resend a SYN. A step ends with thousands of such last packets.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use linux_raw_sys::net::TCP_RTO_MIN_US;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// The first that the kernel takes. It refuses less than two of its ticks, of 1 to 10 ms each.
/// TCP adds the measured round trip, so a long path is no worse off.
const LEAST_RETRANSMISSION_TIMEOUTS_US: [libc::c_int; 2] = [5_000, 20_000];
const LINUX_RETRANSMISSION_TIMEOUT_US: libc::c_int = 200_000;
const FIRST_HEDGE_AFTER: Duration = Duration::from_millis(50);
const LAST_HEDGE_AFTER: Duration = Duration::from_millis(400);

/// Races later attempts against the first, which is kept in case the path is only slow.
pub async fn connect(source: Option<IpAddr>, address: SocketAddr) -> io::Result<TcpStream> {
    let attempt = || async {
        let socket = crate::new_socket(address)?;
        if let Some(source) = source {
            // Otherwise each connection would keep a port from all others until it is forgotten.
            set_option(socket.as_raw_fd(), libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1);
            socket.bind(SocketAddr::new(source, 0))?;
        }
        socket.connect(address).await
    };
    let hedges = async {
        let mut wait = FIRST_HEDGE_AFTER;
        sleep(wait).await;
        loop {
            wait = LAST_HEDGE_AFTER.min(2 * wait);
            if let Ok(outcome) = timeout(wait, attempt()).await {
                return outcome;
            }
        }
    };
    let socket = tokio::select! {
        biased;
        first = attempt() => first,
        later = hedges => later,
    }?;
    tune(&socket)?;
    Ok(socket)
}

pub fn tune(socket: &TcpStream) -> io::Result<()> {
    resend_soon(socket.as_raw_fd(), true);
    socket.set_nodelay(true)
}

/// Sets the least retransmission timeout: ours, or else Linux's. Before Linux 6.15 it can be set only
/// for a whole host, which `ringsum doctor` asks for.
pub fn resend_soon(socket: RawFd, is_soon: bool) {
    let set_least_timeout =
        |&micros| set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US as libc::c_int, micros);
    _ = match is_soon {
        true => LEAST_RETRANSMISSION_TIMEOUTS_US.iter().any(set_least_timeout),
        false => set_least_timeout(&LINUX_RETRANSMISSION_TIMEOUT_US),
    };
}

/// Returns whether the kernel took it.
fn set_option(socket: RawFd, level: libc::c_int, option: libc::c_int, value: libc::c_int) -> bool {
    let len = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the kernel only reads `len` bytes at `value`.
    unsafe { libc::setsockopt(socket, level, option, (&raw const value).cast(), len) == 0 }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    /// A listener whose backlog is full drops SYNs. The clock is paused, so the kernel's own second
    /// attempt, a real second later, cannot come to the rescue.
    #[tokio::test(start_paused = true)]
    async fn a_lost_syn_is_sent_again_before_the_kernel_would() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(0).unwrap();
        let address = listener.local_addr().unwrap();
        let _fills_the_backlog = std::net::TcpStream::connect(address).unwrap();

        let make_room = async {
            sleep(FIRST_HEDGE_AFTER / 2).await;
            listener.accept().await.unwrap()
        };
        let dial = timeout(Duration::from_secs(10), connect(None, address));
        tokio::join!(dial, make_room).0.expect("no second SYN was sent").unwrap();
    }
}
