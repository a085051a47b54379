//! What all the workers of a job must agree on, and how to tell one what it has wrong.

use std::collections::BTreeMap;

use ringsum_codec::{Settings, TensorSpec};
use ringsum_plan::Schedule;
use ringsum_protocol::{StragglerWait, rendezvous};
use serde::{Deserialize, Serialize};

use crate::config::Config;
use ringsum_protocol::encoding::encode;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobConfig {
    tensors: Vec<TensorSpec>,
    codec: Settings,
    divisor: Option<usize>,
    spare_tensors: usize,
    schedule: Schedule,
    lockstep: bool,
    straggler_wait: StragglerWait,
    shares_model: bool,
    same_start: bool,
}

impl JobConfig {
    pub fn of(config: &Config) -> Self {
        let Config { divisor, schedule, shares_model, same_start, .. } = *config;
        let (tensors, codec) = (config.tensors.clone(), config.codec.clone());
        let straggler_wait = config.timing.straggler_wait;
        let lockstep = config.lockstep.is_some();
        Self {
            lockstep,
            tensors,
            codec,
            divisor,
            spare_tensors: config.spare_tensors,
            schedule,
            straggler_wait,
            shares_model,
            same_start,
        }
    }

    pub fn encoded(&self) -> rendezvous::JobConfig {
        rendezvous::JobConfig(encode(self).into())
    }

    /// Says how we differ from the worker named `other`.
    pub fn differences(&self, theirs: &rendezvous::JobConfig, other: &str) -> String {
        let Ok(theirs) = postcard::from_bytes::<Self>(&theirs.0) else {
            return format!("{other} runs another build of ringsum");
        };
        let (ours, theirs) = (self.listed(), theirs.listed());
        let keys = ours.keys().chain(theirs.keys().filter(|key| !ours.contains_key(*key)));
        let show = |value: Option<&String>| value.map_or("missing", String::as_str).to_owned();
        let lines: Vec<String> = keys
            .filter(|key| ours.get(*key) != theirs.get(*key))
            .filter(|key| *key != "tuning" || ours["bits"] == theirs["bits"])
            .map(|key| {
                let (here, there) = (show(ours.get(key)), show(theirs.get(key)));
                format!("{key} is {here} here and {there} on {other}")
            })
            .take(8)
            .collect();
        if lines.is_empty() {
            "the tensors are in another order".to_owned()
        } else {
            lines.join("; ")
        }
    }

    fn listed(&self) -> BTreeMap<String, String> {
        let narrow = if self.codec.narrow_first_hops { " (from compression=)" } else { "" };
        let settings = [
            ("bits", format!("{}{narrow}", self.codec.bits)),
            ("tuning", format!("{:?}", self.codec)),
            ("divisor", format!("{:?}", self.divisor)),
            ("spare_tensors", self.spare_tensors.to_string()),
            ("schedule", self.schedule.to_string()),
            ("lockstep", self.lockstep.to_string()),
            ("straggler_wait", self.straggler_wait.to_string()),
            ("save_state", if self.shares_model { "given" } else { "not given" }.to_owned()),
            ("same_start", self.same_start.to_string()),
        ];
        let tensors = self.tensors.iter().flat_map(|TensorSpec { name, shape, exact, bits }| {
            let exact = if *exact { ", exact" } else { "" };
            let bits = bits.map_or("the job's".to_owned(), |bits| format!("{bits} bits"));
            [
                (format!("the shape of tensor '{name}'"), format!("{shape:?}{exact}")),
                (format!("the width of tensor '{name}'"), bits),
            ]
        });
        settings.into_iter().map(|(key, value)| (key.to_owned(), value)).chain(tensors).collect()
    }
}
