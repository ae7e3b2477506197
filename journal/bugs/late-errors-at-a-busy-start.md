# Two old cases failed now and then on a busy machine: not reproduced

**Found by** a tester (a model) who played the cases of earlier bugs again, beside other work. Each failed in one run of four, and no log was kept.

**A kill during `lc_init`** once took the whole start-up limit. The case holds a rank after the rendezvous, sleeps for 1 s, and kills it.

| Tried | Runs | The last error |
|---|--:|---|
| As it is, at a load of 60 to 130 on 32 cores: alone, twelve at once on one core, and beside six busy loops | 72 | 1.4 to 1.5 s |
| At `nice 13` beside three busy loops on one core | 6 | 1.5 to 1.6 s |
| With the kill after 0.01 to 0.06 s | 36 kills | The whole limit in 21 |
| With the kill after 0.1 to 1 s | 60 kills | Within 2 s |

All 21 said that the rank "did not come to the rendezvous". So our guess is that the tester's rank had not run within the case's second. Nobody can tell such a rank from a late one, and [the guide](../../docs/launching.md#when-the-start-fails) says so.
The usual 1.4 s is, by reading, the time that a reset link is given to be mended: a rank that dies with unread input resets it.

**A cut during `lc_comm_split`** once gave an error after over 2 s. In 288 cuts under the same loads, the latest came after 1.79 s. That leaves 0.2 s, which a rank that waits for a core can use up.

Nothing was changed, and there is no test.
