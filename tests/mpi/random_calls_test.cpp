// Calls in a random order, on communicators that come and go, against a reference of integers.

#include <list>
#include <numeric>
#include <thread>

#include "mpi/sums.hpp"

namespace lc::test {
namespace {

struct RandomComm {
  MPI_Comm comm;
  std::vector<int> members;  // Ranks of `everyone`.
};

struct RandomCall {
  int step = 0;
  std::vector<double> in;
  std::vector<double> out;
  std::vector<double> expected;
  MPI_Request request = MPI_REQUEST_NULL;
};

class RandomProgram {
 public:
  explicit RandomProgram(int seed) : shared_(seed), own_(seed * 100 + rank_in(everyone)) {
    std::vector<int> members(size_of(everyone));
    std::iota(members.begin(), members.end(), 0);
    comms_.push_back({everyone, members});
    while (comms_.size() < kComms) comms_.push_back(derive());
  }

  void play(int steps) {
    for (int step = 0; step < steps; ++step) {
      if (shared_() % 8 == 0) replace_one();
      issue(step);
      if (own_() % 4 == 0) finish_one();
    }
    while (!open_.empty()) finish_one();
    for (size_t i = 1; i < kComms; ++i) MPI_Comm_free(&comms_[i].comm);
  }

 private:
  enum Kind { kAllreduce, kReduce, kReduceScatter, kBcast, kAllgather, kKinds };
  enum Form { kBlocking, kNonblocking, kPersistent, kForms };

  static constexpr size_t kComms = 12;  // More than are set up as they are made.

  static int64_t value_of(int member, int step, int index) {
    return (member * 7919 + step * 31 + index * 3) % 10007 - 5000;
  }

  RandomComm derive() {
    const RandomComm& parent = comms_[shared_() % 2 ? shared_() % comms_.size() : 0];
    if (shared_() % 4 == 0) return {idup_of(parent.comm), parent.members};
    const int apart = shared_() % 10;
    const bool is_apart = rank_in(everyone) == apart;
    RandomComm made{MPI_COMM_NULL, {parent.members.rbegin(), parent.members.rend()}};
    std::erase_if(made.members, [&](int member) { return (member == apart) != is_apart; });
    MPI_Comm_split(parent.comm, is_apart, -rank_in(parent.comm), &made.comm);
    return made;
  }

  void replace_one() {
    while (!open_.empty()) finish_one();
    RandomComm made = derive();
    RandomComm& old = comms_[1 + shared_() % (kComms - 1)];
    MPI_Comm_free(&old.comm);
    old = std::move(made);
  }

  // At every other index the first and last terms are huge and cancel, so rounding would show.
  static void prepare_sum(RandomCall& call, const RandomComm& on, int count) {
    const int last = on.members.size() - 1;
    for (int index = 0; index < count; ++index) {
      int64_t total = 0;
      for (int rank = 0; rank <= last; ++rank) {
        const bool cancels = index % 2 == 0 && last > 1 && (rank == 0 || rank == last);
        const int64_t value = value_of(on.members[rank], call.step, index);
        if (!cancels) total += value;
        if (rank == rank_in(on.comm)) call.in.push_back(cancels ? (rank ? -1e30 : 1e30) : value);
      }
      call.expected.push_back(total);
    }
  }

  void issue(int step) {
    const RandomComm& on = comms_[shared_() % kComms];
    const auto kind = static_cast<Kind>(shared_() % kKinds);
    const auto form = static_cast<Form>(shared_() % kForms);
    const int longest = std::array{2, 300, 3000}[shared_() % 3];
    const int count = 1 + shared_() % longest;
    const int root = shared_() % on.members.size();
    RandomCall& call = open_.emplace_back(RandomCall{step});
    call.out.resize(count * on.members.size());
    (kind < kBcast ? issue_sum : issue_copy)(call, on, kind, form, count, root);
  }

  static void issue_sum(RandomCall& call, const RandomComm& on, Kind kind, Form form, int count,
                        int root) {
    prepare_sum(call, on, kind == kReduceScatter ? call.out.size() : count);
    const auto make = [&](auto blocking, auto nonblocking, auto persistent, auto... more) {
      const auto with = [&](auto function, auto... last) {
        function(call.in.data(), call.out.data(), count, MPI_DOUBLE, MPI_SUM, more..., on.comm,
                 last...);
      };
      if (form == kBlocking) return with(blocking);
      if (form == kNonblocking) return with(nonblocking, &call.request);
      with(persistent, MPI_INFO_NULL, &call.request);
      MPI_Start(&call.request);
    };
    if (kind == kAllreduce) return make(MPI_Allreduce, MPI_Iallreduce, PERSISTENT(Allreduce));
    if (kind == kReduce) {
      if (rank_in(on.comm) != root) call.expected.clear();
      return make(MPI_Reduce, MPI_Ireduce, PERSISTENT(Reduce), root);
    }
    call.expected.erase(call.expected.begin(), call.expected.begin() + rank_in(on.comm) * count);
    call.expected.resize(count);
    make(MPI_Reduce_scatter_block, MPI_Ireduce_scatter_block, PERSISTENT(Reduce_scatter_block));
  }

  static void issue_copy(RandomCall& call, const RandomComm& on, Kind kind, Form form, int count,
                         int root) {
    for (const int member : on.members) {
      for (int index = 0; index < count; ++index) {
        const double value = value_of(member, call.step, index);
        if (member == rank_in(everyone)) call.in.push_back(value);
        if (kind == kAllgather || member == on.members[root]) call.expected.push_back(value);
      }
    }
    const auto make = [&](auto blocking, auto nonblocking, auto... arguments) {
      form == kBlocking ? blocking(arguments..., on.comm)
                        : nonblocking(arguments..., on.comm, &call.request);
    };
    if (kind == kAllgather) {
      return make(MPI_Allgather, MPI_Iallgather, call.in.data(), count, MPI_DOUBLE, call.out.data(),
                  count, MPI_DOUBLE);
    }
    call.out = call.in;
    make(MPI_Bcast, MPI_Ibcast, call.out.data(), count, MPI_DOUBLE, root);
  }

  // Each rank chooses by itself.
  void finish_one() {
    const auto call = std::next(open_.begin(), own_() % open_.size());
    int ended = own_() % 2;
    if (ended) MPI_Wait(&call->request, MPI_STATUS_IGNORE);
    while (!ended) MPI_Test(&call->request, &ended, MPI_STATUS_IGNORE);
    if (call->request != MPI_REQUEST_NULL) MPI_Request_free(&call->request);
    call->out.resize(call->expected.size());
    EXPECT_EQ(call->out, call->expected) << "in step " << call->step;
    open_.erase(call);
  }

  std::mt19937 shared_;  // Gives every rank the same numbers.
  std::mt19937 own_;
  std::vector<RandomComm> comms_;
  std::list<RandomCall> open_;
};

TEST(RandomCalls, GiveTheExactResults) { RandomProgram(1).play(100); }

TEST(FirstSums, OfThreadsOnLikeCommunicatorsDoNotMix) {
  std::vector<MPI_Comm> comms(10);
  for (MPI_Comm& comm : comms) MPI_Comm_dup(everyone, &comm);
  comms.push_back(idup_of(everyone));
  comms.push_back(idup_of(everyone));
  const auto sum_on = [&](int first) {
    for (const int index : {first, first + 2}) {
      double value = index;
      MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, comms[index]);
      EXPECT_EQ(value, index * size_of(everyone));
    }
  };
  const int odd = rank_in(everyone) % 2;
  std::thread other(sum_on, 8 + odd);
  sum_on(9 - odd);
  other.join();
  for (MPI_Comm& comm : comms) MPI_Comm_free(&comm);
}

}  // namespace
}  // namespace lc::test
