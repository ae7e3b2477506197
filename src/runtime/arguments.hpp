#pragma once

// Checks the user's arguments and turns them into requests. All throw LC_ERR_ARGUMENT.

#include "base/error.hpp"
#include "runtime/group.hpp"
#include "runtime/request.hpp"

namespace lc::runtime {

// No machine has more, and sizes below it cannot overflow.
inline constexpr uint64_t kMostBytes = uint64_t{1} << 56;

struct VectorArguments {
  protocol::Kind kind;
  const void* in = nullptr;
  void* out = nullptr;
  uint64_t count = 0;
  lc_type type = LC_BYTE;
  lc_op op = LC_BIT_OR;
  int root = 0;
};

void prepare(Request& request, const Group& group, const VectorArguments& arguments);
// `counts` has one for each rank, and takes the place of the count in `arguments`, which must be 0.
void prepare_allgatherv(Request& request, const Group& group, VectorArguments arguments,
                        const uint64_t* counts);
void prepare_shared(Request& request, const Group& group, const VectorArguments& arguments,
                    const void** result);
// For the lists of lc_halo, or those of lc_halo_tagged.
template <typename Send, typename Receive>
void prepare_halo(Request& request, const Group& group, const Send* sends, size_t send_count,
                  const Receive* receives, size_t receive_count);

// The halves of `prepare` and `prepare_allgatherv`. The call, which needs no buffer, comes first.
void set_call(Request& request, const Group& group, const VectorArguments& arguments);
void set_allgatherv_call(Request& request, const Group& group, VectorArguments arguments,
                         const uint64_t* counts);
void set_buffers(Request& request, const Group& group, const VectorArguments& arguments);

void require_rank(int rank, const Group& group, const char* role);
void require_buffer(const void* data, uint64_t bytes, const char* what);

inline void require(bool condition, const char* otherwise) {
  if (!condition) throw Error(LC_ERR_ARGUMENT, otherwise);
}

}  // namespace lc::runtime
