#include "net/transport.hpp"

#include "base/error.hpp"
#include "net/fabric/port.hpp"
#include "net/fabric/transport.hpp"
#include "net/tcp_transport.hpp"

namespace lc::net {

void check_frame(JobRank self, JobRank to, Lane lane, ByteView head, const Body& body) {
  if (to == self) throw Error(LC_ERR_FAILED, "a message was addressed to its own sender");
  const bool heads_only = lane == Lane::kExpress || lane == Lane::kQuick;
  if (head.size() > kMaxHeadBytes || (heads_only && !body.bytes.empty()))
    throw Error(LC_ERR_FAILED, "a message was too large for its lane");
}

std::unique_ptr<Transport> open_transport(const Settings& settings, const Rails& rails) {
  const std::string& choice = settings.transport;
  const size_t colon = choice.find(':');
  const std::string kind = choice.substr(0, colon);
  const std::string variant = colon == std::string::npos ? "" : choice.substr(colon + 1);
  if (kind == "tcp") return open_tcp_transport(settings, rails, variant);
  if (kind != "libfabric") {
    throw Error(LC_ERR_ARGUMENT,
                "LATECOMER_TRANSPORT is '" + choice +
                    "': write tcp[:CONGESTION_CONTROL], libfabric[:PROVIDER] or auto[:PROVIDER]");
  }
#ifdef LATECOMER_HAS_LIBFABRIC
  return fabric::open_transport(settings, rails, fabric::open_port(variant, rails.ip_in_turn()));
#else
  throw Error(LC_ERR_STARTUP, "this Latecomer was built without libfabric's headers");
#endif
}

}  // namespace lc::net
