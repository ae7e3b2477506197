# All that Latecomer is built with, for a machine on which you are not root: see docs/installing.md.
# It has no MPI, since a shim must be built against the one that your programs use.
name: latecomer
channels: [conda-forge]
dependencies:
  - gcc=16
  - gxx=16
  - cmake>=3.25
  - ninja
  - pkg-config
  - fmt>=12
  - libhwy
  - libsodium
  - xxhash
  # For the `latecomer` command.
  - cli11
  - libboost-headers
  - libhwloc
  - mpfr
  - nlohmann_json
  - tomlplusplus
  # hwloc's pkg-config file asks for these.
  - libxml2-devel
  - liblzma-devel
  - zlib
