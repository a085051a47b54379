//! Shields the codec from the floating-point mode of the thread that calls it.
//!
//! `torch.set_flush_denormal` and libraries built with `-ffast-math` make a thread treat
//! subnormals as zero, and new threads inherit that. One member that did so would decode
//! different bits from the rest.

/// Runs `work` with rounding to nearest and with subnormals, then restores the thread's mode.
pub fn with_standard_floats<T>(work: impl FnOnce() -> T) -> T {
    /// The compiler may move arithmetic across a change of mode, but not out of a call.
    #[inline(never)]
    fn call<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    let _restore = Restore(register::swap(register::STANDARD));
    call(work)
}

struct Restore(register::Mode);

impl Drop for Restore {
    fn drop(&mut self) {
        register::swap(self.0);
    }
}

#[cfg(target_arch = "x86_64")]
mod register {
    pub type Mode = u32;
    pub const STANDARD: Mode = 0x1f80;

    pub fn swap(mode: Mode) -> Mode {
        let mut old: Mode = 0;
        // SAFETY: both pointers are to live integers, and `mode` is either the one that Rust
        // assumes or the one that the thread came with.
        unsafe {
            std::arch::asm!("stmxcsr [{}]", "ldmxcsr [{}]", in(reg) &raw mut old, in(reg) &raw const mode);
        }
        old
    }
}

#[cfg(target_arch = "aarch64")]
mod register {
    pub type Mode = u64;
    pub const STANDARD: Mode = 0;

    pub fn swap(mode: Mode) -> Mode {
        let old: Mode;
        // SAFETY: `mode` is either the one that Rust assumes or the one that the thread came with.
        unsafe { std::arch::asm!("mrs {}, fpcr", "msr fpcr, {}", out(reg) old, in(reg) mode) };
        old
    }
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
mod register {
    pub type Mode = ();
    pub const STANDARD: Mode = ();

    pub fn swap(_: Mode) -> Mode {}
}
