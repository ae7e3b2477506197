"""Software that is newer than Debian's, as scripts/prefix installs it."""

import subprocess
import unittest
from pathlib import Path


def prefix(name):
    """The folder of the environment scripts/prefixes/NAME.yml. Skips the test if there is none."""
    script = Path(__file__).resolve().parents[2] / "scripts/prefix"
    found = subprocess.run([script, name], capture_output=True, text=True, check=False)
    if found.returncode:
        raise unittest.SkipTest(found.stderr.strip())
    return Path(found.stdout.strip())
