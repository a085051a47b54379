//! A model-sized buffer that several threads write at once, each in its own part.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous, munmap};

/// With small pages the codec takes an eighth longer, in misses of the TLB.
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Asking for them interrupts every core, which a buffer that fits the TLB anyway is not worth.
const COLLAPSE_FROM_BYTES: usize = 32 << 20;
/// While memory is being touched, no thread of the process can map any. So it is done in pieces.
const TOUCH_BYTES: usize = 16 << 20;
const MOST_TOUCHING_THREADS: usize = 16;
const READ_WRITE: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

/// An empty file with no name, which the size of `/dev/shm` does not limit.
pub fn memory_file() -> io::Result<File> {
    let file = File::from(memfd_create("ringsum", MemfdFlags::CLOEXEC)?);
    ringsum_secure::close_on_fork(&file);
    Ok(file)
}

pub struct Floats {
    /// The addresses that we own, which start at most a huge page before the floats do.
    reserved: Range<usize>,
    len: usize,
    /// Of those that are [`Floats::shareable`].
    file: Option<File>,
}

impl Floats {
    pub(crate) fn zeroed(len: usize) -> io::Result<Self> {
        Self::on_demand(len).inspect(|floats| floats.touch(libc::MADV_POPULATE_WRITE))
    }

    /// Zeros that take their memory a huge page at a time, as they are written.
    pub(crate) fn on_demand(len: usize) -> io::Result<Self> {
        Self::reserve(len).inspect(|floats| floats.advise(Advice::LinuxHugepage))
    }

    /// Zeros that take no memory until they are written.
    pub(crate) fn untouched(len: usize) -> io::Result<Self> {
        Self::reserve(len)
    }

    /// Zeros in a file with no name, which another process can map. They take no memory until they
    /// are written.
    pub(crate) fn shareable(len: usize) -> io::Result<Self> {
        let file = memory_file()?;
        file.set_len(4 * len as u64)?;
        let mut floats = Self::of_file(&file, len)?;
        floats.file = Some(file);
        Ok(floats)
    }

    /// Gives shareable floats all their memory now, in huge pages.
    pub(crate) fn filled(self) -> io::Result<Self> {
        self.file.iter().try_for_each(|file| self.fill(file)).map(|()| self)
    }

    /// Lengthens the file if need be. Nobody else may write to it.
    pub(crate) fn in_file(file: &File, len: usize) -> io::Result<Self> {
        let floats = Self::of_file(file, len)?;
        floats.fill(file).map(|()| floats)
    }

    /// Leaves the file as it is.
    pub(crate) fn of_file(file: &File, len: usize) -> io::Result<Self> {
        let (floats, bytes) = (Self::reserve(len)?, 4 * len.max(1));
        let (start, flags) = (floats.as_ptr().cast(), MapFlags::SHARED | MapFlags::FIXED);
        // SAFETY: this replaces only addresses that we have just reserved.
        unsafe { mmap(start, bytes, READ_WRITE, flags, file.as_fd(), 0) }?;

        // A child's copy of the mapping would keep the file locked after we had died.
        floats.advise(Advice::LinuxDontFork);
        Ok(floats)
    }

    fn fill(&self, file: &File) -> io::Result<()> {
        let allocate = |at: usize, bytes: usize| {
            fallocate(file, FallocateFlags::empty(), at as u64, bytes as u64)
        };
        // Shared memory has huge pages only where it asks to have small ones merged. That is
        // quick if each huge page is to be made from just one. A refusal only costs speed.
        let bytes = 4 * self.len.max(1);
        if bytes >= COLLAPSE_FROM_BYTES {
            (0..bytes)
                .step_by(HUGE_PAGE_BYTES)
                .chain([bytes - 1])
                .try_for_each(|at| allocate(at, 1))?;
            self.touch(libc::MADV_COLLAPSE);
        }
        // A full disk must be an error now, and not a bus error in the middle of a step.
        allocate(0, bytes)?;
        self.touch(libc::MADV_POPULATE_WRITE);
        Ok(())
    }

    /// Gives `advice` that takes memory. A fresh virtual machine gets each page from its host, at
    /// about a third of a gigabyte a second for each thread that asks.
    fn touch(&self, advice: libc::c_int) {
        let (bytes, next) = (4 * self.len, AtomicUsize::new(0));
        let work = || {
            while let at = next.fetch_add(TOUCH_BYTES, Relaxed)
                && at < bytes
            {
                let start = self.as_ptr().wrapping_byte_add(at).cast();
                // SAFETY: the range is our own, and this advice changes none of its contents.
                unsafe { libc::madvise(start, TOUCH_BYTES.min(bytes - at), advice) };
            }
        };
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        thread::scope(|scope| {
            for _ in 1..cores.min(bytes / TOUCH_BYTES).min(MOST_TOUCHING_THREADS) {
                _ = thread::Builder::new().spawn_scoped(scope, work);
            }
            work();
        });
    }

    fn reserve(len: usize) -> io::Result<Self> {
        let bytes = 4 * len + HUGE_PAGE_BYTES;
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let start =
            unsafe { mmap_anonymous(std::ptr::null_mut(), bytes, READ_WRITE, MapFlags::PRIVATE) }?
                as usize;
        Ok(Self { reserved: start..start + bytes, len, file: None })
    }

    /// A kernel that does not know the advice costs speed, and nothing else.
    fn advise(&self, advice: Advice) {
        // SAFETY: the range is our own, and we give no advice that changes its contents.
        _ = unsafe { madvise(self.as_ptr().cast(), 4 * self.len, advice) };
    }

    pub(crate) fn file(&self) -> Option<&File> {
        self.file.as_ref()
    }

    #[expect(clippy::len_without_is_empty)]
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn as_ptr(&self) -> *mut f32 {
        self.reserved.start.next_multiple_of(HUGE_PAGE_BYTES) as *mut f32
    }

    pub(crate) fn all_mut(&mut self) -> &mut [f32] {
        // SAFETY: `&mut self` excludes every other use.
        unsafe { self.slice_mut(0..self.len) }
    }

    /// # Safety
    /// Nobody may write to this part while the slice lives.
    pub(crate) unsafe fn slice(&self, part: Range<usize>) -> &[f32] {
        assert!(part.start <= part.end && part.end <= self.len);
        // SAFETY: the part lies in the mapping, which is aligned, and any bits are a float.
        unsafe { std::slice::from_raw_parts(self.as_ptr().add(part.start), part.len()) }
    }

    /// # Safety
    /// Nobody else may use this part while the slice lives.
    #[expect(clippy::mut_from_ref)]
    pub(crate) unsafe fn slice_mut(&self, part: Range<usize>) -> &mut [f32] {
        assert!(part.start <= part.end && part.end <= self.len);
        // SAFETY: as in `slice`.
        unsafe { std::slice::from_raw_parts_mut(self.as_ptr().add(part.start), part.len()) }
    }
}

impl Drop for Floats {
    fn drop(&mut self) {
        // SAFETY: the addresses are ours, and no slice of them outlives us.
        _ = unsafe { munmap(self.reserved.start as *mut _, self.reserved.len()) };
    }
}
