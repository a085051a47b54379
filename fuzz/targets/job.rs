//! No thread of a running job panics, however its greetings, calls, answers and frames are altered.
//!
//! Random bytes would never get as far as a replay or a running attempt. So real workers live
//! through a whole job, each behind a proxy that holds the secret, and the input seeds its
//! meddling.
#![no_main]

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use libfuzzer_sys::{Corpus, fuzz_target};
use ringsum::{
    Caller, CallerError, Config, Description, Error, Gradient, Observer, Ring, SharedState, Sink,
    Step,
};
use ringsum_codec::{Settings, TensorSpec};
use ringsum_fuzz::proxy::{Meddler, Proxy};
use ringsum_fuzz::{RUNTIME, SECRET, config, coordinator_url};
use ringsum_protocol::Quorum;
use xxhash_rust::xxh3::xxh3_64;

/// Several times what the job takes if nothing is altered.
const TIME_LIMIT: Duration = Duration::from_secs(2);

static JOBS: AtomicU64 = AtomicU64::new(0);

fuzz_target!(|bytes: &[u8]| -> Corpus {
    let seed = xxh3_64(bytes);
    let (name, dir) = (JOBS.fetch_add(1, Relaxed).to_string(), tempfile::tempdir().unwrap());
    let meddler = Arc::new(Meddler::new(seed));
    let proxies = [(); 3].map(|()| Proxy::start(meddler.clone()));
    let config =
        |rank: usize| worker(&name, rank, seed.is_multiple_of(8), &proxies[rank], dir.path());
    let job = &Job { name: &name, began: Instant::now(), done: AtomicBool::new(false) };

    thread::scope(|scope| {
        scope.spawn(|| job.stay(&config(1), &proxies[1], || {}));
        job.observe();
        job.stay(&config(0), &proxies[0], || {
            scope.spawn(|| job.visit(&config(2), &proxies[2]));
        });
    });
    proxies.iter().for_each(Proxy::stop);
    // The timing of threads makes every run look new, so coverage is no guide.
    Corpus::Reject
});

fn worker(job: &str, rank: usize, large: bool, proxy: &Proxy, state_dir: &Path) -> Config {
    // The history of a large result is cut into shards.
    let shape = vec![if large { 520 } else { 8 }, 256];
    Config {
        name: format!("w{rank}"),
        tensors: vec![TensorSpec::new("weight", shape)],
        // Rounding would take most of the time, and the codec has a target of its own.
        codec: Settings::new(32).unwrap(),
        quorum: Quorum::at_least(2, 1),
        listen: Some(proxy.target),
        advertise: Some(proxy.address),
        shares_model: true,
        same_start: true,
        ..config(job, state_dir)
    }
}

struct Job<'a> {
    name: &'a str,
    began: Instant,
    done: AtomicBool,
}

impl Job<'_> {
    /// A first member, which steps until the job is over.
    fn stay(mut self: &Self, config: &Config, proxy: &Proxy, joined: impl FnOnce()) {
        let Ok(ring) = Ring::join(config, &mut self) else { return };
        joined();
        while !self.is_over() {
            _ = self.step(&ring);
            thread::sleep(Duration::from_millis(10));
        }
        proxy.stop();
    }

    /// A newcomer, which loads a model, replays, counts once, and leaves.
    fn visit(mut self: &Self, config: &Config, proxy: &Proxy) {
        if let Ok(ring) = Ring::join(config, &mut self) {
            thread::sleep(Duration::from_millis(40));
            let counted =
                |step: Step| step.report.is_some() && step.round.members.contains(&config.name);
            while !self.is_over() && !self.step(&ring).is_ok_and(counted) {}
            self.observe();
            _ = ring.leave(Duration::from_secs(1), &mut self);
            proxy.stop();
        }
        self.done.store(true, Relaxed);
    }

    fn step(mut self: &Self, ring: &Ring) -> Result<Step, Error> {
        while ring.next_missed(&mut self)?.is_some() {}
        ring.begin(&mut self)?;
        if fastrand::u8(..8) == 0 {
            ring.refuse("weight".into(), "is refused".into());
        }
        let gradient: Gradient = Arc::new(vec![1.0; ring.layout().tensor_values(0).len()]);
        ring.add(0, gradient);
        ring.finish(Some(b"a note"), &mut self)
    }

    fn observe(&self) {
        let observer = Observer::new(&coordinator_url(), self.name, SECRET.clone()).unwrap();
        _ = RUNTIME.block_on(async { tokio::time::timeout(TIME_LIMIT / 8, observer.look()).await });
    }

    fn is_over(&self) -> bool {
        self.done.load(Relaxed) || self.began.elapsed() > TIME_LIMIT
    }
}

impl Caller for &Job<'_> {
    fn check_interrupt(&mut self) -> Result<(), CallerError> {
        if self.is_over() { Err(Arc::new(Error::Closed)) } else { Ok(()) }
    }

    fn state(&mut self) -> &mut dyn SharedState {
        // It has no size, so nothing leaks.
        Box::leak(Box::new(Zeros))
    }
}

/// Large enough to be sent in slices. Its header is not always the same on all workers.
struct Zeros;

impl SharedState for Zeros {
    fn describe(&mut self) -> Result<Description, CallerError> {
        let header = vec![u8::from(fastrand::u8(..4) == 0)];
        Ok(Description { header, total_bytes: 1100 << 10, is_in_place: true })
    }

    fn read(&mut self, bytes: Range<u64>, sink: Sink<'_>) -> Result<(), CallerError> {
        sink(&vec![0; bytes.count()]);
        Ok(())
    }

    fn prepare(&mut self, _: &[u8], _: u64) -> Result<(), CallerError> {
        Ok(())
    }

    fn write(&mut self, _: u64, bytes: Vec<u8>) -> Result<(), CallerError> {
        assert!(bytes.iter().all(|&byte| byte == 0), "an altered chunk was loaded");
        Ok(())
    }

    fn finish(&mut self) -> Result<(), CallerError> {
        Ok(())
    }

    fn release(&mut self) {}

    fn is_interrupt(&self, _: &CallerError) -> bool {
        false
    }
}
