#pragma once

// Carries parcels around a path that has stalled, through a third node.
//
// On some networks the path between two healthy machines now and then stops for a second or more.
// A collective needs every path, and a large job has tens of thousands, so it would always be
// waiting for one. Where messages are slow enough to pay for it, an engine therefore numbers the
// parcels for each peer and keeps them until the peer's own parcels say that they have come.
//
// When a path falls silent, the sender *asks* the peer through a *relay* what it has. An answer
// shows that the trouble is the path and not the peer, so the missing parcels follow through the
// same relay, and so do new ones while the silence lasts. A relay that stops bringing answers is
// replaced. The originals still come in the end. The receiver takes whichever copy is first, so
// each parcel is delivered once, in any order.

#include <map>
#include <set>

#include "protocol/outbox.hpp"

namespace lc::protocol {

class Bypass {
 public:
  Bypass(JobRank self, uint32_t job_ranks) : self_(self), job_ranks_(job_ranks) {}

  // Numbers a parcel that is about to go, and keeps it. Its payload must never change.
  void keep(Time now, Parcel& parcel);
  // A parcel that must arrive is going without that. By `settled_at` it will have, or have caused
  // an error.
  void note_unkept(JobRank to, Time settled_at) { peers_[to].unkept_until = settled_at; }
  // Forgets the payloads of a communicator that has ended.
  void cancel(CommId comm);

  // Whether handle_arrival would return a sender, or pass the parcel on.
  bool is_new(JobRank from, const Trail& trail) const;
  bool is_for_another(const Trail& trail) const { return trail.relayed() && trail.target != self_; }
  // For everything that arrives. Returns the original sender, if this node is to act on the parcel.
  std::optional<JobRank> handle_arrival(Time now, JobRank from, const Parcel& parcel);
  // The path to `peer` has not answered lately. Called again and again while that lasts.
  void handle_silence(Time now, JobRank peer);
  // To be sent as it is, without waiting for the pacer.
  std::optional<Parcel> poll();

  // Whether all that goes to `peer` is known to get there, in spite of a silent path.
  bool carries_all(Time now, JobRank peer) const;

 private:
  struct Kept {
    Parcel parcel;
    std::optional<Time> relayed;
    JobRank relay = 0;  // Of the latest copy.
  };
  struct Peer {
    uint64_t serial = 0;    // The last one given.
    std::deque<Kept> kept;  // By serial.
    Time unkept_until{0};
    Time silent_until{0};
    uint32_t questions = 0;
    JobRank relay = 0;
    Time relay_until{0};
    std::map<JobRank, Time> answered;  // When last, by relay.
    Time advanced{0};                  // When a receipt last let go of something.
    Duration repeat_gap{0};

    uint64_t received = 0;      // Every serial up to here has come...
    std::set<uint64_t> beyond;  // ...and these.
    uint64_t untold_bytes = 0;  // What the peer keeps only because it has not been told so.
    std::optional<Time> heard;  // Directly.

    bool in_touch(Time now) const;
  };

  bool is_valid(JobRank from, const Trail& trail) const;
  static bool note_serial(Peer& peer, uint64_t serial);
  void handle_answer(Time now, JobRank origin, JobRank relay);
  void relay_copy(Time now, const Peer& peer, Kept& kept);
  void repeat_if_overdue(Time now, Peer& peer);
  std::optional<JobRank> next_relay(Time now, JobRank target);
  void tell(JobRank to, Stamp::Kind kind, JobRank through);
  void send(Parcel parcel, JobRank through);

  JobRank self_;
  uint32_t job_ranks_;
  std::map<JobRank, Peer> peers_;
  std::deque<Parcel> outgoing_;
};

}  // namespace lc::protocol
