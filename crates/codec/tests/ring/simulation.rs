//! A whole ring in one thread: every worker runs the real codec, along one reduction tree.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use ringsum_codec::{BadValue, Codec, Encode, Message, OWNER, Settings, TensorSpec};

pub const ONE_BIT_LEAVES: (&str, &str) = ("levels", "2,4,8,16,32,64");

/// For each worker but the last, which is the owner, a later worker and the width sent to it.
/// That is at most four more than the job's.
#[derive(Clone, Debug)]
pub struct Tree(Vec<(usize, u8)>);

impl Tree {
    pub fn flat(workers: usize, bits: u8) -> Self {
        Self::rings(&[(workers, bits)])
    }

    /// Levels of `(size, bits)`, innermost first, in which each worker sends to the next.
    pub fn rings(levels: &[(usize, u8)]) -> Self {
        Self::levels(levels, |place, _| place + 1)
    }

    /// Levels in which all send to the last.
    pub fn stars(levels: &[(usize, u8)]) -> Self {
        Self::levels(levels, |_, size| size - 1)
    }

    /// Rings of 4 at these widths, in which sums take the shorter way, as `nested` sends them.
    pub fn both_ways(widths: &[u8]) -> Self {
        let levels = Vec::from_iter(widths.iter().map(|&bits| (4, bits)));
        Self::levels(&levels, |place, _| if place == 0 { 1 } else { 3 })
    }

    pub fn nested() -> Self {
        Self::rings(&[(4, 2), (4, 3), (4, 4), (4, 6)])
    }

    pub fn direct() -> Self {
        Self::stars(&[(16, 2), (16, 4)])
    }

    fn levels(levels: &[(usize, u8)], target: impl Fn(usize, usize) -> usize) -> Self {
        let hop = |worker: usize| {
            let mut stride = 1;
            for &(size, bits) in levels {
                let place = worker / stride % size;
                if place < size - 1 {
                    return Some((worker + (target(place, size) - place) * stride, bits));
                }
                stride *= size;
            }
            None
        };
        Self((0..).map_while(hop).collect())
    }

    pub fn workers(&self) -> usize {
        self.0.len() + 1
    }
}

pub fn tensor(shape: &[usize]) -> TensorSpec {
    TensorSpec::new(format!("{shape:?}"), shape)
}

pub fn awkward_tensors() -> Vec<TensorSpec> {
    let shapes: [&[usize]; 13] = [
        &[],
        &[0],
        &[3],
        &[9],
        &[100],
        &[4099],
        &[9, 31],
        &[190, 9],
        &[0, 4],
        &[25, 8, 3, 3],
        &[65, 33],
        &[64, 65],
        &[2, 300],
    ];
    let exact = TensorSpec { exact: true, ..tensor(&[300]) };
    let own_width = |bits| TensorSpec { bits: Some(bits), ..tensor(&[9, 40]) };
    shapes
        .into_iter()
        .map(tensor)
        .chain([exact, own_width(1), own_width(5), own_width(32)])
        .collect()
}

pub fn tuned(bits: u8, tuning: &[(&str, &str)]) -> Settings {
    let mut settings = Settings::new(bits).unwrap();
    tuning.iter().for_each(|(key, value)| settings.tune(key, value).unwrap());
    settings
}

pub fn energy(values: &[f32]) -> f64 {
    values.iter().map(|&value| f64::from(value).powi(2)).sum()
}

/// A model-shaped buffer with a NaN for each value, and zeros between tensors.
fn unwritten(codec: &Codec) -> Vec<f32> {
    let mut buffer = vec![0.0; codec.layout().buffer_len()];
    for tensor in 0..codec.layout().tensors().len() {
        buffer[codec.layout().tensor_values(tensor)].fill(f32::NAN);
    }
    buffer
}

/// The sums of a whole result, in a model-shaped buffer.
pub fn decode(codec: &Codec, step: u64, result: &[u8]) -> Vec<f32> {
    let (layout, mut sums) = (codec.layout(), unwritten(codec));
    let mut rest = &mut sums[..];
    let findings = codec.decode(step, 0..layout.block_count(), result, |place| {
        let padding = rest.len() - (layout.buffer_len() - layout.tensor_values(place.tensor).start);
        rest.split_off_mut(..padding + place.values.len()).unwrap()[padding..].as_mut().into()
    });
    codec.absorb(&findings);
    sums
}

/// Gradients, residuals and sums are all model-shaped buffers.
pub struct Ring {
    pub codec: Codec,
    pub residuals: Vec<Vec<f32>>,
    pub recents: Vec<Vec<u8>>,
    /// In bytes, of the last step.
    pub result_len: usize,
    tree: Tree,
    step: u64,
    random: SmallRng,
}

impl Ring {
    pub fn new(tree: Tree, tensors: Vec<TensorSpec>, settings: Settings) -> Self {
        let codec = Codec::new(tensors, settings, 7);
        let residuals = vec![vec![0.0; codec.layout().buffer_len()]; tree.workers()];
        let recents = vec![vec![0; codec.layout().buffer_len()]; tree.workers()];
        Self {
            codec,
            residuals,
            result_len: 0,
            recents,
            tree,
            step: 0,
            random: SmallRng::seed_from_u64(1),
        }
    }

    /// Independent Gaussian gradients, whose deviation is `size(worker, place in the buffer)`.
    pub fn gradients(&mut self, size: impl Fn(usize, usize) -> f32) -> Vec<Vec<f32>> {
        let layout = self.codec.layout();
        let mut gradients = vec![vec![0.0; layout.buffer_len()]; self.tree.workers()];
        for (worker, gradient) in gradients.iter_mut().enumerate() {
            for place in (0..layout.tensors().len()).flat_map(|t| layout.tensor_values(t)) {
                gradient[place] =
                    size(worker, place) * self.random.sample::<f32, _>(StandardNormal);
            }
        }
        gradients
    }

    /// As after a view change: each residual is now that of another position in the tree.
    pub fn change_roles(&mut self) {
        self.residuals.reverse();
        self.recents.reverse();
    }

    /// As at a pause: each worker takes an equal part of all residuals.
    pub fn share_residuals(&mut self) {
        for place in 0..self.codec.layout().buffer_len() {
            let total: f32 = self.residuals.iter().map(|residual| residual[place]).sum();
            let share = total / self.residuals.len() as f32;
            self.residuals.iter_mut().for_each(|residual| residual[place] = share);
        }
        self.recents.iter_mut().for_each(|recent| recent.fill(0));
    }

    /// Commits a step, and returns its sums.
    pub fn step(&mut self, gradients: &[Vec<f32>]) -> Result<Vec<f32>, BadValue> {
        self.codec.begin();
        let layout = self.codec.layout();
        let blocks = 0..layout.block_count();
        let owner = self.tree.workers() - 1;
        let mut inboxes = vec![Vec::<(u32, i8, Vec<u8>)>::new(); owner + 2];
        let mut staged = vec![unwritten(&self.codec); owner + 1];
        let mut recents = vec![vec![u8::MAX; layout.buffer_len()]; owner + 1];
        for worker in 0..=owner {
            let result = (owner + 1, self.codec.settings().bits);
            let (parent, bits) = self.tree.0.get(worker).copied().unwrap_or(result);
            let extra_bits = bits as i8 - result.1 as i8;
            let tensors = layout.tensors_in(blocks.clone());
            let tensors = tensors.map(|t| Some(gradients[worker][layout.tensor_values(t)].into()));
            let children = inboxes[worker].iter();
            let children = children.map(|&(sender, extra_bits, ref bytes)| Message {
                sender,
                extra_bits,
                bytes,
            });
            let sender = if worker == owner { OWNER } else { worker as u32 + 1 };
            let mut message = vec![0xaa; layout.partial_sum_len(blocks.clone(), extra_bits)];
            let encoded = self.codec.encode(Encode {
                step: self.step,
                blocks: blocks.clone(),
                gradients: &tensors.collect::<Vec<_>>(),
                children: &children.collect::<Vec<_>>(),
                residual: &self.residuals[worker],
                recent: &self.recents[worker],
                checksum: None,
                staged: &mut staged[worker],
                staged_recent: &mut recents[worker],
                sender,
                extra_bits,
                message: &mut message,
            })?;
            self.codec.absorb(&encoded.findings);
            inboxes[parent].push((sender, extra_bits, encoded.sparse.unwrap_or(message)));
        }
        let result = &inboxes[owner + 1][0].2;
        let sums = decode(&self.codec, self.step, result);
        self.codec.commit();
        (self.residuals, self.recents, self.result_len) = (staged, recents, result.len());
        self.step += 1;
        Ok(sums)
    }

    /// Commits a step, and returns how far each sum is from the true one.
    pub fn errors(&mut self, gradients: &[Vec<f32>]) -> Vec<f32> {
        let sums = self.step(gradients).unwrap();
        let error = |(place, &sum): (usize, &f32)| {
            let truth: f64 = gradients.iter().map(|gradient| f64::from(gradient[place])).sum();
            (f64::from(sum) - truth) as f32
        };
        sums.iter().enumerate().map(error).collect()
    }

    /// Commits a step of Gaussian gradients of this size. Returns the energy of its error,
    /// relative to that of a sum of gradients of size 1.
    pub fn gaussian_step(&mut self, size: f32) -> f64 {
        let gradients = self.gradients(|_, _| size);
        energy(&self.errors(&gradients)) / self.unit_energy()
    }

    /// Of all workers, in the same unit.
    pub fn residual_energy(&self) -> f64 {
        self.residuals.iter().map(|residual| energy(residual)).sum::<f64>() / self.unit_energy()
    }

    fn unit_energy(&self) -> f64 {
        let values: usize = self.codec.layout().tensors().iter().map(TensorSpec::value_count).sum();
        (values * self.tree.workers()) as f64
    }
}
