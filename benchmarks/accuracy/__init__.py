"""Does compression hurt training? Trains small transformers through real rings, and compares."""
