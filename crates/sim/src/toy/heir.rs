//! The toy's part in a hand-over. Each token lies in one part, and in one segment of that.

use bytes::Bytes;
use ringsum_protocol::{Heir, Parts, Portion, Portions, Position};

use super::Toy;
use crate::rng::mix;
use crate::tokens::Token;

/// What an attempt reads in place of the residual that is in its file.
#[derive(Default)]
pub struct Inheritance {
    pub gone: Parts,
    pub tokens: Vec<Token>,
}

pub fn part_of(token: Token) -> usize {
    mix(token.gradient()) as usize % Parts::COUNT
}

impl Heir for Toy {
    /// In some jobs an heir needs one answer, and in others many steps.
    fn portions(&self) -> Portions {
        match self.blocks {
            1 | 16 => Portions::of(0),
            2 => Portions { parts_at_once: 16, segments: 2, room: 32 },
            _ => Portions { parts_at_once: 8, segments: 1, room: 12 },
        }
    }

    fn read_parts(&self, parts: Parts, segment: usize) -> Option<Bytes> {
        let (file, segments) = (self.file.borrow(), self.portions().segments);
        let is_wanted = |token: &&Token| {
            parts.contains(part_of(**token)) && token.gradient() as usize % segments == segment
        };
        let tokens = file.current()?.tokens.iter().filter(is_wanted);
        Some(tokens.flat_map(|token| token.gradient().to_le_bytes()).collect())
    }

    /// At times it declines, as the runtime does in the step after a discard.
    fn inherit(&mut self, at: Position, gone: Parts, portions: &[Portion]) -> bool {
        let takes = !mix(at.round).is_multiple_of(8);
        let segments = portions.iter().filter(|_| takes).flat_map(|portion| &portion.segments);
        let ids = segments.flat_map(|segment| segment.as_chunks().0);
        let tokens = ids.map(|&id| Token::Crumb(u64::from_le_bytes(id))).collect();
        self.inheritance = Inheritance { gone, tokens };
        takes
    }
}
