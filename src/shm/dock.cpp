#include "shm/dock.hpp"

#include "base/check.hpp"
#include "base/error.hpp"
#include "script/crate.hpp"
#include "script/exchange_script.hpp"

namespace lc::shm {

namespace {

constexpr uint64_t kBlockBytes = 4 * kPageBytes;
constexpr uint32_t kMostBlocks = 4;  // Of one operation, if its crates are alike.

}  // namespace

Docks::Docks(CommMemory& memory, const CommInfo& info)
    : memory_(memory),
      info_(info),
      self_(info.layout->local_index(info.rank)),
      crates_(memory, kBlockBytes,
              ceil_div(info.layout->rank_count(), kMostBlocks * memory.local_ranks())),
      landings_(memory, kPageBytes, ceil_div(info.layout->rank_count(), kMostBlocks)) {}

Address Docks::newest_of(uint32_t local_index, Seq seq) const {
  const RankState::Dock& dock = dock_of(local_index, seq);
  return dock.seq.load() == seq ? dock.newest.load() : Address{};
}

Docks::Landing& Docks::landing_at(Address address) {
  return *reinterpret_cast<Landing*>(memory_.at(address, sizeof(Landing)).data());
}

// ---- Landing ----

bool Docks::have_room_for(Seq seq) const {
  const Seq before = seq - std::min<Seq>(seq, protocol::kWindow);
  return memory_.completed_by_all(before) >= before;
}

bool Docks::hold(const script::Head& head) {
  for (Address at = newest_of(self_, head.seq); at != Address{}; at = landing_at(at).earlier) {
    if (landing_at(at).head.label == head.label) return true;
  }
  return false;
}

Address Docks::take(Rooms& rooms, uint64_t bytes, Seq seq) {
  return rooms.take(bytes, seq, [&] { return memory_.completed_by_all(seq - 1); });
}

Address Docks::store(const script::Head& head, ByteView body) {
  const Address crate = take(crates_, body.size(), head.seq);
  copy_bytes(body, memory_.at(crate, body.size()).data());
  return crate;
}

void Docks::land(const script::Head& head, Address crate) {
  const protocol::Layout& layout = *info_.layout;
  if (head.label.origin >= layout.node_count() ||
      script::sender_of(head.label) >= layout.ranks_on(head.label.origin).size())
    throw Error(LC_ERR_FAILED, "a crate names no rank as its sender");
  RankState::Dock& dock = dock_of(self_, head.seq);
  LC_CHECK(dock.seq.load() <= head.seq);
  const Address landing = take(landings_, sizeof(Landing), head.seq);
  landing_at(landing) = {head, crate, newest_of(self_, head.seq)};
  dock.newest = landing;
  dock.seq = head.seq;
  ++memory_.header().crates_landed;
  const ByteView bytes = memory_.at(crate, head.content.bytes);
  for (uint32_t index = 0; index < memory_.local_ranks(); ++index) {
    std::atomic<bool>& wants_bell = memory_.rank_state(index).wants_bell;
    if (wants_bell.load() && script::find_in_crate(bytes, index) && wants_bell.exchange(false))
      memory_.local_process(index)->wake_engine();
  }
}

// ---- Collecting ----

void Docks::collect(Seq seq, Seen& seen, std::vector<Parcel>& parcels) {
  seen.resize(memory_.local_ranks());
  for (uint32_t reader = 0; reader < seen.size(); ++reader) {
    const Address newest = newest_of(reader, seq);
    for (Address at = newest; at != seen[reader]; at = landing_at(at).earlier) {
      auto [head, crate, earlier] = landing_at(at);
      const auto found = script::find_in_crate(memory_.at(crate, head.content.bytes), self_);
      if (!found) continue;
      const Rank sender = info_.layout->ranks_on(head.label.origin)[script::sender_of(head.label)];
      head.label = script::parcel_label(*info_.layout, sender, info_.rank);
      head.content = {found->bytes};
      parcels.push_back({head, crate + found->offset});
    }
    seen[reader] = newest;
  }
}

void Docks::ask_for_bell() {
  std::atomic<bool>& wants_bell = memory_.rank_state(self_).wants_bell;
  if (!wants_bell.load()) wants_bell = true;
}

}  // namespace lc::shm
