//! Connections that only holders of a job's secret can open, read or alter.
//!
//! Both ends derive one key pair from the secret, and accept no other in a TLS 1.3 handshake. There
//! are no certificates, so there is nothing to issue, and nothing that depends on a clock.

mod connect;
mod fork;
mod listener;
mod own;
mod secret;
mod tcp;
mod tls;
mod value;

use std::io;
use std::net::SocketAddr;

use tokio::io::BufReader;
use tokio::net::{TcpSocket, TcpStream};

pub use connect::{ConnectError, connect, connect_from};
pub use fork::{between_forks, close_on_fork};
pub use listener::{BindError, Listener};

pub use secret::{SHORTEST_SECRET, SIGNATURE_LEN, Secret, random, tag};
pub use tcp::resend_soon;
pub use value::{read_value, write_value};

/// An authenticated, encrypted connection with `TCP_NODELAY` set. See also [`socket_of`].
pub type Stream = tokio_rustls::TlsStream<BufReader<TcpStream>>;

/// The largest chunk of float32, with its header and the records' own bytes. It is taken as needed.
const SEND_BYTES: usize = 272 << 10;
/// The same for a compressed chunk. Every connection takes it, so it is no larger.
const RECEIVE_BYTES: usize = 68 << 10;

pub fn socket_of(stream: &Stream) -> &TcpStream {
    stream.get_ref().0.get_ref()
}

/// Lets a whole chunk leave in one system call. With rustls's own 64 KiB, the largest took two.
fn widened(mut stream: Stream) -> Stream {
    match &mut stream {
        Stream::Client(it) => it.get_mut().1.set_buffer_limit(Some(SEND_BYTES)),
        Stream::Server(it) => it.get_mut().1.set_buffer_limit(Some(SEND_BYTES)),
    }
    stream
}

fn new_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let new = if address.is_ipv4() { TcpSocket::new_v4 } else { TcpSocket::new_v6 };
    between_forks(|| new().inspect(close_on_fork))
}

/// rustls reads 4 KiB at a time, which must not each be a system call.
fn buffered(socket: TcpStream) -> BufReader<TcpStream> {
    BufReader::with_capacity(RECEIVE_BYTES, socket)
}

/// The listener's first byte. In TLS 1.3 a client finishes before the server has checked it, so
/// only this tells the client that its connection was accepted.
const WELCOME: u8 = b'R';
