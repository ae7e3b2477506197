#include "net/tcp_connector.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "net/path_test.hpp"
#include "net/stall_clock.hpp"

namespace lc::net {
namespace {

// A caller is not evicted before it has been connected for this long. Its time in the kernel's
// backlog counts, or thousands that were parked there would each keep a rank waiting behind them. A
// rank that is evicted from among those dials again, and is then the youngest.
constexpr Duration kCallerGrace = std::chrono::milliseconds(100);
constexpr int kMaxAcceptsPerAdvance = 64;
// However fast dials follow each other, each then has some time.
constexpr size_t kEarlierSynsKept = PathTest::kOpenSyns - 1;

enum class Progress { kWaiting, kComplete, kHungUp, kFailed };

// Reads no further than the message's end, where frames may follow. After kFailed, errno says why.
Progress read_message(int socket, Bytes& received, size_t message_bytes) {
  std::array<std::byte, std::max(sizeof(Hello), sizeof(Challenge))> buffer;
  const ssize_t count = ::recv(socket, buffer.data(), message_bytes - received.size(), 0);
  if (count == 0 || (count < 0 && errno == ECONNRESET)) return Progress::kHungUp;
  if (count < 0) return errno == EAGAIN ? Progress::kWaiting : Progress::kFailed;
  WireWriter(received).put_raw(ByteView(buffer).first(count));
  return received.size() == message_bytes ? Progress::kComplete : Progress::kWaiting;
}

// A new socket has room for the whole handshake.
template <WireField Message>
bool write_message(int socket, const Message& message) {
  return send_some(socket, bytes_of(message)) == sizeof message;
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

TcpConnector::TcpConnector(const Settings& settings, const Rails& rails,
                           const std::string& congestion_control, Client& client)
    : client_(client),
      dead_path_timeout_(dead_path_timeout(settings)),
      rails_(rails),
      door_(new Door{rails.open_on_each(listen_tcp, parse_port_range(settings.ports))}),
      endpoint_(local_endpoint(door_->listeners[0].get())),
      congestion_control_(
          choose_congestion_control(door_->listeners[0].get(), congestion_control)) {
  for (size_t tag = 0; tag < door_->listeners.size(); ++tag)
    poller_.add(door_->listeners[tag].get(), EPOLLIN, tag);
}

std::function<void()> TcpConnector::doorkeeper() const {
  return [weak = std::weak_ptr(door_)] {
    const std::shared_ptr<Door> door = weak.lock();
    if (!door || door->is_attended) return;
    for (const Fd& listener : door->listeners) {
      const int excess = std::min(callers_beyond_half(listener.get()), int{kMaxCallers});
      for (int i = 0; i < excess; ++i) reset_on_close(accept_tcp(listener.get()).get());
    }
  };
}

void TcpConnector::start(JobRank self, DatagramSocket::Directory directory, const JobKey& key) {
  self_ = self;
  directory_ = std::move(directory);
  handshake_.emplace(self, key);
}

Connecting TcpConnector::connect(JobRank peer, Rail rail) {
  const Endpoint to = rails_.locate(peer, rail, directory_(peer));
  Connecting connecting = connect_tcp(to, congestion_control_, rails_.ip(rail));
  if (!out_of_descriptors(connecting.error) || callers_.empty()) return connecting;
  callers_.erase(callers_.begin());
  return connect_tcp(to, congestion_control_, rails_.ip(rail));
}

// The peer may have taken the connection already, and must not think that this process has exited.
TcpConnector::Dial::~Dial() {
  if (socket && hello) reset_on_close(socket->get());
}

void TcpConnector::dial(Route route) {
  drop_superseded_dials(route);
  const Rail best = client_.rail_for({route.via, route.channel.lane});
  const RailSet passed_over = take_rails_to_pass_over(route);
  const int error = passed_over[best] ? 0 : dial_on(route, best, passed_over);
  for (const Rail rail : rails_.own()) {
    if (rail != best && !passed_over[rail] && rails_.reaches(route.via, rail))
      dial_on(route, rail, passed_over);
  }
  if (error != 0 && passed_over.none())
    report_failure(route, best, error, std::generic_category().message(error));
}

TcpConnector::RailSet TcpConnector::take_rails_to_pass_over(Route route) {
  if (route.relayed()) return {};
  const auto entry = unwelcomed_.extract(route.channel.packed());
  const RailSet failed = entry ? entry.mapped() : RailSet();
  const auto is_left = [&](Rail rail) { return !failed[rail] && rails_.reaches(route.via, rail); };
  return std::ranges::any_of(rails_.own(), is_left) ? failed : RailSet();
}

void TcpConnector::move(ChannelId channel) {
  const Route route{channel, channel.peer};
  if (stage(route) == Stage::kShakingHands) return;
  drop_superseded_dials(route);
  dial_on(route, client_.rail_for(channel));
}

// Returns an errno if it has failed at once.
int TcpConnector::dial_on(Route route, Rail rail, RailSet passed_over) {
  Connecting connecting = connect(route.via, rail);
  if (connecting.error != 0) return connecting.error;
  limit_silence(connecting.socket.get(), dead_path_timeout_);
  const uint64_t tag = ++last_tag_;
  Dial& dial = dials_[tag];
  dial.route = route;
  dial.rail = rail;
  dial.passed_over = passed_over;
  dial.awaits_relay = route.relayed();
  // The acceptor speaks first, so input signals success as well as failure.
  dial.socket.emplace(poller_, std::move(connecting.socket), tag);
  return 0;
}

void TcpConnector::drop_superseded_dials(Route route) {
  size_t syns_kept = kEarlierSynsKept * rails_.own().size();
  for (auto at = dials_.end(); at != dials_.begin();) {
    if ((--at)->second.route != route) continue;
    if (syns_kept > 0 && !is_established(at->second.socket->get())) {
      --syns_kept;
    } else {
      at = dials_.erase(at);
    }
  }
}

TcpConnector::Stage TcpConnector::stage(Route route) const {
  Stage stage = Stage::kIdle;
  for (const auto& [tag, dial] : dials_) {
    if (dial.route != route) continue;
    if (is_established(dial.socket->get())) return Stage::kShakingHands;
    stage = Stage::kConnecting;
  }
  return stage;
}

Duration TcpConnector::slowest_rail_trip(Route route) const {
  Duration slowest{0};
  if (!rails_.are_several()) return slowest;
  for (const auto& [tag, dial] : dials_) {
    if (dial.route == route) slowest = std::max(slowest, round_trip_of(dial.socket->get()));
  }
  return slowest;
}

void TcpConnector::cancel(ChannelId channel) {
  std::erase_if(dials_, [&](const auto& entry) { return entry.second.route.channel == channel; });
}

void TcpConnector::give_up(JobRank peer) {
  given_up_.insert(peer);
  for (const Lane lane : kReliableLanes) {
    for (const uint64_t tag : dials_with_hello({peer, lane})) advance_dial(tag);
  }
  for (const Lane lane : kReliableLanes) cancel({peer, lane});
}

std::vector<uint64_t> TcpConnector::dials_with_hello(ChannelId channel) const {
  std::vector<uint64_t> tags;
  for (const auto& [tag, dial] : dials_) {
    if (dial.route.channel == channel && dial.hello && !dial.awaits_relay) tags.push_back(tag);
  }
  return tags;
}

void TcpConnector::advance(Time now) {
  for (const epoll_event& event : poller_.wait(Duration::zero())) {
    const uint64_t tag = event.data.u64;
    if (tag < door_->listeners.size()) {
      accept_callers(door_->listeners[tag].get(), now);
    } else if (dials_.contains(tag)) {
      advance_dial(tag);
    } else {
      advance_caller(tag);
    }
  }
  if (callers_.size() < kMaxCallers / 2) set_accepting(true);
}

void TcpConnector::advance_dial(uint64_t tag) {
  const auto entry = dials_.find(tag);
  if (entry == dials_.end()) return;
  Dial& dial = entry->second;
  const size_t message_bytes = dial.hello ? sizeof(Welcome) : sizeof(Challenge);
  switch (read_message(dial.socket->get(), dial.received, message_bytes)) {
    case Progress::kWaiting:
      return;
    case Progress::kFailed: {
      const int error = errno;
      return fail_dial(tag, error, std::generic_category().message(error));
    }
    case Progress::kHungUp:
      return fail_dial(tag, 0, "it keeps turning this rank away");
    case Progress::kComplete:
      break;
  }
  dial.hello ? take_welcome(tag, dial) : answer_challenge(tag, dial);
}

void TcpConnector::take_welcome(uint64_t tag, Dial& dial) {
  if (!handshake_->check_welcome(*dial.hello, WireReader(dial.received).get<Welcome>()))
    return fail_dial(tag, 0, "it does not hold this job's key");
  dial.hello.reset();
  dial.received.clear();
  if (std::exchange(dial.awaits_relay, false)) return client_.on_relay_reached(dial.route.channel);
  limit_silence(dial.socket->get(), Duration::zero());
  settle(dial.route, dial.socket->release());
}

void TcpConnector::answer_challenge(uint64_t tag, Dial& dial) {
  const auto challenge = WireReader(dial.received).get<Challenge>();
  const auto hello = handshake_->hello(challenge, dial.route.channel, dial.route.via);
  if (!hello) return fail_dial(tag, 0, "some other program answers there");
  // Through a relay, the second challenge is about another connection, which the relay checks.
  const bool from_other_end = dial.awaits_relay || !dial.route.relayed();
  if (from_other_end && !has_sound_window_scales(dial.socket->get(), challenge))
    return fail_dial(tag, 0, "something on the way damages TCP's window scale option");
  if (rails_.are_several() && !dial.route.relayed())
    unwelcomed_[dial.route.channel.packed()] = RailSet(dial.passed_over).set(dial.rail);
  dial.received.clear();
  // If this fails, so does the next read.
  write_message(dial.socket->get(), *hello);
  dial.hello = hello;
  std::erase_if(dials_, [&, route = dial.route](const auto& other) {
    return other.first != tag && other.second.route == route && !other.second.backs_up(dial.rail);
  });
}

void TcpConnector::fail_dial(uint64_t tag, int error, const std::string& why) {
  const Route route = dials_.at(tag).route;
  const Rail rail = dials_.at(tag).rail;
  const bool tried_all = dials_.at(tag).passed_over.none();
  dials_.erase(tag);
  if (tried_all) report_failure(route, rail, error, why);
}

// A dial has failed only when it has on every rail.
void TcpConnector::report_failure(Route route, Rail rail, int error, const std::string& why) {
  const auto goes_on = [&](const auto& entry) {
    return entry.second.route == route && entry.second.rail != rail && !entry.second.backs_up(rail);
  };
  if (std::ranges::none_of(dials_, goes_on)) client_.on_dial_failed(route, error, why);
}

void TcpConnector::accept_callers(int listener, Time now) {
  door_->is_attended = true;
  for (int i = 0; i < kMaxAcceptsPerAdvance; ++i) {
    if (callers_.size() >= kMaxCallers && !evict_caller(now)) return;
    Fd socket = accept_tcp(listener);
    if (!socket) {
      // The kernel reports a lack of descriptors even when nobody is calling, which is certain
      // not to be so only on the first turn.
      if (!out_of_descriptors(errno) || i > 0) return;
      if (callers_.empty()) throw_errno(LC_ERR_RESOURCE, "accept a connection");
      evict_caller(now);
      return;
    }
    const Time connected = now - time_since_last_send(socket.get());
    Challenge challenge = Handshake::challenge();
    challenge.scales = window_scales(socket.get());
    if (!write_message(socket.get(), challenge)) continue;
    const uint64_t tag = ++last_tag_;
    Caller& caller = callers_[tag];
    caller.socket.emplace(poller_, std::move(socket), tag);
    caller.challenge = challenge;
    caller.connected = connected;
  }
}

// If even the oldest is too young, new callers wait in the kernel's backlog.
bool TcpConnector::evict_caller(Time now) {
  if (now - callers_.begin()->second.connected < kCallerGrace) {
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
  // One that is kept waiting can only have hung up.
  const Progress progress =
      caller.received.size() == sizeof(Hello)
          ? Progress::kHungUp
          : read_message(caller.socket->get(), caller.received, sizeof(Hello));
  if (progress == Progress::kWaiting) return;
  if (progress != Progress::kComplete || answer_hello(tag, caller)) callers_.erase(tag);
}

// False if the caller is to be kept waiting. Otherwise it may have been evicted already.
bool TcpConnector::answer_hello(uint64_t tag, Caller& caller) {
  const auto hello = WireReader(caller.received).get<Hello>();
  if (handshake_->check_relay_request(caller.challenge, hello)) {
    write_message(caller.socket->get(), handshake_->welcome(hello));
    client_.on_relay_request(hello.to, caller.socket->release());
    return true;
  }
  const auto channel = handshake_->check_hello(caller.challenge, hello);
  if (!channel || given_up_.contains(channel->peer) || tag <= settled_[channel->packed()])
    return true;
  // The Hellos have crossed. The peer will take ours, and then hang this connection up.
  if (self_ < channel->peer && !dials_with_hello(*channel).empty()) return false;
  if (write_message(caller.socket->get(), handshake_->welcome(hello)))
    settle({*channel, hello.via == self_ ? hello.from : hello.via}, caller.socket->release());
  return true;
}

void TcpConnector::settle(Route route, Fd socket) {
  cancel(route.channel);
  unwelcomed_.erase(route.channel.packed());
  settled_[route.channel.packed()] = last_tag_;
  client_.on_connected(route, std::move(socket));
}

void TcpConnector::set_accepting(bool accepting) {
  if (std::exchange(accepting_, accepting) == accepting) return;
  for (size_t tag = 0; tag < door_->listeners.size(); ++tag)
    poller_.change(door_->listeners[tag].get(), accepting ? uint32_t{EPOLLIN} : 0, tag);
}

}  // namespace lc::net
