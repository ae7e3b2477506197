#include "protocol/schedule/halo_exchange.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/wire.hpp"

namespace lc::protocol {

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

HaloExchange::HaloExchange(OpContext& context)
    : context_(context),
      local_ranks_(context.layout().ranks_on(context.self())),
      locals_(local_ranks_.size()) {}

// An exchange ends only after all local ranks have come, and so with nothing waiting or unsent.
void HaloExchange::restart() {
  balance_ = ranks_entered_ = blocks_missing_ = blocks_stored_ = 0;
  complaint_.reset();
}

HaloExchange::LocalRank* HaloExchange::find(Rank rank) {
  const auto place = std::ranges::lower_bound(local_ranks_, rank);
  const bool is_local = place != local_ranks_.end() && *place == rank;
  return is_local ? &locals_[place - local_ranks_.begin()] : nullptr;
}

// A rank's neighbours seldom change, so the order of its last list is tried first.
void HaloExchange::expect(std::span<const HaloLists::Receive> listed,
                          std::vector<Expected>& sorted) {
  if (sorted.size() != listed.size()) {
    sorted.resize(listed.size());
    for (uint32_t at = 0; at < sorted.size(); ++at) sorted[at].listed_at = at;
  }
  for (Expected& entry : sorted) entry = {listed[entry.listed_at], entry.listed_at, false};
  if (!std::ranges::is_sorted(sorted, {}, &Expected::block))
    std::ranges::sort(sorted, {}, &Expected::block);
}

void HaloExchange::handle_rank(Rank rank, const HaloLists& lists) {
  LocalRank& local = *find(rank);
  local.sends.clear();
  local.sends_sorted = false;
  for (const HaloLists::Send& entry : lists.sends) {
    balance_ += hash_of(entry.block, entry.bytes);
    local.sends.push_back(entry.block);
    unsent_.push_back(entry);
  }
  for (const HaloLists::Receive& entry : lists.receives)
    balance_ -= hash_of(entry.block, entry.bytes);
  expect(lists.receives, local.receives);
  blocks_missing_ += lists.receives.size();
  local.entered = context_.seq();
  if (++ranks_entered_ == locals_.size()) flush();
  for (const Incoming& early : local.waiting) receive(local, early);
  local.waiting.clear();
  for (const HaloWanted& wanted : local.wanted) check(wanted);
  local.wanted.clear();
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
  InplaceVector<Halo::Entry, Halo::kMostBlocks> entries;
  for (const HaloLists::Send& each : run)
    entries.push_back({each.block, static_cast<uint32_t>(each.bytes)});
  const uint64_t place = run.front().place;
  const uint64_t bytes = run.back().place + run.back().bytes - place;
  context_.send(context_.layout().node_of(run.front().block.to), Urgency::kHalo, Halo{},
                bytes > 0 ? context_.io().halo_payload(context_.seq(), place, bytes) : nullptr,
                std::as_bytes(std::span(entries)));
}

// ---- Receiving ----

void HaloExchange::handle_message(const Message& message) {
  if (const auto* wanted = std::get_if<HaloWanted>(&message.topic)) return check(*wanted);
  if (!std::holds_alternative<Halo>(message.topic)) return;
  const uint64_t end = message.payload ? message.payload->bytes : 0;
  Incoming incoming{.payload = message.payload};
  for (WireReader list(message.value()); !list.rest().empty() && incoming.offset <= end;) {
    const auto entry = list.get<Halo::Entry>();
    if (!list.ok()) return;
    incoming.block = entry.block;
    incoming.bytes = list.rest().empty() ? end - incoming.offset : entry.bytes;
    LocalRank* local = find(entry.block.to);
    if (local && entry.block.from < context_.layout().rank_count() &&
        incoming.offset + incoming.bytes <= end)
      receive(*local, incoming);
    incoming.offset += round_up(incoming.bytes, kCacheLineBytes);
  }
}

void HaloExchange::receive(LocalRank& local, const Incoming& incoming) {
  const auto& [block, bytes, offset, payload] = incoming;
  if (local.entered != context_.seq()) return local.waiting.push_back(incoming);
  std::vector<Expected>& receives = local.receives;
  const auto entry = std::ranges::lower_bound(receives, block, {}, &Expected::block);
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
  LocalRank* local = find(wanted.block.from);
  if (!local || wanted.block.to >= context_.layout().rank_count()) return;
  if (local->entered != context_.seq()) return local->wanted.push_back(wanted);
  if (!std::exchange(local->sends_sorted, true)) std::ranges::sort(local->sends);
  if (!std::ranges::binary_search(local->sends, wanted.block))
    complaint_ = halo_mismatch(wanted.block, std::nullopt, wanted.bytes);
}

void HaloExchange::handle_stall() {
  for (const LocalRank& local : locals_) {
    if (local.entered != context_.seq()) continue;
    for (const Expected& entry : local.receives) {
      if (entry.received) continue;
      context_.tell(context_.layout().node_of(entry.block.from),
                    HaloWanted{entry.bytes, entry.block, 0});
    }
  }
}

}  // namespace lc::protocol
