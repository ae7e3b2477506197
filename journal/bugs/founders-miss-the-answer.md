# An outage as the job was founded lost it

**Found by** an independent tester (a model) of the launcher's fixes.

**Showed.** Under `--max-restarts`, three of five launchers missed node 0's answer. Once back, they were "too many replacements".

**Cause.** A founder drops its random name only when it gets that answer, so these counted as newcomers.

**Fix.** Node 0 remembers its answers by those names, and repeats one unless the place has been granted to another since.

**Test.** `of_founders_that_have_missed_the_answer` in `launch.KeptPlaces`.

**Cost.** None is known. Nothing was timed.
