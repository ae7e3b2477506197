# Tracing a rank's script: tried in vain

Three open bugs come from what happens between two of the launcher's looks: [a named pipe's lost part](a-restart-skips-a-ranks-own-pipe.md), [a filter's failure](a-collected-filters-failure.md), and
[a stage that fails before it has loaded the library](nameless-stages-mix.md). Readers (models) of the manual found them. Their pages rejected `ptrace` by reasoning alone.

**The attempt.** A prototype ran as the rank under the unchanged launcher, and traced all processes below it. It failed the rank for a child that had failed, refused a further program after one, or refused a restart after any named pipe had been opened.

| Case | Untraced | Traced |
|---|---|---|
| `echo result > >(gzip >/dev/full)` | Code 0 | Code 1, as wanted |
| A kill after `read line <$folder/pipe` | The restart gets the second line | The restart is refused, as wanted |
| Rank 1's first program is missing | Its second meets rank 0's first | Both get an error, as wanted |
| `gzip` fails in the foreground, and the script has a fallback | Code 0 | **Code 1** |
| A `grep` on one rank finds nothing, before the first stage | The ranks meet | **Refused** |
| `gdb` as the rank | Works | **Cannot start its program** |
| A program built with AddressSanitizer | Code 0 | **Code 1,** since its check for leaks traces too |
| 200,000 system calls, while `open` is watched | 0.04 s | **6 s** |

**Why it was not kept.** It closes all three, but a process can have only one tracer, so debuggers and sanitizers break under any rule. A seccomp filter would mend only the last row.
And the tracer sees a failure that the script has dealt with just as one that it has not.

**Tests.** The three stay marked: `between_two_looks`, `before_the_launcher_has_seen_it` and `fails_unseen`. The last has since become [a limit](nameless-stages-mix.md#what-no-rule-can-tell).

**Cost.** None, since nothing has changed.
