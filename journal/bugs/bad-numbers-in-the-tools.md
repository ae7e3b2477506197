# Bad numbers aborted `sim` and hung `report`

**Showed.** `sim --engine-cost-scale nan` broke an invariant. `report --perfetto` did not end on a record with a node numbered 4,000,000,000.

**Cause.** NaN fails every comparison, so it passes a check of a range. The trace names every node up to the highest.

**Fix.** Every floating-point option of every command refuses NaN. A record is refused if a rank's node is not below the number of ranks.

**Test.** `test_nan_is_in_no_range` in `tests/sim/commands_test.py`, and `record.RecordFile.ANodeThatCannotExistIsNamed`.

**Cost.** None.
