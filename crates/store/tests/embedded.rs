//! The embedded coordinator, through real sockets.

use ringsum_secure::Secret;
use ringsum_store::{Coordinator, Store};

#[tokio::test]
async fn a_swap_succeeds_only_on_the_version_that_was_read() {
    let secret = Secret::new(Some("s"));
    let coordinator = Coordinator::bind("127.0.0.1:0".parse().unwrap(), &secret).unwrap();
    let url = format!("ringsum://{}", coordinator.local_address());
    tokio::spawn(coordinator.serve());
    let store = Store::open(&url, &secret).unwrap();
    let check = async move {
        let missing = store.read("ring").await.unwrap();
        assert!(store.swap("ring", missing.version, b"1").await.unwrap());
        assert!(!store.swap("ring", missing.version, b"2").await.unwrap());
        assert_eq!(store.read("ring").await.unwrap().value.unwrap(), b"1");
        assert!(store.local_ip().await.unwrap().is_loopback());
    };
    tokio::spawn(check).await.unwrap();
}
