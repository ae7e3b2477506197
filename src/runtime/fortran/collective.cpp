#include "runtime/fortran/collective.hpp"

#include <fmt/format.h>

#include <numeric>

#include "runtime/arguments.hpp"
#include "runtime/block_calls.hpp"
#include "runtime/checkpoints/calls.hpp"
#include "runtime/sums_of_terms.hpp"

namespace lc::runtime::fortran {

namespace {

using protocol::Kind;
using enum Element::Category;

// In the order of `Function`.
constexpr std::array kKinds = {Kind::kAllreduce,     Kind::kAllreduce, Kind::kReduce,
                               Kind::kReduceScatter, Kind::kBroadcast, Kind::kAllgather,
                               Kind::kAllgatherv,    Kind::kBarrier};

// No machine has room for more, and positions below it cannot overflow.
constexpr int64_t kMostElements = int64_t{1} << 52;

// Nothing if no type of C's gives what `op` means for such elements.
std::optional<lc_type> type_to_reduce(Element element, lc_op op) {
  const bool pairs = op == LC_MINLOC || op == LC_MAXLOC;
  const bool logical = op == LC_LOGICAL_AND || op == LC_LOGICAL_OR || op == LC_LOGICAL_XOR;
  if (element.category == kComplex) {
    if (op != LC_SUM && op != LC_AVG) return std::nullopt;
    element = {kReal, element.bytes / 2};
  }
  if (element.category == kLogical && !logical) return std::nullopt;
  if (element == Element{kReal, 8}) return pairs ? LC_FLOAT64_PAIR : LC_FLOAT64;
  if (element == Element{kReal, 4}) return pairs ? LC_FLOAT32_PAIR : LC_FLOAT32;
  if (element.bytes == 4) return pairs ? LC_INT32_INDEX : LC_INT32;
  if (pairs) return std::nullopt;
  if (element.bytes == 8) return LC_INT64;
  if (element.bytes == 1 && op != LC_MIN && op != LC_MAX) return LC_BYTE;  // It has no sign.
  return std::nullopt;
}

lc_type type_of(const Arguments& arguments) {
  const Element element = arguments.element;
  if (arguments.type != Arguments::kTypeOfArray || element.category == kAny)
    return static_cast<lc_type>(arguments.type);
  if (arguments.function >= Function::kBroadcast) {
    if (element == Element{kInteger, 2}) return LC_INT16;
    const lc_op any_op = element.category == kLogical ? LC_LOGICAL_OR : LC_SUM;
    return type_to_reduce(element, any_op).value_or(LC_BYTE);
  }
  if (const auto type = type_to_reduce(element, arguments.op)) return *type;
  throw Error(LC_ERR_ARGUMENT, fmt::format("{} is not defined on {}", sum::name_of(arguments.op),
                                           describe(element)));
}

template <typename Item>
std::vector<Item> items_of(const View& view) {
  const Array array(view, {kAny, sizeof(Item)}, "a list");
  const uint64_t bytes = view.count * sizeof(Item);
  const Footprint all{bytes, false, {{0, bytes}}};
  array.require_fit(all);
  std::vector<Item> items(view.count);
  array.pack(all, reinterpret_cast<std::byte*>(items.data()));
  return items;
}

// Whether some of its last axes, or none, have `count` elements. A vector may be divided at will.
bool has_last_axes_of(const View& view, int64_t count) {
  int64_t product = 1;
  for (int axis = view.rank; axis-- > 0 && product != count;) product *= view.axes[axis].extent;
  return view.rank < 2 || product == count;
}

// The blocks of one side of a halo, each with its part of the array.
struct HaloSide {
  std::vector<Block> blocks;
  Footprint footprint;

  explicit HaloSide(const View& list, uint64_t element_bytes) : blocks(items_of<Block>(list)) {
    footprint.parts.reserve(blocks.size());
    footprint.may_be_longer = blocks.empty();
    int64_t next = 0;
    for (const Block& block : blocks) {
      if (block.first != Block::kAfterPrevious) {
        require(block.first > 0, "a halo block's first counts from 1, whatever the array's bounds");
        next = block.first - 1;
        footprint.may_be_longer = true;
      }
      require(block.count >= 0, "a halo block's count is negative");
      require(block.count < kMostElements - next, "a halo block is too large");
      footprint.parts.push_back(
          {next * element_bytes, block.rank < 0 ? 0 : block.count * element_bytes});
      next += block.count;
      footprint.bytes = std::max(footprint.bytes, next * element_bytes);
    }
  }

  template <typename Tagged, typename Byte>
  std::vector<Tagged> at(Byte* packed) const {
    std::vector<Tagged> list(blocks.size());
    for (size_t i = 0; i < list.size(); ++i) {
      const ByteRange part = footprint.parts[i];
      list[i] = {blocks[i].rank, blocks[i].tag, packed + part.first, part.bytes};
    }
    return list;
  }
};

struct Preparation {
  Request& request;
  Communicator& comm;
  const Arguments& arguments;
  const Views& views;
  OwnBuffers& buffers;

  const Group& group = comm.group();
  const Array in{views.in, arguments.element, "the input"};
  const bool blocking = arguments.request_count == 0;
  const bool counted = arguments.element.category == kAny;

  Footprint start_of_array(uint64_t bytes) const { return {bytes, counted, {{0, bytes}}}; }

  // Where the request reads its input. If `lasting`, it may do so after this call.
  const std::byte* input(const Footprint& footprint, bool lasting = false) {
    in.require_fit(footprint);
    if (!blocking || !in.is_contiguous()) {
      require(!in.uses(footprint, nullptr).others.written,
              "an open request of C or MPI writes the input: wait for that one first");
    }
    if (in.is_contiguous() && !lasting) {
      request.input_may_go = !blocking;
      return in.address();
    }
    buffers.input = std::make_unique_for_overwrite<std::byte[]>(footprint.bytes);
    in.pack(footprint, buffers.input.get());
    return buffers.input.get();
  }

  // Where the request writes its output.
  std::byte* output(Element element, Footprint footprint) {
    request.output_may_move = !blocking;
    if (blocking) {
      const Array out(views.outs[0], element, "the output");
      out.require_fit(footprint);
      if (out.is_contiguous()) return out.address();
      require(!out.uses(footprint, &comm).others,
              "an open request of another communicator uses the output: wait for that one first");
    }
    return buffers.output.make_room(element, std::move(footprint));
  }

  uint64_t count_of(lc_type type) const {
    if (counted) return arguments.count;
    // Only an empty input fits an empty output, however much it looks like one of assumed size.
    const View& out = views.outs[0];
    const bool sizes_agree = blocking && arguments.function != Function::kReduce;
    if (views.in.may_be_unsized && sizes_agree && out.count == 0 && !out.may_be_unsized) return 0;
    const uint64_t blocks =
        arguments.function == Function::kReduceScatter ? group.members.size() : 1;
    const uint64_t unit_bytes = sum::element_bytes(type) * blocks;
    require(unit_bytes > 0, "the type is unknown");
    if (in.known_bytes() % unit_bytes == 0) return in.known_bytes() / unit_bytes;
    const uint64_t size = arguments.element.bytes;
    throw Error(LC_ERR_ARGUMENT,
                fmt::format("the input must have a multiple of {} elements, but has {}",
                            std::lcm(unit_bytes, size) / size, views.in.count));
  }

  // Some elements travel as two of C's.
  uint64_t parts_in(uint64_t count, lc_type type) const {
    require(count < kMostElements, "a count is too large");
    return counted ? count : count * (arguments.element.bytes / sum::element_bytes(type));
  }

  std::vector<uint64_t> counts_in(const View& list, lc_type type) const {
    auto counts = items_of<uint64_t>(list);
    require(counts.size() == group.members.size(), "there must be one count for each rank");
    for (uint64_t& count : counts) count = parts_in(count, type);
    return counts;
  }

  // All but the buffers.
  VectorArguments set_vector_call() {
    VectorArguments vector{.kind = kKinds.at(static_cast<size_t>(arguments.function)),
                           .type = type_of(arguments),
                           .op = arguments.op,
                           .root = arguments.root};
    if (vector.kind == Kind::kAllgatherv) {
      set_allgatherv_call(request, group, vector, counts_in(views.list, vector.type).data());
    } else {
      vector.count = count_of(vector.type);
      set_call(request, group, vector);
    }
    return vector;
  }

  void prepare_vector() {
    VectorArguments vector = set_vector_call();
    const size_t size = sum::element_bytes(request.call.reduction().type);
    const uint64_t given = request.given.count * size;
    const uint64_t wanted =
        request.call.output_of(group.info.rank, group.members.size()).count * size;
    const bool is_root = std::cmp_equal(arguments.root, group.info.rank);
    const bool broadcasts = vector.kind == Kind::kBroadcast;

    if (is_root || !broadcasts) vector.in = input(start_of_array(given), broadcasts && !blocking);
    if (arguments.function == Function::kAllreduceShared) {
      std::byte* result = output({kPointer, sizeof(void*)}, start_of_array(sizeof(void*)));
      return prepare_shared(request, group, vector, reinterpret_cast<const void**>(result));
    }
    if (broadcasts && is_root) {
      // Its wait may name another array than its start did.
      const auto* data = static_cast<const std::byte*>(vector.in);
      if (!blocking) buffers.output.hold(arguments.element, start_of_array(given), data);
    } else if (vector.kind == Kind::kReduce && !is_root) {
      buffers.output.ignore();
    } else {
      vector.out = output(arguments.element, start_of_array(wanted));
    }
    set_buffers(request, group, vector);
  }

  void prepare_terms() {
    const Element element = arguments.element;
    require(element.category == kReal, "the terms must be real(8) or real(4)");
    const int64_t sums = blocking ? views.outs[0].count : arguments.count;
    require(sums > 0 && sums < kMostElements, "the number of sums must be known, and at least 1");
    const uint64_t terms = in.known_bytes() / element.bytes;
    require(terms % sums == 0, "the number of terms must be a multiple of that of the sums");
    require(has_last_axes_of(views.in, sums),
            "the terms' last axis must count the sums: in(n, k) gives out(k). For in(k, n), pass "
            "transpose(in)");
    prepare_sum_terms(request, comm,
                      {input(start_of_array(in.known_bytes())), terms / sums,
                       output(element, start_of_array(sums * element.bytes)),
                       static_cast<uint64_t>(sums), *type_to_reduce(element, LC_SUM)});
  }

  void prepare_part() {
    const uint64_t bytes = counted ? arguments.count : in.known_bytes();
    require(bytes < kMostElements, "the part is too large, or its size is no integer");
    checkpoints::prepare_save(request, comm, input(start_of_array(bytes)), bytes);
  }

  void prepare_exchange() {
    using enum Function;
    using protocol::Purpose;
    const Function function = arguments.function;
    const Purpose purpose = function >= kScatter  ? Purpose::kScatter
                            : function >= kGather ? Purpose::kGather
                                                  : Purpose::kAlltoall;
    BlockCall call{.purpose = purpose, .type = type_of(arguments), .root = arguments.root};
    // An array that is too long or too short for that count is refused below.
    if (purpose == Purpose::kScatter) {
      const Element element = arguments.element;
      const uint64_t count =
          blocking ? Array(views.outs[0], element, "the output").known_bytes() / element.bytes
                   : arguments.count;
      call.sent.each = parts_in(count, call.type);
    } else if (function != kAlltoallv) {
      const uint64_t blocks = function == kAlltoall ? group.members.size() : 1;
      call.sent.each = parts_in(in.known_bytes() / arguments.element.bytes / blocks, call.type);
    }
    call.received = call.sent;
    const bool is_root = std::cmp_equal(arguments.root, group.info.rank);
    std::vector<uint64_t> sent;
    std::vector<uint64_t> received;
    if (function == kAlltoallv || (function == kScatterv && is_root))
      call.sent = Counts::of((sent = counts_in(views.list, call.type)).data());
    if (function == kAlltoallv || (function == kGatherv && is_root))
      call.received = Counts::of((received = counts_in(views.receives, call.type)).data());

    const std::optional<uint64_t> given = input_bytes(group, call);
    const std::optional<uint64_t> wanted = output_bytes(group, call);
    if (!wanted) buffers.output.ignore();
    prepare_block_call(request, group, call, given ? input(start_of_array(*given)) : nullptr,
                       wanted ? output(arguments.element, start_of_array(*wanted)) : nullptr);
  }

  void prepare_blocks() {
    const HaloSide sent(views.list, arguments.element.bytes);
    const HaloSide received(views.receives, arguments.element.bytes);
    const auto sends = sent.at<lc_tagged_send>(input(sent.footprint));
    const auto receives =
        received.at<lc_tagged_receive>(output(arguments.element, received.footprint));
    if (arguments.function == Function::kHalo)
      return prepare_halo(request, group, sends.data(), sends.size(), receives.data(),
                          receives.size());
    const std::span lengths = buffers.output.expect_lengths(receives.size(), arguments.element);
    if (blocking) buffers.output.check_counts(views.outs[1]);
    std::vector<lc_bounded_receive> bounded;
    bounded.reserve(receives.size());
    for (const auto& [rank, tag, data, bytes] : receives)
      bounded.push_back({rank, tag, data, bytes, &lengths[bounded.size()]});
    prepare_halo(request, group, sends.data(), sends.size(), bounded.data(), bounded.size());
  }
};

}  // namespace

void prepare_collective(Request& request, Communicator& comm, const Arguments& arguments,
                        const Views& views, OwnBuffers& buffers) {
  if (arguments.function == Function::kBarrier)
    return prepare(request, comm.group(), {Kind::kBarrier});
  if (arguments.function == Function::kRestore) return checkpoints::prepare_restore(request, comm);
  Preparation preparation{request, comm, arguments, views, buffers};
  if (arguments.function == Function::kSumTerms) return preparation.prepare_terms();
  if (arguments.function == Function::kSave) return preparation.prepare_part();
  if (arguments.function == Function::kHalo || arguments.function == Function::kHaloBounded)
    return preparation.prepare_blocks();
  arguments.function >= Function::kAlltoall ? preparation.prepare_exchange()
                                            : preparation.prepare_vector();
}

}  // namespace lc::runtime::fortran
