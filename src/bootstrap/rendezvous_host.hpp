#pragma once

#include "bootstrap/listener.hpp"
#include "bootstrap/rendezvous.hpp"

namespace lc::bootstrap {

// Member 0's side of `form_tree`.
class RendezvousHost {
 public:
  RendezvousHost(Rendezvous rendezvous, Fd listener, const net::JobKey& key);

  JoinResult run(Time deadline, Duration time_to_attach);

  // What each member is told, but for the addresses and the key, which are left empty.
  static std::vector<Welcome> number_ranks(std::span<const Join> joins);
  // Tells each of `members` its place in the tree, takes its link out of `listener`, and returns
  // the host's own place.
  static JoinResult welcome_all(Listener& listener, std::span<const Join> joins,
                                const std::map<Listener::ClientId, uint32_t>& members);

 private:
  static JoinResult send_welcomes(Listener& listener, std::span<const Join> joins,
                                  const std::map<Listener::ClientId, uint32_t>& members);
  void await_attachments(Time deadline);
  void require_alive(const Listener::Event& event);
  void admit(Listener::ClientId client, const Join& join);
  std::string describe_absent() const;
  [[noreturn]] void fail(const std::string& reason);

  Rendezvous rendezvous_;
  Listener listener_;
  std::vector<Join> joins_;                        // By member. An absent one has no ranks.
  std::map<Listener::ClientId, uint32_t> member_;  // Of each admitted client.
  std::vector<Link> children_;  // Those that have attached, and are clients no more.
  std::string last_mismatch_;   // Of the names of callers that were turned away.
  uint64_t ranks_;              // So far.
};

}  // namespace lc::bootstrap
