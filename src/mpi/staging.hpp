#pragma once

// In calls that only move data, ranks may describe the same bytes with different datatypes, so no
// rank can pass a call on because of its own. Instead the library always moves plain bytes, and a
// rank whose datatype is not a plain array has MPI pack and unpack them.

#include <optional>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "mpi/pairs.hpp"
#include "mpi/real_mpi.hpp"

namespace lc::mpi {

// How it was made.
int combiner_of(MPI_Datatype datatype);

// One of MPI's buffer arguments.
struct Elements {
  const void* address;
  int64_t count;
  MPI_Datatype datatype;

  bool valid() const { return count == 0 || (count > 0 && datatype != MPI_DATATYPE_NULL); }
  // Without gaps. Equal on all ranks whose type signatures match.
  int64_t bytes() const;
  Elements after_bytes(int64_t offset) const;
  Elements after_elements(int64_t offset) const;
};

// The packed copies that one call needs.
class Staging {
 public:
  Staging() = default;
  Staging(const Staging&) = delete;
  ~Staging() { finish(false); }

  // Where the library is to read or write these elements.
  const void* source(const Elements& elements);
  void* target(const Elements& elements);
  // For the bytes of these blocks, one after another.
  void* target_of_all(std::span<const Elements> blocks);
  // For reductions, whose sizes here are those in the library's form.
  const void* source(const void* address, int64_t bytes, std::optional<PairLayout> pair);
  // Room for `whole_bytes`, of which the `bytes` at `offset` are meant for `address`.
  void* target_around(void* address, int64_t bytes, int64_t offset, int64_t whole_bytes,
                      std::optional<PairLayout> pair);
  // Unpacks the targets if the call has succeeded. Nothing calls MPI after this.
  // Returns what went wrong in that.
  std::optional<std::string> finish(bool succeeded);

 private:
  struct Target {
    ByteView packed;
    MPI_Datatype datatype;  // Where the bytes belong, counted from this object.
  };

  struct Excerpt {
    ByteView from;
    void* to;
    std::optional<PairLayout> pair;
  };

  std::span<std::byte> allocate(int64_t bytes);

  std::vector<Bytes> copies_;
  std::vector<Target> targets_;
  std::vector<Excerpt> excerpts_;
};

}  // namespace lc::mpi
