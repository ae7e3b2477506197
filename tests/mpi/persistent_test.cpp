#include <deque>

#include "mpi/sums.hpp"

namespace lc::test {
namespace {

// Each looks at a request once, and returns whether it has ended.
using Look = int (*)(MPI_Request* request);
int done = 0;
int which = 0;
MPI_Status status;

constexpr Look kEndingLooks[] = {
    [](MPI_Request* r) { return MPI_Wait(r, &status), 1; },
    [](MPI_Request* r) { return MPI_Waitall(1, r, &status), 1; },
    [](MPI_Request* r) { return MPI_Waitany(1, r, &which, &status), 1; },
    [](MPI_Request* r) { return MPI_Waitsome(1, r, &done, &which, &status), done; },
    [](MPI_Request* r) { return MPI_Test(r, &done, &status), done; },
    [](MPI_Request* r) { return MPI_Testall(1, r, &done, &status), done; },
    [](MPI_Request* r) { return MPI_Testany(1, r, &which, &done, &status), done; },
    [](MPI_Request* r) { return MPI_Testsome(1, r, &done, &which, &status), done; }};

constexpr Look kKeepingLooks[] = {
#if MPI_VERSION * 10 + MPI_SUBVERSION >= 41
    [](MPI_Request* r) { return MPI_Request_get_status_all(1, r, &done, &status), done; },
    [](MPI_Request* r) { return MPI_Request_get_status_any(1, r, &which, &done, &status), done; },
    [](MPI_Request* r) { return MPI_Request_get_status_some(1, r, &done, &which, &status), done; },
#endif
    [](MPI_Request* r) { return MPI_Request_get_status(*r, &done, &status), done; }};

void expect_exact_after(Look look, Allreduce& sum) {
  while (!look(&sum.request)) {
  }
  EXPECT_TRUE(sum.is_exact()) << sum.seed;
}

void restart(Allreduce& sum) {
  sum.refill(sum.seed + 1);
  MPI_Start(&sum.request);
}

void expect_every_look_to_work(MPI_Comm comm) {
  Allreduce sum(comm, 300);
  sum.make_persistent();
  MPI_Request_free(&sum.request);  // Never started.
  sum.make_persistent();
  const MPI_Request handle = sum.request;
  for (const Look look : kEndingLooks) {
    EXPECT_NE(look(&sum.request), 0) << "while it is inactive";
    restart(sum);
    expect_exact_after(look, sum);
    EXPECT_EQ(sum.request, handle);
  }
  for (const Look look : kKeepingLooks) {
    MPI_Wait(&sum.request, MPI_STATUS_IGNORE);
    restart(sum);
    expect_exact_after(look, sum);
  }
  MPI_Request_free(&sum.request);
  EXPECT_EQ(sum.request, MPI_REQUEST_NULL);
}

TEST(Persistent, SumsEndInEveryWaitAndTest) { expect_every_look_to_work(everyone); }

TEST(Persistent, SoDoThoseOfAnIntercommunicator) {
  MPI_Comm bridge = make_bridge();
  expect_every_look_to_work(bridge);
  MPI_Comm_free(&bridge);
}

TEST(Nonblocking, SumsEndInTheTestsThatFreeNothing) {
  MPI_Comm copy = idup_of(everyone);
  for (MPI_Comm comm : {everyone, copy}) {
    for (const Look look : kKeepingLooks) {
      Allreduce sum(comm, 300);
      sum.begin();
      expect_exact_after(look, sum);
      MPI_Wait(&sum.request, MPI_STATUS_IGNORE);
    }
  }
  MPI_Comm_free(&copy);
}

// Sums of one length would match each other without an error.
void expect_any_order_to_work(MPI_Comm comm, const std::vector<int>& counts) {
  std::deque<Allreduce> sums;
  std::vector<MPI_Request> requests(1);
  PERSISTENT(Barrier)(comm, MPI_INFO_NULL, requests.data());
  for (const int count : counts) {
    sums.emplace_back(comm, count).make_persistent();
    requests.push_back(sums.back().request);
  }
  std::vector<MPI_Status> statuses(requests.size());
  for (int turn = 0, seed = 0; turn < 2; ++turn) {
    for (Allreduce& sum : sums) sum.refill(++seed);
    if (rank_in(everyone) == turn) std::ranges::reverse(requests);
    MPI_Startall(requests.size(), requests.data());
    MPI_Waitall(requests.size(), requests.data(), statuses.data());
    EXPECT_TRUE(std::ranges::all_of(sums, &Allreduce::is_exact));
  }
  for (MPI_Request& request : requests) MPI_Request_free(&request);
}

TEST(Persistent, SumsMayStartInAnotherOrderOnEachRank) {
  expect_any_order_to_work(everyone, {5, 5, kLong, kLong});
}

TEST(Persistent, SoMayThoseOfAnIntercommunicator) {
  MPI_Comm bridge = make_bridge();
  expect_any_order_to_work(bridge, {5, 5, kLong, kLong});
  MPI_Comm_free(&bridge);
}

TEST(Persistent, ASumPassesALongNonblockingOneThatOthersHaveNotBegun) {
  MPI_Comm bridge = make_bridge();
  Allreduce persistent(bridge, 5);
  Allreduce nonblocking(bridge, kLong);
  persistent.make_persistent();
  if (rank_in(everyone) == 0) nonblocking.begin();
  restart(persistent);
  expect_exact_after(kEndingLooks[0], persistent);
  if (rank_in(everyone) != 0) nonblocking.begin();
  expect_exact_after(kEndingLooks[0], nonblocking);
  MPI_Request_free(&persistent.request);
  MPI_Comm_free(&bridge);
}

TEST(Persistent, ASumMayStartBeforeOrAfterABlockingCollective) {
  MPI_Comm bridge = make_bridge();
  Allreduce sum(bridge, 5);
  sum.make_persistent();
  if (rank_in(everyone) == 0) restart(sum);
  MPI_Barrier(bridge);
  if (rank_in(everyone) != 0) restart(sum);
  expect_exact_after(kEndingLooks[0], sum);
  MPI_Request_free(&sum.request);
  MPI_Comm_free(&bridge);
}

TEST(Crowd, MorePersistentSumsThanCanBeTakenAreExact) {
  expect_any_order_to_work(everyone, std::vector(34, 5));
}

TEST(Persistent, ASumOutlivesItsCommunicator) {
  Allreduce sum(idup_of(everyone), kLong);
  sum.make_persistent();
  MPI_Comm_free(&sum.comm);
  restart(sum);
  expect_exact_after(kEndingLooks[0], sum);
  MPI_Request_free(&sum.request);
}

// sums_summary_test checks what this prints, under several settings.
TEST(Counted, OnePersistentSumAndOneThatIsCarried) {
  Allreduce persistent(everyone, 1);
  Allreduce carried(idup_of(everyone), 1);
  persistent.make_persistent();
  restart(persistent);
  carried.begin();
  for (Allreduce* sum : {&persistent, &carried}) MPI_Wait(&sum->request, MPI_STATUS_IGNORE);
  std::printf("exact: %d %d\n", persistent.is_exact(), carried.is_exact());
  MPI_Request_free(&persistent.request);
  MPI_Comm_free(&carried.comm);
}

TEST(Persistent, OtherReductionsAreLeftToMpi) {
  int most = rank_in(everyone);
  MPI_Request request = MPI_REQUEST_NULL;
  PERSISTENT(Allreduce)
  (MPI_IN_PLACE, &most, 1, MPI_INT, MPI_MAX, everyone, MPI_INFO_NULL, &request);
  MPI_Start(&request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Request_free(&request);
  EXPECT_EQ(most, 3);
}

}  // namespace
}  // namespace lc::test
