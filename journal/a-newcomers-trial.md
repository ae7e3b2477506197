# Can a newcomer follow the README, LAMMPS and pip?

**Finding.** Every command of ours worked. The manual did not say what pip needs, nor that four ranks show no speed-up.

The newcomer was a model that had not seen the project. It followed the README and the LAMMPS page at aef570bd, as root on Debian 12, with the packages installed and a warm compiler cache.
It had four cores of a busy machine, so all times are rough, and Open MPI was told not to bind its ranks. `lammps-examples` was unpacked into a folder, and not installed.

| Step | Outcome | Mended |
|---|---|---|
| `make demo` | Works, in 86 s. | The README's "a few minutes" needs that cache. It now allows ten, from [the 38 core-minutes of an install](a-new-user.md). |
| `make check` | Of 935 tests none failed, and a few were skipped, in 187 s. With the build, 269 s. | |
| The MD loop | It prints four equal lines, and nothing said that this is the point. | The README does. |
| LAMMPS, rigid bodies, with 4 ranks for the page's 16 | **No speed-up to be seen:** 1.72 s (1.70 to 1.81) with the shim, and 1.82 (1.68 to 1.93) without, in five runs in turn. In two earlier pairs, the shim lost by 9 and 22%. | The page says to expect little on four. |
| LAMMPS, the late rank | Names rank 0, with 48% of the time. Two idle communicators follow, unexplained. | The page has this output, and says to ignore those. |
| `pip install git+file://...`, in an empty environment | **Stops:** pip fetches setuptools, and the machine has no PyPI. | The manual names `--no-build-isolation`. |
| The same with that option, beside PyTorch 2.14 | Works, after 19 core-minutes. `train_ddp.py` then gives four ranks the same weights, outside the checkout. | The manual had no git URL, no time, and no word of the headers that this needs, or that PyTorch must come first. |
| `pip install .`, given the library from the row above | Works, with the same weights. | |

`torchrun` was run as `python -m torch.distributed.run`. Not tried: plain `make`, pip with PyPI, 16 ranks, `scripts/install` and `make test`.

## The cut

`docs/` went from 29,800 words to about 28,500. Most of what went stood a second time in a component's own page, to which the manual now links. Fortran's requests became one rule in place of a column.
*Script* has two meanings, a table of messages and a shell script. A setting and many files bear the first, so we kept both, and the glossary tells them apart.
