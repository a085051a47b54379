//! The GPUs on which a caller's tensors may lie: its own, and those of its replica's other processes.
//!
//! They change who does a job's arithmetic, and nothing else. Each job sleeps until its device has
//! written the staged residual to the host's files, so sealing and settling are as ever.

use std::fs::File;
use std::sync::Arc;

use ringsum_codec::offload::ResidentSource;
use ringsum_codec::{BadValue, Codec, Encode, Encoded, Source};
use ringsum_engine::Few;
use ringsum_gpu::{Device, Fault, Gpu, Options};

use super::{Gradient, Readable};
use crate::floats::Floats;

/// A lane holds the job of a usual chunk, and is never much larger than the model needs.
const LANE_BYTES: std::ops::RangeInclusive<usize> = 1 << 20..=12 << 20;

pub struct Gpus(pub Vec<Arc<Gpu>>);

impl Gpus {
    pub fn new(
        devices: Vec<Arc<dyn Device>>,
        (tables, values): (ringsum_codec::offload::Tables, usize),
        lanes: usize,
        caches_residual: bool,
    ) -> Result<Self, Fault> {
        let lane_bytes = (values / 8).clamp(*LANE_BYTES.start(), *LANE_BYTES.end());
        let options =
            Options { lanes, lane_bytes: lane_bytes.next_multiple_of(1 << 16), caches_residual };
        let gpus =
            devices.into_iter().map(|device| Gpu::new(device, tables, options).map(Arc::new));
        gpus.collect::<Result<_, _>>().map(Self)
    }

    pub fn failure(&self) -> Option<String> {
        let (rank, fault) =
            self.0.iter().enumerate().find_map(|(at, it)| Some((at, it.fault()?)))?;
        let whose = if self.0.len() > 1 { format!("process {rank}'s") } else { "its".to_owned() };
        Some(format!("the codec has failed on {whose} GPU: {fault}"))
    }

    /// A file on a disk is left unpinned, since its file system would not see the device's writes.
    pub(super) fn pin<'a>(&self, regions: impl Iterator<Item = (&'a Floats, &'a File)>) {
        for (floats, file) in regions {
            floats.pinned.get_or_init(|| {
                let is_memory =
                    rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type == libc::TMPFS_MAGIC);
                let memory =
                    std::ptr::slice_from_raw_parts_mut(floats.as_ptr().cast(), 4 * floats.len());
                // SAFETY: floats are unpinned before they are unmapped.
                let pin = |gpu: &Arc<Gpu>| unsafe { gpu.pin(memory, file) }.ok();
                self.0.iter().filter(|_| is_memory).filter_map(pin).collect()
            });
        }
    }
}

impl Readable for ringsum_gpu::Gradient {
    fn source(&self) -> Source<'_> {
        self.on_host()
    }

    fn on_gpu(&self) -> Option<&ringsum_gpu::Gradient> {
        Some(self)
    }
}

/// As [`Codec::encode_resident`], with those of the `gradients` that are on a GPU.
pub(super) fn encode(
    codec: &Codec,
    job: Encode<'_>,
    gradients: &[Option<Gradient>],
    checksum: Option<u64>,
) -> Result<Encoded, BadValue> {
    let on_gpu = gradients.iter().map(|gradient| gradient.as_ref()?.on_gpu());
    let sources = Few::from_iter(on_gpu.map(|it| Some(it?.source(checksum.is_some()))));
    let residents = sources.iter().map(|it| Some(it.as_ref()? as &dyn ResidentSource));
    codec.encode_resident(job, &Few::from_iter(residents), checksum)
}
