"""Checks before a job: of this `machine`, of its `network`, and a `rehearsal` among them all."""

from ringsum.doctor.check import Check, Grade

__all__ = ["Check", "Grade"]
