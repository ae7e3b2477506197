#include "protocol/schedule/halo_exchange.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/hash.hpp"

namespace lc::protocol {

namespace {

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
  const size_t local_ranks = context_.layout().ranks_on(context_.self()).size();
  for (const HaloLists::Send& entry : lists.sends) balance_ += hash_of(entry.block, entry.bytes);
  for (const HaloLists::Receive& entry : lists.receives)
    balance_ -= hash_of(entry.block, entry.bytes);
  if (arrived_.empty()) unsent_.reserve(local_ranks * lists.sends.size());
  unsent_.insert(unsent_.end(), lists.sends.begin(), lists.sends.end());
  blocks_missing_ += lists.receives.size();
  std::ranges::sort(lists.sends, {}, &HaloLists::Send::block);
  std::ranges::sort(lists.receives, {}, &HaloLists::Receive::block);
  arrived_.reserve(local_ranks);
  arrived_.emplace_back(rank, std::move(lists));
  if (arrived_.size() == local_ranks) flush();
  std::erase_if(waiting_, [&](const Incoming& early) {
    if (early.block.to == rank) receive(early);
    return early.block.to == rank;
  });
  for (const HaloWanted& wanted : std::exchange(wanted_, {})) check(wanted);
}

// ---- Sending ----

void HaloExchange::flush() {
  std::ranges::sort(unsent_, {},
                    [](const auto& send) { return std::pair(send.place, send.bytes); });
  for (std::span<const HaloLists::Send> rest = unsent_; !rest.empty();) {
    size_t count = 1;
    while (count < std::min<size_t>(rest.size(), Halo::kMostBlocks) &&
           can_append(rest.first(count), rest[count]))
      ++count;
    send(rest.first(count));
    rest = rest.subspan(count);
  }
  unsent_.clear();
}

bool HaloExchange::can_append(std::span<const HaloLists::Send> run,
                              const HaloLists::Send& next) const {
  const Layout& layout = context_.layout();
  return layout.node_of(next.block.to) == layout.node_of(run.back().block.to) &&
         next.place == run.back().place + round_up(run.back().bytes, kCacheLineBytes) &&
         next.place + next.bytes - run.front().place <= kHaloBundleBytes &&
         context_.mechanisms().try_use(Mechanism::kMergedMessages);
}

void HaloExchange::send(std::span<const HaloLists::Send> run) {
  Halo halo{.count = static_cast<uint32_t>(run.size())};
  for (size_t i = 0; i < run.size(); ++i) halo.blocks[i] = run[i].block;
  for (size_t i = 0; i + 1 < run.size(); ++i) halo.bytes[i] = run[i].bytes;
  const uint64_t place = run.front().place;
  const uint64_t bytes = run.back().place + run.back().bytes - place;
  context_.send(context_.layout().node_of(run.front().block.to), Urgency::kHalo, halo,
                bytes > 0 ? context_.io().halo_payload(context_.seq(), place, bytes) : nullptr);
}

// ---- Receiving ----

void HaloExchange::handle_message(const Message& message) {
  if (const auto* wanted = std::get_if<HaloWanted>(&message.topic)) return check(*wanted);
  const auto* halo = std::get_if<Halo>(&message.topic);
  if (!halo || halo->count > Halo::kMostBlocks) return;
  const uint64_t end = message.payload ? message.payload->bytes : 0;
  Incoming incoming{.payload = message.payload};
  for (uint32_t i = 0; i < halo->count && incoming.offset <= end; ++i) {
    incoming.block = halo->blocks[i];
    incoming.bytes = i + 1 < halo->count ? halo->bytes[i] : end - incoming.offset;
    if (incoming.offset + incoming.bytes <= end) receive(incoming);
    incoming.offset += round_up(incoming.bytes, kCacheLineBytes);
  }
}

bool HaloExchange::is_well_formed(HaloBlock block) const {
  return std::max(block.from, block.to) < context_.layout().rank_count();
}

void HaloExchange::receive(const Incoming& incoming) {
  const auto& [block, bytes, offset, payload] = incoming;
  if (!is_well_formed(block)) return;
  const auto local = std::ranges::find(arrived_, block.to, &Arrived::rank);
  if (local == arrived_.end()) return waiting_.push_back(incoming);
  std::vector<HaloLists::Receive>& receives = local->lists.receives;
  const auto entry = std::ranges::lower_bound(receives, block, {}, &HaloLists::Receive::block);
  if (entry == receives.end() || entry->block != block || std::exchange(entry->received, true)) {
    complaint_ = halo_mismatch(block, bytes, std::nullopt);
    return;
  }
  --blocks_missing_;
  if (entry->bytes != bytes) {
    complaint_ = halo_mismatch(block, bytes, entry->bytes);
  } else if (bytes > 0) {
    context_.io().store_halo(context_.seq(), block.to, entry->index, payload, offset);
    ++blocks_stored_;
  }
}

void HaloExchange::check(const HaloWanted& wanted) {
  if (!is_well_formed(wanted.block)) return;
  const auto local = std::ranges::find(arrived_, wanted.block.from, &Arrived::rank);
  if (local == arrived_.end()) return wanted_.push_back(wanted);
  if (!std::ranges::binary_search(local->lists.sends, wanted.block, {}, &HaloLists::Send::block))
    complaint_ = halo_mismatch(wanted.block, std::nullopt, wanted.bytes);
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
