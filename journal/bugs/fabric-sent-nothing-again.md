# Over libfabric, one passing fault failed the job

**Showed.** One changed bit, one reset, or congestion that lost no packet failed the job and lost a healthy peer for good. A damaged length could hang it.
By reading, so did a stranger's write with a guessed memory key. Over TCP, damage, resets and congestion cost only time.

**Cause.** Nothing was sent again, and 1.3 s without a whole frame counted as a dead path.

**Fix.** One rule, in [`transport_health.cpp`](../../src/net/fabric/transport_health.cpp). A frame is kept until the peer's library has acknowledged it. If a link's oldest frame gets no
further for 0.2 s, or the card reports an error, its kept frames and all later ones take a *detour* over the TCP transport. That already knows how to resend, and when to give up.
- Each frame has an id, and is delivered once. Those without a body stay in order, also when the fabric overtakes the end of a detour.
- Once the detour has asked for a body's place, the fabric's copy has none. If it lands late, it lands in its slot and is not read.
- A body that has changed since it was given to the link is withdrawn, as over TCP.
- We do not ask whether the peer is only paused. The link is used again as soon as the peer has acknowledged all that it was given, so a false alarm costs a copy of what was under way.
- The trial of `LATECOMER_TRANSPORT=auto` takes no detours, or it would approve of a fabric that carries nothing.

**Test.** `Software` and `VerbsLinks` in `tests/rdma/detours_test.py`. The three of `Software` failed before, and that of congestion had been marked as expected to. `tests/net/detour_test.cpp` has late first copies,
paused peers and a fabric that comes and goes; with any one of three safeguards taken out, one of them failed. `Believes.NoDamaged*` now demand the intact frame, where they demanded a loss, and `NothingThatAStrangerWritesWithAGuessedKey` is new.
The tests of slots and of strangers switch detours off, so that those cannot hide a broken link.

A second reading found no way for a first copy to reach a place that has been used again. It added a sender that is paused in the middle of a detour, which fails if the link keeps its place, and a reset in the middle of a body.
It found that a failed allocation on a detour could leave a frame's id to the next frame, which was then dropped, or given the start of another's head. Both tests of `tests/net/detour_allocation_test.cpp` failed before that was fixed.
A process that leaves does not wait for a detour. In 31 jobs whose fabric lost the frames for one node from some point on, up to the very last, every call still succeeded, and `lc_comm_free` took up to 0.61 s.

**Cost.** The wire format has changed: a header has 80 bytes in place of 72. Each head, and each body of up to 4 KiB, is copied once more. A body of over 95.5 KiB is read once more for a checksum.
A body is held until it is acknowledged, which takes up to 0.1 s if nothing goes the other way. A link that is set aside is given nothing more, so what it holds is bounded.

Two nodes over `net`, on a busy machine, old and new in turn, had these median tails. 8 bytes: 32.9, 19.2 and 25.9 us before, and 22.6, 23.4 and 24.8 after. 2 MiB: 1,739, 1,142 and 1,490 us before, and 1,445, 1,382 and 1,541 after.
That noise would hide a small cost. The simulator knows of the longer header, but not of the copies.

A job of three nodes that took 0.45 to 0.74 s took 0.92 to 1.0 s with one damaged bit or length, and 0.63 to 1.14 s with a reset. **After damage or an error of the card, that link is not mended:** the two processes stay on TCP until a rejoin, and its
slots stay granted. The model does not say how slow such a job is. A process warns once, and `latecomer status` names the link if the damage could be told from a stranger's noise.
While TCP is in use, and for 5 s afterwards, an idle engine wakes every 0.5 ms.
