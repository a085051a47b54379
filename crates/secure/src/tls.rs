//! TLS 1.3 in which both ends hold one Ed25519 key, and trust only that (raw keys, RFC 7250).

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring as provider};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};

/// What comes before the 32-byte seed in the PKCS #8 form of an Ed25519 key (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) fn configs(seed: &[u8; 32]) -> (ClientConfig, ServerConfig) {
    let key = key_pair(seed);
    // Deprecated for lacking post-quantum key exchange. Its successor, aws-lc, is a large C build.
    #[allow(deprecated)]
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![provider::kx_group::X25519],
        ..provider::default_provider()
    });
    let pinned = Arc::new(PinnedKey {
        public_key: key.cert[0].clone(),
        algorithms: provider.signature_verification_algorithms,
    });

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the cipher suite is TLS 1.3's")
        .dangerous()
        .with_custom_certificate_verifier(pinned.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
    client.resumption = Resumption::disabled();

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])
        .expect("the cipher suite is TLS 1.3's")
        .with_client_cert_verifier(pinned)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    (client, server)
}

fn key_pair(seed: &[u8; 32]) -> Arc<CertifiedKey> {
    let pkcs8 = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, seed].concat());
    let key = provider::sign::any_eddsa_type(&pkcs8).expect("any 32 bytes are an Ed25519 seed");
    let public_key = key.public_key().expect("an Ed25519 key knows its public half").to_vec();
    Arc::new(CertifiedKey::new(vec![public_key.into()], key))
}

/// Accepts a peer that shows our own public key, and signs the handshake with its private half.
#[derive(Debug)]
struct PinnedKey {
    public_key: CertificateDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PinnedKey {
    fn check_key(&self, shown: &CertificateDer<'_>) -> Result<(), Error> {
        if *shown == self.public_key { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! check_signatures {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = self.public_key.as_ref().into();
            let algorithms = &self.algorithms;
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message, &key, signature, algorithms,
            )
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKey {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(shown).map(|()| ServerCertVerified::assertion())
    }

    check_signatures!();
}

impl ClientCertVerifier for PinnedKey {
    fn verify_client_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(shown).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    check_signatures!();
}

#[cfg(test)]
mod tests {
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    const OURS: [u8; 32] = [1; 32];
    const THEIRS: [u8; 32] = [2; 32];

    /// Our public key, which every handshake shows, with someone else's private key.
    fn forged() -> Arc<CertifiedKey> {
        Arc::new(CertifiedKey::new(key_pair(&OURS).cert.clone(), key_pair(&THEIRS).key.clone()))
    }

    /// Whether the client accepted the server, and the server the client.
    async fn handshake(client: ClientConfig, server: ServerConfig) -> (bool, bool) {
        let (near, far) = tokio::io::duplex(1 << 16);
        let name = "ringsum".try_into().unwrap();
        let (client, server) = tokio::join!(
            TlsConnector::from(Arc::new(client)).connect(name, near),
            TlsAcceptor::from(Arc::new(server)).accept(far),
        );
        (client.is_ok(), server.is_ok())
    }

    #[tokio::test]
    async fn a_server_accepts_only_a_client_that_holds_the_private_key() {
        for (key, accepted) in
            [(key_pair(&OURS), true), (key_pair(&THEIRS), false), (forged(), false)]
        {
            let (mut client, server) = configs(&OURS);
            client.client_auth_cert_resolver =
                Arc::new(AlwaysResolvesClientRawPublicKeys::new(key));
            assert_eq!(handshake(client, server).await, (true, accepted));
        }
    }

    #[tokio::test]
    async fn a_client_refuses_a_server_that_knows_only_the_public_key() {
        let (client, mut server) = configs(&OURS);
        server.cert_resolver = Arc::new(AlwaysResolvesServerRawPublicKeys::new(forged()));
        assert_eq!(handshake(client, server).await, (false, false));
    }
}
