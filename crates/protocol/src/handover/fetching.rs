//! An heir's side: it fetches its parts of leavers' residuals, and holds them until a commit has them.

use std::time::Duration;

use super::{Handed, Heir, Parts, Portion, Portions};
use crate::backend::Keeper;
use crate::catch_up::{CallError, CallId, Query, Reply};
use crate::consensus::Consensus;
use crate::view::{Peer, ResidualVersion};

/// So a silent leaver does not hold up the others.
const MOST_CALLS: usize = 4;
/// After an answer in vain. The pause doubles each time.
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// A leaver of whose residual some parts fall to us.
struct Source {
    leaver: Peer,
    version: ResidualVersion,
    /// Those that no commit has taken yet.
    share: Parts,
    held: Vec<Portion>,
    /// It lacks some segments.
    incoming: Option<Portion>,
    call: Option<CallId>,
    is_urgent: bool,
    /// It has died, or is out of reach.
    is_silent: bool,
    pause: Duration,
    due: Duration,
}

pub(crate) struct Fetching {
    portions: Portions,
    sources: Vec<Source>,
    /// A whole portion has come since the last commit.
    has_fetched: bool,
    pub deadline: Option<Duration>,
}

impl Source {
    fn taken_up(&self) -> Parts {
        self.held.iter().chain(&self.incoming).fold(Parts::NONE, |all, it| all.with(it.parts))
    }

    fn keep_only(&mut self, share: Parts) {
        self.share = share;
        self.held.retain(|portion| portion.parts.without(share) == Parts::NONE);
        if self.incoming.take_if(|portion| portion.parts.without(share) != Parts::NONE).is_some() {
            self.call = None;
        }
    }
}

impl Fetching {
    pub fn new(portions: Portions) -> Self {
        Self { portions, sources: Vec::new(), has_fetched: false, deadline: None }
    }

    pub fn end(&mut self) {
        (self.sources, self.deadline) = (Vec::new(), None);
    }

    /// Keeps what still falls to us in a new view.
    pub fn enter_ring(&mut self, consensus: &Consensus) {
        let (view, mut earlier) = (consensus.view(), std::mem::take(&mut self.sources));
        let Some(rank) = consensus.rank() else { return };
        for absentee in view.leavers() {
            let (leaver, version) = (&absentee.worker, absentee.version);
            let is_same = |it: &mut Source| it.leaver == *leaver && it.version == version;
            let mut source = earlier.extract_if(.., is_same).next().unwrap_or_else(|| Source {
                leaver: leaver.clone(),
                version,
                share: Parts::NONE,
                held: Vec::new(),
                incoming: None,
                call: None,
                is_urgent: false,
                is_silent: false,
                pause: FIRST_PAUSE,
                due: Duration::ZERO,
            });
            source.keep_only(view.share_of(absentee, rank));
            self.sources.extend((source.share != Parts::NONE).then_some(source));
        }
    }

    /// Lets go of what a commit has taken, or a load has made void. Returns the leavers of which
    /// it has taken the last part, with ours among them.
    pub fn committed(&mut self, consensus: &Consensus) -> Vec<(Peer, ResidualVersion)> {
        self.has_fetched = false;
        let mut relieved = Vec::new();
        self.sources.retain_mut(|source| {
            let left = consensus.parts_left(source.leaver.incarnation);
            source.keep_only(source.share.without(Parts::ALL.without(left)));
            relieved.extend((left == Parts::NONE).then(|| (source.leaver.clone(), source.version)));
            source.share != Parts::NONE
        });
        relieved
    }

    /// Gives what we hold to an attempt that has just begun, and returns what that has taken.
    pub fn offer(&self, consensus: &Consensus, backend: &mut (impl Heir + Keeper)) -> Handed {
        let epoch = backend.epoch();
        let live = self.sources.iter().filter(|source| !source.version.is_zero(epoch));
        let held = Vec::from_iter(live.flat_map(|source| source.held.iter().cloned()));
        let mut taken = Handed::default();
        if backend.inherit(consensus.position(), consensus.parts_gone(), &held) {
            held.iter().for_each(|portion| taken.add(portion.leaver, portion.parts));
        }
        taken
    }

    /// Whether more would come if the next attempt waited.
    pub fn expects_more(&self) -> bool {
        let has_room = self.room() > 0;
        self.sources
            .iter()
            .filter(|it| !it.is_silent && it.pause < LONGEST_PAUSE)
            .any(|it| it.incoming.is_some() || (has_room && it.share != it.taken_up()))
    }

    /// Whether we hold some parts, or can hope to fetch some.
    pub fn is_under_way(&self) -> bool {
        self.expects_more() || self.sources.iter().any(|source| !source.held.is_empty())
    }

    fn room(&self) -> usize {
        let taken_up = self.sources.iter().map(|source| source.taken_up().count()).sum();
        self.portions.room.saturating_sub(taken_up)
    }

    /// Makes the calls that are due. While the ring's sum needs the wire, we fetch one portion a
    /// step, unless a leaver's time is running out.
    pub fn advance(
        &mut self,
        is_wire_idle: bool,
        mut call: impl FnMut(Peer, Query) -> CallId,
        now: Duration,
    ) {
        self.deadline = None;
        let mut calls = self.sources.iter().filter(|source| source.call.is_some()).count();
        let mut room = self.room();
        for source in self.sources.iter_mut().filter(|source| source.call.is_none()) {
            let may_call = is_wire_idle || source.is_urgent || (!self.has_fetched && calls == 0);
            if !may_call || calls == MOST_CALLS {
                continue;
            }
            if now < source.due {
                self.deadline = self.deadline.into_iter().chain([source.due]).min();
                continue;
            }
            if source.incoming.is_none() {
                let wanted = source.share.without(source.taken_up()).iter();
                let parts = Parts::from_iter(wanted.take(self.portions.parts_at_once.min(room)));
                room -= parts.count();
                source.incoming = (parts != Parts::NONE).then(|| Portion {
                    leaver: source.leaver.incarnation,
                    step: source.version.counted.map_or(0, |sum| sum.step),
                    parts,
                    segments: Vec::new(),
                });
            }
            if let Some(Portion { parts, segments, .. }) = &source.incoming {
                let (version, parts, segment) = (source.version, *parts, segments.len());
                let query = Query::Parts { version, parts, segment };
                source.call = Some(call(source.leaver.clone(), query));
                calls += 1;
            }
        }
    }

    /// Takes the outcome of a call, which may not be ours.
    pub fn reply<S>(&mut self, id: CallId, reply: &Result<Reply<S>, CallError>, now: Duration) {
        let Some(source) = self.sources.iter_mut().find(|it| it.call == Some(id)) else { return };
        (source.call, source.is_silent) = (None, reply.is_err());
        // What has come is dropped after a failure, or a dead leaver would take up room for good.
        let (Some(mut portion), Ok(Reply::Parts { values, is_urgent })) =
            (source.incoming.take(), reply)
        else {
            (source.due, source.pause) = (now + source.pause, LONGEST_PAUSE.min(2 * source.pause));
            return;
        };
        (source.is_urgent, source.pause) = (*is_urgent, FIRST_PAUSE);
        portion.segments.push(values.clone());
        if portion.segments.len() < self.portions.segments {
            source.incoming = Some(portion);
        } else {
            source.held.push(portion);
            self.has_fetched = true;
        }
    }
}
