// A rank that only meets the others: `meet [TIMES]`. It checks every card, and prints its view.
// Under --max-restarts, each meeting is one try of a rejoin. With MEET_ALONE set, it brings an
// allgather of its own, for one rank.

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <cstring>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/environment.hpp"
#include "base/error.hpp"
#include "bootstrap/discovery.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/rejoin_request.hpp"

namespace {

using namespace lc;

// About what a real card holds, all of it made from the process id.
bootstrap::BusinessCard card_of(int32_t pid, uint32_t ip) {
  bootstrap::BusinessCard card{.control = {ip, static_cast<uint16_t>(pid)},
                               .pid = pid,
                               .heap_fd = {pid + 1, 1},
                               .world_fd = {pid + 2, 2},
                               .doorbell_fd = {pid + 3, 3}};
  card.transport.bytes = 8;
  card.transport.data[7] = static_cast<std::byte>(pid);
  return card;
}

bool is_intact(const bootstrap::BusinessCard& card) {
  const auto fields = [](const bootstrap::BusinessCard& c) {
    return std::tuple(c.control, c.heap_fd, c.world_fd, c.doorbell_fd, c.transport.bytes,
                      c.transport.data);
  };
  return fields(card) == fields(card_of(card.pid, card.control.ip));
}

bootstrap::Discovery discover() {
  lc_config config = LC_CONFIG_INIT;
  if (environment_value("MEET_ALONE")) {
    config.size = 1;
    config.allgather = [](const void* mine, void* all, size_t bytes, void*) {
      std::memcpy(all, mine, bytes);
      return 0;
    };
  }
  const Settings settings = load_settings(config);
  if (!bootstrap::is_restartable()) return {bootstrap::find_exchange(config, settings), settings};
  const Time deadline = monotonic_now() + settings.startup_timeout;
  return {bootstrap::await_all_ranks(0, deadline, settings).exchange, settings};
}

void meet() {
  bootstrap::Discovery discovery = discover();
  const uint32_t ip = discovery.rails().ip();
  const bootstrap::Roster roster = discovery.join(card_of(::getpid(), ip));
  LC_CHECK(roster.cards.at(roster.self).pid == ::getpid());
  for (const bootstrap::BusinessCard& card : roster.cards) LC_CHECK(is_intact(card));
  fmt::print("rank {}/{} node {}/{} at {} key {:02x}\n", roster.self, roster.cards.size(),
             roster.node_of.at(roster.self), roster.hosts.size(), bootstrap::ip_to_string(ip),
             fmt::join(std::span(roster.key).first(8), ""));
  std::fflush(stdout);
}

}  // namespace

// PMIx_Init leaks a few bytes.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" LC_API const char* __lsan_default_suppressions() { return "leak:libpmix.so"; }

int main(int argc, char** argv) {
  try {
    for (int left = argc > 1 ? std::stoi(argv[1]) : 1; left > 0; --left) meet();
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return error.status();
  }
}
