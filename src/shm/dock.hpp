#pragma once

// A rank's *dock* shows the node's other ranks the crates (script/crate.hpp) that its process has
// read, and the parcels that have come by first ranks, which count as crates here. It is a list for
// each slot, which only that process lengthens, so no pause holds up a rank whose parcel is there.
// The reader's own rank need not have entered.
//
// One thread of a process at a time may use its Docks, and its rank completes nothing meanwhile.

#include "script/exchange_script.hpp"
#include "shm/comm_info.hpp"
#include "shm/rooms.hpp"

namespace lc::shm {

class Docks {
 public:
  struct Parcel {
    script::Head head;  // As if it had come directly, and by itself.
    Address place;
    script::Route route;
    bool is_request;
  };
  // How far a rank has looked in one operation: the newest crate of each dock.
  using Seen = std::vector<Address>;

  Docks(CommMemory& memory, const CommInfo& info);

  // ---- For a crate's reader. Its operation has not committed. ----

  bool have_room_for(Seq seq) const;
  // These last until all local ranks have completed the operation, and so must a `crate`.
  Address store(const script::Head& head, ByteView body);
  void land(const script::Head& head, Address crate);
  // Of any crate that this process has landed, as if it were a parcel for this rank.
  std::optional<script::Head> any_head(Seq seq);

  // ---- For a rank that has entered, and not completed. ----

  // It grows with every crate that lands on the node.
  uint64_t landings() const { return memory_.header().crates_landed.load(); }
  // Adds this rank's parcels of the crates that have landed since it last looked.
  void collect(Seq seq, Seen& seen, std::vector<Parcel>& parcels);
  // The next crate with a parcel for this rank wakes its engine, which must look once more before
  // it sleeps. A request always does.
  void ask_for_bell();

 private:
  struct Landing {
    script::Head head;
    Address crate;
    Address earlier;  // Zero for the first.
  };

  RankState::Dock& dock_of(uint32_t local_index, Seq seq) const {
    return memory_.rank_state(local_index).docks[seq % protocol::kWindow];
  }
  Address newest_of(uint32_t local_index, Seq seq) const;
  Landing& landing_at(Address address);
  Address take(uint64_t bytes, Seq seq);
  script::Head as_parcel(script::Head head, uint64_t bytes) const;

  CommMemory& memory_;
  const CommInfo& info_;
  const uint32_t self_;
  Rooms rooms_;
};

}  // namespace lc::shm
