#include "runtime/fortran/array.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "runtime/arguments.hpp"

namespace lc::runtime::fortran {

namespace {

constexpr const char* kPassASection = "If it is of assumed size, pass a section such as x(:n)";

// The commonest run is one double, which takes no call this way.
void copy_run(std::byte* to, const std::byte* from, uint64_t bytes) {
  if (bytes == sizeof(double)) {
    std::memmove(to, from, sizeof(double));
  } else if (to != from) {
    std::memmove(to, from, bytes);
  }
}

}  // namespace

Array::Array(const View& view, Element element, const char* role)
    : view_(view),
      element_(element),
      role_(role),
      element_bytes_(element.bytes == 0 && view.rank > 0 ? view.element_bytes : element.bytes),
      run_bytes_(element_bytes_),
      gapped_axes_(view.axes.data(), bytes() > 0 ? view.rank : 0) {
  require(view.count >= 0,
          "this GFortran passes a pointer to a component of an allocated array as it may a section "
          "of x = matmul(a, b). Pass the component itself, or allocate x first");
  for (; !gapped_axes_.empty(); gapped_axes_ = gapped_axes_.subspan(1)) {
    const Axis& axis = gapped_axes_.front();
    if (axis.extent > 1 && axis.stride_bytes != run_bytes_) break;
    run_bytes_ *= axis.extent;
  }
}

uint64_t Array::known_bytes() const {
  if (!view_.may_be_unsized) return bytes();
  throw Error(LC_ERR_ARGUMENT,
              fmt::format("the size of {} is not known. {}, and if it is empty, pass x(1:0) of a "
                          "plain array",
                          role_, kPassASection));
}

void Array::require_fit(const Footprint& footprint) const {
  require(!may_stand_for_its_part(footprint),
          "GFortran passes transpose(a%part) as it does a whole matrix. Assign a transposed part "
          "to a variable first. Of a whole matrix, pass just the section that is meant");
  // With a count, an array of unknown size is trusted, as is the element that an array starts with.
  const bool trusted = element_.bytes == 0 && (view_.may_be_unsized || view_.rank == 0);
  require(trusted || view_.rank == 0 || view_.elements != View::Elements::kMayBeExtended ||
              footprint.bytes == 0 || footprint.bytes == bytes(),
          "GFortran passes a polymorphic array as it does a component of a derived type, so the "
          "count must cover it all. Pass just the section that is meant, and a pointer from within "
          "`select type`");
  if (!trusted &&
      (footprint.may_be_longer ? bytes() < footprint.bytes : bytes() != footprint.bytes)) {
    const uint64_t unit = std::max(element_.bytes, 1);
    throw Error(LC_ERR_ARGUMENT,
                fmt::format("{} must have {}{} {}, but has {}{}", role_,
                            footprint.may_be_longer ? "at least " : "", footprint.bytes / unit,
                            element_.bytes > 0 ? "elements" : "bytes", bytes() / unit,
                            view_.may_be_unsized ? fmt::format(". {}", kPassASection) : ""));
  }
  require_buffer(view_.address, footprint.bytes, role_);
}

// For transpose(a%charge) and transpose(a%im), GFortran passes transpose(a). A declared type shows
// that. Without one, only a count that covers the whole does, or strides in their usual order.
bool Array::may_stand_for_its_part(const Footprint& footprint) const {
  if (view_.rank == 0 || footprint.bytes == 0) return false;
  if (element_.bytes > 0) return view_.element_bytes != element_.bytes;
  if (view_.rank != 2 || view_.elements == View::Elements::kPlain || footprint.bytes >= bytes())
    return false;
  const Axis down = view_.axes[0];
  const Axis across = view_.axes[1];
  return down.extent == 1 || across.extent == 1 ||
         std::abs(down.stride_bytes) > std::abs(across.stride_bytes);
}

// Calls `visit(address, offset, bytes)` for each stretch of `range` that has no gap.
template <typename Visit>
void Array::for_each_run(ByteRange range, Visit visit) const {
  if (range.bytes == 0) return;
  if (is_contiguous()) return visit(address() + range.first, range.first, range.bytes);
  const Axis row = gapped_axes_.front();
  const uint64_t end = range.first + range.bytes;
  for (uint64_t offset = range.first; offset < end;) {
    const int64_t run = offset / run_bytes_;
    int64_t place = 0;
    for (int64_t rest = run; const Axis& axis : gapped_axes_) {
      place += rest % axis.extent * axis.stride_bytes;
      rest /= axis.extent;
    }
    uint64_t skipped = offset % run_bytes_;
    for (int64_t i = run % row.extent; i < row.extent && offset < end; ++i) {
      const uint64_t bytes = std::min(run_bytes_ - skipped, end - offset);
      visit(address() + place + skipped, offset, bytes);
      offset += bytes;
      place += row.stride_bytes;
      skipped = 0;
    }
  }
}

void Array::pack(const Footprint& footprint, std::byte* packed) const {
  for (const ByteRange part : footprint.parts) {
    for_each_run(part, [&](const std::byte* run, uint64_t offset, uint64_t bytes) {
      copy_run(packed + offset, run, bytes);
    });
  }
}

void Array::unpack(const Footprint& footprint, const std::byte* packed) const {
  for (const ByteRange part : footprint.parts) {
    for_each_run(part, [&](std::byte* run, uint64_t offset, uint64_t bytes) {
      copy_run(run, packed + offset, bytes);
    });
  }
}

ByteView Array::with_gaps() const {
  const std::byte* first = address();
  const std::byte* end = address() + run_bytes_;
  for (const Axis& axis : gapped_axes_)
    (axis.stride_bytes < 0 ? first : end) += (axis.extent - 1) * axis.stride_bytes;
  return {first, end};
}

buffer_table::Uses Array::uses(const Footprint& footprint, const Communicator* comm) const {
  buffer_table::Uses uses;
  if (!is_contiguous() && !buffer_table::is_in_use(with_gaps())) return uses;
  for (const ByteRange part : footprint.parts) {
    for_each_run(part, [&](const std::byte* run, uint64_t, uint64_t bytes) {
      uses = buffer_table::uses_of({run, bytes}, comm, uses);
    });
  }
  return uses;
}

std::string describe(Element element) {
  using enum Element::Category;
  if (element.category == kPointer) return "type(c_ptr)";
  if (element.category == kComplex) return fmt::format("complex({})", element.bytes / 2);
  const char* other = element.category == kInteger ? "integer" : "logical";
  return fmt::format("{}({})", element.category == kReal ? "real" : other, element.bytes);
}

}  // namespace lc::runtime::fortran
