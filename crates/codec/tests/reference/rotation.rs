//! The rotation, as a list of steps. Each is its own inverse, so the list backwards undoes it.

use std::f32::consts::FRAC_1_SQRT_2;

use crate::draw;

/// A vector is 16 neighbouring values.
enum Step {
    /// Of these vectors: the first sign's place in the table, and the size.
    Signs(Vec<usize>, usize, f32),
    Hadamard(Vec<usize>),
    Deal(Vec<usize>),
    MixLanes(Vec<usize>),
    Turn([usize; 2], [f32; 2]),
}

fn steps(len: usize, key: u64, undoes: bool) -> Vec<Step> {
    let (mut steps, place) = (Vec::new(), |key, at: usize| draw(key, at as u64) as usize % 1024);
    if len < 16 {
        for round in 0..4 {
            steps.push(Step::Signs((0..len).collect(), place(key, round), 0.25));
            steps.push(Step::MixLanes((0..len).collect()));
            let distance = ((1 << round) % len).max(1);
            let turn = |first| Step::Turn([first, (first + distance) % len], [0.8, 0.6]);
            steps.extend((0..len).filter(|_| len > 1).map(turn));
        }
        return steps;
    }
    let (stride, rest) = (len / 16, len % 16);
    for pass in 0..3 {
        if pass == 1 && rest > 0 {
            steps.extend((0..len / 2).map(|i| Step::Turn([i, len - 1 - i], [FRAC_1_SQRT_2; 2])));
        }
        for group in 0..if pass == 1 { stride + rest.min(stride) } else { len.div_ceil(16) } {
            let member = |k| match pass {
                1 => group + k * stride + if group < stride { 0 } else { rest - rest.min(stride) },
                _ => (16 * group).min(len - 16) + k,
            };
            let members = || Vec::from_iter((0..16).map(member));
            steps.push(Step::Signs(members(), place(draw(key, pass), group), 0.0625));
            steps.extend(match (pass, undoes) {
                // These two commute, but for their rounding.
                (1, false) => vec![Step::Hadamard(members()), Step::MixLanes(members())],
                (1, true) => vec![Step::MixLanes(members()), Step::Hadamard(members())],
                _ => vec![Step::Deal(members())],
            });
        }
    }
    steps
}

fn stages(vectors: &mut [[f32; 16]], members: &[usize], distances: &[usize]) {
    for distance in distances {
        for (k, lane) in (0..256).map(|i| (i / 16, i % 16)).filter(|(k, _)| k & distance == 0) {
            let [a, b] = [k, k + distance].map(|k| vectors[members[k]][lane]);
            (vectors[members[k]][lane], vectors[members[k + distance]][lane]) = (a + b, a - b);
        }
    }
}

pub fn rotate(values: &mut [f32], key: u64, undoes: bool) {
    let vectors = values.as_chunks_mut::<16>().0;
    let mut steps = steps(vectors.len(), key, undoes);
    if undoes {
        steps.reverse();
    }
    for step in steps {
        match step {
            Step::Signs(members, first, size) => {
                for i in 0..16 * members.len() {
                    let is_negative = draw(0, (first + i) as u64) & 1 == 1;
                    vectors[members[i / 16]][i % 16] *= if is_negative { -size } else { size };
                }
            }
            Step::Hadamard(members) => stages(vectors, &members, &[1, 2, 4, 8]),
            Step::Deal(members) => {
                stages(vectors, &members, &[1, 2, 4, 8]);
                for (k, &at) in members.iter().enumerate() {
                    vectors[at] = std::array::from_fn(|lane| vectors[at][lane ^ k]);
                }
                stages(vectors, &members, &[4, 8, 1, 2]);
            }
            Step::MixLanes(members) => {
                for (distance, weight) in [(1, 1.0), (2, 0.8), (4, 1.0), (8, 1.199_593_4_f32)] {
                    for old in members.iter().map(|&at| (at, vectors[at])).collect::<Vec<_>>() {
                        vectors[old.0] = std::array::from_fn(|lane| {
                            let weight = if lane & distance == 0 { weight } else { -weight };
                            old.1[lane].mul_add(weight, old.1[lane ^ distance])
                        });
                    }
                }
            }
            Step::Turn([first, second], [cosine, sine]) => {
                for lane in 0..16 {
                    let (a, b) = (vectors[first][lane], vectors[second][lane]);
                    vectors[first][lane] = a.mul_add(cosine, b * sine);
                    vectors[second][lane] = a.mul_add(sine, -(b * cosine));
                }
            }
        }
    }
}
