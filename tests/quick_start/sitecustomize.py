"""Keeps the collector away from PyTorch's modules, in every process that a test starts.

Walking them during the import, and taking them apart at the exit, costs a short script a third of
its CPU. The script's own objects are collected as ever. The `stock_python` fixture turns this off.
"""

import gc
import os
import sys
from importlib.machinery import PathFinder, SourceFileLoader

# Frozen objects refer to the script's globals. Python frees them at the exit if this outlasts it.
SCRIPT = sys.modules["__main__"]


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


# Triton would print its frozen objects as leaks, and only a GPU has a use for it.
if not os.path.exists("/dev/nvidiactl"):
    sys.modules["triton"] = None
    sys.meta_path.insert(0, Freezing)
