#pragma once

// Which of the program's memory the open requests still read or write. There is one table for the
// whole process, whatever communicators and jobs it has. Thread-safe, and empty in a forked child.
//
// A request's outputs are listed until it has been delivered or has failed. So is an input that the
// node reads in place. Any other input is listed only until it has been staged.

#include <map>

#include "runtime/request.hpp"

namespace lc::runtime::buffer_table {

// How open requests use some memory.
struct Use {
  uint64_t readers = 0;
  bool written = false;

  explicit operator bool() const { return readers > 0 || written; }
};
struct Uses {
  Use own;     // By the requests of one communicator,
  Use others;  // and by all the rest.
};

// Together with the `uses` found so far. `comm` may be null.
Uses uses_of(ByteView bytes, const Communicator* comm, Uses uses = {});
Uses uses_of_inputs(const Request& request, const Communicator* comm);
Uses uses_of_outputs(const Request& request, const Communicator* comm);
inline bool is_in_use(ByteView bytes) { return static_cast<bool>(uses_of(bytes, nullptr).others); }
// Cuts `bytes` into parts, each with the last call of `comm` that has yet to write it, or 0. They
// are listed by the offsets of their ends.
std::map<uint64_t, uint64_t> last_writers(ByteView bytes, const Communicator* comm);

// Under the lock of the request's communicator. Buffers may not be changed while they are listed.
// If there is no memory for all, some may have been added.
void add_inputs(Request& request);
void add_outputs(Request& request);
void remove_inputs(Request& request) noexcept;
void remove_outputs(Request& request) noexcept;
inline void remove(Request& request) noexcept { remove_inputs(request), remove_outputs(request); }

}  // namespace lc::runtime::buffer_table
