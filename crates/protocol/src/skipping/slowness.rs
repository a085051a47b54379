//! Whether this member's trainer is slow, and not just late, and when the ring must wait for it even so.
//!
//! A slow member says how late it expects to be, and the root does not wait for it if that gains. It
//! counts in any round in which it is on time. Its caller may have data of its own, so it also gets a
//! *turn*: the ring waits once the gradients that it has missed are worth as much as that wait.

use std::time::Duration;

use crate::commit_tree::Summary;
use crate::worth::Stakes;

/// One late gradient is a hiccup.
const LEAST_STRIKES: u32 = 2;
/// In a larger ring turns come as often as in one of this size, and so cost up to 1% of its time.
const LARGEST_RING: usize = 101;

#[derive(Clone, Debug, Default)]
pub struct Slowness {
    /// The caller computes a skipped batch again, so the batch may be what is slow.
    pub repeats_work: bool,
    /// The last round that skipped us unasked, and when its last gradient was handed in.
    missed: Option<(u64, Duration)>,
    /// The round of the caller's last gradient, and when that was whole.
    finished: Option<(u64, Duration)>,
    spell: Spell,
}

/// The gradients since the last that was on time.
#[derive(Clone, Copy, Debug, Default)]
struct Spell {
    strikes: u32,
    total: Duration,
    last_delays: [Duration; 2],
    /// Set once the trainer is held to be slow.
    turn: Option<u64>,
    turns_taken: u32,
    /// How many rounds pass while it makes a gradient.
    span: u64,
}

impl Slowness {
    /// How late the next gradient is likely to be, if the trainer is slow.
    pub fn delay(&self) -> Option<Duration> {
        self.spell.turn.and(self.spell.last_delays.into_iter().min())
    }

    /// From this round on, the ring must wait for us.
    pub fn turn(&self) -> Option<u64> {
        self.spell.turn
    }

    /// Whether a gradient that is begun in `round` would still be under way when our turn comes.
    pub fn would_miss_turn(&self, round: u64) -> bool {
        self.spell.turn.is_some_and(|turn| round < turn && turn < round + self.spell.span)
    }

    /// The caller has finished a gradient for `round`, which may be over.
    pub fn note_gradient(&mut self, round: u64, stakes: Stakes, now: Duration) {
        self.finished = Some((round, now));
        self.judge_miss(stakes);
    }

    pub fn note_skipped(&mut self, round: u64, summary: &Summary, stakes: Stakes, now: Duration) {
        self.missed = Some((round, now.saturating_sub(seconds(summary.shortest_wait_s))));
        self.judge_miss(stakes);
    }

    /// Ours was one of the round's `gradients`, and waited `wait_s` for the result.
    pub fn note_counted(
        &mut self,
        round: u64,
        summary: &Summary,
        (wait_s, gradients): (f32, usize),
        stakes: Stakes,
    ) {
        let usual_s = (summary.total_wait_s - wait_s) / (gradients.max(2) - 1) as f32;
        // With uneven batches, the healthy are as far behind the mean as the first is ahead of it.
        let was_slow = self.spell.turn.take().is_some();
        let spread_s = if was_slow { 0.0 } else { summary.longest_wait_s - usual_s };
        self.spell.turns_taken += u32::from(was_slow);
        self.judge(round, seconds(usual_s - wait_s - spread_s), stakes);
    }

    fn judge_miss(&mut self, stakes: Stakes) {
        if let Some((round, at)) = self.finished
            && let Some((_, due)) = self.missed.take_if(|(missed, _)| *missed == round)
        {
            self.judge(round, at.saturating_sub(due), stakes);
        }
    }

    fn judge(&mut self, round: u64, delay: Duration, stakes: Stakes) {
        if !stakes.gains(1, delay) {
            return self.spell = Spell::default();
        }
        let spell = &mut self.spell;
        (spell.strikes, spell.total) = (spell.strikes + 1, spell.total.saturating_add(delay));
        spell.last_delays = [spell.last_delays[1], delay];
        let is_slow =
            spell.strikes >= LEAST_STRIKES && spell.total >= LEAST_STRIKES * stakes.patience(1);
        // Turns are counted in rounds, whose length is unknown until two have committed.
        if !is_slow || stakes.period.is_zero() {
            return;
        }
        let rounds = delay.min(spell.last_delays[0]).div_duration_f64(stakes.period).min(1e6);
        spell.span = 1 + rounds.ceil() as u64;
        // One that repeats its work gets a turn at once. It has no data of its own, so if its next
        // batches are late too, it gets ever fewer.
        let others = match (self.repeats_work, spell.turns_taken) {
            (false, _) => stakes.members - 1,
            (true, 0) => 0,
            (true, taken) => (stakes.members - 1) << (2 * (taken.min(8) - 1)),
        };
        // A power of two, so that slow members take their turns together and the ring waits once.
        let every =
            ((rounds * others.min(LARGEST_RING - 1) as f64).ceil() as u64).next_power_of_two();
        let turn = (round + 1 + every / 2).next_multiple_of(every);
        spell.turn = Some(spell.turn.map_or(turn, |earlier| earlier.min(turn)));
    }
}

fn seconds(time_s: f32) -> Duration {
    Duration::try_from_secs_f32(time_s).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_secs(2);
    const STAKES: Stakes = Stakes { members: 48, period: PERIOD };

    fn miss(slowness: &mut Slowness, round: u64, delay_ms: u64) {
        let due = PERIOD * round as u32;
        slowness.note_skipped(round, &Summary::default(), STAKES, due);
        slowness.note_gradient(round, STAKES, due + Duration::from_millis(delay_ms));
    }

    fn count(slowness: &mut Slowness, round: u64, mean_wait_s: f32, longest_wait_s: f32) {
        let summary =
            Summary { total_wait_s: 47.0 * mean_wait_s, longest_wait_s, ..Summary::default() };
        slowness.note_counted(round, &summary, (0.0, 48), STAKES);
    }

    #[test]
    fn a_trainer_is_slow_from_its_second_late_gradient_until_one_is_on_time() {
        let mut slowness = Slowness::default();
        let delays = [(1, 30_000), (20, 1_200), (22, 100)].map(|(round, delay_ms)| {
            miss(&mut slowness, round, delay_ms);
            slowness.delay()
        });
        assert_eq!(delays, [None, Some(Duration::from_millis(1_200)), None]);
    }

    #[test]
    fn the_longest_of_uneven_batches_makes_nobody_slow() {
        let (mut uneven, mut slow) = (Slowness::default(), Slowness::default());
        for round in 0..9 {
            count(&mut uneven, round, 0.75, 1.5);
            count(&mut slow, round, 0.75, 0.8);
        }
        assert!(uneven.delay().is_none() && slow.delay().is_some());
    }

    #[test]
    fn a_trainer_that_is_late_before_the_rings_pace_is_known_soon_has_a_turn() {
        let (mut slowness, unknown) =
            (Slowness::default(), Stakes { members: 48, ..Stakes::default() });
        for round in 0..2 {
            slowness.note_skipped(round, &Summary::default(), unknown, Duration::ZERO);
            slowness.note_gradient(round, unknown, PERIOD);
        }
        assert!(slowness.turn().is_none_or(|turn| turn < 200), "{:?}", slowness.turn());
    }

    /// Expected to fail: journal/bugs/some-slow-workers-still-stall-the-ring.md.
    #[test]
    #[should_panic(expected = "it is waited for")]
    fn one_of_a_pair_that_is_ten_times_slower_from_the_start_is_found_slow() {
        let (mut slowness, stakes) = (Slowness::default(), Stakes { members: 2, period: PERIOD });
        let summary = Summary { total_wait_s: 1.8, longest_wait_s: 1.8, ..Summary::default() };
        (0..100).for_each(|round| slowness.note_counted(round, &summary, (0.0, 2), stakes));
        assert!(slowness.delay().is_some(), "it is waited for");
    }

    #[test]
    fn trainers_that_are_about_as_slow_take_their_turns_together() {
        let turns = [(3, 1_000), (9, 1_300)].map(|(round, delay_ms)| {
            let mut slowness = Slowness::default();
            miss(&mut slowness, round, delay_ms);
            miss(&mut slowness, round + 2, delay_ms);
            slowness.turn()
        });
        assert_eq!(turns, [Some(32); 2]);
    }

    #[test]
    fn a_batch_that_is_repeated_is_waited_for_at_its_third_try_and_the_next_is_not() {
        let mut slowness = Slowness { repeats_work: true, ..Slowness::default() };
        miss(&mut slowness, 1, 6_000);
        miss(&mut slowness, 5, 6_000);
        assert_eq!(slowness.turn(), Some(6));
        count(&mut slowness, 9, 6.0, 6.0);
        assert_eq!(slowness.turn(), Some(256));
    }
}
