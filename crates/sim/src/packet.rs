//! What workers send one another on their links.

use ringsum_protocol::{Frame, Message};

#[derive(Clone, Debug)]
pub enum Packet {
    Message(Message),
    Chunk(Frame),
}
