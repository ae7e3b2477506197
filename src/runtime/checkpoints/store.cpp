#include "runtime/checkpoints/store.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/check.hpp"
#include "bootstrap/lineup.hpp"
#include "bootstrap/rejoin_request.hpp"

namespace lc::runtime::checkpoints {

namespace {

// A rank's record in a try's first round.
struct Told {
  bool has_had_a_share = false;
  bool has_a_predecessor = false;
  Bytes marks;  // Most ranks have the same, which are then read once.

  auto fields() { return std::tie(has_had_a_share, has_a_predecessor, marks); }
};

}  // namespace

void Store::outlast_restarts(bootstrap::Stage stage) {
  file_.emplace(stage);
  std::optional<Marks> earlier = bootstrap::has_a_predecessor() ? file_->read() : std::nullopt;
  has_had_a_share_ = earlier.has_value();
  marks_ = std::move(earlier).value_or(Marks());
}

Stock Store::stock() const {
  const std::lock_guard lock(mutex_);
  Stock stock{.marks = marks_};
  for (const Copy& copy : copies_) stock.parts.push_back(copy.label);
  return stock;
}

Marks Store::numbers() const {
  const std::lock_guard lock(mutex_);
  return {.latest = marks_.latest, .fewest_nodes = marks_.fewest_nodes};
}

Copy Store::copy_of(const HeldPart& label) const {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find(copies_, label, &Copy::label);
  LC_CHECK(found != copies_.end());
  return *found;
}

void Store::learn(const Marks& marks) {
  const std::lock_guard lock(mutex_);
  marks_.add(marks);
  if (file_) file_->write(marks_);
}

void Store::note_subgroup(uint32_t nodes) {
  if (nodes > 1 && nodes < numbers().fewest_nodes) learn({.fewest_nodes = nodes});
}

void Store::note_number(uint64_t number) {
  const std::lock_guard lock(mutex_);
  marks_.latest = std::max(marks_.latest, number);
}

void Store::hold(std::span<const Copy> copies) {
  const std::lock_guard lock(mutex_);
  for (const Copy& copy : copies) {
    if (std::ranges::count(copies_, copy.label, &Copy::label) == 0) copies_.push_back(copy);
  }
}

void Store::confirm(const Mark& mark, bool outlasts_a_loss, std::vector<Copy> copies) noexcept {
  const std::lock_guard lock(mutex_);
  marks_.confirm(mark, outlasts_a_loss);
  copies_.swap(copies);
}

Store::Pool Store::pool(bootstrap::Exchange& exchange) const {
  const Told own{has_had_a_share_, bootstrap::has_a_predecessor(), to_bytes(stock().marks)};
  Pool pool;
  std::set<Bytes> distinct;
  bool is_first_world = true;
  exchange.allgather(to_bytes(own)).for_each([&](JobRank rank, ByteView record) {
    std::optional<Told> told = from_bytes<Told>(record);
    if (!told) throw bootstrap::Interrupted("a rank's marks of checkpoints are malformed");
    is_first_world &= !told->has_had_a_share;
    if (!told->has_had_a_share && told->has_a_predecessor) pool.blank.push_back(rank);
    distinct.insert(std::move(told->marks));
  });
  if (is_first_world) pool.blank.clear();
  pool.marks = merge_marks(distinct);
  return pool;
}

void Store::take_share(Pool pool, const bootstrap::Roster& roster) {
  const uint64_t end = pool.marks.end_of_epoch();
  RankSet everyone;
  everyone.resize(roster.node_of.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  RankSet left = everyone;
  left.remove(pool.blank);
  if (could_save_after_a_shrink(pool.blank, roster.node_of, /*needs_majority=*/true)) {
    pool.marks.add(Mark{end, {}, pool.blank, everyone});
  } else if (pool.marks.may_miss_a_subgroup(left, count_nodes(pool.blank, roster.node_of))) {
    pool.marks.add(Mark{end, {}, pool.blank, pool.blank});
  }
  pool.marks.keep_share_of(roster.self);
  learn(pool.marks);
  has_had_a_share_ = true;
  end_of_epoch_ = end;
}

// Not before, since ranks may go on in the old world after a try that has failed.
void Store::begin_epoch() { note_number(end_of_epoch_ + 1); }

}  // namespace lc::runtime::checkpoints
