//! A Unix socket between two of a replica's processes, which carries messages and open files.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use ringsum_secure::{between_forks, close_on_fork};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::{
    self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};
use serde::{Deserialize, Serialize};

/// A job takes about a millisecond, so a process that has not answered by now has been stopped.
const STALL: Duration = Duration::from_millis(500);
const MOST_FILES: usize = 8;
const LEN_BYTES: usize = size_of::<u64>();

/// Called during a stall, with a function that waits for its end. It need not call that.
pub type OnStall = Arc<dyn Fn(&dyn Fn()) + Send + Sync>;

pub struct Line {
    pub(super) socket: UnixStream,
    buffer: Vec<u8>,
    on_stall: Option<OnStall>,
}

impl Line {
    pub fn new(socket: OwnedFd, on_stall: Option<OnStall>) -> io::Result<Self> {
        let (socket, timeout) = (UnixStream::from(socket), on_stall.as_ref().map(|_| STALL));
        close_on_fork(&socket);
        socket.set_read_timeout(timeout)?;
        socket.set_write_timeout(timeout)?;
        Ok(Self { socket, buffer: Vec::new(), on_stall })
    }

    /// With its other end.
    pub fn pair(on_stall: Option<OnStall>) -> io::Result<(Self, UnixStream)> {
        between_forks(|| {
            let (ours, theirs) = UnixStream::pair()?;
            close_on_fork(&theirs);
            Ok((Self::new(ours.into(), on_stall)?, theirs))
        })
    }

    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.buffer.clear();
        self.buffer.extend([0; LEN_BYTES]);
        postcard::to_io(message, &mut self.buffer).map_err(io::Error::other)?;
        let len = (self.buffer.len() - LEN_BYTES) as u64;
        self.buffer[..LEN_BYTES].copy_from_slice(&len.to_ne_bytes());
        let mut rest = &self.buffer[..];
        while !rest.is_empty() {
            let send = || net::send(&self.socket, rest, SendFlags::NOSIGNAL);
            rest = &rest[self.persist(PollFlags::OUT, send)?..];
        }
        Ok(())
    }

    pub fn receive<'a, T: Deserialize<'a>>(&'a mut self) -> io::Result<T> {
        let (mut len, mut buffer) = ([0; LEN_BYTES], std::mem::take(&mut self.buffer));
        self.fill(&mut len)?;
        buffer.resize(u64::from_ne_bytes(len) as usize, 0);
        self.fill(&mut buffer)?;
        self.buffer = buffer;
        postcard::from_bytes(&self.buffer).map_err(io::Error::other)
    }

    pub fn send_files(&self, files: &[BorrowedFd<'_>]) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(files)));
        let byte = [IoSlice::new(&[0])];
        let send = || net::sendmsg(&self.socket, &byte, &mut control, SendFlags::NOSIGNAL);
        self.persist(PollFlags::OUT, send).map(drop)
    }

    pub fn receive_files(&self) -> io::Result<Vec<OwnedFd>> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
        let (mut control, mut byte) = (RecvAncillaryBuffer::new(&mut space), [0]);
        self.persist(PollFlags::IN, || {
            let byte = &mut [IoSliceMut::new(&mut byte)];
            Ok(net::recvmsg(&self.socket, byte, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes)
        })?;
        match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(files)) => Ok(files.collect()),
            _ => Err(io::Error::other("this process can open no more files")),
        }
    }

    fn fill(&self, mut rest: &mut [u8]) -> io::Result<()> {
        while !rest.is_empty() {
            let read =
                self.persist(PollFlags::IN, || rustix::io::read(&self.socket, &mut *rest))?;
            rest = &mut rest[read..];
        }
        Ok(())
    }

    /// Until it has moved some bytes.
    fn persist(
        &self,
        awaited: PollFlags,
        mut transfer: impl FnMut() -> rustix::io::Result<usize>,
    ) -> io::Result<usize> {
        let wait = || {
            while poll(&mut [PollFd::new(&self.socket, awaited)], None) == Err(Errno::INTR) {}
        };
        loop {
            match (transfer(), &self.on_stall) {
                (Ok(0), _) => return Err(ErrorKind::UnexpectedEof.into()),
                (Err(Errno::INTR), _) => {}
                (Err(Errno::AGAIN), Some(on_stall)) => on_stall(&wait),
                (done, _) => return Ok(done?),
            }
        }
    }
}
