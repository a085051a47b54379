//! What workers send one another.

use std::rc::Rc;

use ringsum_protocol::{Attempt, Message, Roll};

use crate::tokens::Token;

#[derive(Clone, Debug)]
pub enum Packet {
    Protocol(Message),
    Piece(Attempt, Label, Piece),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Label {
    Partial { lane: usize, from: usize },
    Result { lane: usize },
}

#[derive(Clone, Debug)]
pub struct Piece {
    /// `None` stands for bad input, which spoils every sum that it meets.
    pub tokens: Option<Rc<[Token]>>,
    /// Of the members that it has passed through.
    pub roll: Roll,
}
