//! A job's secret, the keys derived from it, and random numbers.

use std::net::IpAddr;
use std::sync::Arc;
use std::{fmt, io};

use ring::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::{hkdf, hmac, rand};
use rustls::pki_types::DnsName;
use rustls::{ClientConfig, ServerConfig};

use crate::own::own_secret;
use crate::tls;

/// The bytes in a signature made by [`Secret::sign`].
pub const SIGNATURE_LEN: usize = 32;

/// Beyond loopback. Random hex digits give 64 bits at this length, and base 64 gives 96.
pub const SHORTEST_SECRET: usize = 16;

/// In hex digits.
pub(crate) const RANDOM_SECRET_LEN: usize = 64;

/// What the workers of a job share. Cheap to clone.
///
/// Anyone who overhears a handshake can test guesses offline, so a secret should be long and random.
#[derive(Clone)]
pub struct Secret(pub(crate) Arc<Keys>);

pub(crate) struct Keys {
    /// Of what the user gave, in characters.
    len: usize,
    signing: hmac::Key,
    naming: hmac::Key,
    nonces: hmac::Key,
    cipher: LessSafeKey,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

/// The HMAC-SHA-256 of a text under the secret itself, or with none under this user's own secret.
pub fn tag(text: &str, secret: Option<&str>) -> io::Result<Vec<u8>> {
    let secret = secret.map_or_else(own_secret, |given| Ok(given.to_owned()))?;
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes());
    Ok(hmac::sign(&key, text.as_bytes()).as_ref().to_vec())
}

impl Secret {
    /// With no secret, or an empty one, the keys are random, and only clones share them.
    pub fn new(secret: Option<&str>) -> Self {
        match secret {
            None | Some("") => Self::derived(&random_text(), 0),
            Some(secret) => Self::derived(secret, secret.chars().count()),
        }
    }

    /// With no secret, or an empty one, the keys are those of this user's own secret, for loopback only.
    pub fn given_or_own(secret: Option<&str>) -> io::Result<Self> {
        match secret {
            None | Some("") => Ok(Self::derived(&own_secret()?, 0)),
            given => Ok(Self::new(given)),
        }
    }

    fn derived(secret: &str, len: usize) -> Self {
        let key = |purpose| hmac::Key::new(hmac::HMAC_SHA256, &derive::<32>(secret, purpose));
        let (client, server) = tls::configs(&derive(secret, "key pair"));
        let cipher = UnboundKey::new(&aead::CHACHA20_POLY1305, &derive::<32>(secret, "encryption"));
        Self(Arc::new(Keys {
            len,
            signing: key("signing"),
            naming: key("server name"),
            nonces: key("nonces"),
            cipher: LessSafeKey::new(cipher.expect("the key has the cipher's length")),
            client: Arc::new(client),
            server: Arc::new(server),
        }))
    }

    /// Whether it is missing, or too short to withstand guessing.
    pub fn is_weak(&self) -> bool {
        self.0.len < SHORTEST_SECRET
    }

    /// Whether it will do for listening or dialling at this address.
    pub fn suffices_for(&self, ip: IpAddr) -> bool {
        !self.is_weak() || ip.to_canonical().is_loopback()
    }

    /// The server name for a client's first message: a ticket's number, and a signature of it. It
    /// travels in the clear, so it proves nothing. It earns a sight of the listener's key, and
    /// once, time from a crowded one.
    pub(crate) fn name_for(&self, ticket: u64) -> DnsName<'static> {
        let tag = hmac::sign(&self.0.naming, &ticket.to_be_bytes());
        let tag = u64::from_be_bytes(*tag.as_ref().first_chunk().expect("SHA-256 has 32 bytes"));
        format!("{ticket:016x}{tag:016x}.ringsum").try_into().expect("hex digits make a DNS label")
    }

    /// The ticket in a server name, if a holder of this secret made it.
    pub(crate) fn ticket_in(&self, name: &str) -> Option<u64> {
        let ticket = u64::from_str_radix(name.get(..16)?, 16).ok()?;
        (self.name_for(ticket).as_ref() == name).then_some(ticket)
    }

    /// Signs bytes that will rest where others can write.
    pub fn sign(&self, message: &[u8]) -> [u8; SIGNATURE_LEN] {
        hmac::sign(&self.0.signing, message).as_ref().try_into().expect("SHA-256 has 32 bytes")
    }

    /// Encrypts bytes that will rest where others can read. The nonce is a keyed hash of them, so
    /// equal messages give equal bytes, and a value that has not changed need not be written again.
    pub fn encrypt(&self, message: &[u8]) -> Vec<u8> {
        let hash = hmac::sign(&self.0.nonces, message);
        let nonce: [u8; NONCE_LEN] = *hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes");
        let mut body = message.to_vec();
        (self.0.cipher)
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut body)
            .expect("a message is far shorter than the cipher's limit");
        [&nonce[..], &body].concat()
    }

    /// `None` unless a holder of this secret made these bytes with [`Secret::encrypt`].
    pub fn decrypt(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        let (nonce, body) = bytes.split_first_chunk()?;
        let (nonce, mut body) = (Nonce::assume_unique_for_key(*nonce), body.to_vec());
        Some(self.0.cipher.open_in_place(nonce, Aad::empty(), &mut body).ok()?.to_vec())
    }

    /// Whether a holder of this secret signed `message`.
    pub fn verify(&self, message: &[u8], signature: &[u8]) -> bool {
        hmac::verify(&self.0.signing, message, signature).is_ok()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if self.0.len > 0 { "Secret(hidden)" } else { "Secret(none)" })
    }
}

/// Straight from the operating system, so that forked processes never draw the same.
pub fn random() -> u64 {
    let bytes = rand::generate(&rand::SystemRandom::new());
    u64::from_le_bytes(bytes.expect("the operating system supplies random bytes").expose())
}

pub(crate) fn random_text() -> String {
    (0..RANDOM_SECRET_LEN / 16).map(|_| format!("{:016x}", random())).collect()
}

/// Key material that tells nothing about that for any other purpose.
fn derive<const N: usize>(secret: &str, purpose: &str) -> [u8; N] {
    struct Len(usize);
    impl hkdf::KeyType for Len {
        fn len(&self) -> usize {
            self.0
        }
    }
    let mut key = [0; N];
    hkdf::Salt::new(hkdf::HKDF_SHA256, b"ringsum")
        .extract(secret.as_bytes())
        .expand(&[purpose.as_bytes()], Len(N))
        .and_then(|material| material.fill(&mut key))
        .expect("keys are far shorter than HKDF's limit");
    key
}
