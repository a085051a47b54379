//! The size of one step's error.

use crate::simulation::{Ring, Tree, tensor, tuned};

#[test]
fn error_at_256_workers_is_a_fraction_of_the_sum() {
    for (tree, most_error, most_residual) in
        [(Tree::direct(), 0.35, 2.0), (Tree::nested(), 0.55, 3.0)]
    {
        let mut ring = Ring::new(tree, vec![tensor(&[16, 128])], tuned(2, &[]));
        let error = (0..60).map(|_| ring.gaussian_step(1.0)).skip(30).sum::<f64>() / 30.0;
        assert!(error < most_error, "{error}");
        assert!(ring.residual_energy() < most_residual);
    }
}
