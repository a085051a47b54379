//! Compiles the kernel for the host, which is what the emulated device runs.

fn main() {
    println!("cargo::rerun-if-changed=kernel");
    let mut build = cc::Build::new();
    build.file("kernel/codec.c").opt_level(2).debug(false);
    build.flags(["-ffp-contract=off", "-fno-strict-aliasing", "-Wno-psabi"]);
    if std::env::var("CARGO_CFG_TARGET_ARCH").is_ok_and(|it| it == "x86_64") {
        build.flags(["-mavx2", "-mfma"]);
    }
    build.compile("kernel");
}
