//! The side of a worker that needs a state: it searches, downloads, and starts over if it must.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::broadcast::Broadcast;
use super::download::{Download, Route};
use super::message::{Effort, Holders, Manifest, Progress, Request, Response, Unreachable, Wish};
use super::search::Search;
use super::witnesses::{Doubts, Verdict};
use super::{Context, Notice, Outbox, Output, Reply, Source, Task};
use crate::view::{Peer, View};

const REPORT_EVERY: Duration = Duration::from_secs(1);
const LOG_EVERY: Duration = Duration::from_secs(5);
/// Every so many failures, a whole copy is tried. From then on, bytes are no longer progress.
const FAILURES_IN_A_CYCLE: u32 = 4;
const NO_WITNESS: &str =
    "no second member has confirmed the state, which each does only inside a call to ringsum";

pub struct Joiner {
    /// Our own state is read in place, and so the members' must be.
    is_in_place: bool,
    /// Until the first model has spread, or we have turned to a later snapshot.
    pub broadcast: Option<Broadcast>,
    /// The first view, if we were in it and have had no model since.
    founders: Option<Arc<View>>,
    search: Option<Search>,
    pub download: Option<Download>,
    wish: Wish,
    failures: u32,
    doubts: Doubts,
    /// The last snapshot's. A script's rollback may make the members differ once, but not twice.
    verdict: Option<Verdict>,
    /// Of the last snapshot that too few members could speak for.
    unproven_round: u64,
    /// The last time that anything moved.
    pub progressed: Duration,
    has_had_offer: bool,
    /// How long we stay for others that are getting nowhere with the first model.
    patience: Duration,
    reports: Reports,
}

#[derive(Default)]
struct Reports {
    next: Duration,
    next_log: Duration,
    /// The ranks of the members that our sponsor wants told.
    tell: Range<usize>,
}

impl Joiner {
    pub fn new(is_in_place: bool, now: Duration) -> Self {
        Self {
            is_in_place,
            broadcast: None,
            founders: None,
            search: None,
            download: None,
            wish: Wish::default(),
            failures: 0,
            doubts: Doubts::default(),
            verdict: None,
            unproven_round: 0,
            progressed: now,
            has_had_offer: false,
            patience: Duration::ZERO,
            reports: Reports::default(),
        }
    }

    pub fn founder(first: Arc<View>, rank: usize, patience: Duration, now: Duration) -> Self {
        let broadcast = Some(Broadcast::new(first.clone(), rank));
        Self { broadcast, founders: Some(first), patience, ..Self::new(false, now) }
    }

    pub fn trouble(&self) -> Option<String> {
        match (&self.search, &self.download, &self.broadcast) {
            (Some(search), ..) => search.trouble.clone(),
            (None, Some(download), _) if !download.is_agreed() => Some(NO_WITNESS.to_owned()),
            (None, Some(download), _) => {
                let Progress { done_bytes, total_bytes } = download.progress();
                Some(format!("the model stopped coming after {done_bytes} of {total_bytes} bytes"))
            }
            (None, None, broadcast) => {
                let origin = broadcast.as_ref()?.founders.name(0);
                Some(format!("{origin} has yet to save the first model, or to pass it on"))
            }
        }
    }

    /// Not once we must ask a member whose caller has left `join`: only its next step can serve us.
    pub fn is_founding(&self) -> bool {
        self.broadcast.is_some()
            && self.search.as_ref().is_none_or(|search| search.away_since.is_none())
    }

    /// The first model, if we hold all of it.
    fn first_model(&self) -> Option<&Manifest> {
        let broadcast = self.broadcast.as_ref()?;
        let is_fetched = self.download.as_ref().is_some_and(Download::is_complete);
        broadcast.manifest.as_ref().filter(|_| is_fetched || broadcast.is_equal() == Some(true))
    }

    /// Whether all that is left is to wait for others, or to hand the state to the caller.
    pub fn is_complete(&self) -> bool {
        self.first_model().is_some() || self.download.as_ref().is_some_and(Download::is_complete)
    }

    /// Nothing is fetched unless the caller `is_present`, since only it can write the chunks.
    pub fn tick(&mut self, is_present: bool, context: &Context, outbox: &mut Outbox) {
        // Two sponsors may each hold an old snapshot that the other cannot speak for. A member is at
        // most a round behind, so none is ruled out by this.
        let since_unproven = self.unproven_round.saturating_sub(1);
        self.wish.not_before = context.wanted.unwrap_or(self.wish.not_before).max(since_unproven);
        if let Some(broadcast) = &mut self.broadcast {
            broadcast.tick(context, outbox);
            if let (Some(false), None, Some(manifest)) =
                (broadcast.is_equal(), &self.download, broadcast.manifest.clone())
            {
                let route = Route::Trees(broadcast.ancestors.clone());
                self.begin_download(manifest, route, context);
            }
        }
        if !is_present || context.wanted.is_none() {
            return self.search = None;
        }
        if let Some(download) = &mut self.download {
            download.tick(context, outbox);
            let is_stale = download.manifest.round() < self.wish.not_before;
            if self.broadcast.is_none() && (is_stale || download.is_stranded) {
                self.give_up_download(outbox);
            }
        }
        self.report(context, outbox);

        let has_source = match (&self.download, &self.broadcast) {
            (Some(download), _) => !download.is_stranded,
            (None, Some(broadcast)) => !broadcast.is_stranded,
            (None, None) => false,
        };
        if has_source || self.is_complete() {
            return self.search = None;
        }
        let search = self.search.get_or_insert_with(|| {
            Search::new(self.founders.clone(), self.doubts.clone(), self.is_in_place, context)
        });
        search.tick(self.wish, context, outbox);
        if std::mem::take(&mut search.is_hopeless) {
            let is_first = self.founders.is_some();
            outbox.push(if is_first { Output::FirstModelLost } else { Output::OnlyLeavers });
        }
    }

    fn begin_download(&mut self, manifest: Manifest, route: Route, context: &Context) {
        self.download =
            Some(Download::new(manifest, route, self.wish.effort, self.doubts.clone(), context));
        let next = context.now + REPORT_EVERY;
        self.reports = Reports { next, next_log: next, ..Reports::default() };
    }

    fn give_up_download(&mut self, outbox: &mut Outbox) {
        let Some(download) = self.download.take() else { return };
        download.release(outbox);
        self.doubts = download.doubts.clone();
        let has_failed = download.is_stranded && download.verdict.is_some();
        if let Some(sponsor) = download.sponsor().filter(|_| has_failed) {
            *self.doubts.failures.entry(sponsor.incarnation).or_default() += 1;
        }
        if !download.is_stranded {
            return;
        }
        self.wish.avoid = Some(download.manifest.id);
        if download.verdict == Some(Verdict::Unproven) {
            self.unproven_round = download.manifest.round();
        }
        let is_again = std::mem::replace(&mut self.verdict, download.verdict) == self.verdict;
        match self.verdict {
            Some(Verdict::Tied) if is_again => outbox.push(Output::NoMajority),
            Some(Verdict::Unproven | Verdict::Tied) => {
                self.wish.effort = self.wish.effort.max(Effort::Census);
            }
            Some(Verdict::Agreed(_)) | None => {
                self.failures += 1;
                let cycle = if self.doubts.is_disputed { 2 } else { FAILURES_IN_A_CYCLE };
                self.wish.effort = match self.failures.is_multiple_of(cycle) {
                    true => Effort::Whole,
                    false => self.wish.effort.min(Effort::Census),
                };
                outbox.notify(Notice::StartingOver);
            }
        }
    }

    fn report(&mut self, Context { me, view, now, .. }: &Context, outbox: &mut Outbox) {
        let (Some(download), reports) = (&self.download, &mut self.reports) else { return };
        let (id, progress) = (download.manifest.id, download.progress());
        if *now >= reports.next_log && !download.is_complete() {
            reports.next_log = *now + LOG_EVERY;
            outbox.notify(Notice::Progress { progress });
        }
        let Some(sponsor) = download.sponsor() else { return };
        if *now >= reports.next {
            reports.next = *now + REPORT_EVERY;
            outbox.ask(sponsor, Request::Progress { id, progress });
        }
        for rank in std::mem::take(&mut reports.tell).take(view.members.len()) {
            let member = &view.members[rank % view.members.len()].worker;
            if member != *me && member != sponsor {
                outbox.ask(member, Request::Progress { id, progress });
            }
        }
    }

    pub fn answered(
        &mut self,
        from: &Peer,
        request: Request,
        ticket: u64,
        answer: Result<Response, Unreachable>,
        context: &Context,
    ) {
        let now = context.now;
        match (request, &mut self.broadcast) {
            (Request::Offer { if_stuck, .. }, _) => {
                if let Ok(Response::Offer { manifest, ring, relay }) = &answer
                    && self.search.is_some()
                    && manifest.is_intact()
                    && manifest.round() >= self.wish.not_before
                    // Else we might take ourselves for a member of a ring that has gone on.
                    && (*ring == context.view.ring || self.is_first_model(manifest))
                {
                    self.search = None;
                    // Later ones may all come to nothing.
                    if !std::mem::replace(&mut self.has_had_offer, true) {
                        self.progressed = now;
                    }
                    self.accept(manifest.clone(), from, relay.clone(), context);
                } else if let Some(search) = &mut self.search {
                    search.answered(from, if_stuck, &answer, now);
                }
            }
            (Request::Chunk { index, .. }, _) => {
                if let Some(download) = &mut self.download {
                    download.answered(from, (ticket, index), answer, now);
                }
            }
            (Request::Digests { .. }, _) => {
                if let Some(witnesses) = self.download.as_mut().and_then(|it| it.witnesses.as_mut())
                {
                    witnesses.answered(from, ticket, answer, now);
                }
            }
            (Request::Progress { .. }, _) => {
                if let Ok(Response::Noted { tell }) = answer
                    && self.download.as_ref().and_then(Download::sponsor) == Some(from)
                {
                    self.reports.tell = tell;
                }
            }
            (Request::FirstManifest, Some(broadcast)) => {
                broadcast.parent_answered(from, answer, now)
            }
            (Request::Subtree { tree }, Some(broadcast)) => {
                broadcast.child_answered(from, tree, &answer, now);
            }
            _ => {}
        }
    }

    fn is_first_model(&self, manifest: &Manifest) -> bool {
        matches!(manifest.holders, Holders::Founders) && self.founders.is_some()
    }

    fn accept(&mut self, manifest: Manifest, from: &Peer, relay: Option<Peer>, context: &Context) {
        match (self.is_first_model(&manifest), &mut self.broadcast, &mut self.download) {
            (true, Some(_), Some(download)) => download.add_ancestor(from),
            (true, Some(broadcast), None) => broadcast.adopt(manifest, from),
            _ => {
                self.broadcast = None;
                let route = Route::Donors { sponsor: Box::new(from.clone()), relay };
                self.begin_download(manifest, route, context);
            }
        }
    }

    /// Our reply to another worker, unless it is for the donor to give.
    pub fn reply(&self, from: &Peer, request: Request, context: &Context) -> Option<Reply> {
        let (broadcast, first_model) = (self.broadcast.as_ref(), self.first_model());
        let offer = |manifest: &Manifest| {
            let (manifest, ring) = (manifest.clone(), context.view.ring);
            Reply::Now(Response::Offer { manifest, ring, relay: None })
        };
        let not_yet = Reply::Later(Response::NotYet);
        Some(match request {
            Request::FirstManifest => broadcast?.manifest.as_ref().map_or(not_yet, offer),
            Request::Subtree { tree } => match broadcast {
                Some(broadcast) if first_model.is_none() || broadcast.awaits(tree) => not_yet,
                Some(_) => Reply::Now(Response::Done),
                // We have turned elsewhere, and so cannot speak for those below us.
                None => Reply::Now(Response::Lacking),
            },
            Request::Offer { .. } => {
                let is_founder = broadcast.and_then(|b| b.founders.rank_of(from.incarnation));
                match first_model.filter(|_| is_founder.is_some()) {
                    Some(manifest) => offer(manifest),
                    None if self.is_complete() || broadcast.is_some_and(Broadcast::is_origin) => {
                        Reply::Now(Response::Unready)
                    }
                    None if self.founders.is_none() && self.download.is_some() => {
                        Reply::Now(Response::Unready)
                    }
                    None => Reply::Now(Response::Lacking),
                }
            }
            Request::Chunk { id, index, as_relay: true, .. } => match (&self.download, broadcast) {
                (Some(download), _) if download.manifest.id == id => {
                    let chunks = download.manifest.outline.chunks();
                    download
                        .digest(index)
                        .map_or(not_yet, |digest| Reply::Read(chunks, Some(digest)))
                }
                (None, Some(_)) => match first_model.map(|m| (m.id, m.outline.chunks())) {
                    Some((ours, chunks)) if ours == id && index < chunks.count() => {
                        Reply::Read(chunks, None)
                    }
                    Some(_) => Reply::Now(Response::Lacking),
                    None => not_yet,
                },
                // The offer that made us this worker's relay may still be on its way to us.
                (None, None) if self.search.is_some() && self.wish.avoid != Some(id) => not_yet,
                _ => Reply::Now(Response::Lacking),
            },
            Request::Chunk { .. }
            | Request::Digests { .. }
            | Request::Progress { .. }
            | Request::Release { .. } => {
                return None;
            }
        })
    }

    pub fn next_task(&mut self) -> Option<Task> {
        let own = self.broadcast.as_ref().and_then(Broadcast::next_task);
        own.or_else(|| self.download.as_mut()?.next_task())
    }

    pub fn last_task(&self, now: Duration) -> Option<Task> {
        let stays = self.broadcast.as_ref().is_some_and(Broadcast::awaits_anyone)
            && now < self.progressed + self.patience;
        let fetched = self.download.as_ref().filter(|download| download.is_complete());
        let manifest = fetched.map(|download| &download.manifest).or(self.first_model())?;
        let source = match (fetched, &self.broadcast) {
            (None, Some(broadcast)) if broadcast.is_origin() => Source::Origin,
            (None, _) => Source::Equal,
            (Some(_), _) => Source::Fetched,
        };
        (!stays).then(|| Task::Finish { outline: manifest.outline.clone(), source })
    }

    pub fn written(&mut self, is_intact: bool, now: Duration, outbox: &mut Outbox) {
        let Some(download) = &mut self.download else { return };
        download.written(is_intact, now, outbox);
        if is_intact && self.failures < FAILURES_IN_A_CYCLE {
            self.progressed = now;
        }
    }
}
