# A topology that hwloc could not read failed `lc_init`

**Showed.** With 32 ranks or more on a node, and `HWLOC_XMLFILE` naming a file in a newer format, `lc_init` failed on all ranks: "cannot read this machine's topology: Invalid argument".
So it did with `HWLOC_COMPONENTS=stop`. The released library does not use hwloc.

**Cause.** A node's first rank reads the topology to find the [domains](../large-nodes.md), and took a failure for fatal. Only speed depends on them.

**Fix.** Such a machine counts as one part, as it does when its ranks are not bound.

**Test.** `Domains.DoWithoutATopologyThatCannotBeRead`.
