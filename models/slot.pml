/* The life of a receive slot whose body is verified by the rank that reads it, and not by the engine.
 *
 * The engine *grants* a slot under a new ticket. The sender's card writes a frame's tiles and its
 * trailer in any order, at any time, even after the grant has ended, and a stranger may write too.
 * The engine reads the trailer once: the body has then *landed*. A rank *claims* a task, and copies
 * each tile, hashing the copy. A task is the sum of all the frames, if they are addends, or else the
 * copy of one result to its home. The engine *collects* it. Only a task whose frames were all sound
 * is used, and only then are they acknowledged. The sender keeps a frame until that, and may send it
 * again, by the fabric or over TCP. Any process may stop for as long as it likes between two steps.
 *
 * What is counted, stored, passed on or reported must be right and stay so, and be used once. When
 * nothing more can happen, every frame must have been used, and no slot be held.
 *
 * The hash is ideal: a tile of frame f has the value f, and any other value is noticed. Trailers
 * cannot be forged, and a body that comes over TCP is verified in a buffer of its own.
 * There are one or two FRAMES and SLOTS, so many GRANTS and STRAYS in all, and WRITES at once. */

#define RANKS 2
#define TILES 2
#define NONE 7  /* No frame's value, and no slot's number. */

#define TASK_OF(f) (are_addends -> 0 : f)
#define IN_HAND(f) (slot_of[f] != NONE || aside[f])
#define LAST (FRAMES - 1)

mtype = { FREE, GRANTED, LANDED, IDLE, POSTED, CLAIMED, FINISHED };

bool are_addends;

/* By slot. */
mtype state[SLOTS] = FREE;
byte ticket[SLOTS];
byte unused_grant[SLOTS];  /* The ticket that the sender holds. */
byte body[SLOTS * TILES] = NONE;
byte trailer_ticket[SLOTS], trailer_frame[SLOTS];
byte tickets, strays;

/* By frame. */
byte slot_of[FRAMES] = NONE;
bool aside[FRAMES];  /* It has come over TCP. */
bool damaged[FRAMES], used[FRAMES], acknowledged[FRAMES];
byte out[FRAMES * TILES] = NONE;  /* A result's home, or what an addend gave to the sum. */
#ifdef BUG_TAKE_THE_RESEND_FOR_A_DUPLICATE
bool seen[FRAMES];
#define WANTED(f) (!seen[f])
#elif defined(BUG_NO_CHECK_FOR_DUPLICATES)
#define WANTED(f) true
#else
#define WANTED(f) (!used[f])
#endif

mtype task[FRAMES] = IDLE;
byte source[FRAMES] = NONE;  /* The slot that the task names, or none for a body set aside. */

inline free_slot_of(frame) {
  if
  :: slot_of[frame] != NONE -> state[slot_of[frame]] = FREE; slot_of[frame] = NONE
  :: else
  fi
}

/* ---- The sender, and strangers ---- */

inline forget() {
  if :: parts_left == 0 -> s = 0; f = 0 :: else fi; skip
}

proctype card() {
  byte s, f, held, parts_left;
end:
  do
  :: atomic {
       parts_left == 0 && (unused_grant[0] || unused_grant[SLOTS - 1]) &&
           !(acknowledged[0] && acknowledged[LAST]);
       if :: unused_grant[0] -> s = 0 :: unused_grant[SLOTS - 1] -> s = SLOTS - 1 fi;
       if :: !acknowledged[0] -> f = 0 :: !acknowledged[LAST] -> f = LAST fi;
       held = unused_grant[s]; unused_grant[s] = 0; parts_left = 7
     }
  /* Once a frame is acknowledged, its memory holds something else. */
  :: d_step { parts_left & 1; parts_left--; body[s * TILES] = (acknowledged[f] -> NONE : f); forget() }
  :: d_step { parts_left & 2; parts_left = parts_left - 2;
              body[s * TILES + 1] = (acknowledged[f] -> NONE : f); forget() }
  :: d_step { parts_left & 4; parts_left = parts_left - 4;
              trailer_ticket[s] = held; trailer_frame[s] = f; held = 0; forget() }
  od
}

proctype stranger(byte tile) {
end:
  do
  :: d_step { strays < STRAYS && body[tile] != NONE; strays++; body[tile] = NONE }
  /* Another frame is replayed, whole and well sealed. */
  :: d_step { strays < STRAYS && tile == 0 && slot_of[0] == 0; strays++;
              body[0] = LAST; body[1] = LAST; trailer_frame[0] = LAST }
  od
}

/* ---- The engine, which does one of these things at a time ---- */

proctype engine_at_slot(byte s) {
  byte f;
end:
  do
  :: d_step { state[s] == FREE && tickets < GRANTS;
              tickets++; ticket[s] = tickets; unused_grant[s] = tickets; state[s] = GRANTED }
  /* The link is given up, though a write may be on its way. */
  :: d_step { state[s] == GRANTED && tickets < GRANTS; state[s] = FREE }
  :: d_step {
       state[s] == GRANTED && trailer_ticket[s] == ticket[s];
       f = trailer_frame[s];
       if
       :: WANTED(f) && !IN_HAND(f) -> state[s] = LANDED; slot_of[f] = s
       :: else -> state[s] = FREE
#ifdef BUG_ACKNOWLEDGE_A_DUPLICATE
          ; acknowledged[f] = true
#endif
       fi;
#ifdef BUG_ACKNOWLEDGE_ON_LANDING
       acknowledged[f] = true;
#endif
#ifdef BUG_TAKE_THE_RESEND_FOR_A_DUPLICATE
       seen[f] = true;
#endif
       f = 0
     }
  od
}

/* A rank may be writing the frame's home, so the body waits aside until its task has been collected. */
proctype engine_at_tcp(byte f) {
end:
  d_step {
    !acknowledged[f];
    acknowledged[f] = true;
    aside[f] = WANTED(f);
#ifdef BUG_STORE_FROM_TCP_AT_ONCE
    if
    :: !are_addends && task[f] == CLAIMED -> out[f * TILES] = f; out[f * TILES + 1] = f; used[f] = true
    :: else
    fi;
#endif
    skip
  }
}

inline use(frame) {
  assert(!used[frame]);
  assert(out[frame * TILES] == frame && out[frame * TILES + 1] == frame);
#ifdef BUG_PASS_ON_FROM_THE_SLOT
  assert(are_addends || slot_of[frame] == NONE || body[slot_of[frame] * TILES] == frame);
#endif
  used[frame] = true; acknowledged[frame] = true; aside[frame] = false;
  free_slot_of(frame)
}

inline collect() {
#ifdef BUG_KEEP_A_FAILED_SUM
  failed = !are_addends && damaged[t];
#elif defined(BUG_REPORT_A_FAILED_RESULT)
  failed = are_addends && (damaged[0] || damaged[LAST]);
#else
  failed = damaged[t] || (are_addends && damaged[LAST]);
#endif
  for (f : 0 .. LAST) {
    if
    :: TASK_OF(f) == t ->
       if
       :: !failed -> use(f)
       :: failed && damaged[f] -> free_slot_of(f)
       /* A sound addend of a failed sum stays in its slot, where it can still be damaged. */
       :: else ->
#ifdef BUG_ACKNOWLEDGE_A_SOUND_ADDEND
          acknowledged[f] = true;
#endif
          skip
       fi;
       damaged[f] = false; source[f] = NONE
    :: else
    fi
  }
}

proctype engine_at_task(byte t) {
  byte f;
  bool failed;
end:
  do
  :: d_step {
       task[t] == IDLE && TASK_OF(t) == t && IN_HAND(t) && (!are_addends || IN_HAND(LAST));
       for (f : 0 .. LAST) {
         if :: TASK_OF(f) == t && aside[f] -> free_slot_of(f) :: else fi;
         if :: TASK_OF(f) == t -> source[f] = slot_of[f] :: else fi
       }
       task[t] = POSTED; f = 0
     }
  :: d_step { task[t] == FINISHED; collect(); task[t] = IDLE; f = 0; failed = false }
#ifdef BUG_TAKE_BACK_FROM_A_PAUSED_RANK
  :: d_step { task[t] == CLAIMED; task[t] = POSTED }
#endif
  od
}

/* ---- The ranks ---- */

#define TILE(f, tile) (source[f] == NONE -> f : body[source[f] * TILES + tile])
#ifdef BUG_HASH_THE_SLOT_AND_NOT_THE_COPY
#define IS_SOUND(f, tile) (TILE(f, tile) == f)
#elif defined(BUG_READ_THE_TRAILER_AGAIN)
#define IS_SOUND(f, tile) (source[f] == NONE || copy == trailer_frame[source[f]])
#else
#define IS_SOUND(f, tile) (copy == f)
#endif

inline copy_tile(f, tile) {
  copy = TILE(f, tile);
  atomic {
    assert(!used[f] || copy == f);
    out[f * TILES + tile] = copy;
    damaged[f] = damaged[f] || !IS_SOUND(f, tile);
    copy = 0
  }
}

proctype rank() {
  byte t, copy;
end:
  do
  :: atomic {
       if :: task[0] == POSTED -> t = 0 :: task[LAST] == POSTED -> t = LAST fi;
#ifndef BUG_CLAIM_IN_TWO_STEPS
       task[t] = CLAIMED
#endif
     }
#ifdef BUG_CLAIM_IN_TWO_STEPS
     task[t] = CLAIMED;
#endif
     copy_tile(t, 0); copy_tile(t, 1);
     if :: are_addends && LAST > 0 -> copy_tile(LAST, 0); copy_tile(LAST, 1) :: else fi;
     atomic { task[t] = FINISHED; t = 0 }
  od
}

init {
  byte i;
  atomic {
    if :: are_addends = true :: are_addends = false fi;
    for (i : 0 .. LAST) { run engine_at_tcp(i); run engine_at_task(i) }
    for (i : 0 .. SLOTS - 1) { run engine_at_slot(i) }
    for (i : 0 .. SLOTS * TILES - 1) { run stranger(i) }
    for (i : 1 .. WRITES) { run card() }
    for (i : 1 .. RANKS) { run rank() }
  }
  atomic {
    timeout;
    assert(used[0] && used[LAST] && state[0] != LANDED && state[SLOTS - 1] != LANDED)
  }
}
