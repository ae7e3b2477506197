#include "protocol/schedule/halo_exchange.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"

namespace lc::protocol {

namespace {

uint64_t size_of(const Payload& payload) { return payload ? payload->bytes : 0; }

uint64_t hash_of(HaloBlock block, uint64_t bytes) {
  return mix(block.from, block.to, block.ordinal, bytes);
}

}  // namespace

Complaint halo_mismatch(HaloBlock block, std::optional<uint64_t> sent_bytes,
                        std::optional<uint64_t> expected_bytes) {
  const auto size = [](std::optional<uint64_t> bytes) {
    return bytes ? fmt::format("{} bytes", *bytes) : "no such block";
  };
  std::vector<Rank> ranks{std::min(block.from, block.to)};
  if (block.from != block.to) ranks.push_back(std::max(block.from, block.to));
  return {
      LC_CAUSE_MISMATCH, ranks,
      fmt::format("for halo block {} from rank {} to rank {}, the sender gave {} and the "
                  "receiver {}",
                  block.ordinal + 1, block.from, block.to, size(sent_bytes), size(expected_bytes))};
}

void HaloExchange::handle_rank(Rank rank, const HaloLists& lists) {
  arrived_.insert(rank);
  for (const auto& [block, payload] : lists.sends) {
    sent_.insert(block);
    balance_ += hash_of(block, size_of(payload));
    context_.send(context_.layout().node_of(block.to), Urgency::kHalo, block, payload);
  }
  for (const HaloLists::Receive& entry : lists.receives) {
    expected_.emplace(entry.block, entry);
    balance_ -= hash_of(entry.block, entry.bytes);
  }
  while (auto early = waiting_.extract(rank)) handle_message(std::move(early.mapped()));
}

void HaloExchange::handle_message(Message message) {
  const auto* block = std::get_if<HaloBlock>(&message.topic);
  const auto* wanted = std::get_if<HaloWanted>(&message.topic);
  if (!block && !wanted) return;
  const HaloBlock about = block ? *block : wanted->block;
  if (std::max(about.from, about.to) >= context_.layout().rank_count()) return;

  const Rank local = block ? about.to : about.from;
  if (!arrived_.contains(local)) {
    waiting_.emplace(local, std::move(message));
  } else if (block) {
    receive(about, message.payload);
  } else if (!sent_.contains(about)) {
    complaint_ = halo_mismatch(about, std::nullopt, wanted->bytes);
  }
}

void HaloExchange::receive(HaloBlock block, const Payload& payload) {
  const auto entry = expected_.extract(block);
  if (!entry) {
    complaint_ = halo_mismatch(block, size_of(payload), std::nullopt);
  } else if (entry.mapped().bytes != size_of(payload)) {
    complaint_ = halo_mismatch(block, size_of(payload), entry.mapped().bytes);
  } else if (payload) {
    context_.io().store_halo(context_.seq(), block.to, entry.mapped().index, payload);
    ++blocks_stored_;
  }
}

void HaloExchange::handle_stall() {
  for (const auto& [block, entry] : expected_) {
    context_.tell(context_.layout().node_of(block.from), HaloWanted{entry.bytes, block, 0});
  }
}

}  // namespace lc::protocol
