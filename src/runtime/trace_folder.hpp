#pragma once

// Which part of LATECOMER_TRACE a new world records in. Steps are matched between ranks by
// counting, so each world needs files of its own: the first has the folder itself, and the next
// ones `init-2` and so on. Every rank offers the first place that it knows to be free, and the
// highest offer wins.
//
// A process counts its own worlds. Rank 0 also looks at a file in each place. That is locked while
// a world records there, such as the one that spawned this one. It then names that world's
// launcher, by which a later command of the same script knows it. Any other recording is an earlier
// job's, which the Trace sets aside.

#include <atomic>
#include <string>

#include "base/fd.hpp"

namespace lc::runtime {

class TraceFolder {
 public:
  // Within the folder that the user named.
  static std::string name_of(uint16_t place);

  explicit TraceFolder(std::string named);

  uint16_t first_free_place() const { return place_; }
  // Waits for the disk. If that fails, it is for the Trace to say so.
  void skip_places_of_other_processes();
  // The world has formed and records at `place`, so a later one must record elsewhere.
  void keep(uint16_t place) const;

 private:
  bool try_to_claim();

  const std::string named_;
  std::atomic<uint16_t>& own_worlds_;
  uint16_t place_;
  const std::string launcher_;  // Empty unless it is ours.
  Fd claim_;
};

}  // namespace lc::runtime
