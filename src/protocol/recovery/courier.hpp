#pragma once

// Carries what a process's communicators say to other processes. It has three rules.
//
// What several communicators say to one peer at one time shares datagrams (see bundle.hpp).
//
// A silent peer may be paused, and its socket must keep room for the verdicts. So it gets only what
// one communicator, its *speaker*, would send by itself. What the others last said is withheld
// until the peer answers. Of long datagrams, it gets only the first few. But it may be this process
// that hears nothing, so every communicator can get a short *alarm* through.
//
// Nothing depends on a datagram over kShortDatagramBytes, since a path may lose all long packets. A
// long one goes whole, which is cheapest and least often lost, but a short Receipt follows it. A
// peer that gets only the latter says so, and is then sent short parts as well.

#include <map>
#include <unordered_map>

#include "protocol/recovery/message.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class Courier {
 public:
  // A final state is never withheld at its first or last try. The last cannot wait for a Receipt.
  // An alarm stands in for the kOneOfMany that it accompanies, and goes only to a silent peer.
  enum class Try : uint8_t { kOneOfMany, kFirst, kLast, kAlarm };

  Courier(const Timing& timing, const RunningClock& clock, DatagramSink& sink)
      : timing_(timing), clock_(clock), sink_(sink) {}

  // The message leaves at the next `flush`.
  void send(JobRank to, CommId comm, Bytes message, Try which = Try::kOneOfMany);
  void flush();
  // For every datagram that arrives. Returns the messages that it holds or completes.
  std::vector<Message> open(JobRank from, ByteView datagram);

 private:
  struct Letter {
    CommId comm;
    Bytes message;
    Try which;
  };

  struct Peer {
    Time heard_at = kLongAgo;
    size_t unanswered = 0;  // Datagrams, since then.
    size_t long_unanswered = 0;
    CommId speaker = 0;
    Time spoke_at = kLongAgo;

    Time needs_parts_until{0};
    Time receipt_due_at{0};
    size_t longest_received = 0;  // Since its last Receipt.
    uint64_t parts_serial = 0;
    std::vector<Bytes> parts;  // Of that datagram. Those that are missing are empty.
  };

  struct Withheld {
    std::map<CommId, std::vector<Bytes>> messages;
    Time added_at{0};
  };

  void deliver(JobRank to, std::span<const Letter> letters);
  std::vector<Bytes> ration(JobRank to, std::vector<const Letter*> letters, bool bundled);
  void send_alarms(JobRank to, std::span<const Letter> letters);
  void withhold(JobRank to, std::span<const Letter* const> letters);
  void transmit(JobRank to, std::span<const Bytes> datagrams, bool is_last_try);
  void send_parts(JobRank to, const Bytes& datagram);
  void handle_receipt(JobRank from, Parcel::Receipt receipt);
  static std::optional<Message> assemble(Peer& peer, Parcel::Part part);

  const Timing& timing_;
  const RunningClock& clock_;
  DatagramSink& sink_;
  std::map<JobRank, std::vector<Letter>> outbox_;
  std::map<JobRank, Withheld> withheld_;
  std::unordered_map<JobRank, Peer> peers_;
  // A datagram that is repeated keeps its serial, so that the parts of all tries add up.
  Bytes last_split_;
  uint64_t last_split_serial_ = 0;
};

}  // namespace lc::protocol::recovery
