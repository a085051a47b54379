"""JAX, over the NumPy interface. A worker that restarts takes the weights from the others.

ringsum run -n 3 --restarts 1 -- python examples/frameworks/with_jax.py
"""

import zlib

import jax
import jax.numpy as jnp
import numpy as np
import ringsum
import typer

SHAPES = {"hidden": (64, 256), "output": (256, 64)}


@jax.jit
@jax.value_and_grad
def loss_and_gradients(weights, x):
    """The task is to reverse a vector."""
    return jnp.mean((jnp.tanh(x @ weights["hidden"]) @ weights["output"] - x[:, ::-1]) ** 2)


def main(steps: int = 300):
    rng = np.random.default_rng()
    weights = {
        k: (rng.normal(size=s) / np.sqrt(s[0])).astype(np.float32) for k, s in SHAPES.items()
    }
    momenta = {name: np.zeros_like(values) for name, values in weights.items()}

    def apply(step):
        for name, momentum in momenta.items():
            momentum[...] = 0.9 * momentum + step.sums[name] / len(step.members)
            weights[name] -= 0.5 * momentum
        if (step.number + 1) % 50 == 0:
            print(f"step {step.number + 1}: loss {step.sums['loss'] / len(step.members):.3f}")

    # ringsum copies these arrays in place, to the first workers and to any that comes later.
    state = [*weights.values(), *momenta.values()]
    with ringsum.join(SHAPES | {"loss": ()}, exact=["loss"], state=state, same_start=True) as ring:
        while ring.next_step < steps:
            if missed := next(ring.catch_up(), None):
                apply(missed)
                continue
            loss, gradients = loss_and_gradients(weights, rng.normal(size=(32, 64)))
            try:
                apply(ring.allreduce(jax.device_get(gradients | {"loss": loss})))
            except ringsum.StaleGradient:
                continue
    print(f"weights {zlib.crc32(b''.join(w.tobytes() for w in weights.values())):08x}")


if __name__ == "__main__":
    typer.run(main)
