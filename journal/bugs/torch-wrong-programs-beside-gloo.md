# Four wrong programs, played on Gloo and on our back end

[The manual](../../docs/pytorch.md#what-your-program-must-see-to) says that these give wrong values with Gloo too. A review (by a model) found that no run had shown it, though their marked tests had gone in 20c22e1b.
The first three are those tests' own programs. Each ran five times on two ranks, with PyTorch 2.14.1. Gloo's runs did not import our package.

| Program | Right | Gloo | Latecomer |
|---|---|---|---|
| An exception makes one rank skip its sum of 1, and go on to that of 100. | an error | 101 | 101 |
| A callback fails before its sum of 1, which the other rank makes outside a callback. The failed rank goes on to its sum of 10. | an error | 11 | 11 |
| One rank's spare callback hides that the other's has been passed on a thread. | an error | 11 | 11 |
| A callback writes the input of the next line's asynchronous `reduce_scatter`. | 2 | 1 | 1 |

All five runs were alike. In the first three, both ranks make one call of the same kind, type and shape, which is all that a back end sees.
