//! How many bits each hop gets, and when they are too few.
//!
//! A hop's error is in proportion to the gradients that it carries, but its bytes are not. So most
//! hops, which carry one gradient, get the narrowest width, and a small budget buys more bits for the
//! others, where they remove the most error. A tree of any shape therefore has the same compression.

use std::cmp::Reverse;

use crate::Schedule;
use crate::tree::{Group, Tree};

/// Up to this many members, extra bits would cost `bits=2` its 15x compression.
pub(crate) const SMALL_RING: usize = 16;
/// Costs are in these parts of a bit.
const BIT: usize = 1 << 16;
/// What the mean hop towards an owner may have beyond the narrowest width.
const BUDGET: usize = 3 * BIT / 32;
/// Votes and pings take a few kilobytes a step. A shorter result than this pays for them out of its
/// budget, down to the quarter that keeps three levels for the leaves alone.
const AMPLE_BYTES: usize = 320 << 10;

/// One step to a wider grid.
struct Widening {
    to_extra_bits: i8,
    cost: usize,
    /// The error that it removes for each bit, in thousandths of the hop's energy.
    gain: usize,
}

/// Beside a result of 2 bits: to four levels, to eight and to sixteen. Wider results take the same steps.
const WIDENINGS: [Widening; 3] = [
    Widening { to_extra_bits: 0, cost: 3 * BIT / 8, gain: 267 },
    Widening { to_extra_bits: 1, cost: BIT, gain: 96 },
    Widening { to_extra_bits: 2, cost: BIT, gain: 27 },
];

/// To the same three grids and one more. At 24x there is room for three times the budget.
const WIDENINGS_OF_ONE_BIT: [Widening; 4] = [
    Widening { to_extra_bits: 1, cost: BIT, gain: 436 },
    Widening { to_extra_bits: 2, cost: BIT, gain: 96 },
    Widening { to_extra_bits: 3, cost: BIT, gain: 27 },
    Widening { to_extra_bits: 4, cost: BIT, gain: 8 },
];

/// For each node of the tree, the bits beyond the result's with which it sends its sum.
///
/// If `narrow`, they start from the grid below that of the result, which has so many `bits`.
pub(crate) fn extra_bits(tree: &Tree, bits: u8, narrow: bool, result_bytes: usize) -> Vec<i8> {
    let mut extra_bits = vec![-i8::from(narrow); tree.node_count()];
    if !narrow && tree.member_count() <= SMALL_RING {
        return extra_bits;
    }
    let (widenings, budget) = match (bits, narrow) {
        (1, _) => (&WIDENINGS_OF_ONE_BIT[..], 3 * BUDGET),
        (_, false) => (&WIDENINGS[1..], BUDGET),
        (_, true) => (
            &WIDENINGS[..],
            BUDGET * result_bytes.clamp(AMPLE_BYTES / 4, AMPLE_BYTES) / AMPLE_BYTES,
        ),
    };
    let mut offers = Vec::new();
    for Group { parts, .. } in tree.groups() {
        // A member that alone had a wider grid would load its link unevenly.
        for &part in parts.iter().filter(|&&part| tree.members_in(part) > 1) {
            for widening in widenings {
                // It sends nothing for the chunks in which it is picked.
                let cost = widening.cost - widening.cost / parts.len();
                let gain = widening.gain * tree.members_in(part);
                offers.push((Reverse(gain), part, cost, widening.to_extra_bits));
            }
        }
    }
    offers.sort_unstable();
    let mut left = budget * (tree.member_count() - 1);
    for (_, part, cost, bits) in offers {
        let Some(rest) = left.checked_sub(cost) else { break };
        (left, extra_bits[part]) = (rest, bits);
    }
    extra_bits
}

pub(crate) fn warning(
    schedule: Schedule,
    bits: u8,
    is_mostly_one_bit: bool,
    members: usize,
) -> Option<String> {
    // A flat ring's noise grows with its length, and each bit cuts it to about a quarter.
    let too_long = bits < 8 && members > 4_usize.pow(bits.into()) / 2;
    if schedule == Schedule::Flat && too_long {
        Some(format!(
            "the flat schedule quantizes each value {members} times in a row, which hurts training at \
             bits={bits}: use schedule=\"auto\", or more bits"
        ))
    } else if is_mostly_one_bit {
        Some(
            "1 bit a value can cost accuracy: measure it with `ringsum compare` before you rely on it"
                .into(),
        )
    } else {
        None
    }
}
