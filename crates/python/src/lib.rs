//! `ringsum._core`: the bindings, and a few hot loops. The Python package checks arguments first.

mod arrays;
mod bus;
mod caller;
mod collector;
mod config;
mod coordinator;
mod dealing;
mod desk;
mod digest;
mod fork;
mod job;
mod lending;
mod moments;
mod observer;
mod outputs;
mod panics;
mod plan;
mod quotas;
mod record;
mod ring;
mod rows;
mod shares;
mod signals;
mod stacks;
mod state;
mod store;

use pyo3::prelude::*;

#[pymodule]
fn _core(module: &Bound<'_, PyModule>) -> PyResult<()> {
    panics::report_without_hanging();
    // The first array runs Python code to find NumPy, and would panic if a signal handler raised.
    numpy::PyArray1::<f32>::zeros(module.py(), 0, false);
    module.add("VERSION", ringsum::VERSION)?;
    module.add("RELEASE", ringsum::RELEASE)?;
    module.add("NOTES_BYTES", ringsum::NOTES_BYTES)?;
    module.add_function(wrap_pyfunction!(config::tag, module)?)?;
    module.add("SHORTEST_SECRET", ringsum_secure::SHORTEST_SECRET)?;
    module.add_function(wrap_pyfunction!(simd_level, module)?)?;
    module.add_function(wrap_pyfunction!(exit_if_lost, module)?)?;
    module.add("ROWS_EXPANSION", ringsum::ROWS_EXPANSION)?;
    module.add_function(wrap_pyfunction!(withdraw_marks, module)?)?;
    module.add_function(wrap_pyfunction!(lending::bucket_values, module)?)?;
    module.add_function(wrap_pyfunction!(bus::bus_copy, module)?)?;
    module.add_function(wrap_pyfunction!(bus::bus_poison, module)?)?;
    module.add_function(wrap_pyfunction!(bus::stream_copy, module)?)?;
    module.add_function(wrap_pyfunction!(digest::digest, module)?)?;
    module.add_function(wrap_pyfunction!(moments::correct_moments, module)?)?;
    module.add_function(wrap_pyfunction!(moments::tiling, module)?)?;
    module.add_class::<quotas::Quotas>()?;
    module.add_function(wrap_pyfunction!(job::play_hands, module)?)?;
    module.add_function(wrap_pyfunction!(job::split_notes, module)?)?;
    module.add_function(wrap_pyfunction!(job::oldest_epoch, module)?)?;
    module.add_function(wrap_pyfunction!(job::tidy_hands, module)?)?;
    module.add_function(wrap_pyfunction!(plan::plan_cost, module)?)?;
    module.add_function(wrap_pyfunction!(shares::serve_share, module)?)?;
    module.add_function(wrap_pyfunction!(shares::memory_file, module)?)?;
    module.add_function(wrap_pyfunction!(signals::uninterrupted, module)?)?;
    module.add_function(wrap_pyfunction!(stacks::serve_stacks, module)?)?;
    module.add_function(wrap_pyfunction!(stacks::join_stacks, module)?)?;
    module.add_function(wrap_pyfunction!(stacks::replica_stacks, module)?)?;
    module.add_class::<shares::Shares>()?;
    module.add_class::<collector::Bucket>()?;
    module.add_class::<collector::Collector>()?;
    module.add_class::<config::Config>()?;
    module.add_class::<config::Log>()?;
    module.add_class::<coordinator::Coordinator>()?;
    module.add_class::<desk::Desk>()?;
    module.add_class::<lending::Lender>()?;
    module.add_class::<lending::Lending>()?;
    module.add_class::<observer::Observer>()?;
    module.add_class::<store::Store>()?;
    module.add_class::<record::Recorder>()?;
    module.add_class::<ring::RawError>()?;
    module.add_class::<outputs::Outputs>()?;
    module.add_class::<ring::Ring>()
}

/// For a process that is about to end without C's `exit`.
#[pyfunction]
fn exit_if_lost() {
    ringsum::exit_if_lost();
}

/// The same, if it has failed.
#[pyfunction]
fn withdraw_marks(py: Python<'_>) {
    py.detach(ringsum::withdraw_marks);
}

/// The widest vector instructions that the codec uses on this machine.
#[pyfunction]
fn simd_level() -> &'static str {
    ringsum_codec::simd_level()
}
