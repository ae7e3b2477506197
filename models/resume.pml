/* Promise 4: a rank that resumes after others have given up on a call gets their error
   (src/runtime/communicator.cpp, conclude; watchdog.cpp, may_return_success).

   commit.pml shows that a certain error never stands beside a success. That leaves the errors in
   doubt, of ranks that gave up while a quorum was paused. Here one rank of that quorum has OPS calls
   in flight, which commit at any time, and asks for them in any order. It is paused once, between
   any two steps of its own or of its watchdog thread. The others may then give up on any call that
   they have not seen commit. Time enters in one place: a pause that is long enough for that makes
   the watchdog thread's last reading stale.

   Their word may be lost, so a quarantine follows the pause (src/protocol/recovery/quarantine.hpp).
   It ends when a silence would have been noticed, or when every other node has said that it is not
   frozen, in answer to a question that was put after the pause. Any rank of the node may have asked.
   Of the other nodes, one stands for the rest of the quorum, and one for those that give up. These can
   still be asked for the outcome: if they have exited and all their word is lost, nothing tells of it.

   Checked: the rank succeeds at such a call only if the pause struck between its look at the clock
   and its return from that call, or from a later one. BUG_NO_EXCEPTION shows that this one case
   does occur. Each other BUG_ switch breaks one rule, and must make the check fail. */

#ifndef OPS
#define OPS 3
#endif
#define NONE 255

byte committed, completed, succeeded;   /* By the node, by the rank, and final for the user. */
bool failed;
byte given_up_after = NONE;             /* By the others. */
bool word_lost;                         /* Otherwise it lies in the socket. */

byte asked_at;                          /* The inquiry, and who has answered it. */
bool quorum_is_clear, rest_is_clear;
byte all_clear_at;

bool paused, has_paused;
byte clock, read_at;                    /* The clock moves only in the pause. */
bool frozen, was_paused, in_quarantine, outcome_known;
byte outcome_given_up_after = NONE;

byte returning;    /* The call that the rank is returning from, once it has looked at the clock. */
byte returned;     /* The highest call whose success the user has seen. */
byte excused;

active proctype world() {
  d_step { paused = true; has_paused = true; clock++;
           excused = (returning > returned -> returning : returned) };
  if
  :: given_up_after = 0;
     do
     :: given_up_after < committed -> given_up_after++
     :: word_lost = true
     :: break
     od
  :: skip
  fi;
  paused = false
}

#ifdef BUG_A_QUORUM_IS_ENOUGH
#define all_are_clear quorum_is_clear
#else
#define all_are_clear (quorum_is_clear && rest_is_clear)
#endif

active proctype inquiry() provided (!paused) {
end:
  do
  :: d_step { asked_at = clock; quorum_is_clear = false; rest_is_clear = false }
  :: quorum_is_clear = true
  :: d_step { given_up_after == NONE -> rest_is_clear = true }
#ifdef BUG_DATED_BY_THE_ANSWER
  :: d_step { all_are_clear -> all_clear_at = clock }
#else
  :: d_step { all_are_clear -> all_clear_at = asked_at }
#endif
  od
}

active proctype engine() provided (!paused) {
end:
  do
  :: d_step { committed < OPS -> committed++ }
  od
}

active proctype control() provided (!paused) {
  byte began, resumed_at;
end:
  do
  :: began = clock;
#ifdef BUG_READING_PUBLISHED_FIRST
     read_at = began;
#endif
     if
     :: began > resumed_at ->
        d_step { resumed_at = began; frozen = (given_up_after != NONE && !word_lost) };
        was_paused = true;
#ifndef BUG_NO_QUARANTINE
        in_quarantine = !frozen
#endif
     :: else
     fi;
     read_at = began
  /* The quarantine's time is up. Whoever has given up has been silent for all of it. */
  :: in_quarantine -> frozen = (given_up_after != NONE); in_quarantine = false
  :: in_quarantine && all_clear_at >= resumed_at -> in_quarantine = false
  :: frozen && !outcome_known ->
#ifndef BUG_OUTCOME_IGNORES_THE_OTHERS
     outcome_given_up_after = given_up_after;
#endif
     outcome_known = true
  /* It counts as paused for longer than an outcome takes. */
  :: outcome_known -> was_paused = false
  od
}

#ifdef BUG_NO_LOOK_AT_THE_CLOCK
#define is_fresh true
#else
#define is_fresh (read_at == clock)
#endif

inline may_return_success() {
  d_step { may = is_fresh; returning = asked };
  may = may && !in_quarantine;
  may = may && !(was_paused && frozen)
}

active proctype rank() provided (!paused) {
  byte asked;
  bool may, known;
end:
  do
  :: d_step { !failed && completed < committed -> completed++;
#ifdef BUG_SUCCESS_UNASKED
              succeeded = (is_fresh && !in_quarantine && !frozen -> completed : succeeded)
#endif
     }
  :: select (asked : 1 .. OPS);
     if
     :: !failed && succeeded < asked && asked <= completed ->
#ifdef BUG_OUTCOME_READ_FIRST
        known = outcome_known;
        may_return_success();
#else
        may_return_success();
        known = outcome_known;
#endif
        if
        :: known && asked > outcome_given_up_after ->
           failed = true;
           if
           :: outcome_given_up_after > succeeded -> succeeded = outcome_given_up_after
           :: else
           fi
        :: (known && asked <= outcome_given_up_after) || (!known && may) -> succeeded = asked
        :: else
        fi
     :: else
     fi;
     d_step {
       if
       :: asked <= succeeded ->
#ifdef BUG_NO_EXCEPTION
          assert(!has_paused || asked <= given_up_after || asked <= returned);
#else
          assert(!has_paused || asked <= given_up_after || asked <= excused);
#endif
          returned = (asked > returned -> asked : returned)
       :: else
       fi;
       returning = 0
     }
  od
}
