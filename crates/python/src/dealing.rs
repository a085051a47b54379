//! Shares out a step's batches, so that all seats end it together.
//!
//! Every worker must get the same bits, so this uses only the four operations of IEEE 754.

use std::array::from_fn;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

use pyo3::prelude::*;

use crate::job::{CHECKSUM, EPOCH, Hands, NONE, shape_and_values};
use crate::quotas::Seat;

/// A batch's time goes with its padded size, with that times its length (attention), and with its
/// number of items, in shares that depend on the model. So a deal levels all three.
type Cost = [f64; 3];
const EMPHASES: Cost = [0.5, 0.4, 0.1];
const ROUNDS_OF_TRADES: usize = 32;
const MOST_OFFERED: usize = 6;
/// In average batches. A step takes one of the next step's batches only if that gains so much.
const UNPLANNED: f64 = 1.5;

/// Indexed cards have a shape where a shard has its checksum: a count, and a float32's bits.
///
/// The float is the longest item's length, or with a count of 0 the cost that the script gave.
fn raw_cost(shape: i64) -> Cost {
    let (count, value) = ((shape >> 32) as f64, f64::from(f32::from_bits(shape as u32)));
    if count == 0.0 { [value; 3] } else { [count * value, count * value * value, count] }
}

/// Turns shapes into costs whose parts add up to 1 on average.
struct Scale(Cost);

impl Scale {
    fn of<'a>(cards: impl Iterator<Item = &'a [i64]>) -> Self {
        let (mut sum, mut count) = ([0.0; 3], 0.0);
        for card in cards.filter(|card| card[EPOCH] != NONE && card[CHECKSUM] != 0) {
            (sum, count) = (added(sum, raw_cost(card[CHECKSUM]), 1.0), count + 1.0);
        }
        Self(from_fn(|at| EMPHASES[at] * count / sum[at]))
    }

    /// A card with no shape, as from an earlier release, counts as an average one.
    fn cost(&self, card: &[i64]) -> Cost {
        let raw = raw_cost(card[CHECKSUM]);
        if card[CHECKSUM] == 0 { EMPHASES } else { from_fn(|at| raw[at] * self.0[at]) }
    }
}

fn added(one: Cost, other: Cost, times: f64) -> Cost {
    from_fn(|at| one[at] + times * other[at])
}

fn total(cost: Cost) -> f64 {
    cost[0] + cost[1] + cost[2]
}

pub fn cards_in(hand: &[i64], columns: usize) -> impl Iterator<Item = &[i64]> {
    hand.chunks_exact(columns).take_while(|card| card[EPOCH] != NONE)
}

/// Seats by the time at which each would end one more batch. Ties go round from `first`.
struct Soonest {
    heap: BinaryHeap<Reverse<(u64, usize)>>,
    first: usize,
    seats: usize,
}

impl Soonest {
    fn new(first: usize, seats: usize) -> Self {
        Self { heap: BinaryHeap::with_capacity(seats), first: first % seats.max(1), seats }
    }

    fn push(&mut self, seat: usize, time: f64) {
        // Floats that are not negative have the order of their bits.
        self.heap.push(Reverse((time.to_bits(), (seat + self.seats - self.first) % self.seats)));
    }

    fn pop(&mut self) -> Option<usize> {
        self.heap.pop().map(|Reverse((_, place))| (place + self.first) % self.seats)
    }
}

/// One seat in a deal.
struct Share {
    /// Its new cards, by their places in the deal.
    cards: Vec<usize>,
    room: usize,
    slowness: f64,
    time: Cost,
}

impl Share {
    /// Places in `cards`. `None` stands for no card, if the other seat's may just be moved here.
    fn offers(&self, round: usize, may_grow: bool) -> impl Iterator<Item = Option<usize>> + Clone {
        let count = self.cards.len();
        let some = (0..count.min(MOST_OFFERED)).map(move |at| (round * MOST_OFFERED + at) % count);
        some.map(Some).chain((may_grow && count < self.room).then_some(None))
    }
}

/// Makes the one swap or move that brings two seats' times closest, if any does.
fn trade([one, other]: [&mut Share; 2], costs: &[Cost], round: usize, may_grow: bool) {
    let (gap, slowness) = (added(one.time, other.time, -1.0), one.slowness + other.slowness);
    let (mut best, mut most) = (None, 1e-9);
    for given in one.offers(round, may_grow) {
        let ours = given.map_or([0.0; 3], |at| costs[one.cards[at]]);
        for got in other.offers(round, may_grow) {
            let moved = added(ours, got.map_or([0.0; 3], |at| costs[other.cards[at]]), -1.0);
            let gain = total(from_fn(|at| moved[at] * (2.0 * gap[at] - slowness * moved[at])));
            if gain > most {
                (best, most) = (Some((given, got, moved)), gain);
            }
        }
    }
    let Some((given, got, moved)) = best else { return };
    let given = given.map(|at| one.cards.swap_remove(at));
    one.cards.extend(got.map(|at| other.cards.swap_remove(at)));
    other.cards.extend(given);
    one.time = added(one.time, moved, -one.slowness);
    other.time = added(other.time, moved, other.slowness);
}

/// Deals the cards anew, in the same numbers. Each goes to the seat that has most time to spare
/// for each card that it has yet to get, so the costliest meet the cheapest. Trades alone seldom
/// find those among a thousand seats.
fn deal_costliest_first(shares: &mut [Share], costs: &[Cost]) {
    let mut left = Vec::from_iter(shares.iter_mut().map(|it| std::mem::take(&mut it.cards).len()));
    let open = Vec::from_iter((0..shares.len()).filter(|&seat| left[seat] > 0));
    let held: f64 = open.iter().map(|&it| total(shares[it].time) / shares[it].slowness).sum();
    let speed: f64 = open.iter().map(|&it| 1.0 / shares[it].slowness).sum();
    let end = (held + costs.iter().copied().map(total).sum::<f64>()) / speed;
    let spare = |share: &Share, left: usize| {
        ((end - total(share.time)).max(0.0) / (share.slowness * left as f64)).to_bits()
    };
    let mut seats =
        BinaryHeap::from_iter(open.iter().map(|&it| (spare(&shares[it], left[it]), it)));
    let mut order = Vec::from_iter(0..costs.len());
    order.sort_by_key(|&card| Reverse(total(costs[card]).to_bits()));
    for card in order {
        let (_, seat) = seats.pop().expect("there is a place for each card");
        let share = &mut shares[seat];
        share.cards.push(card);
        share.time = added(share.time, costs[card], share.slowness);
        left[seat] -= 1;
        seats.extend((left[seat] > 0).then(|| (spare(share, left[seat]), seat)));
    }
}

/// Pairs the seats with the most of something with those that have the least, again and again.
fn level(shares: &mut [Share], costs: &[Cost], may_grow: bool) {
    let mut order: Vec<(u64, usize)> =
        (0..shares.len()).filter(|&seat| shares[seat].room > 0).map(|seat| (0, seat)).collect();
    let pairs = order.len() / 2;
    for round in 0..ROUNDS_OF_TRADES {
        for (key, seat) in &mut order {
            let time = shares[*seat].time;
            *key = if round % 2 == 0 { total(time) } else { time[round / 2 % 3] }.abs().to_bits();
        }
        order.sort_unstable();
        for pair in 0..pairs {
            let seats = [order[order.len() - 1 - pair].1, order[(pair + round) % pairs].1];
            if let Ok(both) = shares.get_disjoint_mut(seats) {
                trade(both, costs, round, may_grow);
            }
        }
    }
}

/// A seat that holds about the usual amount will take all of it in one step, so the next deal need
/// not make up the difference. One that was late, or is new, gets less or more.
fn round_off(shares: &mut [Share]) {
    let open = shares.iter().filter(|share| share.room > 0);
    let mean = open.clone().map(|share| total(share.time)).sum::<f64>() / open.count() as f64;
    for share in shares {
        let own = total(share.time);
        let time = if (own - mean).abs() < 0.4 * mean { mean } else { own };
        share.time = EMPHASES.map(|part| part * time);
    }
}

/// One deal of indexed cards.
pub struct Deal<'a> {
    /// The most cards that each seat may be given.
    pub room: &'a [usize],
    pub seats: &'a [Seat],
    /// The cards before this slot are for an earlier step.
    pub start: usize,
    pub first_seat: usize,
    /// Seats may get unequal numbers of cards, if that makes their times more equal.
    pub may_grow: bool,
}

/// Adds `cards` to tidy hands, so that all take the same time. Each seat's come cheapest first,
/// since the last backward pass hides the sum, and a sharded replica waits in each pass.
pub fn deal_evenly(hands: &mut Hands<'_>, cards: &[i64], deal: &Deal<'_>) -> PyResult<()> {
    let ([seats, _, slots, columns], values) = shape_and_values(hands)?;
    let cards: Vec<&[i64]> = cards.chunks_exact(columns).collect();
    let scale = Scale::of(values.chunks_exact(columns).chain(cards.iter().copied()));
    let costs: Vec<Cost> = cards.iter().map(|card| scale.cost(card)).collect();

    let (mut shares, mut soonest) = (Vec::new(), Soonest::new(deal.first_seat, seats));
    for (seat, hand) in values.chunks_exact(slots * columns).enumerate() {
        let (slowness, room) = (deal.seats[seat].slowness(), deal.room[seat]);
        let held = cards_in(hand, columns).skip(deal.start);
        let time = held.fold([0.0; 3], |time, card| added(time, scale.cost(card), slowness));
        shares.push(Share { cards: Vec::new(), room, slowness, time });
    }
    if deal.may_grow {
        round_off(&mut shares);
    }
    // Counts are surer than costs, so the trades start from even counts.
    let mut ends: Vec<f64> = shares.iter().map(|it| total(it.time) + it.slowness).collect();
    (0..seats).filter(|&seat| deal.room[seat] > 0).for_each(|seat| soonest.push(seat, ends[seat]));
    for card in 0..costs.len() {
        let seat = soonest.pop().expect("the ledger takes no more cards than there is room for");
        let share = &mut shares[seat];
        share.cards.push(card);
        ends[seat] += share.slowness;
        if share.cards.len() < share.room {
            soonest.push(seat, ends[seat]);
        }
    }
    if cards.iter().any(|card| card[CHECKSUM] != 0) {
        deal_costliest_first(&mut shares, &costs);
        level(&mut shares, &costs, deal.may_grow);
    }
    for (hand, mut share) in values.chunks_exact_mut(slots * columns).zip(shares) {
        share.cards.sort_by_key(|&card| total(costs[card]).to_bits());
        let empty = hand.chunks_exact_mut(columns).filter(|slot| slot[EPOCH] == NONE);
        empty.zip(share.cards).for_each(|(slot, card)| slot.copy_from_slice(cards[card]));
    }
    Ok(())
}

/// The cost of each seat's next batches. A stream's are unknown, and so are alike.
pub struct Queues<'a> {
    values: &'a [i64],
    hand: usize,
    columns: usize,
    scale: Option<Scale>,
}

impl<'a> Queues<'a> {
    pub fn of(hands: &'a mut Hands<'_>, is_indexed: bool) -> PyResult<Self> {
        let ([_, sources, slots, columns], values) = shape_and_values(hands)?;
        let scale = is_indexed.then(|| Scale::of(values.chunks_exact(columns)));
        Ok(Self { values, hand: sources * slots * columns, columns, scale })
    }

    pub fn cost(&self, seat: usize, draw: usize) -> Option<f64> {
        let mut slots = self.values[seat * self.hand..][..self.hand].chunks_exact(self.columns);
        match &self.scale {
            Some(scale) => slots.nth(draw).filter(|it| it[EPOCH] != NONE).map(|it| scale.cost(it)),
            None => slots.any(|card| card[EPOCH] != NONE).then_some(EMPHASES),
        }
        .map(total)
    }
}

/// How many of the `wanted` batches each of the seats that are `present` is to take: those in all
/// their queues that should end first. One that was not planned for this step counts as later.
/// The first batches of the `favoured` seats, which are in order, come before all others.
pub fn earliest(
    queues: &Queues<'_>,
    seats: &[Seat],
    present: &[bool],
    favoured: &[usize],
    wanted: usize,
    first_seat: usize,
) -> Vec<usize> {
    let (mut quotas, mut ends) = (vec![0; seats.len()], vec![0.0; seats.len()]);
    let mut soonest = Soonest::new(first_seat, seats.len());
    let mut offer = |soonest: &mut Soonest, seat: usize, draw: usize| {
        if let Some(cost) = queues.cost(seat, draw) {
            ends[seat] += cost * seats[seat].slowness();
            let end = ends[seat] + if draw < seats[seat].planned { 0.0 } else { UNPLANNED };
            let is_first = draw == 0 && favoured.binary_search(&seat).is_ok();
            soonest.push(seat, if is_first { 0.0 } else { end });
        }
    };
    (0..seats.len()).filter(|&seat| present[seat]).for_each(|seat| offer(&mut soonest, seat, 0));
    for _ in 0..wanted {
        let Some(seat) = soonest.pop() else { break };
        quotas[seat] += 1;
        offer(&mut soonest, seat, quotas[seat]);
    }
    quotas
}
