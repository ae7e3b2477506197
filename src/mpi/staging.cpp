#include "mpi/staging.hpp"

#include <algorithm>
#include <climits>
#include <utility>

#include "base/error.hpp"
#include "base/host_memory.hpp"

namespace lc::mpi {

namespace {

int64_t extent_bytes(MPI_Datatype datatype) {
  MPI_Count lower_bound = 0;
  MPI_Count extent = 0;
  PMPI_Type_get_extent_x(datatype, &lower_bound, &extent);
  return extent;
}

// A derived datatype without gaps may still list its bytes out of order.
bool is_plain(const Elements& elements) {
  const int64_t bytes = elements.bytes();
  return bytes == 0 || (combiner_of(elements.datatype) == MPI_COMBINER_NAMED &&
                        bytes == elements.count * extent_bytes(elements.datatype));
}

// All the elements as one datatype of our own, counted from `anchor`. The program may free its
// datatype while a call is in flight, and MPICH refuses to pack from MPI_BOTTOM.
MPI_Datatype anchored(const Elements& elements, const void* anchor) {
  const MPI_Aint offset =
      reinterpret_cast<uintptr_t>(elements.address) - reinterpret_cast<uintptr_t>(anchor);
  MPI_Datatype datatype = MPI_DATATYPE_NULL;
  PMPI_Type_create_hindexed_block(1, elements.count, &offset, elements.datatype, &datatype);
  PMPI_Type_commit(&datatype);
  return datatype;
}

// Frees the datatype. Returns whether all of it was packed.
bool pack(const void* anchor, MPI_Datatype datatype, std::span<std::byte> packed) {
  int position = 0;
  PMPI_Pack(anchor, 1, datatype, packed.data(), packed.size(), &position, MPI_COMM_SELF);
  PMPI_Type_free(&datatype);
  return std::cmp_equal(position, packed.size());
}

// Takes the datatype, and adds the anchor's second byte to it, which borders on nobody else's.
MPI_Datatype with_a_gap(MPI_Datatype datatype) {
  const int counts[] = {1, 1};
  const MPI_Aint offsets[] = {0, 1};
  const MPI_Datatype parts[] = {datatype, MPI_BYTE};
  MPI_Datatype longer = MPI_DATATYPE_NULL;
  PMPI_Type_create_struct(2, counts, offsets, parts, &longer);
  PMPI_Type_commit(&longer);
  PMPI_Type_free(&datatype);
  return longer;
}

}  // namespace

int combiner_of(MPI_Datatype datatype) {
  int combiner = 0;
#if MPI_VERSION >= 4
  MPI_Count unused = 0;
  PMPI_Type_get_envelope_c(datatype, &unused, &unused, &unused, &unused, &combiner);
#else
  int unused = 0;
  PMPI_Type_get_envelope(datatype, &unused, &unused, &unused, &combiner);
#endif
  return combiner;
}

int64_t Elements::bytes() const {
  MPI_Count size = 0;
  if (count != 0) PMPI_Type_size_x(datatype, &size);
  return count * size;
}

Elements Elements::after_bytes(int64_t offset) const {
  // As integers, because the address may be MPI_BOTTOM, which is null.
  const uintptr_t moved = reinterpret_cast<uintptr_t>(address) + offset;
  return {reinterpret_cast<const void*>(moved), count, datatype};  // NOLINT(*-no-int-to-ptr)
}

Elements Elements::after_elements(int64_t offset) const {
  return count == 0 ? *this : after_bytes(offset * extent_bytes(datatype));
}

std::span<std::byte> Staging::allocate(int64_t bytes) {
  if (bytes > INT_MAX) {
    throw Error(LC_ERR_RESOURCE, "cannot pack a block of 2 GiB or more with a derived datatype");
  }
  return copies_.emplace_back(bytes);
}

const void* Staging::source(const Elements& elements) {
  if (is_plain(elements)) return elements.address;
  std::span<std::byte> packed = allocate(elements.bytes());
  if (pack(this, anchored(elements, this), packed)) return packed.data();
  // MPICH 4.0 can stop short of the end of a derived datatype that has no gaps.
  copies_.pop_back();
  packed = allocate(elements.bytes() + 1);
  if (pack(this, with_a_gap(anchored(elements, this)), packed)) return packed.data();
  throw Error(LC_ERR_RESOURCE, "MPI has packed only part of a derived datatype");
}

void* Staging::target(const Elements& elements) {
  if (is_plain(elements)) return const_cast<void*>(elements.address);
  const std::span<std::byte> packed = allocate(elements.bytes());
  targets_.push_back({packed, anchored(elements, this)});
  return packed.data();
}

void* Staging::target_of_all(std::span<const Elements> blocks) {
  std::vector<Elements> filled;
  std::ranges::copy_if(blocks, std::back_inserter(filled), &Elements::bytes);
  int64_t total_bytes = 0;
  bool is_one_array = true;
  for (const Elements& block : filled) {
    is_one_array &= is_plain(block) && block.address == filled[0].after_bytes(total_bytes).address;
    total_bytes += block.bytes();
  }
  if (is_one_array) return filled.empty() ? nullptr : const_cast<void*>(filled[0].address);

  const std::span<std::byte> whole = allocate(total_bytes);
  ByteView rest = whole;
  for (const Elements& block : filled) {
    const ByteView packed = rest.first(block.bytes());
    rest = rest.subspan(packed.size());
    if (is_plain(block)) {
      require_host_memory(block.address, "the output buffer");
      excerpts_.push_back({packed, const_cast<void*>(block.address)});
    } else {
      targets_.push_back({packed, anchored(block, this)});
    }
  }
  return whole.data();
}

const void* Staging::source(const void* address, int64_t bytes, std::optional<PairLayout> pair) {
  if (!pair) return address;
  require_host_memory(address, "the input buffer");
  const std::span<std::byte> packed = copies_.emplace_back(bytes);
  pair->pack(static_cast<const std::byte*>(address), packed);
  return packed.data();
}

void* Staging::target_around(void* address, int64_t bytes, int64_t offset, int64_t whole_bytes,
                             std::optional<PairLayout> pair) {
  if (!pair && bytes == whole_bytes) return address;
  if (bytes > 0) require_host_memory(address, "the output buffer");
  const std::span<std::byte> whole = copies_.emplace_back(whole_bytes);
  excerpts_.push_back({whole.subspan(offset, bytes), address, pair});
  return whole.data();
}

std::optional<std::string> Staging::finish(bool succeeded) {
  if (!succeeded) excerpts_.clear();
  for (const auto& [from, to, pair] : excerpts_) {
    if (pair) {
      pair->unpack(from, static_cast<std::byte*>(to));
    } else {
      copy_bytes(from, static_cast<std::byte*>(to));
    }
  }
  excerpts_.clear();
  bool is_whole = true;
  for (auto& [packed, datatype] : targets_) {
    int position = 0;
    if (succeeded)
      PMPI_Unpack(packed.data(), packed.size(), &position, this, 1, datatype, MPI_COMM_SELF);
    is_whole &= std::cmp_equal(position, packed.size());
    PMPI_Type_free(&datatype);
  }
  targets_.clear();
  if (succeeded && !is_whole) return "MPI has unpacked only part of a derived datatype";
  return std::nullopt;
}

}  // namespace lc::mpi
