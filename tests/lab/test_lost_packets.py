"""A link resends soon on a network that loses packets, and only there."""

import subprocess
import sys

from support import needs_root

# Each step sums how many of the workers' busy links have a short timeout, and how many a long one.
SCRIPT = r"""
import re, subprocess, sys
import numpy as np
import ringsum

def timeouts():
    listing = subprocess.check_output(["ss", "-tin"], text=True)
    links = re.findall(r"rto:([\d.]+) .*bytes_sent:(\d+)", listing)
    short = [float(ms) < 50 for ms, sent in links if int(sent) > 100_000]
    return np.array([sum(short), len(short) - sum(short)], "f4")

with ringsum.join({"weight": (1 << 16,), "links": (2,)}, bits=32) as ring:
    for step in range(1000):
        gradients = {"weight": np.ones(1 << 16, "f4"), "links": timeouts()}
        short, long = ring.allreduce(gradients).sums["links"]
        if step >= 50 and long and sys.argv[1] == "clean":
            sys.exit(f"{short} links have a short timeout" if short else 0)
        if short >= 2 and not long and sys.argv[1] == "lossy":
            sys.exit(0)
sys.exit(f"{short} links have a short timeout, and {long} a long one")
"""


def run(network, *options):
    lab = [sys.executable, "-m", "ringsum", "lab", "-n2", *options]
    subprocess.run([*lab, "--", sys.executable, "-c", SCRIPT, network], check=True)


@needs_root
def test_links_keep_a_long_timeout_on_a_clean_network():
    run("clean")


@needs_root
def test_links_get_a_short_timeout_once_packets_are_lost():
    run("lossy", "--loss=0.02")
