//! Fleets to plan for.

/// Rack sizes from 16 to 48, in no order, that add up to `members`. The last may be smaller.
pub fn uneven_racks(members: usize) -> Vec<usize> {
    let mut left = members;
    let sizes = (members..).map(|index| 16 + index * index * 7 % 33).map(|size| {
        let size = size.min(left);
        left -= size;
        size
    });
    sizes.take_while(|&size| size > 0).collect()
}
