//! What workers send one another on their links.

use ringsum_protocol::{Frame, Message};

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "most packets are messages")]
pub enum Packet {
    Message(Message),
    Chunk(Frame),
}
