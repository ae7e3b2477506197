#include "mpi/lookout.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <utility>

#include "base/out_of_memory.hpp"
#include "latecomer/extension.h"
#include "mpi/loss_alarm.hpp"

namespace lc::mpi {

Lookout::Lookout(lc_comm* comm, lc_comm* bell, bool goes_on)
    : goes_on_(goes_on),
      comm_(comm),
      survives_(lc_comm_size(comm)),
      lost_(survives_.size()),
      bell_(bell) {
  thread_.start("lc-lookout", [this] {
    if (bell_ == nullptr) replace_comm(nullptr);
    while (comm_ != nullptr) {
      listen();
      rung_by_.wait(LC_CAUSE_NONE);
      answer_bell();
    }
    is_over_ = true;
  });
}

Lookout::~Lookout() {
  leaves_ = true;
  if (const std::lock_guard lock(bell_mutex_); bell_ != nullptr) lc_comm_abort(bell_);
  thread_.join();
}

// A call can return a loss before the listener has it, and a free would drop that. So this is also
// called before each free: it reports a failure that is known.
void Lookout::listen_for_losses() {
  const auto on_failure = [](lc_cause cause, const char* text, void* self) {
    static_cast<Lookout*>(self)->note_failure(cause, text);
  };
  lc_comm_on_failure(comm_, on_failure, this);
}

void Lookout::replace_comm(lc_comm* next) {
  listen_for_losses();
  lc_comm_free(comm_);
  comm_ = next;
  comm_has_lost_ = false;
}

void Lookout::listen() {
  const auto on_ring = [](lc_cause cause, const char*, void* self) {
    static_cast<Lookout*>(self)->rung_by_ = cause;
    static_cast<Lookout*>(self)->rung_by_.notify_one();
  };
  rung_by_ = LC_CAUSE_NONE;
  listen_for_losses();
  lc_comm_on_failure(bell_, on_ring, this);
  if (leaves_) lc_comm_abort(bell_);
}

void Lookout::note_failure(lc_cause cause, const char* text) {
  if (cause != LC_CAUSE_LOST || comm_has_lost_.exchange(true)) return;
  lc_find_survivors(comm_, survives_.data());
  for (int rank = 0; rank < lc_comm_size(comm_); ++rank)
    if (survives_[rank] == 0) lost_[lc_comm_job_rank(comm_, rank)] = true;
  has_lost_any_ = true;
  std::string renumbered;
  if (lc_comm_size(comm_) < size()) if_memory_allows([&] { renumbered = describe_loss(); });
  LossAlarm::instance().note_loss(renumbered.empty() ? text : renumbered.c_str());
}

// The library's own text counts only the ranks that are left.
std::string Lookout::describe_loss() const {
  std::vector<std::string> names;
  for (int rank = 0; rank < lc_comm_size(comm_); ++rank) {
    if (survives_[rank] == 0) names.push_back(name_of_member(comm_, rank));
  }
  return names.empty() ? "" : fmt::format("this rank has lost {}", fmt::join(names, ", "));
}

void Lookout::answer_bell() {
  // A loss fails the bell too, and perhaps first.
  if (rung_by_ == LC_CAUSE_LOST) lc_barrier(comm_);
  is_over_ = !goes_on_;
  lc_comm* rest = nullptr;
  lc_comm* bell = nullptr;
  if (goes_on_) lc_comm_split(comm_, leaves_ ? -1 : 0, 0, &rest);
  // After a loss the survivors go on, with those who meant to leave. These then ring again.
  const bool may_shrink = goes_on_ || rung_by_ == LC_CAUSE_LOST;
  do {
    listen_for_losses();
    if (!rest && comm_has_lost_ && may_shrink) lc_comm_shrink(comm_, &rest);
    replace_comm(std::exchange(rest, nullptr));
  } while (comm_ && (lc_comm_size(comm_) == 1 || lc_comm_dup(comm_, &bell) != LC_OK));
  {
    const std::lock_guard lock(bell_mutex_);
    std::swap(bell, bell_);
  }
  lc_comm_free(bell);
}

}  // namespace lc::mpi
