//! A listener in a process that is short of descriptors. The limit is the whole process's, so this
//! test has a binary to itself.

mod common;

use std::fs::File;
use std::io::Read;
use std::iter;
use std::net::TcpStream;

use common::{Echo, STARVED, limit_descriptors};
use tokio::task::spawn_blocking;

const LIMIT: u64 = 256;

fn all_free_descriptors() -> Vec<File> {
    iter::from_fn(|| File::open("/dev/null").ok()).collect()
}

#[tokio::test]
async fn idlers_cannot_take_the_last_descriptors_and_running_out_does_no_lasting_harm() {
    limit_descriptors(Some(LIMIT));
    let echo = Echo::start();

    // The idlers' own ends must not count against the listener's limit, so they lie above it.
    let mut placeholders = all_free_descriptors();
    limit_descriptors(None);
    let idle = || TcpStream::connect(echo.address).unwrap();
    let mut idlers: Vec<TcpStream> = iter::repeat_with(idle).take(2000).collect();
    limit_descriptors(Some(LIMIT));

    // With eight descriptors to spare, `accept` fails again and again, and must still move on.
    placeholders.truncate(placeholders.len() - 8);
    wait_for_hang_up(idlers.remove(100)).await;

    drop(placeholders);
    wait_for_hang_up(idlers.remove(600)).await;
    assert!(all_free_descriptors().len() as u64 > LIMIT / 2);
    echo.serves_only_a_real_peer().await;
}

async fn wait_for_hang_up(mut idler: TcpStream) {
    idler.set_read_timeout(Some(STARVED)).unwrap();
    assert_eq!(spawn_blocking(move || idler.read(&mut [0])).await.unwrap().unwrap(), 0);
}
