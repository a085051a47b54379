use super::*;
use crate::record::Verdict;
use crate::tally::{Accusation, Fault};

const SUM: Verdict = Verdict { digest: 7, refused: false };
const READY: Progress = Progress::Ready(SUM);

pub(crate) fn candidate(name: &str, incarnation: u64, holds: &[Account]) -> Candidate {
    let (name, incarnation) = (name.to_owned(), Incarnation(incarnation));
    let address = ([127, 0, 0, 1], 0).into();
    let worker = Worker { name, rack: String::new(), address, incarnation };
    Candidate { worker, holds: holds.to_vec() }
}

fn names(record: &Record) -> String {
    record.members.iter().map(|seat| seat.worker.name.as_str()).collect()
}

/// A ring of members a, b, c, ... that has stopped. Member a writes the next record.
struct Stopped {
    record: Record,
    position: Position,
    tally: Tally,
    requests: Vec<Request>,
    absent_had_time: bool,
}

impl Stopped {
    /// It has committed one step.
    fn new(workers: usize, min_workers: usize) -> Self {
        let founders =
            ('a'..).zip(0..workers as u64).map(|(n, i)| candidate(&n.to_string(), i, &[]));
        let record = found(&Vec::from_iter(founders), None, Quorum { workers, min_workers }, 1);
        Self { position: record.start.after(record.ring, SUM), ..Self::at_start_of(record) }
    }

    fn at_start_of(record: Record) -> Self {
        let (tally, requests) = Default::default();
        Self { position: record.start, record, tally, requests, absent_had_time: false }
    }

    /// The first members report this progress. The rest are silent.
    fn reporting(mut self, progress: &[Progress]) -> Self {
        for (place, &progress) in progress.iter().enumerate() {
            let report = crate::tally::Report { position: self.position, progress };
            self.tally.reports.entry(report).or_default().insert(place);
        }
        self
    }

    fn accusing(mut self, accuser: usize, accused: usize, fault: Fault) -> Self {
        match fault {
            Fault::Gone => self.tally.gone.insert(accused),
            _ => self.tally.accusations.insert(Accusation { accused, accuser }),
        };
        self
    }

    fn admitting(mut self, candidate: Candidate) -> Self {
        self.requests.push(Request::Admit { candidate, ring: self.record.ring });
        self
    }

    fn account(&self) -> Account {
        self.record.account_at(0, self.position)
    }

    fn decide(&self, memory: Memory) -> Result<Record, Blocked> {
        let decision = Decision {
            record: &self.record,
            tally: &self.tally,
            requests: &self.requests,
            writer: 0,
            nonce: 9,
            memory,
            absent_had_time: self.absent_had_time,
            typical_norm: 1.0,
        };
        decision.next_record()
    }

    fn next(&self) -> Record {
        self.decide(Memory::Sure).unwrap()
    }

    fn restore(&self) -> Result<Record, Blocked> {
        self.decide(Memory::Lost)
    }
}

#[test]
fn an_attempt_commits_if_every_reporter_is_ready_and_counts_for_the_silent_too() {
    let ring = Stopped::new(3, 2).reporting(&[READY, READY]);
    let (next, attempt) = (ring.next(), ring.position.attempt(ring.record.ring));
    assert_eq!((next.start.step, names(&next).as_str()), (2, "ab"));
    assert_eq!(next.absentee("c").unwrap().account.counted, Some(attempt));
}

#[test]
fn an_attempt_aborts_and_changes_no_account_if_one_reporter_is_not_ready() {
    let ring = Stopped::new(3, 2).reporting(&[READY, READY, Progress::Sent]);
    let next = ring.next();
    assert_eq!(next.start, ring.position);
    assert!(next.members.iter().all(|seat| seat.account == ring.account()));
}

#[test]
fn a_step_that_one_reporter_committed_stands() {
    let mut ring = Stopped::new(3, 2).reporting(&[READY, READY]);
    let position = ring.position.after(ring.record.ring, SUM);
    let report = crate::tally::Report { position, progress: Progress::Partial };
    ring.tally.reports.entry(report).or_default().insert(2);
    assert_eq!(ring.next().start, position);
}

#[test]
fn a_committed_refusal_ends_the_turn_but_not_the_step() {
    let refusing = Progress::Ready(Verdict { refused: true, ..SUM });
    let ring = Stopped::new(2, 2).reporting(&[refusing, refusing]);
    let next = ring.next();
    assert_eq!((next.start.turn, next.start.step), (2, 1));
    assert_eq!(next.members[0].account, ring.account());
}

#[test]
fn a_minority_with_another_digest_is_left_out_and_the_attempt_aborts() {
    let odd = Progress::Ready(Verdict { digest: 8, ..SUM });
    let ring = Stopped::new(3, 2).reporting(&[READY, odd, READY]);
    let next = ring.next();
    assert_eq!((next.start, next.absentee("b").unwrap().reason), (ring.position, Reason::Diverged));
}

#[test]
fn too_few_workers_are_refused_with_the_names_of_the_missing() {
    let blocked = Stopped::new(3, 2).reporting(&[READY]).decide(Memory::Sure).unwrap_err();
    let missing = vec!["b".to_owned(), "c".to_owned()];
    assert_eq!(blocked, Blocked::TooFew { present: 1, needed: 2, missing });
}

#[test]
fn the_member_at_the_end_of_most_cuts_goes() {
    let ring = Stopped::new(4, 2).reporting(&[READY; 4]);
    let ring = ring.accusing(2, 1, Fault::Silent).accusing(3, 1, Fault::Silent);
    assert_eq!(names(&ring.next()), "acd");
}

#[test]
fn a_member_that_died_after_reporting_gives_way_to_its_next_life() {
    let ring = Stopped::new(2, 2).reporting(&[READY; 2]).accusing(0, 1, Fault::Gone);
    let next = ring.admitting(candidate("b", 10, &[])).next();
    assert_eq!(next.members[1].worker.incarnation, Incarnation(10));
}

#[test]
fn the_writer_never_cuts_itself_off() {
    let ring = Stopped::new(3, 1).reporting(&[READY; 3]);
    let ring = ring.accusing(1, 0, Fault::Silent).accusing(2, 0, Fault::Silent);
    assert_eq!(names(&ring.next()), "a");
}

#[test]
fn both_ends_of_a_cut_stay_if_the_ring_needs_them() {
    let ring = Stopped::new(3, 3).reporting(&[READY; 3]).accusing(1, 2, Fault::Silent);
    assert_eq!(names(&ring.next()), "abc");
}

#[test]
fn absent_workers_get_time_to_replace_one_end_of_a_cut() {
    let without_c = Stopped::new(3, 2).reporting(&[READY; 2]).next();
    let ring = || Stopped::at_start_of(without_c.clone()).reporting(&[Progress::Partial; 2]);
    let cut = || ring().accusing(0, 1, Fault::Silent);
    assert!(matches!(cut().decide(Memory::Sure), Err(Blocked::TooFew { .. })));
    assert_eq!(names(&cut().admitting(candidate("c", 2, &[])).next()), "ac");
    assert_eq!(names(&Stopped { absent_had_time: true, ..cut() }.next()), "ab");
}

#[test]
fn a_restarted_worker_keeps_its_residual_only_if_it_holds_the_version_that_counts() {
    let ring = || Stopped::new(3, 2).reporting(&[Progress::Sent; 2]);
    let account = ring().account();
    let kept = ring().admitting(candidate("c", 10, &[Account::default(), account])).next();
    assert_eq!((kept.members[2].account, kept.write_offs.len()), (account, 0));

    let lost = ring().admitting(candidate("c", 10, &[Account::default()])).next();
    assert_eq!(lost.members[2].account, Account::default());
    assert_eq!(lost.write_offs[0].worker, "c");
}

#[test]
fn a_candidate_cannot_displace_a_member_that_has_reported() {
    let next = Stopped::new(2, 2).reporting(&[READY; 2]).admitting(candidate("b", 10, &[])).next();
    assert_eq!(next.members[1].worker.incarnation, Incarnation(1));
}

#[test]
fn a_hand_over_takes_effect_only_for_the_version_that_counts() {
    let next = |progress| {
        let mut ring = Stopped::new(3, 2).reporting(&[progress; 3]);
        ring.requests.push(Request::HandOver { from: Incarnation(2), account: ring.account() });
        ring.next()
    };
    let handed = next(Progress::Partial);
    assert!(handed.find("c").is_none() && handed.members[0].account.gifts != 0);
    let overtaken = next(READY);
    assert!(overtaken.find("c").is_some() && overtaken.members[0].account.gifts == 0);
}

#[test]
fn newcomers_may_replace_a_dead_majority_but_not_a_silent_one() {
    let ring = Stopped::new(3, 2).reporting(&[READY]).admitting(candidate("x", 10, &[]));
    assert_eq!(ring.decide(Memory::Sure), Err(Blocked::TooManySilent { silent: 2 }));
    assert_eq!(names(&ring.accusing(0, 1, Fault::Gone).next()), "ax");
}

#[test]
fn an_empty_store_is_restored_by_a_majority_and_not_by_fewer() {
    let restored = Stopped::new(5, 3).reporting(&[Progress::Partial; 3]).restore();
    assert_eq!(names(&restored.unwrap()), "abc");
    let refused = Stopped::new(5, 3).reporting(&[Progress::Partial; 2]).restore();
    assert_eq!(refused, Err(Blocked::StoreForgot { backers: 2, members: 5 }));
}

#[test]
fn an_empty_store_is_restored_however_near_the_attempt_came_to_committing() {
    let ring = Stopped::new(3, 2).reporting(&[READY, Progress::Sent]);
    assert_eq!(ring.restore().unwrap().start, ring.position);
}

#[test]
fn members_that_back_a_lost_successor_do_not_count_towards_a_rival() {
    let mut ring = Stopped::new(3, 2).reporting(&[READY, READY]);
    ring.tally.backers.insert(ring.next().ring, MemberSet::from_iter([1]));
    assert_eq!(ring.restore(), Err(Blocked::StoreForgot { backers: 1, members: 3 }));
}

#[test]
fn only_a_store_that_has_lost_the_record_is_given_a_ring_that_is_short() {
    let ring = Stopped::new(3, 3).reporting(&[READY; 2]).accusing(0, 2, Fault::Gone);
    assert_eq!(names(&ring.restore().unwrap()), "ab");
    assert!(matches!(ring.decide(Memory::Doubtful), Err(Blocked::TooFew { .. })));
}

#[test]
fn a_restarted_job_does_not_go_on_from_a_record_that_may_have_had_a_rival() {
    let ring = Stopped::new(3, 2).reporting(&[Progress::Partial; 3]);
    let founders = [candidate("a", 10, &[ring.account()])];
    let run_after = |previous| found(&founders, Some(&previous), ring.record.quorum, 2).run;
    assert_eq!((run_after(ring.next()), run_after(ring.restore().unwrap())), (ring.record.run, 2));
}

#[test]
fn all_members_together_can_always_restore_an_empty_store() {
    let alone = Stopped::new(3, 1).reporting(&[READY]).next();
    let restored = Stopped::at_start_of(alone).reporting(&[Progress::Sent]).restore();
    assert_eq!(names(&restored.unwrap()), "a");
}

#[test]
fn a_restarted_job_goes_on_from_the_last_sum_that_any_worker_committed() {
    let ring = Stopped::new(3, 2);
    let (counted, never) = (ring.account(), Account::default());
    let founders = [
        candidate("a", 10, &[counted, never]),
        candidate("b", 11, &[never, counted]),
        candidate("c", 12, &[]),
    ];
    let next = found(&founders, Some(&ring.record), ring.record.quorum, 2);
    assert_eq!((next.run, next.start.step), (ring.record.run, 1));
    assert_eq!(Vec::from_iter(next.members.iter().map(|s| s.account)), [counted, counted, never]);
    assert_eq!(Vec::from_iter(next.write_offs.iter().map(|lost| &lost.worker)), ["c"]);
}

#[test]
fn a_second_restart_does_not_revive_a_sum_that_the_first_undid() {
    let ring = Stopped::new(2, 1);
    let (quorum, first) = (ring.record.quorum, ring.account());
    let second = ring.record.account_at(1, ring.position.after(ring.record.ring, SUM));
    let without_b = found(&[candidate("a", 10, &[first])], Some(&ring.record), quorum, 2);
    let founders = [candidate("a", 20, &[first]), candidate("b", 21, &[second])];
    assert_eq!(found(&founders, Some(&without_b), quorum, 3).start.step, 1);
}

/// The ring of a, b and c that has kept b, although b asked to be left out for its slow link.
fn keeping_slow_b() -> Stopped {
    let mut ring = Stopped::new(3, 3).reporting(&[READY; 3]);
    ring.tally.excused.insert(1, Reason::Slow);
    Stopped::at_start_of(ring.next()).reporting(&[Progress::Partial; 3])
}

fn slow_marks(record: &Record) -> Vec<bool> {
    record.members.iter().map(|seat| seat.slow).collect()
}

#[test]
fn a_slow_member_that_must_stay_is_marked_until_it_has_recovered() {
    let mut ring = keeping_slow_b();
    assert_eq!(slow_marks(&ring.record), [false, true, false]);
    assert_eq!(slow_marks(&ring.next()), [false, true, false]);
    ring.requests.push(Request::Recovered { of: Incarnation(1) });
    assert_eq!(slow_marks(&ring.next()), [false; 3]);
}

#[test]
fn a_slow_member_goes_once_another_worker_can_take_its_place() {
    let next = keeping_slow_b().admitting(candidate("d", 9, &[])).next();
    assert_eq!((names(&next).as_str(), next.absentee("b").unwrap().reason), ("acd", Reason::Slow));
}

#[test]
fn gifts_from_different_workers_give_the_heir_different_accounts() {
    let heir_of = |leaver| {
        let mut ring = Stopped::new(3, 2).reporting(&[Progress::Partial; 3]);
        let (from, account) = (Incarnation(leaver), ring.account());
        ring.requests.push(Request::HandOver { from, account });
        ring.next().members[0].account
    };
    assert_ne!(heir_of(1), heir_of(2));
}

#[test]
fn two_gifts_from_one_worker_never_cancel() {
    let (unused, ring) = (Account::default(), RingId { number: 1, nonce: 0 });
    for (giver, turn) in (0..64).flat_map(|giver| (0..64).map(move |turn| (giver, turn))) {
        let used = Account { counted: Some(Attempt { ring, turn, step: turn }), gifts: 0 };
        let [first, second] = [used, unused].map(|gift| gift.tag(Incarnation(giver)));
        assert_ne!(unused.with_gift(first).with_gift(second), unused);
    }
}

#[test]
fn the_only_level_member_stays_even_if_it_was_idle() {
    let ring = Stopped::new(2, 1).reporting(&[Progress::Partial]).accusing(0, 1, Fault::Gone);
    let mut ring = ring.admitting(candidate("b", 10, &[]));
    ring.tally.excused.insert(0, Reason::Idle);
    assert_eq!(names(&ring.next()), "ab");
}
