#pragma once

// How the ranks of a starved job compare notes without the library. A rank that has got its error
// waits here for the others, so that they must get theirs while it lives and does nothing.

#include <cstddef>

namespace lc::test::referee {

// `path` is a file that the job's ranks share, empty at first.
void join(const char* path, int rank, int size);
// The others no longer wait for this rank.
void leave();

// Names what this rank does next. If that crashes or hangs, the rank prints where, and the job
// ends.
void begin(const char* step);
[[noreturn]] void fail(const char* complaint);

// An lc_allgather_fn.
int allgather(const void* mine, void* all, size_t bytes, void* context);
// On how many ranks `holds` is true.
int count(bool holds);

}  // namespace lc::test::referee
