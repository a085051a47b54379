//! A model-sized buffer that several threads write at once, each in its own part.

use std::fs::File;
use std::io;
use std::ops::Range;

use memmap2::{Advice, MmapOptions, MmapRaw};

pub struct Floats {
    map: MmapRaw,
    len: usize,
}

impl Floats {
    pub(crate) fn zeroed(len: usize) -> io::Result<Self> {
        let map = MmapOptions::new().len(4 * len.max(1)).map_anon()?;
        _ = map.advise(Advice::HugePage);
        Ok(Self::new(map.into(), len))
    }

    /// The file must be long enough, and nobody else may write to it.
    pub(crate) fn in_file(file: &File, len: usize) -> io::Result<Self> {
        let map = MmapOptions::new().len(4 * len).map_raw(file)?;
        _ = map.advise(Advice::HugePage);
        Ok(Self::new(map, len))
    }

    fn new(map: MmapRaw, len: usize) -> Self {
        // Takes the page faults now, and not in the first steps. An old kernel just takes them then.
        _ = map.advise(Advice::PopulateWrite);
        Self { map, len }
    }

    pub fn as_ptr(&self) -> *mut f32 {
        self.map.as_mut_ptr().cast()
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
