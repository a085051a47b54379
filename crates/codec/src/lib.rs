//! Floats to bits and back.
