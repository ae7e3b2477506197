# What the README and the demo show

**Decision.** The README and the demo show only like beside like, with the other libraries tuned, even where we then lose. History stays out of the user's pages.

A cold read found that the user's pages were a lab notebook: 18,000 words and 17 commit hashes. The README's only chart
had no MPI in it. Its headline set our library buffers beside the others' private ones, and its code was not the code
that got the figure.

## The chart

- **Like beside like.** The script refuses to draw unless every library had private buffers. The README's code is that
  step, and a test holds it against the example that it comes from.
- **The whole step, not only communication.** Bars of communication alone would show a larger ratio, but the reader would
  have to learn the word "exposed" first. With compute and lateness as a pale part of each bar, the picture defines it.
- **Real rather than modelled.** The model has 8,192 ranks, but no MPI runs in it.

## The demo

The old demo showed three nearly equal rows, all of them ours. The first new one set us beside Open MPI on four emulated
nodes, with the settings that suit it on slow networks. We led by 13 ms to 21. Before keeping that we tried its other
settings, and the lead was gone. One rank 20 ms late, 16 ranks on 16 cores, private buffers, ms of communication in two
runs, on a machine whose other cores were busy:

| | as one node | as four nodes |
|---|--:|--:|
| Latecomer | 1.9, 1.9 | 5.5, 5.5 |
| Open MPI, nonblocking, as installed | 5.0, 4.5 | 4.8, 4.7 |
| with Rabenseifner's algorithm, and a malloc that keeps memory | 4.8, 5.1 | 5.8, 4.8 |
| with an eager limit of 4 MiB as well, as on slow networks | 4.9, 4.7 | 11.3, 8.9 |
| blocking, as installed | 6.7, 8.0 | 8.5, 9.6 |

So the demo shows both layouts, and Open MPI both tuned and blocking. Over loopback there is no wire to save, and every
MPI rank sends where one core of ours did. On two cores we lost that column outright, by 18 ms to 8. Shaped links would
show the gain between nodes, but they need root.

A busy machine flattered us instead: Open MPI's ranks spin, and it took 306 ms to our 32. The demo now counts the cores
that are really idle, starts fewer ranks, lets MPI yield if they still share cores, and says so.

MPI's own sums do not depend on arrival, since its order is fixed. So the second part does not pretend that they do. It
adds the same numbers plainly in the order of arrival, which is what a library that follows arrivals would otherwise give.

## Five minutes for the guarantees

The page had 2,250 words, and no sentence of it could go. It now holds the promises, the eight invariants and one line
for each limit. What a user needs only once a rank has been lost went to a page of its own: the quorum, blame, shrinking,
and the figures behind each limit.

## From 38,000 words to 30,000

A review found that the pages told each exception before the plain case. Ten guides had been rewritten, and `docs/` still had 38,400 words, by `wc -w docs/*.md`. New features then added about 1,200.

| Page | Before | After | Its fine print went to |
|---|--:|--:|---|
| failures | 3,830 | 1,976 | `src/protocol/recovery/README.md` |
| architecture | 2,706 | 432 | the READMEs of `src`, `src/engine` and `src/runtime` |
| api | 2,669 | 1,489 | those of `src/runtime` and `python` |
| algorithms | 2,198 | 558 | that of `src/protocol` |
| simulator | 1,711 | 852 | that of `tools/sim` |
| glossary | 596 | 315 | that of `src` |

**Most of those words were moved, and not deleted.** Nearly every sentence was a promise, a limit or a reason that still holds. So each page now has the plain case, and links to the full rules, which are unchanged.
The repository has more words than before, and the installed manual names those READMEs without containing them. The figures on performance stayed.

The page on LAMMPS was followed on three busy cores, from a finished build. It named rank 0, at the end of the box where the slab lies. On two ranks there the shim gained nothing (8.0 s against 7.6, one run each), so the page quotes the earlier runs of 16 ranks on a quiet machine.
