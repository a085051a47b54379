//! The dialling end of a connection.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};

use tokio::io::AsyncReadExt;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

use crate::listener::STRANGER_GRACE;
use crate::{Secret, Stream, WELCOME};

/// A crowded listener hangs up on its slowest handshakes. While either end is short of processor
/// time, it may take ours for one of them again and again.
const REDIALS_WHEN_SLOW: usize = 32;
/// After a hang-up that came too soon for that.
const REDIALS: usize = 4;

/// Why [`connect`] failed.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// The host is up, and no process listens on that port.
    #[error("nobody listens there")]
    Refused,
    /// The listener holds another secret, or only one of the two ends has any.
    #[error(
        "it holds a different secret: give every process of the job the same RINGSUM_SECRET. \
         Without one, only the processes of one user, with one home folder, can meet"
    )]
    WrongSecret,
    /// Anything else, which may well pass.
    #[error(transparent)]
    Other(io::Error),
}

/// Opens a connection, and returns once each end has accepted the other. It has no timeout.
pub async fn connect(address: SocketAddr, secret: &Secret) -> Result<Stream, ConnectError> {
    connect_from(None, address, secret).await
}

/// As [`connect`], but by the card that has the address `source`, if that can lead there.
pub async fn connect_from(
    source: Option<IpAddr>,
    address: SocketAddr,
    secret: &Secret,
) -> Result<Stream, ConnectError> {
    let kind = |ip: IpAddr| (ip.is_ipv4(), ip.is_loopback());
    let source = source.filter(|&source| kind(source) == kind(address.ip()));
    let mut redials = 0;
    let outcome = loop {
        let began = Instant::now();
        let outcome = dial(source, address, secret).await;
        let most = if began.elapsed() < STRANGER_GRACE { REDIALS } else { REDIALS_WHEN_SLOW };
        if redials >= most || !outcome.as_ref().is_err_and(hung_up) {
            break outcome;
        }
        redials += 1;
    };
    outcome.map_err(|error| match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => ConnectError::WrongSecret,
        _ if error.kind() == ErrorKind::ConnectionRefused => ConnectError::Refused,
        _ => ConnectError::Other(error),
    })
}

async fn dial(source: Option<IpAddr>, address: SocketAddr, secret: &Secret) -> io::Result<Stream> {
    let socket = crate::tcp::connect(source, address).await?;
    let connector = TlsConnector::from(secret.0.client.clone());
    let name = secret.name_for(crate::random());
    let mut stream = connector.connect(name.into(), crate::buffered(socket)).await?;
    if stream.read_u8().await? != WELCOME {
        return Err(io::Error::new(ErrorKind::InvalidData, "the listener speaks another protocol"));
    }
    Ok(crate::widened(stream.into()))
}

fn hung_up(error: &io::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
}
