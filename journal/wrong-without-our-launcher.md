# Scripts that go just as wrong without our launcher

Some wrong successes are [rules of use](../docs/launching.md#shell-scripts). Each was played once without any of our code, under Debian 12's MPICH and Open MPI, or under `torchrun` 2.14 with Gloo. `./p X` sums X over all ranks.

| Case | The ranks' script | Without us |
|---|---|---|
| Two stages mix | `{ [ rank = 0 ] && ./p 1; } \|\| ./p 10` | Both MPIs: the sum is 11, exit code 0 |
| No environment | `env -i ./p 1` | Both MPIs: two jobs of one rank, exit code 0 |
| A killed feeder | `sh -c 'seq 40; kill $$' \| wc -l` | Both MPIs: 40, exit code 0 |
| A filter that fails unseen | `echo result > >(gzip >/dev/full)` | Both MPIs: no output, exit code 0 |
| A filter that gets TERM | `exec 9> >(exec tac >out); echo result >&9; kill $!` | Both MPIs: an empty file, exit code 0 |
| A restart and a named pipe | `read line <pipe`, and a crash | `torchrun --max_restarts 1`: the second line for the first, exit code 0 |
| A machine skips a start | Node 0 has input 1 and node 1 has 10, under one `--rdzv_id` | `torchrun`: the sum is 11 |

Earlier attempts at these, and why no rule tells them from right scripts, are with [the stages](bugs/nameless-stages-mix.md#what-no-rule-can-tell), [the feeder](bugs/a-death-looks-like-the-end-of-input.md#a-feeder-that-somebody-else-signals-tried-in-vain) and [the names](bugs/one-name-two-jobs.md#what-remains-is-a-job-that-is-started-twice-on-purpose).
