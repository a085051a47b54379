"""A release of a framework that an integration cannot work with is refused by name."""

import os
import subprocess
import sys

import pytest


@pytest.mark.parametrize(
    ("package", "release"),
    [
        ("transformers", "4.56.2"),
        ("transformers", "5.28.0"),
        ("lightning", "2.3.3"),
        ("speechbrain", "1.0.2"),
        ("accelerate", "2.0.0"),
    ],
)
def test_an_unsupported_release_is_refused_before_any_of_it_is_imported(tmp_path, package, release):
    (info := tmp_path / f"{package}-{release}.dist-info").mkdir()
    (info / "METADATA").write_text(f"Name: {package}\nVersion: {release}\n")
    (tmp_path / f"{package}.py").touch()  # It has none of the names that the integration imports.
    command = [sys.executable, "-c", f"import ringsum.integrations.{package}"]
    env = os.environ | {"PYTHONPATH": str(tmp_path)}
    error = subprocess.run(command, env=env, capture_output=True, text=True).stderr.splitlines()[-1]
    assert f"Unsupported: {package} {release}" in error
    assert f"ringsum[{package}]" in error
