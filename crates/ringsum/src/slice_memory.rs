//! Memory for the slices that a member keeps for joiners.
//!
//! Fresh pages cost more than the copy into them. So they are made ready while the trainer computes,
//! and in pieces, since the kernel holds up the trainer's own allocations while it fills one.

use std::io;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::floats::Floats;
use crate::memory::free_bytes;

pub const PIECE_BYTES: usize = 16 << 20;
/// Less than this comes from the heap.
const SMALL_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct SliceMemory(Mutex<Reserve>);

#[derive(Default)]
struct Reserve {
    ready: Vec<Floats>,
    /// How many more pieces to make ready.
    wanted: usize,
}

/// A large piece comes from `mmap`, and so goes back to the system as soon as it is let go.
pub enum Piece {
    Small(Vec<u8>),
    Large(Floats),
}

impl SliceMemory {
    /// [`SliceMemory::fill`] is then to make this much ready.
    pub fn expect(&self, bytes: u64) {
        self.0.lock().wanted = bytes as usize / PIECE_BYTES;
    }

    pub fn fill(&self) {
        let wanted = self.0.lock().wanted;
        if self.check_room((wanted * PIECE_BYTES) as u64).is_err() {
            return;
        }
        while self.0.lock().wanted > 0
            && let Ok(piece) = Floats::zeroed(PIECE_BYTES / 4)
        {
            let reserve = &mut *self.0.lock();
            if let Some(wanted) = reserve.wanted.checked_sub(1) {
                reserve.wanted = wanted;
                reserve.ready.push(piece);
            }
        }
    }

    pub fn clear(&self) {
        *self.0.lock() = Reserve::default();
    }

    /// Half of what is free is left for whatever the trainer is about to allocate.
    pub fn check_room(&self, bytes: u64) -> io::Result<()> {
        let needed = bytes.saturating_sub((self.0.lock().ready.len() * PIECE_BYTES) as u64);
        match (needed > SMALL_BYTES as u64).then(free_bytes).flatten() {
            Some(free) if needed > free / 2 => {
                let [needed, free] = [needed, free].map(|bytes| bytes / 1_000_000);
                let why = format!("it needs {needed} MB, over half of the {free} MB free");
                Err(io::Error::new(io::ErrorKind::OutOfMemory, why))
            }
            _ => Ok(()),
        }
    }

    /// At least `bytes`, which must not exceed [`PIECE_BYTES`].
    pub fn take(&self, bytes: usize) -> io::Result<Piece> {
        if bytes <= SMALL_BYTES {
            let mut small = Vec::new();
            small.try_reserve_exact(bytes)?;
            small.resize(bytes, 0);
            return Ok(Piece::Small(small));
        }
        let mut reserve = self.0.lock();
        let ready = reserve.ready.pop();
        reserve.wanted = reserve.wanted.saturating_sub(usize::from(ready.is_none()));
        drop(reserve);
        ready.map_or_else(|| Floats::zeroed(PIECE_BYTES / 4), Ok).map(Piece::Large)
    }
}

impl Piece {
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Small(bytes) => bytes,
            Self::Large(floats) => bytemuck::cast_slice_mut(floats.all_mut()),
        }
    }

    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        match self {
            Self::Small(bytes) => bytes,
            Self::Large(floats) => {
                // SAFETY: the floats are ours alone, and only `bytes_mut` writes to them.
                bytemuck::cast_slice(unsafe { floats.slice(0..PIECE_BYTES / 4) })
            }
        }
    }
}
