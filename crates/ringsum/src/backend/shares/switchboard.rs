//! Gives each thread that asks something of another process a line, and a thread there to answer it.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use parking_lot::Mutex;

use super::line::Line;

pub struct Switchboard {
    #[cfg(test)]
    pub answers: std::sync::atomic::AtomicUsize,
    /// Over which the process is given new lines.
    pub(super) trunk: Mutex<Line>,
    pub(super) idle: Mutex<Vec<Line>>,
}

impl Switchboard {
    pub fn new(trunk: Line) -> Self {
        Self {
            #[cfg(test)]
            answers: 0.into(),
            trunk: trunk.into(),
            idle: Mutex::default(),
        }
    }

    /// A new line is opened if all are busy. `None` if the process has ended.
    pub fn ask<T>(&self, talk: impl FnOnce(&mut Line) -> io::Result<T>) -> Option<T> {
        let open = || {
            let (ours, theirs) = Line::pair()?;
            self.trunk.lock().send_files(&[theirs.socket.as_fd()]).map(|()| ours)
        };
        let line = self.idle.lock().pop();
        let mut line = line.or_else(|| open().ok())?;
        // A line closes only once its thread has ended, so nothing more is written for this job.
        let answer = talk(&mut line).ok()?;
        self.idle.lock().push(line);
        #[cfg(test)]
        self.answers.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        Some(answer)
    }
}

/// The other process's side. A thread that fails closes its line.
pub fn answer_lines(
    trunk: Line,
    answer: impl Fn(Line) -> io::Result<()> + Send + Sync + 'static,
) -> io::Result<()> {
    let answer = Arc::new(answer);
    spawn(move || {
        loop {
            for socket in trunk.receive_files()? {
                let (line, answer) = (Line::new(socket), answer.clone());
                spawn(move || answer(line))?;
            }
        }
    })
}

fn spawn(work: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name("ringsum-share".into()).spawn(work).map(drop)
}
