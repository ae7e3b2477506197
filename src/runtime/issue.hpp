#pragma once

// The two ways in which the API issues a collective: blocking, and as a request.

#include "runtime/api_support.hpp"
#include "runtime/lifecycle.hpp"

namespace lc::runtime {

// See lc_block_in_next_start.
inline thread_local constinit Duration patience_of_next_start{};

// `prepare` fills in a request from the user's arguments.
template <typename Prepare>
lc_status run(const char* function, lc_comm* handle, Prepare prepare) {
  return guarded_collective(function, handle, [&](Communicator& comm) {
    const OwnedRequest owned = new_request();
    Request& request = *owned;
    check_or_refuse(comm, [&] {
      prepare(request, comm.group());
      comm.check_buffers(request);
    });
    const Trace::InLibrary in_library(comm.process()->trace());
    in_library.note(request, comm.group().members.size(), /*blocking=*/true);
    comm.run(request);
    check(request);
  });
}

template <typename Prepare>
lc_status start(const char* function, lc_comm* handle, Prepare prepare, lc_request** started) {
  if (started) *started = nullptr;
  const Duration patience = std::exchange(patience_of_next_start, {});
  const bool blocks = patience > Duration(0);
  return guarded_collective(function, handle, [&](Communicator& comm) {
    OwnedRequest request = new_request();
    check_or_refuse(comm, [&] {
      require(started != nullptr, "the pointer for the request is null");
      prepare(*request, comm.group());
      comm.check_buffers(*request);
    });
    const Trace::InLibrary in_library(comm.process()->trace());
    in_library.note(*request, comm.group().members.size(), blocks);
    blocks ? comm.run_for(*request, patience) : comm.start(*request);
    *started = reinterpret_cast<lc_request*>(request.release());
  });
}

}  // namespace lc::runtime
