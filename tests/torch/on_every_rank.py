"""Tests that all ranks of a PyTorch job run together. jobs_test.py starts them."""

# ruff: noqa: F401

import unittest

from collective_cases import Movement, Reductions, SeveralTensorsOfARank
from ddp_cases import DataParallel
from group_cases import Groups, PointToPoint

if __name__ == "__main__":
    unittest.main(failfast=True, warnings="ignore")
