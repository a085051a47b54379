//! What the codec promises of a whole ring.

mod bad_values;
mod bias;
mod bounds;
mod bytes;
mod conservation;
mod damage;
mod error;
mod feedback;
mod scales;
mod simulation;
mod state;
mod zeros;
