//! Where a member is. A rack's name is a path, such as `eu/hall-2/r7`, of any depth.
//!
//! Each part before the last is a *hall*: any place that holds racks or other halls.

use std::net::IpAddr;

const SEPARATOR: char = '/';

#[derive(Clone, Copy, Debug)]
pub struct Site<'a> {
    /// Empty if none is given.
    pub rack: &'a str,
    /// `None` for a member that has a machine to itself.
    pub machine: Option<IpAddr>,
}

impl<'a> From<&'a str> for Site<'a> {
    fn from(rack: &'a str) -> Self {
        Self { rack, machine: None }
    }
}

/// The path of the hall that holds this rack or hall, unless it is outermost.
pub fn hall_of(place: &str) -> Option<&str> {
    place.rsplit_once(SEPARATOR).map(|(hall, _)| hall)
}

/// How far apart two racks are: the parts of the longer path that follow what the two share.
///
/// With names like `hall/rack` that is 0 for one rack, 1 within a hall, and 2 across halls.
pub fn distance(rack: &str, other: &str) -> usize {
    let [ours, theirs] = [rack, other].map(|path| path.split(SEPARATOR));
    let shared = ours.clone().zip(theirs.clone()).take_while(|(a, b)| a == b).count();
    ours.count().max(theirs.count()) - shared
}
