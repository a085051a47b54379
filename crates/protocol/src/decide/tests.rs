use super::*;
use crate::reports::Fault;
use crate::suspicions::Suspicion;
use crate::view::ResultDigest;

const SUM: ResultDigest = ResultDigest {
    digest: 7,
    refused: false,
    mixed: false,
    asks: crate::ByKind([false; 3]),
    flushed: false,
    exact: false,
    epoch: 0,
    restarts: 0,
};
const READY: Progress = Progress::Ready(SUM);

pub(crate) fn candidate(name: &str, incarnation: u64, holds: &[ResidualVersion]) -> Candidate {
    let (name, incarnation) = (name.to_owned(), Incarnation(incarnation));
    let address = ([127, 0, 0, 1], 0).into();
    let worker = Peer {
        name,
        host: String::new(),
        machine: 0,
        number: None,
        rack: String::new(),
        address,
        incarnation,
    };
    Candidate::new(worker, holds.to_vec())
}

fn names(view: &View) -> String {
    view.members.iter().map(|member| member.worker.name.as_str()).collect()
}

/// A ring of members a, b, c, ... that has stopped. Member a writes the next view.
struct Stopped {
    view: View,
    position: Position,
    reports: Reports,
    proposals: Vec<Proposal>,
    absent_had_time: bool,
}

impl Stopped {
    /// It has committed one step.
    fn new(workers: usize, min_workers: usize) -> Self {
        let founder = |(name, i): (char, u64)| candidate(&name.to_string(), i, &[]).worker.into();
        let founders = Vec::from_iter(('a'..).zip(0..workers as u64).map(founder));
        let view = bootstrap(&founders, Quorum::at_least(workers, min_workers), 1);
        Self { position: view.start.after(view.ring, SUM), ..Self::at_start_of(view) }
    }

    fn at_start_of(view: View) -> Self {
        let (reports, proposals) = Default::default();
        Self { position: view.start, view, reports, proposals, absent_had_time: false }
    }

    /// The first members report this progress. The rest are silent.
    fn reporting(mut self, progress: &[Progress]) -> Self {
        for (rank, &progress) in progress.iter().enumerate() {
            let report = crate::reports::Report { position: self.position, progress };
            self.reports.reports.entry(report).or_default().insert(rank);
        }
        self
    }

    fn suspecting(mut self, observer: usize, suspect: usize, fault: Fault) -> Self {
        match fault {
            Fault::Gone => self.reports.gone.insert(suspect),
            _ => self.reports.suspicions.raise(Suspicion { suspect, observer }),
        };
        self
    }

    fn admitting(mut self, candidate: Candidate) -> Self {
        self.proposals.push(Proposal::Admit { candidate, ring: self.view.ring });
        self
    }

    fn version(&self) -> ResidualVersion {
        self.view.version_at(0, self.position)
    }

    fn decide(&self, memory: StoreState) -> Result<View, Blocked> {
        let decision = Decision {
            view: &self.view,
            reports: &self.reports,
            proposals: &self.proposals,
            inherited: &Default::default(),
            writer: 0,
            nonce: 9,
            memory,
            absent_had_time: self.absent_had_time,
        };
        decision.next_view()
    }

    fn next(&self) -> View {
        self.decide(StoreState::Current).unwrap()
    }

    fn restore(&self) -> Result<View, Blocked> {
        self.decide(StoreState::Lost)
    }
}

#[test]
fn an_attempt_commits_if_every_reporter_is_ready_and_counts_for_the_silent_too() {
    let ring = Stopped::new(3, 2).reporting(&[READY, READY]);
    let (next, attempt) = (ring.next(), ring.position.attempt(ring.view.ring));
    assert_eq!((next.start.step, names(&next).as_str()), (2, "ab"));
    assert_eq!(next.absentee("c").unwrap().version.counted, Some(attempt));
}

#[test]
fn an_attempt_aborts_and_changes_no_version_if_one_reporter_is_not_ready() {
    let ring = Stopped::new(3, 2).reporting(&[READY, READY, Progress::Sent]);
    let next = ring.next();
    assert_eq!(next.start, ring.position);
    assert!(next.members.iter().all(|member| member.version == ring.version()));
}

#[test]
fn in_lockstep_an_attempt_whose_votes_nobody_has_counted_is_made_again() {
    let mut ring = Stopped::new(3, 3).reporting(&[READY; 3]);
    assert_eq!(ring.next().start.step, 2);
    ring.view.is_lockstep = true;
    assert_eq!(ring.next().start, ring.position);
}

#[test]
fn a_step_that_one_reporter_committed_stands() {
    let mut ring = Stopped::new(3, 2).reporting(&[READY, READY]);
    let position = ring.position.after(ring.view.ring, SUM);
    let report = crate::reports::Report { position, progress: Progress::Partial };
    ring.reports.reports.entry(report).or_default().insert(2);
    assert_eq!(ring.next().start, position);
}

#[test]
fn a_committed_refusal_ends_the_round_but_not_the_step() {
    let refusing = Progress::Ready(ResultDigest { refused: true, ..SUM });
    let ring = Stopped::new(2, 2).reporting(&[refusing, refusing]);
    let next = ring.next();
    assert_eq!((next.start.round, next.start.step), (2, 1));
    assert_eq!(next.members[0].version, ring.version());
}

#[test]
fn a_minority_with_another_digest_is_left_out_and_the_attempt_aborts() {
    let odd = Progress::Ready(ResultDigest { digest: 8, ..SUM });
    let ring = Stopped::new(3, 2).reporting(&[READY, odd, READY]);
    let next = ring.next();
    assert_eq!((next.start, next.absentee("b").unwrap().reason), (ring.position, Reason::Diverged));
}

#[test]
fn a_tie_blames_nobody_while_a_member_that_had_no_result_yet_could_break_it() {
    let odd = Progress::Ready(ResultDigest { digest: 8, ..SUM });
    let ring = Stopped::new(3, 2).reporting(&[READY, odd, Progress::Partial]);
    assert_eq!((ring.next().start, names(&ring.next())), (ring.position, "abc".to_owned()));
    assert_eq!(Stopped::new(3, 1).reporting(&[READY, odd]).next().members.len(), 2);
}

#[test]
fn a_member_whose_bits_are_wrong_does_not_outlast_the_only_other() {
    for digest in [SUM.digest - 1, SUM.digest + 1] {
        let odd = Progress::Ready(ResultDigest { digest, ..SUM });
        assert_tried_again_and_then_ended(Stopped::new(2, 1), &[READY, odd]);
        assert_tried_again_and_then_ended(Stopped::new(2, 2), &[READY, odd]);
        assert_tried_again_and_then_ended(with_new_members(2, &[0]), &[READY, odd]);
        assert_tried_again_and_then_ended(Stopped::new(4, 2), &[READY, odd, READY, odd]);
    }
}

fn assert_tried_again_and_then_ended(ring: Stopped, progress: &[Progress]) {
    let retry = ring.reporting(progress).next();
    assert_eq!((retry.members.len(), retry.split), (progress.len(), Split::Tied));
    // Nor does one that then gives up leave the run to the rest.
    let again = Stopped::at_start_of(retry.clone()).reporting(progress);
    assert_eq!(again.next().split, Split::Deadlocked);
    if retry.quorum.min_workers == 1 {
        assert_eq!(again.suspecting(0, 1, Fault::Gone).next().split, Split::Deadlocked);
    }
    let position = retry.start.after(retry.ring, SUM);
    let later = Stopped { position, ..Stopped::at_start_of(retry) };
    assert_eq!(later.reporting(progress).next().split, Split::Tied);
}

#[test]
fn one_side_of_a_tie_does_not_go_on_when_the_other_is_lost_before_they_have_agreed() {
    let odd = Progress::Ready(ResultDigest { digest: 8, ..SUM });
    let retry = |min_workers| Stopped::new(2, min_workers).reporting(&[READY, odd]).next();
    let left = |view, it| Stopped::at_start_of(view).reporting(&[it]).suspecting(0, 1, Fault::Gone);
    let put_off = Stopped::at_start_of(retry(1)).reporting(&[READY, Progress::Partial]).next();
    for (view, progress) in [(retry(1), READY), (retry(1), Progress::Partial), (put_off, READY)] {
        assert_eq!(left(view, progress).next().split, Split::Deadlocked);
    }
    // A restart can check a retry, but not a result that is already in.
    let restarted = |progress| left(retry(2), progress).admitting(candidate("b", 7, &[])).next();
    assert_eq!(restarted(Progress::Partial).split, Split::Tied);
    assert_eq!(restarted(READY).split, Split::Deadlocked);

    let agreed = Stopped::at_start_of(retry(1)).reporting(&[READY, READY]);
    assert_eq!(agreed.suspecting(0, 1, Fault::Gone).next().split, Split::No);
    let view = retry(1);
    let later =
        Stopped { position: view.start.after(view.ring, SUM), ..Stopped::at_start_of(view) };
    assert_eq!(later.reporting(&[READY]).suspecting(0, 1, Fault::Gone).next().split, Split::No);
}

/// A ring in which these members have yet to commit anything.
fn with_new_members(workers: usize, new: &[usize]) -> Stopped {
    let mut ring = Stopped::new(workers, 1);
    ring.reports.newborn = new.iter().copied().collect();
    ring
}

#[test]
fn one_member_does_not_outweigh_a_new_one_while_another_could_be_heard() {
    let odd = Progress::Ready(ResultDigest { digest: 8, ..SUM });
    let ring = with_new_members(3, &[1]).reporting(&[odd, READY, Progress::Sent]);
    assert_eq!(names(&ring.next()), "abc");
}

#[test]
fn new_members_that_agree_outweigh_one_other_member_but_not_two() {
    let odd = Progress::Ready(ResultDigest { digest: 8, ..SUM });
    assert_eq!(names(&with_new_members(3, &[1, 2]).reporting(&[odd, READY, READY]).next()), "bc");
    let ring = with_new_members(5, &[2, 3, 4]).reporting(&[READY, READY, odd, odd, odd]);
    assert_eq!(names(&ring.next()), "ab");
}

#[test]
fn only_a_member_that_has_handed_in_a_gradient_has_missed_a_rollback() {
    let loaded = Progress::Ready(ResultDigest { digest: 8, epoch: 2, ..SUM });
    let mut ring = Stopped::new(4, 1).reporting(&[loaded, READY, READY, READY]);
    ring.reports.without_gradient = [1, 2].into_iter().collect();
    assert_eq!(names(&ring.next()), "abc");
}

#[test]
fn too_few_workers_are_refused_with_the_names_of_the_missing() {
    let blocked = Stopped::new(3, 2).reporting(&[READY]).decide(StoreState::Current).unwrap_err();
    let missing = vec!["b".to_owned(), "c".to_owned()];
    assert_eq!(blocked, Blocked::TooFew { present: 1, needed: 2, missing });
}

#[test]
fn the_member_at_the_end_of_most_cuts_goes() {
    let ring = Stopped::new(4, 2).reporting(&[READY; 4]);
    let ring = ring.suspecting(2, 1, Fault::Silent).suspecting(3, 1, Fault::Silent);
    assert_eq!(names(&ring.next()), "acd");
}

#[test]
fn a_member_that_goes_silent_just_after_its_report_is_not_blamed_on_a_partition() {
    let mut ring = Stopped::new(4, 2).reporting(&[READY; 4]).suspecting(1, 3, Fault::Silent);
    assert_eq!(ring.next().absent[0].reason, Reason::Silent);
    ring.reports.hearing.merge(&[1, 3].into_iter().collect());
    assert_eq!(ring.next().absent[0].reason, Reason::Partitioned);
}

#[test]
fn at_a_partition_the_member_that_knows_it_was_out_of_touch_goes() {
    let mut ring = Stopped::new(4, 2).reporting(&[READY; 4]).suspecting(3, 1, Fault::Silent);
    assert_eq!(names(&ring.next()), "abc");
    ring.reports.lapsed.insert(1);
    assert_eq!(names(&ring.next()), "acd");
}

#[test]
fn deaf_members_go_though_they_outnumber_the_one_that_they_suspect() {
    let ring = Stopped::new(4, 2).reporting(&[READY; 4]);
    let mut ring = ring.suspecting(2, 1, Fault::Silent).suspecting(3, 1, Fault::Silent);
    ring.reports.hearing.insert(1);
    assert_eq!(names(&ring.next()), "ab");
}

#[test]
fn at_a_partition_a_member_that_has_just_been_admitted_goes() {
    let ring =
        Stopped::new(4, 2).reporting(&[Progress::Sent; 4]).admitting(candidate("b2", 9, &[]));
    let ring = Stopped::at_start_of(ring.next()).reporting(&[Progress::Partial; 5]);
    assert_eq!(names(&ring.suspecting(2, 4, Fault::Silent).next()), "abcd");
}

#[test]
fn a_member_that_died_after_reporting_gives_way_to_its_next_life() {
    let ring = Stopped::new(2, 2).reporting(&[READY; 2]).suspecting(0, 1, Fault::Gone);
    let next = ring.admitting(candidate("b", 10, &[])).next();
    assert_eq!(next.members[1].worker.incarnation, Incarnation(10));
}

#[test]
fn the_writer_never_evicts_itself() {
    let ring = Stopped::new(3, 1).reporting(&[READY; 3]);
    let ring = ring.suspecting(1, 0, Fault::Silent).suspecting(2, 0, Fault::Silent);
    assert_eq!(names(&ring.next()), "a");
}

#[test]
fn both_ends_of_a_cut_stay_if_the_ring_needs_them() {
    let ring = Stopped::new(3, 3).reporting(&[READY; 3]).suspecting(1, 2, Fault::Silent);
    assert_eq!(names(&ring.next()), "abc");
}

#[test]
fn absent_workers_get_time_to_replace_one_end_of_a_cut() {
    let without_c = Stopped::new(3, 2).reporting(&[READY; 2]).next();
    let ring = || Stopped::at_start_of(without_c.clone()).reporting(&[Progress::Partial; 2]);
    let cut = || ring().suspecting(0, 1, Fault::Silent);
    assert!(matches!(cut().decide(StoreState::Current), Err(Blocked::TooFew { .. })));
    assert_eq!(names(&cut().admitting(candidate("c", 2, &[])).next()), "ac");
    assert_eq!(names(&Stopped { absent_had_time: true, ..cut() }.next()), "ab");
}

#[test]
fn a_restarted_worker_keeps_its_residual_only_if_it_holds_the_version_that_counts() {
    let ring = || Stopped::new(3, 2).reporting(&[Progress::Sent; 2]);
    let version = ring().version();
    let kept = ring().admitting(candidate("c", 10, &[ResidualVersion::default(), version])).next();
    assert_eq!((kept.members[2].version, kept.write_offs.len()), (version, 0));

    let lost = ring().admitting(candidate("c", 10, &[ResidualVersion::default()])).next();
    assert!(lost.members[2].version.counted.is_none());
    assert_eq!(lost.write_offs[0].worker, "c");
}

#[test]
fn a_candidate_cannot_displace_a_member_that_has_reported() {
    let next = Stopped::new(2, 2).reporting(&[READY; 2]).admitting(candidate("b", 10, &[])).next();
    assert_eq!(next.members[1].worker.incarnation, Incarnation(1));
}

#[test]
fn newcomers_may_replace_a_dead_majority_but_not_a_silent_one() {
    let ring = Stopped::new(3, 2).reporting(&[READY]).admitting(candidate("x", 10, &[]));
    assert_eq!(ring.decide(StoreState::Current), Err(Blocked::TooManySilent { silent: 2 }));
    let mut ring = ring.suspecting(0, 1, Fault::Gone);
    ring.reports.ended.insert(1);
    assert_eq!(names(&ring.next()), "ax");
}

#[test]
fn a_majority_that_refuses_is_replaced_by_its_restarts_and_not_by_a_spare_elsewhere() {
    let decide = |name, machine: u8, ended: &[usize]| {
        let mut newcomer = candidate(name, 10, &[]);
        newcomer.worker.address = ([10, 0, 0, machine], 1).into();
        let mut ring = Stopped::new(3, 2).reporting(&[READY]).admitting(newcomer);
        for (member, machine) in ring.view.members.iter_mut().zip(0..) {
            member.worker.address = ([10, 0, 0, machine], 2).into();
        }
        ring.reports.ended = ended.iter().copied().collect();
        let ring = ring.suspecting(0, 1, Fault::Gone).suspecting(0, 2, Fault::Gone);
        ring.decide(StoreState::Current).map(|view| names(&view))
    };
    assert_eq!(decide("x", 9, &[]), Err(Blocked::TooManySilent { silent: 2 }));
    assert_eq!(decide("b", 9, &[]), Err(Blocked::TooManySilent { silent: 2 }));
    assert_eq!(decide("b", 1, &[1]).unwrap(), "ab");
    assert_eq!(decide("x", 1, &[]), Err(Blocked::TooManySilent { silent: 2 }));
    assert_eq!(decide("x", 1, &[1]).unwrap(), "ax");
}

#[test]
fn an_empty_store_is_restored_by_a_majority_and_not_by_fewer() {
    let restored = Stopped::new(5, 3).reporting(&[Progress::Partial; 3]).restore();
    assert_eq!(names(&restored.unwrap()), "abc");
    let refused = Stopped::new(5, 3).reporting(&[Progress::Partial; 2]).restore();
    assert_eq!(refused, Err(Blocked::StoreForgot { acks: 2, members: 5 }));
}

#[test]
fn an_empty_store_is_restored_however_near_the_attempt_came_to_committing() {
    let ring = Stopped::new(3, 2).reporting(&[READY, Progress::Sent]);
    assert_eq!(ring.restore().unwrap().start, ring.position);
}

#[test]
fn members_that_back_a_lost_successor_do_not_count_towards_a_rival() {
    let mut ring = Stopped::new(3, 2).reporting(&[READY, READY]);
    ring.reports.acks.insert(ring.next().ring, MemberSet::from_iter([1]));
    assert_eq!(ring.restore(), Err(Blocked::StoreForgot { acks: 1, members: 3 }));
}

#[test]
fn only_a_store_that_has_lost_the_view_is_given_a_ring_that_is_short() {
    let ring = Stopped::new(3, 3).reporting(&[READY; 2]).suspecting(0, 2, Fault::Gone);
    assert_eq!(names(&ring.restore().unwrap()), "ab");
    assert!(matches!(ring.decide(StoreState::MaybeRolledBack), Err(Blocked::TooFew { .. })));
}

#[test]
fn all_members_together_can_always_restore_an_empty_store() {
    let alone = Stopped::new(3, 1).reporting(&[READY]).next();
    let restored = Stopped::at_start_of(alone).reporting(&[Progress::Sent]).restore();
    assert_eq!(names(&restored.unwrap()), "a");
}

#[test]
fn a_job_that_is_run_again_starts_at_step_0_and_writes_off_what_the_last_run_left() {
    let founder = |name, leftover| Founder { worker: candidate(name, 0, &[]).worker, leftover };
    let quorum = Quorum::at_least(2, 2);
    let view = bootstrap(&[founder("a", 0.0), founder("b", 3.0)], quorum, 2);
    assert_eq!(view.start, Position::default());
    assert_eq!(view.write_offs, [WriteOff { worker: "b".into(), norm: 3.0, step: 0, ring: 1 }]);
}

#[test]
fn a_norm_that_is_more_than_a_step_old_is_not_announced() {
    let norm_if_heard_at = |round| {
        let mut ring = Stopped::new(3, 2);
        ring.position = (0..9).fold(ring.position, |at, _| at.after(ring.view.ring, SUM));
        ring.reports.norms.insert((2, round), 1.0);
        ring.reporting(&[Progress::Partial; 2]).next().absentee("c").unwrap().norm
    };
    assert!(norm_if_heard_at(8).is_nan() && norm_if_heard_at(9) == 1.0);
}

/// A member that has just been admitted starts from zero, and stays there if it is skipped.
#[test]
fn no_write_off_has_a_norm_of_zero() {
    let written_off_if_zero_at = |round| {
        let mut ring = Stopped::new(3, 2).admitting(candidate("c", 9, &[]));
        ring.reports.norms.insert((2, round), 0.0);
        let next = ring.reporting(&[Progress::Partial; 2]).next();
        Vec::from_iter(next.write_offs.iter().map(|lost| lost.norm.to_string()))
    };
    assert_eq!(written_off_if_zero_at(0), ["NaN"]);
    assert_eq!(written_off_if_zero_at(1), [""; 0]);
}

#[test]
fn a_lost_residual_has_the_staged_norm_only_if_its_attempt_commits() {
    let norm_if = |progress| {
        let mut ring = Stopped::new(3, 2).reporting(&[READY, progress]);
        ring.reports.norms.extend([((2, 1), 1.0), ((2, 2), 10.0)]);
        ring.next().absentee("c").unwrap().norm
    };
    assert_eq!((norm_if(Progress::Sent), norm_if(READY)), (1.0, 10.0));
}

#[test]
fn workers_that_found_no_checkpoint_do_not_outvote_one_that_did() {
    let resumed = Progress::Ready(ResultDigest { digest: 8, epoch: 1, ..SUM });
    let ring = Stopped::at_start_of(Stopped::new(3, 1).view).reporting(&[resumed, READY, READY]);
    assert_eq!(names(&ring.next()), "a");
}

/// The ring of a, b and c that has kept b, although b asked to be evicted for its slow link.
fn keeping_slow_b() -> Stopped {
    let mut ring = Stopped::new(3, 3).reporting(&[READY; 3]);
    ring.reports.excused.insert(1, Reason::Slow);
    Stopped::at_start_of(ring.next()).reporting(&[Progress::Partial; 3])
}

fn slow_marks(view: &View) -> Vec<bool> {
    view.members.iter().map(|member| member.slow).collect()
}

#[test]
fn a_slow_member_that_must_stay_is_marked_until_it_has_recovered() {
    let mut ring = keeping_slow_b();
    assert_eq!(slow_marks(&ring.view), [false, true, false]);
    assert_eq!(slow_marks(&ring.next()), [false, true, false]);
    ring.proposals.push(Proposal::Recovered { of: Incarnation(1) });
    assert_eq!(slow_marks(&ring.next()), [false; 3]);
}

#[test]
fn a_slow_member_goes_once_another_worker_can_take_its_rank() {
    let next = keeping_slow_b().admitting(candidate("d", 9, &[])).next();
    assert_eq!((names(&next).as_str(), next.absentee("b").unwrap().reason), ("acd", Reason::Slow));
}

#[test]
fn the_only_level_member_stays_even_if_it_was_idle() {
    let ring = Stopped::new(2, 1).reporting(&[Progress::Partial]).suspecting(0, 1, Fault::Gone);
    let mut ring = ring.admitting(candidate("b", 10, &[]));
    ring.reports.excused.insert(0, Reason::Idle);
    assert_eq!(names(&ring.next()), "ab");
}

#[test]
fn a_worker_that_closes_is_written_off_unless_its_residual_was_flushed_or_is_void() {
    let write_offs = |last: ResultDigest| {
        let mut ring = Stopped::new(3, 2).reporting(&[Progress::Ready(last); 3]);
        ring.reports.excused.insert(2, Reason::Closed);
        ring.next().write_offs.len()
    };
    assert_eq!(write_offs(SUM), 1);
    assert_eq!(write_offs(ResultDigest { flushed: true, ..SUM }), 0);
    assert_eq!(write_offs(ResultDigest { epoch: 2, ..SUM }), 1);
    assert_eq!(write_offs(ResultDigest { epoch: 2, refused: true, ..SUM }), 0);
}

#[test]
fn a_sum_with_a_worker_that_missed_a_rollback_does_not_commit_though_that_worker_has_died() {
    let mixed = Progress::Ready(ResultDigest { mixed: true, ..SUM });
    let ring = Stopped::new(3, 2).reporting(&[mixed; 2]);
    assert_eq!(ring.next().start, ring.position);
}
