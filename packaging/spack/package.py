"""For Spack: copy this to packages/latecomer/ in a repository of your own, and in a checkout run
`spack dev-build latecomer@0.2.0`. There is no public address to fetch from yet."""

from spack.package import *


class Latecomer(CMakePackage):
    """Exact collectives for ranks that arrive at different times."""

    license("Apache-2.0")
    version("0.2.0")

    variant("tools", default=True, description="Build the latecomer command")
    variant("mpi", default=True, description="Build the shim for unmodified MPI programs")
    variant("pmix", default=True, description="Start under mpirun and srun through PMIx")
    variant("libfabric", default=True, description="Build the libfabric transport")
    variant("python", default=False, description="Install the Python package for Spack's Python")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("cmake@3.25:", type="build")
    depends_on("pkgconfig", type="build")
    depends_on("boost", type="build", when="+tools")
    depends_on("cli11@2.1:", type="build", when="+tools")
    depends_on("fmt@9:", type="build")
    depends_on("nlohmann-json@3.11:", type="build", when="+tools")
    depends_on("tomlplusplus@3.3:", type="build", when="+tools")
    depends_on("highway@1.0.3:")
    depends_on("hwloc@2.5:")
    depends_on("libsodium")
    depends_on("xxhash", type="build")
    depends_on("mpfr", when="+tools")
    depends_on("mpi", when="+mpi")
    depends_on("pmix", when="+pmix")
    depends_on("libfabric@1.11:", when="+libfabric")
    extends("python", when="+python")
    depends_on("py-numpy@1.21:", type="run", when="+python")

    requires("^openmpi", "^mpich", policy="one_of", when="+mpi", msg="the shim is for Open MPI or MPICH")
    conflicts("%gcc@:11", msg="Latecomer needs C++20's ranges")

    # The build takes up an optional dependency if pkg-config knows it.
    def cmake_args(self):
        arguments = [self.define("LATECOMER_BUILD_BENCHMARKS", False),
                     self.define("LATECOMER_MPICC", self.spec["mpi"].mpicc if self.spec.satisfies("+mpi") else ""),
                     self.define_from_variant("LATECOMER_BUILD_TOOLS", "tools")]
        if self.spec.satisfies("+python"):
            arguments.append(self.define("LATECOMER_PYTHON_DIR", self.spec["python"].package.platlib))
        return arguments
