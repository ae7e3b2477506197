#include "shortage/collectives.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <deque>
#include <vector>

#include "shortage/referee.hpp"

namespace lc::test {
namespace {

double value_of(int rank, size_t i) { return (rank + 1) * static_cast<double>(i % 1000 + 1); }
double sum_of(int size, size_t i) { return size * (size + 1) / 2.0 * value_of(0, i); }

// Pages that fault if the library touches them after the call.
class Buffer {
 public:
  Buffer(int rank, size_t count)
      : data_(static_cast<double*>(mmap(nullptr, count * sizeof(double), PROT_READ | PROT_WRITE,
                                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
              count) {
    for (size_t i = 0; i < count; ++i) data_[i] = value_of(rank, i);
  }
  Buffer(const Buffer&) = delete;
  ~Buffer() { mprotect(data(), data_.size_bytes(), PROT_NONE); }

  double* data() const { return data_.data(); }

 private:
  std::span<double> data_;
};

lc_status checked(lc_status status, const void* result, size_t count, auto expected) {
  for (size_t i = 0; i < count && (status == LC_OK || status == LC_READY); ++i) {
    if (static_cast<const double*>(result)[i] != expected(i)) referee::fail("a wrong result");
  }
  return status;
}

lc_status checked_sum(lc_status status, int size, const void* result, size_t count) {
  return checked(status, result, count, [&](size_t i) { return sum_of(size, i); });
}

// No short form holds these, so the pieces are summed again in full.
lc_status allreduce_wide_values(lc_comm* comm, size_t count) {
  const int rank = lc_comm_rank(comm);
  const int size = lc_comm_size(comm);
  const Buffer buffer(rank, count);
  if (rank == 0 || rank == size - 1) std::fill_n(buffer.data(), count, rank == 0 ? 1e300 : -1e300);
  return checked(lc_allreduce(comm, buffer.data(), buffer.data(), count, LC_FLOAT64, LC_SUM),
                 buffer.data(), count,
                 [&](size_t i) { return sum_of(size - 1, i) - value_of(0, i); });
}

lc_status allreduce_with_a_late_rank(lc_comm* comm, size_t count) {
  if (lc_comm_rank(comm) == 1) usleep(5000);
  return allreduce(comm, count);
}

lc_status allreduce_library_buffers(lc_comm* comm, size_t count) {
  const Buffer buffer(lc_comm_rank(comm), count);
  void* input = nullptr;
  if (lc_alloc(comm, count * sizeof(double), &input) == LC_OK)
    std::copy_n(buffer.data(), count, static_cast<double*>(input));
  const void* result = nullptr;
  const lc_status status =
      lc_allreduce_shared(comm, input ? input : buffer.data(), &result, count, LC_FLOAT64, LC_SUM);
  checked_sum(status, lc_comm_size(comm), result, count);
  lc_release(comm, result);
  lc_free(comm, input);
  return status;
}

lc_status allreduce_completed_locally(lc_comm* comm, size_t count) {
  const Buffer buffer(lc_comm_rank(comm), count);
  lc_request* request = nullptr;
  const lc_status status =
      lc_iallreduce(comm, buffer.data(), buffer.data(), count, LC_FLOAT64, LC_SUM, &request);
  if (status != LC_OK) return status;
  checked_sum(lc_wait_local(request), lc_comm_size(comm), buffer.data(), count);
  lc_comm_agree(comm);
  return checked_sum(lc_wait(&request), lc_comm_size(comm), buffer.data(), count);
}

lc_status reduce(lc_comm* comm, size_t count) {
  const int rank = lc_comm_rank(comm);
  const Buffer buffer(rank, count);
  return checked_sum(lc_reduce(comm, buffer.data(), buffer.data(), count, LC_FLOAT64, LC_SUM, 1),
                     lc_comm_size(comm), buffer.data(), rank == 1 ? count : 0);
}

lc_status reduce_scatter(lc_comm* comm, size_t count) {
  const int rank = lc_comm_rank(comm);
  const int size = lc_comm_size(comm);
  const Buffer in(rank, count * size);
  const Buffer out(-1, count);
  return checked(lc_reduce_scatter(comm, in.data(), out.data(), count, LC_FLOAT64, LC_MAX),
                 out.data(), count, [&](size_t i) { return value_of(size - 1, rank * count + i); });
}

lc_status broadcast(lc_comm* comm, size_t count) {
  const Buffer buffer(lc_comm_rank(comm), count);
  return checked(lc_broadcast(comm, buffer.data(), count, LC_FLOAT64, 1), buffer.data(), count,
                 [](size_t i) { return value_of(1, i); });
}

template <bool kWithCounts>
lc_status allgather(lc_comm* comm, size_t count) {
  const int size = lc_comm_size(comm);
  const Buffer in(lc_comm_rank(comm), count);
  const Buffer out(-1, count * size);
  const std::vector<uint64_t> counts(size, count);
  return checked(kWithCounts ? lc_allgatherv(comm, in.data(), out.data(), counts.data(), LC_FLOAT64)
                             : lc_allgather(comm, in.data(), out.data(), count, LC_FLOAT64),
                 out.data(), count * size,
                 [&](size_t i) { return value_of(static_cast<int>(i / count), i % count); });
}

lc_status halo(lc_comm* comm, size_t count) {
  const int rank = lc_comm_rank(comm);
  const int size = lc_comm_size(comm);
  const Buffer own(rank, count);
  const Buffer ghost(-1, count);
  const lc_halo_send send{(rank + 1) % size, own.data(), count * sizeof(double)};
  const lc_halo_receive receive{(rank + size - 1) % size, ghost.data(), send.bytes};
  return checked(lc_halo(comm, &send, 1, &receive, 1), ghost.data(), count,
                 [&](size_t i) { return value_of(receive.rank, i); });
}

// Refused on every rank, after which the communicator goes on.
lc_status refused_call(lc_comm* comm, size_t count) {
  if (lc_broadcast(comm, nullptr, count, LC_FLOAT64, -1) == LC_OK) referee::fail("no refusal");
  return allreduce(comm, count);
}

}  // namespace

lc_status allreduce(lc_comm* comm, size_t count) {
  const Buffer in(lc_comm_rank(comm), count);
  const Buffer out(-1, count);
  return checked_sum(lc_allreduce(comm, in.data(), out.data(), count, LC_FLOAT64, LC_SUM),
                     lc_comm_size(comm), out.data(), count);
}

lc_status overlap_sums(lc_comm* comm, size_t count, void (*meanwhile)(lc_comm* comm)) {
  const int size = lc_comm_size(comm);
  std::deque<Buffer> buffers;
  std::array<lc_request*, 20> requests{};  // More than may be in flight, so some are streamed.
  for (lc_request*& request : requests) {
    double* data = buffers.emplace_back(lc_comm_rank(comm), count).data();
    lc_iallreduce(comm, data, data, count, LC_FLOAT64, LC_SUM, &request);
  }
  meanwhile(comm);
  lc_status outcome = LC_OK;
  for (size_t i = 0; lc_request * &request : requests) {
    const lc_status status = request ? lc_wait(&request) : LC_ERR_RESOURCE;
    checked_sum(status, size, buffers[i++].data(), count);
    if (request) referee::fail("a request has outlived its wait");
    if (status == LC_OK && outcome != LC_OK) referee::fail("a success after a failure");
    outcome = status;
  }
  return outcome;
}

std::span<const Collective> all_collectives() {
  static constexpr Collective kAll[] = {
      {"barrier", [](lc_comm* comm, size_t /*count*/) { return lc_barrier(comm); }},
      {"allreduce", allreduce},
      {"allreduce of wide values", allreduce_wide_values},
      {"allreduce with a late rank", allreduce_with_a_late_rank},
      {"allreduce of library buffers", allreduce_library_buffers},
      {"allreduce completed locally", allreduce_completed_locally},
      {"reduce", reduce},
      {"reduce_scatter", reduce_scatter},
      {"broadcast", broadcast},
      {"allgather", allgather<false>},
      {"allgatherv", allgather<true>},
      {"halo", halo},
      {"a refused call", refused_call}};
  return kAll;
}

}  // namespace lc::test
