#include "net/tcp_connector.hpp"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "net/socket.hpp"

namespace lc::net {
namespace {

constexpr uint64_t kListenerTag = uint64_t{1} << 40;  // Dials are below, callers above.
// A caller is not evicted before it has had this long to answer.
constexpr Duration kCallerGrace = std::chrono::milliseconds(100);
constexpr int kMaxAcceptsPerAdvance = 64;
// A rank hangs up only to evict. Whatever does it this often is not a rank, or has given us up.
constexpr int kMaxDialAttempts = 20;

enum class Progress { kWaiting, kComplete, kHungUp, kFailed };

// Reads no further than the message's end, where frames may follow. After kFailed, errno says why.
Progress read_message(int socket, Bytes& received, size_t message_bytes) {
  std::array<std::byte, std::max({sizeof(Challenge), sizeof(Hello), sizeof(Welcome)})> buffer;
  const ssize_t count = ::recv(socket, buffer.data(), message_bytes - received.size(), 0);
  if (count == 0 || (count < 0 && errno == ECONNRESET)) return Progress::kHungUp;
  if (count < 0) return errno == EAGAIN ? Progress::kWaiting : Progress::kFailed;
  WireWriter(received).put_raw(ByteView(buffer).first(count));
  return received.size() == message_bytes ? Progress::kComplete : Progress::kWaiting;
}

// A new socket has room for the whole handshake.
template <WireField Message>
bool write_message(int socket, const Message& message) {
  return send_some(socket, bytes_of(message)) == static_cast<ssize_t>(sizeof message);
}

// Has the kernel end the connection if the peer's *machine* is silent for `timeout`; zero turns
// that off. It suits a handshake only: later it would also end a connection to a paused reader.
void limit_silence(int socket, Duration timeout) {
  const auto ms = std::min<int64_t>(timeout / std::chrono::milliseconds(1), INT_MAX);
  try_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(ms));
  try_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 1);
  try_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  try_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, ms > 0);
}

// The system's choice stands, unless it is BBR: that paces a step's short bursts at a rate it has
// estimated from them, and every ten seconds all but stops to measure (journal/transport.md).
std::string choose_congestion_control(int listener, const std::string& wanted) {
  if (!wanted.empty() && !set_congestion_control(listener, wanted)) {
    throw_errno(LC_ERR_ARGUMENT, "use the TCP congestion control '" + wanted + "'");
  }
  if (wanted.empty() && congestion_control_of(listener).starts_with("bbr") &&
      !set_congestion_control(listener, "cubic")) {
    set_congestion_control(listener, "reno");  // Any user may.
  }
  return congestion_control_of(listener);
}

bool out_of_descriptors(int error) { return error == EMFILE || error == ENFILE; }

}  // namespace

TcpConnector::TcpConnector(const Settings& settings, uint32_t ip,
                           const std::string& congestion_control, Client& client)
    : client_(client),
      dead_path_timeout_(dead_path_timeout(settings)),
      listener_(listen_tcp(ip, parse_port_range(settings.ports))),
      endpoint_(local_endpoint(listener_.get())),
      congestion_control_(choose_congestion_control(listener_.get(), congestion_control)) {
  poller_.add(listener_.get(), EPOLLIN, kListenerTag);
}

void TcpConnector::start(JobRank self, DatagramSocket::Directory directory, const JobKey& key) {
  self_ = self;
  directory_ = std::move(directory);
  handshake_.emplace(self, key);
}

void TcpConnector::dial(ChannelId channel, Time now) {
  if (settled_.contains(channel.packed())) return;
  const auto [entry, is_new] = dials_.try_emplace(channel.packed());
  if (!is_new) return;
  entry->second.clock.restart(now);
  attempt(channel, entry->second);
}

void TcpConnector::give_up(JobRank peer) {
  for (const Lane lane : kReliableLanes) {
    const ChannelId channel{peer, lane};
    const auto entry = dials_.find(channel.packed());
    if (entry != dials_.end() && entry->second.hello) advance_dial(channel);
    dials_.erase(channel.packed());
    settled_.insert(channel.packed());
  }
}

void TcpConnector::advance(Time now) {
  for (const epoll_event& event : poller_.wait(Duration::zero())) {
    const uint64_t tag = event.data.u64;
    if (tag < kListenerTag) {
      advance_dial(ChannelId::unpack(tag));
    } else if (tag > kListenerTag) {
      advance_caller(tag);
    } else {
      accept_callers(now);
    }
  }
  if (callers_.size() < kMaxCallers / 2) set_accepting(true);
}

void TcpConnector::tick(Time now, Duration patience, std::vector<JobRank>& stalled) {
  set_accepting(true);
  for (auto next = dials_.begin(); next != dials_.end();) {
    auto& [packed, dial] = *next++;  // An attempt that fails erases its dial.
    const ChannelId channel = ChannelId::unpack(packed);
    if (dial.clock.take_report(now)) stalled.push_back(channel.peer);
    if (dial.socket) continue;
    if (std::exchange(dial.timed_out, false) && dial.clock.silence(now) >= patience) {
      fail_dial(channel, std::generic_category().message(ETIMEDOUT));
    } else {
      attempt(channel, dial);
    }
  }
}

void TcpConnector::attempt(ChannelId channel, Dial& dial) {
  ++dial.attempts;
  Connecting connecting = connect_tcp(directory_(channel.peer), congestion_control_);
  if (out_of_descriptors(connecting.error) && !callers_.empty()) {
    callers_.erase(callers_.begin());
    connecting = connect_tcp(directory_(channel.peer), congestion_control_);
  }
  if (connecting.error != 0) {
    return fail_dial(channel, std::generic_category().message(connecting.error));
  }
  limit_silence(connecting.socket.get(), dead_path_timeout_);
  // The acceptor speaks first, so input signals success as well as failure.
  dial.socket.emplace(poller_, std::move(connecting.socket), channel.packed());
}

void TcpConnector::advance_dial(ChannelId channel) {
  const auto entry = dials_.find(channel.packed());
  if (entry == dials_.end() || !entry->second.socket) return;
  Dial& dial = entry->second;
  const size_t message_bytes = dial.hello ? sizeof(Welcome) : sizeof(Challenge);
  switch (read_message(dial.socket->get(), dial.received, message_bytes)) {
    case Progress::kWaiting:
      return;
    case Progress::kFailed:
      if (errno != ETIMEDOUT) return fail_dial(channel, std::generic_category().message(errno));
      dial.timed_out = true;
      [[fallthrough]];
    case Progress::kHungUp:
      dial.socket.reset();
      dial.received.clear();
      dial.hello.reset();
      if (!dial.timed_out && dial.attempts >= kMaxDialAttempts)
        fail_dial(channel, "it keeps turning this rank away");
      return;
    case Progress::kComplete:
      break;
  }
  if (!dial.hello) return answer_challenge(channel, dial);
  if (!handshake_->check_welcome(*dial.hello, WireReader(dial.received).get<Welcome>())) {
    return fail_dial(channel, "it does not hold this job's key");
  }
  limit_silence(dial.socket->get(), Duration::zero());
  settle(channel, dial.socket->release());
}

void TcpConnector::answer_challenge(ChannelId channel, Dial& dial) {
  dial.hello = handshake_->hello(WireReader(dial.received).get<Challenge>(), channel);
  dial.received.clear();
  if (!dial.hello) return fail_dial(channel, "some other program answers there");
  write_message(dial.socket->get(), *dial.hello);  // If this fails, so does the next read.
}

void TcpConnector::fail_dial(ChannelId channel, const std::string& why) {
  dials_.erase(channel.packed());
  client_.on_unreachable(channel.peer,
                         fmt::format("cannot connect from {} to {}: {}", to_string(endpoint_),
                                     to_string(directory_(channel.peer)), why));
}

void TcpConnector::accept_callers(Time now) {
  for (int i = 0; i < kMaxAcceptsPerAdvance; ++i) {
    if (callers_.size() >= kMaxCallers && !evict_caller(now)) return;
    Fd socket = accept_tcp(listener_.get());
    if (!socket) {
      // The kernel reports a lack of descriptors even when nobody is calling, which is certain
      // not to be so only on the first turn.
      if (!out_of_descriptors(errno) || i > 0) return;
      if (callers_.empty()) throw_errno(LC_ERR_RESOURCE, "accept a connection");
      evict_caller(now);
      return;
    }
    const Challenge challenge = Handshake::challenge();
    if (!write_message(socket.get(), challenge)) continue;
    const uint64_t tag = kListenerTag + ++callers_accepted_;
    Caller& caller = callers_[tag];
    caller.socket.emplace(poller_, std::move(socket), tag);
    caller.challenge = challenge;
    caller.accepted = now;
  }
}

// If even the oldest is too young, new callers wait in the kernel's backlog.
bool TcpConnector::evict_caller(Time now) {
  if (now - callers_.begin()->second.accepted < kCallerGrace) {
    set_accepting(false);
    return false;
  }
  callers_.erase(callers_.begin());
  return true;
}

void TcpConnector::advance_caller(uint64_t tag) {
  const auto entry = callers_.find(tag);
  if (entry == callers_.end()) return;
  Caller& caller = entry->second;
  const Progress progress = read_message(caller.socket->get(), caller.received, sizeof(Hello));
  if (progress == Progress::kWaiting) return;

  const auto hello = WireReader(caller.received).get<Hello>();
  const auto channel = progress == Progress::kComplete
                           ? handshake_->check_hello(caller.challenge, hello)
                           : std::nullopt;
  if (channel && !settled_.contains(channel->packed())) {
    const auto own = dials_.find(channel->packed());
    // The Hellos have crossed. The peer will take ours, and then hang this connection up.
    if (own != dials_.end() && own->second.hello && self_ < channel->peer) return;
    if (write_message(caller.socket->get(), handshake_->welcome(hello))) {
      settle(*channel, caller.socket->release());
    }
  }
  callers_.erase(entry);
}

void TcpConnector::settle(ChannelId channel, Fd socket) {
  dials_.erase(channel.packed());
  settled_.insert(channel.packed());
  client_.on_connected(channel, std::move(socket));
}

void TcpConnector::set_accepting(bool accepting) {
  if (std::exchange(accepting_, accepting) == accepting) return;
  poller_.change(listener_.get(), accepting ? uint32_t{EPOLLIN} : 0, kListenerTag);
}

}  // namespace lc::net
