//! From `ringsum.settings.Settings` to the runtime's configuration.

use std::fmt::Display;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use ringsum::{Level, Lockstep};
use ringsum_codec::TensorSpec;
use ringsum_protocol::{Launch, Quorum, StragglerWait, Timing};
use ringsum_secure::Secret;

use crate::desk::Desk;

#[derive(FromPyObject)]
pub struct Settings {
    coordinator: String,
    job: String,
    name: String,
    rank: Option<i64>,
    start_id: u64,
    rejoin: bool,
    workers: usize,
    host: String,
    rack: String,
    bits: u8,
    narrow_first_hops: bool,
    schedule: String,
    min_workers: Option<usize>,
    heartbeat_timeout: f64,
    step_timeout: f64,
    /// `None` for `auto`.
    straggler_wait: Option<f64>,
    state_dir: Option<PathBuf>,
    threads: Option<usize>,
    join_timeout: f64,
    write_off_after: f64,
    history: Option<u64>,
    secret: Option<String>,
    listen: Option<String>,
    advertise: Option<String>,
    tuning: Vec<(String, String)>,
    shares_model: bool,
    stateless: bool,
    same_start: bool,
    repeats_work: bool,
    lockstep: bool,
    patience: f64,
    exit_on_loss: bool,
    record: Option<String>,
    /// The fields of a [`Launch`].
    start: (u64, u64, u64),
}

#[pyclass(frozen)]
pub struct Config(pub ringsum::Config);

#[pymethods]
impl Config {
    #[new]
    fn new(
        py: Python<'_>,
        tensors: Vec<(String, Vec<usize>, bool, Option<u8>)>,
        divisor: Option<usize>,
        spare_tensors: usize,
        settings: Settings,
        log: &Log,
        desk: Option<&Desk>,
    ) -> PyResult<Self> {
        crate::stacks::prepare(py)?;
        let mut codec = ringsum_codec::Settings::new(settings.bits).map_err(invalid)?;
        codec.narrow_first_hops = settings.narrow_first_hops;
        for bits in tensors.iter().filter_map(|tensor| tensor.3) {
            ringsum_codec::Settings::check_bits(bits).map_err(invalid)?;
        }
        for (key, value) in &settings.tuning {
            codec.tune(key, value).map_err(invalid)?;
        }
        let address = |text: Option<String>| {
            text.map(|text| text.parse::<SocketAddr>()).transpose().map_err(invalid)
        };
        let (id, generation, restarts) = settings.start;
        let lockstep = Lockstep {
            patience: seconds(settings.patience)?,
            exits_on_loss: settings.exit_on_loss,
        };
        Ok(Self(ringsum::Config {
            tensors: tensors
                .into_iter()
                .map(|(name, shape, exact, bits)| TensorSpec { name, shape, exact, bits })
                .collect(),
            codec,
            divisor,
            spare_tensors,
            schedule: settings.schedule.parse().map_err(invalid)?,
            coordinator: settings.coordinator,
            job: settings.job,
            secret: secret(py, settings.secret.as_deref())?,
            quorum: match settings.min_workers {
                Some(min_workers) => Quorum::at_least(settings.workers, min_workers),
                None => Quorum::majority_of(settings.workers),
            },
            lockstep: settings.lockstep.then_some(lockstep),
            launch: Launch { id, generation, restarts },
            name: settings.name,
            number: settings.rank,
            start: settings.start_id,
            rejoins: settings.rejoin || desk.is_some(),
            host: settings.host,
            rack: settings.rack,
            listen: address(settings.listen)?,
            advertise: address(settings.advertise)?,
            timing: Timing {
                heartbeat_timeout: seconds(settings.heartbeat_timeout)?,
                step_timeout: seconds(settings.step_timeout)?,
                straggler_wait: match settings.straggler_wait {
                    None => StragglerWait::Auto,
                    Some(f64::INFINITY) => StragglerWait::Forever,
                    Some(wait) => StragglerWait::After(seconds(wait)?),
                },
            },
            join_timeout: seconds(settings.join_timeout)?,
            write_off_after: seconds(settings.write_off_after)?,
            shares_model: settings.shares_model,
            is_stateless: settings.stateless,
            same_start: settings.same_start,
            repeats_work: settings.repeats_work,
            history: settings.history,
            state_dir: settings.state_dir,
            threads: settings.threads,
            desk: desk.map(|desk| desk.0.clone()),
            log: log.writer.lock().take().ok_or_else(|| invalid("this log is in use"))?,
            record_from: settings.record.map(|_| Instant::now()),
        }))
    }
}

pub fn secret(py: Python<'_>, given: Option<&str>) -> PyResult<Secret> {
    Secret::given_or_own(given).map_err(|error| no_secret(py, &error))
}

/// Python's `hmac` leaves state of OpenSSL in its thread, which OpenSSL 3.0 frees twice if that
/// thread ends while the process exits.
#[pyfunction]
pub fn tag(py: Python<'_>, text: &str, secret: Option<&str>) -> PyResult<Vec<u8>> {
    ringsum_secure::tag(text, secret).map_err(|error| no_secret(py, &error))
}

fn no_secret(py: Python<'_>, error: &std::io::Error) -> PyErr {
    crate::caller::to_python(py, ringsum::Error::Join(error.to_string()))
}

/// Infinity is a natural way to say "never", and a year can be added to any instant.
pub fn seconds(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds.min(3.2e7)).map_err(invalid)
}

pub fn invalid(error: impl Display) -> PyErr {
    PyValueError::new_err(error.to_string())
}

/// One worker's log. A Python thread reads it, so that no native thread ever waits for the GIL.
#[pyclass(frozen)]
pub struct Log {
    writer: Mutex<Option<ringsum::Log>>,
    lines: Mutex<Receiver<(Level, String)>>,
}

#[pymethods]
impl Log {
    #[new]
    fn new() -> Self {
        let (writer, lines) = ringsum::Log::channel();
        Self { writer: Mutex::new(Some(writer)), lines: Mutex::new(lines) }
    }

    /// The next level and line, or `None` once the worker is gone.
    fn read(&self, py: Python<'_>) -> Option<(u8, String)> {
        py.detach(|| self.lines.lock().recv().ok()).map(|(level, line)| (level as u8, line))
    }
}
