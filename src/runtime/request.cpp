#include "runtime/request.hpp"

#include <array>

namespace lc::runtime {

namespace {

constexpr size_t kLongestKeptList = 256;

// Without a lock, which a fork could leave held, and without a destructor: a program may make calls
// as it exits.
std::array<std::atomic<Request*>, 16> spares;

}  // namespace

OwnedRequest new_request() {
  for (std::atomic<Request*>& spare : spares) {
    if (spare.load(std::memory_order_relaxed) == nullptr) continue;
    if (Request* request = spare.exchange(nullptr)) return OwnedRequest(request);
  }
  return OwnedRequest(new Request);
}

void RecycleRequest::operator()(Request* request) const noexcept {
  std::vector sends = std::move(request->sends);
  std::vector receives = std::move(request->receives);
  std::vector lengths = std::move(request->received_bytes);
  std::destroy_at(request);
  std::construct_at(request);
  if (std::max(sends.capacity(), receives.capacity()) <= kLongestKeptList) {
    sends.clear();
    receives.clear();
    lengths.clear();
    request->sends = std::move(sends);
    request->receives = std::move(receives);
    request->received_bytes = std::move(lengths);
  }
  for (std::atomic<Request*>& spare : spares) {
    Request* none = spare.load(std::memory_order_relaxed);
    if (none == nullptr && spare.compare_exchange_strong(none, request)) return;
  }
  delete request;
}

}  // namespace lc::runtime
