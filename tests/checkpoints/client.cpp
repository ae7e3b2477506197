// Saves a few steps through faults, and logs what each call gave. faults_test.py judges the logs.
//
//     checkpoint_client FOLDER rejoin|shrink|either blocking|request [RANK:CALL:POINT:ACTION ...]
//
// With `either`, a rank shrinks, and rejoins if it may not.
// CALL is the step that is saved, `r` for a restore after a failure, or `w` for the work of a step,
// which is done only then. The fault strikes at that POINT of the call: its n-th allocation or
// release of memory in this process, of which every stage has some, or its return if it has fewer.
// ACTION is `kill`, `kill-node` or `stop`.

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cmath>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <latecomer/latecomer.hpp>

namespace {

constexpr uint64_t kSteps = 3;

std::atomic<int64_t> points_left = -1;
std::vector<pid_t> victims;
int signal_of_fault = 0;

void strike() {
  for (const pid_t victim : victims) ::kill(victim, signal_of_fault);
}

void pass_point() {
  if (points_left.load() >= 0 && points_left-- == 0) strike();
}

class Client {
 public:
  explicit Client(std::span<char*> arguments)
      : folder_(arguments[1]),
        recovery_(arguments[2]),
        blocks_(std::string_view(arguments[3]) == "blocking"),
        faults_(arguments.begin() + 4, arguments.end()),
        log_(::open((folder_ + "/log").c_str(), O_WRONLY | O_APPEND | O_CREAT, 0600)) {
    std::ofstream(fmt::format("{}/pid-{}", folder_, job_rank_)) << ::getpid();
  }

  void run() {
    const char* const restarts = std::getenv("LATECOMER_RESTART_COUNT");
    for (bool failed = restarts != nullptr && std::string_view(restarts) != "0";; failed = true) {
      try {
        for (uint64_t step = restore(failed ? "r" : "") + 1; step <= kSteps; ++step) save(step);
        restore("");
        comm_.barrier();
        return log("done");
      } catch (const latecomer::Failed& error) {
        log(fmt::format("failed {}", error.failure().agreed));
        comm_ = recover();
      }
    }
  }

  // What is left after an error that only doubts it.
  void log_what_is_left() {
    lc_checkpoint left;
    if (lc_restored(comm_.get(), &left) != LC_OK) return;
    const lc_status again = lc_restore(comm_.get());
    log(fmt::format("doubted {} {}", left.ranks, lc_status_name(again)));
  }

  void log(const std::string& event) const {
    const std::string line =
        fmt::format("{} {} {} {}\n", comm_.id(), comm_.size(), job_rank_, event);
    if (::write(log_, line.data(), line.size()) < 0) std::abort();
  }

 private:
  latecomer::Communicator recover() {
    if (recovery_ == "rejoin") return comm_.rejoin();
    try {
      comm_.await_verdict();
      return comm_.shrink();
    } catch (const latecomer::Error&) {
      if (recovery_ == "shrink") throw;
      return comm_.rejoin();
    }
  }

  // Its first three words say what it is. Some parts take two rounds, and one is empty.
  static std::vector<uint64_t> part_of(uint64_t step, uint64_t comm_id, uint64_t rank) {
    std::vector<uint64_t> words{step, comm_id, rank};
    words.resize(rank == 1 ? 0 : rank == 2 ? 600'000 + step : 3 + 1000 * rank * step);
    for (size_t i = 3; i < words.size(); ++i) words[i] = (words[i - 1] ^ words[i - 3]) * 31 + i;
    return words;
  }

  void save(uint64_t step) {
    if (step > 1 && faults_.front().find(":w:") != std::string::npos) work();
    const std::vector<uint64_t> part = part_of(step, comm_.id(), comm_.rank());
    log(fmt::format("saving {} {}", step, comm_.rank()));
    arm(std::to_string(step));
    blocks_ ? check(lc_save(comm_.get(), part.data(), 8 * part.size())) : comm_.isave(part).wait();
    const bool strikes = points_left.exchange(-1) >= 0;
    log(fmt::format("saved {}", step));
    if (strikes) strike_after_return();
  }

  // A sum of the same terms on any number of ranks, an all-to-all, a gather, a scatter, and a halo
  // whose receiver does not know its size.
  void work() {
    const int rank = comm_.rank();
    std::vector<double> terms;
    for (int i = rank; i < 3000; i += comm_.size())
      terms.push_back(std::ldexp(i % 7 - 2.9, i % 90));
    std::vector<int> blocks(comm_.size());
    for (int to = 0; to < comm_.size(); ++to) blocks[to] = 100 * rank + to;
    std::array own{rank};
    const auto report = [&](const std::string& event) {
      const int64_t left = points_left.exchange(-1);
      log(event);
      points_left = left;
    };
    arm("w");
    report(fmt::format("summed {:a}", comm_.sum_terms(terms)));
    comm_.alltoall(blocks, blocks);
    report(fmt::format("exchanged {} {}", rank, fmt::join(blocks, " ")));
    comm_.gather(own, blocks, 0);
    comm_.scatter(blocks, own, 0);
    report(fmt::format("scattered {} {}", rank, own[0]));
    const std::vector<int> leaving(rank, rank);
    std::vector<int> room(6, -1);
    uint64_t bytes = 0;
    comm_.halo_bounded(std::array{latecomer::send_to((rank + 1) % comm_.size(), 0, leaving)},
                       std::array{latecomer::receive_from((rank + comm_.size() - 1) % comm_.size(),
                                                          0, room, bytes)});
    report(fmt::format("migrated {} {} {}", rank, bytes, fmt::join(room, " ")));
    if (points_left.exchange(-1) >= 0) strike_after_return();
  }

  // Returns the step.
  uint64_t restore(const std::string& call) {
    arm(call);
    if (blocks_) {
      check(lc_restore(comm_.get()));
    } else {
      comm_.irestore().wait();
    }
    const bool strikes = points_left.exchange(-1) >= 0;
    const latecomer::Checkpoint checkpoint = comm_.restored();
    std::string line = fmt::format("restored {}", checkpoint.ranks);
    uint64_t step = 0;
    for (const lc_part& part : checkpoint.parts) {
      std::vector<uint64_t> words(std::max<size_t>(part.bytes / 8, 3));
      std::memcpy(words.data(), part.data, part.bytes);
      const std::vector<uint64_t> right = part_of(words[0], words[1], part.rank);
      const bool is_whole = 8 * right.size() == part.bytes && (right.empty() || right == words);
      line += fmt::format(" {}:{}:{}:{}", part.rank, words[0], words[1], is_whole);
      step = std::max(step, words[0]);
    }
    log(line);
    if (strikes) strike_after_return();
    return comm_.allreduce(step, LC_MAX);
  }

  void check(lc_status status) const { latecomer::detail::check(status, comm_.get()); }

  void strike_after_return() const {
    log("returned first");
    strike();
  }

  // Each fault is dealt once in the job.
  void arm(const std::string& call) {
    points_left = -1;
    const std::string prefix = fmt::format("{}:{}:", job_rank_, call);
    for (const std::string& fault : faults_) {
      if (!fault.starts_with(prefix) || ::mkdir((folder_ + "/" + fault).c_str(), 0700) != 0)
        continue;
      victims.clear();
      for (int rank = 0; fault.ends_with("kill-node") && rank < comm_.size(); ++rank) {
        if (rank != comm_.rank() && comm_.node(rank) == comm_.node(comm_.rank()))
          victims.push_back(pid_of(comm_.job_rank(rank)));
      }
      victims.push_back(::getpid());
      signal_of_fault = fault.ends_with("stop") ? SIGSTOP : SIGKILL;
      points_left = std::stoi(fault.substr(prefix.size()));
      return;
    }
  }

  pid_t pid_of(int job_rank) const {
    pid_t pid = 0;
    std::ifstream(fmt::format("{}/pid-{}", folder_, job_rank)) >> pid;
    if (pid <= 0) std::abort();
    return pid;
  }

  const std::string folder_;
  const std::string recovery_;
  const bool blocks_;
  const std::vector<std::string> faults_;
  const int log_;
  latecomer::Communicator comm_ = latecomer::Communicator::init();
  const int job_rank_ = comm_.rank();
};

}  // namespace

void* operator new(size_t bytes) {
  pass_point();
  if (void* memory = std::malloc(std::max<size_t>(bytes, 1))) return memory;
  throw std::bad_alloc();
}

void operator delete(void* memory) noexcept {
  pass_point();
  std::free(memory);
}

void operator delete(void* memory, size_t /*bytes*/) noexcept { operator delete(memory); }

int main(int argc, char** argv) {
  Client client(std::span(argv, argc));
  try {
    client.run();
  } catch (const latecomer::Error& error) {
    points_left = -1;
    client.log(error.status() == LC_ERR_CHECKPOINT_LOST ? "lost" : "left");
    fmt::print(stderr, "{}\n", error.what());
    if (error.status() == LC_ERR_CHECKPOINT_LOST) client.log_what_is_left();
  }
  // Nothing is freed: a rank that has been left out must not end the job.
  std::_Exit(0);
}
