# For scripts/lint-python.
channels: [conda-forge]
dependencies:
  - ruff=0.16
  - mypy=2.3
