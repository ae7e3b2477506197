"""`python -m latecomer.build_torch` compiles the PyTorch back end for this Python's PyTorch.

PyTorch's C++ interface changes with every release, so the package carries the back end's sources, and
notes beside the compiled module what that was built for. CXX and CXXFLAGS apply.
"""

from __future__ import annotations

import fcntl
import hashlib
import os
import shlex
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path

import torch

_PACKAGE = Path(__file__).parent
_SOURCES = _PACKAGE / "torch/native"
_MODULE = _PACKAGE / "torch/_backend.so"
_NOTE = _MODULE.with_suffix(".txt")
_COMMAND = f"{sys.executable} -m latecomer.build_torch"
_OLDEST_PYTORCH = (2, 14)


def _target() -> str:
    sources = hashlib.sha256(b"".join(path.read_bytes() for path in sorted(_SOURCES.rglob("*.[ch]*"))))
    return (f"PyTorch {torch.__version__} on {sys.implementation.cache_tag}{sys.abiflags}, "
            f"from sources {sources.hexdigest()[:8]}")


def _require_current_pytorch() -> None:
    if tuple(map(int, torch.__version__.split(".")[:2])) < _OLDEST_PYTORCH:
        raise ImportError(f"the latecomer back end needs PyTorch {'.'.join(map(str, _OLDEST_PYTORCH))} or later, "
                          f"and this is {torch.__version__}")


def _compile() -> None:
    from torch.utils.cpp_extension import include_paths, library_paths

    compiler = shlex.split(os.environ.get("CXX", "c++"))
    headers = (f"-isystem{folder}" for folder in (*include_paths(), sysconfig.get_path("include")))
    # As one unit, because most of the time goes to PyTorch's headers.
    others = (word for path in sorted(_SOURCES.glob("*.cpp")) if path.stem != "module" for word in ("-include", path))
    with tempfile.TemporaryDirectory(dir=_MODULE.parent) as scratch:
        unit, module = Path(scratch, "unit.o"), Path(scratch, "module.so")
        subprocess.run([*compiler, "-std=c++20", "-O2", "-DNDEBUG", "-fPIC", "-fvisibility=hidden",
                        f"-I{_SOURCES}", *headers,
                        *shlex.split(os.environ.get("CXXFLAGS", "")), *others, "-c", _SOURCES / "module.cpp",
                        "-o", unit], check=True)
        # Python has loaded all these before the module, so it needs no search path.
        subprocess.run([*compiler, "-shared", unit, "-o", module, f"-L{_PACKAGE}", "-llatecomer",
                        *(f"-L{folder}" for folder in library_paths()), "-lc10", "-ltorch_cpu", "-ltorch_python"],
                       check=True)
        _NOTE.write_text(_target())
        module.replace(_MODULE)


def require_built() -> None:
    """A package that was installed before PyTorch, or not by pip, is compiled now, by the first rank to come."""
    _require_current_pytorch()
    try:
        if not _MODULE.exists():
            with open(_MODULE.with_suffix(".lock"), "w") as lock:
                fcntl.lockf(lock, fcntl.LOCK_EX)
                if not _MODULE.exists():
                    print("latecomer: compiling the PyTorch back end, once. That takes a minute.", file=sys.stderr)
                    _compile()
    except (OSError, subprocess.CalledProcessError) as error:
        raise ImportError(f"the latecomer back end could not be compiled. With a C++20 compiler, and the right to "
                          f"write in {_MODULE.parent}, run: {_COMMAND}") from error
    if (built_for := _NOTE.read_text()) != _target():
        raise ImportError(f"the latecomer back end was built for {built_for}, but this is {_target()}. "
                          f"To build it again, run: {_COMMAND}")


if __name__ == "__main__":
    _require_current_pytorch()
    _compile()
