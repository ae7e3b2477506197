// MPI's wait and test calls. See requests.hpp.

#include <thread>

#include "mpi/session.hpp"

namespace {

using lc::mpi::Batch;
using WaitMode = lc::mpi::Pending::WaitMode;

Batch settled(WaitMode mode, int count, const MPI_Request* handles) {
  lc::mpi::Session* session = lc::mpi::Session::current();
  Batch batch(session ? &session->requests() : nullptr, count, handles);
  batch.settle(mode);
  return batch;
}

// Neither library can sleep until the other makes progress.
template <typename Test>
void poll_both(Batch& batch, Test test_is_over) {
  while (!test_is_over()) {
    std::this_thread::yield();
    batch.settle(WaitMode::kTest);
  }
}

}  // namespace

LC_INTERPOSE(Wait, MPI_Request* request, MPI_Status* status) {
  const Batch batch = settled(WaitMode::kWait, 1, request);
  return batch.conclude_one(LC_REAL(Wait)(request, status));
}

LC_INTERPOSE(Test, MPI_Request* request, int* done, MPI_Status* status) {
  const Batch batch = settled(WaitMode::kTest, 1, request);
  return batch.conclude_one(LC_REAL(Test)(request, done, status));
}

LC_INTERPOSE(Request_get_status, MPI_Request request, int* done, MPI_Status* status) {
  const Batch batch = settled(WaitMode::kTest, 1, &request);
  return batch.conclude_kept(LC_REAL(Request_get_status)(request, done, status));
}

LC_INTERPOSE(Waitall, int count, MPI_Request requests[], MPI_Status* statuses) {
  const Batch batch = settled(WaitMode::kWait, count, requests);
  return batch.conclude_many(LC_REAL(Waitall)(count, requests, statuses), count, nullptr, statuses);
}

LC_INTERPOSE(Testall, int count, MPI_Request requests[], int* done, MPI_Status* statuses) {
  const Batch batch = settled(WaitMode::kTest, count, requests);
  return batch.conclude_many(LC_REAL(Testall)(count, requests, done, statuses), count, nullptr,
                             statuses);
}

LC_INTERPOSE(Testany, int count, MPI_Request requests[], int* index, int* done,
             MPI_Status* status) {
  const Batch batch = settled(WaitMode::kTest, count, requests);
  return batch.conclude_one(LC_REAL(Testany)(count, requests, index, done, status));
}

LC_INTERPOSE(Waitany, int count, MPI_Request requests[], int* index, MPI_Status* status) {
  Batch batch = settled(WaitMode::kTest, count, requests);
  if (batch.empty()) return LC_REAL(Waitany)(count, requests, index, status);
  int code = MPI_SUCCESS;
  poll_both(batch, [&] {
    int done = 0;
    code = LC_REAL(Testany)(count, requests, index, &done, status);
    return code != MPI_SUCCESS || done;
  });
  return batch.conclude_one(code);
}

LC_INTERPOSE(Testsome, int count, MPI_Request requests[], int* completed, int indices[],
             MPI_Status* statuses) {
  const Batch batch = settled(WaitMode::kTest, count, requests);
  const int code = LC_REAL(Testsome)(count, requests, completed, indices, statuses);
  return batch.empty() ? code : batch.conclude_many(code, *completed, indices, statuses);
}

LC_INTERPOSE(Waitsome, int count, MPI_Request requests[], int* completed, int indices[],
             MPI_Status* statuses) {
  Batch batch = settled(WaitMode::kTest, count, requests);
  if (batch.empty()) return LC_REAL(Waitsome)(count, requests, completed, indices, statuses);
  int code = MPI_SUCCESS;
  poll_both(batch, [&] {
    code = LC_REAL(Testsome)(count, requests, completed, indices, statuses);
    return code != MPI_SUCCESS || *completed != 0;
  });
  return batch.conclude_many(code, *completed, indices, statuses);
}
