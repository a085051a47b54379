//! One device as a worker uses it: its lanes, the host memory that it can reach, and its counts.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::{Condvar, Mutex, RwLock};
use ringsum_codec::offload::Tables;

use crate::cache::Cache;
use crate::device::{Address, Device, Fault};
use crate::lane::{Batch, Lane};

#[derive(Clone, Copy)]
pub struct Options {
    /// How many jobs the device may have at once.
    pub lanes: usize,
    /// Each takes so much of the device's memory, and as much pinned memory.
    pub lane_bytes: usize,
    /// See `cache`.
    pub caches_residual: bool,
}

/// Since the start.
#[derive(Default)]
pub struct Counts {
    pub bytes_up: AtomicU64,
    pub bytes_down: AtomicU64,
    /// Times that a thread has waited for the device.
    pub waits: AtomicU64,
    /// Of a core, inside the driver. For the emulated device that is all its work.
    pub driver_nanoseconds: AtomicU64,
    /// Values that have been encoded or decoded there, and those that the CPU has had to do.
    pub values_on_device: AtomicU64,
    pub values_on_host: AtomicU64,
}

impl Counts {
    pub fn by_name(&self) -> BTreeMap<&'static str, u64> {
        let counts = [
            ("bytes_up", &self.bytes_up),
            ("bytes_down", &self.bytes_down),
            ("waits", &self.waits),
            ("driver_nanoseconds", &self.driver_nanoseconds),
            ("values_on_device", &self.values_on_device),
            ("values_on_host", &self.values_on_host),
        ];
        counts.map(|(name, count)| (name, count.load(Relaxed))).into()
    }
}

pub(crate) fn count(counter: &AtomicU64, more: usize) {
    counter.fetch_add(more as u64, Relaxed);
}

pub struct Gpu {
    pub counts: Counts,
    pub(crate) tables: Tables,
    pub(crate) options: Options,
    pub(crate) cache: Cache,
    idle: Mutex<Vec<Lane>>,
    has_idle: Condvar,
    fault: OnceLock<Fault>,
    pub(crate) bus: Arc<Bus>,
}

/// A device, and what is pinned for it.
pub(crate) struct Bus {
    pub device: Arc<dyn Device>,
    pinned: RwLock<Vec<Range<usize>>>,
}

impl Gpu {
    /// `tables` are those of every codec that will use it. All its lanes are made now, since
    /// PyTorch's allocator may later have taken all the memory.
    pub fn new(device: Arc<dyn Device>, tables: Tables, options: Options) -> Result<Self, Fault> {
        let bus = Arc::new(Bus { device, pinned: RwLock::default() });
        let lanes = (0..options.lanes).map(|_| Lane::new(&bus, options.lane_bytes));
        Ok(Self {
            counts: Counts::default(),
            tables,
            options,
            cache: Cache::default(),
            idle: Mutex::new(lanes.collect::<Result<_, _>>()?),
            has_idle: Condvar::new(),
            fault: OnceLock::new(),
            bus,
        })
    }

    /// Saves a copy of each residual that lies in this mapping of the start of `file`.
    ///
    /// # Safety
    /// The mapping must outlive what this returns.
    pub unsafe fn pin(&self, memory: *mut [u8], file: &File) -> Result<Pinned, Fault> {
        // SAFETY: as our caller promises.
        unsafe { self.bus.pin(memory, file) }
    }

    /// The first failure, after which nothing more is asked of the device.
    pub fn fault(&self) -> Option<&Fault> {
        self.fault.get()
    }

    /// `work` must not ask for a second lane.
    pub(crate) fn in_lane<T>(
        &self,
        work: impl FnOnce(Batch<'_>) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        self.fault().cloned().map_or(Ok(()), Err)?;
        let mut lane = {
            let mut idle = self.idle.lock();
            self.has_idle.wait_while(&mut idle, |idle| idle.is_empty());
            idle.pop().expect("we have waited for one")
        };
        let outcome = work(Batch::new(self, &mut lane));
        self.idle.lock().push(lane);
        self.has_idle.notify_one();
        outcome.map_err(|fault| self.fault.get_or_init(|| fault).clone())
    }
}

impl Bus {
    /// # Safety
    /// As for [`Gpu::pin`].
    pub unsafe fn pin(self: &Arc<Self>, memory: *mut [u8], file: &File) -> Result<Pinned, Fault> {
        let host = addresses(memory);
        // SAFETY: as our caller promises.
        unsafe { self.device.pin(host.clone(), file) }?;
        self.pinned.write().push(host.clone());
        Ok(Pinned { bus: self.clone(), start: host.start })
    }

    pub fn is_pinned(&self, host: &Range<usize>) -> bool {
        self.pinned.read().iter().any(|it| it.start <= host.start && host.end <= it.end)
    }

    pub fn allocate(&self, len: usize) -> Result<Buffer, Fault> {
        Ok(Buffer { address: self.device.allocate(len)?, device: self.device.clone() })
    }
}

pub(crate) fn addresses(bytes: *const [u8]) -> Range<usize> {
    let start = bytes.expose_provenance();
    start..start + bytes.len()
}

pub struct Pinned {
    bus: Arc<Bus>,
    start: usize,
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.bus.pinned.write().retain(|it| it.start != self.start);
        self.bus.device.unpin(self.start);
    }
}

/// Memory on the device.
pub(crate) struct Buffer {
    pub address: Address,
    device: Arc<dyn Device>,
}

impl Drop for Buffer {
    fn drop(&mut self) {
        // SAFETY: whoever gives its address to a stream holds it until that has run.
        unsafe { self.device.free(self.address) }
    }
}
