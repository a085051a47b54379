//! How many batches each seat of a `Job` may take in the next step. Its note says how many it took.
//!
//! With `micro_batches` that is fixed. With `step_seconds` it is more than any seat has time for.
//! With `batches_per_step` the seats share that number by their speed. A step that a fault has left
//! short commits all the same, and the next ones make it up. See journal/dealing-for-even-steps.md.

use numpy::prelude::*;
use numpy::{PyArray1, PyArray4, PyReadonlyArray1, PyReadonlyArray2};
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::dealing::{Deal, Queues, cards_in, deal_evenly, earliest};
use crate::job::{Hands, fill_hands, lacking, shape_and_values, tidy};

/// What a note can say.
const MOST_DRAWS: usize = u16::MAX as usize;
const FIRST_DRAWS_OF_A_DEADLINE: usize = 8;
/// A hand starts with no more. It grows if its shards turn out to be short.
const FIRST_SHARDS: usize = 8;
const MOST_STEPS_OWED: usize = 2;
/// Factors of a seat's slowness. By the second, every seat has a batch sooner or later.
const IF_LATE: f64 = 1.5;
const IF_IDLE: f64 = 0.9;
const MOST_SLOWNESS: f64 = 64.0;
/// A seat within this factor of the usual pace counts as having it, so that noise moves no batch.
const LIKE_THE_REST: f64 = 1.125;

enum Way {
    MicroBatches(usize),
    /// A function from a step to its number of batches.
    PerStep(Py<PyAny>),
    Deadline,
}

#[derive(Clone, Copy)]
pub struct Seat {
    most: usize,
    /// How many of its cards were dealt for the next step.
    pub planned: usize,
    /// Its time for a batch, over the usual one.
    slowness: f64,
}

impl Seat {
    const NEW: Self = Self { most: 0, planned: 0, slowness: 1.0 };

    pub fn slowness(&self) -> f64 {
        let is_usual = (1.0 / LIKE_THE_REST..LIKE_THE_REST).contains(&self.slowness);
        if is_usual { 1.0 } else { self.slowness }
    }
}

#[pyclass(module = "ringsum._core")]
pub struct Quotas {
    way: Way,
    /// How many shards of a source a seat reads by turns. None for indexed data.
    lanes: Option<usize>,
    /// The length of a seat's queue for one step.
    #[pyo3(get)]
    draws: usize,
    #[pyo3(get)]
    owed: usize,
    seats: Vec<Seat>,
}

impl Quotas {
    /// How many cards the seats that are present are to hold for that step, and with the next.
    fn totals(&self, py: Python<'_>, step: usize) -> PyResult<Option<[usize; 2]>> {
        let Way::PerStep(size) = &self.way else { return Ok(None) };
        let [due, next] = [step, step + 1].map(|it| size.call1(py, (it,))?.extract::<usize>(py));
        let due = due?;
        let wanted = due + self.owed.min(due.div_ceil(2));
        Ok(Some([wanted, wanted + next?]))
    }

    /// For the deal of the step that is so far `ahead`: how many cards, and each seat's room.
    fn room(
        &self,
        held: &[usize],
        present: &[bool],
        slots: usize,
        ahead: usize,
        total: Option<usize>,
    ) -> (usize, Vec<usize>) {
        let seats = held.iter().zip(present);
        let room: Vec<usize> = match total {
            Some(_) => seats.clone().map(|(held, &is)| if is { slots - held } else { 0 }).collect(),
            None => held.iter().map(|&it| ((ahead + 1) * self.draws).saturating_sub(it)).collect(),
        };
        let at_hand: usize = seats.filter(|&(_, &is)| is).map(|(held, _)| held).sum();
        let wanted = total.map_or(usize::MAX, |total| total.saturating_sub(at_hand));
        (wanted.min(room.iter().sum()), room)
    }
}

#[pymethods]
impl Quotas {
    #[new]
    #[pyo3(signature = (lanes, draws, per_step = None, has_deadline = false))]
    fn new(
        lanes: Option<usize>,
        draws: usize,
        per_step: Option<Py<PyAny>>,
        has_deadline: bool,
    ) -> Self {
        let (way, draws) = match per_step {
            Some(size) => (Way::PerStep(size), draws),
            None if has_deadline => (Way::Deadline, FIRST_DRAWS_OF_A_DEADLINE),
            None => (Way::MicroBatches(draws), draws),
        };
        Self { way, lanes, draws, owed: 0, seats: Vec::new() }
    }

    #[getter]
    fn is_fixed(&self) -> bool {
        matches!(self.way, Way::MicroBatches(_))
    }

    /// Each seat's quota.
    #[getter]
    fn most<'py>(&self, py: Python<'py>) -> Bound<'py, PyArray1<i64>> {
        PyArray1::from_iter(py, self.seats.iter().map(|seat| seat.most as i64))
    }

    /// The fewest that a hand has: enough for the next step and the one after, which loaders read ahead.
    #[getter]
    fn slots(&self) -> usize {
        let shards = self.draws.min(FIRST_SHARDS);
        self.lanes.map_or(2 * self.draws, |lanes| shards.max(lanes + 1))
    }

    fn state_dict<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        let seats =
            self.seats.iter().flat_map(|it| [it.most as f64, it.planned as f64, it.slowness]);
        let state = PyDict::new(py);
        state.set_item("draws", self.draws)?;
        state.set_item("owed", self.owed)?;
        state.set_item("seats", PyArray1::from_iter(py, seats))?;
        Ok(state)
    }

    fn load_state_dict(&mut self, state: &Bound<'_, PyAny>) -> PyResult<()> {
        self.draws = state.get_item("draws")?.extract()?;
        self.owed = state.get_item("owed")?.extract()?;
        let seats: Vec<f64> = state.get_item("seats")?.call_method0("tolist")?.extract()?;
        let seat =
            |it: &[f64]| Seat { most: it[0] as usize, planned: it[1] as usize, slowness: it[2] };
        self.seats = seats.chunks_exact(3).map(seat).collect();
        Ok(())
    }

    /// The checkpoint may be of another way to run, or of an earlier release.
    fn resume(&mut self, seats: usize) {
        if let Way::MicroBatches(draws) = self.way {
            self.draws = draws;
        }
        if !matches!(self.way, Way::PerStep(_)) {
            (self.owed, self.seats) = (0, Vec::new());
        }
        self.seats.resize(seats, Seat::NEW);
    }

    fn reseat(&mut self, stays: PyReadonlyArray1<'_, bool>, new: usize) -> PyResult<()> {
        let mut stays = stays.as_slice()?.iter();
        self.seats.retain(|_| stays.next() == Some(&true));
        self.seats.resize(self.seats.len() + new, Seat::NEW);
        Ok(())
    }

    /// Learns how slow the `seats` are, before their draws of a step's first turn are counted.
    ///
    /// Each has `taken` so many, at so many `seconds` each. With 0 seconds it has the usual pace.
    fn time(
        &mut self,
        mut hands: Hands<'_>,
        seats: PyReadonlyArray1<'_, i64>,
        taken: PyReadonlyArray1<'_, i64>,
        seconds: PyReadonlyArray1<'_, f64>,
    ) -> PyResult<()> {
        let Way::PerStep(_) = self.way else { return Ok(()) };
        let queues = Queues::of(&mut hands, self.lanes.is_none())?;
        let rows = seats.as_slice()?.iter().zip(taken.as_slice()?).zip(seconds.as_slice()?);
        let paces = rows.filter_map(|((&seat, &taken), &seconds)| {
            let (seat, draws) = (seat as usize, 0..taken as usize);
            let cost: f64 = draws.map_while(|draw| queues.cost(seat, draw)).sum();
            (cost > 0.0).then(|| (seat, seconds * taken as f64 / cost))
        });
        let mut paces: Vec<(usize, f64)> = paces.collect();
        paces.sort_by_key(|&(_, pace)| pace.to_bits());
        let usual = paces.get(paces.len().saturating_sub(1) / 2).map_or(0.0, |&(_, pace)| pace);
        for (seat, pace) in paces {
            let seen = if pace > 0.0 && usual > 0.0 { pace / usual } else { 1.0 };
            let slowness = &mut self.seats[seat].slowness;
            // One stall says little about the next step.
            *slowness += (seen.min(3.0 * *slowness) - *slowness) / 4.0;
        }
        Ok(())
    }

    /// After a step's first turn. Each row of `counted` is a batch, and begins with its seat.
    fn hear(
        &mut self,
        step: usize,
        counted: PyReadonlyArray2<'_, i64>,
        heard: PyReadonlyArray1<'_, bool>,
    ) -> PyResult<()> {
        let (py, counted) = (counted.py(), counted.as_array());
        if let Way::PerStep(size) = &self.way {
            for (seat, &is_heard) in self.seats.iter_mut().zip(heard.as_slice()?) {
                let factor = match (is_heard, seat.most) {
                    (true, 0) => IF_IDLE,
                    (false, 1..) => IF_LATE,
                    _ => 1.0,
                };
                seat.slowness = (seat.slowness * factor).clamp(1.0 / MOST_SLOWNESS, MOST_SLOWNESS);
            }
            if !counted.is_empty() {
                let due: usize = size.call1(py, (step,))?.extract(py)?;
                let owed = (self.owed + due).saturating_sub(counted.nrows());
                self.owed = owed.min(MOST_STEPS_OWED * due);
            }
        } else if matches!(self.way, Way::Deadline) && !counted.is_empty() {
            let mut counts = vec![0; self.seats.len()];
            counted.column(0).for_each(|&seat| counts[seat as usize] += 1);
            let most: usize = counts.into_iter().max().unwrap_or(0);
            self.draws = (self.draws - 1).max(most + 1).max(3 * most / 2).min(MOST_DRAWS);
        }
        Ok(())
    }

    /// Before a deal: sets the queues' length, with room for a seat of twice the mean speed.
    fn plan(&mut self, step: usize, present: PyReadonlyArray1<'_, bool>) -> PyResult<()> {
        if let Some([_, both]) = self.totals(present.py(), step)? {
            let heard = present.as_slice()?.iter().filter(|&&is| is).count();
            self.draws = (both / heard.max(self.seats.len() / 2).max(1) + 1).min(MOST_DRAWS);
        }
        Ok(())
    }

    /// Fills the hands, each source to its depth, with what `take(source, most)` gives. Too few cards begin
    /// at `first_seat`.
    ///
    /// Cards that have costs are dealt for one step at a time, so that it keeps its batches.
    fn deal(
        &mut self,
        hands: (Bound<'_, PyArray4<i64>>, Vec<usize>),
        present: PyReadonlyArray1<'_, bool>,
        step: usize,
        take: &Bound<'_, PyAny>,
        first_seat: usize,
        has_costs: bool,
    ) -> PyResult<()> {
        let (hands, depths) = hands;
        // `take` looks at the hands, so they are not borrowed across it.
        let take = |source, most| -> PyResult<Vec<i64>> {
            let cards = take.call1((source, most))?;
            Ok(cards.cast::<PyArray1<i64>>()?.to_vec()?)
        };
        let &[_, _, slots, columns] = hands.shape() else { unreachable!() };
        let (totals, present) = (self.totals(hands.py(), step)?, present.as_slice()?);
        if self.lanes.is_some() || !(totals.is_some() || has_costs && self.is_fixed()) {
            for (source, depth) in depths.into_iter().enumerate() {
                let empty = lacking(&mut hands.readwrite(), source, depth)?;
                if empty > 0 {
                    tidy(&mut hands.readwrite(), source, self.lanes.unwrap_or(0))?;
                    let cards = take(source, empty)?;
                    let first = if cards.len() < empty * columns { first_seat } else { 0 };
                    fill_hands(&mut hands.readwrite(), source, &cards, depth, first)?;
                }
            }
            return Ok(());
        }
        tidy(&mut hands.readwrite(), 0, 0)?;
        for ahead in 0..2 {
            let held: Vec<usize> = shape_and_values(&mut hands.readwrite())?
                .1
                .chunks_exact(slots * columns)
                .map(|hand| cards_in(hand, columns).count())
                .collect();
            let (count, room) = self.room(&held, present, slots, ahead, totals.map(|it| it[ahead]));
            let cards = if count > 0 { take(0, count)? } else { Vec::new() };
            if !cards.is_empty() {
                for (seat, held) in self.seats.iter_mut().zip(held) {
                    seat.planned = if ahead == 0 { slots } else { held };
                }
                let (may_grow, seats) = (totals.is_some(), &self.seats);
                let start = if may_grow { 0 } else { ahead * self.draws };
                let deal = Deal { room: &room, seats, start, first_seat, may_grow };
                deal_evenly(&mut hands.readwrite(), &cards, &deal)?;
            }
        }
        Ok(())
    }

    /// After a deal: sets the quotas. If some seats get none, the `favoured` ones are the last to.
    fn share_out(
        &mut self,
        mut hands: Hands<'_>,
        present: PyReadonlyArray1<'_, bool>,
        step: usize,
        favoured: Vec<usize>,
    ) -> PyResult<()> {
        let most = match self.totals(hands.py(), step)? {
            Some([wanted, _]) => {
                let queues = Queues::of(&mut hands, self.lanes.is_none())?;
                earliest(&queues, &self.seats, present.as_slice()?, &favoured, wanted, step)
            }
            None => vec![self.draws; self.seats.len()],
        };
        self.seats.iter_mut().zip(most).for_each(|(seat, most)| seat.most = most.min(MOST_DRAWS));
        Ok(())
    }
}
