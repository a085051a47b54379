//! What the codec promises of a whole ring.

mod conservation;
mod error;
mod simulation;
