//! A job's record: every round and fault, in pages for a thread of the caller's to write.
//!
//! Each commit tells every member the whole ring's figures, so all keep the latest pages in memory.
//! Two members on different hosts, the *scribes*, hand theirs out, and a reader merges them. So one
//! death or one sick mount leaves no gap, and a scribe's successor has what that had yet to write.
//! Nothing here touches the storage, or waits for the thread that does.

mod page;

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use parking_lot::{Condvar, Mutex};
use ringsum_protocol::{Consensus, Error, Member, Numbering, Peer, Purpose, Reason, Record, View};

pub use self::page::Contents;
use self::page::{Event, Heading, Page, Row};

const PAGES_KEPT: usize = 4;
/// The page is written again when this share of the run is not in it, which is all that the death
/// of the whole job can hide.
const UNWRITTEN_SHARE: f32 = 0.02;
const SHORTEST_GAP: Duration = Duration::from_secs(1);
const LONGEST_GAP: Duration = Duration::from_secs(30);
const GAP_BEFORE_AN_EVENT: Duration = Duration::from_millis(250);

pub struct Recorder {
    me: Peer,
    began: Instant,
    book: Mutex<Book>,
    wake: Condvar,
}

struct Book {
    heading: Heading,
    view: Arc<View>,
    next_round: u64,
    pages: VecDeque<Page>,
    missing: Vec<String>,
    is_scribe: bool,
    has_slow_link: bool,
    /// It has an event that no scribe can know of, and so writes its pages once.
    has_own_news: bool,
    /// Until then the folder may be another run's, and nothing is written.
    has_started: bool,
    is_urgent: bool,
    has_ended: bool,
}

impl Recorder {
    pub(crate) fn new(job: &str, me: Peer, view: Arc<View>, began: Instant) -> Self {
        let since_1970 = (SystemTime::now() - began.elapsed()).duration_since(UNIX_EPOCH);
        let heading = Heading {
            job: job.to_owned(),
            run: format!("{:016x}", view.run),
            writer: me.name.clone(),
            began: since_1970.unwrap_or_default().as_secs_f64(),
            workers: view.quorum.workers,
            lockstep: view.is_lockstep,
            is_numbered: false,
        };
        let book = Book {
            heading,
            next_round: view.start.round,
            pages: VecDeque::from([Page::new(view.start.round / page::ROUNDS)]),
            missing: Vec::new(),
            is_scribe: is_scribe(&me, &view, &[]),
            has_slow_link: false,
            has_own_news: false,
            has_started: false,
            is_urgent: false,
            has_ended: false,
            view,
        };
        Self { me, began, book: Mutex::new(book), wake: Condvar::new() }
    }

    /// Waits until some pages are due, and gives each with its file's name. `None` after the last.
    pub fn take(&self) -> Option<Vec<(String, Contents)>> {
        let (mut book, called) = (self.book.lock(), Instant::now());
        let usual = self.began.elapsed().mul_f32(UNWRITTEN_SHARE).clamp(SHORTEST_GAP, LONGEST_GAP);
        while !book.has_ended {
            let gap = if book.is_urgent { GAP_BEFORE_AN_EVENT } else { usual };
            if self.wake.wait_until(&mut book, called + gap).timed_out() {
                break;
            }
        }
        book.is_urgent = false;
        let may_write =
            book.has_started && (std::mem::take(&mut book.has_own_news) || book.is_scribe);
        let due = book.pages.iter_mut().filter(|page| may_write && !page.is_written);
        let due = Vec::from_iter(due.map(|page| {
            page.is_written = true;
            page.clone()
        }));
        let (heading, is_over) = (book.heading.clone(), book.has_ended && due.is_empty());
        drop(book);
        let file = |page: Page| {
            let name = format!("{}-{:016x}-{:06}", heading.run, self.me.incarnation.0, page.number);
            (name, page.contents(heading.clone()))
        };
        (!is_over).then(|| due.into_iter().map(file).collect())
    }

    /// It has just ended, after so many seconds.
    pub fn note_save(&self, name: &str, seconds: f64) {
        self.add(&mut self.book.lock(), "saved", [], name, seconds);
    }

    pub(crate) fn commit(&self, record: &Record, numbering: &Numbering) {
        let book = &mut *self.book.lock();
        book.next_round = record.round + 1;
        book.missing.clear();
        book.heading.is_numbered = numbering.latest().is_some();
        let is_first = !book.has_started && record.purpose != Purpose::Starting;
        book.has_started |= is_first;
        let is_full = book.page().number != record.round / page::ROUNDS;
        if is_full {
            book.pages.drain(..book.pages.len().saturating_sub(PAGES_KEPT - 1));
            book.pages.push_back(Page::new(record.round / page::ROUNDS));
        }
        if is_full || is_first {
            self.hurry(book);
        }
        let page = book.page();
        let row = row(record, self.time(), page);
        page.rows.push(row);
        page.is_written = false;
    }

    pub(crate) fn enter_ring(&self, view: &Arc<View>) {
        let book = &mut *self.book.lock();
        let last = std::mem::replace(&mut book.view, view.clone());
        book.is_scribe = is_scribe(&self.me, view, &[]);
        // After an absence of our own, we cannot say when the others came and went.
        let is_next =
            view.ring.number == last.ring.number + 1 || view.start.round <= book.next_round;
        book.next_round = book.next_round.max(view.start.round);
        if view.ring == last.ring || !is_next {
            return;
        }
        self.add(book, "ring", [], "", 0.0);
        let mut gone = BTreeMap::<Reason, Vec<&Peer>>::new();
        for peer in only_in(&last, view, |_| true) {
            let reason = view.absentee(&peer.name).map(|absentee| absentee.reason);
            let reason = reason.map(|it| if it == Reason::Closed { Reason::Left } else { it });
            let is_replaced = view.find(&peer.name).is_some();
            let otherwise = if is_replaced { Reason::Died } else { Reason::Left };
            gone.entry(reason.unwrap_or(otherwise)).or_default().push(peer);
        }
        for (reason, peers) in gone {
            let what = if reason == Reason::Slow { "left-slow" } else { "left" };
            self.add(book, what, peers, &reason.to_string(), 0.0);
        }
        for (what, peers) in
            [("joined", only_in(view, &last, |_| true)), ("slow", only_in(view, &last, |m| m.slow))]
        {
            if !peers.is_empty() {
                self.add(book, what, peers, "", 0.0);
            }
        }
    }

    /// Notes whom the round is waiting for in vain. No view may ever name them.
    pub(crate) fn look(&self, consensus: &Consensus) {
        let (missing, book) = (consensus.missing(), &mut *self.book.lock());
        if !missing.is_empty() && missing != book.missing {
            book.missing = missing.iter().map(|&name| name.to_owned()).collect();
            let peers = missing.iter().filter_map(|name| Some(consensus.view().find(name)?.0));
            self.add(book, "missing", peers, "it did not answer", 0.0);
        }
    }

    /// In lockstep no view names a slow link, so only its own worker knows what the probes found.
    pub(crate) fn note_link(&self, is_slow: bool) {
        let book = &mut *self.book.lock();
        let was_slow = std::mem::replace(&mut book.has_slow_link, is_slow);
        if is_slow && !was_slow && book.heading.lockstep {
            book.has_own_news = true;
            self.add(book, "slow", [&self.me], "", 0.0);
        }
    }

    pub(crate) fn fail(&self, error: Option<&Error>) {
        let Some(Error::Lost(loss)) = error else { return self.end(false) };
        let book = &mut *self.book.lock();
        let view = book.view.clone();
        book.is_scribe |= is_scribe(&self.me, &view, &loss.workers);
        let lost = loss.workers.iter().filter_map(|name| Some(view.find(name)?.0));
        self.add(book, "lost", lost, loss.cause.in_brief(), 0.0);
        book.has_ended = true;
        self.wake.notify_all();
    }

    pub(crate) fn end(&self, has_finished: bool) {
        let book = &mut *self.book.lock();
        self.add(book, if has_finished { "finished" } else { "failed" }, [&self.me], "", 0.0);
        book.has_ended = true;
        self.wake.notify_all();
    }

    fn add<'a>(
        &self,
        book: &mut Book,
        what: &str,
        who: impl IntoIterator<Item = &'a Peer>,
        why: &str,
        seconds: f64,
    ) {
        if book.has_ended {
            return;
        }
        let (round, page) = (book.next_round, book.page());
        let who = who.into_iter().map(|peer| page.place(Some(peer))).collect();
        let (what, why) = (what.to_owned(), why.to_owned());
        page.note(Event { round, time: self.time(), what, who, why, seconds });
        page.is_written = false;
        self.hurry(book);
    }

    fn hurry(&self, book: &mut Book) {
        if book.is_scribe && !std::mem::replace(&mut book.is_urgent, true) {
            self.wake.notify_all();
        }
    }

    fn time(&self) -> i64 {
        self.began.elapsed().as_millis() as i64
    }
}

impl Book {
    fn page(&mut self) -> &mut Page {
        self.pages.back_mut().expect("there is always one")
    }
}

/// The first scribe is the worker that writes a lockstep job's saves, and so knows of them.
fn is_scribe(me: &Peer, view: &View, lost: &[String]) -> bool {
    let members = || view.members.iter().map(|it| &it.worker).filter(|it| !lost.contains(&it.name));
    let Some(first) = members().min_by_key(|it| it.seniority()) else { return false };
    let apart = |it: &&Peer| (it.rack != first.rack, it.host != first.host, *it != first);
    first == me || members().max_by_key(apart) == Some(me)
}

/// The members that are so in `view`, and not in `other`.
fn only_in<'a>(view: &'a View, other: &View, is_so: impl Fn(&Member) -> bool) -> Vec<&'a Peer> {
    let theirs = other.members.iter().filter(|it| is_so(it)).map(|it| it.worker.incarnation);
    let theirs = HashSet::<_>::from_iter(theirs);
    let ours = view.members.iter().filter(|it| is_so(it)).map(|it| &it.worker);
    ours.filter(|it| !theirs.contains(&it.incarnation)).collect()
}

fn row(record: &Record, time: i64, page: &mut Page) -> Row {
    let Record { round, view, late, gradients, summary, .. } = record;
    let mut place =
        |rank: Option<usize>| page.place(rank.and_then(|it| Some(&view.members.get(it)?.worker)));
    let work = summary.map(|summary| summary.work).unwrap_or_default();
    let flow = summary.and_then(|summary| summary.bottleneck());
    let (slowest, longest_s) = work.longest.unzip();
    let longest_s = longest_s.unwrap_or(0.0);
    let others = gradients.saturating_sub(1);
    let mean_s = if others == 0 { longest_s } else { (work.total_s - longest_s) / others as f32 };
    let millis = |seconds: f32| (seconds * 1e3).round() as i64;
    Row {
        round: *round as i64,
        time,
        step: record.model_step as i64,
        purpose: record.purpose as i64,
        flush: record.is_flush.into(),
        members: view.members.len() as i64,
        gradients: if record.is_refusal { -1 } else { *gradients as i64 },
        skips: late.len() as i64,
        skipped: place(late.get(*round as usize % late.len().max(1)).copied()),
        slowest: place(slowest),
        work: millis(longest_s),
        over_mean: millis(longest_s - mean_s),
        over_shortest: millis(longest_s - work.shortest_s.unwrap_or(0.0)),
        data: millis(work.mean_told().data_s),
        update: millis(work.mean_told().update_s),
        frozen: place(work.frozen.map(|(rank, _)| rank)),
        sender: place(flow.map(|flow| flow.from)),
        receiver: place(flow.map(|flow| flow.to)),
    }
}
