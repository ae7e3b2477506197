#pragma once

// A rank's *dock* shows the node's other ranks the crates (script/crate.hpp) that its process has
// read. It is a list for each slot, which only that process lengthens, so no pause holds up a rank
// whose parcel is there. The reader's own rank need not have entered.
//
// One thread of a process at a time may use its Docks, and its rank completes nothing meanwhile.

#include "shm/comm_info.hpp"
#include "shm/rooms.hpp"

namespace lc::shm {

class Docks {
 public:
  // As if it had come by itself.
  struct Parcel {
    script::Head head;
    Address place;
  };
  // How far a rank has looked in one operation: the newest crate of each dock.
  using Seen = std::vector<Address>;

  Docks(CommMemory& memory, const CommInfo& info);

  // ---- For a crate's reader. Its operation has not committed. ----

  bool have_room_for(Seq seq) const;
  bool hold(const script::Head& head);
  // These last until all local ranks have completed the operation, and so must a `crate`.
  Address store(const script::Head& head, ByteView body);
  void land(const script::Head& head, Address crate);

  // ---- For a rank that has entered, and not completed. ----

  // It grows with every crate that lands on the node.
  uint64_t landings() const { return memory_.header().crates_landed.load(); }
  // Adds this rank's parcels of the crates that have landed since it last looked.
  void collect(Seq seq, Seen& seen, std::vector<Parcel>& parcels);
  // The next crate with a parcel for this rank wakes its engine, which must look once more before
  // it sleeps.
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
  Address take(Rooms& rooms, uint64_t bytes, Seq seq);

  CommMemory& memory_;
  const CommInfo& info_;
  const uint32_t self_;
  Rooms crates_;
  Rooms landings_;  // A first rank may read a long crate from every rank of the job.
};

}  // namespace lc::shm
