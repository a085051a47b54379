//! A client of the embedded coordinator.

use std::io;
use std::time::Duration;

use ringsum_secure::{ConnectError, Secret, Stream, connect, read_value, write_value};
use serde::de::DeserializeOwned;

use super::{MESSAGE_LIMIT_BYTES, Request};
use crate::failover::{Answer, Dialer, Failover, Failure};
use crate::url::{Url, resolve};
use crate::{Entry, StoreError, Write};

pub(crate) struct Client(Failover<Secret>);

impl Client {
    pub fn new(url: &Url, secret: &Secret) -> Self {
        Self(Failover::new(url, secret.clone()))
    }

    pub async fn read(&self, key: &str) -> Result<Entry, StoreError> {
        Ok(self.ask(&Request::Read { key: key.to_owned() }).await?.value)
    }

    pub async fn write(&self, write: &Write) -> Result<Answer<bool>, StoreError> {
        self.ask(&Request::Write(write.clone())).await
    }

    pub async fn age_at(&self, key: &str, version: u64) -> Result<Option<Duration>, StoreError> {
        Ok(self.ask(&Request::Age { key: key.to_owned(), version }).await?.value)
    }

    async fn ask<T: DeserializeOwned>(&self, request: &Request) -> Result<Answer<T>, StoreError> {
        let exchange = |mut stream: Stream| async move {
            write_value(&mut stream, request).await.map_err(passing)?;
            let answer = read_value(&mut stream, MESSAGE_LIMIT_BYTES).await.map_err(passing)?;
            Ok((stream, answer))
        };
        self.0.call(exchange).await
    }
}

impl Dialer for Secret {
    type Connection = Stream;
    /// Long, since a copy goes to the same process: it helps only if the first was lost on the way.
    const RESEND_AFTER: Duration = Duration::from_millis(1500);

    async fn dial(&self, endpoint: &str) -> Result<Stream, Failure> {
        let mut reason = String::from("its name has no address");
        for address in resolve(endpoint).await.map_err(passing)? {
            match connect(address, self).await {
                Ok(stream) => return Ok(stream),
                Err(error @ ConnectError::WrongSecret) => {
                    return Err(Failure::Denied(error.to_string()));
                }
                Err(error) => reason = error.to_string(),
            }
        }
        Err(Failure::Passing(reason))
    }
}

fn passing(error: io::Error) -> Failure {
    Failure::Passing(error.to_string())
}
