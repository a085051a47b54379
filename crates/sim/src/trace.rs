//! The readable account of a run.

use std::fmt;

use ringsum_protocol::{Account, Record};

/// How much of a run to print, as it happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Trace {
    Off,
    /// Faults, records, and each worker's milestones.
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

/// A record on one line. A worker is `name/incarnation@last turn counted+gifts`.
pub struct Brief<'a>(pub &'a Record);

impl fmt::Display for Brief<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Record { ring, start, members, absent, write_offs, .. } = self.0;
        write!(f, "ring {}.{:x} from turn {}:", ring.number, ring.nonce, start.turn)?;
        let seated = members.iter().map(|seat| (&seat.worker, seat.account, None));
        let absent = absent.iter().map(|a| (&a.worker, a.account, Some(a.reason)));
        for (worker, Account { counted, gifts }, reason) in seated.chain(absent) {
            write!(f, " {}/{}", worker.name, worker.incarnation.0)?;
            counted.map_or(Ok(()), |attempt| write!(f, "@{}", attempt.turn))?;
            if gifts > 0 {
                write!(f, "+{gifts:x}")?;
            }
            reason.map_or(Ok(()), |reason| write!(f, "({reason:?})"))?;
        }
        let mut lost = write_offs.iter().filter(|lost| lost.ring == ring.number);
        lost.try_for_each(|lost| write!(f, ", {} written off", lost.worker))
    }
}
