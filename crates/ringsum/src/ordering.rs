//! Gives a running job an order, through whichever of its members are alive.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::select_all;
use parking_lot::Mutex;
use ringsum_protocol::{Peer, View};
use tokio::time::sleep;

use crate::desk::{Answer, Order};
use crate::net::DialError;
use crate::registry::Registry;
use crate::rpc::{Request, Response, RpcClient, shuffled};

/// So many members are asked until they fail, since a job that pauses soon ends, and only those that
/// are being asked wait to answer. One more changes all the time, in case these are late for every round.
const STEADY_LINES: usize = 3;
const RETRY_AFTER: Duration = Duration::from_millis(200);

pub struct Ordering<'a> {
    registry: &'a Registry,
    rpc: &'a RpcClient,
    request: Request,
    /// The latest that we have read, which serves while the store is down.
    view: Mutex<Option<Arc<View>>>,
    asked: Mutex<Vec<Peer>>,
    heard_at: Mutex<Instant>,
}

impl<'a> Ordering<'a> {
    pub fn new(registry: &'a Registry, rpc: &'a RpcClient, order: Order) -> Self {
        let (view, asked) = Default::default();
        let (request, heard_at) = (Request::Order(order), Mutex::new(Instant::now()));
        Self { registry, rpc, request, view, asked, heard_at }
    }

    /// `None` once no member has been heard for `patience`.
    pub async fn answer(&self, patience: Duration) -> Option<Answer> {
        let lines = (0..=STEADY_LINES).map(|line| Box::pin(self.ask(line < STEADY_LINES)));
        let silence = async {
            while self.heard_at.lock().elapsed() < patience {
                sleep(RETRY_AFTER).await;
            }
        };
        tokio::select! {
            (answer, ..) = select_all(lines) => Some(answer),
            () = silence => None,
        }
    }

    async fn ask(&self, is_steady: bool) -> Answer {
        loop {
            if let Some(member) = self.choose().await {
                loop {
                    match self.rpc.call(&member, &self.request).await {
                        Ok(Response::Answer(Some(answer))) => return answer,
                        Ok(Response::Answer(None)) => *self.heard_at.lock() = Instant::now(),
                        Err(DialError::Release(other)) => return Err(other.to_string()),
                        _ => break,
                    }
                    if !is_steady {
                        break;
                    }
                }
                self.asked.lock().retain(|other| *other != member);
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// A member that no other line is asking.
    async fn choose(&self) -> Option<Peer> {
        if let Ok(Some(view)) = self.registry.peek_view().await {
            *self.view.lock() = Some(view);
        }
        let (view, mut asked) = (self.view.lock().clone()?, self.asked.lock());
        let mut members = shuffled(&view, &self.rpc.identity.me).into_iter();
        let member = members.find(|member| !asked.contains(member))?;
        asked.push(member.clone());
        Some(member.clone())
    }
}
