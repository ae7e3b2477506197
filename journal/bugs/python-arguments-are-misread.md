# Python ranks succeeded with types, rows or counts that differ

**Found by** independent testers (models) of the Python package.

| Showed | Cause | Fix |
|---|---|---|
| A broadcast 6 arrived as 3, between two 8-bit floats of `ml_dtypes`. | They were compared by `dtype.str`, which is `<V1` for most. | A dtype that NumPy does not define is compared by its name too. |
| `gatherv` and `alltoallv` took three rows of two for two rows of three. | The library is told of elements only. | Blocks that are not empty get a tag that stands for the shape of a row, unless that has one element. |
| `allgatherv` read past its input, given counts as a dict. | It checked `counts[rank]`, but passed on the keys. | Counts are read once, and a mapping or set is refused. |
| `halo` stopped matching `halo_bounded` at the first empty block. | Only the bounded form labelled empty blocks. | Both do. |

Calls without counts of rows still compare only the number of elements, as in C. A label for their shapes would double the time of every short sum of `(n, 3)`, and end its match with a C rank.

**What failed.** The row's shape first went into the label that all ranks compare before the call. A tester of that fix showed that it failed a right `gatherv` as soon as one rank passed `np.array([])`.

**Why an empty halo block needs its dtype.** The same tester showed that `np.array([])` no longer matches an empty `int64` room. We found no labels that allow both that and the mix of forms.
A bounded receiver must expect the same labels for an empty block as for a full one. So if an empty block of one dtype matched an empty one of another, full ones would match too.
The manual has always called differing dtypes a mismatch, and the header promises the mix, so that won. The error names `np.array([])`. To have both, each block would have to carry its type on the wire.

**Tests.** `Types` and `Arguments` in `python.Jobs`.

**Cost.** Beside C or Fortran ranks, `gatherv` and `alltoallv` need flat arrays. An empty halo block needs the dtype of its partner.
