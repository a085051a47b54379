//! How long the members' callers worked on a round, for the job's record.
//!
//! Each member times its own caller, from the last commit to the gradient, so no two clocks are
//! compared. The rest of a round's time is the sum's. Waits would not do: a slow link, too, makes
//! some members wait longer than others.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What only a caller knows of its work on a round, in seconds. Zero stands for unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Told {
    pub data_s: f32,
    /// It applied the round before.
    pub update_s: f32,
    /// One micro-batch, if a deadline could decide how many it takes.
    pub batch_s: f32,
}

/// Where the average member's time went in a step, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TimeSplit {
    pub data: f32,
    pub compute: f32,
    /// Until the last member had handed in its gradient.
    pub others: f32,
    /// From then until the commit.
    pub sum: f32,
    pub update: f32,
}

/// Over the members whose gradients count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Work {
    /// The rank of the member that took longest, and its seconds.
    pub longest: Option<(usize, f32)>,
    pub shortest_s: Option<f32>,
    pub total_s: f32,
    /// How many members that is, and the totals of what their callers have told.
    pub members: u32,
    pub told: Told,
    /// Of all members, the one whose whole process stood still for longest.
    pub frozen: Option<(usize, f32)>,
    /// From the last commit to this one. Each member fills that in for itself.
    #[serde(skip)]
    pub round_s: f32,
}

impl Work {
    pub fn mean_told(&self) -> Told {
        let Told { data_s, update_s, batch_s } = self.told;
        let [data_s, update_s, batch_s] = [data_s, update_s, batch_s].map(|it| self.mean(it));
        Told { data_s, update_s, batch_s }
    }

    /// `None` if no gradient counted. The shortest wait for the result is only a lower bound of the
    /// sum's time, since members come to hold the result one after another.
    pub fn split(&self, shortest_wait_s: f32) -> Option<TimeSplit> {
        let ((_, longest), work) = (self.longest?, self.mean(self.total_s));
        let sum = shortest_wait_s.max(self.round_s - longest);
        let Told { data_s: data, update_s: update, .. } = self.mean_told();
        let [compute, others] = [work - data - update, longest - work].map(|it| it.max(0.0));
        Some(TimeSplit { data, compute, others, sum, update })
    }

    fn mean(&self, total: f32) -> f32 {
        total / self.members.max(1) as f32
    }

    pub(crate) fn add(self, other: Self) -> Self {
        let most = |each: [Option<(usize, f32)>; 2]| {
            each.into_iter().flatten().max_by(|a, b| a.1.total_cmp(&b.1))
        };
        Self {
            longest: most([self.longest, other.longest]),
            shortest_s: self.shortest_s.into_iter().chain(other.shortest_s).reduce(f32::min),
            total_s: self.total_s + other.total_s,
            members: self.members.saturating_add(other.members),
            told: Told {
                data_s: self.told.data_s + other.told.data_s,
                update_s: self.told.update_s + other.told.update_s,
                batch_s: self.told.batch_s + other.told.batch_s,
            },
            frozen: most([self.frozen, other.frozen]),
            round_s: 0.0,
        }
    }
}

#[derive(Default)]
pub(crate) struct Stopwatch {
    /// The last commit. `None` while we are no member.
    since: Option<Duration>,
    frozen: Duration,
    /// How much of that our last vote told of.
    told: Duration,
    pub by_caller: Told,
}

impl Stopwatch {
    pub fn enter_ring(&mut self, is_member: bool, now: Duration) {
        match is_member {
            true => _ = self.since.get_or_insert(now),
            false => *self = Self::default(),
        }
    }

    pub fn note_pause(&mut self, pause: Duration) {
        self.frozen += pause;
    }

    /// `handed_in` is `None` unless our gradient counts.
    pub fn vote(&mut self, rank: usize, handed_in: Option<Duration>) -> Work {
        self.told = self.frozen;
        let seconds = handed_in.zip(self.since).map(|(at, since)| at.saturating_sub(since));
        let seconds = seconds.map(|it| it.as_secs_f32());
        Work {
            longest: seconds.map(|it| (rank, it)),
            shortest_s: seconds,
            total_s: seconds.unwrap_or(0.0),
            members: seconds.is_some().into(),
            told: seconds.map(|_| self.by_caller).unwrap_or_default(),
            frozen: (!self.frozen.is_zero()).then_some((rank, self.frozen.as_secs_f32())),
            round_s: 0.0,
        }
    }

    /// Returns the round's seconds. A pause since our vote is told of in the next round.
    pub fn commit(&mut self, now: Duration) -> f32 {
        self.frozen -= std::mem::take(&mut self.told);
        self.since.replace(now).map_or(0.0, |since| now.saturating_sub(since).as_secs_f32())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_a_step_add_up_although_one_member_holds_the_result_early() {
        let mut watches = [(); 2].map(|()| Stopwatch::default());
        watches.iter_mut().for_each(|watch| watch.enter_ring(true, Duration::ZERO));
        let [first, last] =
            [0, 1].map(|at| watches[at].vote(at, Some(Duration::from_secs([2, 4][at]))));
        let work = Work { round_s: watches[0].commit(Duration::from_secs(7)), ..first.add(last) };
        let TimeSplit { compute, others, sum, .. } = work.split(1.0).unwrap();
        assert_eq!([compute, others, sum], [3.0, 1.0, 3.0]);
    }
}
