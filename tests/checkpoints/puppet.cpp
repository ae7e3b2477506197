// `checkpoint_puppet SOCKET` makes the calls that it is sent there, one a line, and answers each
// with a line that begins with the call's status. See puppets.py.

#include <fmt/format.h>
#include <latecomer/latecomer.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <sstream>
#include <utility>

namespace {

lc_comm* world = nullptr;
lc_comm* part = nullptr;  // The latest split. Earlier ones stay as they are.
lc_request* open_save = nullptr;

lc_status fail(lc_comm* comm) {
  lc_status status = LC_OK;
  while (status == LC_OK) status = lc_barrier(comm);
  return status;
}

lc_status shrink() {
  lc_comm* next = nullptr;
  lc_status status = lc_comm_await_verdict(world);
  if (status == LC_OK) status = lc_comm_shrink(world, &next);
  if (status == LC_OK) lc_comm_free(std::exchange(world, next));
  return status;
}

lc_status rejoin() {
  lc_comm* next = nullptr;
  const lc_status status = lc_comm_rejoin(world, 3600, &next);
  if (status != LC_OK) return status;
  if (open_save != nullptr) lc_wait(&open_save);
  lc_comm_free(std::exchange(part, nullptr));
  lc_comm_free(std::exchange(world, next));
  return LC_OK;
}

int gather_on(const void* mine, void* all, size_t bytes, void* comm) {
  return lc_allgather(static_cast<lc_comm*>(comm), mine, all, bytes, LC_BYTE);
}

// Makes a second world, by the caller's allgather.
lc_status init_again(lc_comm** second) {
  lc_config config = LC_CONFIG_INIT;
  config.allgather = gather_on;
  config.allgather_context = world;
  config.rank = lc_comm_rank(world);
  config.size = lc_comm_size(world);
  return lc_init(&config, second);
}

// Of ranks 1 and 3, who meet through a second world, so that the first sees no split.
lc_status create() {
  const std::array ranks{1, 3};
  lc_comm* second = nullptr;
  lc_comm* pair = nullptr;
  lc_status status = init_again(&second);
  if (status == LC_OK) status = lc_comm_split(second, lc_comm_rank(world) % 2 - 1, 0, &pair);
  if (pair == nullptr) return status;
  return lc_comm_create(world, ranks.data(), ranks.size(), gather_on, pair, &part);
}

// How many saved it, and then each part's rank, step and owner.
std::string restored(lc_comm* comm) {
  lc_checkpoint got;
  if (lc_restored(comm, &got) != LC_OK) return "0";
  std::string text = std::to_string(got.ranks);
  for (size_t i = 0; i < got.part_count; ++i) {
    std::array<int, 2> words{};
    if (got.parts[i].bytes == sizeof words) std::memcpy(&words, got.parts[i].data, sizeof words);
    text += fmt::format(" {}:{}:{}", got.parts[i].rank, words[0], words[1]);
  }
  return text;
}

// A line is VERB [world|part [NUMBER]].
std::string obey(const char* line, int job_rank) {
  std::string verb;
  std::string where;
  int number = 0;
  std::istringstream(line) >> verb >> where >> number;
  lc_comm* const comm = where == "part" ? part : world;
  const std::array saved{number, job_rank};
  lc_status status = LC_ERR_ARGUMENT;
  if (verb == "split") status = lc_comm_split(world, number, 0, &part);
  if (verb == "init") status = init_again(&part);
  if (verb == "create") status = create();
  if (verb == "save") status = lc_save(comm, &saved, sizeof saved);
  if (verb == "isave") status = lc_isave(comm, &saved, sizeof saved, &open_save);
  if (verb == "barrier") status = lc_barrier(comm);
  if (verb == "restore") status = lc_restore(comm);
  if (verb == "abort" && comm != nullptr) lc_comm_abort(comm);
  if (verb == "abort" || verb == "fail") status = fail(comm);
  if (verb == "swap") std::swap(world, part), status = LC_OK;
  if (verb == "free") status = lc_comm_free(std::exchange(world, nullptr));
  if (verb == "shrink") status = shrink();
  if (verb == "rejoin") status = rejoin();
  const std::string error = status == LC_OK ? "" : lc_last_error();
  return fmt::format("{} {} # {}", lc_status_name(status),
                     restored(world != nullptr ? world : part), error);
}

}  // namespace

int main(int /*argc*/, char** argv) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::strncpy(address.sun_path, argv[1], sizeof address.sun_path - 1);
  const int driver = ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (lc_init(nullptr, &world) != LC_OK) return std::puts(lc_last_error()), 1;
  if (::connect(driver, reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) return 1;
  const int job_rank = lc_comm_rank(world);
  ::dprintf(driver, "%d %d\n", job_rank, ::getpid());
  FILE* const calls = ::fdopen(driver, "r");
  for (std::array<char, 100> line{}; std::fgets(line.data(), line.size(), calls) != nullptr;)
    ::dprintf(driver, "%s\n", obey(line.data(), job_rank).c_str());
  ::_exit(0);
}
