#include "net/rails.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace lc::net {

Rails::Rails(JobRank self, std::vector<Ips> all, uint32_t place)
    : own_(all.at(self)),
      place_(place),
      all_(std::make_shared<const std::vector<Ips>>(std::move(all))) {
  for (Rail rail = 1; rail < kMaxRails; ++rail) {
    if (own_[rail] != 0) numbers_[count_++] = rail;
  }
}

bool Rails::reaches(JobRank peer, Rail rail) const {
  if (rail == 0) return true;
  if (rail >= kMaxRails || own_[rail] == 0) return false;
  const Ips& peers = all_->at(peer);
  // Every machine may have a bridge at one address. A dial there would come back here, and sooner
  // than any other could be answered.
  return peers[rail] != 0 && (peers[rail] != own_[rail] || peers[0] == own_[0]);
}

Rail Rails::rail_of(int socket) const {
  return (std::ranges::find(own_, local_endpoint(socket).ip) - own_.begin()) % kMaxRails;
}

std::vector<Fd> Rails::open_on_each(Fd (*open)(uint32_t, PortRange), PortRange ports) const {
  constexpr size_t kMostPortsTried = 64;
  std::vector<Fd> unsuitable;  // Held, or the same port might be offered again.
  while (true) {
    std::vector<Fd> sockets;
    sockets.push_back(open(ip(), ports));
    try {
      for (const Rail rail : own().subspan(1)) {
        const uint16_t port = local_endpoint(sockets.front().get()).port;
        sockets.push_back(open(ip(rail), {port, port}));
      }
      return sockets;
    } catch (const Error&) {
      if (unsuitable.size() == kMostPortsTried) throw;
      unsuitable.push_back(std::move(sockets.front()));
    }
  }
}

}  // namespace lc::net
