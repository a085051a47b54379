//! The threads with which a process other than the first does its share of the jobs.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use parking_lot::RwLock;
use ringsum_codec::{Codec, Encode, Encoded, Findings, Message, Place, Sink, Source};
use serde_bytes::Bytes;

use super::line::Line;
use super::request::{Attempt, DecodeJob, EncodeJob, EncodeReply, Request, Span};
use super::switchboard::answer_lines;
use crate::backend::result::begin;
use crate::floats::Floats;

/// Returns [`Shares::memory`](super::Shares::memory), and serves until the first process lets go.
pub fn serve(socket: OwnedFd, values: usize) -> io::Result<Arc<Floats>> {
    let trunk = Line::new(socket);
    let file = trunk.receive_files()?.pop().ok_or(io::ErrorKind::UnexpectedEof)?;
    let region = Region::map(file.into(), values)?;
    let memory = region.floats.clone();
    let server = RwLock::new(Server { codec: None, regions: vec![region] });
    answer_lines(trunk, move |line| answer(line, &server))?;
    Ok(memory)
}

fn answer(mut line: Line, server: &RwLock<Server>) -> io::Result<()> {
    let mut message = Vec::new();
    loop {
        match line.receive()? {
            Request::Begin(attempt) => {
                let region_lens = server.write().begin(attempt)?;
                server.write().map(line.receive_files()?, region_lens)?;
                line.send(&())?;
            }
            Request::Encode(job) => {
                let done = server.read().encode(job, &mut message);
                line.send(&done.map(|encoded| {
                    let message = Bytes::new(if encoded.sparse.is_some() { &[] } else { &message });
                    EncodeReply { encoded, message }
                }))?;
            }
            Request::Decode(job) => {
                let findings = server.read().decode(job);
                line.send(&findings)?;
            }
        }
    }
}

#[derive(Clone)]
struct Region {
    /// The file's device and inode, which no other can have while it is mapped.
    id: (u64, u64),
    floats: Arc<Floats>,
}

impl Region {
    fn map(file: File, len: usize) -> io::Result<Self> {
        Ok(Self { id: Self::id(&file)?, floats: Floats::of_file(&file, len)?.into() })
    }

    fn id(file: &File) -> io::Result<(u64, u64)> {
        file.metadata().map(|found| (found.dev(), found.ino()))
    }
}

struct Server {
    codec: Option<Codec>,
    regions: Vec<Region>,
}

impl Server {
    fn begin(&mut self, attempt: Attempt) -> io::Result<Vec<usize>> {
        let Attempt { tensors, settings, divisor, .. } = attempt;
        let new = || Codec::new(tensors, settings, 0).with_divisor(divisor);
        let codec = self.codec.get_or_insert_with(new);
        codec.load_state(attempt.state).map_err(io::Error::other)?;
        begin(codec, attempt.delivers_all);
        codec.fates_mut().copy_from_slice(&attempt.fates);
        Ok(attempt.region_lens)
    }

    /// A residual's file stays locked while it is mapped here, so that a restarted worker will not
    /// use one to which this process may yet write.
    fn map(&mut self, files: Vec<OwnedFd>, lens: Vec<usize>) -> io::Result<()> {
        if files.len() != lens.len() {
            return Err(io::Error::other("this process can open no more files"));
        }
        let region = |(file, len): (File, usize)| {
            let id = Region::id(&file)?;
            let known = self.regions.iter().find(|it| it.id == id && it.floats.len() == len);
            known.cloned().map_or_else(|| Region::map(file, len), Ok)
        };
        let files = files.into_iter().map(File::from);
        self.regions = files.zip(lens).map(region).collect::<io::Result<_>>()?;
        Ok(())
    }

    fn codec(&self) -> &Codec {
        self.codec.as_ref().expect("an attempt begins before its jobs")
    }

    /// `None` if the residual is damaged or a value is bad. The first process deals with those.
    fn encode(&self, job: EncodeJob, message: &mut Vec<u8>) -> Option<Encoded> {
        let codec = self.codec();
        // SAFETY: the first process has lent us what its own job would have read.
        let read = |span: &Span| unsafe { &*self.bytes(span) };
        // SAFETY: and what it would have written. It waits for our answer meanwhile.
        let write = |span: &Span| unsafe { &mut *self.bytes(span) };

        let gradients = job.gradients.iter().map(|gradient| {
            gradient.as_ref().map(|&(ref span, dtype, factor)| Source {
                dtype,
                bytes: read(span),
                factor,
            })
        });
        let children = job.children.iter().map(|&(sender, extra_bits, bytes)| Message {
            sender,
            extra_bits,
            bytes,
        });
        message.resize(codec.layout().partial_sum_len(job.blocks.clone(), job.extra_bits), 0);
        let encode = Encode {
            step: job.step,
            blocks: job.blocks.clone(),
            gradients: &Vec::from_iter(gradients),
            children: &Vec::from_iter(children),
            residual: bytemuck::cast_slice(read(&job.residual)),
            recent: read(&job.recent),
            checksum: Some(job.checksum),
            staged: bytemuck::cast_slice_mut(write(&job.staged)),
            staged_recent: write(&job.staged_recent),
            sender: job.sender,
            extra_bits: job.extra_bits,
            message,
        };
        codec.encode(encode).ok()
    }

    fn decode(&self, job: DecodeJob) -> Findings {
        let first = self.codec().layout().tensors_in(job.blocks.clone()).start;
        let sink = |Place { tensor, values, .. }| {
            let Some((Span { region, bytes }, dtype)) = &job.places[tensor - first] else {
                return Sink::discard();
            };
            let at = |value: usize| bytes.start + value * dtype.size();
            let part = Span { region: *region, bytes: at(values.start)..at(values.end) };
            assert!(part.bytes.end <= bytes.end);
            // SAFETY: these values belong to the job's blocks, which nobody else is decoding.
            let bytes = unsafe { &mut *self.bytes(&part) };
            Sink { dtype: *dtype, bytes, factor: job.factor }
        };
        self.codec().decode(job.step, job.blocks.clone(), job.result, sink)
    }

    fn bytes(&self, Span { region, bytes }: &Span) -> *mut [u8] {
        let floats = &self.regions[*region].floats;
        assert!(bytes.start <= bytes.end && bytes.end <= size_of::<f32>() * floats.len());
        let start = floats.as_ptr().cast::<u8>().wrapping_add(bytes.start);
        std::ptr::slice_from_raw_parts_mut(start, bytes.len())
    }
}
