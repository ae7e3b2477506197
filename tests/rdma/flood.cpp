// A stranger. Usage: flood PROVIDER PACKETS PORT...
//
// Sends that many short packets to whichever of those ports of this machine is the provider's.

#include <netinet/in.h>

#include <thread>

#include "net/fabric/domain.hpp"

int main(int argc, char** argv) {
  using namespace lc::net;
  fabric::Domain stranger(argv[1], INADDR_LOOPBACK);
  stranger.enable();
  std::vector<fi_addr_t> routes;
  for (int i = 3; i < argc; ++i) {
    const sockaddr_in address{.sin_family = AF_INET,
                              .sin_port = htons(std::stoi(argv[i])),
                              .sin_addr = {htonl(INADDR_LOOPBACK)}};
    if (fi_av_insert(stranger.routes(), &address, 1, &routes.emplace_back(), 0, nullptr) != 1)
      return 1;
  }
  const uint64_t packet = 0;
  for (int left = std::stoi(argv[2]); left > 0; std::this_thread::yield()) {
    for (const fi_addr_t to : routes)
      left -= fi_inject(stranger.endpoint(), &packet, sizeof packet, to) == 0 ? 1 : 0;
    fi_cq_data_entry entry{};
    fi_cq_read(stranger.completions(), &entry, 1);
  }
  stranger.close_endpoint();
}
