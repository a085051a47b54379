//! How many bits each hop gets, and when they are too few.

use crate::Schedule;

/// Up to this many members, extra bits would cost the ring its 15x compression.
pub(crate) const SMALL_RING: usize = 16;

/// Extra bits a value for a member that sends only one chunk in `one_in` at this level of the tree.
///
/// Every level adds about as much quantization error as the first, yet carries a fraction of its bytes,
/// so bits are cheap there. They follow the sender's share rather than the level's height: a member
/// of a small rack stands for it often, and its link could not carry as many.
pub(crate) fn extra_bits(one_in: usize, members: usize) -> i8 {
    if members <= SMALL_RING {
        return 0;
    }
    match one_in {
        ..3 => 0,
        3..12 => 1,
        12..48 => 2,
        48.. => 4,
    }
}

/// Whether a *first hop*, on which a sum sets out from its part of a group, may have a bit fewer.
///
/// In the two innermost levels such hops are nearly two thirds of all on the way in, yet each error
/// is a share of only a few gradients' energy. So that is where a bit costs the least.
pub(crate) fn may_narrow(one_in: usize) -> bool {
    one_in < 12
}

pub(crate) fn warning(schedule: Schedule, bits: u8, members: usize) -> Option<String> {
    // A flat ring's noise grows with its length, and each bit cuts it to about a quarter.
    let too_long = bits < 8 && members > 4_usize.pow(bits.into()) / 2;
    if schedule == Schedule::Flat && too_long {
        Some(format!(
            "the flat schedule quantizes each value {members} times in a row, which hurts training at \
             bits={bits}: use schedule=\"auto\", or more bits"
        ))
    } else if bits == 1 {
        Some(
            "1 bit a value can cost accuracy: measure it with `ringsum compare` before you rely on it"
                .into(),
        )
    } else {
        None
    }
}
