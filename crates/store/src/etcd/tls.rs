//! TLS to etcd, with the fleet's own certificates.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::AsyncBufReadExt;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::EtcdAccess;
use crate::StoreError;
use crate::url::{Scheme, Url};

/// etcd speaks first, but a proxy in front of it may not.
const GREETING_WAIT: Duration = Duration::from_millis(200);

/// For one application `protocol`. `None` if the URL does not ask for TLS.
pub(super) fn connector(
    url: &Url,
    access: &EtcdAccess,
    protocol: &[u8],
) -> Result<Option<TlsConnector>, StoreError> {
    if url.scheme != Scheme::EtcdTls {
        return Ok(None);
    }
    let mut config = config(access).map_err(StoreError::Denied)?;
    config.alpn_protocols = vec![protocol.to_vec()];
    Ok(Some(Arc::new(config).into()))
}

fn config(access: &EtcdAccess) -> Result<ClientConfig, String> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match &access.cacert {
        Some(path) => certificates(path)?,
        None => rustls_native_certs::load_native_certs().certs,
    });
    // Deprecated for lacking post-quantum key exchange, but `ringsum-secure` builds it anyway.
    #[allow(deprecated)]
    let provider = rustls::crypto::ring::default_provider();
    let config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("ring supports TLS 1.2 and 1.3")
        .with_root_certificates(roots);
    match (&access.cert, &access.key) {
        (None, None) => Ok(config.with_no_client_auth()),
        (Some(cert), Some(key)) => {
            let key = PrivateKeyDer::from_pem_file(key).map_err(unreadable(key))?;
            let config = config.with_client_auth_cert(certificates(cert)?, key);
            config
                .map_err(|error| format!("RINGSUM_ETCD_KEY does not suit the certificate: {error}"))
        }
        _ => Err("set both RINGSUM_ETCD_CERT and RINGSUM_ETCD_KEY, or neither".into()),
    }
}

pub(super) async fn connect(
    connector: &TlsConnector,
    endpoint: &str,
) -> io::Result<TlsStream<TcpStream>> {
    let socket = TcpStream::connect(endpoint).await?;
    socket.set_nodelay(true)?;
    let host = endpoint.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
    let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    connector.connect(name, socket).await
}

pub(super) async fn connect_for_grpc(
    connector: TlsConnector,
    endpoint: String,
) -> io::Result<TokioIo<TlsStream<TcpStream>>> {
    let mut stream = connect(&connector, &endpoint).await?;
    // In TLS 1.3 a refusal of our certificate comes after the handshake. If HTTP/2 began to write
    // now, all that it would report is a broken pipe.
    if let Ok(greeting) = timeout(GREETING_WAIT, stream.fill_buf()).await {
        greeting?;
    }
    Ok(TokioIo::new(stream))
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, String> {
    CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(unreadable(path))
}

fn unreadable(path: &Path) -> impl Fn(pem::Error) -> String {
    move |error| format!("cannot read {}, given for etcd: {error}", path.display())
}
