#include "runtime/queued_input.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "protocol/plan/planner.hpp"

namespace lc::runtime {

namespace {

ByteView part_of_input(const Request& request, protocol::ElementRange elements) {
  const protocol::ElementRange part = request.given & elements;
  if (part.count == 0) return {};
  const size_t size = sum::element_bytes(request.call.reduction().type);
  return request.input().subspan((part.first - request.given.first) * size, part.count * size);
}

}  // namespace

void keep_input(Request& request) {
  std::vector<std::byte>& kept = request.kept_input;
  const auto keep = [&](ByteView bytes) {
    kept.insert(kept.end(), bytes.begin(), bytes.end());
    return kept.data() + kept.size() - bytes.size();
  };
  uint64_t sent_bytes = 0;
  for (const lc_tagged_send& send : request.sends) sent_bytes += send.bytes;
  kept.reserve(sent_bytes);  // So that no block moves once it is kept.
  for (lc_tagged_send& send : request.sends)
    send.data = keep({static_cast<const std::byte*>(send.data), send.bytes});
  if (request.in) request.in = keep(request.input());
}

void guard_input(Request& request, uint32_t ranks) {
  const uint64_t total = request.call.vector_elements(ranks);
  const size_t size = sum::element_bytes(request.call.reduction().type);
  for (uint64_t first = request.next_element; first < total;) {
    const uint64_t count = protocol::operation_elements(total - first, size);
    request.input_checksums.push(checksum_of(part_of_input(request, {first, count})));
    first += count;
  }
}

ByteView next_input(Request& request, const protocol::Operation& operation) {
  const ByteView part = part_of_input(request, operation.elements());
  if (request.input_checksums.empty()) return part;
  request.kept_input.assign(part.begin(), part.end());
  if (checksum_of(request.kept_input) == request.input_checksums.pop()) return request.kept_input;
  throw Error(LC_ERR_ARGUMENT,
              fmt::format("the input of collective #{} was changed or freed while its request "
                          "was open",
                          request.number));
}

}  // namespace lc::runtime
