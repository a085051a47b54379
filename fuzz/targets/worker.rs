//! No thread of a worker panics, whatever a holder of the secret sends as a greeting, frames or
//! calls.
//!
//! An input can name any address for the worker to dial, so run this where there is only loopback.
#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use ringsum::{Ring, VERSION, portable};
use ringsum_fuzz::{RUNTIME, SECRET, coordinator_url, join_alone, pour};
use ringsum_protocol::{Incarnation, Peer, View};
use ringsum_secure::{connect, write_value};
use ringsum_store::Store;

const JOB: &str = "worker";

static TARGET: LazyLock<(Ring, Peer)> = LazyLock::new(|| {
    let ring = join_alone(JOB, tempfile::tempdir().unwrap().path());
    let store = Store::open(&coordinator_url(), &SECRET).unwrap();
    let value = RUNTIME.block_on(store.guarded(&format!("ringsum/{JOB}/ring")).peek()).unwrap();
    let mut view: View = portable::decode(&value.unwrap()).unwrap();
    (ring, view.members.remove(0).worker)
});

fuzz_target!(|bytes: &[u8]| {
    let Some((&purpose, bytes)) = bytes.split_first() else { return };
    let (_, target) = &*TARGET;
    let me = Peer { incarnation: Incarnation(0), ..target.clone() };
    RUNTIME.block_on(async {
        let mut stream = connect(target.address, &SECRET).await.unwrap();
        // 0 opens a link, and 1 a call. After anything else, the input has to greet by itself.
        if purpose < 2 {
            let rest = postcard::to_stdvec(&(me, purpose, target.incarnation)).unwrap();
            write_value(&mut stream, &(VERSION, JOB, rest)).await.unwrap();
        }
        pour(stream, bytes).await;
    });
});
