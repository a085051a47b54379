//! An NVIDIA GPU, through its driver, which is loaded when it is first needed.

use std::ffi::{CStr, c_void};
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use cudarc::driver::result::{self, DriverError, event, module, stream};
use cudarc::driver::sys;

use crate::device::{Address, Device, Fault, Op, Stream};

/// The driver compiles it for whichever GPU there is, and keeps the result.
const PTX: &str = concat!(include_str!("../kernel/codec.ptx"), "\0");
/// In the order of [`Kernel`](crate::Kernel).
const KERNELS: [&CStr; 3] = [c"ringsum_sum", c"ringsum_deliver", c"ringsum_largest"];
/// As in `kernel/lanes.h`.
const THREADS: u32 = 128;
const THREADS_IN_A_TEAM: u32 = 16;

impl From<DriverError> for Fault {
    fn from(error: DriverError) -> Self {
        Self(format!("CUDA says {:?}", error.0))
    }
}

pub struct Cuda(Arc<Loaded>);

/// The kernels, in the context that PyTorch uses. That is kept until the process ends.
struct Loaded {
    context: sys::CUcontext,
    module: sys::CUmodule,
    kernels: Vec<sys::CUfunction>,
}

// SAFETY: the driver lets any thread use its handles, and at the same time.
unsafe impl Send for Loaded {}
// SAFETY: the same.
unsafe impl Sync for Loaded {}

impl Cuda {
    /// `ordinal` is as in PyTorch's `cuda:0`.
    pub fn open(ordinal: i32) -> Result<Self, Fault> {
        // SAFETY: this loads NVIDIA's library, and each handle is one that it has just returned.
        unsafe {
            if !sys::is_culib_present() {
                return Err(Fault("there is no CUDA driver".to_owned()));
            }
            result::init()?;
            let context = result::primary_ctx::retain(result::device::get(ordinal)?)?;
            within(context, || {
                let module = module::load_data(PTX.as_ptr().cast())?;
                let kernels = KERNELS.iter().map(|&name| module::get_function(module, name.into()));
                let kernels = kernels.collect::<Result<_, _>>()?;
                Ok(Self(Arc::new(Loaded { context, module, kernels })))
            })
        }
    }
}

/// Leaves the thread's own context as it was, since that is PyTorch's current device.
fn within<T>(
    context: sys::CUcontext,
    work: impl FnOnce() -> Result<T, DriverError>,
) -> Result<T, Fault> {
    // SAFETY: the context is never released.
    unsafe { sys::cuCtxPushCurrent_v2(context) }.result()?;
    let outcome = work();
    // SAFETY: it writes only the handle.
    unsafe { sys::cuCtxPopCurrent_v2(&mut std::ptr::null_mut()) };
    Ok(outcome?)
}

impl Drop for Loaded {
    fn drop(&mut self) {
        // SAFETY: no stream is left to launch its kernels.
        _ = within(self.context, || unsafe { module::unload(self.module) });
    }
}

impl Device for Cuda {
    fn allocate(&self, len: usize) -> Result<Address, Fault> {
        // SAFETY: nothing is assumed of its contents.
        within(self.0.context, || unsafe { result::malloc_sync(len) })
    }

    unsafe fn free(&self, address: Address) {
        // SAFETY: as our caller promises.
        _ = within(self.0.context, || unsafe { result::free_sync(address) });
    }

    unsafe fn pin(&self, host: Range<usize>, _: &File) -> Result<(), Fault> {
        // SAFETY: as our caller promises.
        let pin = || unsafe { sys::cuMemHostRegister_v2(host.start as _, host.len(), 0) }.result();
        within(self.0.context, pin)
    }

    fn unpin(&self, start: usize) {
        // SAFETY: the driver refuses an address that is not pinned.
        _ = within(self.0.context, || unsafe { sys::cuMemHostUnregister(start as _) }.result());
    }

    fn stream(&self) -> Result<Box<dyn Stream>, Fault> {
        within(self.0.context, || {
            // The whole ring waits for our kernels, so they go before those of the backward pass.
            let (_, highest) = stream::get_priority_range()?;
            let stream = stream::create_with_priority(stream::StreamKind::NonBlocking, highest)?;
            let (mut done, flags) = (std::ptr::null_mut(), SLEEPS | UNTIMED);
            // SAFETY: it writes only the handle.
            unsafe { sys::cuEventCreate(&mut done, flags) }.result()?;
            Ok(Box::new(CudaStream { loaded: self.0.clone(), stream, done }) as _)
        })
    }
}

/// A thread that waits for any other kind of event spins.
const SLEEPS: u32 = sys::CUevent_flags::CU_EVENT_BLOCKING_SYNC as u32;
const UNTIMED: u32 = sys::CUevent_flags::CU_EVENT_DISABLE_TIMING as u32;

struct CudaStream {
    loaded: Arc<Loaded>,
    stream: sys::CUstream,
    done: sys::CUevent,
}

// SAFETY: as for `Loaded`.
unsafe impl Send for CudaStream {}

impl CudaStream {
    unsafe fn queue(&self, op: &Op) -> Result<(), DriverError> {
        let stream = self.stream;
        // SAFETY: the memory is valid, as our caller promises. A launch copies its argument.
        unsafe {
            match op {
                Op::Upload { host, device } => {
                    sys::cuMemcpyHtoDAsync_v2(*device, host.start as _, host.len(), stream).result()
                }
                Op::Download { host, device } => {
                    sys::cuMemcpyDtoHAsync_v2(host.start as _, *device, host.len(), stream).result()
                }
                Op::Clear { device, len } => result::memset_d8_async(*device, 0, *len, stream),
                Op::Launch { kernel, blocks, span } => {
                    let grid = (blocks.div_ceil(THREADS / THREADS_IN_A_TEAM), 1, 1);
                    let kernel = self.loaded.kernels[*kernel as usize];
                    let arguments = &mut [span.as_ptr() as *mut c_void];
                    result::launch_kernel(kernel, grid, (THREADS, 1, 1), 0, stream, arguments)
                }
            }
        }
    }
}

impl Stream for CudaStream {
    unsafe fn run(&mut self, ops: &[Op]) -> Result<(), Fault> {
        // SAFETY: as our caller promises. We wait for what was queued even if the rest was not.
        within(self.loaded.context, || unsafe {
            let queued = ops.iter().try_for_each(|op| self.queue(op));
            event::record(self.done, self.stream)?;
            event::synchronize(self.done).and(queued)
        })
    }
}

impl Drop for CudaStream {
    fn drop(&mut self) {
        // SAFETY: both are ours, and idle.
        let destroy = || unsafe { event::destroy(self.done).and(stream::destroy(self.stream)) };
        _ = within(self.loaded.context, destroy);
    }
}
