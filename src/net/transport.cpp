#include "net/transport.hpp"

#include "base/error.hpp"
#include "net/tcp_transport.hpp"

namespace lc::net {

std::unique_ptr<Transport> open_transport(const Settings& settings, uint32_t ip) {
  if (settings.transport == "tcp") return open_tcp_transport(settings, ip);
  throw Error(LC_ERR_ARGUMENT, "LATECOMER_TRANSPORT is '" + settings.transport + "': write tcp");
}

}  // namespace lc::net
