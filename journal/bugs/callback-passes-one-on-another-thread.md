# A callback could pass an earlier one on another thread, unrefused

**Showed.** `torch.MendedCallbacks` failed once in CI, and its output was lost. Twelve runs under load had passed since. We then read its first test, and repeated that test's race within one job, beside eight busy loops on four cores.
One round of 150 summed two different collectives. The program is wrong on any back end, but [we promise it a mismatch](callbacks-issue-in-any-order.md). That this was CI's failure is likely, and not shown.

**Cause.** A callback waits up to 1 s for an earlier one of its function that runs on another thread. That wait had three holes. The last two were found by reading.

- It ended once the earlier one had counted a collective, which it does just before that takes its turn. If it lost its core there, the later one went first.
- It was measured by the clock, so a stall of the whole process used it up.
- It looked for running callbacks, and then for unstarted ones. One that started in between escaped both.

**Fix.** The wait lasts until the earlier callback has returned, counts at most 20 ms for each look, and looks for unstarted ones first.
Telling Python when a turn has been taken would keep more overlap, but needs the GIL again in the middle of each such call.

**Tests.** The three that begin with `test_nor_if` in `torch.MendedCallbacks`. Each makes one interleaving certain, and gave the wrong sum before the fix.
The test before them now joins its thread, which could otherwise still be in C++ as Python exits. The loop above then gave no sum in 900 rounds, under a like load.

**Later.** We played each of that class's eleven programs 100 times in forked ranks, on three cores of a machine with a load of about 100. None gave a wrong outcome.
Reading found one more way to fail, in a test itself. `test_a_callback_that_fails_after_a_wait_is_noticed` kept its callback from running within its line by a sleep of 0.3 s. With rank 0 made 0.35 s late, it hung. It now waits for a message.

**Cost.** Callbacks of one function that run on different threads, and issue collectives, now overlap only after 1 s. That concerns futures of the program's own or of another back end. It was not timed.
