#pragma once

// The agreement's quick way. Whoever plays a row sends its message at once, on a socket of its own
// process. readers.hpp says who reads them. A datagram holds heads, each before its body, so
// the messages of one turn share one. It may be lost: see losses.hpp.
//
// Every method but `fd` and `fits` needs the mutex of the process's Players.

#include "bootstrap/roster.hpp"
#include "net/datagram_socket.hpp"
#include "runtime/scripts/wire_head.hpp"
#include "script/exchange_script.hpp"

namespace lc::runtime {

class DatagramCarrier {
 public:
  // For the process's business card. Null if its range of ports has none to spare.
  static std::unique_ptr<net::DatagramSocket> open_socket(const Settings& settings,
                                                          const net::Rails& rails, size_t ranks);
  // Null unless all of the job's processes have a socket.
  static std::unique_ptr<DatagramCarrier> start(std::unique_ptr<net::DatagramSocket> socket,
                                                const Settings& settings,
                                                const bootstrap::Roster& roster);

  DatagramCarrier(std::unique_ptr<net::DatagramSocket> socket, size_t most_bytes)
      : socket_(std::move(socket)), most_bytes_(most_bytes) {}

  // Readable while a datagram waits.
  int fd() const { return socket_->fd(); }
  bool fits(const script::Head& head) const {
    return (head.label.topic == script::Topic::kAgreement || is_short_parcel(head)) &&
           route_of(head) == script::Route::kDirect &&
           kWireHeadBytes + head.content.bytes <= most_bytes_;
  }

  // The message must fit, and may wait for the next flush.
  void send(JobRank to, const script::Head& head, ByteView body);
  void flush() noexcept;

  // Calls `deliver(head, body)` for the messages of one datagram. Returns false if none has come.
  template <typename Deliver>
  bool receive(Time now, Deliver deliver) {
    const std::optional<net::DatagramSocket::Datagram> datagram = socket_->receive();
    if (!datagram) return none_before_ = now, false;
    std::optional<Time> came;
    for (WireReader reader(datagram->bytes); !reader.rest().empty();) {
      script::Head head = get_head(reader);
      if (!came && head.votes == 0) came = time_arrival(now);
      head.content.came = came.value_or(now);
      const ByteView body = reader.get_raw(head.content.bytes);
      if (!reader.ok() || !fits(head)) break;
      deliver(head, body);
    }
    return true;
  }

 private:
  // A report that has waited longer in the socket would make its sender seem late.
  static constexpr Duration kBriefWait = std::chrono::microseconds(20);

  struct Packet {
    JobRank to;
    Bytes bytes;
  };

  Packet& packet_for(JobRank to, size_t bytes);
  Time time_arrival(Time now);

  std::unique_ptr<net::DatagramSocket> socket_;
  size_t most_bytes_;
  std::vector<Packet> packets_;  // Those not in use keep their memory.
  size_t packets_used_ = 0;
  Time none_before_{};  // No datagram that waits has come earlier.
};

}  // namespace lc::runtime
