// liblatecomer-pmi.so: the functions of PMI-1 that Open MPI 4 loads, on top of our client of its
// wire form. MPICH has a client built in.

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "bootstrap/pmi_client.hpp"
#include "bootstrap/variables.hpp"

namespace {

using namespace lc;
using bootstrap::PmiClient;

// From the PMI-1 specification.
constexpr int kSuccess = 0;
constexpr int kFail = -1;
constexpr int kNotInitialised = 1;
constexpr int kInvalidKey = 4;
constexpr int kInvalidLength = 8;

std::optional<PmiClient> client;

// MPI has no timeouts: ranks may reach MPI_Finalize hours apart. Our launcher ends them instead.
constexpr Time kNoDeadline = kNever;

template <typename Body>
int guarded(Body body) {
  try {
    return body();
  } catch (const std::exception& error) {
    fmt::print(stderr, "latecomer: {}\n", error.what());
    return kFail;
  }
}

template <typename Body>
int in_session(Body body) {
  return client ? guarded(body) : kNotInitialised;
}

int give(int* out, uint32_t number) {
  *out = static_cast<int>(number);
  return kSuccess;
}

int give(char* out, int capacity, const std::string& text) {
  if (std::ssize(text) >= capacity) return kInvalidLength;
  std::copy_n(text.c_str(), text.size() + 1, out);
  return kSuccess;
}

uint32_t local_size() { return bootstrap::number_variable("LOCAL_WORLD_SIZE", 1, client->size()); }

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

LC_API int PMI_Init(int* spawned) {
  return guarded([&] {
    if (!client) client.emplace(kNoDeadline);
    return give(spawned, 0);
  });
}

LC_API int PMI_Initialized(int* initialised) { return give(initialised, client ? 1 : 0); }

LC_API int PMI_Finalize() {
  return in_session([] {
    std::exchange(client, std::nullopt)->finalize(kNoDeadline);
    return kSuccess;
  });
}

LC_API int PMI_Abort(int exit_code, const char* /*message*/) {
  if (client) client->abort(exit_code);
  std::_Exit(exit_code);
}

LC_API int PMI_Barrier() {
  return in_session([] {
    client->barrier(kNoDeadline);
    return kSuccess;
  });
}

LC_API int PMI_Get_rank(int* rank) {
  return in_session([&] { return give(rank, client->rank()); });
}

LC_API int PMI_Get_size(int* size) {
  return in_session([&] { return give(size, client->size()); });
}

LC_API int PMI_Get_universe_size(int* size) { return PMI_Get_size(size); }

LC_API int PMI_Get_appnum(int* number) { return give(number, 0); }

// The clique is the ranks on this node.
LC_API int PMI_Get_clique_size(int* size) {
  return in_session([&] { return give(size, local_size()); });
}

LC_API int PMI_Get_clique_ranks(int* ranks, int capacity) {
  return in_session([&] {
    if (std::cmp_less(capacity, local_size())) return kInvalidLength;
    const uint32_t local_rank = bootstrap::number_variable("LOCAL_RANK", 0, client->rank());
    std::iota(ranks, ranks + local_size(), client->rank() - local_rank);
    return kSuccess;
  });
}

LC_API int PMI_KVS_Get_name_length_max(int* bytes) { return give(bytes, bootstrap::kPmiNameBytes); }

LC_API int PMI_KVS_Get_key_length_max(int* bytes) { return give(bytes, bootstrap::kPmiKeyBytes); }

LC_API int PMI_KVS_Get_value_length_max(int* bytes) {
  return give(bytes, bootstrap::kPmiValueBytes);
}

LC_API int PMI_KVS_Get_my_name(char* name, int capacity) {
  return in_session([&] { return give(name, capacity, client->store_name()); });
}

LC_API int PMI_KVS_Put(const char* /*store*/, const char* key, const char* value) {
  return in_session([&] {
    client->put(key, value, kNoDeadline);
    return kSuccess;
  });
}

// A put goes to the launcher at once.
LC_API int PMI_KVS_Commit(const char* /*store*/) { return kSuccess; }

LC_API int PMI_KVS_Get(const char* /*store*/, const char* key, char* value, int capacity) {
  return in_session([&] {
    const auto found = client->get(key, kNoDeadline);
    return found ? give(value, capacity, *found) : kInvalidKey;
  });
}

}  // extern "C"
// NOLINTEND(readability-identifier-naming)
