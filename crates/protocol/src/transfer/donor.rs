//! A member's side of a snapshot: copying its slice at the agreed round, and serving it.
//!
//! A sponsor first looks at its own state. If that is serialized, it keeps a whole copy.
//! Otherwise its votes ask every member to copy a slice. A ring that is stuck commits no votes, but
//! then its models do not change either, so chunks are read from them in place. If it commits after
//! all, members copy their slices before their models move on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::message::{
    Chunk, Demand, Effort, Holders, Manifest, Outline, Progress, Response, Wish, hash,
};
use super::snapshot::{SMALL_STATE_BYTES, Snapshot};
use super::{Call, Context, Reply, Task};
use crate::view::{Peer, View};

/// A worker needs a snapshot from after its death, and waits if so many are held.
const FEW_SNAPSHOTS: usize = 2;
/// A larger ring has smaller slices, and holds as many as come to a quarter of the state.
const MEMBERS_A_SNAPSHOT: usize = 8;
const MOST_SNAPSHOTS: usize = 8;
/// While several snapshots are held, a spare above this size is not.
const SMALL_SPARE_BYTES: u64 = 64 << 20;
/// A joiner that has not been heard from for this long has gone.
const LEASE: Duration = Duration::from_secs(10);
/// History is kept for this long after a joiner's last request, while it loads and begins to replay.
const HISTORY_FOR: Duration = Duration::from_secs(30);
/// After our state could not be copied, we do not try again for this long.
const REFUSE_FOR: Duration = Duration::from_secs(10);
const LONGEST_YIELD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Donor {
    /// In the order in which they were offered their snapshots.
    joiners: Vec<Joiner>,
    snapshots: Vec<Snapshot>,
    members: usize,
    /// Those that our caller has yet to reach.
    due: Vec<Due>,
    /// The caller's state, for as long as it stays in its call.
    open: Option<Arc<Outline>>,
    /// Of all its chunks, once a joiner that reads it in place has asked for them.
    open_digests: Option<BTreeMap<usize, u64>>,
    /// The id and round of the state that we last offered to be read in place from all members.
    in_place: Option<(u64, u64)>,
    is_describing: bool,
    /// The state was fit for slicing when we last looked.
    can_slice: bool,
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

/// A round at which the members of `view` copy their slices.
struct Due {
    round: u64,
    view: Arc<View>,
    is_census: bool,
    is_urgent: bool,
}

struct Joiner {
    peer: Peer,
    /// Until it is offered a snapshot that will last.
    wish: Option<Wish>,
    snapshot: Option<u64>,
    progress: Progress,
    heard: Duration,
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
    fn is_in_use(&self, joiners: &[Joiner], now: Duration) -> bool {
        joiners.iter().any(|joiner| {
            joiner.snapshot == Some(self.manifest.id)
                || joiner.wish.is_some_and(|wish| self.suits(&wish, now))
        })
    }
}

impl Donor {
    pub fn is_idle(&self) -> bool {
        self.last_request.is_none() && self.snapshots.is_empty() && self.due.is_empty()
    }

    /// What it keeps after its joiners have gone needs nothing more of the caller.
    pub fn needs_caller(&self) -> bool {
        !self.joiners.is_empty() || self.is_copy_due()
    }

    pub fn wants_history(&self) -> bool {
        self.last_request.is_some()
    }

    pub fn joiners(&self) -> impl Iterator<Item = (&Peer, Progress)> {
        self.joiners.iter().map(|joiner| (&joiner.peer, joiner.progress))
    }

    pub fn is_copy_due(&self) -> bool {
        !self.due.is_empty() || self.snapshots.iter().any(|snapshot| !snapshot.is_done())
    }

    pub fn held_bytes(&self) -> u64 {
        self.snapshots.iter().map(Snapshot::held_bytes).sum()
    }

    pub fn tick(&mut self, context: &Context) {
        let now = context.now;
        self.link.observe(context.is_exchanging, now);
        self.members = context.view.members.len();
        self.joiners.retain(|joiner| now < joiner.heard + LEASE);
        self.failure.take_if(|(at, _)| now >= *at + REFUSE_FOR);
        self.last_request.take_if(|at| now >= *at + HISTORY_FOR);
        // Slices are let go by a commit. An evicted member hears of none.
        let keeps_slices =
            context.is_caught_up || context.view.rank_of(context.me.incarnation).is_some();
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
        let are_slices = self.snapshots.iter().all(Snapshot::is_a_slice);
        let most = if are_slices { self.members / MEMBERS_A_SNAPSHOT } else { 0 };
        self.snapshots.len() + self.due.len() < most.clamp(FEW_SNAPSHOTS, MOST_SNAPSHOTS)
    }

    /// The wishes that nothing held or due will meet, if there is room for another snapshot.
    fn unmet_wishes(&self, now: Duration) -> impl Iterator<Item = Wish> {
        self.joiners.iter().filter_map(|joiner| joiner.wish).filter(move |wish| {
            self.has_room()
                && self.failure.is_none()
                && !self.snapshots.iter().any(|snapshot| snapshot.suits(wish, now))
                && self.due.iter().all(|due| due.round < wish.not_before)
        })
    }

    pub fn demand(&self, now: Duration) -> Demand {
        let in_use = self.snapshots.iter().filter(|snapshot| {
            !snapshot.is_whole()
                && (snapshot.is_in_use(&self.joiners, now) || now < snapshot.used + LEASE / 4)
        });
        let rounds = in_use.map(|snapshot| snapshot.manifest.round());
        let awaited = self.due.iter().filter(|_| !self.joiners.is_empty()).map(|due| due.round);
        let is_read = |id| self.joiners.iter().any(|joiner| joiner.snapshot == Some(id));
        let read_in_place = self.in_place.filter(|&(id, _)| is_read(id)).map(|(_, round)| round);
        let wishes = Vec::from_iter(self.unmet_wishes(now).filter(|_| self.can_slice));
        let effort = wishes.iter().map(|wish| wish.effort).max();
        Demand {
            read_in_place,
            take: effort.is_some(),
            waiting: wishes.len() as u32,
            census: effort >= Some(Effort::Census),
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
        self.due.retain(|due| is_kept(due.round));
        let read_in_place = demand.read_in_place.filter(|&round| round + 1 == next_round);
        let taken = (demand.take && !demand.is_full).then_some(next_round);
        let Some(round) = read_in_place.or(taken) else { return false };
        let slices = self.snapshots.iter().filter(|snapshot| !snapshot.is_whole());
        let is_taken = slices.map(|snapshot| snapshot.manifest.round()).any(|held| held == round)
            || self.due.iter().any(|due| due.round == round);
        let is_due = !is_taken && self.has_room();
        if is_due {
            let (is_census, is_urgent) = (demand.census, demand.is_urgent(view.members.len()));
            self.due.push(Due { round, view: view.clone(), is_census, is_urgent });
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

    pub fn holds_one_for(&self, wish: &Wish, now: Duration) -> bool {
        self.snapshots.iter().any(|snapshot| snapshot.suits(wish, now) && snapshot.is_done())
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
        let held = self.snapshots.iter().rev().find(suits).filter(|held| held.is_done());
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
                self.in_place = Some((outline.digest(), call.seen.round));
                let holders = Holders::members_of(context.view);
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
            } else if !snapshot.is_done() {
                return Reply::Later(Response::NotYet);
            }
        }
        let is_due = self.due.iter().any(|due| due.round == round);
        let may_come = is_due || may_come_to(round, context);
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

    /// `Lacking` says that we have no state to compare, and `Unready` that ours is of a later round.
    pub fn digests(
        &self,
        round: u64,
        is_census: bool,
        call: Option<&Call>,
        context: &Context,
    ) -> Reply {
        let epoch = context.epoch;
        let is_it = |it: &&Snapshot| it.manifest.round() == round && !it.is_whole();
        // A ring that has stopped since we copied our slice will take no later snapshot.
        let can_hash_all = is_census && context.position.round == round && self.failure.is_none();
        let will_do = |it: &&Snapshot| it.has_all_digests() || !it.is_done() || !can_hash_all;
        if let Some(snapshot) = self.snapshots.iter().find(is_it).filter(will_do) {
            let (id, digests) = (snapshot.manifest.id, &snapshot.digests);
            return match snapshot.is_done() {
                true => Reply::Now(Response::Digests { id, digests: digests.clone(), epoch }),
                false => Reply::Later(Response::NotYet),
            };
        }
        let is_stuck = call.is_some_and(|call| call.seen.round == round && call.is_stuck(context));
        match (&self.open, &self.open_digests) {
            _ if !context.is_caught_up => Reply::Now(Response::Lacking),
            _ if self.due.iter().any(|due| due.round == round) => Reply::Later(Response::NotYet),
            _ if context.position.round > round => Reply::Now(Response::Unready),
            // Our ring is blocked, and may need this joiner before we can hear of that commit.
            _ if !may_come_to(round, context) => Reply::Now(Response::Lacking),
            _ if !is_stuck => Reply::Now(Response::Away),
            _ if self.failure.is_some() => Reply::Now(Response::Lacking),
            (None, _) => Reply::Describe,
            (Some(outline), None) => Reply::Digest(outline.clone()),
            (Some(outline), Some(digests)) => Reply::Now(Response::Digests {
                id: outline.digest(),
                digests: digests.clone(),
                epoch,
            }),
        }
    }

    pub fn next_task(&mut self, call: &Call, context: &Context) -> Option<Task> {
        if !context.is_caught_up {
            return None;
        }
        let (round, now) = (call.seen.round, context.now);
        self.due.retain(|due| due.round >= round);
        // The copy is made while the caller has to wait for the step anyway.
        let waits = call.has_handed_in || context.position.round > round || call.is_stuck(context);
        let is_due =
            self.due.first().is_some_and(|due| due.round == round && (waits || due.is_urgent));
        let wishes = Vec::from_iter(self.unmet_wishes(now).filter(|w| self.is_in_time(w, call)));
        let wants_whole = !wishes.is_empty() && !self.can_slice;
        let wants_in_place = self.failure.is_none()
            && call.is_stuck(context)
            && self.joiners.iter().filter_map(|j| j.wish).any(|wish| self.is_in_time(&wish, call))
            && self.can_slice;

        if is_due || wants_whole || wants_in_place || (self.is_size_stale && !wishes.is_empty()) {
            let Some(outline) = self.open.clone() else { return Some(self.describe()) };
            if is_due {
                let due = self.due.remove(0);
                self.take_slices(outline, due, context);
            } else if wants_whole && !wants_in_place {
                self.take_whole(outline, context);
            }
        }
        self.snapshots.iter().find_map(Snapshot::next_task)
    }

    pub fn describe(&mut self) -> Task {
        self.is_describing = true;
        Task::Describe
    }

    fn take_whole(&mut self, outline: Arc<Outline>, Context { me, now, .. }: &Context) {
        self.copies_made += 1;
        let id = hash([outline.digest(), me.incarnation.0, self.copies_made]);
        let all = (0..outline.chunks().count()).collect();
        let manifest = Manifest { id, outline, holders: Holders::Sponsor };
        self.snapshots.push(Snapshot::new(manifest, Effort::Alone, [all, vec![]], vec![], *now));
    }

    fn take_slices(&mut self, outline: Arc<Outline>, due: Due, context: &Context) {
        let (chunks, Due { view, is_census, .. }) = (outline.chunks(), due);
        let wishes_whole =
            |joiner: &Joiner| joiner.wish.is_some_and(|it| it.effort == Effort::Whole);
        let is_small = chunks.total_bytes <= SMALL_STATE_BYTES;
        let effort = match is_census {
            _ if is_small => Effort::Whole,
            true if self.joiners.iter().any(wishes_whole) => Effort::Whole,
            true => Effort::Census,
            false => Effort::Slices,
        };
        let manifest =
            Manifest { id: outline.digest(), outline, holders: Holders::members_of(&view) };
        let slices = manifest.slices().expect("the members hold it");
        let rank = view.rank_of(context.me.incarnation);
        let [own, mut spare] = rank.map(|rank| slices.chunks_of(rank)).unwrap_or_default();
        let mut to_hash = Vec::new();
        if let [.., earlier] = &mut self.snapshots[..]
            && chunks.total_bytes / slices.count() as u64 > SMALL_SPARE_BYTES
        {
            to_hash = std::mem::take(&mut spare);
            earlier.drop_spare();
        }
        if effort == Effort::Whole {
            spare = (0..chunks.count()).filter(|index| own.binary_search(index).is_err()).collect();
        }
        if is_census {
            to_hash = (0..chunks.count()).collect();
        }
        self.snapshots.push(Snapshot::new(manifest, effort, [own, spare], to_hash, context.now));
    }

    /// Notes what the state is like. Returns whether it was we who asked.
    pub fn described(&mut self, outline: &Arc<Outline>) -> bool {
        (self.state_bytes, self.is_size_stale) = (outline.total_bytes, false);
        self.can_slice = outline.is_in_place;
        let was_asked = std::mem::take(&mut self.is_describing);
        self.open = was_asked.then(|| outline.clone());
        was_asked
    }

    fn unfinished(&mut self, id: u64) -> Option<&mut Snapshot> {
        self.snapshots.iter_mut().find(|it| it.manifest.id == id && !it.is_done())
    }

    pub fn copied(&mut self, id: u64, chunks: Vec<Chunk>) {
        if let Some(snapshot) = self.unfinished(id) {
            snapshot.copied(chunks);
        }
    }

    pub fn digested(&mut self, id: u64, digests: Vec<u64>) {
        match self.unfinished(id) {
            Some(snapshot) => snapshot.digested(digests),
            None => self.open_digests = Some(digests.into_iter().enumerate().collect()),
        }
    }

    /// Our state could not be described or copied. Whatever has been copied is still good.
    pub fn failed(&mut self, why: String, round: u64, now: Duration) {
        (self.failure, self.is_describing) = (Some((now, why)), false);
        self.due.retain(|due| due.round != round);
        self.close();
    }

    /// The caller's state may change from now on.
    pub fn close(&mut self) {
        (self.open, self.open_digests) = (None, None);
        self.snapshots.retain(|snapshot| !snapshot.is_whole() || snapshot.is_done());
        self.snapshots.iter_mut().for_each(Snapshot::cut_short);
    }
}

/// The commit that makes a slice due may still be on its way to us, unless our ring is blocked.
fn may_come_to(round: u64, context: &Context) -> bool {
    let is_ahead = context.position.round < round && !context.is_blocked;
    context.is_caught_up && (is_ahead || context.position.round == round)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::history::tests::ring;
    use crate::view::Position;

    /// Of the first member of a ring that is blocked at round 2.
    fn context(view: &Arc<View>) -> Context<'_> {
        Context {
            me: &view.members[0].worker,
            view,
            position: Position { round: 2, ..Position::default() },
            is_caught_up: true,
            wanted: None,
            has_voted: false,
            is_exchanging: false,
            is_blocked: true,
            epoch: Some(0),
            is_leaving: false,
            now: Duration::ZERO,
        }
    }

    #[test]
    fn a_stuck_member_that_has_no_room_for_a_copy_offers_even_a_small_state_in_place() {
        let (view, now) = (Arc::new(ring(2)), Duration::ZERO);
        let joiner = &view.members[1].worker;
        let at = |round| Position { round, ..Position::default() };
        let outline =
            |round| Arc::new(Outline::new(at(round), Bytes::new(), Bytes::new(), 1, true));
        let context = context(&view);
        let call =
            Call { seen: at(2), has_handed_in: true, since: now, awaits_member: true, ended: None };
        let mut donor = Donor::default();
        let due = |round| Due { round, view: view.clone(), is_census: false, is_urgent: false };
        donor.described(&outline(0));
        (0..2).for_each(|round| donor.take_slices(outline(round), due(round), &context));
        donor.close();

        let wish = Wish { not_before: 2, ..Wish::default() };
        donor.offer(joiner, wish, Some(&call), &context);
        donor.tick(&context);
        assert!(matches!(donor.next_task(&call, &context), Some(Task::Describe)));
        donor.described(&outline(2));
        let reply = donor.offer(joiner, wish, Some(&call), &context);
        assert!(matches!(reply, Reply::Now(Response::Offer { .. })));
    }

    /// Expected to fail: see journal/bugs/each-restart-sends-earlier-joiners-back-to-the-start.md.
    #[test]
    #[should_panic(expected = "the spare")]
    fn a_later_snapshot_of_a_large_state_costs_an_earlier_one_no_spare() {
        let view = Arc::new(ring(8));
        let context = context(&view);
        let mut donor = Donor::default();
        let mut take = |round| {
            let at = Position { round, ..Position::default() };
            let outline = Arc::new(Outline::new(at, Bytes::new(), Bytes::new(), 1 << 30, true));
            let due = Due { round, view: view.clone(), is_census: false, is_urgent: false };
            donor.take_slices(outline, due, &context);
            while let Some(Task::Copy { id, indices, .. }) = donor.snapshots[0].next_task() {
                donor.copied(
                    id,
                    indices.iter().map(|&it| Chunk::new(id, it, Bytes::new())).collect(),
                );
            }
            donor.snapshots[0].held_bytes()
        };
        assert_eq!(take(0), take(1), "the spare is gone");
    }
}
