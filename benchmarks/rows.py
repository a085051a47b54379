"""What is measured, and what it must reach. A case is the options of one `ringsum bench`."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

Figure = Callable[[str, str], float]
"""Takes a case and a field of its JSON, and gives the median over the repeats."""


@dataclass(frozen=True)
class Target:
    claim: str
    value: Callable[[Figure], float]
    at_most: float | None = None
    at_least: float | None = None

    def is_met_by(self, value: float) -> bool:
        return value <= self.at_most if self.at_most is not None else value >= (self.at_least or 0)


@dataclass(frozen=True)
class Row:
    title: str
    cases: Mapping[str, str]
    targets: list[Target] = field(default_factory=list)


def figure(case: str, name: str, unit: float = 1.0) -> Callable[[Figure], float]:
    return lambda figures: figures(case, name) / unit


def time_ratio(case: str, other: str) -> Callable[[Figure], float]:
    return lambda figures: figures(case, "median_seconds") / figures(other, "median_seconds")


def tail_over_floor(case: str) -> Callable[[Figure], float]:
    def value(figures: Figure) -> float:
        floor = figures(case, "median_seconds") / figures(case, "floor_multiple")
        return figures(case, "slowest_percent_seconds") / floor

    return value


def with_peers(job: str, *peers: str, pace: str = "--warmup 1 --steps 3") -> dict[str, str]:
    """Peers are slow and steady, so by default they take fewer steps."""
    cases = {"ringsum": job}
    for peer in peers:
        # Bare TCP moves as many bytes as ringsum has just done.
        before = "--backend ringsum " if peer == "tcp" else ""
        cases[peer] = f"{job} {before}--backend {peer} {pace}".strip()
    return cases


def torch_row(title: str, job: str, at_most: float) -> Row:
    """The step through DataParallel, over that of the same script without ringsum."""

    def period_ratio(case: str) -> Callable[[Figure], float]:
        def period(figures: Figure, case: str) -> float:
            return COMPUTE_SECONDS + figures(case, "median_seconds")

        return lambda figures: period(figures, case) / period(figures, "alone")

    dtypes = ["float32", "bfloat16"]
    cases = {dtype: f"{job} {COMPUTE} --backend torch --dtype {dtype}" for dtype in dtypes}
    cases["alone"] = f"{job} {COMPUTE} --backend torch-alone"
    targets = [Target(f"period over alone, {d}", period_ratio(d), at_most=at_most) for d in dtypes]
    return Row(f"PyTorch, 0.5 s forward and 1.0 s backward, {title}", cases, targets)


# Scaled jobs: values and link rate shrink together, so each has a wire floor of about 0.48 s.
AT_16 = "-n 16 --rate 1gbit --values 120e6"
AT_256 = "-n 256 --rate 100mbit --values 12e6"
AT_25_MBIT = "--rate 25mbit --values 3e6"
FULL_SIZE = "-n 4 --rate 10gbit --values 1.2e9"
COMPUTE = "--forward 0.5 --backward 1.0"
COMPUTE_SECONDS = 1.5
SCALING_WORKERS = [2, 4, 8, 16, 32, 64, 128, 256, 512, 1000]

ROWS = {
    "compression": Row(
        "16 workers, loopback, 16e6 values",
        {"ringsum": "-n 16 --values 16e6"},
        [Target("compression", figure("ringsum", "compression"), at_least=15)],
    ),
    "wire-16": Row(
        "16 workers, 1 Gbit/s, 120e6 values, blocking",
        with_peers(AT_16, "tcp", "gloo", "gloo-fp16"),
        [
            Target("over the floor", figure("ringsum", "floor_multiple"), at_most=1.25),
            Target("faster than Gloo", time_ratio("gloo", "ringsum"), at_least=13),
            Target("faster than Gloo float16", time_ratio("gloo-fp16", "ringsum"), at_least=7),
        ],
    ),
    "wire-256": Row(
        "256 workers, 100 Mbit/s, 12e6 values",
        with_peers(AT_256, "tcp")
        | {"uplinks": f"{AT_256} --oversubscription 4", "fifo": f"{AT_256} --queue fifo"},
        [
            Target("over the floor", figure("ringsum", "floor_multiple"), at_most=1.25),
            Target("behind 4:1 uplinks", figure("uplinks", "floor_multiple"), at_most=1.35),
            Target("with FIFO queues", figure("fifo", "floor_multiple"), at_most=1.5),
        ],
    ),
    "flush": Row(
        "a flush, 256 workers, 100 Mbit/s, 12e6 values",
        {"ringsum": f"{AT_256} --flush --warmup 1 --steps 3"},
        [Target("over float32's floor", figure("ringsum", "floor_multiple"), at_most=1.35)],
    ),
    "tail-16": Row(
        "1,000 steps at 16 workers",
        {"ringsum": f"{AT_16} --steps 1000"},
        [Target("slowest 1% over the floor", tail_over_floor("ringsum"), at_most=1.6)],
    ),
    "tail-256": Row(
        "1,000 steps at 256 workers",
        {"ringsum": f"{AT_256} --steps 1000"},
        [Target("slowest 1% over the floor", tail_over_floor("ringsum"), at_most=1.6)],
    ),
    "overlap": Row(
        "0.5 s forward and 1.0 s backward, overlapped",
        {"16": f"{AT_16} {COMPUTE}", "256": f"{AT_256} {COMPUTE}"},
        [
            Target("seconds exposed at 16", figure("16", "median_seconds"), at_most=0.1),
            Target("seconds exposed at 256", figure("256", "median_seconds"), at_most=0.1),
        ],
    ),
    "micro-batches": Row(
        "16 workers, 1.5 s of compute, of which the last backward pass is 0.25 s",
        {
            backend: f"{AT_16} --forward 1.25 --backward 0.25 --backend {backend}"
            for backend in ["ringsum", "torch"]
        },
    ),
    "torch-loopback": torch_row("2 workers on loopback", "-n 2 --values 1.2e9", 1.04),
    "torch-10gbit": torch_row("4 workers, 10 Gbit/s", FULL_SIZE, 1.04),
    "torch-device": torch_row("a simulated device", "-n 2 --values 1.2e9 --device simulated", 1.07),
    "torch-64": torch_row("64 workers, 100 Mbit/s", "-n 64 --rate 100mbit --values 12e6", 1.05),
    "full-size": Row(
        "4 workers, 10 Gbit/s, 1.2e9 values",
        with_peers(FULL_SIZE, "tcp", "gloo", "gloo-fp16"),
        [
            Target("faster than Gloo", time_ratio("gloo", "ringsum"), at_least=10),
            Target("core-seconds a step", figure("ringsum", "cpu_seconds"), at_most=3),
            Target(
                "memory over the gradient", figure("ringsum", "memory_bytes", 4.8e9), at_most=3.3
            ),
        ],
    ),
    "small-step": Row(
        "16 workers, 1 Gbit/s, 1,024 values",
        with_peers("-n 16 --rate 1gbit --values 1024 --mix one --steps 200", "gloo", pace=""),
        [Target("faster than Gloo", time_ratio("gloo", "ringsum"), at_least=3)],
    ),
    "many-tensors": Row(
        "512 workers, 25 Mbit/s, 600 small tensors",
        {mix: f"-n 512 {AT_25_MBIT} --mix {mix}" for mix in ["small", "one"]},
        [Target("over one tensor's time", time_ratio("small", "one"), at_most=1.2)],
    ),
    "slow-link": Row(
        "256 workers, one link at a tenth, nobody evicted",
        {"healthy": AT_256, "slow": f"{AT_256} --slow-link 10mbit --warmup 10"},
        [Target("over the healthy step", time_ratio("slow", "healthy"), at_most=6)],
    ),
    "scaling": Row(
        "2 to 1,000 workers, 25 Mbit/s, 3e6 values",
        {str(count): f"-n {count} {AT_25_MBIT}" for count in SCALING_WORKERS},
        [
            Target("1,000 workers over 256", time_ratio("1000", "256"), at_most=1.5),
            Target("seconds for 1,000 to join", figure("1000", "join_seconds"), at_most=15),
            Target("sockets a worker at 1,000", figure("1000", "sockets"), at_most=200),
        ],
    ),
}
