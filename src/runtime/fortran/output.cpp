#include "runtime/fortran/output.hpp"

#include <fmt/format.h>

#include "runtime/api_support.hpp"

namespace lc::runtime::fortran {

namespace {

// A shorter output is copied sooner than it is moved.
constexpr uint64_t kLeastBytesToMove = 1024;

constexpr Element kCount{Element::Category::kInteger, sizeof(uint64_t)};

Footprint whole(std::span<const uint64_t> counts) {
  return {counts.size_bytes(), false, {{0, counts.size_bytes()}}};
}

}  // namespace

std::byte* Output::make_room(Element element, Footprint footprint) {
  room_ = std::make_unique_for_overwrite<std::byte[]>(footprint.bytes);
  hold(element, std::move(footprint), room_.get());
  return room_.get();
}

void Output::hold(Element element, Footprint footprint, const std::byte* data) {
  state_ = State::kHeld;
  element_ = element;
  footprint_ = std::move(footprint);
  data_ = data;
}

std::span<uint64_t> Output::expect_lengths(size_t blocks, Element element) {
  element_ = element;
  lengths_.resize(blocks);
  return lengths_;
}

void Output::check_counts(const View& counts) const {
  if (lengths_.empty()) return require(counts.count == 0, "the request has no counts to give");
  require(counts.given, "a bounded halo also gives its counts: lc_wait(request, x, counts)");
  Array(counts, kCount, "the counts").require_fit(whole(lengths_));
}

void Output::check(const View& out, Element element) const {
  if (state_ == State::kIgnored) return;
  require(state_ != State::kNone,
          "a barrier has no output, nor has a save or a restore: leave that argument out");
  require(state_ != State::kHandedOver,
          "the request has given its output already: end it with lc_wait(request)");
  if (element != element_) {
    throw Error(LC_ERR_ARGUMENT, fmt::format("the output must be {}, but is {}", describe(element_),
                                             describe(element)));
  }
  array_of(out).require_fit(footprint_);
}

void Output::move_into(const View& out, Request& request) {
  if (!room_ || footprint_.bytes < kLeastBytesToMove || !array_of(out).is_contiguous()) return;
  if (!request.pending() || request.comm->process()->inherited()) return;
  if (request.comm->move_output(request, data_, {out.address, footprint_.bytes}))
    state_ = State::kMoved;
}

void Output::hand_over(const View& out, const View& counts) {
  if (!lengths_.empty()) check_counts(counts);
  if (state_ == State::kHeld && footprint_.bytes > 0) {
    for (size_t i = 0; i < lengths_.size(); ++i)
      footprint_.parts[i].bytes = lengths_[i] - lengths_[i] % element_.bytes;
    require(out.given, "the request holds its output until you name it: lc_wait(request, x)");
    const Array array = array_of(out);
    require(!array.uses(footprint_, nullptr).others,
            "another open request still uses the output: wait for that one first, or for both "
            "with lc_wait_all");
    array.unpack(footprint_, data_);
  }
  if (!lengths_.empty()) {
    for (uint64_t& length : lengths_) length /= element_.bytes;
    Array(counts, kCount, "the counts")
        .unpack(whole(lengths_), std::as_bytes(std::span(lengths_)).data());
    lengths_.clear();
  }
  if (state_ != State::kNone && state_ != State::kIgnored) state_ = State::kHandedOver;
}

}  // namespace lc::runtime::fortran
