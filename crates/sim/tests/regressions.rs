//! The scripts in `scripts/`, each of which once broke a promise, or holds a remedy to its budget.
//! `make planted-bugs` undoes the fixes, to show that they would again.

use std::fs;

use ringsum_sim::{Script, sweep};

const SEEDS: u64 = 200;

#[test]
fn every_script_reaches_its_marks_and_breaks_no_promise() {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/scripts")).unwrap();
    let mut complaints = Vec::new();
    for path in files.map(|file| file.unwrap().path()) {
        let script: Script = fs::read_to_string(&path).unwrap().parse().unwrap();
        let (stats, failures) = sweep(0..SEEDS, Some(&script), 4, 1);
        // Some marks lie in races, which not every seed wins.
        let finished = stats.schedules - stats.missed_marks.values().sum::<u64>();
        if let Some(failure) = failures.first() {
            complaints.push(format!("{path:?}, seed {}: {}", failure.seed, failure.message));
        } else if finished < SEEDS / 4 {
            complaints.push(format!("{path:?} too often misses {:?}", stats.missed_marks));
        }
    }
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
}
