//! The task that brings a worker up to date with the ring, and then asks for admission.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ringsum_protocol::{Blocked, Candidate, Incarnation, Peer, View};
use tokio::time::timeout;

use super::bootstrap::Bootstrap;
use super::fetch::{self, Lacking};
use super::gap::{CAUGHT_UP_WITHIN, Gap};
use crate::error::Error;
use crate::history::{Piece, Shards};
use crate::log::Level;
use crate::node::{Node, Settling};
use crate::rpc::{Request, Response, Standing, Supply, first_response, shuffled};

const POLL_EVERY: Duration = Duration::from_millis(100);
const MEMBERS_TRIED: usize = 8;

pub async fn keep_up(node: &Node) {
    let shards = node.state.lock().history.shards;
    let bootstrap = node.state.lock().catch_up.bootstrap.take();
    let mut task = CatchUpTask {
        node,
        shards,
        contact: None,
        gap: Gap::default(),
        asked: None,
        cleared: None,
        told_unreachable: false,
        bootstrap,
    };
    loop {
        if node.state.lock().is_caught_up() {
            node.rpc.hang_up();
            task.gap = Gap::default();
            node.lagging.notified().await;
            continue;
        }
        // Here, since a probe would not count what is being fetched, and so find the link slow.
        if !node.state.lock().is_awaited() {
            node.retest_link().await;
        }
        match task.poll().await {
            Ok(true) => {}
            Ok(false) => _ = timeout(POLL_EVERY, node.lagging.notified()).await,
            Err(error) => return node.fail(&mut node.state.lock(), error),
        }
    }
}

/// Asks the members of a view in the store for the one that they know to have taken effect.
pub async fn seek(node: &Node, stored: &View) {
    let members = shuffled(stored, node.me()).into_iter().take(MEMBERS_TRIED).collect();
    let ours = node.state.lock().worker.view().ring;
    let later = first_response(members, |member| async move {
        match node.rpc.call(member, &Request::View).await {
            Ok(Response::View(view)) if view.ring.number > ours.number => Some(view),
            _ => None,
        }
    });
    if let Some(view) = later.await {
        node.update(|state, now| state.worker.offer(view, now));
    }
}

struct CatchUpTask<'a> {
    node: &'a Node,
    shards: Shards,
    /// The member that answered last.
    contact: Option<Peer>,
    gap: Gap,
    /// When we last asked for admission, and in which ring.
    asked: Option<(Instant, u32)>,
    /// An earlier bearer of our name, which we have found dead or silent.
    cleared: Option<Incarnation>,
    told_unreachable: bool,
    /// Until we have the first model.
    bootstrap: Option<Bootstrap>,
}

impl CatchUpTask<'_> {
    /// Returns whether there is more to do at once.
    async fn poll(&mut self) -> Result<bool, Error> {
        let node = self.node;
        let view = node.state.lock().worker.view().clone();
        self.check_name(&view).await?;
        let found = self.find_member(&view).await;
        if let Some(bootstrap) = &mut self.bootstrap {
            bootstrap.check(node, &view, found.as_ref().map(|(_, standing)| standing)).await?;
        }
        let Some((contact, standing)) = found else {
            return self.ask_store(&view).await;
        };
        if standing.ring != view.ring {
            if let Ok(Response::View(view)) = node.rpc.call(&contact, &Request::View).await {
                node.update(|state, now| state.worker.offer(view, now));
            }
            return Ok(node.state.lock().worker.view().ring != view.ring);
        }
        self.contact = Some(contact.clone());
        self.gap.note_ring_at(standing.position.round);

        let (wants_snapshot, next_round, room) = {
            let mut state = node.state.lock();
            let (admitted, position) = (state.worker.rank().is_some(), state.worker.position());
            let joining = state.settling == Settling::Unknown;
            let catch_up = &mut state.catch_up;
            // Until the ring drops our earlier life, `join` does not return and nothing is
            // replayed.
            // If the ring cannot do that without us, only a fresher copy can bring us up to date.
            if joining && standing.blocked.is_some() && position.round < standing.position.round {
                catch_up.start_over(standing.position.round);
            }
            catch_up.target = catch_up.target.max(standing.position);
            catch_up.trouble.clone_from(&standing.blocked);
            // Without a model to load, a newcomer needs only the codec's state at its first step.
            let may_fetch = catch_up.snapshot.is_none() && (node.config.shares_model || admitted);
            let room = catch_up.has_room();
            (
                catch_up.needs_snapshot && may_fetch,
                position.round + catch_up.missed.len() as u64,
                room,
            )
        };
        if wants_snapshot {
            let donor = (standing.model >= Supply::AtNextCall).then_some(contact);
            self.fetch_snapshot(&view, donor).await;
            return Ok(false);
        }
        self.ask_for_admission(&view, &standing).await;
        if room && next_round < standing.position.round {
            let needed = standing.blocked.is_some();
            return self.fetch_rounds(&view, next_round..standing.position.round, needed).await;
        }
        Ok(false)
    }

    async fn check_name(&mut self, view: &View) -> Result<(), Error> {
        let me = self.node.me();
        if let Some((bearer, _)) = view.find(&me.name)
            && bearer != me
            && self.cleared != Some(bearer.incarnation)
        {
            if self.node.rpc.reaches(bearer).await {
                return Err(Error::name_taken(bearer));
            }
            self.cleared = Some(bearer.incarnation);
        }
        Ok(())
    }

    /// A member that is not behind us in its ring.
    async fn find_member(&mut self, view: &View) -> Option<(Peer, Standing)> {
        let last = self.contact.take().filter(|last| view.rank_of(last.incarnation).is_some());
        let others = shuffled(view, self.node.me()).into_iter().take(MEMBERS_TRIED);
        let rpc = &self.node.rpc;
        first_response(Vec::from_iter(last.iter().chain(others)), |member| async move {
            match rpc.call(member, &Request::Standing).await {
                Ok(Response::Standing(standing)) if standing.ring.number >= view.ring.number => {
                    Some((member.clone(), standing))
                }
                _ => None,
            }
        })
        .await
    }

    /// Nobody of the ring that we know answers, but there may be a later one.
    async fn ask_store(&mut self, view: &View) -> Result<bool, Error> {
        let stored = self.node.registry.peek_view().await.ok().flatten();
        let later = stored.filter(|s| s.run == view.run && s.ring.number > view.ring.number);
        if let Some(later) = later {
            seek(self.node, &later).await;
        }
        let state = &mut *self.node.state.lock();
        if state.worker.view().ring != view.ring {
            return Ok(true);
        }
        // A worker that never was admitted has nothing to lose, and the rest may be bootstrapping
        // anew.
        if !state.catch_up.ever_admitted && state.catch_up.needs_snapshot {
            return Err(Error::JobGone);
        }
        state.catch_up.trouble = Some(Blocked::Evicted.to_string());
        Ok(false)
    }

    async fn fetch_snapshot(&mut self, view: &View, contact: Option<Peer>) {
        let node = self.node;
        let parent = self.bootstrap.as_mut().and_then(|bootstrap| bootstrap.parent.take());
        self.contact = None;
        let Some(donor) = parent.or(contact) else { return };
        let round = node.state.lock().catch_up.useless_before;
        if let Some(snapshot) =
            fetch::snapshot(&node.rpc, view, &donor, node.config.shares_model, round).await
        {
            self.bootstrap = None;
            node.state.lock().catch_up.snapshot = Some(Arc::new(snapshot));
            node.news.notify_all();
        }
    }

    /// `needed`: the ring cannot go on as it is, and so will not drop the holders that are silent.
    async fn fetch_rounds(
        &mut self,
        view: &View,
        rounds: std::ops::Range<u64>,
        needed: bool,
    ) -> Result<bool, Error> {
        let node = self.node;
        self.gap.note_fetch(rounds.clone());
        let has_room = || node.state.lock().catch_up.has_room();
        let deliver = |pieces: Vec<Piece>| {
            let catch_up = &mut node.state.lock().catch_up;
            // The caller may have given up on replay meanwhile.
            if !catch_up.needs_snapshot {
                catch_up.missed.extend(pieces.into_iter().map(Arc::new));
            }
            node.news.notify_all();
        };
        let ring_changed = async {
            while node.state.lock().worker.view().ring == view.ring {
                tokio::time::sleep(POLL_EVERY).await;
            }
        };
        let fetching = fetch::rounds(&node.rpc, view, self.shards, rounds, has_room, deliver);
        let fetched = tokio::select! {
            fetched = fetching => fetched,
            () = ring_changed => return Ok(false),
        };
        let mut state = node.state.lock();
        match fetched {
            Ok(()) => Ok(true),
            Err(Lacking::Disputed(round)) => {
                Err(Error::contradiction(format!("hold different results for round {round}")))
            }
            Err(Lacking::ForNow) if !(needed && node.config.shares_model) => Ok(false),
            // What has been fetched is replayed first, since the caller may be in the middle of it.
            Err(_) if !state.catch_up.missed.is_empty() => Ok(false),
            Err(_) => {
                state.fall_back_on_snapshot(node, "the members no longer hold").map(|()| true)
            }
        }
    }

    /// A worker that can dial but cannot be dialled would stall every ring that it is given.
    async fn is_unreachable(&mut self) -> bool {
        let (node, Some(contact)) = (self.node, &self.contact) else { return false };
        let request = Request::Reach(node.me().clone());
        let failed = matches!(node.rpc.call(contact, &request).await, Ok(Response::Reached(false)));
        if failed && !std::mem::replace(&mut self.told_unreachable, true) {
            let line = format!(
                "{} cannot reach this worker at {}, so it stays out of the ring; mend the network \
                 or, if that address is wrong, set RINGSUM_LISTEN or RINGSUM_ADVERTISE",
                contact.name,
                node.me().address
            );
            node.say(Level::Error, line);
        }
        failed
    }

    async fn ask_for_admission(&mut self, view: &View, standing: &Standing) {
        let node = self.node;
        let recently = |(at, ring): (Instant, u32)| {
            ring == view.ring.number && at.elapsed() < CAUGHT_UP_WITHIN
        };
        let unreachable = {
            let state = node.state.lock();
            let (catch_up, round) = (&state.catch_up, state.worker.position().round);
            let unfetched =
                standing.position.round.saturating_sub(round + catch_up.missed.len() as u64);
            let caught_up = match catch_up.needs_snapshot {
                true => !node.config.shares_model,
                false => self.gap.is_narrow(round, unfetched, self.shards.result_bytes),
            };
            let wanted = catch_up.caller_seen.is_some_and(|at| at.elapsed() < CAUGHT_UP_WITHIN);
            // A ring that cannot go on needs us, however we have behaved.
            let needed = standing.stalled;
            let rested = needed || state.worker.is_rested(node.now());
            let fit = standing.blocked.is_some() || !state.slow_link.is_slow();
            if state.worker.rank().is_some()
                || !(caught_up && wanted && rested && fit)
                || self.asked.is_some_and(recently)
            {
                return;
            }
            if needed { HashSet::new() } else { catch_up.unreachable.clone() }
        };
        let members = || view.members.iter().map(|member| &member.worker);
        // A partition that is still there would only stall the ring, and have us evicted again.
        for member in
            Vec::from_iter(members().filter(|member| unreachable.contains(&member.incarnation)))
        {
            if !node.rpc.reaches(member).await {
                let trouble =
                    format!("this worker has been evicted, and still cannot reach {}", member.name);
                node.state.lock().catch_up.trouble = Some(trouble);
                return;
            }
        }

        if !standing.stalled && self.is_unreachable().await {
            return;
        }

        let Some(holdings) = node.workspace.try_read().map(|w| w.residual.holdings()) else {
            return;
        };
        let candidate = Candidate { worker: node.me().clone(), holds: holdings.versions(view.run) };
        let request = &Request::Admit { candidate, ring: view.ring };
        // All candidates ask the same member, so that one view change admits them all.
        let asked = first_response(Vec::from_iter(members()), |member| async move {
            matches!(node.rpc.call(member, request).await, Ok(Response::Done)).then_some(())
        });
        self.asked = asked.await.map(|()| (Instant::now(), view.ring.number));
    }
}
