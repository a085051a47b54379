//! gRPC calls to one member of etcd, and what their errors mean for us.

use std::error::Error;
use std::time::Duration;
use std::{io, iter};

use prost::Message;
use tokio_rustls::TlsConnector;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status};
use tonic_prost::ProstCodec;

use super::{EtcdAccess, KEY_PREFIX, tls};
use crate::StoreError;
use crate::failover::{Dialer, Failure};
use crate::url::Url;

/// How to dial the members.
pub(super) struct Members {
    tls: Option<TlsConnector>,
}

impl Members {
    pub fn new(url: &Url, access: &EtcdAccess) -> Result<Self, StoreError> {
        Ok(Self { tls: tls::connector(url, access, b"h2")? })
    }
}

impl Dialer for Members {
    type Connection = Channel;
    /// Many times a healthy write's few milliseconds, and well below an election's second or two.
    const RESEND_AFTER: Duration = Duration::from_millis(500);

    async fn dial(&self, endpoint: &str) -> Result<Channel, Failure> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        let member = Endpoint::from_shared(format!("{scheme}://{endpoint}"))
            .map_err(|error| transport_failure(&error))?;
        let channel = match self.tls.clone() {
            None => member.connect().await,
            Some(connector) => {
                let endpoint = endpoint.to_owned();
                let connect = move |_| tls::connect_for_grpc(connector.clone(), endpoint.clone());
                member.connect_with_connector(tower::service_fn(connect)).await
            }
        };
        channel.map_err(|error| transport_failure(&error))
    }
}

pub(super) async fn call<Q, A>(
    channel: &Channel,
    method: &'static str,
    message: Q,
    token: Option<AsciiMetadataValue>,
) -> Result<A, Status>
where
    Q: Message + 'static,
    A: Message + Default + 'static,
{
    let mut request = Request::new(message);
    // A member without a leader then says so at once, instead of holding the request.
    request.metadata_mut().insert("hasleader", AsciiMetadataValue::from_static("true"));
    if let Some(token) = token {
        request.metadata_mut().insert("token", token);
    }
    let mut grpc = Grpc::new(channel.clone());
    grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
    let path = PathAndQuery::from_static(method);
    Ok(grpc.unary(request, path, ProstCodec::default()).await?.into_inner())
}

/// Whether etcd turned a request away for who sent it.
pub(super) fn is_refusal(status: &Status) -> bool {
    matches!(status.code(), Code::InvalidArgument | Code::PermissionDenied | Code::Unauthenticated)
}

pub(super) fn failure(status: Status) -> Failure {
    if status.source().is_some() {
        transport_failure(&status)
    } else if is_refusal(&status) {
        Failure::Denied(format!(
            "{}: check RINGSUM_ETCD_USER and RINGSUM_ETCD_PASSWORD, and that the user may read and \
             write {KEY_PREFIX}",
            status.message(),
        ))
    } else if status.message().ends_with("database space exceeded") {
        Failure::Lasting(format!(
            "{}: compact and defragment it, and disarm its alarm",
            status.message()
        ))
    } else {
        Failure::Passing(status.message().to_owned())
    }
}

fn transport_failure(error: &(dyn Error + 'static)) -> Failure {
    let cause = root_cause(error);
    let inner = cause.downcast_ref::<io::Error>().and_then(io::Error::get_ref);
    match inner.and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_) | rustls::Error::AlertReceived(_)) => {
            Failure::Distrusted(format!(
                "{cause}: check RINGSUM_ETCD_CACERT, RINGSUM_ETCD_CERT and RINGSUM_ETCD_KEY"
            ))
        }
        _ => Failure::Passing(cause.to_string()),
    }
}

fn root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a (dyn Error + 'static) {
    iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error)
}
