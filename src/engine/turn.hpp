#pragma once

// The order in which the thread that runs a node's engines does its work. It takes *turns*. In each
// it catches up with the local ranks, sends what the pacer releases, helps with the sums if there
// was nothing else to do, reads what has arrived, and sends the answers.
//
// The runtime takes a turn's steps one after another. The simulator lets time pass between them.

#include <concepts>
#include <cstdint>

namespace lc::engine {

// Each acts for all the communicators on the link. Most return whether anything happened.
template <typename Host>
concept TurnHost = requires(Host host, bool idle) {
  // Reports the payloads that have left, and polls the NodeEngines.
  { host.poll_engines() } -> std::same_as<bool>;
  // Hands all that the pacer releases to the network.
  { host.send_envelopes() } -> std::same_as<bool>;
  host.tell_ranks_of_commits();
  { host.help() } -> std::same_as<bool>;
  // Reads only once: on a busy link there is always more, and meanwhile nobody would look for
  // finished sums or for another communicator's calls. It may sleep if the turn has been `idle`.
  { host.receive(idle) } -> std::same_as<bool>;
};

class Turn {
 public:
  bool over() const { return next_ == Step::kNone; }
  bool progressed() const { return progressed_; }

  template <TurnHost Host>
  void take_step(Host& host) {
    switch (next_) {
      case Step::kPoll:
        return end_step(host.poll_engines(), Step::kSend);
      case Step::kSend:
        return end_step(host.send_envelopes(), Step::kHelp);
      case Step::kHelp:
        host.tell_ranks_of_commits();
        return end_step(!progressed_ && host.help(), Step::kReceive);
      case Step::kReceive: {
        const bool received = host.receive(!progressed_);
        return end_step(received, received ? Step::kAnswer : Step::kEnd);
      }
      // Within this turn, since the next may fall to a rank that is about to go.
      case Step::kAnswer:
        return end_step(host.send_envelopes(), Step::kEnd);
      case Step::kEnd:
        host.tell_ranks_of_commits();
        return end_step(false, Step::kNone);
      case Step::kNone:
        return;
    }
  }

 private:
  enum class Step : uint8_t { kPoll, kSend, kHelp, kReceive, kAnswer, kEnd, kNone };

  void end_step(bool progressed, Step next) {
    progressed_ |= progressed;
    next_ = next;
  }

  Step next_ = Step::kPoll;
  bool progressed_ = false;
};

}  // namespace lc::engine
