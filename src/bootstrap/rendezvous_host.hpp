#pragma once

#include "bootstrap/listener.hpp"
#include "bootstrap/rendezvous.hpp"

namespace lc::bootstrap {

// What is said of a member whose link is over.
std::string describe_early_end(bool was_reset);

// Member 0's side of `form_tree`.
class RendezvousHost {
 public:
  RendezvousHost(Rendezvous rendezvous, const Join& own, Fd listener, const net::JobKey& key,
                 Vigil vigil);

  JoinResult run(Time deadline, Duration time_to_attach);

  // What each member is told, but for the addresses and the key, which are left empty.
  static std::vector<Welcome> number_ranks(std::span<const Join> joins);
  // Tells each of `members` its place in the tree, takes its link out of `listener`, and returns
  // the host's own place.
  static JoinResult welcome_all(Listener& listener, std::span<const Join> joins,
                                const std::map<Listener::ClientId, uint32_t>& members);

 private:
  // Returns them, by member.
  static std::vector<Welcome> send_welcomes(Listener& listener, std::span<const Join> joins,
                                            const std::map<Listener::ClientId, uint32_t>& members);
  void serve(Time deadline, const std::function<std::string()>& describe_timeout);
  void keep_vigil();
  void handle_end(const Listener::Event& event);
  void admit(Listener::ClientId client, const Join& join);
  void readmit(Listener::ClientId client, uint32_t member);
  void introduce_to_neighbour(const Join& join);
  std::string describe_absent() const;
  std::string describe(uint32_t member, std::string_view fate) const;
  [[noreturn]] void fail(const std::string& reason, Duration linger = std::chrono::seconds(1));

  Rendezvous rendezvous_;
  Listener listener_;
  std::vector<Join> joins_;                        // By member. An absent one has no ranks.
  std::map<Listener::ClientId, uint32_t> member_;  // Of each admitted client.
  std::map<uint32_t, Listener::ClientId>
      client_;                                   // The reverse, but it keeps those that have gone.
  std::map<uint32_t, Duration> time_to_return_;  // Of members whose links were reset.
  std::map<uint64_t, uint32_t> latest_in_;       // By Join::pid_space.
  std::vector<Welcome> welcomes_;                // Once they have been sent.
  Vigil vigil_;
  Time checked_at_{0};
  std::map<uint32_t, Link> children_;  // Those that have attached, and are clients no more.
  std::string last_mismatch_;          // Of the names of callers that were turned away.
  uint64_t ranks_;                     // So far.
};

}  // namespace lc::bootstrap
