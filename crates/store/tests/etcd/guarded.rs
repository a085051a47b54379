//! A witnessed key is in doubt whenever etcd may have come back old, and not after lesser faults.

use std::time::Duration;

use ringsum_store::{EtcdAccess, Reading, Store};
use rustix::process::Signal;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::common::{FOREVER, eventually};
use crate::{open, open_plain};

const KEY: &str = "ring";

async fn read(store: &Store) -> Reading {
    eventually(|| async { store.guarded(KEY).read().await }).await.unwrap()
}

pub async fn write(store: &Store, value: &str) {
    let version = read(store).await.version;
    assert!(store.guarded(KEY).swap(version, value.as_bytes()).await.unwrap());
}

/// The value, with a question mark if it is doubtful.
pub async fn shown(store: &Store) -> String {
    let Reading { value, may_be_rolled_back, .. } = read(store).await;
    String::from_utf8(value.unwrap_or_default()).unwrap()
        + if may_be_rolled_back { "?" } else { "" }
}

/// Writes "old", saves a snapshot of it called "backup", and returns its version.
async fn back_up_old_value(etcd: &Cluster, store: &Store) -> u64 {
    write(store, "old").await;
    let version = read(store).await.version;
    etcd.etcdctl("snapshot save backup");
    version
}

#[tokio::test]
async fn a_value_from_a_snapshot_is_doubtful_until_it_is_written_again() {
    let mut etcd = Cluster::with_tls();
    let [cacert, cert, key] = ["ca.crt", "client.crt", "client.key"].map(|name| etcd.file(name));
    let access = EtcdAccess { cacert, cert, key, ..EtcdAccess::default() };
    let store = open(&etcd.url(), &access);
    back_up_old_value(&etcd, &store).await;
    write(&store, "new").await;
    assert_eq!(shown(&store).await, "new");

    etcd.restart_from("backup", &[0, 1, 2]);
    assert!(
        eventually(|| async { store.guarded(KEY).inspect().await })
            .await
            .unwrap()
            .may_be_rolled_back
    );
    assert_eq!(shown(&store).await, "old?");
    assert_eq!(shown(&open(&etcd.url(), &access)).await, "old?");
    write(&store, "newer").await;
    assert_eq!(shown(&store).await, "newer");
}

#[tokio::test]
async fn a_swap_that_is_delayed_until_after_a_restore_leaves_a_doubtful_value() {
    let mut etcd = Cluster::plain();
    let store = open_plain(&etcd.url());
    let version = back_up_old_value(&etcd, &store).await;
    write(&store, "new").await;

    etcd.restart_from("backup", &[0, 1, 2]);
    let rival = open_plain(&etcd.url());
    assert!(rival.guarded(KEY).swap(version, b"rival").await.unwrap());
    assert_eq!(shown(&rival).await, "rival?");
}

#[tokio::test]
async fn a_member_that_slept_through_the_restore_does_not_vouch_for_it() {
    let mut etcd = Cluster::plain();
    let store = open_plain(&etcd.url());
    back_up_old_value(&etcd, &store).await;
    // A follower would find the next write in its socket. A new leader first awaits an answer.
    let sleeper = etcd.leader();
    let [a, b] = [1, 2].map(|next| (sleeper + next) % 3);
    etcd.signal(sleeper, Signal::STOP);
    etcd.wait_for(&[a, b]);
    write(&open_plain(&etcd.url_of(&[a, b])), "new").await;

    etcd.restart_from("backup", &[a, b]);
    etcd.signal(sleeper, Signal::CONT);
    assert_eq!(shown(&open_plain(&etcd.url_of(&[a, b, a, sleeper]))).await, "old?");
}

#[tokio::test]
async fn a_value_that_is_put_back_by_hand_is_doubtful() {
    let etcd = Cluster::plain();
    let store = open_plain(&etcd.url());
    write(&store, "old").await;
    let version = read(&store).await.version;
    let printed = etcd.etcdctl("get --print-value-only /ringsum/ring");
    write(&store, "new").await;

    etcd.put_by_hand("/ringsum/ring", printed.strip_suffix(b"\n").unwrap());
    assert!(!store.guarded(KEY).swap(version, b"rival").await.unwrap());
    assert_eq!(shown(&store).await, "old?");

    // In time the key has again been written as often as it had then.
    for writes in 0..4 {
        etcd.etcdctl("del /ringsum/ring");
        (0..=writes)
            .for_each(|_| etcd.put_by_hand("/ringsum/ring", printed.strip_suffix(b"\n").unwrap()));
        assert_eq!(shown(&store).await, "old?");
    }
}

#[tokio::test]
async fn a_key_that_was_missing_is_never_missing_in_the_same_way_again() {
    let etcd = Cluster::plain();
    let store = open_plain(&etcd.url());
    let missing = read(&store).await;
    write(&store, "later").await;
    etcd.etcdctl("del /ringsum/ring");
    assert!(!store.guarded(KEY).swap(missing.version, b"delayed").await.unwrap());
}

#[tokio::test]
async fn neither_elections_nor_restarts_of_one_member_at_a_time_cast_doubt() {
    let mut etcd = Cluster::plain();
    let store = open_plain(&etcd.url());
    write(&store, "value").await;
    let leader = etcd.leader();
    etcd.signal(leader, Signal::STOP);
    assert_eq!(shown(&store).await, "value");
    etcd.signal(leader, Signal::CONT);

    for member in 0..3 {
        etcd.kill(member);
        assert_eq!(shown(&store).await, "value");
        etcd.restart(member);
        etcd.wait_for(&[member]);
        // Each read begins with another member.
        for _ in 0..3 {
            assert_eq!(shown(&store).await, "value");
        }
    }
}

/// The cluster's URL, where the first member's metrics come well after the others'.
async fn url_with_a_slow_member(etcd: &Cluster) -> String {
    let endpoint = etcd.url_of(&[0]).replace("etcd://", "");
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("{},{}", etcd.url_of(&[1, 2]), proxy.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = proxy.accept().await {
            let Ok(mut member) = TcpStream::connect(&endpoint).await else { continue };
            tokio::spawn(async move {
                let mut start = [0];
                if client.peek(&mut start).await.is_ok() && start == *b"G" {
                    sleep(Duration::from_millis(300)).await;
                }
                _ = copy_bidirectional(&mut client, &mut member).await;
            });
        }
    });
    url
}

#[tokio::test]
async fn a_member_that_answers_last_is_a_witness_of_a_new_key() {
    let mut etcd = Cluster::plain();
    let store = open_plain(&url_with_a_slow_member(&etcd).await);
    write(&store, "value").await;
    etcd.kill(1);
    etcd.wait_for(&[0, 2]);
    assert_eq!(shown(&store).await, "value");
}

#[tokio::test]
async fn a_member_that_answers_last_is_a_witness_again_after_its_restart() {
    let mut etcd = Cluster::plain();
    let store = open_plain(&url_with_a_slow_member(&etcd).await);
    write(&store, "value").await;
    let version = read(&store).await.version;
    etcd.kill(0);
    etcd.restart(0);
    etcd.wait_for(&[0]);
    let until_amended = async {
        while read(&store).await.version == version {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(FOREVER, until_amended).await.expect("it was never met");

    etcd.kill(1);
    etcd.wait_for(&[0, 2]);
    assert_eq!(shown(&store).await, "value");
}

#[tokio::test]
async fn a_value_is_doubtful_for_as_long_as_etcd_serves_no_metrics() {
    let etcd = Cluster::plain();
    let endpoint = etcd.url_of(&[0]).replace("etcd://", "");
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    // With fewer endpoints than members, a client would go to the members themselves.
    let endpoints = [proxy.local_addr().unwrap(); 3].map(|address| address.to_string());
    let grpc_only = open_plain(&format!("etcd://{}", endpoints.join(",")));
    tokio::spawn(async move {
        while let Ok((mut client, _)) = proxy.accept().await {
            let mut member = TcpStream::connect(&endpoint).await.unwrap();
            tokio::spawn(async move {
                let mut start = [0];
                if client.peek(&mut start).await.is_ok() && start != *b"G" {
                    _ = copy_bidirectional(&mut client, &mut member).await;
                }
            });
        }
    });

    let direct = open_plain(&etcd.url_of(&[1]));
    write(&direct, "first").await;
    write(&grpc_only, "second").await;
    assert_eq!(shown(&grpc_only).await, "second?");
    assert_eq!(shown(&direct).await, "second");

    let version = read(&grpc_only).await.version;
    write(&grpc_only, "second").await;
    assert_eq!(read(&grpc_only).await.version, version, "it was written again, to no purpose");
}

/// So it is if the member that has restarted came back with an old disk, and outvoted this one.
#[tokio::test]
async fn a_member_that_does_not_show_the_value_does_not_vouch_for_it() {
    let mut etcd = Cluster::plain();
    let endpoint = etcd.url_of(&[0]).replace("etcd://", "");
    let metrics_only = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("{},{}", etcd.url_of(&[1, 2]), metrics_only.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = metrics_only.accept().await {
            let (mut member, mut start) = (TcpStream::connect(&endpoint).await.unwrap(), [0]);
            if client.peek(&mut start).await.is_ok() && start == *b"G" {
                tokio::spawn(async move { copy_bidirectional(&mut client, &mut member).await });
            }
        }
    });
    write(&open_plain(&etcd.url()), "first").await;
    etcd.kill(1);
    // A start that is a whole number of seconds later could pass for a drift of the clock.
    sleep(Duration::from_millis(2100)).await;
    etcd.restart(1);
    etcd.wait_for(&[0, 1, 2]);
    assert_eq!(shown(&open_plain(&url)).await, "first?");
}

#[tokio::test]
async fn a_challenge_stands_until_an_owner_reads_and_ends_no_doubt() {
    let mut etcd = Cluster::with_tls();
    let [cacert, cert, key] = ["ca.crt", "client.crt", "client.key"].map(|name| etcd.file(name));
    let store = open(&etcd.url(), &EtcdAccess { cacert, cert, key, ..EtcdAccess::default() });
    let guarded = store.guarded(KEY);
    let challenge = async || eventually(|| guarded.challenge()).await.unwrap();
    back_up_old_value(&etcd, &store).await;

    let (_, first) = challenge().await;
    eventually(|| guarded.read_as_owner(|_| false)).await.unwrap();
    let (seen, standing) = challenge().await;
    assert_eq!(standing, first);
    eventually(|| guarded.read_as_owner(|_| true)).await.unwrap();
    assert!(!eventually(|| guarded.swap(seen.version, b"rival")).await.unwrap());
    assert_ne!(challenge().await.1, first);

    etcd.restart_from("backup", &[0, 1, 2]);
    challenge().await;
    assert_eq!(shown(&store).await, "old?");
}
