"""The `tc` lines that hold one direction of a link to a rate."""

_KIB = 1024
# A sender is slowed by its own socket buffers, so its queue should never drop.
_HOST_QUEUE_BYTES = 32 * 1024 * _KIB
HOST_QUEUE_PACKETS = 20_000


def host_shaper(device: str, rate: float) -> str:
    return _token_bucket(device, rate, _HOST_QUEUE_BYTES)


def priority_queue(device: str) -> str:
    """Goes beneath `host_shaper`, and outlives a change of its rate."""
    return f"qdisc add dev {device} parent 1:1 pfifo_fast"


def port_shaper(device: str, rate: float) -> str:
    """A switch port's queue is short, and drops under incast."""
    return _token_bucket(device, rate, max(512 * _KIB, 2 * _burst_bytes(rate)))


def no_shaper(device: str) -> str:
    return f"qdisc delete dev {device} root"


def _token_bucket(device: str, rate: float, queue_bytes: int) -> str:
    return (
        f"qdisc replace dev {device} root handle 1: "
        f"tbf rate {rate:.0f}bit burst {_burst_bytes(rate)} limit {queue_bytes}"
    )


def _burst_bytes(rate: float) -> int:
    # The bucket must hold one offloaded segment with its headers, or the kernel cuts every one
    # into packets, and about a millisecond of traffic, or late timers waste the link.
    return max(72 * _KIB, int(rate / 1e9 * 128 * _KIB))
