#include "net/transport.hpp"

#include "base/error.hpp"
#include "net/fabric/port.hpp"
#include "net/fabric/transport.hpp"
#include "net/tcp_transport.hpp"

namespace lc::net {

namespace {

std::string variant_of(const std::string& choice) {
  const size_t colon = choice.find(':');
  return colon == std::string::npos ? "" : choice.substr(colon + 1);
}

}  // namespace

void check_frame(JobRank self, JobRank to, Lane lane, ByteView head, const Body& body) {
  if (to == self) throw Error(LC_ERR_FAILED, "a message was addressed to its own sender");
  const bool heads_only = lane == Lane::kExpress || lane == Lane::kQuick;
  if (head.size() > kMaxHeadBytes || (heads_only && !body.bytes.empty()))
    throw Error(LC_ERR_FAILED, "a message was too large for its lane");
}

std::unique_ptr<fabric::Card> open_card([[maybe_unused]] const Settings& settings,
                                        [[maybe_unused]] const Rails& rails) {
#ifdef LATECOMER_HAS_LIBFABRIC
  return fabric::open_port(variant_of(settings.transport), rails.ip_in_turn());
#else
  throw Error(LC_ERR_STARTUP, "this Latecomer was built without libfabric's headers");
#endif
}

std::unique_ptr<Transport> open_transport(const Settings& settings, const Rails& rails) {
  const std::string& choice = settings.transport;
  const std::string kind = choice.substr(0, choice.find(':'));
  if (kind == "tcp") return open_tcp_transport(settings, rails, variant_of(choice));
  if (kind != "libfabric") {
    throw Error(LC_ERR_ARGUMENT,
                "LATECOMER_TRANSPORT is '" + choice +
                    "': write tcp[:CONGESTION_CONTROL], libfabric[:PROVIDER] or auto[:PROVIDER]");
  }
  return fabric::open_transport(settings, rails, open_card(settings, rails));
}

}  // namespace lc::net
