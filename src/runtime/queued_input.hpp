#pragma once

// A private input that has not been staged whole when its start returns. The program may free it
// all the same, as the destructors of a rank that exits do, and the others must not sum what is
// then found there. A copy of a vector would take memory without bound. So each operation's part
// gets a checksum, and is later posted from a copy that has been checked against it.

#include "runtime/request.hpp"

namespace lc::runtime {

// Has `request` read a copy of its whole input from now on.
void keep_input(Request& request);

// Takes the checksums for the operations that have not been posted.
void guard_input(Request& request, uint32_t ranks);

// This rank's part of `operation`, which is the request's next. It lasts until the next call.
// Throws if the input is guarded, and has changed.
ByteView next_input(Request& request, const protocol::Operation& operation);

}  // namespace lc::runtime
