//! The commit and the change of ring, as a state machine.
