"""`pip install .` builds the library with CMake and puts it inside the package. It also compiles the
PyTorch back end, if this Python has PyTorch.

PREBUILT_LIBLATECOMER may name a library to take instead, such as build/lib/liblatecomer.so.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_py import build_py

ROOT = Path(__file__).parent.resolve()


def build_library(folder):
    subprocess.run(["cmake", "-S", ROOT, "-B", folder, "-DCMAKE_BUILD_TYPE=Release",
                    "-DLATECOMER_BUILD_TOOLS=OFF"], check=True)
    jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(len(os.sched_getaffinity(0))))
    subprocess.run(["cmake", "--build", folder, "--target", "latecomer", "-j", jobs], check=True)
    return folder / "lib/liblatecomer.so"


class BuildWithLibrary(build_py):
    def run(self):
        super().run()
        library = os.environ.get("PREBUILT_LIBLATECOMER") or build_library(Path(scratch, "cmake"))
        shutil.copy(library, Path(self.build_lib, "latecomer/liblatecomer.so"))
        Path(self.build_lib, "latecomer/version.txt").write_text(self.distribution.get_version())
        headers = Path(self.build_lib, "latecomer/torch/native/latecomer")
        headers.mkdir(exist_ok=True)
        for name in "latecomer.h", "extension.h":
            shutil.copy(ROOT / "include/latecomer" / name, headers)
        # pip hides the user's packages from a build by environment variables, which -E ignores. The rest of
        # the package needs no PyTorch, so it is the back end's import that tells of a failure here.
        subprocess.run([sys.executable, "-E", "-B", "-m", "latecomer.build_torch"], cwd=self.build_lib)


# By default setuptools would build in build/, which is CMake's.
with tempfile.TemporaryDirectory() as scratch:
    setup(version=re.search(r"Latecomer VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[1],
          # Optional, since the package does without it where Python's headers are missing.
          ext_modules=[Extension("latecomer._quick", ["python/quick.cpp"], include_dirs=["include"],
                                 libraries=["latecomer"], library_dirs=[f"{scratch}/lib/latecomer"],
                                 extra_compile_args=["-std=c++20", "-fno-exceptions"], optional=True)],
          cmdclass={"build_py": BuildWithLibrary},
          options={"build": {"build_base": scratch, "build_lib": f"{scratch}/lib"}})
