"""The library and the command need no function that glibc 2.28 lacks."""

import re
import unittest

from programs import BIN, LATECOMER, ProgramTest, run

# Functions that later releases have only moved or revised, and those that their own headers bring in.
OLDER = r"(__|pthread_|sem_|timer_|shm_|dl).*|[fl]?stat(at)?(64)?|(log|exp|pow|fmod|hypot)(2|10)?f?|openpty|forkpty"


class OldGlibc(ProgramTest):
    def test_no_newer_function_is_used(self):
        symbols = self.output_of(run("nm", "--dynamic", "--undefined-only", LATECOMER,
                                     *(BIN.parent / "lib").glob("liblatecomer*.so")))
        used = re.findall(r"(\w+)@GLIBC_2\.(\d+)", symbols)
        self.assertTrue(used)
        self.assertEqual([name for name, minor in used if int(minor) > 28 and not re.fullmatch(OLDER, name)], [])


if __name__ == "__main__":
    unittest.main()
