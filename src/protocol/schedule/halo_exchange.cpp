#include "protocol/schedule/halo_exchange.hpp"

#include <fmt/format.h>

#include <utility>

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
  const uint32_t tag = block.ordinal / kHaloBlocksOfATag;
  return {LC_CAUSE_MISMATCH, ranks,
          fmt::format("for halo block {}{} from rank {} to rank {}, the sender gave {} and the "
                      "receiver {}",
                      block.ordinal % kHaloBlocksOfATag + 1,
                      tag == 0 ? "" : fmt::format(" with tag {}", tag), block.from, block.to,
                      size(sent_bytes), size(expected_bytes))};
}

void HaloExchange::handle_rank(Rank rank, HaloLists lists) {
  for (auto& [block, payload] : lists.sends) {
    balance_ += hash_of(block, size_of(payload));
    context_.send(context_.layout().node_of(block.to), Urgency::kHalo, block, std::move(payload));
  }
  for (const HaloLists::Receive& entry : lists.receives)
    balance_ -= hash_of(entry.block, entry.bytes);
  blocks_missing_ += lists.receives.size();
  std::ranges::sort(lists.receives, {}, &HaloLists::Receive::block);
  arrived_.reserve(context_.layout().ranks_on(context_.self()).size());
  Arrived& local = arrived_.emplace_back(rank, std::move(lists));
  std::erase_if(waiting_, [&](const auto& early) {
    if (early.first == rank) deliver(local, early.second);
    return early.first == rank;
  });
}

void HaloExchange::handle_message(Message&& message) {
  const auto* block = std::get_if<HaloBlock>(&message.topic);
  const auto* wanted = std::get_if<HaloWanted>(&message.topic);
  if (!block && !wanted) return;
  const HaloBlock about = block ? *block : wanted->block;
  if (std::max(about.from, about.to) >= context_.layout().rank_count()) return;

  const Rank rank = block ? about.to : about.from;
  const auto local = std::ranges::find(arrived_, rank, &Arrived::rank);
  if (local != arrived_.end()) return deliver(*local, message);
  waiting_.emplace_back(rank, std::move(message));
}

void HaloExchange::deliver(Arrived& local, const Message& message) {
  const auto* wanted = std::get_if<HaloWanted>(&message.topic);
  if (!wanted) return receive(local, std::get<HaloBlock>(message.topic), message.payload);
  if (std::ranges::count(local.lists.sends, wanted->block, &HaloLists::Send::block) == 0)
    complaint_ = halo_mismatch(wanted->block, std::nullopt, wanted->bytes);
}

void HaloExchange::receive(Arrived& local, HaloBlock block, const Payload& payload) {
  std::vector<HaloLists::Receive>& receives = local.lists.receives;
  const auto entry = std::ranges::lower_bound(receives, block, {}, &HaloLists::Receive::block);
  if (entry == receives.end() || entry->block != block || std::exchange(entry->received, true)) {
    complaint_ = halo_mismatch(block, size_of(payload), std::nullopt);
    return;
  }
  --blocks_missing_;
  if (entry->bytes != size_of(payload)) {
    complaint_ = halo_mismatch(block, size_of(payload), entry->bytes);
  } else if (payload) {
    context_.io().store_halo(context_.seq(), block.to, entry->index, payload);
    ++blocks_stored_;
  }
}

void HaloExchange::handle_stall() {
  for (const Arrived& local : arrived_) {
    for (const auto& [block, bytes, index, received] : local.lists.receives) {
      if (!received)
        context_.tell(context_.layout().node_of(block.from), HaloWanted{bytes, block, 0});
    }
  }
}

}  // namespace lc::protocol
