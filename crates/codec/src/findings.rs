//! What one job learns of a step, for a copy of a codec that works for the original in another
//! process. Totals that all members must share are integers, so it does not matter who adds them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::measure::{Measure, Measures};
use crate::spikes::Energies;
use crate::tally::{MatrixTally, Sheet, TallyPart};

/// For each tensor that the job touched, its number and what was found.
#[derive(Serialize, Deserialize)]
pub struct Findings(Vec<(usize, Measure, Energies, Option<TallyPart>)>);

impl Findings {
    pub(crate) fn new(tensors: Range<usize>, measures: &Measures, mut sheet: Sheet) -> Self {
        let of = |tensor: usize| {
            let tally = sheet.get_mut(tensor).and_then(Option::take).map(MatrixTally::into_part);
            (tensor, measures.of(tensor), measures.energies(tensor), tally)
        };
        Self(tensors.map(of).collect())
    }

    pub(crate) fn add_to(&self, measures: &Measures, sheet: &mut Sheet) {
        for (tensor, measure, energies, part) in &self.0 {
            measures.add(*tensor, *measure);
            measures.add_energies(*tensor, energies);
            if let (Some(tally), Some(part)) = (&mut sheet[*tensor], part) {
                tally.absorb_part(part);
            }
        }
    }
}
