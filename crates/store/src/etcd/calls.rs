//! Requests to etcd as our user: to whichever member answers first, or to a chosen one.

use prost::Message;
use tonic::transport::Channel;

use super::{EtcdAccess, grpc, login};
use crate::StoreError;
use crate::failover::{Answer, Failover, Failure};
use crate::url::Url;

pub(super) struct Calls {
    failover: Failover<grpc::Members>,
    user: login::User,
}

impl Calls {
    pub fn new(url: &Url, access: &EtcdAccess) -> Result<Self, StoreError> {
        let failover = Failover::new(url, grpc::Members::new(url, access)?);
        Ok(Self { failover, user: login::User::new(access) })
    }

    pub async fn ask<Q, A>(
        &self,
        method: &'static str,
        request: &Q,
    ) -> Result<Answer<A>, StoreError>
    where
        Q: Message + Clone + 'static,
        A: Message + Default + 'static,
    {
        self.failover.call(|channel| self.exchange(channel, method, request)).await
    }

    pub async fn ask_at<Q, A>(&self, endpoint: &str, method: &'static str, request: &Q) -> Option<A>
    where
        Q: Message + Clone + 'static,
        A: Message + Default + 'static,
    {
        self.failover.call_at(endpoint, |channel| self.exchange(channel, method, request)).await
    }

    async fn exchange<Q, A>(
        &self,
        channel: Channel,
        method: &'static str,
        request: &Q,
    ) -> Result<(Channel, A), Failure>
    where
        Q: Message + Clone + 'static,
        A: Message + Default + 'static,
    {
        let answer = self.user.call(&channel, method, request).await.map_err(grpc::failure)?;
        Ok((channel, answer))
    }
}
