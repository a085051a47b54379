//! The store on a real etcd of three members.

mod cluster;
#[path = "../common/mod.rs"]
mod common;
mod guarded;
mod unlisted;

use cluster::Cluster;
use common::{Race, assert_denied, check_reads_and_writes, eventually, put, secret};
use ringsum_secure::Secret;
use ringsum_store::{EtcdAccess, Store, StoreError};
use rustix::process::Signal;

/// The version of a missing key.
const MISSING: u64 = 0;

fn open(url: &str, access: &EtcdAccess) -> Store {
    Store::open_with(url, &secret(), access).unwrap()
}

fn open_plain(url: &str) -> Store {
    open(url, &EtcdAccess::default())
}

#[tokio::test]
async fn reads_and_writes_behave_as_documented() {
    let etcd = Cluster::plain();
    check_reads_and_writes(&open_plain(&etcd.url())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racing_swaps_are_told_the_truth_while_leaders_die_and_freeze() {
    let mut etcd = Cluster::plain();
    let race = Race::start(&etcd.url());
    race.wait_for_progress().await;
    for _ in 0..2 {
        let leader = etcd.leader();
        etcd.kill(leader);
        race.wait_for_progress().await;
        etcd.restart(leader);

        let leader = etcd.leader();
        etcd.signal(leader, Signal::STOP);
        race.wait_for_progress().await;
        etcd.signal(leader, Signal::CONT);
        race.wait_for_progress().await;
    }
    race.check().await;
}

#[tokio::test]
async fn one_call_gets_past_a_dead_or_silent_member() {
    let mut etcd = Cluster::plain();
    let follower = (etcd.leader() + 1) % 3;
    // Each store starts at a random endpoint, and nearly all of these are the faulty one.
    let url = etcd.url_of(&[follower, follower, follower, (follower + 1) % 3]);
    let write_from_new_stores = async |keys: [&str; 6]| {
        for key in keys {
            assert!(open_plain(&url).swap(key, MISSING, b"1").await.unwrap());
        }
    };
    etcd.signal(follower, Signal::STOP);
    write_from_new_stores(["a", "b", "c", "d", "e", "f"]).await;
    etcd.kill(follower);
    write_from_new_stores(["g", "h", "i", "j", "k", "l"]).await;
}

#[tokio::test]
async fn a_member_without_a_majority_answers_no_read() {
    let mut etcd = Cluster::plain();
    let store = open_plain(&etcd.url());
    put(&store, "ring", b"1").await.unwrap();
    let leader = etcd.leader();
    etcd.kill((leader + 1) % 3);
    etcd.kill((leader + 2) % 3);
    assert!(matches!(store.read("ring").await, Err(StoreError::Unreachable(_))));
    etcd.restart((leader + 1) % 3);
    assert_eq!(eventually(|| store.read("ring")).await.unwrap().value.unwrap(), b"1");
}

#[tokio::test]
async fn a_member_without_a_majority_does_not_say_that_a_key_is_unchanged() {
    let mut etcd = Cluster::plain();
    let leader = etcd.leader();
    let store = open_plain(&etcd.url_of(&[leader]));
    put(&store, "ring", b"1").await.unwrap();
    let version = store.read("ring").await.unwrap().version;
    etcd.kill((leader + 1) % 3);
    etcd.kill((leader + 2) % 3);
    assert!(matches!(store.is_at("ring", version).await, Err(StoreError::Unreachable(_))));
}

#[tokio::test]
async fn a_read_from_before_the_disks_were_lost_is_no_ground_for_a_swap() {
    let mut etcd = Cluster::plain();
    let store = open_plain(&etcd.url());
    put(&store, "ring", b"old").await.unwrap();
    let old = store.read("ring").await.unwrap();
    etcd.restart_with_empty_disks();
    assert_eq!(eventually(|| store.read("ring")).await.unwrap().value, None);
    // This write gets the very revision that the old one had.
    put(&store, "ring", b"new").await.unwrap();
    assert!(!matches!(store.swap("ring", old.version, b"stale").await, Ok(true)));
    assert_eq!(store.read("ring").await.unwrap().value.unwrap(), b"new");
}

#[tokio::test]
async fn a_value_from_another_secret_or_from_an_outsider_is_denied() {
    let etcd = Cluster::plain();
    let store = open_plain(&etcd.url());
    put(&store, "ring", b"1").await.unwrap();
    let other = Store::open(&etcd.url(), &Secret::new(Some("another"))).unwrap();
    assert_denied(other.read("ring").await, "RINGSUM_SECRET");
    etcd.etcdctl("put /ringsum/ring forged");
    assert_denied(store.read("ring").await, "altered");
}

#[tokio::test]
async fn tls_needs_the_right_certificates_at_both_ends() {
    let etcd = Cluster::with_tls();
    let with = |authority: &str, identity: Option<&str>| {
        let file = |extension| etcd.file(&format!("{}.{extension}", identity?));
        let (cacert, cert, key) = (etcd.file(authority), file("crt"), file("key"));
        open(&etcd.url(), &EtcdAccess { cacert, cert, key, ..EtcdAccess::default() })
    };
    check_reads_and_writes(&with("ca.crt", Some("client"))).await;
    for _ in 0..20 {
        assert_denied(with("stranger.crt", Some("client")).read("ring").await, "ETCD_CACERT");
        assert_denied(with("ca.crt", None).read("ring").await, "ETCD_CERT");
    }
}

#[tokio::test]
async fn metrics_are_read_over_plain_http_beside_a_client_port_with_tls() {
    let etcd = Cluster::with_tls();
    let [cacert, cert, key] = ["ca.crt", "client.crt", "client.key"].map(|name| etcd.file(name));
    let metrics_port = Some(cluster::METRICS_PORT.to_string());
    let access = EtcdAccess { cacert, cert, key, metrics_port, ..EtcdAccess::default() };
    let store = open(&etcd.url(), &access);
    let look = async || {
        store.guarded("ring").read().await?;
        store.usage().ok_or_else(|| StoreError::Unreachable("no metrics yet".into()))
    };
    eventually(look).await.unwrap();
}

#[tokio::test]
async fn a_user_needs_the_right_password_and_role_and_outlives_its_token() {
    let etcd = Cluster::plain();
    let url = etcd.url();
    let user = |name: &str, password: &str| {
        let (user, password) = (Some(name.into()), Some(password.into()));
        open(&url, &EtcdAccess { user, password, ..EtcdAccess::default() })
    };
    let store = user("trainer", "right");
    put(&store, "before", b"users were enabled").await.unwrap();
    for command in [
        "user add root:root",
        "user grant-role root root",
        "user add trainer:right",
        "user add participant:right",
        "role add jobs",
        "role grant-permission jobs --prefix readwrite /ringsum/",
        "user grant-role trainer jobs",
        "auth enable",
    ] {
        etcd.etcdctl(command);
    }
    check_reads_and_writes(&store).await;
    let guarded = store.guarded("witnessed");
    assert!(guarded.swap(guarded.read().await.unwrap().version, b"1").await.unwrap());
    assert!(!guarded.read().await.unwrap().may_be_rolled_back);
    for stranger in [user("trainer", "wrong"), user("participant", "right"), open_plain(&url)] {
        assert_denied(eventually(|| put(&stranger, "ring", b"1")).await, "RINGSUM_ETCD_USER");
    }

    // This revokes every token.
    etcd.etcdctl("--user root:root auth disable");
    etcd.etcdctl("auth enable");
    eventually(|| put(&store, "ring", b"1")).await.unwrap();
}
