#pragma once

// What the members tell each other in lc_comm_create.
//
// The caller's allgather may pass through other people's hands, so each record is signed with the
// job's key. One from the first round is acted on only once: shown again, it would make two
// communicators share memory. The second round is signed with the whole of the first.

#include "base/exported_fd.hpp"
#include "net/auth.hpp"
#include "runtime/lifecycle.hpp"

namespace lc::runtime {

class CreateExchange {
 public:
  CreateExchange(Communicator& parent, std::span<const Rank> ranks, const Gather& gather);

  // `file` is for the new communicator's memory, should this rank be its node's lowest. None means
  // that this rank has failed. Throws if another has.
  void round(ExportedFd file);
  // Whether a round has told every member of a failure. Otherwise it may be this rank's alone.
  bool has_failed_for_all() const { return has_failed_for_all_; }

  // Between the two rounds, and once each.
  CommId take_id();
  ExportedFd take_file(size_t member);

 private:
  struct Offer {
    uint64_t list_hash;
    uint64_t serial;  // The first member's tells this communicator from others of the same ranks.
    ExportedFd file;
  };
  struct Record {
    Offer offer;
    net::Mac signature;
  };

  net::Mac sign(Rank sender, const Offer& offer) const;
  const Offer& take(size_t member, std::string_view use);

  Communicator& parent_;
  std::span<const Rank> ranks_;
  Gather gather_;
  Offer own_;
  bool has_failed_for_all_ = false;
  std::vector<Record> records_;  // Of the round before.
  net::Mac history_{};           // Their digest.
};

}  // namespace lc::runtime
