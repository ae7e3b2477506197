/* A reader of a slot of the board (src/protocol/recovery/recovery_board.cpp) gets one whole post, and the
   latest, without ever waiting for the writer. The writer may stop for good after any word.
   Each BUG_ switch breaks one rule, and must make a check fail. */

#define POSTS 4
#ifdef BUG_ONE_PAGE
#define page(v) 0
#else
#define page(v) ((v) % 2)
#endif

byte version;
byte head[2], tail[2];   /* Two words of each page. Post number n fills both with n. */

active proctype writer() {
end:
  do
  :: version < POSTS ->
     head[page(version + 1)] = version + 1;
     tail[page(version + 1)] = version + 1;
     version++
  od
}

active proctype reader() {
  byte shown, first, second;
  do
  :: shown = version;
     first = head[page(shown)];
     second = tail[page(shown)];
#ifdef BUG_NO_SECOND_LOOK
     break
#else
     if
     :: version == shown -> break
     :: else   /* The writer has made progress. */
     fi
#endif
  od;
  assert(first == shown && second == shown)
}
