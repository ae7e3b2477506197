#include "runtime/start_watch.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "base/codec.hpp"
#include "base/error.hpp"
#include "base/out_of_memory.hpp"
#include "bootstrap/vigil.hpp"

namespace lc::runtime {
namespace {

// On busy cores, any one of them may have to wait.
constexpr ptrdiff_t kStandInsPerNode = 8;
// A short timeout may suit the running job, and not the work of its start.
constexpr Duration kLeastPatience = std::chrono::milliseconds(1250);

struct Call {
  // No message of the protocol begins with these.
  static constexpr uint8_t kQuestion = 0xfe;
  static constexpr uint8_t kAnswer = 0xff;

  uint8_t kind = kQuestion;
  JobRank from = 0;
  JobRank to = 0;

  static std::optional<Call> parse(ByteView datagram) {
    if (datagram.empty() || datagram[0] < std::byte{kQuestion}) return std::nullopt;
    return from_bytes<Call>(datagram);
  }
  Bytes answer() const { return to_bytes(Call{kAnswer, to, from}); }
  auto fields() { return std::tie(kind, from, to); }
};

void answer_one_call(net::DatagramSocket& socket, JobRank self) {
  const std::optional<net::DatagramSocket::Datagram> datagram = socket.receive();
  const std::optional<Call> call = datagram ? Call::parse(datagram->bytes) : std::nullopt;
  if (call && call->to == self) socket.reply(datagram->from, call->answer());
}

}  // namespace

StandIn::StandIn(const bootstrap::Roster& roster, net::DatagramSocket& socket) {
  const std::span<const uint32_t> node_of = roster.node_of;
  if (std::ranges::max(node_of) == 0 ||
      std::ranges::count(node_of.first(roster.self), node_of[roster.self]) >= kStandInsPerNode)
    return;
  stop_ = Fd(::eventfd(0, EFD_CLOEXEC));
  if (!stop_) throw_errno(LC_ERR_RESOURCE, "create an eventfd");
  socket.start(roster.self, {}, roster.key);
  thread_.start("lc-stand-in", [this, &socket, self = roster.self] {
    prefer_short_time_slices();
    for (std::array fds{pollfd{stop_.get(), POLLIN}, pollfd{socket.fd(), POLLIN}}; !stopping_;
         ::poll(fds.data(), fds.size(), -1))
      if_memory_allows([&] { answer_one_call(socket, self); });
  });
}

StandIn::~StandIn() {
  if (!thread_.joinable()) return;
  stopping_ = true;
  ::eventfd_write(stop_.get(), 1);
  thread_.join();
}

bool StartWatch::handle_datagram(JobRank from, ByteView datagram) {
  const std::optional<Call> call = Call::parse(datagram);
  if (call && call->to != roster_.self) {
    sink_.send(call->to, datagram);
  } else if (call && call->kind == Call::kQuestion) {
    sink_.send(from, call->answer());
  }
  for (auto& [peer, neighbour] : neighbours_) {
    const uint32_t node = roster_.node_of[peer];
    if (node != roster_.node_of[roster_.self] &&
        node == roster_.node_of.at(call ? call->from : from))
      neighbour = {.is_path_open = true};
  }
  return call.has_value();
}

void StartWatch::handle_returned(JobRank peer) { neighbours_[peer].is_path_open = true; }

void StartWatch::advance(protocol::recovery::Supervisor& supervisor, Time now) {
  excuses_stalls_ = supervisor.is_starting() && starting_for_ < roster_.time_of_trial;
  if (!supervisor.is_starting()) return neighbours_.clear();
  if (now - advanced_at_ < timing_.probe) return;
  const Duration elapsed = std::min(now - std::exchange(advanced_at_, now), timing_.longest_gap);
  starting_for_ += elapsed;
  const Duration usual = std::max(timing_.absence_at_start, kLeastPatience);
  // The trial has taken several round trips, and has waited for the busiest machine.
  const Duration at_first = std::max(usual, 2 * roster_.time_of_trial) + timing_.path_setup;
  for (const JobRank peer : supervisor.unheard_neighbours()) {
    const auto [entry, is_new] = neighbours_.try_emplace(peer);
    Neighbour& neighbour = entry->second;
    if (!is_new) neighbour.absence += elapsed;
    if (roster_.node_of[peer] == roster_.node_of[roster_.self]) {
      const std::optional<std::string> folder = folder_of_(peer);
      std::string stop = folder ? bootstrap::current_stop(*folder) : "";
      if (stop.empty() || stop != neighbour.stop) neighbour = {{}, true, std::move(stop)};
    } else if (neighbour.absence >= timing_.probe) {
      call(peer, supervisor.watched_peers());
    }
    if (neighbour.absence >= (neighbour.is_path_open ? usual : at_first))
      supervisor.end_startup_grace(peer, timing_.longest_silence, now);
  }
}

void StartWatch::call(JobRank peer, std::span<const JobRank> relays) {
  ptrdiff_t called = 0;
  ++turn_;
  for (JobRank rank = 0; rank < roster_.node_of.size() && called < kStandInsPerNode; ++rank) {
    if (roster_.node_of[rank] != roster_.node_of[peer]) continue;
    const Bytes question = to_bytes(Call{Call::kQuestion, roster_.self, rank});
    sink_.send(rank, question);
    ++called;
    if (!relays.empty()) sink_.send(relays[(turn_ + called) % relays.size()], question);
  }
}

}  // namespace lc::runtime
