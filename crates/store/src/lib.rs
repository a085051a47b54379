//! Where a job's ring is recorded: the embedded coordinator, or etcd.
