"""Replicas of several processes: their `cost` and `accuracy`, and `faults` on single ones."""
