"""The guide's first commands build a wheel that installs, and sums, under a real glibc 2.28."""

import os
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

import guide
import pytest
from machine_room import ROOT
from support import needs_root

pytestmark = [needs_root, pytest.mark.long, pytest.mark.timeout(1800)]
SUM = """
import os, numpy as np, ringsum
with ringsum.join({"x": (100_000,)}, straggler_wait=float("inf")) as ring:
    values = np.random.default_rng(0).standard_normal(100_000, np.float32)
    total = ring.allreduce({"x": values}).sums["x"]
assert np.corrcoef(total, values)[0, 1] > 0.8 and 1.5 < total.std() < 2.5
print("summed under", os.confstr("CS_GNU_LIBC_VERSION"))
"""


def test_the_wheel_installs_and_sums_under_glibc_2_28(tmp_path):
    # This environment sees ours, so as not to download PyTorch again.
    subprocess.run([sys.executable, "-m", "venv", user := tmp_path / "user"], check=True)
    (packages,) = user.glob("lib/*/site-packages")
    (packages / "ours.pth").write_text(
        f"import site; site.addsitedir({sysconfig.get_path('purelib')!r})"
    )
    env = os.environ | {"PATH": f"{user}/bin:{os.environ['PATH']}"}
    subprocess.run(["bash", "-euc", guide.INSTALL], cwd=ROOT, env=env, check=True)
    assert (packages / "ringsum/_core.abi3.so").exists()

    old = ["python=3.10", "libstdcxx", "sysroot_linux-64=2.28"]
    prefix = subprocess.check_output([ROOT / "scripts/install-conda", *old], text=True).strip()
    (wheel,) = (ROOT / "dist").glob("ringsum-*.whl")
    download = [sys.executable, "-m", "pip", "download", wheel, "--dest", tmp_path / "wheels"]
    download += ["--python-version=3.10", "--only-binary=:all:"]
    download += [
        f"--platform=manylinux{v}_{os.uname().machine}" for v in ("2014", "_2_27", "_2_28")
    ]
    subprocess.run(download, check=True)

    # Nothing of this machine's own libraries or network is in there.
    (libraries,) = Path(prefix).glob("*/sysroot/lib64")
    inside = [shutil.which("bwrap"), "--unshare-net", "--dev", "/dev", "--proc", "/proc"]
    inside += ["--ro-bind", libraries, "/lib64", "--ro-bind", prefix, prefix]
    inside += ["--bind", tmp_path, "/tmp"]
    env = {"HOME": "/tmp", "PATH": f"/tmp/old/bin:{prefix}/bin"}
    env["LD_LIBRARY_PATH"] = f"{prefix}/lib"  # NumPy wants the C++ library and zlib.
    for command in (
        ["python", "-m", "venv", "/tmp/old"],
        ["pip", "install", "--no-index", "--find-links=/tmp/wheels", f"/tmp/wheels/{wheel.name}"],
    ):
        subprocess.run([*inside, *command], env=env, check=True)
    run = [*inside, "ringsum", "run", "-n", "2", "--", "python", "-c", SUM]
    assert subprocess.check_output(run, env=env, text=True).count("summed under glibc 2.28") == 2
