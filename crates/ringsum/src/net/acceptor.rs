//! How two workers open a connection: once the secret is proved, each says who it is.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use ringsum_protocol::{Incarnation, Peer};
use ringsum_secure::{
    ConnectError, Listener, Secret, Stream, connect_from, read_value, socket_of, write_value,
};
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Patience;
use super::presence::Presence;
use crate::RELEASE;

const GREETING_LIMIT_BYTES: usize = 16 << 10;
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel holds no more than this unsent, so that what we count as sent has mostly left.
const UNSENT_BYTES: u32 = 64 << 10;
const REDIAL_AFTER: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    Link,
    Call,
    Flood,
    Transfer,
}

/// Follows our release in a greeting. 0.1.0 has no words for the matter, but prints what it is sent.
const FOR_0_1_0: &str = " (another release)";
/// The name under which a command calls a worker.
pub const OBSERVER: &str = "an observer";

/// Its layout never changes, and `rest` always begins with the sender's name, so that any two
/// releases can tell that they differ.
#[derive(Serialize, Deserialize)]
struct Greeting {
    version: String,
    job: String,
    #[serde(with = "serde_bytes")]
    rest: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
pub enum DialError {
    #[error("its process is gone")]
    Gone,
    #[error("it does not answer")]
    Silent,
    #[error(transparent)]
    Release(OtherRelease),
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{name} runs ringsum {release}, which is another release than the {RELEASE} here")]
pub struct OtherRelease {
    pub name: String,
    release: String,
}

impl OtherRelease {
    /// As `ours`, a worker's name, tells it.
    pub fn refusal(&self, ours: &str) -> String {
        format!(
            "a worker of another release is refused: {} runs ringsum {}, and {ours} runs {RELEASE}. \
             Give all workers one release. To upgrade a job, pause it first",
            self.name, self.release
        )
    }
}

/// Who we are to other workers.
#[derive(Clone)]
pub struct Identity {
    pub job: String,
    pub secret: Secret,
    pub me: Peer,
    /// The address of the card to send by, if the user has chosen one.
    pub source: Option<IpAddr>,
    pub patience: Patience,
}

impl Identity {
    /// Opens a connection to this very incarnation.
    pub async fn dial(&self, to: &Peer, purpose: Purpose) -> Result<Stream, DialError> {
        let keep_trying = async {
            loop {
                match connect_from(self.source, to.address, &self.secret).await {
                    Err(ConnectError::Refused | ConnectError::WrongSecret) => {
                        return Err(DialError::Gone);
                    }
                    Err(ConnectError::Other(_)) => {}
                    Ok(mut stream) => {
                        if let Ok(theirs) = self.greet(&mut stream, purpose, to.incarnation).await {
                            return match self.recognise(theirs)? {
                                (peer, ..) if peer.incarnation == to.incarnation => Ok(stream),
                                _ => Err(DialError::Gone),
                            };
                        }
                    }
                }
                sleep(REDIAL_AFTER).await;
            }
        };
        self.patience.wait_for(keep_trying).await.unwrap_or(Err(DialError::Silent))
    }

    /// Both ends speak at once, so this costs no round trip of its own.
    async fn greet(
        &self,
        stream: &mut Stream,
        purpose: Purpose,
        to: Incarnation,
    ) -> io::Result<Greeting> {
        tune(stream);
        let rest = ringsum_protocol::encoding::encode(&(&self.me, purpose, to));
        let version = format!("{RELEASE}{FOR_0_1_0}");
        write_value(stream, &Greeting { version, job: self.job.clone(), rest }).await?;
        read_value(stream, GREETING_LIMIT_BYTES).await
    }

    fn recognise(&self, theirs: Greeting) -> Result<(Peer, Purpose, Incarnation), DialError> {
        if theirs.job != self.job {
            return Err(DialError::Gone);
        }
        let release = theirs.version.trim_end_matches(FOR_0_1_0);
        if release != RELEASE {
            let name = postcard::from_bytes(&theirs.rest).unwrap_or_default();
            return Err(DialError::Release(OtherRelease { name, release: release.to_owned() }));
        }
        postcard::from_bytes(&theirs.rest).map_err(|_| DialError::Gone)
    }
}

/// Each of these only tunes, so a refusal is no error.
fn tune(stream: &Stream) {
    let socket = SockRef::from(socket_of(stream));
    // BBR slows rings by a third or more. Where it is the default, only Reno needs no privilege.
    _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
    _ = socket.set_tcp_notsent_lowat(UNSENT_BYTES);
}

/// A worker of our job that has dialled us.
pub struct Inbound {
    pub worker: Peer,
    pub purpose: Purpose,
    pub stream: Stream,
}

pub struct Acceptor {
    listener: Listener,
    identity: Identity,
    greetings: JoinSet<Option<Result<Inbound, OtherRelease>>>,
    last_refused: Option<OtherRelease>,
    _presence: Presence,
}

impl Acceptor {
    pub fn new(listener: Listener, identity: Identity) -> io::Result<Self> {
        let _presence = Presence::new(identity.me.incarnation)?;
        Ok(Self { listener, identity, greetings: JoinSet::new(), last_refused: None, _presence })
    }

    /// Cancel-safe. A worker that is refused again and again is told of once.
    pub async fn next(&mut self) -> Result<Inbound, OtherRelease> {
        loop {
            tokio::select! {
                stream = self.listener.accept() => {
                    self.greetings.spawn(Self::welcome(self.identity.clone(), stream));
                }
                Some(greeted) = self.greetings.join_next() => match greeted {
                    Ok(Some(Ok(inbound))) => return Ok(inbound),
                    Ok(Some(Err(other))) if self.last_refused.as_ref() != Some(&other) => {
                        return Err(self.last_refused.insert(other).clone());
                    }
                    _ => {}
                },
            }
        }
    }

    async fn welcome(
        identity: Identity,
        mut stream: Stream,
    ) -> Option<Result<Inbound, OtherRelease>> {
        let us = identity.me.incarnation;
        let theirs = timeout(
            GREETING_TIMEOUT.max(identity.patience.get()),
            identity.greet(&mut stream, Purpose::Call, us),
        )
        .await;
        match identity.recognise(theirs.ok()?.ok()?) {
            Ok((worker, purpose, wanted)) if wanted == us => {
                Some(Ok(Inbound { worker, purpose, stream }))
            }
            Err(DialError::Release(other)) if other.name != OBSERVER => Some(Err(other)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use ringsum_secure::connect;

    use super::*;

    async fn greet_as_0_1_0(mut stream: Stream) -> Stream {
        let (version, job) = ("0.1.0".to_owned(), "job".to_owned());
        let rest = b"\x03old\0\0\x7f\0\0\x01\x01\x05\x01\x05".to_vec();
        write_value(&mut stream, &Greeting { version, job, rest }).await.unwrap();
        stream
    }

    #[tokio::test]
    async fn another_release_is_refused_by_name_whichever_end_dials() {
        let secret = Secret::new(Some("secret"));
        let listen = || Listener::bind(([127, 0, 0, 1], 0).into(), &secret).unwrap();
        let (ours, mut theirs) = (listen(), listen());
        let me = crate::portable::peer(("new".into(), String::new(), ours.local_address(), 7));
        let old = Peer { address: theirs.local_address(), ..me.clone() };
        let patience = Patience::new(Duration::from_secs(60));
        let identity =
            Identity { job: "job".into(), secret: secret.clone(), me, source: None, patience };

        let answering = async { greet_as_0_1_0(theirs.accept().await).await };
        let (dialled, _) = tokio::join!(identity.dial(&old, Purpose::Call), answering);
        let Err(DialError::Release(dialled)) = dialled else { panic!("it was not refused") };
        let words =
            format!("another release is refused: old runs ringsum 0.1.0, and new runs {RELEASE}");
        assert!(dialled.refusal("new").contains(&words));

        let address = identity.me.address;
        let mut acceptor = Acceptor::new(ours, identity).unwrap();
        let dialling = async { greet_as_0_1_0(connect(address, &secret).await.unwrap()).await };
        assert_eq!(tokio::join!(acceptor.next(), dialling).0.err(), Some(dialled));
    }
}
