//! What each member's caller tells all the others in a round, as bytes that we never look into.
//!
//! Notes follow the roll in the held chunk, and each member adds its own on that chunk's way to its
//! owner. So they cost no message, and are voted on and replayed with the result, even a refusal.

use serde::{Deserialize, Serialize};

use crate::frame::Frame;
use crate::history::shard::Round;
use crate::refusal::{Grounds, Refusal};

/// The most that all the notes of one round may have together.
pub const NOTES_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Note<'a> {
    pub rank: usize,
    #[serde(borrow, with = "serde_bytes")]
    pub bytes: &'a [u8],
}

pub(crate) fn total_bytes(notes: &[Note<'_>]) -> usize {
    notes.iter().map(|note| note.bytes.len()).sum()
}

/// Drops the largest notes until the rest fit. If any had to go, the round must be refused.
pub(crate) fn make_fit(notes: &mut Vec<Note<'_>>, names: &[String]) -> Option<Refusal> {
    let mut surplus = total_bytes(notes).checked_sub(NOTES_BYTES).filter(|&bytes| bytes > 0)?;
    notes.sort_by_key(|note| note.bytes.len());
    let largest = *notes.last()?;
    while surplus > 0 {
        surplus = surplus.saturating_sub(notes.pop()?.bytes.len());
    }
    Some(Refusal {
        grounds: Grounds::Input,
        worker: names[largest.rank].clone(),
        tensor: "note".to_owned(),
        reason: format!(
            "has {} bytes, and all the notes of a round may have {NOTES_BYTES} together, so spread \
             them over several rounds",
            largest.bytes.len()
        ),
    })
}

/// The notes of a committed round, in the frame that brought them.
#[derive(Clone, Debug)]
pub struct Notes(pub(crate) Frame);

impl Notes {
    /// With their members' names, in the order of the ring that committed `round`.
    pub fn by_name<'a>(&'a self, round: &'a Round) -> Vec<(&'a str, &'a [u8])> {
        let (roll, mut notes, _) = self.0.parts().expect("it was checked when it came");
        notes.sort_unstable_by_key(|note| note.rank);
        let skipped = roll.abstained();
        let name = |rank| match skipped.binary_search(&rank) {
            Ok(place) => round.skipped[place].as_str(),
            Err(skipped_before) => round.members[rank - skipped_before].as_str(),
        };
        notes.into_iter().map(|note| (name(note.rank), note.bytes)).collect()
    }

    /// The memory that they hold.
    pub(crate) fn footprint(&self) -> usize {
        self.0.footprint()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_that_are_too_large_together_lose_the_largest_and_name_it() {
        let (bytes, names) = (vec![0; NOTES_BYTES], ["a", "b", "c"].map(str::to_owned));
        let note = |rank, len| Note { rank, bytes: &bytes[..len] };
        let mut notes = vec![note(0, 1), note(1, NOTES_BYTES - 1)];
        assert_eq!(make_fit(&mut notes, &names), None);
        notes.push(note(2, 1));
        assert_eq!(make_fit(&mut notes, &names).unwrap().worker, "b");
        assert_eq!(Vec::from_iter(notes.iter().map(|note| note.rank)), [0, 2]);
    }
}
