//! Cuts a worker's rounds into phases, by the marks of its timeline.

use ringsum_protocol::Told;

use crate::timeline::{Activity, Span};

const TRACK: &str = "step";

#[derive(Default)]
pub struct Phases {
    pub spans: Vec<Span>,
    /// Whole ones.
    pub rounds: usize,
    /// By the caller, of the round under way.
    pub told: Told,
    /// `None` before the first commit.
    began: Option<f64>,
    first_add: Option<f64>,
    finish: Option<f64>,
    ready: Option<f64>,
}

impl Phases {
    pub fn follow(&mut self, activity: Activity, at: f64) {
        match activity {
            Activity::Add { .. } => _ = self.first_add.get_or_insert(at),
            Activity::Finish => self.finish = Some(at),
            Activity::Ready => self.ready = Some(at),
            Activity::Commit => self.commit(at),
            _ => {}
        }
    }

    fn commit(&mut self, at: f64) {
        let told = std::mem::take(&mut self.told);
        let (first_add, finish, ready) =
            (self.first_add.take(), self.finish.take(), self.ready.take());
        let Some(mut start) = self.began.replace(at) else { return };
        let updated = start + f64::from(told.update_s);
        let ends = match finish {
            Some(finish) => vec![
                ("update", updated),
                ("data", updated + f64::from(told.data_s)),
                ("compute", first_add.unwrap_or(finish)),
                ("hand in", finish),
                ("wait for the sums", ready.unwrap_or(at)),
                ("wait for the commit", at),
            ],
            None => vec![("skipped", at)],
        };
        for (name, end) in ends {
            let end = end.min(at);
            if end > start {
                self.spans.push((name.to_owned(), None, TRACK.to_owned(), start, end - start));
                start = end;
            }
        }
        self.rounds += 1;
    }
}
