# Commands destroyed earlier results

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** A `sweep -o` that was refused, or a `bench --record` that lost a rank, left the earlier file empty. `report a.json -o a.json` overwrote its input.
A workload that a full disk had cut short was played, with the earlier one's bursts.

**Cause.** Six places opened their outputs themselves, two of them before the work, to find a bad path early.

**Fix.** `write_files` writes drafts beside the files, and renames them when all are whole. A workload's `workload.toml` is missing while its tables are swapped. Only regular files are
replaced, behind any links and with their modes. The early check makes a draft and removes it, and refuses a file that the command has read, or is to write twice.

**Test.** `cli.Outputs`.

**Cost.** The output's folder must be writable, and have room for both versions. A hard link keeps the old contents. `workload W W` is refused.
