#include "protocol/plan/selector.hpp"

#include <utility>

#include "protocol/plan/starting_shape.hpp"

namespace lc::protocol {

namespace {

// Keeps the arithmetic on times from the wire in range.
constexpr Duration kLongestSample = std::chrono::hours(24);

constexpr Shape kLeast{-4, 0};
constexpr Shape kMost{7, 3};

}  // namespace

void Selector::observe(const Operation& operation, const Shapes& shapes, Duration exposed,
                       std::optional<Duration> round_trip) {
  if (round_trip) start_from(starting_piece_bytes(*round_trip));
  const Call& call = operation.call;
  if (call.kind != Kind::kAllreduce || !operation.is_bulk()) return;
  if (operation.first == 0) call_shape_ = shapes[size_class(bytes_of(call))];
  if (operation.elements().end() == call.count)
    observe_call(call, call_shape_, std::min(exposed, kLongestSample));
}

void Selector::start_from(uint32_t piece_bytes) {
  if (std::exchange(starting_piece_bytes_, piece_bytes) == piece_bytes) return;
  for (size_t size = 0; size < kSizeClasses; ++size) {
    const auto known = classes_.find(size);
    // The first round trips are measured on cold paths, so a young search still follows them.
    if (known != classes_.end() && known->second.search.calls() >= PlanSearch::kCallsBeforeTrials)
      continue;
    shapes_[size] = starting_shape(size, piece_bytes, layout_.node_count(), tuning_);
    if (known != classes_.end()) known->second.search.set_favourite(shapes_[size]);
  }
}

void Selector::observe_call(const Call& call, Shape shape, Duration exposed) {
  const size_t size = size_class(bytes_of(call));
  if (!classes_.contains(size)) classes_.emplace(size, new_class(call, shapes_[size]));
  SizeClass& known = classes_.at(size);
  // Times can be compared only between calls of nearly one size.
  const auto [smaller, larger] = std::minmax({bytes_of(known.typical), bytes_of(call)});
  if (larger - smaller > larger / 16) {
    shapes_[size] = known.search.favourite();
    if (++known.unlike_in_a_row < kWindow) return;
    known = new_class(call, known.search.favourite());
  }
  known.unlike_in_a_row = 0;
  shapes_[size] = known.search.observe(shape, exposed);
}

Selector::SizeClass Selector::new_class(const Call& call, Shape start) const {
  return {call, PlanSearch(start, [this, call](Shape shape) { return rivals(call, shape); })};
}

std::vector<Shape> Selector::rivals(const Call& call, Shape favourite) const {
  std::vector<Shape> rivals;
  const Plan current = plan_of(call, favourite);
  // Rounding can give neighbouring shapes the same plan, so each step goes on until it differs.
  const auto step = [&](int8_t Shape::*field, int direction) {
    for (Shape shape = favourite;
         (shape.*field += direction) >= kLeast.*field && shape.*field <= kMost.*field;) {
      if (plan_of(call, shape) != current) return rivals.push_back(shape);
    }
  };
  for (const int direction : {1, -1}) {
    if (!tuning_.piece_forced) step(&Shape::piece_doublings, direction);
    if (!tuning_.row_forced) step(&Shape::row_halvings, direction);
  }
  return rivals;
}

Plan Selector::plan_of(const Call& call, Shape shape) const {
  Shapes all;
  all.fill(shape);
  return plan_operation(call, 0, layout_, tuning_, Algorithm::kLatecomer, all).plan;
}

Duration Selector::usual_time(const Operation& operation) const {
  const uint64_t bytes = bytes_of(operation.call);
  const auto known = classes_.find(size_class(bytes));
  if (known == classes_.end()) return Duration::zero();
  return known->second.search.usual_time() /
         ceil_div(bytes_of(known->second.typical), kOperationBytes);
}

std::vector<Selector::Trial> Selector::trials(uint64_t call_bytes) const {
  std::vector<Trial> trials;
  const auto known = classes_.find(size_class(call_bytes));
  if (known == classes_.end()) return trials;
  const auto& [call, search, unlike] = known->second;
  for (const auto& [shape, times] : search.times()) {
    const Plan plan = plan_of(call, shape);
    trials.push_back({plan, Duration(times.median()), times.size(), shape == search.favourite(),
                      plan.piece_elements * sum::element_bytes(call.reduction().type)});
  }
  // A favourite takes some steps to come into use, and until then the job runs on another plan.
  if (!trials.empty() && std::ranges::none_of(trials, &Trial::favourite))
    std::ranges::max_element(trials, {}, &Trial::samples)->favourite = true;
  return trials;
}

bool Selector::settled(uint64_t call_bytes) const {
  const auto known = classes_.find(size_class(call_bytes));
  return known != classes_.end() && known->second.search.settled();
}

}  // namespace lc::protocol
