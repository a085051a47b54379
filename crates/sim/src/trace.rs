//! The readable trace of a run.

use std::fmt;

use ringsum_protocol::{ResidualVersion, View};

/// How much of a run to print, as it happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Trace {
    Off,
    /// Faults, views, and each worker's milestones.
    Story,
    /// Every input of every worker, too.
    Everything,
}

macro_rules! note {
    ($env:expr, $($text:tt)*) => {
        if $env.trace > $crate::trace::Trace::Off {
            println!("{:10.6} {}", $env.now().as_secs_f64(), format_args!($($text)*));
        }
    };
}
pub(crate) use note;

/// A view on one line. A worker is `name/incarnation@last round counted`.
pub struct Brief<'a>(pub &'a View);

impl fmt::Display for Brief<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let View { ring, start, members, absent, write_offs, .. } = self.0;
        write!(f, "ring {}.{:x} from round {}:", ring.number, ring.nonce, start.round)?;
        let admitted = members.iter().map(|member| (&member.worker, member.version, None));
        let absent = absent.iter().map(|a| (&a.worker, a.version, Some(a.reason)));
        for (worker, ResidualVersion { counted, .. }, reason) in admitted.chain(absent) {
            write!(f, " {}/{}", worker.name, worker.incarnation.0)?;
            counted.map_or(Ok(()), |attempt| write!(f, "@{}", attempt.round))?;
            reason.map_or(Ok(()), |reason| write!(f, "({reason:?})"))?;
        }
        let mut lost = write_offs.iter().filter(|lost| lost.ring == ring.number);
        lost.try_for_each(|lost| write!(f, ", {} written off", lost.worker))
    }
}
