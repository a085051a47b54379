//! The rotation, as a list of steps. Each is its own transpose, so the list backwards undoes it.

use crate::draw;

/// A vector is 32 neighbouring values.
type Vector = [i16; 32];

enum Step {
    /// Of these vectors, with the first vector of the table to use.
    Quarters(Vec<usize>, usize),
    /// A Hadamard stage between the members that are so far apart in the list.
    Stage(Vec<usize>, usize),
    /// Lane `i` of this vector takes the value of lane `i ^ distance`.
    Deal(usize, usize),
    /// Two vectors, with each lane's cosine and sine.
    Turn([usize; 2], Vec<[i16; 2]>),
    /// Of this vector, with its first sign's place in the table.
    Signs(usize, usize),
    MixLanes(usize),
}

fn scale(value: i16, factor: i16) -> i16 {
    ((i32::from(value) * i32::from(factor) + (1 << 14)) >> 15) as i16
}

fn angle(place: usize) -> [i16; 2] {
    let bits = draw(3, place as u64);
    let tangent = (bits % 1024) as f64 / 1024.0;
    let sides = [(1.0 - tangent * tangent, 10), (2.0 * tangent, 11)];
    sides.map(|(side, bit)| {
        (11_585.0 * side / (1.0 + tangent * tangent)).round() as i16
            * [1, -1][(bits >> bit) as usize % 2]
    })
}

fn short_steps(len: usize, key: u64) -> Vec<Step> {
    let mut steps = Vec::new();
    for round in 0..4 {
        let first = draw(key, round) as usize % 1024;
        steps
            .extend((0..len).flat_map(|at| [Step::Signs(at, first + 32 * at), Step::MixLanes(at)]));
        let distance = ((1 << round) % len).max(1);
        let turn = |at| Step::Turn([at, (at + distance) % len], vec![[26_214, 19_661]; 32]);
        steps.extend((0..len).filter(|_| len > 1).map(turn));
    }
    steps
}

fn steps(len: usize, key: u64) -> Vec<Step> {
    let (mut steps, groups) = (Vec::new(), len.div_ceil(16));
    let pace = (len << 16).div_ceil(16 * groups);
    let passes = if (1..=8).contains(&(len % 16)) { 3 } else { 2 };
    for (pass, group) in (0..passes).flat_map(|pass| (0..groups).map(move |group| (pass, group))) {
        let is_far = pass == 1;
        let member = |k: usize| {
            if is_far {
                ((group + k * groups) * pace) >> 16
            } else {
                (16 * group).min(len - 16) + k
            }
        };
        let members = Vec::from_iter((0..16).map(member));
        let bits = draw(draw(key, pass), group as u64) as usize;
        let stage = |distance| Step::Stage(members.clone(), distance);
        if is_far {
            let angles =
                |pair: usize| (0..32).map(|lane| angle(32 * (bits % 32 + pair) + lane)).collect();
            steps.extend(
                (0..8).map(|pair| {
                    Step::Turn([members[2 * pair], members[2 * pair + 1]], angles(pair))
                }),
            );
        } else {
            steps.extend([Step::Quarters(members.clone(), bits % 32), stage(1)]);
        }
        steps.extend([2, 4, 8].map(stage));
        steps.extend(
            (0..16)
                .map(|k| Step::Deal(members[k], if is_far { k % 8 + k / 8 * 16 } else { 2 * k })),
        );
        steps.push(Step::Quarters(members.clone(), (bits >> 8) % 32));
        steps.extend([1, 2, 4, 8].map(stage));
    }
    steps
}

fn mix_lanes(mut vector: Vector) -> Vector {
    let turns =
        [[23_170, 23_171], [20_470, 25_587], [23_171, 23_170], [25_170, 20_981], [23_170, 23_171]];
    for (distance, [cosine, sine]) in [1, 2, 4, 8, 16].into_iter().zip(turns) {
        vector = std::array::from_fn(|lane| {
            let cosine = if lane & distance == 0 { cosine } else { -cosine };
            scale(vector[lane], cosine) + scale(vector[lane ^ distance], sine)
        });
    }
    vector
}

/// The arithmetic is checked, so a test also shows that nothing overflows.
pub fn rotate(values: &mut [i16], key: u64, undoes: bool) {
    let vectors: &mut [Vector] = values.as_chunks_mut().0;
    let len = vectors.len();
    let mut steps = if len < 16 { short_steps(len, key) } else { steps(len, key) };
    if undoes {
        steps.reverse();
    }
    for step in steps {
        match step {
            Step::Quarters(members, first) => {
                for i in 0..512 {
                    let quarter =
                        [8191, 8193, -8191, -8193][draw(2, (32 * first + i) as u64) as usize % 4];
                    let value = &mut vectors[members[i / 32]][i % 32];
                    *value = scale(*value, quarter);
                }
            }
            Step::Stage(members, distance) => {
                for (k, lane) in
                    (0..512).map(|i| (i / 32, i % 32)).filter(|(k, _)| k & distance == 0)
                {
                    let [first, second] = [members[k], members[k + distance]];
                    let [a, b] = [vectors[first][lane], vectors[second][lane]];
                    (vectors[first][lane], vectors[second][lane]) = (a + b, a - b);
                }
            }
            Step::Deal(at, distance) => {
                vectors[at] = std::array::from_fn(|lane| vectors[at][lane ^ distance])
            }
            Step::Turn([first, second], angles) => {
                for (lane, [cosine, sine]) in angles.into_iter().enumerate() {
                    let (a, b) = (vectors[first][lane], vectors[second][lane]);
                    vectors[first][lane] = scale(a, cosine) + scale(b, sine);
                    vectors[second][lane] = scale(a, sine) - scale(b, cosine);
                }
            }
            Step::Signs(at, first) => {
                for lane in 0..32 {
                    vectors[at][lane] *= [1, -1][draw(0, (first + lane) as u64) as usize % 2];
                }
            }
            Step::MixLanes(at) => vectors[at] = mix_lanes(vectors[at]),
        }
    }
}
