#include "runtime/arguments.hpp"

#include <fmt/format.h>

#include <memory_resource>

#include "base/error.hpp"
#include "base/fingerprint.hpp"
#include "base/host_memory.hpp"
#include "protocol/schedule/halo_exchange.hpp"
#include "shm/mapping.hpp"

namespace lc::runtime {

namespace {

using protocol::Call;
using protocol::Kind;

// Enough for every face, edge and corner of a box.
constexpr size_t kUsualHaloBlocks = 32;

struct Extent {
  uintptr_t first;
  uint64_t bytes;

  Extent(const void* data, uint64_t size) : first(reinterpret_cast<uintptr_t>(data)), bytes(size) {}
  bool overlaps(const Extent& other) const {
    return bytes > 0 && other.bytes > 0 && first < other.first + other.bytes &&
           other.first < first + bytes;
  }
  bool vouches_for(const Extent& other) const {
    return bytes > 0 && first / shm::kPageBytes == other.first / shm::kPageBytes;
  }
};

Call checked_call(const Group& group, const VectorArguments& arguments) {
  const size_t size = sum::element_bytes(arguments.type);
  require(size > 0, "the type is unknown");
  const Call call{arguments.count, static_cast<Rank>(arguments.root), arguments.kind,
                  static_cast<uint8_t>(arguments.type), static_cast<uint8_t>(arguments.op)};
  if (!call.gathers() && !sum::is_defined(arguments.type, arguments.op)) {
    throw Error(LC_ERR_ARGUMENT, fmt::format("{} is not defined on {}", sum::name_of(arguments.op),
                                             sum::name_of(arguments.type)));
  }
  require(is_agreed(group.info.algorithm) || sum::has_plain_form(arguments.type, arguments.op),
          "the baselines have no averages, and no sums of 16-bit floats");
  require_rank(arguments.root, group, "root");
  require(arguments.count < kMostBytes / size / group.members.size(), "the count is too large");
  return call;
}

template <typename Spec>
void check_block(const Spec& spec, const Group& group) {
  require_rank(spec.rank, group, "neighbour");
  require_buffer(spec.data, spec.bytes, "a halo block");
  require(spec.bytes < kMostBytes, "a halo block is too large");
}

// By rank and tag, and otherwise as given. A library's stable sort allocates, even for a few.
template <typename Tagged>
void sort_blocks(std::vector<Tagged>& list) {
  const auto address = [](const Tagged& block) { return std::pair(block.rank, block.tag); };
  if (list.size() > kUsualHaloBlocks) {
    std::ranges::stable_sort(list, {}, address);
    return;
  }
  for (auto next = list.begin(); next != list.end(); ++next)
    std::rotate(std::ranges::upper_bound(list.begin(), next, address(*next), {}, address), next,
                next + 1);
}

template <typename Tagged, typename Spec>
void fill_list(std::vector<Tagged>& list, const Spec* specs, size_t count, const Group& group) {
  require(specs != nullptr || count == 0, "a halo list is null");
  require(count <= INT32_MAX, "a halo list is too long, or its length is negative");
  list.clear();
  list.reserve(count);
  [[maybe_unused]] size_t tagged = 0;
  for (const Spec& spec : std::span(specs, count)) {
    int tag = 0;
    if constexpr (requires { spec.tag; }) {
      if (spec.rank < 0) continue;
      tag = spec.tag;
      require(tag >= 0 && tag < protocol::kHaloTags, "a halo tag is not from 0 to 32767");
      // Blocks without a tag may use the ordinals of all tags below the lowest that is given.
      require(tag == 0 || (++tagged <= protocol::kHaloBlocksOfATag &&
                           count <= protocol::halo_ordinal(tag, 0)),
              "a halo list is too long for tags");
    }
    if constexpr (requires { spec.capacity; }) {
      list.push_back({spec.rank, tag, spec.data, spec.capacity});
    } else {
      list.push_back({spec.rank, tag, spec.data, spec.bytes});
    }
    check_block(list.back(), group);
  }
  sort_blocks(list);
}

// Puts the places for the lengths in the order of the request's list.
void list_lengths(Request& request, std::span<const lc_bounded_receive> specs) {
  require(std::ranges::all_of(specs, &lc_bounded_receive::bytes),
          "the pointer for a length is null");
  const auto address = [](const auto& block) { return std::pair(block.rank, block.tag); };
  request.received_bytes.assign(request.receives.size(), nullptr);
  for (const lc_bounded_receive& spec : specs) {
    if (spec.rank < 0) {
      request.skipped_bytes.push_back(spec.bytes);
      continue;
    }
    const auto alike = std::ranges::equal_range(request.receives, address(spec), {}, address);
    const std::span places = std::span(request.received_bytes)
                                 .subspan(alike.begin() - request.receives.begin(), alike.size());
    *std::ranges::partition_point(places, std::identity()) = spec.bytes;
  }
}

}  // namespace

void require_rank(int rank, const Group& group, const char* role) {
  if (rank >= 0 && std::cmp_less(rank, group.members.size())) return;
  throw Error(LC_ERR_ARGUMENT, fmt::format("the {} is {}, but the ranks are 0 to {}", role, rank,
                                           group.members.size() - 1));
}

void require_buffer(const void* data, uint64_t bytes, const char* what) {
  if (bytes == 0) return;
  if (data == nullptr) throw Error(LC_ERR_ARGUMENT, fmt::format("{} is null", what));
  require_host_memory(data, what);
}

void set_buffers(Request& request, const Group& group, const VectorArguments& arguments) {
  const Call& call = request.call;
  request.in = static_cast<const std::byte*>(arguments.in);
  request.out = static_cast<std::byte*>(arguments.out);

  const size_t size = sum::element_bytes(call.reduction().type);
  const protocol::ElementRange given = request.given;
  const protocol::ElementRange wanted = call.output_of(group.info.rank, group.members.size());
  const Extent in(request.in, given.count * size);
  const Extent out(request.out, wanted.count * size);
  request.out_bytes = out.bytes;
  require_buffer(request.in, in.bytes, "the input buffer");
  if (!in.vouches_for(out)) require_buffer(request.out, out.bytes, "the output buffer");
  const bool same_elements = in.first + wanted.first * size == out.first + given.first * size;
  const bool scatters_to_front = call.kind == Kind::kReduceScatter && in.first == out.first;
  require(!in.overlaps(out) || same_elements || scatters_to_front,
          "the buffers overlap, but the call is not in place");
}

void set_call(Request& request, const Group& group, const VectorArguments& arguments) {
  request.call = checked_call(group, arguments);
  request.given = request.call.input_of(group.info.rank, group.members.size());
}

void prepare(Request& request, const Group& group, const VectorArguments& arguments) {
  set_call(request, group, arguments);
  set_buffers(request, group, arguments);
}

void set_allgatherv_call(Request& request, const Group& group, VectorArguments arguments,
                         const uint64_t* counts) {
  require(counts != nullptr, "the list of counts is null");
  const size_t size = sum::element_bytes(arguments.type);
  for (Rank rank = 0; rank < group.members.size(); ++rank) {
    require(counts[rank] < kMostBytes / group.members.size(), "a count is too large");
    if (rank == group.info.rank) request.given = {arguments.count * size, counts[rank] * size};
    arguments.count += counts[rank];
  }
  request.call = checked_call(group, arguments);
  request.counts_hash =
      fingerprint_of_bytes(std::as_bytes(std::span(counts, group.members.size())));
  request.call.root = request.counts_hash;
}

void prepare_allgatherv(Request& request, const Group& group, VectorArguments arguments,
                        const uint64_t* counts) {
  set_allgatherv_call(request, group, arguments, counts);
  set_buffers(request, group, arguments);
}

void prepare_shared(Request& request, const Group& group, const VectorArguments& arguments,
                    const void** result) {
  set_call(request, group, arguments);
  require_buffer(arguments.in, arguments.count, "the input buffer");
  require(result != nullptr, "the pointer for the result is null");
  request.call.shared_result = true;
  request.in = static_cast<const std::byte*>(arguments.in);
  request.shared_result = result;
}

template <typename Send, typename Receive>
void prepare_halo(Request& request, const Group& group, const Send* sends, size_t send_count,
                  const Receive* receives, size_t receive_count) {
  request.call.kind = Kind::kHalo;
  fill_list(request.sends, sends, send_count, group);
  fill_list(request.receives, receives, receive_count, group);

  // Blocks to send are copied before any is received, so only those received may not overlap.
  alignas(Extent) std::byte room[kUsualHaloBlocks * sizeof(Extent)];
  std::pmr::monotonic_buffer_resource memory(room, sizeof room, std::pmr::new_delete_resource());
  std::pmr::vector<Extent> extents(&memory);
  extents.reserve(request.receives.size());
  for (const lc_tagged_receive& receive : request.receives) {
    if (receive.bytes > 0) extents.emplace_back(receive.data, receive.bytes);
  }
  std::ranges::sort(extents, {}, &Extent::first);
  const auto clash = std::ranges::adjacent_find(extents, &Extent::overlaps);
  require(clash == extents.end(), "two halo blocks to receive overlap");
  if constexpr (std::is_same_v<Receive, lc_bounded_receive>)
    list_lengths(request, {receives, receive_count});
}

template void prepare_halo(Request&, const Group&, const lc_halo_send*, size_t,
                           const lc_halo_receive*, size_t);
template void prepare_halo(Request&, const Group&, const lc_tagged_send*, size_t,
                           const lc_tagged_receive*, size_t);
template void prepare_halo(Request&, const Group&, const lc_tagged_send*, size_t,
                           const lc_bounded_receive*, size_t);

}  // namespace lc::runtime
