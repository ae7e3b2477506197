#pragma once

// Where a rank's marks outlast its process: in its file of stages (stage.hpp), from which the
// launcher hands them on at a restart. A process may die at any point of a write.

#include "base/fd.hpp"
#include "bootstrap/marks.hpp"
#include "bootstrap/roster.hpp"

namespace lc::bootstrap {

void hand_on_marks(const Fd& earlier_stages, const Fd& stages);

// The file's entry for one stage.
class MarksFile {
 public:
  // After begin_stage.
  explicit MarksFile(Stage stage);

  // Nothing if no process on this machine has written it.
  std::optional<Marks> read() const;
  void write(const Marks& marks) const;

 private:
  Stage stage_;
  int fd_;  // The program may clear its environment later.
};

}  // namespace lc::bootstrap
