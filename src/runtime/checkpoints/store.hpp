#pragma once

#include <memory>
#include <mutex>

#include "bootstrap/exchange.hpp"
#include "bootstrap/marks_file.hpp"
#include "latecomer/latecomer.h"
#include "runtime/checkpoints/plan.hpp"

namespace lc::runtime {
struct Request;
}

namespace lc::runtime::checkpoints {

struct Copy {
  HeldPart label;
  std::shared_ptr<std::byte[]> data;
};

// What a restore has given to this rank.
struct Restored {
  uint32_t part_count = 0;
  std::vector<lc_part> parts;
  std::vector<Copy> copies;  // They keep those valid.
};

// A process's checkpoints, in its private memory, and its place's marks (bootstrap/marks.hpp). It
// outlasts shrinks and rejoins.
class Store {
 public:
  // Takes over the marks of the rank's earlier processes, and leaves its own to later ones.
  void outlast_restarts(bootstrap::Stage stage);

  Stock stock() const;
  // Without the marks themselves.
  Marks numbers() const;
  Copy copy_of(const HeldPart& label) const;

  void learn(const Marks& marks);
  // One that other ranks were not told of. They learn its size with the next save or restore.
  void note_subgroup(uint32_t nodes);
  void note_number(uint64_t number);
  void hold(std::span<const Copy> copies);
  // All its members have made `mark`, so only `copies` are needed.
  void confirm(const Mark& mark, bool outlasts_a_loss, std::vector<Copy> copies) noexcept;

  // The three steps of a try to form a world: in its first round, before its first barrier, and
  // after that.
  struct Pool {
    Marks marks;
    bootstrap::RankSet blank;  // The places whose marks have gone with their machines.
  };
  Pool pool(bootstrap::Exchange& exchange) const;
  void take_share(Pool pool, const bootstrap::Roster& roster);
  void begin_epoch();

  std::mutex user_mutex;
  const Request* user = nullptr;  // It alone may touch `restored` while it is pending.
  std::optional<Restored> restored;
  // The last call's part and copies. To free gigabytes takes seconds, which an error cannot spare.
  std::pair<Copy, std::vector<Copy>> left_over;

 private:
  mutable std::mutex mutex_;
  Marks marks_;
  std::vector<Copy> copies_;
  std::optional<bootstrap::MarksFile> file_;
  bool has_had_a_share_ = false;  // In this process or an earlier one.
  uint64_t end_of_epoch_ = 0;     // As of the latest share.
};

}  // namespace lc::runtime::checkpoints
