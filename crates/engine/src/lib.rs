//! The step engine: one attempt's chunks, from the caller's gradient to the decoded sums.
//!
//! It touches no socket, no clock and no value. A [`Run`] takes frames and word of tensors, and says
//! which job is due. The job is performed on any thread, and what it made goes back to the run,
//! which says where to send it. Of the codec it knows only the [`Shape`].

mod routing;
mod run;
mod window;

pub use routing::{Chunk, Routing, Shape, isolate};
pub use run::{Arrival, Due, HELD_CHUNK, Pass, Run, Unexpected};

/// A chunk's tensors, or its children. It seldom has more, so a job seldom allocates.
pub type Few<T> = smallvec::SmallVec<[T; 16]>;
