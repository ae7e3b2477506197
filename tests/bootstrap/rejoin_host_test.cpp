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

// The Presence of a distant machine comes long after its tether.
TEST(RejoinHost, HearsAMachineByItsTether) {
  Fd listening = net::listen_tcp(kLoopback, {});
  const net::Endpoint address = net::local_endpoint(listening.get());
  KeptPort port(std::move(listening));
  Vacancies vacancies;
  Settings settings;
  settings.timeout = 1h;
  Presence founder{.join = {0, 2, 1, 1}, .replaceable = 1, .job = kJob, .job_ranks = 2};
  founder.generation = 1;
  founder.lineups = {Lineup()};
  RejoinHost host(port, vacancies, {}, settings, founder);
  const std::jthread hosting([&](std::stop_token stop) {
    RankZero ranks(std::move(stop));
    host.run(ranks);
  });

  Link spare = call(address);
  spare.send(Attach{1});
  const auto spare_is_numbered = [&] {
    spare.send(Presence{.join = {1, 2, 1, 1}, .launcher = 5, .replaceable = 1, .only_replaces = 1});
    const std::optional<Message> answer = spare.await_message(monotonic_now() + 1min);
    std::this_thread::sleep_for(presence_period(2) / 2);
    return !answer || !std::holds_alternative<Attendance>(*answer);
  };
  for (const Time end = monotonic_now() + shortest_vacancy(2) + 500ms; monotonic_now() < end;) {
    Link tether = call(address);
    tether.send(Tether{.job = kJob, .generation = 1, .member = 1});
    tether.await_message(monotonic_now() + 1min);
    ASSERT_FALSE(spare_is_numbered());
  }
}

}  // namespace
}  // namespace lc::bootstrap
