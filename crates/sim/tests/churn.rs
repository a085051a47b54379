//! Workers that keep going and coming.

use ringsum_sim::{cores, sweep};

#[test]
fn a_leaver_that_is_cut_off_tries_until_its_own_deadline() {
    for stage in ["await w2 stopped", "await w2 in-ring 2"] {
        let script = format!(
            "ring 3 min 2\nawait all counts\nawait all counts\nleave w2\n{stage}\n\
             cut w2 from w0 w1 store for 10s\nwait 10s"
        );
        let (stats, failures) = sweep(0..50, Some(&script.parse().unwrap()), cores(), 1);
        assert_eq!((stats.leaves, failures), (50, Vec::new()), "{stage}");
    }
}
