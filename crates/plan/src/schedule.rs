//! The schedules that a user can ask for, and their names.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The path that sums take to their owners.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Schedule {
    /// `Direct` for up to 16 members, or for a step so small that its hops matter most.
    /// Otherwise `Nested`.
    #[default]
    Auto,
    /// One ring of all members: the classic, which quantizes a value once for each member.
    Flat,
    /// Stars of about 16 inside stars of about 4, with more bits where less data flows.
    Nested,
    /// Groups of about 16, whose members send straight to the group's owner.
    Direct,
}

/// A name that is not a schedule's.
#[derive(Debug, thiserror::Error)]
#[error("unknown schedule {0:?}: use \"auto\", \"flat\", \"nested\" or \"direct\"")]
pub struct UnknownSchedule(String);

impl Schedule {
    fn name(self) -> &'static str {
        match self {
            Self::Auto => "auto",
            Self::Flat => "flat",
            Self::Nested => "nested",
            Self::Direct => "direct",
        }
    }
}

impl fmt::Display for Schedule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}

impl FromStr for Schedule {
    type Err = UnknownSchedule;

    fn from_str(name: &str) -> Result<Self, UnknownSchedule> {
        [Self::Auto, Self::Flat, Self::Nested, Self::Direct]
            .into_iter()
            .find(|schedule| schedule.name() == name)
            .ok_or_else(|| UnknownSchedule(name.to_owned()))
    }
}
