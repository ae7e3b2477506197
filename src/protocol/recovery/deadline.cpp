#include "protocol/recovery/deadline.hpp"

namespace lc::protocol::recovery {

namespace {

using std::chrono::milliseconds;

// The board counts backwards from here, so that its zero is later than any time.
constexpr Time kFarAhead = kNever / 2;

Time read(const std::atomic<Duration>& shared) { return kFarAhead - shared.load(); }

void lower(std::atomic<Duration>& shared, Time time) {
  Duration seen = shared.load();
  while (seen < kFarAhead - time && !shared.compare_exchange_weak(seen, kFarAhead - time)) {
  }
}

void lower(RecoveryBoard::Onset& onset, TroubleAge age, Time sent_at) {
  lower(onset.real, sent_at - milliseconds(age.real_ms));
  lower(onset.apparent, sent_at - milliseconds(age.apparent_ms));
}

// Rounded down, or an age would grow each time it was passed on.
uint32_t to_ms(Duration age) { return std::clamp<int64_t>(age / milliseconds(1), 0, UINT32_MAX); }

}  // namespace

void Deadline::note_trouble(Time since) {
  const Time real = clock_.real_time_of(since);
  const Time as_for_a_stall = clock_.real_now() - timing_.stalled_link;
  lower(onset_.real, real);
  lower(onset_.apparent, std::min(clock_.to_real(since), std::max(real, as_for_a_stall)));
}

void Deadline::note_trouble(TroubleAge age, Duration lag) {
  lower(onset_, age, clock_.real_now() - lag);
}

void Deadline::note_likely_trouble(TroubleAge age, Duration lag) {
  lower(likely_onset_, age, clock_.real_now() - lag);
}

TroubleAge Deadline::age() const {
  return {to_ms(clock_.real_now() - read(onset_.real)),
          to_ms(clock_.real_now() - read(onset_.apparent))};
}

Time Deadline::began_at() const {
  const Time real = std::min(read(onset_.real), read(likely_onset_.real));
  const Time apparent = std::min(read(onset_.apparent), read(likely_onset_.apparent));
  const Duration age = std::min(clock_.ran_since(real), clock_.real_now() - apparent);
  return std::max(joined_at_, clock_.now() - age);
}

}  // namespace lc::protocol::recovery
