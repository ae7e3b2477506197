#include <dlfcn.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <fmt/std.h>
#include <sodium.h>

#include "base/clock.hpp"
#include "base/environment.hpp"
#include "base/error.hpp"
#include "bootstrap/exchange.hpp"
#include "bootstrap/pmi_client.hpp"

namespace lc::bootstrap {
namespace {

static_assert(2 * Exchange::kMaxRecordBytes < kPmiValueBytes);

// Asks MPI_Initialized or MPI_Finalized, if the process has an MPI. Python loads it privately.
bool mpi_says(const char* question) {
  void* function = ::dlsym(RTLD_DEFAULT, question);
  for (const char* name : {"libmpich.so.12", "libmpi.so.12", "libmpi_abi.so.1"}) {
    void* library = function == nullptr ? ::dlopen(name, RTLD_LAZY | RTLD_NOLOAD) : nullptr;
    if (library != nullptr) function = ::dlsym(library, question);
  }
  int answer = 0;
  return function != nullptr && reinterpret_cast<int (*)(int*)>(function)(&answer) == 0 &&
         answer != 0;
}

bool is_mpi_running() { return mpi_says("MPI_Initialized") && !mpi_says("MPI_Finalized"); }

// A launcher allows a process one session, so it serves every lc_init and ends with the process.
// An MPI library in the process shares it, and then it is for MPI to end it.
struct Session {
  explicit Session(Time deadline) : client(deadline, is_mpi_running()) {}
  ~Session() {
    if (owner != ::getpid()) return;
    // The launcher would take it for MPI_Finalize, and leave the other ranks waiting in MPI.
    if (mpi_says("MPI_Initialized") && !began_after_mpi) return;
    try {
      client.finalize(monotonic_now() + kAnswerTimeout);
    } catch (const std::exception&) {
      // A round has failed, or memory is short: then the launcher should end the job.
    }
  }

  PmiClient client;
  bool began_after_mpi = mpi_says("MPI_Finalized");
  pid_t owner = ::getpid();  // Not a forked child.
  uint32_t rounds = 0;       // Keys cannot be put twice.
};

// Stops at the first other character: some launchers add words after a value.
Bytes from_hex(std::string_view text) {
  Bytes bytes(text.size() / 2);
  size_t count = 0;
  const char* end = nullptr;
  sodium_hex2bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(),
                 text.size(), nullptr, &count, &end);
  bytes.resize(count);
  return bytes;
}

class PmiExchange : public Exchange {
 public:
  PmiExchange(Session& session, Duration timeout) : session_(session), timeout_(timeout) {}

  Place place() const override { return {session_.client.rank(), session_.client.size()}; }

  Table allgather(ByteView mine) override {
    PmiClient& client = session_.client;
    const auto key = [round = session_.rounds++](JobRank rank) {
      return fmt::format("latecomer-{}-{}", round, rank);
    };
    const Time deadline = monotonic_now() + timeout_;
    client.put(key(client.rank()), fmt::format("{:02x}", fmt::join(mine, "")), deadline);
    client.barrier(deadline);
    Table records;
    for (JobRank rank = 0; rank < client.size(); ++rank) {
      records.add(from_hex(client.get(key(rank), monotonic_now() + timeout_).value_or("")));
    }
    return records;
  }

 private:
  Session& session_;
  Duration timeout_;
};

}  // namespace

std::unique_ptr<Exchange> open_pmi_exchange(const Settings& settings) {
  static Session session(monotonic_now() + settings.startup_timeout);
  return std::make_unique<PmiExchange>(session, settings.startup_timeout);
}

}  // namespace lc::bootstrap
