// MPI's wait and test calls. See requests.hpp.

#include <algorithm>
#include <ranges>

#include "mpi/blocking_call.hpp"
#include "mpi/forwarding.hpp"
#include "mpi/newer_calls.hpp"
#include "mpi/process.hpp"

namespace {

using lc::mpi::Batch;
using lc::mpi::LossAlarm;
using WaitMode = lc::mpi::Pending::WaitMode;

lc::mpi::Requests& known_requests() { return lc::mpi::Process::instance().requests(); }

// `test(done)` is the nonblocking form of `wait()`. A request does not tell its communicator.
template <typename Wait, typename Test>
int wait_in_mpi(Wait wait, Test test) {
  return lc::mpi::block_in_mpi(wait,
                               [&](LossAlarm& alarm) { return alarm.poll(MPI_COMM_WORLD, test); });
}

// For the first of several. Neither library can sleep until the other makes progress.
template <typename Wait, typename Test>
int wait_in_both(Batch& batch, Wait wait, Test test) {
  if (batch.empty()) return wait_in_mpi(wait, test);
  return LossAlarm::instance().poll(MPI_COMM_WORLD, [&](int* done) {
    const int code = test(done);
    if (code == MPI_SUCCESS && !*done) batch.settle(WaitMode::kTest);
    return code;
  });
}

// `found` is what a test of the real MPI has set. A program that loops over tests is blocked as
// well, so they bring the news of a loss too. Our own requests fail by themselves.
int after_test(const Batch& batch, int code, const int* found) {
  if (code != MPI_SUCCESS) return code;
  if (batch.empty()) lc::mpi::wait_clock.note_test(*found != 0);
  const LossAlarm& alarm = LossAlarm::instance();
  if (*found != 0 || batch.is_all_ours()) return code;
  if (!alarm.has_news()) return lc::mpi::Ulfm::raise_unnoticed_loss(MPI_COMM_WORLD);
  const bool is_due = !alarm.has_told() || batch.has_been_tested_for(alarm.patience());
  return is_due ? alarm.raise(MPI_COMM_WORLD) : code;
}

// For the tests that free nothing, and may not write to the program's array.
template <typename Test>
int get_status(int count, const MPI_Request* requests, const int* found, Test test) {
  if (count <= 0 || !requests) return test(requests);
  std::vector<MPI_Request> copy(requests, requests + count);
  Batch batch(known_requests(), count, copy.data());
  batch.settle(WaitMode::kTest);
  return batch.conclude_kept(after_test(batch, test(copy.data()), found));
}

// MPI_Waitall by polling one request after another. MPI_Testall will not do: MPICH 4.0's aborts on
// some mixtures of requests, and lets collective writes to a file overtake each other.
class WaitInTurn {
 public:
  WaitInTurn(int count, MPI_Request* requests, MPI_Status* statuses)
      : requests_(requests), statuses_(statuses), ended_(count) {}

  int run(Batch& batch) {
    const int code = lc::mpi::Ulfm::is_on() ? until_any_fails(batch) : in_turn(batch);
    for (size_t index = 0; reports() && index < ended_.size(); ++index) {
      if (ended_[index]) continue;
      statuses_[index].MPI_ERROR =
          requests_[index] == MPI_REQUEST_NULL ? MPI_SUCCESS : MPI_ERR_PENDING;
    }
    return code;
  }

 private:
  bool reports() const { return statuses_ != MPI_STATUSES_IGNORE && statuses_ != nullptr; }

  // As in MPICH, those go first that advance only while they are waited for.
  int in_turn(Batch& batch) {
    int code = wait_for(batch.polled_requests());
    // A sum among survivors does not fail by itself, and must not hide a halo that never comes.
    if (code == MPI_SUCCESS && LossAlarm::instance().program_handles_errors()) {
      batch.settle(WaitMode::kWaitUntilALoss);
      if (!batch.is_settled()) code = wait_for(batch.other_requests());
    }
    batch.settle(code == MPI_SUCCESS ? WaitMode::kWait : WaitMode::kTest);
    return code != MPI_SUCCESS ? code
                               : wait_for(std::views::iota(0, static_cast<int>(ended_.size())));
  }

  // Under ULFM, the other requests may end only after this rank has had the error and revoked.
  int until_any_fails(Batch& batch) {
    const auto look = [&](int* done) -> int {
      batch.settle(WaitMode::kTest);
      for (int index = 0; index < std::ssize(ended_); ++index) {
        if (const int code = ended_[index] ? MPI_SUCCESS : test(index); code != MPI_SUCCESS)
          return code;
      }
      *done = std::ranges::count(ended_, false) == 0;
      return batch.has_failure() ? MPI_ERR_IN_STATUS : MPI_SUCCESS;
    };
    return lc::mpi::wait_clock.time(
        [&] { return LossAlarm::instance().poll(MPI_COMM_WORLD, look); });
  }

  template <typename Indices>
  int wait_for(const Indices& indices) {
    if (indices.empty()) return MPI_SUCCESS;
    auto advance = [&, next = indices.begin()](int* done) mutable -> int {
      for (; next != indices.end(); ++next) {
        const int code = ended_[*next] ? MPI_SUCCESS : test(*next);
        if (code != MPI_SUCCESS || !ended_[*next]) return code;
      }
      *done = 1;
      return MPI_SUCCESS;
    };
    return lc::mpi::wait_clock.time(
        [&] { return LossAlarm::instance().poll(MPI_COMM_WORLD, advance); });
  }

  // MPI_Testsome reports an error as MPI_Waitall does, in the status.
  int test(int index) {
    MPI_Status* status = reports() ? &statuses_[index] : statuses_;
    int completed = 0;
    int which = 0;
    int code = LC_REAL(Testsome)(1, &requests_[index], &completed, &which, status);
    // An inactive request still needs its empty status.
    if (code == MPI_SUCCESS && completed == MPI_UNDEFINED)
      code = LC_REAL(Waitall)(1, &requests_[index], status);
    ended_[index] = completed != 0;
    if (code == MPI_SUCCESS && ended_[index] && reports()) status->MPI_ERROR = MPI_SUCCESS;
    return code;
  }

  MPI_Request* requests_;
  MPI_Status* statuses_;
  std::vector<bool> ended_;
};

// Open MPI's MPI_Testany drops the error of a persistent receive, which its MPI_Waitany reports.
std::atomic<bool> testany_drops_errors = false;

// One look of MPI_Waitany.
int test_any(int count, MPI_Request* requests, int* index, int* done, MPI_Status* status) {
  bool any_active = false;
  for (int i = 0; testany_drops_errors && requests && i < count; ++i) {
    MPI_Status own{};
    int completed = 0;
    const int code = LC_REAL(Testsome)(1, &requests[i], &completed, index, &own);
    any_active |= completed == 0;
    if (code == MPI_SUCCESS && completed != 1) continue;
    const int error = code == MPI_ERR_IN_STATUS ? own.MPI_ERROR : code;
    if (status != MPI_STATUS_IGNORE) {
      own.MPI_ERROR = status->MPI_ERROR;
      *status = own;
    }
    *index = i;
    *done = 1;
    return error;
  }
  return any_active ? MPI_SUCCESS : LC_REAL(Testany)(count, requests, index, done, status);
}

}  // namespace

#ifdef OPEN_MPI
LC_WRAP(Recv_init, 7) {
  testany_drops_errors = true;
  return LC_FORWARD(Recv_init, 7);
}
#else
// It returns the answer, and no code.
LC_INTERPOSE_EXTENSION(Request_is_complete, MPI_Request request) {
  const bool before = std::exchange(lc::mpi::forbids_progress, true);
  Batch batch(known_requests(), 1, &request);
  batch.settle(WaitMode::kTest);
  lc::mpi::forbids_progress = before;
  return LC_REAL_NEWER(Request_is_complete)(request);
}

LC_INTERPOSE_EXTENSION(Stream_progress, int stream) {
  lc::mpi::Backlog::advance();
  return LC_REAL_NEWER(Stream_progress)(stream);
}
#endif

LC_INTERPOSE(Request_free, MPI_Request* request) {
  // MPI forbids freeing a collective that is under way, but it may have ended without a wait.
  if (const auto ours = request ? known_requests().remove_persistent(*request) : nullptr)
    PMPI_Wait(&ours->started, MPI_STATUS_IGNORE);
  // The batch forgets a polled request, whose handle MPI will give to another. It must make no
  // progress, since a task of MPICH's may be the caller.
  const Batch batch(known_requests(), 1, request, /*advances=*/false);
  return LC_REAL(Request_free)(request);
}

LC_INTERPOSE(Wait, MPI_Request* request, MPI_Status* status) {
  Batch batch(known_requests(), 1, request);
  batch.settle(WaitMode::kWait);
  return batch.conclude_one(
      wait_in_mpi([&] { return LC_REAL(Wait)(request, status); },
                  [&](int* done) { return LC_REAL(Test)(request, done, status); }));
}

LC_INTERPOSE(Test, MPI_Request* request, int* done, MPI_Status* status) {
  Batch batch(known_requests(), 1, request);
  batch.settle(WaitMode::kTest);
  return batch.conclude_one(after_test(batch, LC_REAL(Test)(request, done, status), done));
}

LC_INTERPOSE(Request_get_status, MPI_Request request, int* done, MPI_Status* status) {
  return get_status(1, &request, done, [&](const MPI_Request* real) {
    return LC_REAL(Request_get_status)(*real, done, status);
  });
}

LC_INTERPOSE_NEWER(Request_get_status_all, int count, const MPI_Request requests[], int* done,
                   MPI_Status* statuses) {
  return get_status(count, requests, done, [&](const MPI_Request* real) {
    return LC_REAL_NEWER(Request_get_status_all)(count, real, done, statuses);
  });
}

LC_INTERPOSE_NEWER(Request_get_status_any, int count, const MPI_Request requests[], int* index,
                   int* done, MPI_Status* status) {
  return get_status(count, requests, done, [&](const MPI_Request* real) {
    return LC_REAL_NEWER(Request_get_status_any)(count, real, index, done, status);
  });
}

LC_INTERPOSE_NEWER(Request_get_status_some, int count, const MPI_Request requests[], int* completed,
                   int indices[], MPI_Status* statuses) {
  return get_status(count, requests, completed, [&](const MPI_Request* real) {
    return LC_REAL_NEWER(Request_get_status_some)(count, real, completed, indices, statuses);
  });
}

LC_INTERPOSE(Waitall, int count, MPI_Request requests[], MPI_Status* statuses) {
  if (count <= 0 || !requests) return LC_REAL(Waitall)(count, requests, statuses);
  Batch batch(known_requests(), count, requests);
  const auto at_once = [&] {
    const lc::mpi::Backlog::Blocked blocked;
    return LC_REAL(Waitall)(count, requests, statuses);
  };
  const bool polls = !batch.empty() || lc::mpi::must_poll();
  const int code =
      polls ? WaitInTurn(count, requests, statuses).run(batch) : lc::mpi::wait_clock.time(at_once);
  return batch.conclude_many(code, count, nullptr, statuses);
}

LC_INTERPOSE(Testall, int count, MPI_Request requests[], int* done, MPI_Status* statuses) {
  Batch batch(known_requests(), count, requests);
  batch.settle(WaitMode::kTest);
  const int code = after_test(batch, LC_REAL(Testall)(count, requests, done, statuses), done);
  return batch.conclude_many(code, count, nullptr, statuses);
}

LC_INTERPOSE(Testany, int count, MPI_Request requests[], int* index, int* done,
             MPI_Status* status) {
  Batch batch(known_requests(), count, requests);
  batch.settle(WaitMode::kTest);
  const int code = LC_REAL(Testany)(count, requests, index, done, status);
  return batch.conclude_one(after_test(batch, code, done));
}

LC_INTERPOSE(Waitany, int count, MPI_Request requests[], int* index, MPI_Status* status) {
  Batch batch(known_requests(), count, requests);
  batch.settle(WaitMode::kTest);
  return batch.conclude_one(wait_in_both(
      batch, [&] { return LC_REAL(Waitany)(count, requests, index, status); },
      [&](int* done) { return test_any(count, requests, index, done, status); }));
}

LC_INTERPOSE(Testsome, int count, MPI_Request requests[], int* completed, int indices[],
             MPI_Status* statuses) {
  Batch batch(known_requests(), count, requests);
  batch.settle(WaitMode::kTest);
  const int code = LC_REAL(Testsome)(count, requests, completed, indices, statuses);
  const int heard = after_test(batch, code, completed);
  return batch.empty() ? heard : batch.conclude_many(heard, *completed, indices, statuses);
}

LC_INTERPOSE(Waitsome, int count, MPI_Request requests[], int* completed, int indices[],
             MPI_Status* statuses) {
  Batch batch(known_requests(), count, requests);
  batch.settle(WaitMode::kTest);
  const int code = wait_in_both(
      batch, [&] { return LC_REAL(Waitsome)(count, requests, completed, indices, statuses); },
      [&](int* done) {
        const int tested = LC_REAL(Testsome)(count, requests, completed, indices, statuses);
        *done = tested == MPI_SUCCESS && *completed != 0;
        return tested;
      });
  return batch.empty() ? code : batch.conclude_many(code, *completed, indices, statuses);
}
