//! The embedded coordinator, through real sockets.

mod common;

use std::net::SocketAddr;
use std::sync::Arc;

use common::{FOREVER, Race, assert_denied, check_reads_and_writes, eventually, put, secret};
use ringsum_secure::Secret;
use ringsum_store::{Coordinator, Store, StoreError};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::timeout;

const ANY_PORT: &str = "127.0.0.1:0";

fn start(address: SocketAddr) -> (SocketAddr, JoinHandle<()>) {
    let coordinator = Coordinator::bind(address, &secret()).unwrap();
    (coordinator.local_address(), tokio::spawn(coordinator.serve()))
}

fn start_anywhere() -> SocketAddr {
    start(ANY_PORT.parse().unwrap()).0
}

fn open(address: SocketAddr) -> Store {
    Store::open(&format!("ringsum://{address}"), &secret()).unwrap()
}

#[tokio::test]
async fn reads_and_writes_behave_as_documented() {
    let url = format!("ringsum://localhost:{}", start_anywhere().port());
    check_reads_and_writes(&Store::open(&url, &secret()).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racing_swaps_are_told_the_truth() {
    let race = Race::start(&format!("ringsum://{}", start_anywhere()));
    race.wait_for_progress().await;
    race.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_store_serves_a_thousand_calls_at_once() {
    let store = Arc::new(open(start_anywhere()));
    let write = |key: u32| {
        let store = store.clone();
        async move { put(&store, &key.to_string(), &key.to_le_bytes()).await.unwrap() }
    };
    (0..1000).map(write).collect::<JoinSet<()>>().join_all().await;
    for key in 0..1000_u32 {
        assert_eq!(store.read(&key.to_string()).await.unwrap().value.unwrap(), key.to_le_bytes());
    }
}

#[tokio::test]
async fn a_wrong_secret_is_denied() {
    let url = format!("ringsum://{}", start_anywhere());
    let store = Store::open(&url, &Secret::new(Some("another"))).unwrap();
    assert_denied(store.read("ring").await, "RINGSUM_SECRET");
}

#[tokio::test]
async fn a_restarted_coordinator_is_empty_and_honours_no_earlier_read() {
    let (address, coordinator) = start(ANY_PORT.parse().unwrap());
    let store = open(address);
    let missing = store.read("ring").await.unwrap();
    put(&store, "ring", b"1").await.unwrap();
    let written = store.read("ring").await.unwrap();

    coordinator.abort();
    coordinator.await.unwrap_err();
    assert!(matches!(store.read("ring").await, Err(StoreError::Unreachable(_))));
    start(address);

    assert_eq!(eventually(|| store.read("ring")).await.unwrap().value, None);
    assert!(!store.swap("ring", missing.version, b"2").await.unwrap());
    put(&store, "ring", b"1").await.unwrap();
    assert!(!store.swap("ring", written.version, b"2").await.unwrap());
}

#[tokio::test]
async fn a_call_to_a_silent_coordinator_ends() {
    let silent = TcpListener::bind(ANY_PORT).await.unwrap();
    let outcome = timeout(FOREVER, open(silent.local_addr().unwrap()).read("ring")).await.unwrap();
    assert!(matches!(outcome, Err(StoreError::Unreachable(_))));
}

#[tokio::test]
async fn an_idle_store_closes_its_socket() {
    let (target, proxy) = (start_anywhere(), TcpListener::bind(ANY_PORT).await.unwrap());
    let store = open(proxy.local_addr().unwrap());
    let until_the_client_closes = async {
        let (mut requests, mut to_client) = proxy.accept().await.unwrap().0.into_split();
        let (mut answers, mut to_server) = TcpStream::connect(target).await.unwrap().into_split();
        tokio::select! {
            _ = copy(&mut requests, &mut to_server) => {}
            _ = copy(&mut answers, &mut to_client) => panic!("the coordinator had to close it"),
        }
    };
    tokio::join!(store.read("ring"), until_the_client_closes).0.unwrap();
}

#[tokio::test]
async fn a_swap_whose_answer_is_lost_is_not_reported_as_lost() {
    let (target, proxy) = (start_anywhere(), TcpListener::bind(ANY_PORT).await.unwrap());
    let store = open(proxy.local_addr().unwrap());
    let lose_next_answer = Arc::new(Notify::new());
    let signal = lose_next_answer.clone();
    tokio::spawn(async move {
        let mut client = proxy.accept().await.unwrap().0;
        let mut server = TcpStream::connect(target).await.unwrap();
        tokio::select! {
            biased;
            () = signal.notified() => {}
            _ = copy_bidirectional(&mut client, &mut server) => unreachable!(),
        }
        let mut request = [0; 1000];
        let len = client.read(&mut request).await.unwrap();
        server.write_all(&request[..len]).await.unwrap();
        server.read_u8().await.unwrap();
        drop(client);
        let mut client = proxy.accept().await.unwrap().0;
        let mut server = TcpStream::connect(target).await.unwrap();
        copy_bidirectional(&mut client, &mut server).await
    });
    let missing = store.read("ring").await.unwrap();
    lose_next_answer.notify_one();
    assert!(store.swap("ring", missing.version, b"1").await.unwrap());
}

#[test]
fn a_url_that_makes_no_sense_is_refused_with_examples() {
    let bad =
        ["", "a:1", "http://a:1", "ringsum://a", "ringsum://a:1,b:2", "etcd://a:1,", "etcd://a:x"];
    for url in bad {
        let error = Store::open(url, &secret()).err();
        assert!(matches!(error, Some(StoreError::BadUrl(why)) if why.contains("write ringsum://")));
    }
    for url in ["ringsum://[::1]:7400", "ringsum://a.b-c:1/", "etcd://a:2379, 10.0.0.2:2379"] {
        assert!(Store::open(url, &secret()).is_ok(), "{url}");
    }
}

/// Runs a coordinator on `folder` for one look and, if given, one write. A doubt shows as `?`.
async fn one_life(folder: &std::path::Path, then_write: Option<&str>) -> String {
    let coordinator = Coordinator::bind(ANY_PORT.parse().unwrap(), &secret()).unwrap();
    life_of(coordinator.keep_in(folder).unwrap(), then_write).await
}

async fn life_of(coordinator: Coordinator, then_write: Option<&str>) -> String {
    let store = open(coordinator.local_address());
    let serving = tokio::spawn(coordinator.serve());
    let found = store.guarded("ring").read().await.unwrap();
    if let Some(value) = then_write {
        assert!(store.guarded("ring").swap(found.version, value.as_bytes()).await.unwrap());
    }
    serving.abort();
    serving.await.unwrap_err();
    assert!(store.read("ring").await.is_err());
    let doubt = if found.may_be_rolled_back { "?" } else { "" };
    String::from_utf8(found.value.unwrap_or_default()).unwrap() + doubt
}

#[tokio::test]
async fn a_coordinator_vouches_for_its_own_disk_and_doubts_a_backup() {
    let folder = tempfile::tempdir().unwrap();
    let [table, backup] = ["table.redb", "backup"].map(|name| folder.path().join(name));
    assert_eq!(one_life(folder.path(), Some("old")).await, "");
    std::fs::copy(&table, &backup).unwrap();
    assert_eq!(one_life(folder.path(), Some("new")).await, "old");
    assert_eq!(one_life(folder.path(), None).await, "new");

    std::fs::copy(&backup, &table).unwrap();
    assert_eq!(one_life(folder.path(), None).await, "old?");
    assert_eq!(one_life(folder.path(), Some("newer")).await, "old?");
    assert_eq!(one_life(folder.path(), None).await, "newer");
}

#[tokio::test]
async fn two_coordinators_cannot_share_a_disk() {
    let folder = tempfile::tempdir().unwrap();
    let bind = || Coordinator::bind(ANY_PORT.parse().unwrap(), &secret()).unwrap();
    let _first = bind().keep_in(folder.path()).unwrap();
    assert!(bind().keep_in(folder.path()).is_err());
}

#[tokio::test]
async fn a_disk_is_doubted_once_its_coordinator_has_served_without_it() {
    // Below the ports that the kernel hands out. Another test's coordinator with the same port and
    // secret would break this one's seals, on any address.
    let bind = |address| Coordinator::bind(address, &secret()).unwrap();
    let mut addresses =
        (7500..8000).map(|port| std::net::SocketAddr::from(([127, 0, 77, 1], port)));
    let address = addresses.find(|it| std::net::TcpListener::bind(it).is_ok()).unwrap();
    for has_another_disk in [false, true] {
        let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let on = |folder: &tempfile::TempDir| bind(address).keep_in(folder.path()).unwrap();
        life_of(on(&own), Some("old")).await;
        assert_eq!(life_of(on(&own), None).await, "old");
        life_of(if has_another_disk { on(&other) } else { bind(address) }, Some("new")).await;
        assert_eq!(life_of(on(&own), None).await, "old?");
    }
}
