#pragma once

#include <list>
#include <optional>

#include "faults/client/call.hpp"
#include "faults/client/process.hpp"

namespace lc::faults {

// Plays `load` on `comm` until the ranks vote to stop, shrinking after failures if the options say
// so, and frees it. Returns whether this rank got to the end, and not, say, into another world.
//
// Communicators are named by descent: "w" is the world, "w_s" its survivors, "w_7d" the duplicate
// that its call 7 made, and "w_7p1" the part of colour 1.
bool play(Process& process, lc_comm* comm, std::string name, std::string load);

// Issues and records the calls of one communicator.
class Player {
 public:
  Player(Process& process, lc_comm* comm, std::string name, Load load);

  // Plays at most `cycles`, unless that is 0. Returns false if the communicator failed.
  bool run(uint32_t cycles);
  // After a failure. Returns null if this rank may not go on, or will not.
  lc_comm* shrink();
  // Frees the communicator.
  void leave();

 private:
  using Batch = std::list<Call>;
  // A call that has been waited for only locally.
  struct Unconfirmed {
    Call* call;
    uint32_t number;
    lc_request* request = nullptr;
    std::optional<uint32_t> digest_so_far;  // If it was ready.
  };

  bool start_threads();
  bool run_cycle(bool is_last);
  bool run_batch(Batch& batch, bool vote = false);
  bool run_blocking(Call& call, bool vote);
  bool run_overlapped(Batch& batch);
  bool run_locally(Batch& batch);
  bool take_ready(Unconfirmed& unconfirmed, bool must_be_ready);
  bool confirm();
  lc_status wait(lc_request** request) const;
  lc_status wait_local(lc_request* request) const;
  lc_status complete(lc_request** request, bool must_be_done) const;
  bool take_result(Call& call, uint32_t number, bool succeeded);
  bool run_part(bool create);
  lc_comm* derive(bool duplicate, std::string& name);
  lc_comm* create(std::string& name);
  int gather_for_create(const void* mine, void* all, size_t bytes);

  void compute();
  uint32_t start_call(bool vote = false);
  bool finish_call(uint32_t number, lc_status status);
  void record_failure();
  void check_untouched(const Call& call) const;
  void report(const char* promise, const char* text) const;

  Process& process_;
  lc_comm* comm_;
  std::string name_;
  Load load_;
  Payload payload_;
  CallRing ring_;
  std::list<Batch> batches_;
  Batch vote_;
  std::vector<Unconfirmed> unconfirmed_;

  uint32_t next_number_ = 1;
  uint32_t cycle_ = 0;
  uint32_t digest_ = 0;
  std::vector<int> part_ranks_;
  lc_status gather_status_ = LC_OK;
  uint32_t gathers_ = 0;
  bool stalled_ = false;
  bool failed_ = false;
  bool agreed_ = false;
};

}  // namespace lc::faults
