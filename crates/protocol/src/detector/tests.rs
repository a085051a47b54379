use super::*;

const TIMEOUT: Duration = Duration::from_secs(3);
const MEMBERS: [Incarnation; 4] = [Incarnation(0), Incarnation(1), Incarnation(2), Incarnation(3)];

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// The detector of member 0, which has heard its peers for a while.
struct Watcher {
    detector: Detector,
    now: Duration,
    heard: [Duration; 4],
    round_trip: Duration,
    ping_age: Duration,
    lossy: &'static [usize],
}

impl Watcher {
    fn new(group: Option<Group>) -> Self {
        let (now, heard, round_trip, ping_age, lossy) = Default::default();
        let mut watcher =
            Self { detector: Detector::new(TIMEOUT, now), now, heard, round_trip, ping_age, lossy };
        watcher.detector.enter_view(group, now);
        (1..4).for_each(|rank| watcher.detector.hear_heartbeat(rank, Heartbeat::default()));
        watcher.detector.note_commit();
        watcher.run(ms(5_000), &[]);
        watcher
    }

    fn in_group() -> Self {
        Self::new(Some(Group::new(0, &MEMBERS)))
    }

    fn look(&mut self, missing: &[usize]) -> Findings {
        self.now = self.now.max(self.detector.next_look());
        (1..4).filter(|rank| !missing.contains(rank)).for_each(|rank| self.heard[rank] = self.now);
        let samples = [1, 2, 3].map(|rank| LinkSample {
            peer: MEMBERS[rank],
            silent_for: self.now - self.heard[rank],
            // A second connection carries only pings.
            worst_silent_for: self.now - self.heard[rank] + self.ping_age,
            round_trip: self.round_trip,
            is_lossy: self.lossy.contains(&rank),
            awaits_ack: false,
        });
        self.detector.look(&samples, self.now)
    }

    fn run(&mut self, duration: Duration, missing: &[usize]) {
        let end = self.now + duration;
        while self.now < end {
            self.look(missing);
        }
    }

    fn time_until_silent(&mut self) -> Duration {
        let began = self.now;
        while self.look(&[1]).silent.is_empty() {}
        self.now - began
    }

    fn time_until_overdue(&mut self) -> Duration {
        let began = self.now;
        while !self.detector.overdue().contains(1) {
            assert!(self.look(&[1]).silent.is_empty(), "it was never overdue");
        }
        self.now - began
    }

    fn confirmed(&self) -> Vec<usize> {
        self.detector.group().unwrap().confirm(&self.detector.overdue()).iter().collect()
    }
}

#[test]
fn a_peer_is_silent_after_the_timeout_and_one_ping_in_any_ring() {
    assert_eq!(Watcher::new(None).time_until_silent(), ms(3_300));
    assert_eq!(Watcher::in_group().time_until_silent(), ms(3_300));
}

#[test]
fn a_heartbeat_that_waits_in_a_full_queue_is_not_overdue() {
    let wait = |round_trip| Watcher { round_trip, ..Watcher::in_group() }.time_until_overdue();
    assert_eq!(wait(ms(700)), wait(ms(0)) + ms(1_400));
}

#[test]
fn only_long_round_trips_excuse_silence_and_never_all_of_it() {
    let detection = |round_trip_ms| {
        Watcher { round_trip: ms(round_trip_ms), ..Watcher::new(None) }.time_until_silent()
    };
    assert_eq!([750, 1_500, 600_000].map(detection), [3_300, 13_200, 33_000].map(ms));
}

#[test]
fn a_pause_of_our_own_accuses_nobody_and_is_owned_up_to() {
    let mut watcher = Watcher::in_group();
    let has_lapsed =
        |w: &Watcher| w.detector.last_lapse(MEMBERS[1..].iter().copied(), w.now).is_some();
    assert!(!has_lapsed(&watcher));

    watcher.now += ms(7_000);
    assert!(has_lapsed(&watcher), "even before its next look");
    let findings = watcher.look(&[1, 2, 3]);
    assert!(findings.was_paused && findings.silent.is_empty() && has_lapsed(&watcher));
    assert_eq!(watcher.detector.overdue().len(), 0);

    watcher.run(TIMEOUT, &[]);
    assert!(!has_lapsed(&watcher));
}

#[test]
fn losing_most_neighbours_is_a_lapse_of_ours_and_losing_one_is_not() {
    for (missing, expected) in [(&[1][..], false), (&[1, 2], true)] {
        let mut watcher = Watcher::new(None);
        watcher.run(ms(1_500), missing);
        watcher.look(&[]);
        let neighbours = MEMBERS[1..].iter().copied();
        assert_eq!(watcher.detector.last_lapse(neighbours, watcher.now).is_some(), expected);
    }
}

#[test]
fn a_member_owns_up_to_losing_packets_on_most_of_its_links_and_not_on_one() {
    for (lossy, expected) in [(&[1][..], false), (&[1, 2], true)] {
        let mut watcher = Watcher { lossy, ..Watcher::new(None) };
        watcher.look(&[]);
        let neighbours = MEMBERS[1..].iter().copied();
        assert_eq!(watcher.detector.last_lapse(neighbours, watcher.now).is_some(), expected);
    }
}

#[test]
fn the_timeout_grows_with_repeated_delays_and_shrinks_once_they_end() {
    let timeout_after = |delays: usize, calm: Duration| {
        let mut watcher = Watcher::in_group();
        for _ in 0..delays {
            watcher.run(ms(200), &[2]);
            watcher.run(ms(1_000), &[]);
        }
        watcher.run(calm, &[]);
        watcher.time_until_overdue()
    };
    assert_eq!([0, 1, 2].map(|delays| timeout_after(delays, ms(0))), [250, 250, 900].map(ms));
    assert_eq!(timeout_after(2, ms(61_000)), ms(250));
}

#[test]
fn delays_that_have_stopped_coming_soon_count_half() {
    let mut watcher = Watcher::in_group();
    for _ in 0..2 {
        watcher.run(ms(200), &[2]);
        watcher.look(&[]);
    }
    watcher.run(ms(10_000), &[]);
    assert_eq!(watcher.time_until_overdue(), ms(450));
}

#[test]
fn two_freezes_do_not_make_a_group_wait_out_the_third() {
    let mut watcher = Watcher::in_group();
    watcher.run(ms(2_000), &[2]);
    watcher.look(&[]);
    watcher.now += ms(2_000);
    watcher.run(ms(1_000), &[]);
    assert_eq!(watcher.time_until_overdue(), ms(250));
}

#[test]
fn a_second_connection_that_carries_only_pings_is_not_taken_for_jitter() {
    let mut watcher = Watcher::in_group();
    for ping_age_ms in (0..300).step_by(50).cycle().take(60) {
        watcher.ping_age = ms(ping_age_ms);
        watcher.look(&[]);
    }
    assert_eq!(watcher.time_until_overdue(), ms(250));
}

#[test]
fn the_delays_of_a_view_change_lengthen_the_timeout_only_in_view_changes() {
    let mut watcher = Watcher::in_group();
    watcher.detector.note_stop();
    for _ in 0..2 {
        watcher.run(ms(200), &[2]);
        watcher.look(&[]);
    }
    watcher.detector.note_commit();
    watcher.run(ms(600_000), &[]);
    assert_eq!(watcher.time_until_overdue(), ms(250));
    watcher.look(&[]);
    watcher.detector.note_stop();
    assert_eq!(watcher.time_until_overdue(), ms(900));
}

#[test]
fn heartbeats_thin_out_on_a_busy_machine_until_someone_is_overdue() {
    let mut watcher = Watcher::in_group();
    let sent = |w: &mut Watcher| (0..12).filter_map(|_| w.detector.heartbeat()).count();
    assert_eq!(sent(&mut watcher), 12);
    for _ in 0..2 {
        watcher.now = watcher.detector.next_look() + ms(200);
        watcher.look(&[]);
    }
    assert_eq!(sent(&mut watcher), 3);
    watcher.time_until_overdue();
    assert_eq!(sent(&mut watcher), 12);
}

#[test]
fn heartbeats_that_a_peer_said_it_would_omit_are_neither_jitter_nor_overdue() {
    let mut watcher = Watcher::in_group();
    watcher.detector.hear_heartbeat(1, Heartbeat { omits: 3, ..Heartbeat::default() });
    for _ in 0..5 {
        watcher.run(ms(200), &[1]);
        watcher.look(&[]);
    }
    assert_eq!(watcher.time_until_overdue(), ms(250 + 150));
}

#[test]
fn a_member_whose_own_timers_run_late_gives_the_others_longer() {
    let mut watcher = Watcher::in_group();
    for _ in 0..2 {
        watcher.now = watcher.detector.next_look() + ms(200);
        watcher.look(&[]);
    }
    assert_eq!(watcher.time_until_overdue(), ms(1_200));
}

#[test]
fn the_overload_of_peers_excuses_a_long_silence_only_while_one_of_them_is_heard() {
    let detection = |overloaded: &[usize]| {
        let mut watcher = Watcher::in_group();
        for &rank in overloaded {
            watcher.detector.hear_heartbeat(rank, Heartbeat { stretch: 32, ..Default::default() });
        }
        let began = watcher.now;
        while watcher.look(&[1, 2]).silent.is_empty() {}
        (watcher.now - began).as_secs()
    };
    assert_eq!([&[1][..], &[1, 2], &[1, 2, 3]].map(detection), [3, 9, 105]);
}

#[test]
fn a_member_is_bypassed_only_once_the_rest_of_its_group_miss_it() {
    let mut watcher = Watcher::in_group();
    watcher.time_until_overdue();
    watcher.detector.hear_heartbeat(
        2,
        Heartbeat { overdue: MemberSet::from_iter([1]), ..Heartbeat::default() },
    );
    assert_eq!(watcher.confirmed(), []);
    watcher.detector.hear_heartbeat(
        3,
        Heartbeat { overdue: MemberSet::from_iter([1]), ..Heartbeat::default() },
    );
    assert_eq!(watcher.confirmed(), [1]);
}

#[test]
fn a_member_that_hears_nobody_bypasses_nobody() {
    let mut watcher = Watcher::in_group();
    watcher.run(ms(1_000), &[1, 2, 3]);
    assert_eq!((watcher.detector.overdue().len(), watcher.confirmed()), (3, vec![]));
}

#[test]
fn a_member_that_has_yet_to_enter_the_view_is_not_overdue() {
    let mut watcher = Watcher::in_group();
    watcher.detector.enter_view(Some(Group::new(0, &MEMBERS)), watcher.now);
    watcher.run(ms(1_000), &[1]);
    assert_eq!(watcher.detector.overdue().len(), 0);
}

#[test]
fn groups_are_small_and_mutual_in_a_ring_of_any_size() {
    for size in (4..80).chain([256, 1_000]) {
        let members = Vec::from_iter((0..size as u64).map(Incarnation));
        let groups = Vec::from_iter((0..size).map(|rank| Group::new(rank, &members)));
        for (rank, group) in groups.iter().enumerate() {
            assert!((3..=6).contains(&group.ranks().count()), "rank {rank} of {size}");
            assert!(group.ranks().all(|other| groups[other].ranks().any(|r| r == rank)));
        }
    }
}
