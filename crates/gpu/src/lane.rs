//! What one job has to itself: a stream, some of the device's memory, and a pinned twin of that.
//!
//! A job lays all its small inputs side by side, so that one copy carries them, and so its outputs.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use bytemuck::Pod;
use memmap2::{Advice, MmapMut};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::time::{ClockId, clock_gettime};

use crate::device::{Address, Fault, Kernel, Op, Stream};
use crate::gpu::{Buffer, Bus, Gpu, Pinned, addresses, count};
use crate::span::Span;

const ALIGNMENT: usize = 128;

pub struct Lane {
    stream: Box<dyn Stream>,
    device: Buffer,
    _pinned: Pinned,
    host: MmapMut,
}

impl Lane {
    pub fn new(bus: &Arc<Bus>, len: usize) -> Result<Self, Fault> {
        let file = memfd_create("ringsum-lane", MemfdFlags::CLOEXEC);
        let file = File::from(file.map_err(std::io::Error::from)?);
        file.set_len(len as u64)?;
        // SAFETY: only the device shares the file, and writes it only while we wait.
        let mut host = unsafe { MmapMut::map_mut(&file) }?;
        host.advise(Advice::DontFork)?;
        // SAFETY: the fields are dropped in their order.
        let _pinned = unsafe { bus.pin(&raw mut *host, &file) }?;
        Ok(Self { stream: bus.device.stream()?, device: bus.allocate(len)?, _pinned, host })
    }
}

/// Some bytes of a lane, on both sides of the bus.
pub type Room = Range<usize>;

/// The work that one wait is for.
pub struct Batch<'a> {
    gpu: &'a Gpu,
    lane: &'a mut Lane,
    used: usize,
    ops: Vec<Op>,
}

impl<'a> Batch<'a> {
    pub fn new(gpu: &'a Gpu, lane: &'a mut Lane) -> Self {
        Self { gpu, lane, used: 0, ops: Vec::new() }
    }

    /// It holds whatever the last job left there.
    pub fn room<T>(&mut self, count: usize) -> Room {
        let start = self.used.next_multiple_of(ALIGNMENT);
        self.used = start + count * size_of::<T>();
        assert!(self.used <= self.lane.host.len(), "a span is cut to fit its lane");
        start..self.used
    }

    pub fn put<T: Pod>(&mut self, items: &[T]) -> Room {
        let room = self.room::<T>(items.len());
        self.host_mut(&room).copy_from_slice(items);
        room
    }

    pub fn zeros<T>(&mut self, count: usize) -> Room {
        let room = self.room::<T>(count);
        self.host_mut::<u8>(&room).fill(0);
        room
    }

    /// Where these will be after [`Batch::upload`].
    pub fn input<T: Pod>(&mut self, items: &[T]) -> Address {
        let room = self.put(items);
        self.address(&room)
    }

    /// Null for an empty room.
    pub fn address(&self, room: &Room) -> Address {
        if room.is_empty() { 0 } else { self.lane.device.address + room.start as Address }
    }

    pub fn host<T: Pod>(&self, room: &Room) -> &[T] {
        bytemuck::cast_slice(&self.lane.host[room.clone()])
    }

    pub fn host_mut<T: Pod>(&mut self, room: &Room) -> &mut [T] {
        bytemuck::cast_slice_mut(&mut self.lane.host[room.clone()])
    }

    /// All the rooms so far.
    pub fn upload(&mut self) {
        let (host, device) = (addresses(&self.lane.host[..self.used]), self.lane.device.address);
        self.ops.push(Op::Upload { host, device });
    }

    /// This room, and all that have been made since.
    pub fn download_from(&mut self, first: &Room) {
        let room = first.start..self.used;
        self.download(self.address(&room), &room);
    }

    pub fn download(&mut self, device: Address, room: &Room) {
        let host = addresses(self.host_mut::<u8>(room) as *mut _);
        self.ops.push(Op::Download { host, device });
    }

    /// From where they lie if that is pinned, and else through the lane.
    pub fn send(&mut self, bytes: &[u8], device: Address) {
        let mut host = addresses(bytes);
        if !self.gpu.bus.is_pinned(&host) {
            let room = self.put(bytes);
            host = addresses(self.host::<u8>(&room));
        }
        self.ops.push(Op::Upload { host, device });
    }

    pub fn clear(&mut self, device: Address, len: usize) {
        self.ops.push(Op::Clear { device, len });
    }

    pub fn launch(&mut self, kernel: Kernel, span: Span) {
        let (blocks, span) = (span.blocks, bytemuck::cast_slice(&[span]).to_vec());
        self.ops.push(Op::Launch { kernel, blocks, span });
    }

    /// # Safety
    /// As for [`Stream::run`], of all that lies outside the lane.
    pub unsafe fn run(&mut self) -> Result<(), Fault> {
        let counts = &self.gpu.counts;
        for op in &self.ops {
            match op {
                Op::Upload { host, .. } => count(&counts.bytes_up, host.len()),
                Op::Download { host, .. } => count(&counts.bytes_down, host.len()),
                _ => {}
            }
        }
        count(&counts.waits, 1);
        let began = nanoseconds_of_thread();
        // SAFETY: the lane is ours, and our caller vouches for the rest.
        let outcome = unsafe { self.lane.stream.run(&std::mem::take(&mut self.ops)) };
        count(&counts.driver_nanoseconds, nanoseconds_of_thread() - began);
        outcome
    }

    /// Runs the batch, and then the reverse of [`Batch::send`].
    ///
    /// # Safety
    /// As for [`Batch::run`].
    pub unsafe fn run_and_fetch(&mut self, device: Address, to: &mut [u8]) -> Result<(), Fault> {
        let host = addresses(&raw mut *to);
        let through = (!self.gpu.bus.is_pinned(&host)).then(|| self.room::<u8>(to.len()));
        match &through {
            Some(room) => self.download(device, room),
            None => self.ops.push(Op::Download { host, device }),
        }
        // SAFETY: as our caller promises.
        unsafe { self.run() }?;
        through.inspect(|room| to.copy_from_slice(self.host(room)));
        Ok(())
    }
}

fn nanoseconds_of_thread() -> usize {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as usize * 1_000_000_000 + time.tv_nsec as usize
}
