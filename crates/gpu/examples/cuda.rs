//! Checks the kernel's bits on an NVIDIA GPU, and times it. The copies are not timed.
//!
//! ```text
//! python crates/gpu/kernel/compile.py sm_90 codec.cubin
//! cargo run --release -p ringsum-gpu --example cuda -- codec.cubin
//! ```

use std::error::Error;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use cudarc::driver::{
    CudaContext, CudaModule, CudaStream, DevicePtr, DeviceRepr, LaunchConfig, PushKernelArg,
};
use cudarc::nvrtc::Ptx;
use ringsum_codec::{Codec, Device, Launch, Settings, TensorSpec};
use ringsum_gpu::{Chain, check};

const SEEDS: u64 = 1000;
const TIMED_SHAPE: [usize; 2] = [16_384, 4096];

struct Cuda {
    stream: Arc<CudaStream>,
    module: Arc<CudaModule>,
    /// Of each launch.
    seconds: Mutex<Vec<f64>>,
}

#[repr(C)]
struct Buffers([u64; 13]);

// SAFETY: it is the kernel's argument of that name.
unsafe impl DeviceRepr for Buffers {}

impl Cuda {
    fn try_launch(&self, launch: &mut Launch<'_>) -> Result<(), Box<dyn Error>> {
        let (is_hop, tiles, (read, written)) = (launch.is_hop(), launch.tiles(), launch.buffers());
        let host = read.into_iter().chain(written.iter().map(|it| &**it));
        let copies =
            host.map(|it| self.stream.clone_htod(if it.is_empty() { &[0][..] } else { it }));
        let copies = copies.collect::<Result<Vec<_>, _>>()?;
        let buffers = Buffers(std::array::from_fn(|i| copies[i].device_ptr(&self.stream).0));
        let kernel =
            self.module.load_function(if is_hop { "ringsum_hop" } else { "ringsum_deliver" })?;
        let shape =
            LaunchConfig { grid_dim: (tiles, 1, 1), block_dim: (256, 1, 1), shared_mem_bytes: 0 };
        self.stream.synchronize()?;
        let began = Instant::now();
        // SAFETY: a launch has the kernel's buffers, in its order and with room for its tiles.
        unsafe { self.stream.launch_builder(&kernel).arg(&buffers).launch(shape) }?;
        self.stream.synchronize()?;
        self.seconds.lock().expect("no panic").push(began.elapsed().as_secs_f64());
        for (host, copy) in written.into_iter().zip(&copies[read.len()..]) {
            host.copy_from_slice(&self.stream.clone_dtoh(copy)?[..host.len()]);
        }
        Ok(())
    }
}

impl Device for Cuda {
    fn launch(&self, launch: &mut Launch<'_>) {
        self.try_launch(launch).expect("the GPU works");
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let cubin = std::env::args().nth(1).ok_or("give the file that compile.py has made")?;
    let context = CudaContext::new(0)?;
    let (stream, module) = (context.default_stream(), context.load_module(Ptx::from_file(cubin))?);
    let cuda = Arc::new(Cuda { stream, module, seconds: Mutex::default() });
    let device: Arc<dyn Device> = cuda.clone();

    let codec = Codec::new(vec![TensorSpec::new("", TIMED_SHAPE)], Settings::new(2)?, 0);
    let mut chain = Chain::new(codec.with_device(device.clone()));
    let values = Vec::from_iter((0..TIMED_SHAPE.iter().product()).map(|_| fastrand::f32() - 0.499));
    for step in 0..3 {
        _ = chain.step(step, [values[..].into(); _]);
        let seconds = std::mem::take(&mut *cuda.seconds.lock().expect("no panic"));
        let times = Vec::from_iter(seconds.iter().map(|it| it * 1e12 / values.len() as f64));
        println!("ms for 1e9 values (two leaves, two children, owner, sums): {times:.1?}");
    }
    (0..SEEDS).for_each(|seed| check(&device, seed));
    println!("the CPU's bits on {SEEDS} seeds");
    Ok(())
}
