//! How full etcd is. By default it keeps every old value, and takes no write once it is full.
//!
//! We compact it only once it is nearly full, since that drops its other users' history too.

/// If one of 256 workers is evicted every minute, the other half lasts for two weeks.
const WARN_FROM_TENTHS: u32 = 5;
const COMPACT_FROM_TENTHS: u32 = 7;
const FIX: &str = "Once it is full, no ring can form or change. Run `etcdctl compact` with its \
    current revision, as root, and start its members with --auto-compaction-retention=1h.";

/// What one member says of its own disk.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    bytes: f64,
    quota: f64,
}

impl Usage {
    pub(super) fn from_metrics(metrics: &str) -> Option<Self> {
        let value =
            |name| metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
        // Pages that a compaction has freed are used again, so the file's own size says little.
        let bytes = value("etcd_mvcc_db_total_size_in_use_in_bytes ")?;
        let quota = value("etcd_server_quota_backend_bytes ").filter(|quota| *quota > 0.0)?;
        Some(Self { bytes, quota })
    }

    /// Of its quota, rounded down.
    pub fn tenths(self) -> u32 {
        (10.0 * self.bytes / self.quota) as u32
    }

    pub(super) fn is_nearly_full(self) -> bool {
        self.tenths() >= COMPACT_FROM_TENTHS
    }

    /// What is wrong and what to do, if it is time to say so.
    pub fn warning(self) -> Option<(String, &'static str)> {
        let (percent, quota) = (100.0 * self.bytes / self.quota, self.quota / f64::from(1 << 20));
        let found = format!("etcd has used {percent:.0}% of its {quota:.0} MiB");
        (self.tenths() >= WARN_FROM_TENTHS).then_some((found, FIX))
    }
}
