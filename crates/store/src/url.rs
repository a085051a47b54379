//! A store's URL, and the addresses behind it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpStream, ToSocketAddrs, UdpSocket};
use std::{fmt, io};

use futures_util::future::select_ok;
use ringsum_secure::SHORTEST_SECRET;
use tokio::net::lookup_host;
use tokio::time::timeout;

use crate::failover::Failure;
use crate::{CALL_TIMEOUT, StoreError};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scheme {
    Embedded,
    Etcd,
    EtcdTls,
}

#[derive(Clone)]
pub(crate) struct Url {
    text: String,
    pub scheme: Scheme,
    /// One or more of `host:port`.
    pub endpoints: Vec<String>,
    /// The secret is too weak for any other address.
    pub is_loopback_only: bool,
}

impl Url {
    pub fn parse(text: &str) -> Result<Self, StoreError> {
        let bad = |reason: &str| {
            StoreError::BadUrl(format!(
                "the coordinator's URL {text:?} {reason}: write ringsum://host:port, \
                 etcd://a:2379,b:2379,c:2379, or etcds://... for etcd with TLS"
            ))
        };
        let (scheme, list) = match text.split_once("://") {
            Some(("ringsum", list)) => (Scheme::Embedded, list),
            Some(("etcd", list)) => (Scheme::Etcd, list),
            Some(("etcds", list)) => (Scheme::EtcdTls, list),
            _ => return Err(bad("has no known scheme")),
        };
        let endpoints: Vec<String> =
            list.trim_end_matches('/').split(',').map(|endpoint| endpoint.trim().into()).collect();
        if !endpoints.iter().all(|endpoint| is_host_and_port(endpoint)) {
            return Err(bad("has an endpoint that is not host:port"));
        }
        if scheme == Scheme::Embedded && endpoints.len() > 1 {
            return Err(bad("names several embedded coordinators, which would not agree"));
        }
        Ok(Self { text: text.to_owned(), scheme, endpoints, is_loopback_only: false })
    }

    /// Refuses an endpoint that the secret is too weak for, before anything is sent to it.
    pub async fn check(&self, endpoint: &str) -> Result<(), Failure> {
        if !self.is_loopback_only {
            return Ok(());
        }
        let addresses = resolve(endpoint).await.map_err(|e| Failure::Passing(e.to_string()))?;
        // Linux takes a dial of 0.0.0.0 for one of 127.0.0.1.
        let is_local = |ip: IpAddr| ip.to_canonical().is_loopback() || ip.is_unspecified();
        if addresses.iter().all(|address| is_local(address.ip())) {
            return Ok(());
        }
        Err(Failure::Denied(format!(
            "it is beyond loopback, which needs a secret of at least {SHORTEST_SECRET} characters: \
             set RINGSUM_SECRET=$(openssl rand -hex 32) for the whole job"
        )))
    }

    pub async fn local_ip(&self) -> Result<IpAddr, StoreError> {
        let routes = self.endpoints.iter().map(|endpoint| Box::pin(source_for(endpoint)));
        let found = timeout(CALL_TIMEOUT, select_ok(routes)).await;
        match found.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok((ip, _)) => Ok(ip),
            Err(error) => Err(StoreError::Unreachable(format!("no route to {self}: {error}"))),
        }
    }
}

/// Whether something takes connections at the URL `theirs`, and is not the store at `ours`. It
/// blocks, and sends nothing.
pub fn is_another_live_store(theirs: &str, ours: &str) -> bool {
    let addresses = |url| {
        let endpoints = Url::parse(url).map_or(Vec::new(), |url| url.endpoints);
        Vec::from_iter(endpoints.iter().filter_map(|it| it.to_socket_addrs().ok()).flatten())
    };
    if theirs == ours {
        return false;
    }
    let (theirs, ours) = (addresses(theirs), addresses(ours));
    !theirs.iter().any(|address| ours.contains(address))
        && theirs.iter().any(|address| TcpStream::connect_timeout(address, CALL_TIMEOUT).is_ok())
}

impl fmt::Display for Url {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

/// An endpoint's addresses, IPv4 first, so that all workers advertise the same family if they can.
pub(crate) async fn resolve(endpoint: &str) -> io::Result<Vec<SocketAddr>> {
    let mut addresses: Vec<SocketAddr> = lookup_host(endpoint).await?.collect();
    addresses.sort_by_key(SocketAddr::is_ipv6);
    Ok(addresses)
}

fn is_host_and_port(endpoint: &str) -> bool {
    let in_name = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
    endpoint.parse::<SocketAddr>().is_ok()
        || endpoint.split_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && host.chars().all(in_name) && port.parse::<u16>().is_ok()
        })
}

async fn source_for(endpoint: &str) -> io::Result<IpAddr> {
    let none = Err(io::ErrorKind::AddrNotAvailable.into());
    resolve(endpoint).await?.into_iter().fold(none, |found, it| found.or_else(|_| route_to(it)))
}

/// The address of ours that packets to this one would come from. Connecting a UDP socket makes the
/// kernel choose a route, and sends nothing.
pub fn route_to(address: SocketAddr) -> io::Result<IpAddr> {
    let any: IpAddr = match address {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = UdpSocket::bind((any, 0))?;
    socket.connect(address)?;
    Ok(socket.local_addr()?.ip())
}
