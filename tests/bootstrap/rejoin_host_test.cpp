#include "bootstrap/rejoin_host.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kJob = 7;
constexpr uint32_t kLoopback = 0x7f000001;

class RankZero : public WaitingRanks {
 public:
  explicit RankZero(std::stop_token stop) : stop_(std::move(stop)) {}

  std::optional<std::vector<JobRank>> poll() override {
    return stop_.stop_requested() ? std::nullopt : std::optional(std::vector<JobRank>{0});
  }
  void inform(const Attendance&) override {}
  bool in_a_hurry() const override { return true; }  // So no place is held.

 private:
  std::stop_token stop_;
};

Link call(net::Endpoint address) {
  const Time deadline = monotonic_now() + 1min;
  Link link(connect_once(address, deadline).socket, Cipher::Role::kCaller, {});
  EXPECT_TRUE(link.await_greeting(deadline));
  return link;
}

Link leave_tether(net::Endpoint address) {
  Link tether = call(address);
  tether.send(Tether{.job = kJob, .generation = 1, .member = 1});
  tether.await_message(monotonic_now() + 1min);
  return tether;
}

Presence presence_of_a_spare() {
  return {.join = {1, 2, 1, 1}, .launcher = 5, .replaceable = 1, .only_replaces = 1};
}

// The founder of a job of two machines, at its rendezvous.
template <typename Ranks>
class Hosting {
 public:
  net::Endpoint address() const { return address_; }

 private:
  Fd listening_ = net::listen_tcp(kLoopback, {});
  net::Endpoint address_ = net::local_endpoint(listening_.get());
  KeptPort port_{std::move(listening_)};
  Vacancies vacancies_;
  RejoinHost host_{port_,
                   vacancies_,
                   {},
                   {.timeout = 1h},
                   {.join = {0, 2, 1, 1},
                    .replaceable = 1,
                    .job = kJob,
                    .job_ranks = 2,
                    .generation = 1,
                    .lineups = {Lineup()}}};
  std::jthread thread_{[this](std::stop_token stop) {
    Ranks ranks(std::move(stop));
    host_.run(ranks);
  }};
};

// The Presence of a distant machine comes long after its tether.
TEST(RejoinHost, HearsAMachineByItsTether) {
  const Hosting<RankZero> hosting;
  const net::Endpoint address = hosting.address();
  Link spare = call(address);
  spare.send(Attach{1});
  const auto spare_is_numbered = [&] {
    spare.send(presence_of_a_spare());
    const std::optional<Message> answer = spare.await_message(monotonic_now() + 1min);
    std::this_thread::sleep_for(presence_period(2) / 2);
    return !answer || !std::holds_alternative<Attendance>(*answer);
  };
  for (const Time end = monotonic_now() + shortest_vacancy(2) + 500ms; monotonic_now() < end;) {
    const Link tether = leave_tether(address);
    ASSERT_FALSE(spare_is_numbered());
  }
}

// A spare that speaks once is heard for much less than the shortest vacancy.
TEST(RejoinHost, GivesAwayAtOnceThePlaceOfABlamedLauncherThatHasEnded) {
  struct BlamingRankZero : RankZero {
    using RankZero::RankZero;
    std::vector<JobRank> blamed() const override { return {1}; }
  };
  const Hosting<BlamingRankZero> hosting;
  leave_tether(hosting.address());
  Link spare = call(hosting.address());
  spare.send(Attach{1});
  spare.send(presence_of_a_spare());
  const Time deadline = monotonic_now() + 1min;
  std::optional<Message> answer;
  do {
    answer = spare.await_message(deadline);
  } while (answer && std::holds_alternative<Attendance>(*answer));
  EXPECT_TRUE(answer && std::holds_alternative<Admission>(*answer));
}

}  // namespace
}  // namespace lc::bootstrap
