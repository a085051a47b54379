//! A Unix socket between two of a replica's processes, which carries messages and open files.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use ringsum_secure::{between_forks, close_on_fork};
use rustix::io::retry_on_intr;
use rustix::net::{
    self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};
use serde::{Deserialize, Serialize};

const MOST_FILES: usize = 8;
const LEN_BYTES: usize = size_of::<u64>();

pub struct Line {
    pub(super) socket: UnixStream,
    buffer: Vec<u8>,
}

impl Line {
    pub fn new(socket: impl Into<OwnedFd>) -> Self {
        let socket = UnixStream::from(socket.into());
        close_on_fork(&socket);
        Self { socket, buffer: Vec::new() }
    }

    pub fn pair() -> io::Result<(Self, Self)> {
        between_forks(|| UnixStream::pair().map(|(one, other)| (Self::new(one), Self::new(other))))
    }

    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.buffer.clear();
        self.buffer.extend([0; LEN_BYTES]);
        postcard::to_io(message, &mut self.buffer).map_err(io::Error::other)?;
        let len = (self.buffer.len() - LEN_BYTES) as u64;
        self.buffer[..LEN_BYTES].copy_from_slice(&len.to_ne_bytes());
        let mut rest = &self.buffer[..];
        while !rest.is_empty() {
            // A script may have SIGPIPE end its process.
            rest = &rest[retry_on_intr(|| net::send(&self.socket, rest, SendFlags::NOSIGNAL))?..];
        }
        Ok(())
    }

    pub fn receive<'a, T: Deserialize<'a>>(&'a mut self) -> io::Result<T> {
        let mut len = [0; LEN_BYTES];
        self.socket.read_exact(&mut len)?;
        self.buffer.resize(u64::from_ne_bytes(len) as usize, 0);
        self.socket.read_exact(&mut self.buffer)?;
        postcard::from_bytes(&self.buffer).map_err(io::Error::other)
    }

    pub fn send_files(&self, files: &[BorrowedFd<'_>]) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(files)));
        let byte = [IoSlice::new(&[0])];
        let send = || net::sendmsg(&self.socket, &byte, &mut control, SendFlags::NOSIGNAL);
        Ok(retry_on_intr(send).map(drop)?)
    }

    pub fn receive_files(&self) -> io::Result<Vec<OwnedFd>> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
        let (mut control, mut byte) = (RecvAncillaryBuffer::new(&mut space), [0]);
        let byte = &mut [IoSliceMut::new(&mut byte)];
        let receive = || net::recvmsg(&self.socket, byte, &mut control, RecvFlags::CMSG_CLOEXEC);
        retry_on_intr(receive)?;
        match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(files)) => Ok(files.collect()),
            _ => Err(ErrorKind::UnexpectedEof.into()),
        }
    }
}
