//! Fetches one snapshot's chunks, in order, and has the caller write each into its model.
//!
//! A chunk comes from a *relay* if there is one: a worker that is fetching the same snapshot, and
//! passes on what it has. Otherwise it comes from the member that keeps it, or from its spare.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::layout::TwoTrees;
use super::message::{
    Chunk, Effort, Holders, Manifest, Progress, Request, Response, Unreachable, hash,
};
use super::sources::Sources;
use super::window::{WIDEST, Window};
use super::witnesses::{Doubts, Verdict, Witnesses};
use super::{Context, Notice, Outbox, Task};
use crate::view::{Incarnation, Peer};

/// Enough to hide a round trip. More would take a larger share of a member's link.
const WINDOW_OF_ONE_SOURCE: usize = 3;
/// How far past a chunk whose source is busy we look for others.
const LOOK_AHEAD: usize = 48;
/// A snapshot is given up if the only holders of a chunk stay away from their calls for this long.
const AWAY_FOR: Duration = Duration::from_secs(30);
/// A joiner's relay is given up if it has had nothing for us for this long.
const RELAY_IDLE_FOR: Duration = Duration::from_secs(5);

pub enum Route {
    /// The first model: our ancestors in each tree.
    Trees([Vec<Peer>; TwoTrees::COUNT]),
    /// `sponsor` made the offer. While its ring is stuck it can give any chunk.
    Donors { sponsor: Box<Peer>, relay: Option<Peer> },
}

pub struct Download {
    pub manifest: Manifest,
    route: Route,
    /// Those that keep slices, by their rank at the time, unless they have left since.
    members: Vec<Option<Peer>>,
    sources: Sources,
    window: Window,
    pending: BTreeSet<usize>,
    refused: BTreeSet<(usize, Incarnation)>,
    /// The tickets of the requests that are outstanding.
    asked: BTreeSet<u64>,
    arrived: VecDeque<(usize, Peer, Chunk)>,
    /// The source and digest of the chunk that the caller is writing.
    writing: Option<(usize, Peer, u64)>,
    /// Of the chunks that are written.
    digests: Vec<Option<u64>>,
    done_bytes: u64,
    pub is_prepared: bool,
    progressed: Duration,
    /// Some chunk has no source left.
    pub is_stranded: bool,
    /// Until they have given their verdict, nothing is fetched.
    pub witnesses: Option<Witnesses>,
    /// There is none if the snapshot is one worker's alone.
    pub verdict: Option<Verdict>,
    pub doubts: Doubts,
    /// The witnesses that have answered. Any other may hang, and so is asked for chunks last.
    spoken: BTreeSet<Incarnation>,
}

enum Choice<'a> {
    Ask(&'a Peer),
    Wait,
    Nobody,
}

impl Download {
    pub fn new(
        manifest: Manifest,
        route: Route,
        effort: Effort,
        doubts: Doubts,
        context: &Context,
    ) -> Self {
        let Context { me, view, now, .. } = context;
        let known = view.members.iter().map(|member| &member.worker);
        let known = known.chain(view.absent.iter().map(|absentee| &absentee.worker));
        let known = BTreeMap::from_iter(known.map(|peer| (peer.incarnation, peer)));
        let members: Vec<Option<Peer>> = match &manifest.holders {
            Holders::Members { members: all, .. } => {
                all.iter().map(|m| known.get(m).copied().cloned()).collect()
            }
            Holders::Sponsor | Holders::Founders => Vec::new(),
        };
        let count = manifest.outline.chunks().count();
        let witnesses = manifest.slices().map(|slices| {
            let holders =
                BTreeSet::from_iter((0..slices.count()).flat_map(|it| slices.holders(it)));
            let mut ranks = Vec::from_iter(0..members.len());
            // Shuffled, since the machines of one rack may well differ in the same way.
            ranks
                .sort_by_cached_key(|&it| (!holders.contains(&it), hash([manifest.id, it as u64])));
            let peers = ranks.into_iter().filter_map(|rank| members[rank].clone());
            let others = peers.filter(|peer| peer != *me).collect();
            Witnesses::new(&manifest, others, effort, doubts.is_disputed, *now)
        });
        Self {
            manifest,
            route,
            members,
            sources: Sources::default(),
            window: Window::default(),
            pending: (0..count).collect(),
            refused: BTreeSet::new(),
            asked: BTreeSet::new(),
            arrived: VecDeque::new(),
            writing: None,
            digests: vec![None; count],
            done_bytes: 0,
            is_prepared: false,
            progressed: *now,
            is_stranded: false,
            witnesses,
            verdict: None,
            spoken: BTreeSet::new(),
            doubts,
        }
    }

    pub fn sponsor(&self) -> Option<&Peer> {
        match &self.route {
            Route::Trees(_) => None,
            Route::Donors { sponsor, .. } => Some(sponsor),
        }
    }

    /// Lets the members drop this snapshot, and so have room for another.
    pub fn release(&self, outbox: &mut Outbox) {
        if let Some(sponsor) = self.sponsor() {
            outbox.ask(sponsor, Request::Release { id: self.manifest.id });
        }
    }

    pub fn progress(&self) -> Progress {
        Progress { done_bytes: self.done_bytes, total_bytes: self.manifest.outline.total_bytes }
    }

    pub fn is_complete(&self) -> bool {
        self.is_prepared && self.done_bytes == self.manifest.outline.total_bytes
    }

    /// The donor's digest of a chunk that we have written.
    pub fn digest(&self, index: usize) -> Option<u64> {
        self.digests.get(index).copied().flatten()
    }

    /// `holder` has the whole first model, and stands in for the ancestors that we have lost.
    pub fn add_ancestor(&mut self, holder: &Peer) {
        if let Route::Trees(trees) = &mut self.route {
            for ancestors in trees.iter_mut().filter(|ancestors| !ancestors.contains(holder)) {
                ancestors.push(holder.clone());
            }
            self.sources.forgive(holder.incarnation);
            self.refused.retain(|&(_, source)| source != holder.incarnation);
            self.is_stranded = false;
        }
    }

    fn relays(&self, index: usize) -> &[Peer] {
        match &self.route {
            Route::Trees(trees) => &trees[index % trees.len()],
            Route::Donors { relay, .. } => relay.as_slice(),
        }
    }

    /// Each with how many halls away it is. The sponsor may lack the chunk, and so is never nearer.
    fn holders(&self, index: usize, me: &Peer) -> Vec<(&Peer, usize)> {
        let Route::Donors { sponsor, .. } = &self.route else { return Vec::new() };
        let ranks = self.manifest.slices().into_iter().flat_map(|slices| slices.holders(index));
        let holders = ranks.flat_map(|rank| &self.members[rank]);
        let mut holders = Vec::from_iter(holders.map(|holder| (holder, me.halls_from(holder))));
        holders.push((sponsor, holders.iter().map(|it| it.1).max().unwrap_or(0)));
        holders
    }

    fn choose(&self, index: usize, context: &Context) -> Choice<'_> {
        let Context { me, view, now, .. } = context;
        let sources = &self.sources;
        let may_have = |peer: &&Peer| {
            peer != me
                && !sources.is_lost(peer.incarnation, view, *now)
                && !self.refused.contains(&(index, peer.incarnation))
        };
        let is_awake = |peer: &&Peer| !sources.is_resting(peer.incarnation, *now);
        // A relay that is slow is waited for. If all that are behind went to its source instead,
        // that would be slower still.
        let relay = self.relays(index).iter().find(may_have);
        let (of_one, of_all) = match (&self.route, relay) {
            (Route::Trees(_), _) => (WINDOW_OF_ONE_SOURCE, WIDEST),
            (_, Some(_)) => (WIDEST, self.window.of_a_relay(*now)),
            (_, None) => (WINDOW_OF_ONE_SOURCE, self.window.of_donors(*now)),
        };
        let source = match relay {
            Some(relay) => Some(relay).filter(is_awake),
            None => {
                let mut holders = self.holders(index, me);
                holders.retain(|(holder, _)| may_have(holder));
                if holders.is_empty() {
                    return Choice::Nobody;
                }
                holders.sort_by_key(|&(&Peer { incarnation: it, .. }, halls_away)| {
                    (
                        sources.is_silent(it),
                        sources.has_stalled(it),
                        halls_away,
                        !self.spoken.contains(&it),
                        self.doubts.outvoted.contains(&it),
                    )
                });
                holders.into_iter().map(|(holder, _)| holder).find(is_awake)
            }
        };
        source
            .filter(|it| sources.asked(it.incarnation) < of_one && self.asked.len() < of_all)
            .map_or(Choice::Wait, Choice::Ask)
    }

    /// Whether the members stand behind this snapshot, as far as they can be asked to.
    pub fn is_agreed(&self) -> bool {
        self.witnesses.is_none() && matches!(self.verdict, None | Some(Verdict::Agreed(_)))
    }

    fn hear_witnesses(&mut self, context: &Context, outbox: &mut Outbox) {
        let Some(witnesses) = &mut self.witnesses else { return };
        let Some(verdict) = witnesses.tick(context, outbox) else { return };
        self.doubts.is_disputed = witnesses.is_disputed;
        self.spoken = witnesses.spoken();
        self.refused.extend(witnesses.wrong_chunks());
        let found = witnesses.outvoted().into_iter().filter(|&it| self.doubts.outvoted.insert(it));
        let ranks = found.filter_map(|member| context.view.rank_of(member));
        let names = Vec::from_iter(ranks.map(|rank| context.view.name(rank).to_owned()));
        if !names.is_empty() {
            outbox.notify(Notice::Outvoted { names });
        }
        (self.witnesses, self.verdict, self.progressed) = (None, Some(verdict), context.now);
        let is_lost = |index| matches!(self.choose(index, context), Choice::Nobody);
        self.is_stranded = !self.is_agreed() || (0..self.digests.len()).any(is_lost);
    }

    pub fn tick(&mut self, context: &Context, outbox: &mut Outbox) {
        self.hear_witnesses(context, outbox);
        if !self.is_agreed() {
            return;
        }
        for index in Vec::from_iter(self.pending.iter().copied().take(LOOK_AHEAD)) {
            if self.asked.len() + self.arrived.len() >= WIDEST {
                break;
            }
            match self.choose(index, context) {
                Choice::Wait => {}
                Choice::Nobody => self.is_stranded = true,
                Choice::Ask(source) => {
                    let (id, round) = (self.manifest.id, self.manifest.round());
                    let as_relay = self.relays(index).contains(source);
                    let ticket = outbox.ask(source, Request::Chunk { id, round, index, as_relay });
                    self.sources.note_asked(source.incarnation);
                    self.pending.remove(&index);
                    self.asked.insert(ticket);
                }
            }
        }
    }

    pub fn answered(
        &mut self,
        from: &Peer,
        (ticket, index): (u64, usize),
        answer: Result<Response, Unreachable>,
        now: Duration,
    ) {
        if !self.asked.remove(&ticket) {
            return;
        }
        let source = from.incarnation;
        self.sources.note_answer(source, &answer, now);
        let (is_relay, idle) = (self.relays(index).contains(from), now - self.progressed);
        match answer {
            Ok(Response::Chunk(mut chunk)) => {
                self.window.note_chunk(now);
                if let Some(Verdict::Agreed(digests)) = &self.verdict {
                    chunk.digest = digests[index];
                }
                return self.arrived.push_back((index, from.clone(), chunk));
            }
            Ok(Response::NotYet) if is_relay && self.sponsor().is_some() => {
                if idle > RELAY_IDLE_FOR {
                    self.sources.dismiss(source);
                }
            }
            Ok(Response::NotYet) if is_relay => {}
            Ok(Response::NotYet | Response::Away) if idle < AWAY_FOR && !is_relay => {}
            Err(_) => {}
            Ok(_) if is_relay => self.sources.dismiss(source),
            Ok(response) => {
                if matches!(response, Response::NotYet | Response::Away) {
                    self.sources.note_stall(source);
                }
                self.refused.insert((index, source));
            }
        }
        self.pending.insert(index);
    }

    pub fn next_task(&mut self) -> Option<Task> {
        let outline = self.manifest.outline.clone();
        // The model is left alone until there is something to put in it.
        if !self.is_prepared {
            self.is_prepared =
                !self.arrived.is_empty() || (self.digests.is_empty() && self.is_agreed());
            return self.is_prepared.then_some(Task::Prepare(outline));
        }
        let (index, source, chunk) = self.arrived.pop_front()?;
        self.writing = Some((index, source, chunk.digest));
        Some(Task::Write { id: self.manifest.id, chunks: outline.chunks(), index, chunk })
    }

    pub fn written(&mut self, is_intact: bool, now: Duration, outbox: &mut Outbox) {
        let Some((index, source, digest)) = self.writing.take() else { return };
        if is_intact {
            self.digests[index] = Some(digest);
            self.done_bytes += self.manifest.outline.chunks().len(index);
            self.progressed = now;
        } else {
            self.refused.insert((index, source.incarnation));
            self.pending.insert(index);
            outbox.notify(Notice::Corrupt { source: source.name });
        }
    }
}
