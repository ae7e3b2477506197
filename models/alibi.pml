/* One roll call blames all of a fault's victims, and no node that has only stalled
   (src/protocol/recovery/recovery_alibis.cpp). No safety rests on this: ballot.pml allows any blame.

   A tick is 50 ms, and datagrams take none. Nodes beat every second tick, in any phase. Two are lost
   at once, and a third stalls at any time for up to 1.3 s. The alarm comes from the victims' silence,
   or at once if they were killed. The trouble begins at the oldest silence that is noticed by then.
   Each BUG_ switch breaks one rule, and must make the check fail. */

#define LONGEST_STALL 26
#define NOTICED 5
#define LOSS_AT 30
#ifdef BUG_PATIENCE_FORGETS_THE_GAP
#define PATIENCE 27
#else
#define PATIENCE 29
#endif
#ifdef BUG_ALIBI_FOR_ANY_LATER_BEAT
#define ALIBI 0
#else
#define ALIBI 5
#endif
#ifdef BUG_ROLL_CALL_ENDS_WITH_THE_PATIENCE
#define ROLL_CALL PATIENCE
#else
#define ROLL_CALL (ALIBI + PATIENCE)
#endif
#define STALLER 2
#define lower(a, b) (a < b -> a : b)
#define runs(n) (n == STALLER -> (now < stall_at || now >= stall_at + stall) : now < LOSS_AT)

init {
  byte now, n, stall_at, stall, began_at = 255, heard_at[3];
  bit killed, alarmed, phase[3], present[3];
  select (stall_at : 2 .. 70);
  select (stall : 1 .. LONGEST_STALL);
  select (killed : 0 .. 1);
  for (n : 0 .. 2) {
    if
    :: phase[n] = 1
    :: skip
    fi
  }
  do
  :: !alarmed || now < began_at + ROLL_CALL -> d_step {
       now++;
       for (n : 0 .. 2) {
         if
         :: runs(n) && (now % 2 == phase[n] || now - heard_at[n] > 2) -> heard_at[n] = now
         :: else
         fi;
         assert(n != STALLER || now - heard_at[n] < PATIENCE - 1);   /* With a tick to spare. */
         alarmed = alarmed || now - heard_at[n] >= PATIENCE || killed && now == LOSS_AT
       }
       for (n : 0 .. 2) {
         if
         :: alarmed && now - heard_at[n] >= NOTICED -> began_at = lower(began_at, heard_at[n])
         :: else
         fi;
         began_at = (alarmed -> lower(began_at, now) : began_at);
         present[n] = present[n] || alarmed && runs(n)
       }
     }
  :: else -> break
  od;
#ifndef BUG_NO_ALIBI
  for (n : 0 .. 2) { present[n] = present[n] || heard_at[n] > began_at + ALIBI }
#endif
  assert(present[STALLER]);
  /* If the stall began the trouble, victims that are not known to be dead are left to the next. */
  assert(!present[0] && !present[1] || killed && stall_at < LOSS_AT)
}
