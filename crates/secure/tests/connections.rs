//! Who gets a connection and who does not, on a network with enemies on it.

mod common;

use std::net::SocketAddr;
use std::time::Duration;

use common::{Echo, STARVED, limit_descriptors, round_trip, secret};
use ringsum_secure::{BindError, ConnectError, Listener, Secret, connect, read_value, write_value};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::timeout;

const LOOPBACK: &str = "127.0.0.1:0";
const APPLICATION_DATA: u8 = 23;

/// Relays one connection, lets `alter` at each of the client's TLS records, and returns them all.
async fn wiretap(
    target: SocketAddr,
    mut alter: impl FnMut(&mut Vec<u8>) + Send + 'static,
) -> (SocketAddr, JoinHandle<Vec<Vec<u8>>>) {
    let listener = TcpListener::bind(LOOPBACK).await.unwrap();
    let address = listener.local_addr().unwrap();
    let relay = tokio::spawn(async move {
        let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
        let (mut from_server, mut to_server) =
            TcpStream::connect(target).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_client).await });
        let mut records = Vec::new();
        let mut header = [0; 5];
        while from_client.read_exact(&mut header).await.is_ok() {
            let mut record = header.to_vec();
            record.resize(5 + usize::from(u16::from_be_bytes([header[3], header[4]])), 0);
            from_client.read_exact(&mut record[5..]).await.unwrap();
            alter(&mut record);
            to_server.write_all(&record).await.ok();
            records.push(record);
        }
        records
    });
    (address, relay)
}

/// Everything that a real peer sent on one connection.
async fn overhear(echo: &Echo) -> Vec<Vec<u8>> {
    let (address, records) = wiretap(echo.address, |_| {}).await;
    round_trip(address).await;
    records.await.unwrap()
}

async fn send_and_wait_for_hang_up(address: SocketAddr, bytes: &[u8]) {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(bytes).await.ok();
    let mut answer = Vec::new();
    timeout(STARVED, socket.read_to_end(&mut answer)).await.expect("it never hung up").ok();
}

#[tokio::test]
async fn connect_reports_a_wrong_or_missing_secret() {
    let echo = Echo::start();
    for other in [Some("another"), None] {
        let outcome = connect(echo.address, &Secret::new(other)).await;
        assert!(matches!(outcome, Err(ConnectError::WrongSecret)), "{outcome:?}");
    }
    assert_eq!(echo.accepted(), 0);
}

#[tokio::test]
async fn connect_reports_that_nobody_listens() {
    let not_listening = TcpSocket::new_v4().unwrap();
    not_listening.bind(LOOPBACK.parse().unwrap()).unwrap();
    let outcome = connect(not_listening.local_addr().unwrap(), &secret()).await;
    assert!(matches!(outcome, Err(ConnectError::Refused)), "{outcome:?}");
}

#[tokio::test]
async fn only_loopback_may_listen_without_a_secret() {
    for none in [None, Some(""), Some("open sesame")].map(Secret::new) {
        let outcome = Listener::bind("0.0.0.0:0".parse().unwrap(), &none);
        assert!(matches!(outcome, Err(BindError::WeakSecret(_))));
        let mut listener = Listener::bind(LOOPBACK.parse().unwrap(), &none).unwrap();
        let (client, _) = tokio::join!(connect(listener.local_address(), &none), listener.accept());
        assert!(ringsum_secure::socket_of(&client.unwrap()).nodelay().unwrap());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thousand_peers_that_dial_at_once_are_all_accepted_even_if_accept_is_cancelled() {
    limit_descriptors(None);
    let mut listener = Listener::bind(LOOPBACK.parse().unwrap(), &secret()).unwrap();
    let address = listener.local_address();
    let dial = |number: usize| async move {
        let mut stream = connect(address, &secret()).await.unwrap();
        write_value(&mut stream, &number).await.unwrap();
    };
    let peers: JoinSet<()> = (0..1000).map(dial).collect();
    let mut numbers = Vec::new();
    let accept_all = async {
        while numbers.len() < 1000 {
            if let Ok(mut stream) = timeout(Duration::from_millis(1), listener.accept()).await {
                numbers.push(read_value::<usize>(&mut stream, 10).await.unwrap());
            }
        }
    };
    timeout(3 * STARVED, async { tokio::join!(peers.join_all(), accept_all) }).await.unwrap();
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(0..1000));
}

#[tokio::test]
async fn a_peer_that_is_taken_for_an_idler_again_and_again_gets_in() {
    let echo = Echo::start();
    let door = tokio::net::TcpListener::bind(LOOPBACK).await.unwrap();
    let (address, behind) = (door.local_addr().unwrap(), echo.address);
    tokio::spawn(async move {
        for calls in 0.. {
            let (mut caller, _) = door.accept().await.unwrap();
            tokio::spawn(async move {
                if calls < 20 {
                    return tokio::time::sleep(Duration::from_millis(20)).await;
                }
                let mut listener = TcpStream::connect(behind).await.unwrap();
                _ = tokio::io::copy_bidirectional(&mut caller, &mut listener).await;
            });
        }
    });
    connect(address, &secret()).await.unwrap();
}

#[tokio::test]
async fn garbage_and_huge_lengths_get_a_hang_up() {
    let echo = Echo::start();
    let noise: Vec<u8> =
        (0..100_000_u32).map(|i| (i.wrapping_mul(2_654_435_761) >> 13) as u8).collect();
    let huge_record = b"\x16\x03\x01\xff\xff";
    let huge_hello = b"\x16\x03\x01\x00\x04\x01\xff\xff\xff";
    for bytes in [&noise[..], b"GET / HTTP/1.1\r\n\r\n", huge_record, huge_hello] {
        send_and_wait_for_hang_up(echo.address, bytes).await;
    }
    assert_eq!(echo.accepted(), 0);
    echo.serves_only_a_real_peer().await;
}

#[tokio::test]
async fn an_overheard_connection_shows_nothing_and_cannot_be_replayed() {
    let echo = Echo::start();
    let bytes = overhear(&echo).await.concat();
    assert!(!bytes.windows(8).any(|window| window == b"gradient"));
    send_and_wait_for_hang_up(echo.address, &bytes).await;
    assert_eq!(echo.accepted(), 1);
}

#[tokio::test]
async fn a_flipped_or_repeated_record_is_never_delivered() {
    let flip: fn(&mut Vec<u8>) = |record| record[500] ^= 1;
    let repeat: fn(&mut Vec<u8>) = |record| record.extend_from_within(..);
    for (tamper, intact_copies) in [(flip, 0), (repeat, 1)] {
        let mut listener = Listener::bind(LOOPBACK.parse().unwrap(), &secret()).unwrap();
        let (address, _) = wiretap(listener.local_address(), move |record| {
            if record[0] == APPLICATION_DATA && record.len() > 1000 {
                tamper(record);
            }
        })
        .await;
        let secret = secret();
        let (client, mut server) = tokio::join!(connect(address, &secret), listener.accept());
        let mut client = client.unwrap();
        write_value(&mut client, &"x".repeat(1000)).await.unwrap();
        let mut delivered = 0;
        while timeout(STARVED, read_value::<String>(&mut server, 2000)).await.unwrap().is_ok() {
            delivered += 1;
        }
        assert!(delivered <= intact_copies);
    }
}

#[tokio::test]
async fn thousands_of_stalled_handshakes_do_not_starve_a_real_peer() {
    limit_descriptors(None);
    let echo = Echo::start();
    let hello = overhear(&echo).await.swap_remove(0);
    // Idlers, those who stop halfway through a hello, and those who replay a whole one.
    for (bytes, count) in [(&[][..], 3000), (&hello[..40], 3000), (&hello[..], 1500)] {
        let mut stalled = Vec::new();
        for _ in 0..count {
            let mut socket = TcpStream::connect(echo.address).await.unwrap();
            socket.write_all(bytes).await.ok();
            stalled.push(socket);
        }
        echo.serves_only_a_real_peer().await;
    }
}
