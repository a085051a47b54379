//! The task that brings a worker level with the ring, and then asks for its seat.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ringsum_protocol::{Blocked, Candidate, Incarnation, Record, Worker};
use tokio::time::timeout;

use super::fetch::{self, Lacking};
use super::founding::Founding;
use super::gap::{Gap, LEVEL_WITHIN};
use crate::call::{Answer, Ask, Standing, Supply, first_answer, shuffled};
use crate::error::Error;
use crate::history::{Piece, Shares};
use crate::log::Level;
use crate::node::{Node, Settling};

const POLL_EVERY: Duration = Duration::from_millis(100);
const MEMBERS_TRIED: usize = 8;

pub async fn keep_up(node: &Node) {
    let shares = node.state.lock().history.shares;
    let founding = node.state.lock().catch_up.founding.take();
    let mut chase = Chase {
        node,
        shares,
        contact: None,
        gap: Gap::default(),
        asked: None,
        cleared: None,
        told_unreachable: false,
        founding,
    };
    loop {
        if node.state.lock().is_level() {
            node.phone.hang_up();
            chase.gap = Gap::default();
            node.lagging.notified().await;
            continue;
        }
        // Here, since a probe would not count what is being fetched, and so find the link slow.
        if !node.state.lock().is_awaited() {
            node.retest_link().await;
        }
        match chase.round().await {
            Ok(true) => {}
            Ok(false) => _ = timeout(POLL_EVERY, node.lagging.notified()).await,
            Err(error) => return node.fail(&mut node.state.lock(), error),
        }
    }
}

/// Asks the members of a record in the store for the one that they know to have taken effect.
pub async fn seek(node: &Node, stored: &Record) {
    let members = shuffled(stored, node.me()).into_iter().take(MEMBERS_TRIED).collect();
    let ours = node.state.lock().member.record().ring;
    let later = first_answer(members, |member| async move {
        match node.phone.ask(member, &Ask::Record).await {
            Ok(Answer::Record(record)) if record.ring.number > ours.number => Some(record),
            _ => None,
        }
    });
    if let Some(record) = later.await {
        node.update(|state, now| state.member.offer(record, now));
    }
}

struct Chase<'a> {
    node: &'a Node,
    shares: Shares,
    /// The member that answered last.
    contact: Option<Worker>,
    gap: Gap,
    /// When we last asked for a seat, and in which ring.
    asked: Option<(Instant, u32)>,
    /// An earlier bearer of our name, which we have found dead or silent.
    cleared: Option<Incarnation>,
    told_unreachable: bool,
    /// Until we have the first model.
    founding: Option<Founding>,
}

impl Chase<'_> {
    /// Returns whether there is more to do at once.
    async fn round(&mut self) -> Result<bool, Error> {
        let node = self.node;
        let record = node.state.lock().member.record().clone();
        self.check_name(&record).await?;
        let found = self.find_member(&record).await;
        if let Some(founding) = &mut self.founding {
            founding.check(node, &record, found.as_ref().map(|(_, standing)| standing)).await?;
        }
        let Some((contact, standing)) = found else {
            return self.ask_store(&record).await;
        };
        if standing.ring != record.ring {
            if let Ok(Answer::Record(record)) = node.phone.ask(&contact, &Ask::Record).await {
                node.update(|state, now| state.member.offer(record, now));
            }
            return Ok(node.state.lock().member.record().ring != record.ring);
        }
        self.contact = Some(contact.clone());
        self.gap.note_ring_at(standing.position.turn);

        let (wants_snapshot, next_turn, room) = {
            let mut state = node.state.lock();
            let (seated, position) = (state.member.place().is_some(), state.member.position());
            let joining = state.settling == Settling::Unknown;
            let catch_up = &mut state.catch_up;
            // Until the ring drops our earlier life, `join` does not return and nothing is replayed.
            // If the ring cannot do that without us, only a fresher copy can bring us level.
            if joining && standing.blocked.is_some() && position.turn < standing.position.turn {
                catch_up.start_over(standing.position.turn);
            }
            catch_up.target = catch_up.target.max(standing.position);
            catch_up.trouble.clone_from(&standing.blocked);
            // Without a model to load, a newcomer needs only the codec's state at its first step.
            let may_fetch = catch_up.snapshot.is_none() && (node.config.shares_model || seated);
            let room = catch_up.has_room();
            (
                catch_up.needs_snapshot && may_fetch,
                position.turn + catch_up.missed.len() as u64,
                room,
            )
        };
        if wants_snapshot {
            let donor = (standing.model >= Supply::AtNextCall).then_some(contact);
            self.fetch_snapshot(&record, donor).await;
            return Ok(false);
        }
        self.ask_for_seat(&record, &standing).await;
        if room && next_turn < standing.position.turn {
            let needed = standing.blocked.is_some();
            return self.fetch_turns(&record, next_turn..standing.position.turn, needed).await;
        }
        Ok(false)
    }

    async fn check_name(&mut self, record: &Record) -> Result<(), Error> {
        let me = self.node.me();
        if let Some((bearer, _)) = record.find(&me.name)
            && bearer != me
            && self.cleared != Some(bearer.incarnation)
        {
            if self.node.phone.reaches(bearer).await {
                return Err(Error::name_taken(bearer));
            }
            self.cleared = Some(bearer.incarnation);
        }
        Ok(())
    }

    /// A member that is not behind us in its ring.
    async fn find_member(&mut self, record: &Record) -> Option<(Worker, Standing)> {
        let last = self.contact.take().filter(|last| record.place_of(last.incarnation).is_some());
        let others = shuffled(record, self.node.me()).into_iter().take(MEMBERS_TRIED);
        let phone = &self.node.phone;
        first_answer(Vec::from_iter(last.iter().chain(others)), |member| async move {
            match phone.ask(member, &Ask::Standing).await {
                Ok(Answer::Standing(standing)) if standing.ring.number >= record.ring.number => {
                    Some((member.clone(), standing))
                }
                _ => None,
            }
        })
        .await
    }

    /// Nobody of the ring that we know answers, but there may be a later one.
    async fn ask_store(&mut self, record: &Record) -> Result<bool, Error> {
        let stored = self.node.registry.peek_record().await.ok().flatten();
        let later = stored.filter(|s| s.run == record.run && s.ring.number > record.ring.number);
        if let Some(later) = later {
            seek(self.node, &later).await;
        }
        let state = &mut *self.node.state.lock();
        if state.member.record().ring != record.ring {
            return Ok(true);
        }
        // A worker that never had a seat has nothing to lose, and the rest may be founding anew.
        if !state.catch_up.ever_seated && state.catch_up.needs_snapshot {
            return Err(Error::JobGone);
        }
        state.catch_up.trouble = Some(Blocked::LeftOut.to_string());
        Ok(false)
    }

    async fn fetch_snapshot(&mut self, record: &Record, contact: Option<Worker>) {
        let node = self.node;
        let parent = self.founding.as_mut().and_then(|founding| founding.parent.take());
        self.contact = None;
        let Some(donor) = parent.or(contact) else { return };
        let turn = node.state.lock().catch_up.useless_before;
        if let Some(snapshot) =
            fetch::snapshot(&node.phone, record, &donor, node.config.shares_model, turn).await
        {
            self.founding = None;
            node.state.lock().catch_up.snapshot = Some(Arc::new(snapshot));
            node.news.notify_all();
        }
    }

    /// `needed`: the ring cannot go on as it is, and so will not drop the keepers that are silent.
    async fn fetch_turns(
        &mut self,
        record: &Record,
        turns: std::ops::Range<u64>,
        needed: bool,
    ) -> Result<bool, Error> {
        let node = self.node;
        self.gap.note_fetch(turns.clone());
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
            while node.state.lock().member.record().ring == record.ring {
                tokio::time::sleep(POLL_EVERY).await;
            }
        };
        let fetching = fetch::turns(&node.phone, record, self.shares, turns, has_room, deliver);
        let fetched = tokio::select! {
            fetched = fetching => fetched,
            () = ring_changed => return Ok(false),
        };
        let mut state = node.state.lock();
        match fetched {
            Ok(()) => Ok(true),
            Err(Lacking::Disputed(turn)) => {
                Err(Error::contradiction(format!("hold different results for turn {turn}")))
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
        let ask = Ask::Reach(node.me().clone());
        let failed = matches!(node.phone.ask(contact, &ask).await, Ok(Answer::Reached(false)));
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

    async fn ask_for_seat(&mut self, record: &Record, standing: &Standing) {
        let node = self.node;
        let recently =
            |(at, ring): (Instant, u32)| ring == record.ring.number && at.elapsed() < LEVEL_WITHIN;
        let unreachable = {
            let state = node.state.lock();
            let (catch_up, turn) = (&state.catch_up, state.member.position().turn);
            let unfetched =
                standing.position.turn.saturating_sub(turn + catch_up.missed.len() as u64);
            let level = match catch_up.needs_snapshot {
                true => !node.config.shares_model,
                false => self.gap.is_narrow(turn, unfetched, self.shares.result_bytes),
            };
            let wanted = catch_up.caller_seen.is_some_and(|at| at.elapsed() < LEVEL_WITHIN);
            // A ring that cannot go on needs us, however we have behaved.
            let needed = standing.stalled;
            let rested = needed || state.member.is_rested(node.now());
            let fit = standing.blocked.is_some() || !state.slow_link.is_slow();
            if state.member.place().is_some()
                || !(level && wanted && rested && fit)
                || self.asked.is_some_and(recently)
            {
                return;
            }
            if needed { HashSet::new() } else { catch_up.unreachable.clone() }
        };
        let members = || record.members.iter().map(|seat| &seat.worker);
        // A cut that is still there would only stall the ring, and have us left out again.
        for member in
            Vec::from_iter(members().filter(|member| unreachable.contains(&member.incarnation)))
        {
            if !node.phone.reaches(member).await {
                let trouble = format!(
                    "this worker has been left out, and still cannot reach {}",
                    member.name
                );
                node.state.lock().catch_up.trouble = Some(trouble);
                return;
            }
        }

        if !standing.stalled && self.is_unreachable().await {
            return;
        }

        let Some(holdings) =
            node.workspace.try_write().map(|mut workspace| workspace.residual.holdings())
        else {
            return;
        };
        let holds =
            holdings.into_iter().filter(|stamp| stamp.run == record.run).map(|stamp| stamp.account);
        let candidate = Candidate { worker: node.me().clone(), holds: holds.collect() };
        let ask = &Ask::Admit { candidate, ring: record.ring };
        // All candidates ask the same member, so that one change of ring admits them all.
        let asked = first_answer(Vec::from_iter(members()), |member| async move {
            matches!(node.phone.ask(member, ask).await, Ok(Answer::Done)).then_some(())
        });
        self.asked = asked.await.map(|()| (Instant::now(), record.ring.number));
    }
}
