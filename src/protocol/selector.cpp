#include "protocol/selector.hpp"

namespace lc::protocol {

namespace {

// No floating point is rounded here: nodes in different rounding modes must choose alike.
constexpr size_t kSamplesKept = 9;
constexpr size_t kSamplesToJudge = 3;
// A rival wins if its median is below this share of the favourite's lower quartile. The quartile
// makes the margin grow with the noise, which is what keeps two equals from trading places.
constexpr int kWinningPercent = 99;
// A rival is plainly worse if its best is above this multiple of the favourite's upper quartile.
constexpr int kPlainlyWorsePercent = 110;
// A favourite whose time has changed by this factor is in a different regime.
constexpr int kNewRegimePercent = 140;
// A regime can also change without that. Searching this rarely costs well under a percent.
constexpr uint32_t kLongestRest = 4096;

constexpr Shape kLeast{-3, 0};
constexpr Shape kMost{7, 3};

}  // namespace

void Selector::Samples::add(Duration sample) {
  if (latest_.size() == kSamplesKept) latest_.pop_front();
  latest_.push_back(sample);
}

Duration Selector::Samples::quantile(double share) const {
  std::vector<Duration> sorted(latest_.begin(), latest_.end());
  std::ranges::sort(sorted);
  return sorted[static_cast<size_t>(share * (sorted.size() - 1))];
}

void Selector::observe(const Operation& operation, Shape shape, Duration exposed) {
  if (operation.call.kind != Kind::kAllreduce || !operation.is_bulk()) return;
  const size_t size = size_class(operation.bytes());
  Search& search = searches_.try_emplace(size, Search{operation}).first->second;
  if (!is_typical(search, operation)) return;
  search.samples[shape].add(exposed);
  if (shape == search.favourite) search.usual = search.samples[shape].quantile(0.5);
  notice_change(search);
  crown_winner(search);
  shapes_[size] = next_to_try(search);
}

// Times can be compared only between operations of nearly one size.
bool Selector::is_typical(Search& search, const Operation& operation) {
  const auto [smaller, larger] = std::minmax({search.typical.bytes(), operation.bytes()});
  if (larger - smaller > larger / 16) {
    if (++search.unlike_in_a_row < kWindow) return false;
    search = {.typical = operation, .favourite = search.favourite};
  }
  search.unlike_in_a_row = 0;
  return true;
}

void Selector::notice_change(Search& search) {
  if (!search.rested_at) return;
  const Duration now = search.samples[search.favourite].quantile(0.5);
  const auto [less, more] = std::minmax(now, *search.rested_at);
  if (more > less * kNewRegimePercent / 100 || ++search.rested_for == kLongestRest) {
    search = {.typical = search.typical, .favourite = search.favourite};
  }
}

void Selector::crown_winner(Search& search) {
  const Samples& favourite = search.samples[search.favourite];
  if (search.rested_at || favourite.size() < kSamplesToJudge) return;
  Duration to_beat = favourite.quantile(0.25) * kWinningPercent / 100;
  for (const auto& [shape, samples] : search.samples) {
    if (samples.size() < kSamplesToJudge || samples.quantile(0.5) >= to_beat) continue;
    to_beat = samples.quantile(0.5);
    search.favourite = shape;
  }
}

bool Selector::needs_samples(const Search& search, Shape rival) {
  const auto tried = search.samples.find(rival);
  if (tried == search.samples.end() || tried->second.size() == 0) return true;
  const Samples& favourite = search.samples.at(search.favourite);
  const bool plainly_worse =
      favourite.size() > 0 &&
      tried->second.quantile(0) > favourite.quantile(0.75) * kPlainlyWorsePercent / 100;
  return tried->second.size() < kSamplesToJudge && !plainly_worse;
}

Shape Selector::next_to_try(Search& search) const {
  if (search.rested_at) return search.favourite;
  std::vector<Shape> wanted = rivals(search);
  std::erase_if(wanted, [&](Shape rival) { return !needs_samples(search, rival); });
  const Samples& favourite = search.samples.at(search.favourite);
  if (wanted.empty() && favourite.size() == kSamplesKept)
    search.rested_at = favourite.quantile(0.5);
  wanted.push_back(search.favourite);
  return wanted[search.turn++ % wanted.size()];
}

std::vector<Shape> Selector::rivals(const Search& search) const {
  std::vector<Shape> rivals;
  const Plan current = plan_of(search, search.favourite);
  // Rounding can give neighbouring shapes the same plan, so each step goes on until it differs.
  const auto step = [&](int8_t Shape::*field, int direction) {
    for (Shape shape = search.favourite;
         (shape.*field += direction) >= kLeast.*field && shape.*field <= kMost.*field;) {
      if (plan_of(search, shape) != current) return rivals.push_back(shape);
    }
  };
  for (const int direction : {-1, 1}) {
    if (!tuning_.piece_forced) step(&Shape::piece_doublings, direction);
    if (!tuning_.row_forced) step(&Shape::row_halvings, direction);
  }
  return rivals;
}

Plan Selector::plan_of(const Search& search, Shape shape) const {
  Shapes all;
  all.fill(shape);
  return plan_operation(search.typical.call, search.typical.first, layout_, tuning_,
                        Algorithm::kLatecomer, all)
      .plan;
}

Duration Selector::usual_time(uint64_t bytes) const {
  const auto search = searches_.find(size_class(bytes));
  return search == searches_.end() ? Duration::zero() : search->second.usual;
}

std::vector<Selector::Trial> Selector::trials(uint64_t bytes) const {
  std::vector<Trial> trials;
  const auto search = searches_.find(size_class(bytes));
  if (search == searches_.end()) return trials;
  for (const auto& [shape, samples] : search->second.samples) {
    if (samples.size() == 0) continue;
    const Plan plan = plan_of(search->second, shape);
    trials.push_back({plan, samples.quantile(0.5), samples.size(),
                      shape == search->second.favourite,
                      plan.piece_elements * search->second.typical.element_bytes()});
  }
  return trials;
}

bool Selector::settled(uint64_t bytes) const {
  const auto search = searches_.find(size_class(bytes));
  return search != searches_.end() && search->second.rested_at;
}

}  // namespace lc::protocol
