//! The codec on a GPU, with the CPU's bits.
//!
//! The codec cuts a chunk into spans, and hands each to the [`Tensor`] that it belongs to. That
//! fills a `lane` with what the kernel needs, and sleeps until the [`Device`] has copied it up, run
//! the kernel and copied the answer down. So a job is a plain call, and many threads overlap theirs.
//!
//! The kernel is in `kernel/`. [`Cuda`] runs its PTX, and [`Emulated`] its build for the host.

mod cache;
pub mod check;
mod cuda;
mod deliver;
mod device;
mod emulated;
mod gpu;
mod lane;
mod span;
mod sum;
mod tensor;

pub use cuda::Cuda;
pub use device::{Address, Device, Fault, Kernel, Op, Stream};
pub use emulated::Emulated;
pub use gpu::{Counts, Gpu, Options, Pinned};
pub use sum::Gradient;
pub use tensor::{Scaled, Shard, Tensor};
