//! Where decoded sums go.
//!
//! By default that is one float32 buffer, which the caller reads after the commit. A caller that
//! wants averages *diverts* tensors to memory of its own, or through an [`UploadQueue`] to a device. Each
//! chunk is then divided, rounded to the caller's type and in place as soon as it is decoded, so
//! that the commit leaves nothing to do. The caller must not show them to anyone before the commit.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use ringsum_codec::{Codec, Dtype, Layout, Place, Sink};
use ringsum_engine::Few;

use super::upload_queue::{Full, Piece, Room, UploadQueue};
use crate::floats::Floats;

/// Memory that the caller has lent us.
///
/// # Safety
/// The bytes must stay where they are for as long as this lives, and nobody else may rely on their
/// contents while they are lent.
pub unsafe trait Writable: Send + Sync {
    fn bytes(&self) -> *mut [u8];
}

/// Of one tensor's sums.
#[derive(Clone)]
pub enum Destination {
    /// The float32 buffer. They are not scaled, and an absent tensor's are not written.
    Sums,
    /// The tensor is diverted, and the caller has yet to say where to.
    Nowhere,
    /// The caller does not want them.
    Ignored,
    Memory(Dtype, Arc<dyn Writable>),
    UploadQueue(Dtype),
}

pub struct Outputs {
    pub sums: Arc<Floats>,
    /// The block of the tensor by which diverted sums are divided. It must be decoded first.
    divisor: Option<usize>,
    destinations: Vec<Mutex<Destination>>,
    /// The multiplier of diverted sums, and the upload queue, if the caller has one.
    open: Mutex<(f64, Option<Arc<UploadQueue>>)>,
    /// All that has been decoded since [`Outputs::begin`] is in the current destinations.
    is_intact: AtomicBool,
}

impl Outputs {
    pub fn new(layout: &Layout, divisor: Option<usize>) -> io::Result<Self> {
        // A caller with a divisor will divert nearly everything, and untouched pages cost nothing.
        let allocate = if divisor.is_some() { Floats::untouched } else { Floats::zeroed };
        Ok(Self::with_sums(layout, divisor, allocate(layout.buffer_len())?))
    }

    pub(super) fn with_sums(layout: &Layout, divisor: Option<usize>, sums: Floats) -> Self {
        Self {
            sums: Arc::new(sums),
            divisor: divisor.map(|tensor| layout.tensor_blocks(tensor).start),
            destinations: layout.tensors().iter().map(|_| Mutex::new(Destination::Sums)).collect(),
            open: Mutex::new((1.0, None)),
            is_intact: AtomicBool::new(false),
        }
    }

    pub fn divisor_block(&self) -> Option<usize> {
        self.divisor
    }

    /// From now on, diverted sums are multiplied by `multiplier` over the divisor.
    pub fn open(&self, multiplier: f64, uploads: Option<Arc<UploadQueue>>) {
        self.close();
        *self.open.lock() = (multiplier, uploads);
    }

    /// Say where a tensor goes before handing it in, and at most once until [`Outputs::close`].
    pub fn divert(&self, tensor: usize, destination: Destination) {
        *self.destinations[tensor].lock() = destination;
    }

    /// Gives the caller's memory back. Returns whether it holds all of the latest outcome's sums.
    pub fn close(&self) -> bool {
        for destination in &self.destinations {
            let mut destination = destination.lock();
            if !matches!(*destination, Destination::Sums) {
                *destination = Destination::Nowhere;
            }
        }
        self.open.lock().1.take().inspect(|uploads| uploads.close());
        self.is_intact.swap(false, SeqCst)
    }

    /// Every block is about to be decoded, and no job of an earlier attempt is left.
    pub fn begin(&self) {
        self.is_intact.store(true, SeqCst);
    }

    pub(super) fn is_full(&self) -> bool {
        self.uploads().is_some_and(|uploads| uploads.is_full())
    }

    /// Room in the upload queue, if there is one, to decode these blocks.
    pub(super) fn try_reserve(&self, values: Range<usize>) -> Result<Option<Room>, Full> {
        self.uploads().map_or(Ok(None), |uploads| uploads.try_reserve(bytes_of(values)))
    }

    pub(super) fn reserve(&self, values: Range<usize>) -> Option<Room> {
        self.uploads()?.reserve(bytes_of(values))
    }

    fn uploads(&self) -> Option<Arc<UploadQueue>> {
        self.open.lock().1.clone()
    }

    /// Where the sums of some tensors go, and what those that are diverted are multiplied by.
    ///
    /// The destinations keep the caller's memory alive, even if it closes the outputs meanwhile.
    pub(super) fn of(&self, codec: &Codec, tensors: Range<usize>) -> (Few<Destination>, f32) {
        let destinations = self.destinations[tensors].iter().map(|to| to.lock().clone()).collect();
        let divisor = Some(codec.divisor()).filter(|&divisor| divisor != 0.0).unwrap_or(1.0);
        (destinations, (self.open.lock().0 / f64::from(divisor)) as f32)
    }

    /// # Safety
    /// No other thread may be decoding these blocks.
    pub(super) unsafe fn decode(
        &self,
        codec: &Codec,
        step: u64,
        blocks: Range<usize>,
        result: &[u8],
        mut room: Option<Room>,
    ) {
        let layout = codec.layout();
        let (tensors, first) =
            (layout.tensors_in(blocks.clone()), layout.values(blocks.clone()).start);
        let (destinations, factor) = self.of(codec, tensors.clone());

        let findings = codec.decode(step, blocks, result, |place| {
            let to = (&destinations[place.tensor - tensors.start], factor);
            // SAFETY: the place belongs to our blocks, and `destinations` and `room` outlive the call.
            unsafe { self.sink(layout, place, to, (&mut room, first)) }
        });
        codec.absorb(&findings);
    }

    /// `room` is for a chunk whose `first` value lies there in the whole sum.
    ///
    /// # Safety
    /// Nobody else may have this place's, and it must not outlive the destination or the room.
    unsafe fn sink(
        &self,
        layout: &Layout,
        Place { tensor, values, is_absent }: Place,
        (destination, factor): (&Destination, f32),
        (room, first): (&mut Option<Room>, usize),
    ) -> Sink<'_> {
        let start = layout.tensor_values(tensor).start + values.start;
        let (dtype, memory, offset) = match (destination, room) {
            (Destination::Sums | Destination::Nowhere, _) if is_absent => return Sink::discard(),
            (Destination::Sums, _) => {
                // SAFETY: the caller's promise.
                return unsafe { self.sums.slice_mut(start..start + values.len()) }.into();
            }
            (Destination::Memory(dtype, memory), _) => {
                (*dtype, memory.bytes(), values.start * dtype.size())
            }
            (Destination::UploadQueue(dtype), Some(room)) => {
                let offset = room.bytes.start + (start - first) * size_of::<f32>();
                let bytes = offset..offset + values.len() * dtype.size();
                room.pieces.push(Piece { tensor, values: values.clone(), bytes });
                (*dtype, room.uploads.memory.bytes(), offset)
            }
            (Destination::Ignored, _) => return Sink::discard(),
            (Destination::Nowhere, _) | (Destination::UploadQueue(_), None) => {
                self.is_intact.store(false, SeqCst);
                return Sink::discard();
            }
        };
        let len = values.len() * dtype.size();
        assert!(offset + len <= memory.len());
        // SAFETY: the bytes lie in lent memory, and belong to this place or to our room.
        let bytes = unsafe { std::slice::from_raw_parts_mut(memory.cast::<u8>().add(offset), len) };
        Sink { dtype, bytes, factor }
    }
}

fn bytes_of(values: Range<usize>) -> Range<usize> {
    values.start * size_of::<f32>()..values.end * size_of::<f32>()
}
