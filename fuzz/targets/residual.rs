//! A worker starts over any residual files, and takes no value from them that was not sealed.
#![no_main]

use std::fs;
use std::sync::atomic::{AtomicU64, Ordering};

use libfuzzer_sys::fuzz_target;
use ringsum_fuzz::{NoModel, join_alone};

static JOBS: AtomicU64 = AtomicU64::new(0);

fuzz_target!(|files: [(u16, &[u8]); 2]| {
    let job = JOBS.fetch_add(1, Ordering::Relaxed).to_string();
    let dir = tempfile::tempdir().unwrap();
    for (suffix, (values, seal)) in ["0", "1"].into_iter().zip(files) {
        let values = 1f32.to_le_bytes().repeat(usize::from(values) % 2_048);
        let path = dir.path().join(format!("{job}.w.residual.{suffix}"));
        fs::write(path, [&values, seal].concat()).unwrap();
    }
    let ring = join_alone(&job, dir.path());
    let residual = ring.residual(&mut NoModel).unwrap();
    assert!(residual.iter().all(|&value| value == 0.0));
    ring.close();
});
