//! Known issues of the README. Each test is expected to fail: see journal/breaking-the-core.md.

use ringsum_sim::sweep;

/// Nobody suspects it, but it takes over a quarter of `heartbeat_timeout` to report.
#[test]
#[should_panic(expected = "for 3s w0-w26 member")]
fn an_overloaded_member_keeps_its_place_when_a_tenth_of_the_ring_goes_silent() {
    let script = "ring 30 min 16\nawait all counts\ncrawl w0 w2 for 300ms\nfor 2s all member\n\
                  pause w27-w29 for 5s\nfor 3s w0-w26 member";
    assert_eq!(sweep(0..100, Some(&script.parse().unwrap()), 1, 1).1, []);
}
