#include "runtime/lookout.hpp"

#include "node/halo_table.hpp"

namespace lc::runtime {

using node::HaloTable;
using node::Site;

bool Lookout::poll(Time now, const protocol::Pacer& pacer) {
  bool news = false;
  while (const Site* site = workbench_.site(entered_ + 1)) {
    // The opener saw that this process's rank had finished with the memory that it lent. If that
    // was another process, only this load shows the order to ThreadSanitizer.
    group_.memory->seat(0).completed.load();
    watches_.push_back({++entered_});
    participant_.handle_entry(now, entered_, site->operation(),
                              pacer.link_is_slow_for(site->operation()));
    news = true;
  }
  while (!watches_.empty() && over(watches_.front())) watches_.pop_front();

  // Any report may commit the operation, after which its slot is no longer ours to read.
  for (Watch& watch : watches_) {
    if (over(watch)) continue;
    Site& site = *workbench_.site(watch.seq);
    if (site.operation().call.kind == protocol::Kind::kHalo) news |= poll_halo(now, site, watch);
    news |= poll_arrival(now, site, watch);
    news |= poll_ahead(now, site, watch);
    if (!site.scheduled() || !watch.arrived) continue;
    const bool unfolded = passes_through(group_.membership, site.operation());
    news |= unfolded ? poll_input(now, site, watch) : poll_folds(now, site, watch);
  }
  return news;
}

bool Lookout::poll_halo(Time now, Site& site, Watch& watch) {
  if (watch.halo_entries == site.survey()) return false;
  const node::Entry& entry = group_.memory->entry(watch.seq, watch.halo_entries++);
  const node::Membership& membership = group_.membership;
  const Rank rank = membership.local_ranks()[entry.local_index];
  const HaloTable table(*group_.memory, entry.input);

  protocol::HaloLists lists;
  for (const HaloTable::Item& item : table.sends()) {
    if (membership.is_local(item.peer)) continue;
    lists.sends.push_back({{rank, item.peer, item.ordinal},
                           item.bytes > 0 ? arena_.view(item.data, item.bytes) : nullptr});
  }
  for (uint32_t index = 0; index < table.receives().size(); ++index) {
    const HaloTable::Item& item = table.receives()[index];
    if (membership.is_local(item.peer)) continue;
    lists.receives.push_back({{item.peer, rank, item.ordinal}, item.bytes, index});
  }
  participant_.handle_halo(now, watch.seq, rank, lists);
  return true;
}

bool Lookout::poll_arrival(Time now, Site& site, Watch& watch) {
  if (watch.arrived || !site.all_agree()) return false;
  const bool halo = site.operation().call.kind == protocol::Kind::kHalo;
  if (halo && watch.halo_entries < group_.memory->local_ranks()) return false;
  Bytes partial;
  if (!site.scheduled()) {
    const auto folded = site.board().finished(0);
    if (!folded) return false;
    const ByteView bytes = group_.memory->at(site.partial(0, folded->side), folded->bytes);
    partial.assign(bytes.begin(), bytes.end());
  }
  watch.arrived = true;
  protocol::Arrivals arrivals = group_.memory->arrivals(watch.seq);
  arrivals.rank = group_.membership.local_ranks()[arrivals.rank];
  participant_.handle_arrival(now, watch.seq, std::move(partial), arrivals);
  return true;
}

bool Lookout::poll_ahead(Time now, Site& site, Watch& watch) {
  const uint32_t before = watch.ahead_position;
  while (participant_.wants_ahead(watch.seq) &&
         watch.ahead_position < site.operation().piece_count()) {
    const auto early = site.board().take_ahead(watch.ahead_position);
    if (!early) break;
    const uint32_t position = watch.ahead_position++;
    const auto payload = arena_.view(site.partial(position, early->side), early->bytes);
    participant_.handle_ahead(now, watch.seq, site.order().piece_at(position),
                              {payload, sum::Form::kPartial, early->inputs});
  }
  return watch.ahead_position != before;
}

bool Lookout::poll_input(Time now, Site& site, Watch& watch) {
  const uint32_t before = watch.next_position;
  const std::atomic<uint32_t>& ready = group_.memory->entry(watch.seq, 0).ready_pieces;
  while (!over(watch) && watch.next_position < ready.load()) {
    const uint32_t piece = site.order().piece_at(watch.next_position++);
    participant_.handle_local(
        now, watch.seq, piece,
        {arena_.view(site.input(0, piece), site.piece_bytes(piece)), sum::Form::kRaw, 1});
  }
  return watch.next_position != before;
}

bool Lookout::poll_folds(Time now, Site& site, Watch& watch) {
  if (over(watch)) return false;
  while (watch.next_position < site.board().claimed())
    watch.folding.push_back(watch.next_position++);
  const auto report_if_finished = [&](uint32_t position) {
    const auto folded = over(watch) ? std::nullopt : site.board().finished(position);
    const uint32_t piece = site.order().piece_at(position);
    if (folded && site.is_source(piece)) {
      const auto payload = arena_.view(site.partial(position, folded->side), folded->bytes);
      participant_.handle_local(now, watch.seq, piece,
                                protocol::final_addend(payload, folded->ahead, folded->inputs));
    }
    return folded.has_value();
  };
  return std::erase_if(watch.folding, report_if_finished) > 0;
}

}  // namespace lc::runtime
