#pragma once

// Stands between the library and everything that can run out: the heap, and the system's calls.

namespace lc::test {

// From now on, prints a line for each of the library's requests: `call FUNCTION FRAME,FRAME,`.
// The frames, innermost first, are offsets in the library and so the same in every run.
void list_calls();

// Of the requests whose line goes on with `call`, spares `spared`, refuses the next, and prints
// "struck". How long the resource then stays short is `extent`:
//   once    not at all
//   spell   for a moment
//   lasting for good, except that the heap gives again what has been freed since
void plan_shortage(const char* call, long spared, const char* extent);

}  // namespace lc::test
