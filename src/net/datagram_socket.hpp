#pragma once

#include <netinet/in.h>

#include <functional>
#include <memory>
#include <optional>

#include "base/settings.hpp"
#include "net/cipher.hpp"
#include "net/rails.hpp"

namespace lc::net {

// Authenticated datagrams between the processes of a job. They may be lost or reordered; strangers'
// packets and replays are dropped. Never blocks. Used by one thread at a time.
//
// Each goes on every rail, unless one is named. The first to arrive counts, and the others are
// dropped as replays. So a rail that dies costs no datagram, and nobody has to notice it first.
class DatagramSocket {
 public:
  using Directory = std::function<Endpoint(JobRank)>;

  // Anything above about 1,400 bytes may be fragmented, and so is lost more often.
  static constexpr size_t kMaxBytes = 62 * kKiB;

  struct Datagram {
    JobRank from;
    ByteView bytes;  // Valid until the next receive.
  };

  // The arguments of a sendto(2).
  struct Sealed {
    int socket;
    sockaddr_in address;
    Bytes packet;
  };

  // Binds to each rail, at a port that the settings allow.
  DatagramSocket(const Settings& settings, const Rails& rails);
  ~DatagramSocket();

  Endpoint endpoint() const;
  // Readable when a packet waits.
  int fd() const;

  // The datagram that fills an IP packet of this length.
  static size_t payload_bytes(size_t packet_bytes);
  // The longest datagram that is no more likely to be lost than a short one: it needs no fragments,
  // and a reader that is paused has room for hundreds.
  uint32_t safe_bytes(uint32_t mtu_bytes) const;

  // Its datagrams then overtake others in those of this machine's queues that know priorities.
  void go_first();

  // Must precede send and receive. A second call changes only the directory.
  void start(JobRank self, Directory directory, const JobKey& key,
             Cipher cipher = Cipher::kChaCha20Poly1305);
  // The first so many peers to be sent something get it from connected sockets, which spares the
  // kernel a look for the route. The kernel chooses their ports, and nobody reads a `reply` there.
  void connect_to_first(uint32_t peers);
  void send(JobRank to, ByteView bytes, std::optional<Rail> only_on = std::nullopt);
  // For the caller to send, before any later datagram or never.
  void seal_for_later(JobRank to, ByteView bytes, std::vector<Sealed>& packets);
  std::optional<Datagram> receive();
  // Since the kernel received it. The kernel notes that only once it has been asked.
  Duration age_of_latest() const;
  // To where the latest datagram came from, whose sender that must be. It needs no directory.
  void reply(JobRank to, ByteView bytes);

  // While this is on, the kernel keeps the datagrams that ICMP returns, and each of them fails one
  // later send. They make `fd` readable until they are taken.
  void keep_returned(bool on);
  // A peer whose machine has returned a datagram because the socket there is closed.
  std::optional<JobRank> take_closed_peer();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lc::net
