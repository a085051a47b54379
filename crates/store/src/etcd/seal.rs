//! The form of a value in etcd: its version, the value, and a signature from the job's secret.
//!
//! Others may share the etcd. They can read a job's values, delete them or put old ones back, but
//! cannot forge one, or move one to another key.

use ringsum_secure::{SIGNATURE_LEN, Secret};

use crate::Write;

pub(super) fn seal(secret: &Secret, write: &Write) -> Vec<u8> {
    // The version leads, big-endian, so that etcd can test it by comparing bytes.
    let mut sealed = [&write.version.to_be_bytes(), &write.value[..]].concat();
    sealed.extend(secret.sign(&signed_bytes(&write.key, &sealed)));
    sealed
}

/// Returns the version and the value, if a holder of the secret sealed them for this key.
pub(super) fn unseal<'a>(secret: &Secret, key: &str, sealed: &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (body, signature) = sealed.split_last_chunk::<SIGNATURE_LEN>()?;
    let (version, value) = body.split_first_chunk()?;
    secret
        .verify(&signed_bytes(key, body), signature)
        .then_some((u64::from_be_bytes(*version), value))
}

/// The same with no check, so anyone may have written them.
pub(super) fn strip(sealed: &[u8]) -> Option<(u64, &[u8])> {
    let (version, value) = sealed.split_last_chunk::<SIGNATURE_LEN>()?.0.split_first_chunk()?;
    Some((u64::from_be_bytes(*version), value))
}

fn signed_bytes(key: &str, body: &[u8]) -> Vec<u8> {
    [&(key.len() as u64).to_be_bytes(), key.as_bytes(), body].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_that_is_altered_cut_short_or_moved_does_not_unseal() {
        let secret = Secret::new(Some("secret"));
        let write = Write { key: "ring".into(), over: 0, version: 7, value: b"members".into() };
        let sealed = seal(&secret, &write);
        assert_eq!(unseal(&secret, "ring", &sealed), Some((7, &write.value[..])));
        assert_eq!(unseal(&secret, "rung", &sealed), None);
        for index in 0..sealed.len() {
            let mut altered = sealed.clone();
            altered[index] ^= 1;
            assert_eq!(unseal(&secret, "ring", &altered), None);
            assert_eq!(unseal(&secret, "ring", &sealed[..index]), None);
        }
    }
}
