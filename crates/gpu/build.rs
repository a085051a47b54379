//! Compiles the kernel for the host, which is what the emulated device runs.

fn main() {
    println!("cargo::rerun-if-changed=kernel");
    let mut build = cc::Build::new();
    build.file("kernel/codec.c").opt_level(2).debug(false);
    build.flags(["-ffp-contract=off", "-fno-strict-aliasing", "-fwrapv"]);
    build.flags(["-Wno-parentheses", "-Wno-sign-compare"]).compile("kernel");
}
