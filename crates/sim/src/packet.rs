//! What workers send one another.

use std::rc::Rc;
use std::sync::Arc;

use ringsum_protocol::{Attempt, Candidate, Message, Position, RingId, View};

use crate::residual::Residual;
use crate::tokens::{Outcome, Token};

#[derive(Clone, Debug)]
pub enum Packet {
    Protocol(Message),
    Piece(Attempt, Label, Piece),
    WantNews(u64),
    News(News),
    Admit(Candidate, RingId),
    Handoff(Residual),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Label {
    Partial { lane: usize, from: usize },
    Result { lane: usize },
}

/// `None` stands for bad input, which spoils every sum that it meets.
pub type Piece = Option<Rc<[Token]>>;

/// What a member can tell a worker that is behind.
#[derive(Clone, Debug)]
pub struct News {
    pub view: Arc<View>,
    /// The rounds since the one that was asked for, if the member still has them all.
    pub rounds: Vec<Rc<Outcome>>,
    /// Where a copy of its model stands.
    pub model: Position,
    pub stalled: bool,
}
