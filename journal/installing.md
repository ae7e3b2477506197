# How is it installed without root?

**Decision.** One script makes an environment inside the prefix, and builds in it against the site's MPI.

On anything but Debian 12 a user met six obstacles in turn: GoogleTest was required, hwloc's pkg-config file lacked a dependency, half-found copies of ns-3 and Gloo broke the build, fmt 12 did not compile,
`mpich.pc` named a library that was not there, and RDMA and PMIx were left out without a word.

| Question | Options | Chosen |
|---|---|---|
| How is MPI found? | pkg-config. CMake's FindMPI. The wrappers' `-show`. | The last. FindMPI finds one MPI, and a build makes up to three shims. Libraries are linked by path, since `-L/usr/lib/...` would offer conda's compiler the system's C library. |
| Is MPI in the environment? | Yes. No. | No. A shim for an MPI that the site's programs do not use is worthless. |
| Where is the environment? | It is the prefix. It lies in the prefix. | In it, or the user's `PATH` would gain a compiler. |
| Whose C++ library do the shims use? | The environment's. A static copy. | The copy. A program that a shim is preloaded into loads its own first, which may be older than GCC 16's. |
| libfabric's and PMIx's headers, which conda-forge lacks? | Do without. Take the site's, last in the search. | The site's. Both libraries are opened at run time, so nothing is linked. |

The half-found libraries had one cause: conda's compiler has a C library of its own, while CMake searched `/usr`. Such a compiler now makes CMake ignore that prefix.

A wrong guess: that conda's `pkg-config` would read the system's files as the system's does. It derives each prefix from the file's place, and so sent us to `/usr/lib/include` for `pmix.h`.

With the includes that fmt needs, GCC 16.2 and Clang 23.1 found no error in the sources.

## What the check costs
`packaging.WithoutRoot` installs from a clone with GCC against Open MPI 5, and `WithoutRootByClang` from the archive of the sources against MPICH 5. Root plays both as `nobody`.
With a cold ccache on a crowded machine, GCC took 34 minutes of processor time and Clang 52. At first both tests had one home, and their two micromambas spoilt each other's downloads, despite its locks.
