// One rank of a job that plays a short story, while one of its ranks runs out of something.
//
//   starved_rank BOARD STORY VICTIM [CALL SPARED EXTENT]
//
// Without the last three, the victim lists its calls instead. The exit code is 0 if every call gave
// the right result or an error. Errors are printed.

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <numeric>
#include <string>
#include <utility>
#include <vector>

#include "shortage/collectives.hpp"
#include "shortage/referee.hpp"
#include "shortage/shortage.hpp"

namespace lc::test {
namespace {

constexpr size_t kShort = 3;
constexpr size_t kLong = 6000;  // Several pieces.
constexpr size_t kHuge = 600'000;

int job_rank = 0;
int job_size = 0;
bool may_be_blamed = false;

// Returns whether the step succeeded on all ranks that take part.
bool is_ok_everywhere(lc_status status) {
  if (status != LC_OK) {
    if (*lc_last_error() == 0) referee::fail("an error without a text");
    dprintf(STDOUT_FILENO, "error %s: %s\n", lc_status_name(status), lc_last_error());
  }
  return referee::count(status != LC_OK) == 0;
}

// Once a rank has had an error, the next call must fail on the others, though that rank does
// nothing more. `comm` is null where it could not be made.
bool goes_on(lc_comm* comm, lc_status status) {
  if (is_ok_everywhere(status)) return true;
  for (const bool had_error : {false, true}) {
    referee::begin("the call after an error");
    if (comm && had_error == (status != LC_OK) && lc_barrier(comm) == LC_OK)
      referee::fail("it succeeded");
    referee::count(false);
  }
  return false;
}

// `comm` is null on the ranks that take no part.
bool sums(lc_comm* comm) {
  referee::begin("a sum");
  return goes_on(comm, comm ? allreduce(comm, kLong) : LC_OK);
}

void free_comm(lc_comm* comm) {
  referee::begin("lc_comm_free");
  lc_failure failure{};
  if (comm) lc_comm_failure(comm, &failure);
  if (!may_be_blamed &&
      std::count(failure.ranks, failure.ranks + failure.rank_count, lc_comm_rank(comm)) > 0)
    referee::fail("this rank lacked nothing, and was blamed");
  is_ok_everywhere(lc_comm_free(comm));
}

void shrink(lc_comm* comm) {
  referee::begin("lc_comm_shrink");
  lc_comm* rest = nullptr;
  const lc_status status = lc_comm_shrink(comm, &rest);
  if (goes_on(rest, status == LC_ERR_NO_QUORUM ? LC_OK : status)) sums(rest);
  free_comm(rest);
}

// A call that has succeeded anywhere may fail only on a rank that says that it is in doubt.
void play_collectives(lc_comm* world, size_t count) {
  for (const auto& [name, call] : all_collectives()) {
    referee::begin(name);
    const lc_status status = call(world, count);
    lc_failure failure{};
    lc_comm_failure(world, &failure);
    if (referee::count(status == LC_OK) > 0 && status != LC_OK && failure.in_doubt == 0)
      referee::fail(lc_last_error());
    if (!goes_on(world, status)) return shrink(world);
  }
}

void play_huge(lc_comm*& world) {
  referee::begin("a sum of several operations");
  if (!goes_on(world, allreduce(world, kHuge))) shrink(world);
}

void play_requests(lc_comm*& world) {
  referee::begin("many requests");
  const auto compute = [](lc_comm* /*comm*/) { usleep(3000); };
  if (!goes_on(world, overlap_sums(world, kLong, compute))) return shrink(world);
  referee::begin("a free with open requests");
  const auto free_now = [](lc_comm* comm) { lc_comm_free(comm); };
  is_ok_everywhere(overlap_sums(std::exchange(world, nullptr), kShort, free_now));
}

void play_split(lc_comm*& world) {
  referee::begin("lc_comm_split");
  lc_comm* part = nullptr;
  if (goes_on(world, lc_comm_split(world, 0, -job_rank, &part))) sums(part);
  free_comm(part);
}

void play_create(lc_comm*& world) {
  referee::begin("lc_comm_create");
  std::vector<int> ranks(job_size);
  std::iota(ranks.begin(), ranks.end(), 0);
  lc_comm* part = nullptr;
  const lc_status status =
      lc_comm_create(world, ranks.data(), ranks.size(), referee::allgather, nullptr, &part);
  if (referee::count(status == LC_OK) % job_size != 0) referee::fail("it did not end alike");
  if (is_ok_everywhere(status)) sums(part);
  free_comm(part);
}

void await_failure(lc_comm* world) {
  referee::begin("a call that must fail");
  if (lc_barrier(world) == LC_OK) referee::fail("it succeeded");
  referee::count(false);
}

void abort_on_last_rank(lc_comm* world) {
  if (job_rank == job_size - 1) {
    may_be_blamed = true;
    lc_comm_abort(world);
  }
  await_failure(world);
}

void play_abort(lc_comm*& world) {
  abort_on_last_rank(world);
  shrink(world);
}

void play_mismatch(lc_comm*& world) {
  may_be_blamed = true;
  lc_comm_on_failure(
      world, [](lc_cause, const char*, void*) {}, nullptr);
  referee::begin("calls that differ");
  if (allreduce(world, kLong + job_rank / 2) == LC_OK) referee::fail("they succeeded");
  lc_comm_dump(world, STDOUT_FILENO);
}

void play_loss(lc_comm*& world) {
  if (!sums(world)) return;
  if (job_rank == job_size - 1) {
    referee::leave();
    _exit(0);
  }
  await_failure(world);
  shrink(world);
}

void play_rejoin(lc_comm*& world) {
  abort_on_last_rank(world);
  referee::begin("lc_comm_rejoin");
  lc_comm* again = nullptr;
  const lc_status status = lc_comm_rejoin(world, 0, &again);
  if (goes_on(again, status)) sums(again);
  free_comm(again);
}

// The socket stays open, so that no other job is given the port.
void arrange_rendezvous() {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t bytes = sizeof address;
  const int holder = socket(AF_INET, SOCK_STREAM, 0);
  const int yes = 1;
  setsockopt(holder, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  if (bind(holder, reinterpret_cast<sockaddr*>(&address), bytes) != 0) referee::fail("no port");
  getsockname(holder, reinterpret_cast<sockaddr*>(&address), &bytes);
  std::vector<uint16_t> ports(job_size);
  referee::allgather(&address.sin_port, ports.data(), sizeof ports[0], nullptr);
  setenv("LATECOMER_JOB", "starved", 1);
  setenv("MASTER_ADDR", "127.0.0.1", 1);
  setenv("MASTER_PORT", std::to_string(ntohs(ports[0])).c_str(), 1);
}

lc_status join(const std::string& story, lc_comm** world) {
  lc_config config = LC_CONFIG_INIT;
  if (story == "allgather")
    config = {sizeof config, referee::allgather, nullptr, job_rank, job_size};
  if (story == "rendezvous") arrange_rendezvous();
  if (story == "rendezvous" || story == "pmi") unsetenv("LATECOMER_INTERNAL_LAUNCHER_FD");
  referee::count(false);  // A short time limit is not to be spent on starting processes.
  referee::begin("lc_init");
  return lc_init(&config, world);
}

// A story that is not listed differs only in how the ranks meet.
void play(const std::string& story) {
  const std::map<std::string, void (*)(lc_comm*&)> stories = {
      {"short", [](lc_comm*& world) { play_collectives(world, kShort); }},
      {"long", [](lc_comm*& world) { play_collectives(world, kLong); }},
      {"huge", play_huge},
      {"mismatch", play_mismatch},
      {"requests", play_requests},
      {"split", play_split},
      {"create", play_create},
      {"abort", play_abort},
      {"loss", play_loss},
      {"rejoin", play_rejoin}};
  lc_comm* world = nullptr;
  const lc_status status = join(story, &world);
  if (goes_on(world, status) && stories.contains(story)) stories.at(story)(world);
  free_comm(world);
}

}  // namespace
}  // namespace lc::test

int main(int argc, char** argv) {
  using namespace lc::test;
  job_rank = std::stoi(std::getenv("RANK"));
  job_size = std::stoi(std::getenv("WORLD_SIZE"));
  referee::join(argv[1], job_rank, job_size);
  if (job_rank == std::stoi(argv[3])) {
    may_be_blamed = true;
    argc > 4 ? plan_shortage(argv[4], std::stol(argv[5]), argv[6]) : list_calls();
  }
  play(argv[2]);
}
