//! What the codec promises of a whole ring.

mod bad_values;
mod bias;
mod bytes;
mod changing;
mod conservation;
mod damage;
mod error;
mod feedback;
mod outliers;
mod scales;
mod simulation;
mod spikes;
mod stale;
mod widening;
mod zeros;
