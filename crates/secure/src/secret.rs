//! A job's secret, the keys derived from it, and random numbers.

use std::fmt;
use std::sync::Arc;

use ring::{hkdf, hmac, rand};
use rustls::pki_types::DnsName;
use rustls::{ClientConfig, ServerConfig};

use crate::tls;

/// The bytes in a signature made by [`Secret::sign`].
pub const SIGNATURE_LEN: usize = 32;

/// Beyond loopback. Random hex digits give 64 bits at this length, and base 64 gives 96.
pub const SHORTEST_SECRET: usize = 16;

/// What the workers of a job share. Cheap to clone.
///
/// Anyone who sees a handshake can test guesses offline, so a secret should be long and random.
#[derive(Clone)]
pub struct Secret(pub(crate) Arc<Keys>);

pub(crate) struct Keys {
    len: usize,
    signing: hmac::Key,
    /// The server name in a client's first message. It travels in the clear and proves nothing,
    /// but strangers who cannot watch the network don't know it, so it earns time.
    pub name: DnsName<'static>,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

impl Secret {
    /// With no secret, or an empty one, the keys are well known, and only loopback may be used.
    pub fn new(secret: Option<&str>) -> Self {
        let secret = secret.unwrap_or_default();
        let name = u64::from_be_bytes(derive(secret, "server name"));
        let (client, server) = tls::configs(&derive(secret, "key pair"));
        Self(Arc::new(Keys {
            len: secret.len(),
            signing: hmac::Key::new(hmac::HMAC_SHA256, &derive::<32>(secret, "signing")),
            name: format!("{name:016x}.ringsum").try_into().expect("hex digits make a DNS label"),
            client: Arc::new(client),
            server: Arc::new(server),
        }))
    }

    /// Whether it is missing, or too short to withstand guessing.
    pub fn is_weak(&self) -> bool {
        self.0.len < SHORTEST_SECRET
    }

    /// Signs bytes that will rest where others can write.
    pub fn sign(&self, message: &[u8]) -> [u8; SIGNATURE_LEN] {
        hmac::sign(&self.0.signing, message).as_ref().try_into().expect("SHA-256 has 32 bytes")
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
