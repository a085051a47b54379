"""`Job` against its peers on one job, with and without faults."""
