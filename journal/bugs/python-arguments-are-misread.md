# Python ranks succeeded with types, rows or counts that differ

**Found by** independent testers (models) of the Python package.

| Showed | Cause | Fix |
|---|---|---|
| A broadcast 6 arrived as 3, between two 8-bit floats of `ml_dtypes`. | They were compared by `dtype.str`, which is `<V1` for most. | A dtype that NumPy does not define is compared by its name too. |
| `gatherv` and `alltoallv` took three rows of two for two rows of three. | The library is told of elements only. | The shape of a row is part of the label, unless that has one element. |
| `allgatherv` read past its input, given counts as a dict. | It checked `counts[rank]`, but passed on the keys. | Counts are read once, and a mapping or set is refused. |
| `halo` stopped matching `halo_bounded` at the first empty block. | Only the bounded form labelled empty blocks. | Both do. |

Calls without counts of rows still compare only the number of elements, as in C. A label for their shapes would double the time of every short sum of `(n, 3)`, and end its match with a C rank.

**Tests.** `Types` and `Arguments` in `python.Jobs`.

**Cost.** A short halo before each `gatherv` or `alltoallv` of rows. Beside C or Fortran ranks, those two need flat arrays. An empty halo block needs the dtype of its partner.
