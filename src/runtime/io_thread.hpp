#pragma once

// A thread of the engine's process that works in the idle time of one other rank of the node.
//
// The kernel's TCP costs a core about as much as three copies, so on a fast link one core is the
// limit. Other processes cannot use the engine's sockets, but they can lend it their cores. While
// its rank waits for a long vector, this thread runs on that rank's core, and the two yield to each
// other after every piece of work. It sleeps as soon as the rank leaves, so it never competes with
// the program. Nothing depends on it: whatever it has not begun, any other thread will do.
//
// Its work is the long reads and writes that the engine has posted. The engine's state is slow to
// move between cores, so the thread takes turns at it only while no other does.

#include <memory>

#include "base/thread.hpp"
#include "runtime/core_budget.hpp"
#include "shm/local_process.hpp"

namespace lc::runtime {

class IoThread {
 public:
  class Engine {
   public:
    virtual ~Engine() = default;
    // These two come before and after a run of turns.
    virtual void begin_io() = 0;
    virtual void end_io() = 0;
    // Each of these two returns whether anything happened.
    virtual bool take_turn(Time now) = 0;
    virtual bool run_io() = 0;
    // Whether the calling thread has had the latest turn, and whether that was a while ago.
    virtual bool is_driver() const = 0;
    virtual bool is_unattended(Time now) const = 0;
  };

  // `self` is the engine's process. If there are `free_cpus`, the thread stays on those instead.
  IoThread(Engine& engine, JobRank self, std::shared_ptr<shm::LocalProcess> lender,
           std::optional<cpu_set_t> free_cpus);
  ~IoThread();

 private:
  void run();
  void work_while_lent();
  bool work(Time now);
  std::optional<int> lent_cpu() const;
  void move_to(int cpu);

  Engine& engine_;
  JobRank self_;
  std::shared_ptr<shm::LocalProcess> lender_;
  std::optional<cpu_set_t> free_cpus_;
  int cpu_ = -1;
  std::atomic<bool> stopping_ = false;
  BackgroundThread thread_;
};

}  // namespace lc::runtime
