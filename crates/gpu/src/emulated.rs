//! A device for tests. Its memory is the host's, and it runs the host's build of the kernel.
//!
//! It is as unkind as a real one may be. Streams end their work late and out of order, new memory
//! holds NaNs, and a copy whose host memory is not pinned is refused.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::device::{Address, Device, Fault, Kernel, Op, Stream};

unsafe extern "C" {
    fn ringsum_sum(span: *const u64);
    fn ringsum_deliver(span: *const u64);
    fn ringsum_largest(span: *const u64);
}

#[derive(Clone)]
pub struct Emulated(Arc<State>);

#[derive(Default)]
struct State {
    most_delay: Duration,
    has_failed: AtomicBool,
    memory: Mutex<BTreeMap<Address, Vec<u64>>>,
    pinned: Mutex<Vec<Range<usize>>>,
}

impl Emulated {
    pub fn new(most_delay: Duration) -> Result<Self, Fault> {
        #[cfg(target_arch = "x86_64")]
        if !(is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")) {
            return Err(Fault("the emulated device needs AVX2".to_owned()));
        }
        Ok(Self(Arc::new(State { most_delay, ..State::default() })))
    }

    /// From now on all work fails, as on a GPU that has fallen off its bus.
    pub fn fail(&self) {
        self.0.has_failed.store(true, Relaxed);
    }
}

impl Device for Emulated {
    fn allocate(&self, len: usize) -> Result<Address, Fault> {
        let mut memory = vec![u64::MAX; len.div_ceil(8).max(1)];
        let address = memory.as_mut_ptr() as Address;
        self.0.memory.lock().insert(address, memory);
        Ok(address)
    }

    unsafe fn free(&self, address: Address) {
        self.0.memory.lock().remove(&address).expect("it was allocated");
    }

    unsafe fn pin(&self, host: Range<usize>, _: &File) -> Result<(), Fault> {
        self.0.pinned.lock().push(host);
        Ok(())
    }

    fn unpin(&self, start: usize) {
        self.0.pinned.lock().retain(|it| it.start != start);
    }

    fn stream(&self) -> Result<Box<dyn Stream>, Fault> {
        Ok(Box::new(self.clone()))
    }
}

impl Stream for Emulated {
    unsafe fn run(&mut self, ops: &[Op]) -> Result<(), Fault> {
        for op in ops {
            if let Op::Upload { host, .. } | Op::Download { host, .. } = op
                && !self
                    .0
                    .pinned
                    .lock()
                    .iter()
                    .any(|it| it.start <= host.start && host.end <= it.end)
            {
                return Err(Fault("a copy's host memory is not pinned".to_owned()));
            }
        }
        std::thread::sleep(self.0.most_delay.mul_f32(fastrand::f32().powi(3)));
        if self.0.has_failed.load(Relaxed) {
            return Err(Fault("the emulated device was told to fail".to_owned()));
        }
        for op in ops {
            // SAFETY: as our caller promises.
            unsafe {
                match op {
                    Op::Upload { host, device } => {
                        (*device as *mut u8).copy_from(host.start as _, host.len())
                    }
                    Op::Download { host, device } => {
                        (*device as *const u8).copy_to(host.start as _, host.len())
                    }
                    Op::Clear { device, len } => (*device as *mut u8).write_bytes(0, *len),
                    Op::Launch { kernel, span, .. } => match kernel {
                        Kernel::Sum => ringsum_sum(span.as_ptr()),
                        Kernel::Deliver => ringsum_deliver(span.as_ptr()),
                        Kernel::Largest => ringsum_largest(span.as_ptr()),
                    },
                }
            }
        }
        Ok(())
    }
}
