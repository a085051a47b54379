//! Finds what is still of use in the states that earlier releases saved.
//!
//! Such a state has learned scales for each matrix, 25 bytes for each tensor, the count of steps and
//! a weight. Since the second release, 18 more bytes for each tensor and the count of zero steps follow.

use crate::layout::TensorSpec;

/// A count of steps and an energy come before a matrix's scales.
const MATRIX_LEN: usize = 16;
const WATCH_LEN: usize = 25;
const WEIGHT_LEN: usize = 4;
const RECENT_LEN: usize = 18;
/// Where the steps since a discard lie in those 18 bytes.
const SINCE_DISCARD_AT: usize = 10;

/// One of the ways in which a state of some tensors may have been laid out.
#[derive(Clone, Copy)]
pub struct Earlier {
    tensors: usize,
    scales_len: usize,
    is_first_release: bool,
}

impl Earlier {
    pub fn all(tensors: &[TensorSpec], has_scales: bool) -> [Self; 3] {
        [(true, false), (false, false), (false, true)].map(|(stacks, is_first_release)| {
            let matrices = tensors.iter().filter(|tensor| has_scales && !tensor.exact);
            let scales_len = matrices.map(|tensor| scales_len(&tensor.shape, stacks)).sum();
            Self { tensors: tensors.len(), scales_len, is_first_release }
        })
    }

    pub fn len(self) -> usize {
        self.recent_at() + if self.is_first_release { 0 } else { RECENT_LEN * self.tensors + 1 }
    }

    /// The count of steps, that of zero steps, and each tensor's steps since a discard.
    pub fn read(self, bytes: &[u8]) -> (u64, u8, Vec<u32>) {
        let steps = bytemuck::pod_read_unaligned(&bytes[self.steps_at()..][..size_of::<u64>()]);
        let Some((&zero_steps, recent)) = bytes[self.recent_at()..].split_last() else {
            return (steps, 0, vec![0; self.tensors]);
        };
        let since = |it: &[u8]| bytemuck::pod_read_unaligned(&it[SINCE_DISCARD_AT..][..4]);
        (steps, zero_steps, recent.chunks(RECENT_LEN).map(since).collect())
    }

    fn steps_at(self) -> usize {
        self.scales_len + WATCH_LEN * self.tensors
    }

    fn recent_at(self) -> usize {
        self.steps_at() + size_of::<u64>() + WEIGHT_LEN
    }
}

/// The bytes of one tensor's scales. The first release saw no `stacks` of matrices.
fn scales_len(shape: &[usize], stacks: bool) -> usize {
    let Some((&rows, rest)) = shape.split_first() else { return 0 };
    let count = |rows: usize, columns: usize, matrices: usize| {
        matrices * columns + if columns.is_multiple_of(256) { 0 } else { rows }
    };
    let columns = rest.iter().product();
    let flat = count(rows, columns, 1);
    let stacked = match shape.split_last_chunk() {
        Some((outer, &[height, columns])) if stacks && height.min(columns) >= 64 => {
            let matrices: usize = outer.iter().product();
            (matrices > 1).then(|| count(matrices * height, columns, matrices))
        }
        _ => None,
    };
    let scales = stacked.filter(|stacked| 2 * stacked < flat);
    scales.or((rows.min(columns) >= 8).then_some(flat)).map_or(0, |scales| MATRIX_LEN + 4 * scales)
}
