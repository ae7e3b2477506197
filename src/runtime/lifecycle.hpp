#pragma once

// How communicators are made and ended. Each is made behind a barrier, so that a rank which holds
// one knows that every other has its memory mapped and its engine listening.

#include "runtime/communicator.hpp"

namespace lc::runtime {

std::unique_ptr<Communicator> join_job(const lc_config& config);
// The last two steps of that. No rank holds the world before all have entered the barrier.
std::unique_ptr<Communicator> open_world(const std::shared_ptr<Process>& process);
void pass_first_barrier(Communicator& world);

// Nothing for a negative colour.
std::unique_ptr<Communicator> split(Communicator& parent, int color, int key,
                                    protocol::Algorithm algorithm);
// The caller's allgather.
struct Gather {
  lc_allgather_fn function;
  void* context;
};
// Collective over `ranks` of the parent alone, which are distinct and include this one.
std::unique_ptr<Communicator> create(Communicator& parent, std::span<const Rank> ranks,
                                     const Gather& gather);
std::unique_ptr<Communicator> shrink(Communicator& parent);
void await_verdict(Communicator& failed);
void close(Communicator& comm);

// Throws the request's error, if it has failed.
void check(const Request& request);

}  // namespace lc::runtime
