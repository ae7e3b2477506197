#pragma once

// One node's memory for one communicator, seen from outside. The view copies bytes out of the file
// and neither maps, writes nor locks it, so the job cannot notice, whatever happens to the reader.
// The price is that a copy may catch a writer half-way, and so nothing in it is trusted as an
// index.

#include "status/directory.hpp"

namespace lc::status {

class NodeView {
 public:
  // Nothing if the file has no directory for that generation.
  static std::optional<NodeView> open(std::shared_ptr<Fd> file, uint32_t generation);

  const Directory& directory() const { return directory_; }

  struct Progress {
    Seq committed;
    bool frozen;
  };
  Progress progress() const;
  protocol::CommStats stats() const;
  protocol::MechanismUses mechanism_uses() const;
  // By local index.
  std::vector<shm::LateCount> late_counts() const;
  // Likewise: since when each has been waiting in MPI's own calls, or zero.
  std::vector<Time> waits_in_mpi() const;

  struct Attendance {
    protocol::Call call;  // The first rank's, if any has entered.
    Time first = kNever;
    Time last = Time::min();
    std::vector<Directory::Local> absent;
  };
  // Means nothing if the node has gone on to reuse the operation's slot.
  Attendance attendance(Seq seq) const;

 private:
  NodeView(std::shared_ptr<Fd> file, Directory directory)
      : file_(std::move(file)), directory_(std::move(directory)) {}

  template <typename T>
  std::vector<T> copy(uint64_t offset, size_t count = 1) const;

  std::shared_ptr<Fd> file_;
  Directory directory_;
};

}  // namespace lc::status
