#pragma once

#include "bootstrap/reception.hpp"
#include "bootstrap/rendezvous.hpp"

namespace lc::bootstrap {

// Member 0's side of `form_tree`.
class RendezvousHost {
 public:
  RendezvousHost(Rendezvous rendezvous, Fd listener, const net::JobKey& key);

  Membership run(Time deadline);

  // What each member is told, but for the addresses and the key, which are left empty.
  static std::vector<Welcome> number_ranks(std::span<const Join> joins);

 private:
  void admit(Reception::Guest guest, const Join& join);
  std::string describe_absent() const;
  [[noreturn]] void fail(const std::string& reason);
  std::vector<uint32_t> route_ips();
  Membership welcome_all();

  Rendezvous rendezvous_;
  Reception reception_;
  std::vector<Join> joins_;                      // By member. An absent one has no ranks.
  std::map<Reception::Guest, uint32_t> member_;  // Of each admitted guest.
  uint64_t ranks_;                               // So far.
};

}  // namespace lc::bootstrap
