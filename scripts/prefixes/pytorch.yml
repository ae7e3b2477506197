# For the tests with a current PyTorch.
channels: [conda-forge]
dependencies:
  - python=3.13
  - pytorch-cpu=2.14
  - numpy
  - pip
  - setuptools
  - wheel
