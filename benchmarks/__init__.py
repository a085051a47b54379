"""The published benchmarks: `make bench`, or `python -m benchmarks --help`."""
