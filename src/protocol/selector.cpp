#include "protocol/selector.hpp"

#include <numeric>

#include "protocol/ledger.hpp"
#include "protocol/patience.hpp"

namespace lc::protocol {

namespace {

// No floating point is rounded here: nodes in different rounding modes must choose alike.
constexpr size_t kValuesKept = 9;
// A rival that is still level after this many is not worth more.
constexpr size_t kMostSamples = 7;
// A smaller gain is not worth a change...
constexpr int64_t kLeastGainPermille = 10;
// ...and one smaller than this is not worth a search.
constexpr int64_t kIndifferencePermille = 20;
// Until a few samples have shown the real noise.
constexpr int64_t kFirstNoisePermille = 100;
constexpr size_t kLeastNoiseSamples = 3;
// With more noise than this, one slow sample may be an outlier, however slow it is.
constexpr int64_t kQuietPermille = 40;
// Keeps the arithmetic on times from the wire in range.
constexpr Duration kLongestSample = std::chrono::hours(24);
constexpr int64_t kWidestGapPermille = 100'000;
// A favourite whose time has changed by this factor is in a different regime.
constexpr int kNewRegimePercent = 140;
// A regime can also change without that. Searching this rarely costs well under a percent.
constexpr uint32_t kLongestRest = 4096;

// Networks with dear messages are also noisy, and every step of a search takes long there.
constexpr Shape kForDearMessages{2, 0};
constexpr Shape kLeast{-3, 0};
constexpr Shape kMost{7, 3};

// By how much `time` is the longer.
int64_t gap_permille(int64_t time, int64_t other) {
  return std::min(kWidestGapPermille, (time - other) * 1000 / std::max<int64_t>(1, other));
}

// Whether `gap` is more than the standard error of a difference between means of so many samples.
bool exceeds_error(int64_t gap, int64_t noise, int64_t samples, int64_t other_samples) {
  return gap > 0 && gap * gap * samples * other_samples > noise * noise * (samples + other_samples);
}

}  // namespace

void Selector::Recent::add(int64_t value) {
  if (values_.size() == kValuesKept) values_.erase(values_.begin());
  values_.push_back(value);
}

std::vector<int64_t> Selector::Recent::sorted() const {
  std::vector<int64_t> values = values_;
  std::ranges::sort(values);
  return values;
}

int64_t Selector::Recent::median() const { return sorted()[(size() - 1) / 2]; }

int64_t Selector::Recent::mean_of_lower_half() const {
  const std::vector<int64_t> values = sorted();
  const int64_t half = (std::ssize(values) + 1) / 2;
  return std::reduce(values.begin(), values.begin() + half) / half;
}

int64_t Selector::Search::noise() const {
  return noise_permille.size() < kLeastNoiseSamples ? kFirstNoisePermille : noise_permille.median();
}

void Selector::observe(const Operation& operation, Shape shape, Duration exposed,
                       Duration round_trip) {
  if (operation.call.kind != Kind::kAllreduce || !operation.is_bulk()) return;
  const size_t size = size_class(operation.bytes());
  const bool dear = round_trip >= kLongRoundTrip && !tuning_.piece_forced;
  const Search fresh{.typical = operation, .favourite = dear ? kForDearMessages : Shape{}};
  Search& search = searches_.try_emplace(size, fresh).first->second;
  if (!is_typical(search, operation)) return;
  add_sample(search, shape, std::min(exposed, kLongestSample));
  if (search.rested_at_ns) {
    notice_change(search);
  } else {
    for (const Shape rival : shape == search.favourite ? rivals(search) : std::vector{shape}) {
      if (standing(search, rival) == Standing::kBetter) search.favourite = rival;
    }
  }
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

void Selector::add_sample(Search& search, Shape shape, Duration exposed) {
  Recent& times = search.entrants[shape].times_ns;
  if (times.size() > 0) {
    const auto [less, more] = std::minmax({times.last(), int64_t{exposed.count()}});
    search.noise_permille.add(gap_permille(more, less));
  }
  times.add(exposed.count());
  if (shape == search.favourite) search.usual = Duration(times.median());
  const auto awaited = std::ranges::find(search.awaited, shape);
  if (awaited != search.awaited.end()) search.awaited.erase(awaited);
}

void Selector::notice_change(Search& search) {
  const int64_t now_ns = search.entrants[search.favourite].times_ns.median();
  const auto [less, more] = std::minmax(now_ns, *search.rested_at_ns);
  if (more > less * kNewRegimePercent / 100 || ++search.rested_for == kLongestRest) {
    search = {.typical = search.typical, .favourite = search.favourite, .usual = search.usual};
  }
}

// Half a standard error makes a difference probable, and two make it sure.
Selector::Standing Selector::standing(Search& search, Shape rival) {
  const Recent& theirs = search.entrants[rival].times_ns;
  const Recent& ours = search.entrants[search.favourite].times_ns;
  if (theirs.size() == 0 || ours.size() == 0) return Standing::kOpen;
  const int64_t gap = gap_permille(theirs.mean_of_lower_half(), ours.mean_of_lower_half());
  const int64_t noise = search.noise();
  const auto stands_out = [&](int64_t difference, int64_t error) {
    return std::min(theirs.size(), ours.size()) >= kMostSamples ||
           exceeds_error(difference, error, theirs.size(), ours.size());
  };
  if (-gap > kLeastGainPermille && stands_out(-gap, noise / 2)) return Standing::kBetter;
  if (theirs.size() == 1 && noise > kQuietPermille) return Standing::kOpen;
  return stands_out(gap + kIndifferencePermille, 2 * noise) ? Standing::kOut : Standing::kOpen;
}

Shape Selector::next_to_try(Search& search) const {
  if (search.rested_at_ns) return search.favourite;
  std::vector<Shape> wanted = rivals(search);
  std::erase_if(wanted, [&](Shape rival) { return standing(search, rival) == Standing::kOut; });
  const Recent& ours = search.entrants[search.favourite].times_ns;
  if (wanted.empty() && ours.size() == kValuesKept) search.rested_at_ns = ours.median();

  // A rival may be very slow, and in a quiet network its first sample will say so.
  std::erase_if(wanted, [&](Shape rival) {
    const size_t timed = search.entrants[rival].times_ns.size();
    const size_t most = timed == 0 && search.noise() <= kQuietPermille ? 1 : kMostSamples;
    return timed + std::ranges::count(search.awaited, rival) >= most;
  });
  wanted.push_back(search.favourite);
  const Shape next =
      std::ranges::min(wanted, {}, [&](Shape shape) { return search.entrants[shape].chosen_at; });
  search.entrants[next].chosen_at = ++search.turn;
  // A choice that has not been timed within a window never will be.
  if (search.awaited.size() == kWindow) search.awaited.erase(search.awaited.begin());
  search.awaited.push_back(next);
  return next;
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
  for (const auto& [shape, entrant] : search->second.entrants) {
    const Recent& times = entrant.times_ns;
    if (times.size() == 0) continue;
    const Plan plan = plan_of(search->second, shape);
    trials.push_back({plan, Duration(times.median()), times.size(),
                      shape == search->second.favourite,
                      plan.piece_elements * search->second.typical.element_bytes()});
  }
  // A favourite takes some steps to come into use, and until then the job runs on another plan.
  if (!trials.empty() && std::ranges::none_of(trials, &Trial::favourite))
    std::ranges::max_element(trials, {}, &Trial::samples)->favourite = true;
  return trials;
}

bool Selector::settled(uint64_t bytes) const {
  const auto search = searches_.find(size_class(bytes));
  return search != searches_.end() && search->second.rested_at_ns;
}

}  // namespace lc::protocol
