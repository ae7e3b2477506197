#include <algorithm>

#include "base/wire.hpp"
#include "net/tcp_transport.hpp"

namespace lc::net {

TcpAddress decode_tcp_address(const TransportAddress& address) {
  TcpAddress decoded;
  WireReader(address.data).get_into(decoded.stream.ip, decoded.stream.port, decoded.express.port);
  decoded.express.ip = decoded.stream.ip;
  return decoded;
}

TransportAddress encode_tcp_address(const TcpAddress& address) {
  Bytes bytes;
  WireWriter(bytes).put(address.stream.ip, address.stream.port, address.express.port);
  TransportAddress encoded{.bytes = static_cast<uint8_t>(bytes.size())};
  std::ranges::copy(bytes, encoded.data.begin());
  return encoded;
}

}  // namespace lc::net
