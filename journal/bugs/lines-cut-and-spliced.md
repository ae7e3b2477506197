# Lines of output were cut and spliced

**Found by** an independent tester (a model) of the tools.

**Showed,** with exit code 0. Lines over 64 KiB had other ranks' text inside them. Rows that end in CR LF were joined. With `2>&1`, an unfinished `12` and another rank's `34` gave `1234`.
A lost host's half line came after the job's result.

**Cause.** The relay held 64 KiB, took CR for a whole ending, and kept each stream's unfinished line apart. The command left a lost host's pipes open.

**Fix.** It holds 4 MiB. After a CR the line stays that rank's: if another writes next, the relay adds the LF, and drops the rank's own if that follows. To hold the CR back would have needed a timer for progress bars,
and C can keep the LF in its buffer for any time. Streams that lead to one file share their state. A host's pipes close when it ends or is lost.

**Tests.** `launch.Output.Keeps*`, `launch.Output.JoinsNoLines*`, and `a_lost_hosts_half_line_comes_before_later_lines` in `launch.HostsOnOneMachine`.

**Cost.** Progress bars of several ranks scroll, where they overwrote each other.
