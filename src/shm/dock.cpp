#include "shm/dock.hpp"

#include "base/check.hpp"
#include "base/error.hpp"
#include "script/crate.hpp"

namespace lc::shm {

namespace {

constexpr uint64_t kBlockBytes = 4 * kPageBytes;

std::optional<script::CratedParcel> find_parcel(const script::Head& head, ByteView body,
                                                uint32_t receiver) {
  if (is_crate(head)) return script::find_in_crate(body, receiver);
  if (script::receiver_of(head.label) != receiver) return std::nullopt;
  return script::CratedParcel{0, body.size()};
}

}  // namespace

Docks::Docks(CommMemory& memory, const CommInfo& info)
    : memory_(memory),
      info_(info),
      self_(info.layout->local_index(info.rank)),
      rooms_(memory, kBlockBytes, Rooms::Blocks::kDoubling) {}

Address Docks::newest_of(uint32_t local_index, Seq seq) const {
  const RankState::Dock& dock = dock_of(local_index, seq);
  return dock.seq.load() == seq ? dock.newest.load() : Address{};
}

Docks::Landing& Docks::landing_at(Address address) {
  return *reinterpret_cast<Landing*>(memory_.at(address, sizeof(Landing)).data());
}

script::Head Docks::as_parcel(script::Head head, uint64_t bytes) const {
  const Rank sender = info_.layout->ranks_on(head.label.origin)[script::sender_of(head.label)];
  head.label = script::parcel_label(*info_.layout, sender, info_.rank);
  head.content = {bytes};
  return head;
}

// ---- Landing ----

bool Docks::have_room_for(Seq seq) const {
  const Seq before = seq - std::min<Seq>(seq, protocol::kWindow);
  return memory_.completed_by_all(before) >= before;
}

Address Docks::take(uint64_t bytes, Seq seq) {
  return rooms_.take(bytes, seq, [&] { return memory_.completed_by_all(seq - 1); });
}

Address Docks::store(const script::Head& head, ByteView body) {
  const Address crate = take(body.size(), head.seq);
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
  const Address landing = take(sizeof(Landing), head.seq);
  landing_at(landing) = {head, crate, newest_of(self_, head.seq)};
  dock.newest = landing;
  dock.seq = head.seq;
  ++memory_.header().crates_landed;
  const ByteView bytes = memory_.at(crate, head.content.bytes);
  for (uint32_t index = 0; index < memory_.local_ranks(); ++index) {
    std::atomic<bool>& wants_bell = memory_.rank_state(index).wants_bell;
    if ((is_request(head) || wants_bell.load()) && find_parcel(head, bytes, index) &&
        (is_request(head) || wants_bell.exchange(false)))
      memory_.local_process(index)->wake_engine();
  }
}

std::optional<script::Head> Docks::any_head(Seq seq) {
  const Address newest = newest_of(self_, seq);
  return newest == Address{} ? std::nullopt : std::optional(as_parcel(landing_at(newest).head, 0));
}

// ---- Collecting ----

void Docks::collect(Seq seq, Seen& seen, std::vector<Parcel>& parcels) {
  seen.resize(memory_.local_ranks());
  for (uint32_t reader = 0; reader < seen.size(); ++reader) {
    const Address newest = newest_of(reader, seq);
    for (Address at = newest; at != seen[reader]; at = landing_at(at).earlier) {
      const auto& [head, crate, earlier] = landing_at(at);
      const auto found = find_parcel(head, memory_.at(crate, head.content.bytes), self_);
      if (!found) continue;
      parcels.push_back(
          {as_parcel(head, found->bytes), crate + found->offset, route_of(head), is_request(head)});
    }
    seen[reader] = newest;
  }
}

void Docks::ask_for_bell() {
  std::atomic<bool>& wants_bell = memory_.rank_state(self_).wants_bell;
  if (!wants_bell.load()) wants_bell = true;
}

}  // namespace lc::shm
