"""Keeps the collector away from PyTorch's modules, in every process that a test starts.

Walking them again and again is costly for a short script. The script's own objects are collected as
ever, and at the exit so are these. The `stock_python` fixture turns this off.
"""

import atexit
import gc
import os
import sys
from importlib.machinery import PathFinder, SourceFileLoader


class Freezing(SourceFileLoader):
    @classmethod
    def find_spec(cls, name, path=None, target=None):
        if name in ("torch", "torch._dynamo") and (spec := PathFinder.find_spec(name, path)):
            spec.loader = cls(name, spec.origin)
            return spec
        return None

    def exec_module(self, module):
        was_enabled = gc.isenabled()
        gc.disable()
        try:
            super().exec_module(module)
            gc.freeze()
        finally:
            if was_enabled:
                gc.enable()


# Only a GPU has a use for Triton.
if not os.path.exists("/dev/nvidiactl"):
    sys.modules["triton"] = None
    sys.meta_path.insert(0, Freezing)
    atexit.register(gc.unfreeze)
