//! Scripted scenarios: faults in a fixed order, each timed by what the workers have just done.
//!
//! A script takes the place of a schedule's random faults. The seed still draws the latencies and
//! the plan, and the job must heal afterwards as from any other faults. `heartbeat_timeout` is
//! 500 ms, and `step_timeout` 3 s. With `skipping`, the last worker is always late. With `refusing`,
//! a dial across a cut is refused. With `widening`,
//! members of different epochs cannot read one another's frames. With `one-machine`, all share one.
//! With `patient`, `heartbeat_timeout` is 3 s. With `auto`, that is the `straggler_wait`.
//! With `lockstep`, the patience is 3 s. With `slow-store`, a call to the store may take 3 s to fail.
//! With `sliced`, the model is always large enough to be copied in slices.
//!
//! ```text
//! ring 5 min 3                 the first line; it may end in any of those words, and in `no-model`
//! ring 5                       the same, with a quorum that follows the ring
//!
//! kill W                       it stays dead until `start W`, or the script's end
//! double W                     a launcher starts its name again, on the next free host
//! crash W                      it dies between two of its next few effects
//! copy-files W                 its next process begins with a copy of its files as they are now
//! pause W for 2s               the whole process, which then crawls no more
//! crawl W for 200ms            it waits up to so long for a core each time, until the script's end
//! hang W for 2s                its trainer
//! stall W                      its next job on a chunk never ends
//! stall-callback W             its next call to save or load its model never returns
//! leave W                      it waits for its heirs for as long as that takes
//! signal W                     the same, and it does not first finish catching up
//! flush W                      it asks for one, so a leave that follows has nothing to hand over
//! owe W                        it asks for an owed round
//! close W                      its script ends with the next step that it is given
//! interrupt W                  its trainer takes its gradient back
//! repeat W                     its next call that loads a model is then interrupted, and made again
//! discard W                    its script asks for another copy, and computes without waiting for it
//! rush W                       before its next load it sends a whole gradient, and then gives that up
//! diverge W                    its next vote is for other bits
//! poison W                     its gradients are not finite, until it is evicted
//! corrupt W                    all the history that it sends from now on fails its digest
//! slow W for 20s               its link
//! damage W                     each chunk that it is sent breaks its link, until the script's end
//! flip W                       a bit of its residual; after `swell W` that overflows the sum
//! suspect W                    all others find that their link to it has broken
//! write-off W                  it proposes to write off an absent worker
//! hire 3                       so many newcomers start, under the next names; `all` is without them
//! gone W                       the operator says that these are dead, unless the store refuses that
//! rollback                     every script loads a checkpoint, two rounds from now
//! cut W from W [for 2s]        `mute W to W` cuts one way only, and `heal` ends all cuts
//! wipe store                   `restore store` brings back what it held before
//! fill store for 5s            it takes no writes
//! wait 500ms
//!
//! await W STATE                a mark: a run that does not reach it skips the rest
//! within 3s W STATE            a promise that it will be so
//! for 3s W STATE               a promise that it stays so
//! meter                        starts to count what each worker spends
//! budget 9 messages 2 kB 5 wake-ups     a promise that none has spent more since, steps apart
//! ```
//!
//! `W` is a list such as `w0 w2`, `w3-w9`, `all` or `store`, and `STATE` is one of [`State`].

use std::collections::BTreeSet;
use std::str::FromStr;
use std::time::Duration;

use ringsum_protocol::{Kind, Quorum};

use crate::harm::Stuck;
use crate::network::STORE;
use crate::stats::Spent;

pub type Hosts = BTreeSet<usize>;

#[derive(Clone, Debug)]
pub struct Script {
    pub(crate) quorum: Quorum,
    pub(crate) skips: bool,
    pub(crate) is_auto: bool,
    pub(crate) shares_model: bool,
    pub(crate) refuses: bool,
    pub(crate) widens: bool,
    pub(crate) is_patient: bool,
    pub(crate) is_one_machine: bool,
    pub(crate) is_lockstep: bool,
    pub(crate) has_slow_store: bool,
    pub(crate) is_sliced: bool,
    /// Each with its text.
    pub(crate) lines: Vec<(String, Line)>,
}

#[derive(Clone, Debug)]
pub(crate) enum Line {
    Each(Deed, Hosts),
    Rollback,
    Gone(Hosts),
    Hire(usize),
    Cut { from: Hosts, to: Hosts, one_way: bool, lasts: Option<Duration> },
    Heal,
    FillStore(Duration),
    WipeStore,
    RestoreStore,
    Wait(Duration),
    Meter,
    Budget(Spent),
    Await(Hosts, State),
    Within(Duration, Hosts, State),
    For(Duration, Hosts, State),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Deed {
    Kill,
    Start,
    Double,
    Crash,
    CopyFiles,
    Pause(Duration),
    Crawl(Duration),
    Slow(Duration),
    Hang(Duration),
    Leave,
    Signal,
    Request(Kind),
    Close,
    Interrupt,
    Repeat,
    Discard,
    Rush,
    Diverge,
    Poison,
    Corrupt,
    Damage,
    Rot(u32),
    Stall(Stuck),
    Suspect,
    WriteOff,
}

/// In a script, `CaughtUp` is `caught-up` and `InRing(2)` is `in-ring 2`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    Dead,
    /// The newest view that has taken effect lists it as a member, or does not.
    Member,
    Evicted,
    /// It has entered this ring, or a later one. Of the store: it holds that ring's view.
    InRing(u32),
    /// The view that it has entered has this `min_workers`.
    Needs(usize),
    /// It is a member, and lacks a round from before its ring.
    Behind,
    CaughtUp,
    /// All of its contribution may have left it.
    InDoubt,
    /// It has just come to hold a whole result.
    Votes,
    Stopped,
    /// The ring is to wait for it, and its caller is several rounds behind.
    Overdue,
    /// Its gradients have been bad for so long that its next is to be its last.
    Faulty,
    /// It has acknowledged a successor that it has yet to enter.
    Acknowledges,
    /// The store has just served it, and the answer is on its way.
    Served,
    /// Its gradient is in a step that began after the script came to this line.
    Counts,
    /// The newest view lists it as having left, or lacks it.
    LetGo,
    /// Its `leave` has ended with all its residual handed over or flushed.
    Cleared,
    /// Its process has not given a copy up for a later one.
    Steady,
    /// Its process has asked for a chunk of a copy.
    Fetches,
    /// Its caller's next round is an owed one.
    WillOwe,
    /// Its caller has come to the round before which it loads a checkpoint.
    WillLoad,
    /// Its caller holds an owed sum.
    Owes,
    /// In lockstep: it has ended with word that a worker has closed.
    ToldOfAClose,
}

impl FromStr for Script {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let lines = text.lines().filter_map(|line| line.split('#').next()).map(str::trim);
        let mut lines = lines.filter(|line| !line.is_empty());
        let first = lines.next().unwrap_or_default();
        let mut script = header(&words(first)).ok_or_else(|| unreadable(first))?;
        for text in lines {
            let line = script.line(&words(text)).ok_or_else(|| unreadable(text))?;
            script.lines.push((text.to_owned(), line));
        }
        Ok(script)
    }
}

impl Script {
    fn line(&self, words: &[&str]) -> Option<Line> {
        let (words, lasts) = match words {
            [words @ .., "for", time] => (words, Some(duration(time)?)),
            _ => (words, None),
        };
        let cut = |sides: &[&str], between, one_way| {
            let at = sides.iter().position(|&word| word == between)?;
            let (from, to) = (self.hosts(&sides[..at])?, self.hosts(&sides[at + 1..])?);
            Some(Line::Cut { from, to, one_way, lasts })
        };
        match words {
            ["rollback"] => Some(Line::Rollback),
            ["hire", count] => count.parse().ok().map(Line::Hire),
            ["gone", who @ ..] => self.hosts(who).map(Line::Gone),
            ["cut", sides @ ..] => cut(sides, "from", false),
            ["mute", sides @ ..] => cut(sides, "to", true),
            ["heal"] => Some(Line::Heal),
            ["fill", "store"] => lasts.map(Line::FillStore),
            ["wipe", "store"] => Some(Line::WipeStore),
            ["restore", "store"] => Some(Line::RestoreStore),
            ["meter"] => Some(Line::Meter),
            ["budget", messages, "messages", kilobytes, "kB", wake_ups, "wake-ups"] => {
                let [messages, kilobytes, wake_ups] =
                    [messages, kilobytes, wake_ups].map(|number| number.parse().ok());
                let (messages, bytes, wake_ups) = (messages?, 1000 * kilobytes?, wake_ups?);
                Some(Line::Budget(Spent { messages, bytes, wake_ups }))
            }
            ["wait", time] => duration(time).map(Line::Wait),
            ["await", rest @ ..] => self.state(rest).map(|(who, state)| Line::Await(who, state)),
            [kind @ ("within" | "for"), time, rest @ ..] => {
                let (who, state) = self.state(rest)?;
                let line = if *kind == "for" { Line::For } else { Line::Within };
                Some(line(duration(time)?, who, state))
            }
            [verb, who @ ..] => Some(Line::Each(deed(verb, lasts)?, self.hosts(who)?)),
            [] => None,
        }
    }

    fn state(&self, words: &[&str]) -> Option<(Hosts, State)> {
        let (who, state) = match words {
            [who @ .., "in-ring", number] => (who, State::InRing(number.parse().ok()?)),
            [who @ .., "needs", number] => (who, State::Needs(number.parse().ok()?)),
            [who @ .., "dead"] => (who, State::Dead),
            [who @ .., "member"] => (who, State::Member),
            [who @ .., "evicted"] => (who, State::Evicted),
            [who @ .., "behind"] => (who, State::Behind),
            [who @ .., "caught-up"] => (who, State::CaughtUp),
            [who @ .., "in-doubt"] => (who, State::InDoubt),
            [who @ .., "votes"] => (who, State::Votes),
            [who @ .., "faulty"] => (who, State::Faulty),
            [who @ .., "overdue"] => (who, State::Overdue),
            [who @ .., "stopped"] => (who, State::Stopped),
            [who @ .., "acknowledges"] => (who, State::Acknowledges),
            [who @ .., "served"] => (who, State::Served),
            [who @ .., "steady"] => (who, State::Steady),
            [who @ .., "told-of-a-close"] => (who, State::ToldOfAClose),
            [who @ .., "fetches"] => (who, State::Fetches),
            [who @ .., "will-owe"] => (who, State::WillOwe),
            [who @ .., "let-go"] => (who, State::LetGo),
            [who @ .., "will-load"] => (who, State::WillLoad),
            [who @ .., "owes"] => (who, State::Owes),
            [who @ .., "cleared"] => (who, State::Cleared),
            [who @ .., "counts"] => (who, State::Counts),
            _ => return None,
        };
        Some((self.hosts(who)?, state))
    }

    fn hosts(&self, words: &[&str]) -> Option<Hosts> {
        let workers = self.quorum.workers;
        let doubles = self.lines.iter().map(|(_, line)| match line {
            Line::Each(Deed::Double, hosts) => hosts.len(),
            Line::Hire(count) => *count,
            _ => 0,
        });
        let count = workers + doubles.sum::<usize>();
        let host = |name: &str| name.strip_prefix('w')?.parse().ok().filter(|&host| host < count);
        let mut hosts = Hosts::new();
        for &word in words {
            hosts.extend(match (word, word.split_once('-')) {
                ("all", _) => 0..=workers - 1,
                ("store", _) => STORE..=STORE,
                (_, Some((first, last))) => host(first)?..=host(last)?,
                (name, None) => host(name)?..=host(name)?,
            });
        }
        (!hosts.is_empty()).then_some(hosts)
    }
}

fn header(words: &[&str]) -> Option<Script> {
    let ["ring", workers, options @ ..] = words else { return None };
    let workers = workers.parse().ok()?;
    let (quorum, options) = match options {
        ["min", least, options @ ..] => (Quorum::at_least(workers, least.parse().ok()?), options),
        _ => (Quorum::majority_of(workers), options),
    };
    let known = ["skipping", "auto", "no-model", "refusing", "widening", "one-machine", "patient"];
    let known = [&known[..], &["lockstep", "slow-store", "sliced"]].concat();
    options.iter().all(|option| known.contains(option)).then_some(Script {
        quorum,
        skips: options.contains(&"skipping"),
        is_auto: options.contains(&"auto"),
        shares_model: !options.contains(&"no-model"),
        refuses: options.contains(&"refusing"),
        widens: options.contains(&"widening"),
        is_one_machine: options.contains(&"one-machine"),
        is_patient: options.contains(&"patient"),
        is_lockstep: options.contains(&"lockstep"),
        has_slow_store: options.contains(&"slow-store"),
        is_sliced: options.contains(&"sliced"),
        lines: Vec::new(),
    })
}

fn deed(verb: &str, lasts: Option<Duration>) -> Option<Deed> {
    Some(match (verb, lasts) {
        ("kill", None) => Deed::Kill,
        ("start", None) => Deed::Start,
        ("double", None) => Deed::Double,
        ("crash", None) => Deed::Crash,
        ("copy-files", None) => Deed::CopyFiles,
        ("pause", Some(time)) => Deed::Pause(time),
        ("crawl", Some(time)) => Deed::Crawl(time),
        ("slow", Some(time)) => Deed::Slow(time),
        ("hang", Some(time)) => Deed::Hang(time),
        ("leave", None) => Deed::Leave,
        ("signal", None) => Deed::Signal,
        ("flush", None) => Deed::Request(Kind::Flush),
        ("owe", None) => Deed::Request(Kind::Owed),
        ("close", None) => Deed::Close,
        ("interrupt", None) => Deed::Interrupt,
        ("repeat", None) => Deed::Repeat,
        ("discard", None) => Deed::Discard,
        ("rush", None) => Deed::Rush,
        ("diverge", None) => Deed::Diverge,
        ("poison", None) => Deed::Poison,
        ("corrupt", None) => Deed::Corrupt,
        ("damage", None) => Deed::Damage,
        ("flip", None) => Deed::Rot(0),
        ("swell", None) => Deed::Rot(3),
        ("stall", None) => Deed::Stall(Stuck::Job),
        ("stall-callback", None) => Deed::Stall(Stuck::Callback),
        ("suspect", None) => Deed::Suspect,
        ("write-off", None) => Deed::WriteOff,
        _ => return None,
    })
}

fn duration(word: &str) -> Option<Duration> {
    match word.strip_suffix("ms") {
        Some(number) => number.parse().ok().map(Duration::from_millis),
        None => word.strip_suffix('s')?.parse().ok().map(Duration::from_secs),
    }
}

fn words(line: &str) -> Vec<&str> {
    line.split_whitespace().collect()
}

fn unreadable(line: &str) -> String {
    format!("cannot read `{line}`; crates/sim/src/script.rs describes the language")
}
