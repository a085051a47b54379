//! A member's side of a snapshot: copying its slice at the agreed round, and serving it.
//!
//! A sponsor first looks at its own state. If that is small or serialized, it keeps a whole copy.
//! Otherwise its votes ask every member to copy a slice. A ring that is stuck commits no votes, but
//! then its models do not change either, so chunks are read from them in place. If it commits after
//! all, members copy their slices before their models move on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::layout::Slices;
use super::message::{Chunk, Demand, Holders, Manifest, Outline, Progress, Response, Wish, hash};
use super::{Call, Context, Reply, Task};
use crate::view::{Peer, View};

/// A state of up to this size is not worth the trouble of the whole ring.
const SMALL_STATE_BYTES: u64 = 1 << 20;
/// A second snapshot serves a worker that died after the first was taken. A third has to wait.
const MOST_SNAPSHOTS: usize = 2;
/// While two snapshots are held, a spare above this size is not, so that memory stays at two slices.
const SMALL_SPARE_BYTES: u64 = 64 << 20;
/// A joiner that has not been heard from for this long has gone.
const LEASE: Duration = Duration::from_secs(10);
/// An older snapshot would leave a new joiner too much to replay.
const SHARED_FOR: Duration = Duration::from_secs(30);
/// History is kept for this long after a joiner's last request, while it loads and begins to replay.
const HISTORY_FOR: Duration = Duration::from_secs(30);
/// After our state could not be copied, we do not try again for this long.
const REFUSE_FOR: Duration = Duration::from_secs(10);
/// With fewer donors than this, a joiner takes enough of each one's link to slow a step.
const YIELD_BELOW_DONORS: usize = 12;
const LONGEST_YIELD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Donor {
    /// In the order in which they were offered their snapshots.
    joiners: Vec<Joiner>,
    snapshots: Vec<Snapshot>,
    /// Rounds at which the members of these views copy their slices, and our caller has yet to reach.
    due: Vec<(u64, Arc<View>)>,
    /// The caller's state, for as long as it stays in its call.
    open: Option<Arc<Outline>>,
    /// The id and round of the state that we last offered to be read in place from all members.
    in_place: Option<(u64, u64)>,
    is_describing: bool,
    /// The state was fit for slicing when we last looked.
    is_large: bool,
    /// Its size then, and whether a joiner has come since, for whom it is worth another look.
    state_bytes: u64,
    is_size_stale: bool,
    copies_made: u64,
    failure: Option<(Duration, String)>,
    last_request: Option<Duration>,
    /// The first round that our votes have asked the ring to keep for a joiner.
    history_from: Option<u64>,
    link: Link,
}

struct Joiner {
    peer: Peer,
    /// Until it is offered a snapshot that will last.
    wish: Option<Wish>,
    snapshot: Option<u64>,
    progress: Progress,
    heard: Duration,
}

struct Snapshot {
    manifest: Manifest,
    chunks: BTreeMap<usize, Chunk>,
    /// Each of these is copied in one task, so that a lack of memory costs the spare first.
    to_copy: Vec<Vec<usize>>,
    spare: Vec<usize>,
    taken: Duration,
    used: Duration,
}

/// Gives a step the link first, for as long as the joiners have had it since the last step.
#[derive(Default)]
struct Link {
    idle_since: Option<Duration>,
    yields_until: Duration,
}

impl Link {
    fn observe(&mut self, is_exchanging: bool, now: Duration) {
        if !is_exchanging {
            self.idle_since.get_or_insert(now);
            self.yields_until = now;
        } else if let Some(since) = self.idle_since.take() {
            self.yields_until = now + LONGEST_YIELD.min(now - since);
        }
    }
}

impl Snapshot {
    fn is_whole(&self) -> bool {
        matches!(self.manifest.holders, Holders::Sponsor)
    }

    fn suits(&self, wish: &Wish, now: Duration) -> bool {
        self.manifest.round() >= wish.not_before
            && (self.is_whole() || !wish.whole)
            && wish.avoid != Some(self.manifest.id)
            && now < self.taken + SHARED_FOR
    }

    fn is_in_use(&self, joiners: &[Joiner], now: Duration) -> bool {
        joiners.iter().any(|joiner| {
            joiner.snapshot == Some(self.manifest.id)
                || joiner.wish.is_some_and(|wish| self.suits(&wish, now))
        })
    }

    fn has_few_donors(&self) -> bool {
        let Manifest { outline, holders, .. } = &self.manifest;
        match holders {
            Holders::Sponsor | Holders::Founders => outline.total_bytes > SMALL_STATE_BYTES,
            Holders::Members(members) => {
                Slices::new(outline.chunks(), members.len(), 0).count() < YIELD_BELOW_DONORS
            }
        }
    }
}

impl Donor {
    pub fn is_idle(&self) -> bool {
        self.last_request.is_none() && self.snapshots.is_empty() && self.due.is_empty()
    }

    pub fn wants_history(&self) -> bool {
        self.last_request.is_some()
    }

    pub fn joiners(&self) -> impl Iterator<Item = (&Peer, Progress)> {
        self.joiners.iter().map(|joiner| (&joiner.peer, joiner.progress))
    }

    pub fn is_copy_due(&self) -> bool {
        !self.due.is_empty() || self.snapshots.iter().any(|snapshot| !snapshot.to_copy.is_empty())
    }

    pub fn held_bytes(&self) -> u64 {
        let lengths = |snapshot: &Snapshot| -> u64 {
            let chunks = snapshot.manifest.outline.chunks();
            snapshot.chunks.keys().map(|&index| chunks.len(index)).sum()
        };
        self.snapshots.iter().map(lengths).sum()
    }

    pub fn tick(&mut self, context: &Context) {
        let now = context.now;
        self.link.observe(context.is_exchanging, now);
        self.joiners.retain(|joiner| now < joiner.heard + LEASE);
        self.failure.take_if(|(at, _)| now >= *at + REFUSE_FOR);
        self.last_request.take_if(|at| now >= *at + HISTORY_FOR);
        // Slices are let go by a commit. An evicted member hears of none.
        let keeps_slices = context.view.rank_of(context.me.incarnation).is_some();
        self.snapshots.retain(|snapshot| {
            snapshot.is_in_use(&self.joiners, now)
                || (!snapshot.is_whole() && (keeps_slices || now < snapshot.used + LEASE))
        });
        if !context.is_caught_up {
            self.due.clear();
        }
        self.in_place.take_if(|&mut (_, round)| round < context.position.round);
        let unvoted = context.position.round + u64::from(context.has_voted);
        self.history_from =
            self.last_request.map(|_| self.history_from.map_or(unvoted, |from| from.min(unvoted)));
    }

    fn has_room(&self) -> bool {
        self.snapshots.len() + self.due.len() < MOST_SNAPSHOTS
    }

    /// The wishes that nothing held or due will meet, if there is room for another snapshot.
    fn unmet_wishes(&self, now: Duration) -> impl Iterator<Item = Wish> {
        self.joiners.iter().filter_map(|joiner| joiner.wish).filter(move |wish| {
            self.has_room()
                && self.failure.is_none()
                && !self.snapshots.iter().any(|snapshot| snapshot.suits(wish, now))
                && (wish.whole || self.due.iter().all(|&(round, _)| round < wish.not_before))
        })
    }

    pub fn demand(&self, now: Duration) -> Demand {
        let in_use = self.snapshots.iter().filter(|snapshot| {
            !snapshot.is_whole()
                && (snapshot.is_in_use(&self.joiners, now) || now < snapshot.used + LEASE / 4)
        });
        let rounds = in_use.map(|snapshot| snapshot.manifest.round());
        let awaited = self.due.iter().filter(|_| !self.joiners.is_empty()).map(|&(round, _)| round);
        let is_read = |id| self.joiners.iter().any(|joiner| joiner.snapshot == Some(id));
        let read_in_place = self.in_place.filter(|&(id, _)| is_read(id)).map(|(_, round)| round);
        Demand {
            read_in_place,
            take: self.is_large && self.unmet_wishes(now).any(|wish| !wish.whole),
            is_full: !self.has_room(),
            state_mib: if self.joiners.is_empty() { 0 } else { (self.state_bytes >> 20) as u32 },
            keep_from: rounds.chain(awaited).chain(read_in_place).min(),
        }
    }

    /// The members of `view` have committed the round before `next_round`. Returns whether we are
    /// now to copy a slice.
    pub fn committed(
        &mut self,
        demand: Demand,
        next_round: u64,
        view: &Arc<View>,
        now: Duration,
    ) -> bool {
        let is_kept = |round| demand.keep_from.is_some_and(|from| round >= from);
        self.snapshots.retain(|snapshot| snapshot.is_whole() || is_kept(snapshot.manifest.round()));
        self.due.retain(|&(round, _)| is_kept(round));
        let read_in_place = demand.read_in_place.filter(|&round| round + 1 == next_round);
        let taken = (demand.take && !demand.is_full).then_some(next_round);
        let Some(round) = read_in_place.or(taken) else { return false };
        let slices = self.snapshots.iter().filter(|snapshot| !snapshot.is_whole());
        let is_taken = slices.map(|snapshot| snapshot.manifest.round()).any(|held| held == round)
            || self.due.iter().any(|&(due, _)| due == round);
        let is_due = !is_taken && self.has_room();
        if is_due {
            self.due.push((round, view.clone()));
            self.last_request = Some(now);
        }
        is_due
    }

    fn joiner(&mut self, peer: &Peer, now: Duration) -> &mut Joiner {
        self.is_size_stale |= self.last_request.replace(now).is_none();
        self.joiners.retain(|joiner| joiner.peer.name != peer.name || joiner.peer == *peer);
        let known = self.joiners.iter().position(|joiner| joiner.peer == *peer);
        let index = known.unwrap_or_else(|| {
            let (peer, progress) = (peer.clone(), Progress::default());
            self.joiners.push(Joiner { peer, wish: None, snapshot: None, progress, heard: now });
            self.joiners.len() - 1
        });
        self.joiners[index].heard = now;
        &mut self.joiners[index]
    }

    /// Returns whether the joiner has come further.
    pub fn note_progress(&mut self, from: &Peer, id: u64, new: Progress, now: Duration) -> bool {
        let joiner = self.joiner(from, now);
        joiner.snapshot = Some(id);
        std::mem::replace(&mut joiner.progress, new).done_bytes < new.done_bytes
    }

    pub fn release(&mut self, from: &Peer) {
        self.joiners.retain(|joiner| joiner.peer != *from);
    }

    /// Its request for the next one may have overtaken this.
    pub fn release_snapshot(&mut self, from: &Peer, id: u64) {
        self.joiners.retain(|joiner| joiner.peer != *from || joiner.snapshot != Some(id));
    }

    /// Whether a snapshot of the caller's state as it is now would do, with the history after it.
    fn is_in_time(&self, wish: &Wish, call: &Call) -> bool {
        let round = call.seen.round;
        round >= wish.not_before && self.history_from.is_some_and(|from| from <= round)
    }

    pub fn offer(
        &mut self,
        to: &Peer,
        wish: Wish,
        call: Option<&Call>,
        context: &Context,
    ) -> Reply {
        let now = context.now;
        // Another member may have committed the round that we cannot, while our ring is blocked.
        if context.is_blocked && context.position.round < wish.not_before {
            self.release(to);
            return Reply::Now(Response::Lacking);
        }
        // Once we have voted, it is too late to ask that the models be copied.
        let is_stuck = call.is_some_and(|call| call.is_stuck(context)) && !context.has_voted;
        let suits = |snapshot: &&Snapshot| snapshot.suits(&wish, now);
        let held = self.snapshots.iter().rev().find(suits).filter(|held| held.to_copy.is_empty());
        let (manifest, will_last) = match (held, &self.failure, &self.open, call) {
            (Some(held), ..) => (Some(held.manifest.clone()), true),
            (None, Some((_, why)), ..) => {
                let response = Response::Failed(why.clone());
                self.release(to);
                return Reply::Now(response);
            }
            (None, None, Some(outline), Some(call))
                if is_stuck && outline.is_in_place && self.is_in_time(&wish, call) =>
            {
                if !wish.whole {
                    self.in_place = Some((outline.digest(), call.seen.round));
                }
                let holders = match wish.whole {
                    true => Holders::Sponsor,
                    false => Holders::members_of(context.view),
                };
                (Some(Manifest { id: outline.digest(), outline: outline.clone(), holders }), false)
            }
            _ => (None, false),
        };
        // It goes to the end of the line, unless it is already in line for this snapshot. Those
        // behind it then take from it, so it must not take from them.
        let snapshot = manifest.as_ref().map(|manifest| manifest.id);
        self.joiners.retain(|joiner| joiner.peer != *to || joiner.snapshot == snapshot);
        let joiner = self.joiner(to, now);
        (joiner.wish, joiner.snapshot) = (Some(wish).filter(|_| !will_last), snapshot);
        let Some(manifest) = manifest else {
            return Reply::Later(if call.is_some() { Response::NotYet } else { Response::Away });
        };
        // Each joiner takes from the one before it, so that a rack's uplink, or a lone donor's
        // link, carries the snapshot once. Otherwise the donors have more to spare than a joiner.
        let is_alone = matches!(manifest.holders, Holders::Sponsor);
        let earlier = self.joiners.iter().take_while(|joiner| joiner.peer != *to);
        let relay = earlier
            .filter(|other| other.snapshot == Some(manifest.id))
            .filter(|other| is_alone || other.peer.rack == to.rack)
            .filter(|_| manifest.outline.total_bytes > SMALL_STATE_BYTES)
            .last()
            .map(|other| other.peer.clone());
        Reply::Now(Response::Offer { manifest, ring: context.view.ring, relay })
    }

    pub fn chunk(
        &mut self,
        (id, round, index): (u64, u64, usize),
        call: Option<&Call>,
        context: &Context,
    ) -> Reply {
        let now = context.now;
        let mut differs = false;
        for snapshot in &mut self.snapshots {
            if snapshot.manifest.id != id {
                differs |= snapshot.manifest.round() == round && !snapshot.is_whole();
            } else if let Some(chunk) = snapshot.chunks.get(&index) {
                (snapshot.used, self.last_request) = (now, Some(now));
                let response = Response::Chunk(chunk.clone());
                let yields = now < self.link.yields_until && snapshot.has_few_donors();
                return if yields { Reply::Later(Response::NotYet) } else { Reply::Now(response) };
            } else if !snapshot.to_copy.is_empty() {
                return Reply::Later(Response::NotYet);
            }
        }
        let is_due = self.due.iter().any(|&(due, _)| due == round);
        // The commit that makes it due may still be on its way to us, unless our ring is blocked.
        let is_ahead = context.position.round < round && !context.is_blocked;
        let may_come =
            is_due || (context.is_caught_up && (is_ahead || context.position.round == round));
        let Some(call) = call.filter(|call| call.seen.round == round && context.is_caught_up)
        else {
            return Reply::Now(match (differs, may_come) {
                (true, _) => Response::Differs,
                (false, true) => Response::Away,
                (false, false) => Response::Lacking,
            });
        };
        match &self.open {
            _ if differs => Reply::Now(Response::Differs),
            _ if self.failure.is_some() => Reply::Now(Response::Lacking),
            _ if is_due => Reply::Later(Response::NotYet),
            _ if !call.is_stuck(context) => Reply::Now(Response::Away),
            None => Reply::Describe,
            Some(outline) if outline.digest() != id => Reply::Now(Response::Differs),
            Some(outline) if index < outline.chunks().count() => {
                Reply::Read(outline.chunks(), None)
            }
            Some(_) => Reply::Now(Response::Lacking),
        }
    }

    pub fn next_task(&mut self, call: &Call, context: &Context) -> Option<Task> {
        if !context.is_caught_up {
            return None;
        }
        let (round, now) = (call.seen.round, context.now);
        self.due.retain(|&(due, _)| due >= round);
        // The copy is made while the caller has to wait for the step anyway.
        let is_due = self.due.first().is_some_and(|&(due, _)| due == round)
            && (call.has_handed_in || context.position.round > round || call.is_stuck(context));
        let wishes = Vec::from_iter(self.unmet_wishes(now).filter(|w| self.is_in_time(w, call)));
        let wants_whole = wishes.iter().any(|wish| wish.whole || !self.is_large);
        let wants_in_place = self.failure.is_none()
            && call.is_stuck(context)
            && self.joiners.iter().filter_map(|j| j.wish).any(|wish| self.is_in_time(&wish, call))
            // Only a commit makes room for a copy, and the ring may be waiting for this joiner.
            && (self.is_large || !self.has_room());

        if is_due || wants_whole || wants_in_place || (self.is_size_stale && !wishes.is_empty()) {
            let Some(outline) = self.open.clone() else { return Some(self.describe()) };
            if is_due {
                let (_, view) = self.due.remove(0);
                self.take_slices(outline, view, context);
            } else if wants_whole && !wants_in_place {
                self.take_whole(outline, context);
            }
        }
        let snapshot = self.snapshots.iter().find(|snapshot| !snapshot.to_copy.is_empty())?;
        let Manifest { id, outline, .. } = &snapshot.manifest;
        Some(Task::Copy { id: *id, chunks: outline.chunks(), indices: snapshot.to_copy[0].clone() })
    }

    pub fn describe(&mut self) -> Task {
        self.is_describing = true;
        Task::Describe
    }

    fn take_whole(&mut self, outline: Arc<Outline>, Context { me, now, .. }: &Context) {
        self.copies_made += 1;
        let id = hash([outline.digest(), me.incarnation.0, self.copies_made]);
        let all = (0..outline.chunks().count()).collect();
        self.hold(Manifest { id, outline, holders: Holders::Sponsor }, [all, vec![]], *now);
    }

    fn take_slices(&mut self, outline: Arc<Outline>, view: Arc<View>, context: &Context) {
        let (chunks, members) = (outline.chunks(), view.members.len());
        let slices = Slices::new(chunks, members, outline.position.round);
        let rank = view.rank_of(context.me.incarnation);
        let mut ours = rank.map(|rank| slices.chunks_of(rank)).unwrap_or_default();
        if let [earlier] = &mut self.snapshots[..]
            && chunks.total_bytes / slices.count() as u64 > SMALL_SPARE_BYTES
        {
            ours[1].clear();
            earlier.spare.drain(..).for_each(|index| _ = earlier.chunks.remove(&index));
        }
        let manifest =
            Manifest { id: outline.digest(), outline, holders: Holders::members_of(&view) };
        self.hold(manifest, ours, context.now);
    }

    fn hold(&mut self, manifest: Manifest, [own, spare]: [Vec<usize>; 2], now: Duration) {
        let to_copy = [own, spare.clone()].into_iter().filter(|part| !part.is_empty()).collect();
        let chunks = BTreeMap::new();
        self.snapshots.push(Snapshot { manifest, chunks, to_copy, spare, taken: now, used: now });
    }

    /// Notes what the state is like. Returns whether it was we who asked.
    pub fn described(&mut self, outline: &Arc<Outline>) -> bool {
        (self.state_bytes, self.is_size_stale) = (outline.total_bytes, false);
        self.is_large = outline.is_in_place && outline.total_bytes > SMALL_STATE_BYTES;
        let was_asked = std::mem::take(&mut self.is_describing);
        self.open = was_asked.then(|| outline.clone());
        was_asked
    }

    pub fn copied(&mut self, id: u64, chunks: Vec<Chunk>) {
        let is_it = |snapshot: &&mut Snapshot| snapshot.manifest.id == id;
        if let Some(snapshot) = self.snapshots.iter_mut().find(is_it) {
            snapshot.chunks.extend(snapshot.to_copy.remove(0).into_iter().zip(chunks));
        }
    }

    /// Our state could not be described or copied. Whatever has been copied is still good.
    pub fn failed(&mut self, why: String, round: u64, now: Duration) {
        (self.failure, self.is_describing) = (Some((now, why)), false);
        self.due.retain(|&(due, _)| due != round);
        self.close();
    }

    /// The caller's state may change from now on.
    pub fn close(&mut self) {
        self.open = None;
        self.snapshots.retain(|snapshot| !snapshot.is_whole() || snapshot.to_copy.is_empty());
        self.snapshots.iter_mut().for_each(|snapshot| snapshot.to_copy.clear());
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::history::tests::ring;
    use crate::view::Position;

    #[test]
    fn a_stuck_member_that_has_no_room_for_a_copy_offers_even_a_small_state_in_place() {
        let (view, now) = (Arc::new(ring(2)), Duration::ZERO);
        let [me, joiner] = [0, 1].map(|rank| &view.members[rank].worker);
        let at = |round| Position { round, ..Position::default() };
        let outline =
            |round| Arc::new(Outline::new(at(round), Bytes::new(), Bytes::new(), 1, true));
        let context = Context {
            me,
            view: &view,
            position: at(2),
            is_caught_up: true,
            wanted: None,
            has_voted: false,
            is_exchanging: false,
            is_blocked: true,
            now,
        };
        let call =
            Call { seen: at(2), has_handed_in: true, since: now, awaits_member: true, ended: None };
        let mut donor = Donor::default();
        (0..2).for_each(|round| donor.take_slices(outline(round), view.clone(), &context));
        donor.close();

        let wish = Wish { not_before: 2, ..Wish::default() };
        donor.offer(joiner, wish, Some(&call), &context);
        donor.tick(&context);
        assert!(matches!(donor.next_task(&call, &context), Some(Task::Describe)));
        donor.described(&outline(2));
        let reply = donor.offer(joiner, wish, Some(&call), &context);
        assert!(matches!(reply, Reply::Now(Response::Offer { .. })));
    }
}
