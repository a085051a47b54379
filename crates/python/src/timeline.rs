//! A timeline's events as plain tuples.

use std::collections::HashMap;

use ringsum::{Activity, Event};

/// Its name, its chunk, tensor or bytes, its thread, and its start and length in seconds.
pub type RawEvent = (&'static str, Option<usize>, String, f64, f64);

pub fn raw_events(events: Vec<Event>) -> Vec<RawEvent> {
    // Threads of one kind share a name, so they are numbered as they first appear.
    let mut numbers = HashMap::new();
    let raw = events.into_iter().map(|Event { activity, thread, start, length }| {
        let next = numbers.len();
        let thread = match thread.name().and_then(|name| name.strip_prefix("ringsum-")) {
            Some(kind) => format!("{kind} {}", numbers.entry(thread.id()).or_insert(next)),
            None => "caller".to_owned(),
        };
        let (name, subject) = describe(activity);
        (name, subject, thread, start.as_secs_f64(), length.as_secs_f64())
    });
    raw.collect()
}

fn describe(activity: Activity) -> (&'static str, Option<usize>) {
    match activity {
        Activity::Add { tensor } => ("add", Some(tensor)),
        Activity::Finish => ("finish", None),
        Activity::Encode { chunk } => ("encode", Some(chunk)),
        Activity::Decode { chunk } => ("decode", Some(chunk)),
        Activity::Send { chunk, result: false } => ("send message", Some(chunk)),
        Activity::Send { chunk, result: true } => ("send result", Some(chunk)),
        Activity::Write { bytes } => ("write", Some(bytes)),
        Activity::Receive { chunk, result: false } => ("receive message", Some(chunk)),
        Activity::Receive { chunk, result: true } => ("receive result", Some(chunk)),
        Activity::Ready => ("ready", None),
        Activity::Commit => ("commit", None),
    }
}
