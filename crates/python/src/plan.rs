//! What a plan costs, for `ringsum plan`.

use pyo3::prelude::*;
use ringsum_plan::model::Step;

use crate::config::invalid;

#[pyclass(frozen, get_all)]
pub struct PlanCost {
    schedule: String,
    chunks: usize,
    hops: usize,
    sockets: usize,
    compression: f64,
    mean_bytes: f64,
    busiest_bytes: f64,
    uplink_bytes: f64,
    line_bytes: f64,
}

/// `halls` holds the sizes of each one's racks, which must add up to two or more.
#[pyfunction]
pub fn plan_cost(
    halls: Vec<Vec<usize>>,
    schedule: &str,
    bits: u8,
    narrow_first_hops: bool,
    values: usize,
) -> PyResult<PlanCost> {
    ringsum_codec::Settings::new(bits).map_err(invalid)?;
    let halls = Vec::from_iter(halls.iter().map(Vec::as_slice));
    let step = Step::in_halls(&halls, schedule.parse().map_err(invalid)?, bits, values);
    let step = step.with_narrow_first_hops(narrow_first_hops);
    let cost = step.cost();
    Ok(PlanCost {
        schedule: step.plan.schedule().to_string(),
        chunks: step.plan.chunk_count(),
        hops: cost.depth,
        sockets: cost.sockets,
        compression: cost.compression,
        mean_bytes: cost.mean_bytes,
        busiest_bytes: cost.mean_bytes * cost.imbalance,
        uplink_bytes: cost.mean_bytes * cost.uplink_load,
        line_bytes: cost.line_bytes,
    })
}
