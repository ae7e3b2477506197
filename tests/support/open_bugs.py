"""Marks the test of a bug that is still open, which tests/open-bugs.md lists.

    @expected_to_fail
    def test_a_kill_is_reported_in_time(self):
        self.assertTrue(job.started)                      # The set-up: this must hold.
        promise(delay_s <= 2, f"it took {delay_s} s")     # The bug: this is expected not to.

Only a broken `promise` is excused, so a test that cannot be set up still fails. One that passes is
not a failure, since some bugs show only now and then. Nor is a `SpoiledSetUp`, though it fails a
test that has no mark. With the fix, delete the mark.
"""

import functools


class BrokenPromise(AssertionError):
    pass


class SpoiledSetUp(AssertionError):
    """What a busy machine can do to a job has ended it before the bug could show."""


def promise(kept, otherwise):
    if not kept:
        raise BrokenPromise(otherwise)


def expected_to_fail(test):
    @functools.wraps(test)
    def marked(self):
        try:
            test(self)
        except BrokenPromise as bug:
            print(f"Expected failure of {test.__name__}: {bug}", flush=True)
        except SpoiledSetUp as why:
            print(f"The open bug of {test.__name__} did not show: {why}", flush=True)
        else:
            print(f"The open bug of {test.__name__} did not show.", flush=True)

    return marked
