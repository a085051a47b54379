//! Fetches missed rounds, shard by shard, and queues them in order for the caller.
//!
//! Workers of one machine share its link, and those of a rack its uplink. So for each shard such
//! *siblings* draw an order. The first fetches it from a member, and the rest wait to take it from
//! the first. Together they fetch each round once, and each passes on an equal share.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use super::calls::Outbox;
use super::messages::{CallError, CallId, Offer, Query, Reply, Unreplayable};
use crate::history::{Kept, Part, Sharding};
use crate::view::{Incarnation, Peer, View, fingerprint};

/// How far fetching runs ahead of the caller. It is never less than two rounds.
const PREFETCH_BYTES: usize = 32 << 20;
const PREFETCH_SPANS: u64 = 64;
const CALLS_AT_ONCE: usize = 12;
/// Requests are sized to take this long, so that the rounds come in order on a slow link too.
const CALL_TIME: Duration = Duration::from_millis(200);
/// Holders are first tried at random, since a rack that returns wants the same shards at once.
const RANDOM_HOLDERS_TRIED: usize = 3;
/// How far down the order a shard is looked for. Members that came later may precede its holders.
const HOLDERS_TRIED: usize = 24;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);
const SILENCE_RETRIED_AFTER: Duration = Duration::from_millis(100);

/// Whom we may fetch from.
pub struct Sources<'a> {
    pub view: &'a View,
    pub me: &'a Peer,
    pub siblings: &'a [Peer],
}

/// Why a shard has not come, once everyone has been asked. The later outweighs the earlier.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Miss {
    Forgotten,
    Corrupt,
    /// Some member may hold it, but did not answer.
    Silent,
    /// Some member has yet to commit it.
    Early,
}

struct Source {
    peer: Peer,
    is_sibling: bool,
}

/// One shard of each round of a batch: a [`Part`].
struct Fetch<S> {
    fetched: VecDeque<S>,
    /// Those yet to be asked in this pass. An open call is to the first.
    sources: VecDeque<Source>,
    /// With its place in the request.
    call: Option<(CallId, usize)>,
    /// When it was last asked for, or may next be.
    due: Duration,
    /// Of this pass, and of the last one that ended in vain.
    miss: Miss,
    last_miss: Option<Miss>,
}

/// Rounds that have the same holders.
struct Batch<S> {
    rounds: Range<u64>,
    fetches: Vec<Fetch<S>>,
}

/// Why the caller's next round is not coming.
pub enum Obstacle {
    Lost(Unreplayable),
    Silence,
    Disputed,
}

pub struct Replay<S> {
    sharding: Sharding,
    /// Whole rounds, each with its shards in order. The first is the caller's next.
    ready: VecDeque<Vec<S>>,
    /// The rounds after those.
    batches: VecDeque<Batch<S>>,
    /// Workers that have failed to answer in this view. They are asked last.
    silent: BTreeSet<Incarnation>,
    /// Those that the searches under way began with.
    siblings: Vec<Peer>,
    parts_in_a_request: usize,
    /// A sibling has said that a part is coming, so it is no use asking for later ones before this.
    siblings_due: Duration,
}

impl<S: Kept> Replay<S> {
    pub fn new(sharding: Sharding) -> Self {
        let (ready, batches) = (VecDeque::new(), VecDeque::new());
        Self {
            sharding,
            ready,
            batches,
            silent: BTreeSet::new(),
            siblings: Vec::new(),
            parts_in_a_request: 1,
            siblings_due: Duration::ZERO,
        }
    }

    pub fn front(&self) -> Option<&[S]> {
        self.ready.front().map(Vec::as_slice)
    }

    pub fn pop(&mut self) -> Option<Vec<S>> {
        self.ready.pop_front()
    }

    /// A shard that has come, and that the caller has yet to take.
    pub fn find(&self, round: u64, shard: usize) -> Option<&S> {
        let batch =
            self.batches.get(self.batches.partition_point(|batch| batch.rounds.end <= round));
        match batch.filter(|batch| batch.rounds.contains(&round)) {
            Some(Batch { rounds, fetches }) => {
                fetches.get(shard)?.fetched.get((round - rounds.start) as usize)
            }
            None => {
                self.ready.get(round.checked_sub(self.front()?[0].round())? as usize)?.get(shard)
            }
        }
    }

    pub fn rounds_ready(&self) -> u64 {
        self.ready.len() as u64
    }

    /// How many rounds may be queued or on their way.
    pub fn window(&self) -> u64 {
        self.sharding.rounds_in(PREFETCH_BYTES).clamp(2, PREFETCH_SPANS * self.sharding.span())
    }

    /// Whether some shard has been asked for everywhere in vain.
    pub fn is_stuck(&self) -> bool {
        let mut fetches = self.batches.iter().flat_map(|batch| &batch.fetches);
        fetches.any(|fetch| fetch.last_miss.is_some_and(|miss| miss != Miss::Early))
    }

    /// Gives up on calls to workers that have gone, and starts every search afresh.
    pub fn enter_view(&mut self, view: &View) {
        self.silent.clear();
        self.search_afresh(|source| view.rank_of(source.peer.incarnation).is_some());
    }

    fn search_afresh(&mut self, may_answer: impl Fn(&Source) -> bool) {
        for fetch in self.batches.iter_mut().flat_map(|batch| &mut batch.fetches) {
            let callee = fetch.sources.front().filter(|_| fetch.call.is_some());
            if !callee.is_some_and(&may_answer) {
                fetch.call = None;
                fetch.sources.clear();
            } else {
                fetch.sources.truncate(1);
                fetch.miss = Miss::Early;
            }
            fetch.last_miss = None;
        }
    }

    /// Asks for as many of `missed` as there is room for. They begin with the caller's next round.
    pub fn advance(&mut self, missed: Range<u64>, sources: &Sources<'_>, outbox: &mut Outbox) {
        self.open_batches(missed);
        // A sibling that has stopped polling may be frozen, and no view will say so.
        if self.siblings != sources.siblings {
            self.siblings = sources.siblings.to_vec();
            self.search_afresh(|to| !to.is_sibling || sources.siblings.contains(&to.peer));
        }
        let fetches = self.batches.iter().flat_map(|batch| &batch.fetches);
        let open = BTreeSet::from_iter(fetches.filter_map(|fetch| Some(fetch.call?.0)));
        if open.len() >= CALLS_AT_ONCE {
            return;
        }
        let mut requests: Vec<(Peer, Vec<_>)> = Vec::new();
        for Batch { rounds, fetches } in &mut self.batches {
            for (shard, fetch) in fetches.iter_mut().enumerate() {
                let rounds = rounds.start + fetch.fetched.len() as u64..rounds.end;
                let is_idle = fetch.call.is_none() && !rounds.is_empty() && !fetch.is_hopeless();
                if !is_idle || !outbox.is_time(fetch.due) {
                    continue;
                }
                if fetch.sources.is_empty() {
                    fetch.sources = sources.list(self.sharding, rounds.start, shard, &self.silent);
                    fetch.miss = Miss::Forgotten;
                }
                let Some(Source { peer, is_sibling }) = fetch.sources.front() else {
                    fetch.last_miss = Some(Miss::Forgotten);
                    continue;
                };
                if *is_sibling && !outbox.is_time(self.siblings_due) {
                    continue;
                }
                let (part, has_room) =
                    (Part { rounds, shard }, open.len() + requests.len() < CALLS_AT_ONCE);
                match requests.iter_mut().rfind(|(to, _)| to == peer) {
                    Some((_, parts)) if parts.len() < self.parts_in_a_request => {
                        parts.push((part, fetch))
                    }
                    _ if has_room => requests.push((peer.clone(), vec![(part, fetch)])),
                    _ => {}
                }
            }
        }
        for (to, parts) in requests {
            let (parts, fetches): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
            let call = outbox.call(to, Query::History(parts));
            for (index, fetch) in fetches.into_iter().enumerate() {
                (fetch.call, fetch.due) = (Some((call, index)), outbox.now);
            }
        }
    }

    fn open_batches(&mut self, missed: Range<u64>) {
        let len = self.sharding.span();
        let after_ready = missed.start + self.rounds_ready();
        let mut start = self.batches.back().map_or(after_ready, |last| last.rounds.end);
        loop {
            let end = missed.end.min((start / len + 1) * len);
            if start >= end || end > missed.start + self.window() {
                return;
            }
            let fetches = (0..self.sharding.count).map(|_| Fetch::new()).collect();
            self.batches.push_back(Batch { rounds: start..end, fetches });
            start = end;
        }
    }

    /// Takes the outcome of a call, which may not be ours.
    pub fn reply(&mut self, id: CallId, reply: Result<Reply<S>, CallError>, outbox: &mut Outbox) {
        let (mut corrupt, mut fetched, mut took) = (None, 0, Duration::ZERO);
        for Batch { rounds, fetches } in &mut self.batches {
            for fetch in fetches {
                let Some((_, index)) = fetch.call.take_if(|(call, _)| *call == id) else {
                    continue;
                };
                let wanted = rounds.start + fetch.fetched.len() as u64..rounds.end;
                let source = &fetch.sources[0];
                let miss = match &reply {
                    Ok(Reply::History { offers, next_round }) => match offers.get(index) {
                        // The reply had no room for it.
                        None => continue,
                        Some(Offer::Shards(shards)) if are_first_of(shards, &wanted) => {
                            fetch.fetched.extend(shards.iter().cloned());
                            (fetched, took) = (fetched + 1, outbox.now - fetch.due);
                            // It is asked for the rest too. If it lacks them, those before it may
                            // not, so this pass proves nothing.
                            (fetch.miss, fetch.last_miss) = (Miss::Early, None);
                            continue;
                        }
                        Some(Offer::Coming) if source.is_sibling => {
                            self.siblings_due = outbox.now + ASK_AGAIN_AFTER;
                            continue;
                        }
                        Some(Offer::Coming) => Miss::Early,
                        Some(Offer::Shards(_)) if *next_round <= wanted.start => Miss::Early,
                        Some(Offer::Shards(_)) => Miss::Forgotten,
                        Some(Offer::Corrupt) => {
                            corrupt.get_or_insert((source.peer.name.clone(), wanted.start));
                            Miss::Corrupt
                        }
                    },
                    Ok(Reply::Busy) => {
                        fetch.sources.rotate_left(1);
                        continue;
                    }
                    Err(CallError::Gone) => Miss::Forgotten,
                    Ok(_) | Err(CallError::Silent) => {
                        self.silent.insert(source.peer.incarnation);
                        Miss::Silent
                    }
                };
                fetch.pass_over_source(miss, outbox.now);
            }
        }
        if fetched > 0 {
            let most = self.sharding.parts_in_a_reply().min(2 * self.parts_in_a_request);
            let in_time = (CALL_TIME * fetched).div_duration_f32(took) as usize;
            self.parts_in_a_request = in_time.clamp(1, most);
        }
        if let Some((name, round)) = corrupt {
            outbox.warn(format!(
                "the history of round {round} that {name} sent is corrupt, so another holder is \
                 asked; suspect the memory of {name}, or of this worker"
            ));
        }
        self.collect();
    }

    /// Moves the rounds that have all their shards to the caller's queue.
    fn collect(&mut self) {
        while let Some(batch) = self.batches.front_mut()
            && batch.is_first_round_whole()
            && !batch.is_first_round_disputed()
        {
            let shards = batch.fetches.iter_mut().filter_map(|fetch| fetch.fetched.pop_front());
            self.ready.push_back(shards.collect());
            batch.rounds.start += 1;
            if batch.rounds.is_empty() {
                self.batches.pop_front();
            }
        }
    }

    /// `None` until the caller has taken all that is ready.
    pub fn obstacle(&self) -> Option<Obstacle> {
        let batch = self.batches.front().filter(|_| self.ready.is_empty())?;
        if batch.is_first_round_disputed() {
            return Some(Obstacle::Disputed);
        }
        let lacking = || batch.fetches.iter().filter(|fetch| fetch.fetched.is_empty());
        let has = |miss| lacking().any(|fetch| fetch.last_miss == Some(miss));
        [
            (Miss::Corrupt, Obstacle::Lost(Unreplayable::Corrupt)),
            (Miss::Forgotten, Obstacle::Lost(Unreplayable::Forgotten)),
            (Miss::Silent, Obstacle::Silence),
        ]
        .into_iter()
        .find_map(|(miss, obstacle)| has(miss).then_some(obstacle))
    }
}

impl<S> Fetch<S> {
    fn new() -> Self {
        Self {
            fetched: VecDeque::new(),
            sources: VecDeque::new(),
            call: None,
            due: Duration::ZERO,
            miss: Miss::Forgotten,
            last_miss: None,
        }
    }

    fn pass_over_source(&mut self, miss: Miss, now: Duration) {
        let source = self.sources.pop_front().expect("a call is to the first source");
        if !source.is_sibling && miss > self.miss {
            self.miss = miss;
        }
        if self.sources.is_empty() {
            let is_early = self.miss == Miss::Early;
            let pause = if is_early { ASK_AGAIN_AFTER } else { SILENCE_RETRIED_AFTER };
            (self.last_miss, self.due) = (Some(self.miss), now + pause);
        }
    }

    fn is_hopeless(&self) -> bool {
        self.last_miss.is_some_and(|miss| miss <= Miss::Corrupt)
    }
}

impl<S: Kept> Batch<S> {
    fn is_first_round_whole(&self) -> bool {
        self.fetches.iter().all(|fetch| !fetch.fetched.is_empty())
    }

    fn is_first_round_disputed(&self) -> bool {
        let mut results = self.fetches.iter().filter_map(|f| f.fetched.front().map(S::result));
        results.next().is_some_and(|first| results.any(|other| other != first))
    }
}

impl Sources<'_> {
    /// Whom to ask for a shard, in order.
    fn list(
        &self,
        sharding: Sharding,
        round: u64,
        shard: usize,
        silent: &BTreeSet<Incarnation>,
    ) -> VecDeque<Source> {
        let (view, me) = (self.view, self.me);
        let peer = |rank: usize| &view.members[rank].worker;
        let mut ranks = sharding.holders(view, round, shard);
        let mut first = ranks[..sharding.copies(view)].to_vec();
        first.sort_by_cached_key(|&rank| {
            let draw = fingerprint([me.incarnation.0, round, shard as u64, rank as u64]);
            (peer(rank).address.ip() != me.address.ip(), me.halls_from(peer(rank)), draw)
        });
        first.truncate(RANDOM_HOLDERS_TRIED);
        ranks.retain(|rank| !first.contains(rank));

        let holders = first.into_iter().chain(ranks).map(peer).filter(|&holder| holder != me);
        let mut holders = Vec::from_iter(holders.take(HOLDERS_TRIED));
        holders.sort_by_key(|holder| silent.contains(&holder.incarnation));
        let is_before_us =
            |peer: &&Peer| turn(sharding, peer, round, shard) < turn(sharding, me, round, shard);
        let mut siblings = Vec::from_iter(self.siblings.iter().filter(is_before_us));
        siblings.retain(|peer| !silent.contains(&peer.incarnation) && !holders.is_empty());
        siblings.sort_by_key(|peer| {
            (peer.address.ip() != me.address.ip(), turn(sharding, peer, round, shard))
        });
        let source = |is_sibling| move |peer: &Peer| Source { peer: peer.clone(), is_sibling };
        siblings
            .into_iter()
            .map(source(true))
            .chain(holders.iter().copied().map(source(false)))
            .collect()
    }
}

/// Where a sibling comes in the order for a shard. Only the later of two ever waits for the other.
pub fn turn(sharding: Sharding, peer: &Peer, round: u64, shard: usize) -> u32 {
    fingerprint([peer.incarnation.0, round / sharding.span(), shard as u64])
}

fn are_first_of<S: Kept>(shards: &[S], rounds: &Range<u64>) -> bool {
    !shards.is_empty() && shards.iter().map(S::round).eq(rounds.clone().take(shards.len()))
}
