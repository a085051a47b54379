//! Lets an owed sum travel with a copy of the caller's model, as bytes that follow the model's own.

use std::ops::Range;
use std::sync::Arc;

use ringsum_protocol::Owed;

use super::snapshot::{Description, SharedState, Sink, failure};
use crate::CallerError;
use crate::backend::owed::freeze;
use crate::floats::Floats;

/// What follows the bytes of the model that was last described or prepared.
#[derive(Default)]
pub(super) struct Appendix {
    model_bytes: u64,
    /// It is whole.
    pub owed: Option<Owed>,
    /// It is being written, and will have this digest.
    incoming: Option<(Floats, u64)>,
}

impl Appendix {
    pub fn of(owed: Option<Owed>) -> Self {
        Self { owed, ..Self::default() }
    }
}

pub(super) struct WithOwed<'a> {
    pub model: &'a mut dyn SharedState,
    pub appendix: &'a mut Appendix,
    /// Of an owed sum.
    pub values: usize,
}

impl SharedState for WithOwed<'_> {
    fn describe(&mut self) -> Result<Description, CallerError> {
        let (model, owed) = (self.model.describe()?, self.appendix.owed.as_ref());
        self.appendix.model_bytes = model.total_bytes;
        Ok(Description {
            header: [Owed::header(owed), model.header].concat(),
            total_bytes: model.total_bytes + owed.map_or(0, |owed| owed.values.len() as u64),
            ..model
        })
    }

    fn read(&mut self, bytes: Range<u64>, sink: Sink<'_>) -> Result<(), CallerError> {
        let Appendix { model_bytes, owed, incoming } = &mut *self.appendix;
        if bytes.start < *model_bytes || bytes.is_empty() {
            self.model.read(bytes.start..bytes.end.min(*model_bytes), sink)?;
        }
        let [start, end] = [bytes.start, bytes.end].map(|at| at.saturating_sub(*model_bytes));
        let values: &[u8] = match (incoming, owed) {
            (Some((floats, _)), _) => bytemuck::cast_slice(floats.all_mut()),
            (None, owed) => owed.as_ref().map_or(&[], |owed| &owed.values),
        };
        if let Some(part @ [_, ..]) = values.get(start as usize..end as usize) {
            sink(part);
        }
        Ok(())
    }

    fn prepare(&mut self, header: &[u8], total_bytes: u64) -> Result<(), CallerError> {
        let (digest, header): (Option<u64>, _) =
            postcard::take_from_bytes(header).unwrap_or_default();
        let owed_bytes = digest.map_or(0, |_| size_of::<f32>() * self.values) as u64;
        let model_bytes = total_bytes.checked_sub(owed_bytes);
        let model_bytes = model_bytes.ok_or_else(|| failure("a copy's owed sum is cut short"))?;
        let room = |digest| Floats::on_demand(self.values).map(|floats| (floats, digest));
        let incoming = digest.map(room).transpose().map_err(failure)?;
        *self.appendix = Appendix { model_bytes, owed: None, incoming };
        self.model.prepare(header, model_bytes)
    }

    fn write(&mut self, offset: u64, mut bytes: Vec<u8>) -> Result<(), CallerError> {
        let Appendix { model_bytes, incoming, .. } = &mut *self.appendix;
        let Some((floats, _)) = incoming else { return self.model.write(offset, bytes) };
        let ours = bytes.split_off(bytes.len().min(model_bytes.saturating_sub(offset) as usize));
        let values: &mut [u8] = bytemuck::cast_slice_mut(floats.all_mut());
        values[offset.saturating_sub(*model_bytes) as usize..][..ours.len()].copy_from_slice(&ours);
        if bytes.is_empty() { Ok(()) } else { self.model.write(offset, bytes) }
    }

    fn finish(&mut self) -> Result<(), CallerError> {
        self.model.finish()?;
        if let Some((floats, digest)) = self.appendix.incoming.take() {
            // SAFETY: we have given up the only way to write to them.
            self.appendix.owed = Some(unsafe { freeze(Arc::new(floats), digest) });
        }
        Ok(())
    }

    fn release(&mut self) {
        self.model.release();
    }

    fn is_interrupt(&self, error: &CallerError) -> bool {
        self.model.is_interrupt(error)
    }
}
