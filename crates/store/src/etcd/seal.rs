//! The form of a value in etcd: its version, the value, and a signature from the job's secret.
//!
//! Others may share the etcd. They can delete a job's values or put old ones back, but cannot read
//! one that is encrypted, forge one, or move one to another key.

use ringsum_secure::{SIGNATURE_LEN, Secret};

use crate::Write;

/// Begins an encrypted value. No earlier release's value does, since postcard has no such number.
const ENCRYPTED: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xffencrypted";

pub(super) fn encrypt(secret: &Secret, value: &[u8]) -> Vec<u8> {
    [ENCRYPTED, &secret.encrypt(value)].concat()
}

/// A value that is not encrypted, or not with this secret, is returned as it is.
pub(super) fn decrypt(secret: &Secret, value: &[u8]) -> Vec<u8> {
    let decrypted = value.strip_prefix(ENCRYPTED).and_then(|rest| secret.decrypt(rest));
    decrypted.unwrap_or_else(|| value.to_vec())
}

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
    fn only_its_own_secret_decrypts_a_value_and_one_in_the_clear_is_still_read() {
        let [secret, other] = ["secret", "other"].map(|it| Secret::new(Some(it)));
        let encrypted = encrypt(&secret, b"members");
        assert!(!encrypted.windows(7).any(|part| part == b"members"));
        assert_eq!(decrypt(&secret, &encrypted), b"members");
        assert_eq!(decrypt(&other, &encrypted), encrypted);
        assert_eq!(decrypt(&secret, b"members"), b"members");
    }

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
