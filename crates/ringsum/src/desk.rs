//! Where a command's orders wait for the worker's caller, and its answers for the command.
//!
//! The command keeps asking until it has an answer, so an order needs no memory that outlives a
//! worker. One that nobody asks after any more has been taken back.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::timeout;

/// A call waits so long for the answer, which is less than its caller does.
const HELD_FOR: Duration = Duration::from_secs(1);
/// A command that is still there asks again within this, even on a busy machine.
const ASKED_AGAIN_WITHIN: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(5);
const ANSWERS_KEPT: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    /// Drawn by the command, which gives the same order to several workers.
    pub id: u64,
    pub what: String,
}

/// What was done, or why it was not, in words for whoever gave the order.
pub type Answer = Result<String, String>;

#[derive(Default)]
pub struct Desk {
    /// Those whose answer has not been sent, with when each was last asked after.
    open: Mutex<BTreeMap<u64, (String, Instant)>>,
    answers: Mutex<VecDeque<(u64, Answer)>>,
    answered: Notify,
    /// What only the caller knows, for the status.
    pub figures: Mutex<BTreeMap<String, f64>>,
}

impl Desk {
    /// The orders that have no answer yet.
    pub fn waiting(&self) -> Vec<Order> {
        let mut open = self.open.lock();
        open.retain(|_, (_, asked)| asked.elapsed() < ASKED_AGAIN_WITHIN);
        let unanswered = open.iter().filter(|(id, _)| self.answer_to(**id).is_none());
        unanswered.map(|(&id, (what, _))| Order { id, what: what.clone() }).collect()
    }

    /// The order may have come to another worker. Its command may yet ask here.
    pub fn answer(&self, id: u64, answer: Answer) {
        let mut answers = self.answers.lock();
        answers.truncate(ANSWERS_KEPT);
        answers.push_front((id, answer));
        self.answered.notify_waiters();
    }

    /// For a worker that is about to end: waits a moment for its answers to be fetched.
    pub fn hand_over(&self) {
        let is_due = |(id, (_, asked)): (&u64, &(String, Instant))| {
            asked.elapsed() < ASKED_AGAIN_WITHIN && self.answer_to(*id).is_some()
        };
        let began = Instant::now();
        while self.open.lock().iter().any(is_due) && began.elapsed() < ASKED_AGAIN_WITHIN {
            std::thread::sleep(LOOK_EVERY);
        }
    }

    pub(crate) async fn ask(&self, Order { id, what }: Order) -> Option<Answer> {
        self.open.lock().insert(id, (what, Instant::now()));
        let answered = self.answered.notified();
        if self.answer_to(id).is_none() {
            _ = timeout(HELD_FOR, answered).await;
        }
        self.answer_to(id)
    }

    pub(crate) fn note_sent(&self, id: u64) {
        self.open.lock().remove(&id);
    }

    fn answer_to(&self, id: u64) -> Option<Answer> {
        self.answers.lock().iter().find(|(its, _)| *its == id).map(|(_, answer)| answer.clone())
    }
}
