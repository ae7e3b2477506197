/* Small operations on a single node (shm/small_exchange.hpp, Ledger::decide_alone). Each rank
 * posts, waits for the others' posts and decides for itself. A watchdog freezes the ledger at any
 * moment, and any process may stop for as long as it likes between two steps. No rank may succeed
 * at an operation that the frozen ledger lacks, nor the ledger hold one that a rank never entered. */

#define RANKS 2
#define OPS 2

byte posted[RANKS];
byte decided[RANKS];
byte succeeded[RANKS];
byte voted;
bool closing, frozen;

inline freeze() {
#ifndef BUG_CLOSE_LAST
  closing = true;
#endif
  last = 0;
#ifndef BUG_IGNORE_DECISIONS
  for (i : 0 .. RANKS - 1) { atomic { last = (decided[i] > last -> decided[i] : last) } }
#endif
  atomic { voted = (!frozen && last > voted -> last : voted) }
#ifdef BUG_CLOSE_LAST
  closing = true;
#endif
  frozen = true
}

active [RANKS] proctype rank() {
  byte seq, i, last;
  bool open;
  for (seq : 1 .. OPS) {
    posted[_pid] = seq;
    for (i : 0 .. RANKS - 1) { posted[i] >= seq || frozen; if :: posted[i] < seq -> goto failed :: else fi }
#ifdef BUG_LOOK_FIRST
    open = !closing;
    decided[_pid] = seq;
#else
    decided[_pid] = seq;
    open = !closing;
#endif
    if
    :: !open -> freeze(); if :: voted < seq -> goto failed :: else fi
    :: else
    fi;
    succeeded[_pid] = seq
  }
failed:
  skip
}

active proctype watchdog() {
  byte i, last;
  freeze()
}

active proctype promises() {
  byte i;
  atomic {
    frozen;
    for (i : 0 .. RANKS - 1) { assert(succeeded[i] <= voted && voted <= posted[i]) }
  }
}
