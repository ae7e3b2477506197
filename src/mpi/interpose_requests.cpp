// MPI's wait and test calls. See requests.hpp.

#include "mpi/blocking_call.hpp"
#include "mpi/session.hpp"

namespace {

using lc::mpi::Batch;
using lc::mpi::LossAlarm;
using WaitMode = lc::mpi::Pending::WaitMode;

Batch settled(WaitMode mode, int count, const MPI_Request* handles) {
  lc::mpi::Session* session = lc::mpi::Session::current();
  Batch batch(session ? &session->requests() : nullptr, count, handles);
  batch.settle(mode);
  return batch;
}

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

// `found` is what a test of the real MPI has set. Our own requests fail by themselves.
int after_test(const Batch& batch, int code, const int* found) {
  if (code != MPI_SUCCESS || !batch.empty()) return code;
  lc::mpi::wait_clock.note_test(*found != 0);
  return *found != 0 ? code : LossAlarm::instance().raise_if_untold();
}

}  // namespace

LC_INTERPOSE(Wait, MPI_Request* request, MPI_Status* status) {
  const Batch batch = settled(WaitMode::kWait, 1, request);
  return batch.conclude_one(
      wait_in_mpi([&] { return LC_REAL(Wait)(request, status); },
                  [&](int* done) { return LC_REAL(Test)(request, done, status); }));
}

LC_INTERPOSE(Test, MPI_Request* request, int* done, MPI_Status* status) {
  const Batch batch = settled(WaitMode::kTest, 1, request);
  return batch.conclude_one(after_test(batch, LC_REAL(Test)(request, done, status), done));
}

LC_INTERPOSE(Request_get_status, MPI_Request request, int* done, MPI_Status* status) {
  const Batch batch = settled(WaitMode::kTest, 1, &request);
  const int code = LC_REAL(Request_get_status)(request, done, status);
  return batch.conclude_kept(after_test(batch, code, done));
}

LC_INTERPOSE(Waitall, int count, MPI_Request requests[], MPI_Status* statuses) {
  const Batch batch = settled(WaitMode::kWait, count, requests);
  const int code =
      wait_in_mpi([&] { return LC_REAL(Waitall)(count, requests, statuses); },
                  [&](int* done) { return LC_REAL(Testall)(count, requests, done, statuses); });
  return batch.conclude_many(code, count, nullptr, statuses);
}

LC_INTERPOSE(Testall, int count, MPI_Request requests[], int* done, MPI_Status* statuses) {
  const Batch batch = settled(WaitMode::kTest, count, requests);
  const int code = after_test(batch, LC_REAL(Testall)(count, requests, done, statuses), done);
  return batch.conclude_many(code, count, nullptr, statuses);
}

LC_INTERPOSE(Testany, int count, MPI_Request requests[], int* index, int* done,
             MPI_Status* status) {
  const Batch batch = settled(WaitMode::kTest, count, requests);
  const int code = LC_REAL(Testany)(count, requests, index, done, status);
  return batch.conclude_one(after_test(batch, code, done));
}

LC_INTERPOSE(Waitany, int count, MPI_Request requests[], int* index, MPI_Status* status) {
  Batch batch = settled(WaitMode::kTest, count, requests);
  return batch.conclude_one(wait_in_both(
      batch, [&] { return LC_REAL(Waitany)(count, requests, index, status); },
      [&](int* done) { return LC_REAL(Testany)(count, requests, index, done, status); }));
}

LC_INTERPOSE(Testsome, int count, MPI_Request requests[], int* completed, int indices[],
             MPI_Status* statuses) {
  const Batch batch = settled(WaitMode::kTest, count, requests);
  const int code = LC_REAL(Testsome)(count, requests, completed, indices, statuses);
  return batch.empty() ? after_test(batch, code, completed)
                       : batch.conclude_many(code, *completed, indices, statuses);
}

LC_INTERPOSE(Waitsome, int count, MPI_Request requests[], int* completed, int indices[],
             MPI_Status* statuses) {
  Batch batch = settled(WaitMode::kTest, count, requests);
  const int code = wait_in_both(
      batch, [&] { return LC_REAL(Waitsome)(count, requests, completed, indices, statuses); },
      [&](int* done) {
        const int tested = LC_REAL(Testsome)(count, requests, completed, indices, statuses);
        *done = tested == MPI_SUCCESS && *completed != 0;
        return tested;
      });
  return batch.empty() ? code : batch.conclude_many(code, *completed, indices, statuses);
}
