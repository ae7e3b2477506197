#include "runtime/block_calls.hpp"

#include <ranges>

#include "runtime/arguments.hpp"

namespace lc::runtime {

namespace {

using protocol::Purpose;

enum class Side : uint8_t { kSent, kReceived };

// Those that this rank sends to, or receives from.
auto peers_of(const Group& group, const BlockCall& call, Side side) {
  require_rank(call.root, group, "root");
  const int ranks = group.members.size();
  if (call.purpose == Purpose::kAlltoall) return std::views::iota(0, ranks);
  const bool is_of_root = (call.purpose == Purpose::kScatter) == (side == Side::kSent);
  if (!is_of_root) return std::views::iota(call.root, call.root + 1);
  return std::views::iota(0, std::cmp_equal(call.root, group.info.rank) ? ranks : 0);
}

// Visits the blocks that are not empty, with their ranks, offsets and bytes. Returns all the bytes.
template <typename Visit>
std::optional<uint64_t> walk(const Group& group, const BlockCall& call, Side side, Visit visit) {
  const uint64_t size = sum::element_bytes(call.type);
  require(size > 0, "the type is unknown");
  const auto peers = peers_of(group, call, side);
  if (peers.empty()) return std::nullopt;
  const Counts& counts = side == Side::kSent ? call.sent : call.received;
  require(!counts.is_listed || counts.list != nullptr, "a list of counts is null");
  const uint64_t most = kMostBytes / size / group.members.size();
  uint64_t offset = 0;
  for (const int peer : peers) {
    const uint64_t count = counts.is_listed ? counts.list[peer] : counts.each;
    require(count < most, "a count is too large");
    if (count > 0) visit(peer, offset, count * size);
    offset += count * size;
  }
  return offset;
}

constexpr auto kSkip = [](int /*peer*/, uint64_t /*offset*/, uint64_t /*bytes*/) {};

}  // namespace

std::optional<uint64_t> input_bytes(const Group& group, const BlockCall& call) {
  return walk(group, call, Side::kSent, kSkip);
}

std::optional<uint64_t> output_bytes(const Group& group, const BlockCall& call) {
  return walk(group, call, Side::kReceived, kSkip);
}

void prepare_block_call(Request& request, const Group& group, const BlockCall& call, const void* in,
                        void* out) {
  require_buffer(in, input_bytes(group, call).value_or(0), "the input buffer");
  require_buffer(out, output_bytes(group, call).value_or(0), "the output buffer");
  walk(group, call, Side::kSent, [&](int peer, uint64_t offset, uint64_t bytes) {
    request.sends.push_back({peer, call.tag, static_cast<const std::byte*>(in) + offset, bytes});
  });
  walk(group, call, Side::kReceived, [&](int peer, uint64_t offset, uint64_t bytes) {
    request.receives.push_back({peer, call.tag, static_cast<std::byte*>(out) + offset, bytes});
  });
  request.call =
      protocol::call_for(call.purpose, {.kind = protocol::Kind::kHalo}, call.type, call.root);
}

}  // namespace lc::runtime
