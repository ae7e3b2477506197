"""The parts of machines.py, which plays a plan of benchmark runs on many machines."""
