#pragma once

// All-to-alls, gathers and scatters. Each is a halo exchange whose lists follow from its counts.

#include "runtime/group.hpp"
#include "runtime/request.hpp"

namespace lc::runtime {

// The elements in the blocks of one buffer: as many in each, or a list by rank.
struct Counts {
  static Counts of(const uint64_t* list) { return {0, list, true}; }

  uint64_t each = 0;
  const uint64_t* list = nullptr;
  bool is_listed = false;
};

struct BlockCall {
  protocol::Purpose purpose;
  Counts sent;
  Counts received;
  lc_type type;
  int root = 0;
  int tag = 0;  // Of all its blocks.
};

// On this rank, whether a buffer is used at all, and its size. All throw LC_ERR_ARGUMENT.
std::optional<uint64_t> input_bytes(const Group& group, const BlockCall& call);
std::optional<uint64_t> output_bytes(const Group& group, const BlockCall& call);
void prepare_block_call(Request& request, const Group& group, const BlockCall& call, const void* in,
                        void* out);

}  // namespace lc::runtime
