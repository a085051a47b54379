//! Values on a stream whose other end may send anything.

use std::io::{self, ErrorKind};

use proptest::prelude::*;
use ringsum_secure::{read_value, write_value};

type Value = Vec<(String, Option<u64>)>;

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(future)
}

fn read(mut bytes: &[u8], limit_bytes: usize) -> io::Result<Value> {
    block_on(read_value(&mut bytes, limit_bytes))
}

fn framed(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

#[test]
fn a_length_over_the_limit_is_refused_without_waiting_for_its_bytes() {
    assert_eq!(read(&101_u32.to_le_bytes(), 100).unwrap_err().kind(), ErrorKind::InvalidData);
}

#[test]
fn a_huge_count_inside_a_short_value_is_an_error_and_not_an_allocation() {
    let count = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f];
    assert_eq!(read(&framed(&count), 100).unwrap_err().kind(), ErrorKind::InvalidData);
}

#[test]
fn bytes_left_over_are_an_error() {
    assert_eq!(read(&framed(&[0]), 100).unwrap(), []);
    assert_eq!(read(&framed(&[0, 0]), 100).unwrap_err().kind(), ErrorKind::InvalidData);
}

proptest! {
    #[test]
    fn a_value_arrives_whole_or_not_at_all(value: Value, cut: prop::sample::Index) {
        let mut bytes = Vec::new();
        block_on(write_value(&mut bytes, &value)).unwrap();
        prop_assert_eq!(read(&bytes, bytes.len() - 4).unwrap(), value);
        let error = read(&bytes[..cut.index(bytes.len())], usize::MAX).unwrap_err();
        prop_assert_eq!(error.kind(), ErrorKind::UnexpectedEof);
    }

    #[test]
    fn no_bytes_cause_a_panic(body: Vec<u8>) {
        read(&framed(&body), usize::MAX).ok();
        read(&body, usize::MAX).ok();
    }
}
