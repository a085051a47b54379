//! Calls made as an etcd user, who logs in as seldom as possible.
//!
//! Checking a password is slow by design, and a whole fleet logs in at the same moment. If each
//! late or repeated request logged in anew, etcd would never catch up. So all requests share one
//! login, which outlives those that give up waiting for it.

use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use prost::Message;
use tokio::time::timeout;
use tonic::Status;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::Channel;

use super::messages::{AUTHENTICATE, AuthenticateRequest, AuthenticateResponse};
use super::{EtcdAccess, grpc};

const LOGIN_TIMEOUT: Duration = Duration::from_secs(15);

/// A login, finished or not, and the token that it yields.
type Login = Shared<BoxFuture<'static, Result<AsciiMetadataValue, Status>>>;

pub(super) struct User {
    /// `None` if no user was given.
    credentials: Option<AuthenticateRequest>,
    latest: Mutex<Option<Login>>,
}

impl User {
    pub fn new(access: &EtcdAccess) -> Self {
        let password = access.password.clone().unwrap_or_default();
        let credentials = access.user.clone().map(|name| AuthenticateRequest { name, password });
        Self { credentials, latest: Mutex::new(None) }
    }

    /// Logs in only when turned away. That covers the first call, a token that has expired or
    /// predates a change of roles, and an etcd that has no users at all.
    pub async fn call<Q, A>(
        &self,
        channel: &Channel,
        method: &'static str,
        request: &Q,
    ) -> Result<A, Status>
    where
        Q: Message + Clone + 'static,
        A: Message + Default + 'static,
    {
        let used = self.latest.lock().clone();
        let token = match used.clone() {
            Some(login) => login.await.ok(),
            None => None,
        };
        match (grpc::call(channel, method, request.clone(), token).await, &self.credentials) {
            (Err(status), Some(credentials)) if grpc::is_refusal(&status) => {
                let token = self.renew(used, channel, credentials).await?;
                grpc::call(channel, method, request.clone(), Some(token)).await
            }
            (outcome, _) => outcome,
        }
    }

    /// Starts a login in place of `stale`, unless another request already has.
    fn renew(&self, stale: Option<Login>, channel: &Channel, user: &AuthenticateRequest) -> Login {
        let mut latest = self.latest.lock();
        latest.take_if(|latest| stale.is_some_and(|stale| stale.ptr_eq(latest)));
        latest.get_or_insert_with(|| log_in(channel.clone(), user.clone()).boxed().shared()).clone()
    }
}

async fn log_in(channel: Channel, user: AuthenticateRequest) -> Result<AsciiMetadataValue, Status> {
    let answer = timeout(LOGIN_TIMEOUT, grpc::call(&channel, AUTHENTICATE, user, None)).await;
    let granted: AuthenticateResponse =
        answer.map_err(|_| Status::deadline_exceeded("no answer to our login"))??;
    granted.token.parse().map_err(|_| Status::internal("its token is not text"))
}
