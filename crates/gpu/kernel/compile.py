"""Compiles the kernel with PyTorch's NVRTC, and prints what it takes: compile.py sm_90 CUBIN"""

import sys
from pathlib import Path

from cuda.bindings import nvrtc

HERE = Path(__file__).parent
EXACT = ["--fmad=false", "--ftz=false", "--prec-div=true", "--prec-sqrt=true"]

if __name__ == "__main__":
    architecture, cubin = sys.argv[1:]
    _, program = nvrtc.nvrtcCreateProgram((HERE / "codec.c").read_bytes(), b"codec.c", 0, [], [])
    options = [*EXACT, f"-arch={architecture}", f"-I{HERE}", "--ptxas-options=-v"]
    (failure,) = nvrtc.nvrtcCompileProgram(program, len(options), [o.encode() for o in options])
    nvrtc.nvrtcGetProgramLog(program, log := bytearray(nvrtc.nvrtcGetProgramLogSize(program)[1]))
    print(log.rstrip(b"\0").decode())
    if failure:
        sys.exit(1)
    nvrtc.nvrtcGetCUBIN(program, code := bytearray(nvrtc.nvrtcGetCUBINSize(program)[1]))
    Path(cubin).write_bytes(code)
