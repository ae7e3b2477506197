# The costs of scripts, by replay

The simulator charged a prototype's costs for rows, takes and writes, so none of its figures for scripts could be published. The rig measures the old engine in slow motion, which
makes turns stale ([stale-turns.md](stale-turns.md)). [`benchmarks/rig/replay`](../benchmarks/rig/replay/replay.cpp) runs one real node of 1,024 at full speed against a recording of its peers.

## The rule, fixed before the first run on an idle machine

1. A table comes from `rig_replay` with its defaults, on the first nine cores of an idle machine: eight ranks, 300 steps, of which the first 40 are left out.
2. Each cost is a mean. Only jobs that lost their core for 50 us are left out, and their number is shown.
3. A series is five tables of one commit. **The table whose own time for a step is the median goes into `machines/costs/scripts.toml`, whole.** No key is taken from another.
4. The last series that was run on the code that ships counts, whether or not it is the best. Every series is listed below.
5. The costs of bytes stay as they are in `engine.toml`.
