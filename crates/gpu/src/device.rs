//! All that is asked of a device: memory, copies, launches, and a wait for them.

use std::fs::File;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// In a device's memory.
pub type Address = u64;

#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
#[error("{0}")]
pub struct Fault(pub String);

impl From<std::io::Error> for Fault {
    fn from(error: std::io::Error) -> Self {
        Self(error.to_string())
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Kernel {
    Sum,
    Deliver,
    Largest,
}

/// `host` is a range of addresses that have been [pinned](Device::pin).
#[derive(Clone, Serialize, Deserialize)]
pub enum Op {
    Upload {
        host: Range<usize>,
        device: Address,
    },
    Download {
        host: Range<usize>,
        device: Address,
    },
    Clear {
        device: Address,
        len: usize,
    },
    /// `span` is the kernel's one argument.
    Launch {
        kernel: Kernel,
        blocks: u32,
        span: Vec<u64>,
    },
}

/// Any thread may call it.
pub trait Device: Send + Sync {
    fn allocate(&self, len: usize) -> Result<Address, Fault>;

    /// # Safety
    /// It must come from `allocate`, and not be used again.
    unsafe fn free(&self, address: Address);

    /// Lets the device copy to and from this mapping of the start of `file`.
    ///
    /// # Safety
    /// It must stay mapped until it is unpinned.
    unsafe fn pin(&self, host: Range<usize>, file: &File) -> Result<(), Fault>;
    fn unpin(&self, start: usize);

    /// It must not outlive the device.
    fn stream(&self) -> Result<Box<dyn Stream>, Fault>;
}

/// Work that runs beside the script's, and beside that of other streams.
pub trait Stream: Send {
    /// Queues these in order, and sleeps until an event says that the last is done.
    ///
    /// # Safety
    /// Until then, all memory that they name must be valid, and what they write must be ours alone.
    unsafe fn run(&mut self, ops: &[Op]) -> Result<(), Fault>;
}
