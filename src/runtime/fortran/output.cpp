#include "runtime/fortran/output.hpp"

#include <fmt/format.h>

#include "runtime/api_support.hpp"

namespace lc::runtime::fortran {

namespace {

// A shorter output is copied sooner than it is moved.
constexpr uint64_t kLeastBytesToMove = 1024;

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

void Output::hand_over(const View& out) {
  if (state_ == State::kNone || state_ == State::kIgnored) return;
  if (state_ == State::kHeld && footprint_.bytes > 0) {
    require(out.given, "the request holds its output until you name it: lc_wait(request, x)");
    const Array array = array_of(out);
    require(!array.uses(footprint_, nullptr).others,
            "another open request still uses the output: wait for that one first, or for both "
            "with lc_wait_all");
    array.unpack(footprint_, data_);
  }
  state_ = State::kHandedOver;
}

}  // namespace lc::runtime::fortran
