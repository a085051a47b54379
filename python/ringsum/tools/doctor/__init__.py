"""Checks before a job: of this `machine`, its `network` and its `residuals`, and a `rehearsal`."""

from ringsum.tools.doctor.check import Check, Grade

__all__ = ["Check", "Grade"]
