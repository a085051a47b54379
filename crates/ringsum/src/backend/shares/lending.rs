//! Lets a replica's first process use the GPU of each other, so that each encodes its own shards.
//!
//! The other process only passes copies and launches on to its device. It maps whatever the first
//! pins, so no values go through the socket. The first process could drive that GPU itself, but a
//! GPU runs one process's kernels at a time, and each of ours would interrupt the backward pass.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use parking_lot::RwLock;
use ringsum_gpu::{Address, Device, Fault, Op, Stream};
use serde::{Deserialize, Serialize};

use super::line::Line;
use super::switchboard::{Switchboard, answer_lines};
use crate::floats::Floats;

/// Each is answered with an [`Answer`].
#[derive(Serialize, Deserialize)]
enum Request {
    Allocate(usize),
    /// The file follows it.
    Pin(Range<usize>),
    Unpin(usize),
    Run(Vec<Op>),
}

/// Zero, unless memory was asked for.
type Answer = Result<Address, Fault>;

/// The first process's side.
#[derive(Clone)]
pub struct Borrowed(Arc<Switchboard>);

impl Borrowed {
    /// The `socket` leads to a process that calls [`lend`].
    pub fn new(socket: OwnedFd) -> Self {
        Self(Arc::new(Switchboard::new(Line::new(socket))))
    }

    fn ask(&self, request: &Request, file: Option<&File>) -> Answer {
        let answer = self.0.ask(|line| {
            line.send(request)?;
            file.map_or(Ok(()), |file| line.send_files(&[file.as_fd()]))?;
            line.receive()
        });
        answer.unwrap_or_else(|| Err(Fault("that process has ended".to_owned())))
    }
}

impl Device for Borrowed {
    fn allocate(&self, len: usize) -> Result<Address, Fault> {
        self.ask(&Request::Allocate(len), None)
    }

    /// Nothing is freed before the worker ends, and then the lender frees all.
    unsafe fn free(&self, _: Address) {}

    unsafe fn pin(&self, host: Range<usize>, file: &File) -> Result<(), Fault> {
        self.ask(&Request::Pin(host), Some(file)).map(drop)
    }

    fn unpin(&self, start: usize) {
        _ = self.ask(&Request::Unpin(start), None);
    }

    fn stream(&self) -> Result<Box<dyn Stream>, Fault> {
        Ok(Box::new(self.clone()))
    }
}

impl Stream for Borrowed {
    unsafe fn run(&mut self, ops: &[Op]) -> Result<(), Fault> {
        self.ask(&Request::Run(ops.to_vec()), None).map(drop)
    }
}

/// Serves until the first process lets go. It holds `owner` until then, and so the shards' memory.
pub fn lend(
    socket: OwnedFd,
    device: Arc<dyn Device>,
    owner: impl Send + Sync + 'static,
) -> io::Result<()> {
    let lender = (Lender { device, held: RwLock::default() }, owner);
    answer_lines(Line::new(socket), move |line| { &lender }.0.answer(line))
}

struct Lender {
    device: Arc<dyn Device>,
    held: RwLock<Held>,
}

#[derive(Default)]
struct Held {
    allocated: Vec<Address>,
    /// With their addresses in the first process. A residual's file stays locked while it is mapped
    /// here, so a restarted worker will not use one to which our device may yet write.
    pinned: Vec<(Range<usize>, Floats)>,
}

impl Lender {
    fn answer(&self, mut line: Line) -> io::Result<()> {
        let mut stream = self.device.stream();
        loop {
            let answer: Answer = match line.receive()? {
                Request::Allocate(len) => {
                    self.device.allocate(len).inspect(|&it| self.held.write().allocated.push(it))
                }
                Request::Pin(theirs) => {
                    let file = line.receive_files()?.pop().ok_or(io::ErrorKind::UnexpectedEof)?;
                    self.pin(theirs, &file.into()).map(|()| 0)
                }
                Request::Unpin(start) => {
                    self.unpin(|theirs| theirs.start == start);
                    Ok(0)
                }
                Request::Run(ops) => match &mut stream {
                    Ok(stream) => self.run(&mut **stream, ops).map(|()| 0),
                    Err(fault) => Err(fault.clone()),
                },
            };
            line.send(&answer)?;
        }
    }

    fn pin(&self, theirs: Range<usize>, file: &File) -> Result<(), Fault> {
        let floats = Floats::of_file(file, theirs.len() / size_of::<f32>())?;
        let start = floats.as_ptr().expose_provenance();
        // SAFETY: it is unpinned before it is dropped.
        unsafe { self.device.pin(start..start + theirs.len(), file) }?;
        self.held.write().pinned.push((theirs, floats));
        Ok(())
    }

    fn unpin(&self, is_unwanted: impl Fn(&Range<usize>) -> bool) {
        for (_, floats) in self.held.write().pinned.extract_if(.., |it| is_unwanted(&it.0)) {
            self.device.unpin(floats.as_ptr().addr());
        }
    }

    fn run(&self, stream: &mut dyn Stream, mut ops: Vec<Op>) -> Result<(), Fault> {
        let held = self.held.read();
        for op in &mut ops {
            if let Op::Upload { host, .. } | Op::Download { host, .. } = op {
                let found = held.pinned.iter().find(|(it, _)| it.contains(&host.start));
                let (theirs, ours) = found.expect("it copies only what it has pinned");
                let start = ours.as_ptr().addr() + (host.start - theirs.start);
                *host = start..start + host.len();
            }
        }
        // SAFETY: the first process vouches for the memory, which we hold even if it dies.
        unsafe { stream.run(&ops) }
    }
}

impl Drop for Lender {
    fn drop(&mut self) {
        self.unpin(|_| true);
        // SAFETY: every thread that could use it has ended.
        self.held.get_mut().allocated.iter().for_each(|&it| unsafe { self.device.free(it) });
    }
}
