#include "mpi/survivors.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

#include "latecomer/extension.h"

namespace lc::mpi {

namespace {

constexpr std::chrono::milliseconds kLookPeriod{5};

[[gnu::tls_model("initial-exec")]] constinit thread_local bool follows = false;

lc_comm* shrunk(lc_comm* failed) {
  lc_comm* smaller = nullptr;
  return lc_comm_shrink(failed, &smaller) == LC_OK ? smaller : nullptr;
}

}  // namespace

Survivors::Survivors(int size) : survives_(size), lost_later_(size) {}

void Survivors::note_first_loss(lc_comm* world) {
  world_ = world;
  lc_find_survivors(world, survives_.data());
}

bool Survivors::has_lost_any(std::span<const int> ranks) const {
  return std::ranges::any_of(ranks,
                             [&](int rank) { return survives_[rank] == 0 || lost_later_[rank]; });
}

void Survivors::follow(std::function<void(const std::string&)> on_loss) {
  uses_world_ = true;
  try {
    thread_.start("lc-survivors", [this, on_loss = std::move(on_loss)] {
      follows = true;
      lc_comm* first = shrunk(world_);
      uses_world_ = false;
      try {
        run(first, on_loss);
      } catch (const std::bad_alloc&) {
        // As without a quorum.
      }
      lost_track_ = true;
    });
    thread_.detach();
  } catch (const std::exception&) {
    uses_world_ = false;
    lost_track_ = true;
  }
}

void Survivors::release_world() const {
  while (uses_world_) std::this_thread::sleep_for(kLookPeriod);
}

bool Survivors::is_own_thread() { return follows; }

void Survivors::run(lc_comm* comm, const std::function<void(const std::string&)>& on_loss) {
  std::vector<int> members(survives_.size());
  std::iota(members.begin(), members.end(), 0);
  std::erase_if(members, [&](int rank) { return survives_[rank] == 0; });
  for (; comm != nullptr && await_loss(comm); comm = shrunk(comm)) {
    std::vector<int> survives(members.size());
    lc_find_survivors(comm, survives.data());
    std::vector<std::string> names;
    for (int index = 0; index < std::ssize(members); ++index) {
      if (survives[index] != 0) continue;
      lost_later_[members[index]] = true;
      names.push_back(fmt::format("rank {} on {}", members[index], lc_comm_host(comm, index)));
    }
    std::erase_if(members, [&](int rank) { return lost_later_[rank].load(); });
    if (!names.empty()) on_loss(fmt::format("this rank has also lost {}", fmt::join(names, ", ")));
  }
}

bool Survivors::await_loss(lc_comm* comm) {
  cause_ = LC_CAUSE_NONE;
  const auto note = [](lc_cause cause, const char*, void* self) {
    static_cast<Survivors*>(self)->cause_ = cause;
  };
  lc_comm_on_failure(comm, note, this);
  while (!stopped_ && cause_ == LC_CAUSE_NONE) std::this_thread::sleep_for(kLookPeriod);
  return !stopped_ && cause_ == LC_CAUSE_LOST;
}

}  // namespace lc::mpi
