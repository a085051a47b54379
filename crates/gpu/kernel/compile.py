"""Compiles the kernel with NVRTC: compile.py LIBRARY [sm_90 ...]

With no architecture it writes codec.ptx, which the crate embeds, so that a build needs no toolkit.
Otherwise it prints what each kernel takes of that architecture's registers.
"""

import ctypes
import hashlib
import sys
from pathlib import Path

HERE = Path(__file__).parent
EXACT = ["--fmad=false", "--ftz=false", "--prec-div=true", "--prec-sqrt=true"]


def first_line() -> str:
    sources = b"".join(each.read_bytes() for each in sorted(HERE.glob("*.[ch]")))
    digest = hashlib.sha256(sources + repr(EXACT).encode()).hexdigest()
    return f"// Made by `make kernel` from sources with the digest {digest}\n"


def build(library: str, *options: str) -> tuple[str, str]:
    """The PTX, and the log."""
    nvrtc, program = ctypes.CDLL(library), ctypes.c_void_p()

    def text(name: str) -> str:
        nvrtc[f"nvrtcGet{name}Size"](program, ctypes.byref(size := ctypes.c_size_t()))
        nvrtc[f"nvrtcGet{name}"](program, buffer := ctypes.create_string_buffer(size.value))
        return buffer.value.decode()

    source = (HERE / "codec.c").read_bytes()
    nvrtc.nvrtcCreateProgram(ctypes.byref(program), source, b"codec.c", 0, None, None)
    words = [each.encode() for each in (*options, *EXACT, "--std=c++17", f"-I{HERE}")]
    if nvrtc.nvrtcCompileProgram(program, len(words), (ctypes.c_char_p * len(words))(*words)):
        sys.exit(text("ProgramLog"))
    return text("PTX"), text("ProgramLog")


if __name__ == "__main__":
    library, *architectures = sys.argv[1:]
    # NVRTC looks for this only among the system's libraries, and those that are loaded.
    ctypes.CDLL(str(next(Path(library).parent.glob("libnvrtc-builtins.so.*"))))
    for each in architectures:
        print(build(library, f"-arch={each}", "--ptxas-options=-v")[1])
    if not architectures:
        (HERE / "codec.ptx").write_text(first_line() + build(library, "-arch=compute_70")[0])
