//! The model's step numbers, which are those that people know. No decision depends on them.
//!
//! A ring counts its steps from 0 in each run, and also counts those in which the script only
//! evaluates or saves. So the caller says where its model is. The latest word of any member travels
//! with the votes, and so reaches the members that are new, or whose callers are late.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

const RINGS_KEPT: usize = 1024;

/// What a round is for. A record stores these numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    #[default]
    Training = 0,
    Evaluating = 1,
    Saving = 2,
    Starting = 3,
}

/// A caller's word: before this step of the ring, its model had made `model_step` steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub ring_step: u64,
    pub model_step: u64,
    pub purpose: Purpose,
}

#[derive(Default)]
pub struct Numbering {
    latest: Option<Mark>,
    /// Each recent ring's first step, and the model's step that it turned out to be.
    starts: VecDeque<(u64, Option<u64>)>,
}

impl Numbering {
    /// `None` if no member has said anything, and the ring's numbers stand.
    pub fn latest(&self) -> Option<Mark> {
        self.latest
    }

    pub fn purpose(&self) -> Purpose {
        self.latest.unwrap_or_default().purpose
    }

    /// How many steps the model has made before this step of the ring.
    pub fn of(&self, step: u64) -> u64 {
        let Mark { ring_step, model_step, purpose } = self.latest.unwrap_or_default();
        match purpose != Purpose::Training && step >= ring_step {
            true => model_step,
            false => model_step.saturating_add(step).saturating_sub(ring_step),
        }
    }

    /// The same for a step at which a ring began, however much has been evaluated since.
    pub fn of_start(&self, step: u64) -> u64 {
        let kept = self.starts.iter().find(|&&(start, _)| start == step);
        kept.and_then(|&(_, model_step)| model_step).unwrap_or(self.of(step))
    }

    /// A worker that joins a running job has had no word yet, and cannot tell whether there is any.
    pub(crate) fn is_known(&self) -> bool {
        self.latest.is_some() || self.starts.iter().any(|&(at, known)| at == 0 || known.is_some())
    }

    pub(crate) fn tell(&mut self, mark: Mark) {
        self.latest = self.latest.filter(|it| it.ring_step > mark.ring_step).or(Some(mark));
    }

    /// We are a member of a ring that begins at this step.
    pub(crate) fn enter_ring(&mut self, step: u64) {
        if self.starts.len() == RINGS_KEPT {
            self.starts.pop_front();
        }
        self.starts.push_back((step, None));
    }

    pub(crate) fn commit(&mut self, step: u64, heard: Option<Mark>) {
        if heard.map(|it| it.ring_step) > self.latest.map(|it| it.ring_step) {
            self.latest = heard;
        }
        if self.purpose() != Purpose::Starting {
            let number = self.of(step);
            let open = self.starts.iter_mut().rev().take_while(|(_, known)| known.is_none());
            open.for_each(|(_, known)| *known = Some(number));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mark(ring_step: u64, model_step: u64, purpose: Purpose) -> Mark {
        Mark { ring_step, model_step, purpose }
    }

    #[test]
    fn a_late_callers_word_does_not_undo_what_the_ring_has_said_since() {
        let mut numbering = Numbering::default();
        numbering.commit(9, Some(mark(9, 1003, Purpose::Training)));
        numbering.tell(mark(4, 1000, Purpose::Evaluating));
        assert_eq!(numbering.of(10), 1004);
    }

    #[test]
    fn a_rings_start_keeps_its_number_through_an_evaluation() {
        let mut numbering = Numbering::default();
        numbering.enter_ring(5);
        numbering.commit(5, Some(mark(5, 1000, Purpose::Training)));
        numbering.tell(mark(6, 1001, Purpose::Evaluating));
        assert_eq!(numbering.of(40), 1001);
        numbering.tell(mark(40, 1001, Purpose::Training));
        assert_eq!(numbering.of_start(5), 1000);
    }
}
