//! The coordinator keeps serving after any bytes, whether they come before the handshake or after
//! it.
#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use ringsum_fuzz::{COORDINATOR, RUNTIME, SECRET, coordinator_url, pour};
use ringsum_store::Store;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

static STORE: LazyLock<Store> = LazyLock::new(|| Store::open(&coordinator_url(), &SECRET).unwrap());

fuzz_target!(|bytes: &[u8]| {
    let address = *COORDINATOR;
    RUNTIME.block_on(async {
        let mut stranger = TcpStream::connect(address).await.unwrap();
        // A reset leaves no port waiting, and a long run would use them all up.
        stranger.set_zero_linger().unwrap();
        _ = stranger.write_all(bytes).await;

        pour(ringsum_secure::connect(address, &SECRET).await.unwrap(), bytes).await;
        STORE.read("key").await.unwrap();
    });
});
