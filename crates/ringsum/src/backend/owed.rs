//! The values of an [`Owed`] sum: float32, laid out as the residual is.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ringsum_codec::Codec;
use ringsum_protocol::Owed;

use super::Outputs;
use crate::floats::Floats;

struct Frozen(Arc<Floats>);

impl AsRef<[u8]> for Frozen {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: as `freeze` demands.
        bytemuck::cast_slice(unsafe { self.0.slice(0..self.0.len()) })
    }
}

/// # Safety
/// Nobody may write to the `values` again.
pub(crate) unsafe fn freeze(values: Arc<Floats>, digest: u64) -> Owed {
    Owed { values: Bytes::from_owner(Frozen(values)), digest }
}

pub fn values_of(owed: &Owed) -> &[f32] {
    bytemuck::cast_slice(&owed.values)
}

fn zeros(codec: &Codec) -> Floats {
    Floats::on_demand(codec.layout().buffer_len()).expect("there is address space for it")
}

/// Where an owed round's result is decoded to.
pub(super) fn room(codec: &Codec) -> Outputs {
    Outputs::with_sums(codec.layout(), codec.divisor_tensor(), zeros(codec))
}

/// What is owed after the step that the `codec` has decoded: the sum that it has `kept`, without the
/// tensors that were discarded, plus the residuals that an owed round has `added` up.
///
/// # Safety
/// Nobody else may read or write the `added` values.
pub(super) unsafe fn renew(
    kept: Option<Owed>,
    added: Option<Arc<Floats>>,
    codec: &Codec,
) -> Option<Owed> {
    let tensors = 0..codec.fates().len();
    if added.is_none() && (kept.is_none() || !tensors.clone().any(|it| codec.is_discarded(it))) {
        return kept;
    }
    let total = added.unwrap_or_else(|| Arc::new(zeros(codec)));
    if let Some(kept) = &kept {
        for tensor in tensors.filter(|&it| !codec.is_discarded(it)) {
            let values = codec.layout().tensor_values(tensor);
            // SAFETY: as this function demands.
            add_share(unsafe { total.slice_mut(values.clone()) }, &values_of(kept)[values], 1.0);
        }
    }
    // SAFETY: we give up the only way to write to them.
    Some(unsafe { freeze(total, kept.map_or(0, |kept| kept.digest)) })
}

/// What one member adds to its residual in the attempt under way.
pub struct Share {
    pub(super) owed: Owed,
    pub(super) members: usize,
}

impl Share {
    /// `residual` holds these `values` of the whole.
    pub fn add_to(&self, residual: &mut [f32], values: Range<usize>) {
        add_share(residual, &values_of(&self.owed)[values], self.members as f32);
    }
}

pub(crate) fn add_share(residual: &mut [f32], owed: &[f32], members: f32) {
    residual.iter_mut().zip(owed).for_each(|(value, owed)| *value += owed / members);
}
