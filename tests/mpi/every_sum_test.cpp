// Every reduction, in every form, on every kind of communicator.

#include <bit>
#include <cfenv>
#include <numeric>

#include "mpi/sums.hpp"

namespace lc::test {
namespace {

enum Form { kBlocking, kNonblocking, kPersistent };
enum Kind { kAllreduce, kReduce, kScatter, kScatterBlock };

// Between them, the ranks use the large-count calls too.
#if MPI_VERSION >= 4
#define EITHER_WIDTH(Name, ...) (rank_in(everyone) % 2 ? Name##_c(__VA_ARGS__) : Name(__VA_ARGS__))
#else
#define EITHER_WIDTH(Name, ...) Name(__VA_ARGS__)
#endif
#define ONE_WIDTH(Name, ...) Name(__VA_ARGS__)
#define EXPANDED(CALL, ...) CALL(__VA_ARGS__)
#define IN_FORM(CALL, Name, Iname, ...)                    \
  (form == kBlocking ? CALL(MPI_##Name, __VA_ARGS__, comm) \
   : form == kNonblocking                                  \
       ? CALL(MPI_##Iname, __VA_ARGS__, comm, &request)    \
       : EXPANDED(CALL, PERSISTENT(Name), __VA_ARGS__, comm, MPI_INFO_NULL, &request))

struct Trial {
  MPI_Comm comm;
  Form form;
  Kind kind;
  int count;  // A multiple of every group's size.
  int seed;
  int rank = rank_in(comm);
  int size = size_of(comm);
  bool inter = size < 4;

  // On the bridge, the seed tells which side has it.
  int root() const {
    if (!inter) return 2;
    if ((size == 1) == (seed % 3 == 0)) return 0;
    return rank == 0 ? MPI_ROOT : MPI_PROC_NULL;
  }

  std::vector<int> counts() const {
    std::vector<int> each(size, count / size);
    if (kind == kScatter && size > 1) each[0] += std::exchange(each[1], 0);
    return each;
  }

  int kept() const {
    if (kind == kReduce) return root() == (inter ? MPI_ROOT : rank) ? count : 0;
    return kind == kAllreduce ? count : counts()[rank];
  }

  void call(const void* in, void* out, MPI_Datatype type) const {
    MPI_Request request = MPI_REQUEST_NULL;
    const std::vector<int> each = counts();
    if (kind == kAllreduce)
      IN_FORM(EITHER_WIDTH, Allreduce, Iallreduce, in, out, count, type, MPI_SUM);
    if (kind == kReduce)
      IN_FORM(EITHER_WIDTH, Reduce, Ireduce, in, out, count, type, MPI_SUM, root());
    if (kind == kScatter)
      IN_FORM(ONE_WIDTH, Reduce_scatter, Ireduce_scatter, in, out, each.data(), type, MPI_SUM);
    if (kind == kScatterBlock)
      IN_FORM(EITHER_WIDTH, Reduce_scatter_block, Ireduce_scatter_block, in, out, each[0], type,
              MPI_SUM);
    if (form == kPersistent) MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (form == kPersistent) MPI_Request_free(&request);
  }

  template <typename T>
  void expect_exact(MPI_Datatype type, int lanes) const {
    const std::vector<T> in = input_of<T>(rank_in(everyone), count * lanes, seed);
    const bool in_place = !inter && seed % 3 == 0 && (kind != kReduce || kept() > 0);
    std::vector<T> out = in;
    call(in_place ? MPI_IN_PLACE : in.data(), out.data(), type);

    const auto total = exact_sum_of<T>(size == 3 ? 3 : 0, size == 1 ? 3 : 4, in.size(), seed);
    const std::vector<int> each = counts();
    const int before = kind >= kScatter ? std::reduce(each.begin(), each.begin() + rank) : 0;
    const size_t own = kept() * lanes;
    SCOPED_TRACE(testing::Message() << "form " << form << ", kind " << kind << ", count " << count
                                    << ", seed " << seed);
    EXPECT_TRUE(same_bits(out.data(), total.data() + before * lanes, own));
    EXPECT_TRUE(in_place || same_bits(out.data() + own, in.data() + own, in.size() - own));
  }
};

void expect_all_exact(MPI_Comm comm, std::initializer_list<Form> forms) {
  for (const Form form : forms) {
    for (const Kind kind : {kAllreduce, kReduce, kScatter, kScatterBlock}) {
      Trial{comm, form, kind, 12, 1 + form}.expect_exact<double>(MPI_DOUBLE, 1);
      Trial{comm, form, kind, 3'012, 2 + form}.expect_exact<float>(MPI_FLOAT, 1);
      Trial{comm, form, kind, 36'012, 3 + form}.expect_exact<double>(MPI_C_DOUBLE_COMPLEX, 2);
    }
  }
}

TEST(EverySum, IsExactOnTheFirstCommunicator) {
  expect_all_exact(everyone, {kBlocking, kNonblocking, kPersistent});
}

TEST(EverySum, IsExactOnOneThatIsNotSetUp) {
  MPI_Comm copy = idup_of(everyone);
  expect_all_exact(copy, {kNonblocking});
  MPI_Comm_free(&copy);
}

TEST(EverySum, IsExactOnAnIntercommunicator) {
  MPI_Comm bridge = make_bridge();
  expect_all_exact(bridge, {kBlocking, kNonblocking, kPersistent});
  MPI_Comm merged = MPI_COMM_NULL;
  MPI_Intercomm_merge(bridge, rank_in(everyone) == 3, &merged);
  EXPECT_EQ(telltale_sum(merged), kExactSum);
  MPI_Comm_free(&merged);
  MPI_Comm_free(&bridge);
}

TEST(EverySum, LetsTheBystandersOfAnIntercommunicatorPassAnyCount) {
  MPI_Comm bridge = make_bridge();
  const int roots[] = {MPI_ROOT, MPI_PROC_NULL, MPI_PROC_NULL, 0};
  const int root = roots[rank_in(everyone)];
  Allreduce sum(bridge, kLong);
  const int count = root == MPI_PROC_NULL ? 1 : kLong;
  MPI_Reduce(sum.in.data(), sum.out.data(), count, MPI_DOUBLE, MPI_SUM, root, bridge);
  EXPECT_TRUE(root != MPI_ROOT || sum.is_exact());
  sum.refill(2);
  MPI_Ireduce(sum.in.data(), sum.out.data(), count, MPI_DOUBLE, MPI_SUM, root, bridge,
              &sum.request);
  MPI_Wait(&sum.request, MPI_STATUS_IGNORE);
  EXPECT_TRUE(root != MPI_ROOT || sum.is_exact());
  Trial{bridge, kNonblocking, kAllreduce, 12, 1}.expect_exact<double>(MPI_DOUBLE, 1);
  MPI_Comm_free(&bridge);
}

// The bystanders name a type whose sum would be carried, or the others do.
TEST(EverySum, KeepsItsPlaceWhateverTypeTheBystandersPass) {
  MPI_Comm comm = make_bridge();
  const int roots[] = {MPI_ROOT, MPI_PROC_NULL, MPI_PROC_NULL, 0};
  const int root = roots[rank_in(everyone)];
  for (const Form form : {kBlocking, kNonblocking, kPersistent}) {
    for (const bool sums_floats : {true, false}) {
      const MPI_Datatype type = sums_floats == (root != MPI_PROC_NULL) ? MPI_FLOAT : MPI_INT;
      const auto in = std::bit_cast<int>(1.5F);
      int out = 0;
      MPI_Request request = MPI_REQUEST_NULL;
      IN_FORM(EITHER_WIDTH, Reduce, Ireduce, &in, &out, 1, type, MPI_SUM, root);
      for (int start = 0; start < 2; ++start) {
        if (form == kPersistent) MPI_Start(&request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
      }
      if (form == kPersistent) MPI_Request_free(&request);
      EXPECT_EQ(out, root == MPI_ROOT ? in : 0) << form;
      Trial{comm, kNonblocking, kAllreduce, 12, 1}.expect_exact<double>(MPI_DOUBLE, 1);
    }
  }
  MPI_Comm_free(&comm);
}

// MPICH 4.0 packs a length that depends on the datatype's handle, and a slot is a derived datatype.
TEST(EverySum, IsExactAmongManyDatatypes) {
  MPI_Comm copy = idup_of(everyone);
  std::vector<MPI_Datatype> held(2'000);
  for (size_t i = 0; i < held.size(); ++i) {
    MPI_Type_contiguous(2, MPI_DOUBLE, &held[i]);
    if (i % 250 == 0)
      Trial{copy, kNonblocking, kAllreduce, 768, 2}.expect_exact<double>(MPI_DOUBLE, 1);
  }
  for (MPI_Datatype& datatype : held) MPI_Type_free(&datatype);
  MPI_Comm_free(&copy);
}

TEST(Crowd, SumsAreExactOnMoreCommunicatorsThanCanBeSetUp) {
  std::vector<MPI_Comm> copies(130);
  for (MPI_Comm& copy : copies) MPI_Comm_dup(everyone, &copy);
  Trial{copies[8], kNonblocking, kAllreduce, 12, 1}.expect_exact<double>(MPI_DOUBLE, 1);
  for (MPI_Comm copy : copies) EXPECT_EQ(telltale_sum(copy), kExactSum);
  expect_all_exact(copies.back(), {kBlocking});
  for (MPI_Comm& copy : copies) MPI_Comm_free(&copy);
}

// Each exact sum is the least term, which any order of additions loses in some of them.
template <typename T>
void expect_exact_in_every_form(MPI_Datatype type, int lanes) {
  const MPI_Comm comm = everyone;
  const int rank = rank_in(comm);
  const T terms[] = {T{1e300}, T{1} / 3, -T{1e300}, 0};
  std::vector<T> in(16);
  for (size_t i = 0; i < in.size(); ++i) in[i] = terms[(rank + i) % 4] * (1 << i / 4);
  for (const Form form : {kBlocking, kNonblocking, kPersistent}) {
    std::vector<T> out(4);
    MPI_Request request = MPI_REQUEST_NULL;
    IN_FORM(ONE_WIDTH, Reduce_scatter_block, Ireduce_scatter_block, in.data(), out.data(),
            4 / lanes, type, MPI_SUM);
    if (form == kPersistent) MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (form == kPersistent) MPI_Request_free(&request);
    EXPECT_TRUE(out == std::vector<T>(4, terms[1] * (1 << rank))) << form;
  }
  MPI_Allreduce(MPI_IN_PLACE, in.data(), 4 / lanes, type, MPI_SUM, comm);
  EXPECT_EQ(std::count(in.begin(), in.begin() + 4, terms[1]), 4);
}

TEST(OtherFloatingTypes, HaveExactSumsToo) {
  expect_exact_in_every_form<long double>(MPI_LONG_DOUBLE, 1);
  expect_exact_in_every_form<long double>(MPI_C_LONG_DOUBLE_COMPLEX, 2);
}

// Rank 0 begins the taken sum before the carried one has come to its agreement, and the others
// after.
TEST(OtherFloatingTypes, KeepTheirPlaceAmongSumsThatAreTaken) {
  for (const int count : {1, 70'000}) {
    std::vector<long double> wide(count, 1);
    MPI_Request request = MPI_REQUEST_NULL;
    Allreduce earlier(everyone, 3);
    Allreduce later(everyone, 5);
    earlier.begin();
    MPI_Iallreduce(MPI_IN_PLACE, wide.data(), count, MPI_LONG_DOUBLE, MPI_SUM, everyone, &request);
    if (rank_in(everyone) == 0) later.begin();
    MPI_Wait(&earlier.request, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (rank_in(everyone) != 0) later.begin();
    MPI_Wait(&later.request, MPI_STATUS_IGNORE);
    EXPECT_TRUE(earlier.is_exact() && later.is_exact());
    EXPECT_EQ(std::ranges::count(wide, 4), count);
  }
}

#ifdef __SIZEOF_FLOAT128__
void expect_refused_in_every_form(MPI_Datatype type) {
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Comm_dup(everyone, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  for (const Form form : {kBlocking, kNonblocking, kPersistent}) {
    std::vector<__float128> values(2, 1.5);
    MPI_Request request = MPI_REQUEST_NULL;
    const int code =
        IN_FORM(ONE_WIDTH, Allreduce, Iallreduce, MPI_IN_PLACE, values.data(), 1, type, MPI_SUM);
    ASSERT_NE(code, MPI_SUCCESS) << form;
    char text[MPI_MAX_ERROR_STRING] = {};
    int length = 0;
    MPI_Error_string(code, text, &length);
    EXPECT_NE(std::string_view(text).find("MPI_LONG_DOUBLE"), std::string_view::npos) << text;
    EXPECT_EQ(request, MPI_REQUEST_NULL);
    EXPECT_TRUE(values[0] == 1.5);
  }
  EXPECT_EQ(telltale_sum(comm), kExactSum);
  MPI_Comm_free(&comm);
}

TEST(OtherFloatingTypes, OfFortranAreExactOrRefusedWhereMpiMisreadsThem) {
  char version[MPI_MAX_LIBRARY_VERSION_STRING] = {};
  int length = 0;
  MPI_Get_library_version(version, &length);
  for (const auto& [type, lanes] : {std::pair(MPI_REAL16, 1), {MPI_COMPLEX32, 2}}) {
    int bytes = 0;
    MPI_Type_size(type, &bytes);  // Open MPI may name the complex type, and lack it.
    if (bytes == 0 && lanes == 2) continue;
    if (std::string_view(version).starts_with("Open MPI v4")) {
      expect_refused_in_every_form(type);
    } else {
      expect_exact_in_every_form<__float128>(type, lanes);
      std::array<__float128, 2> ones{1, 1};
      feenableexcept(FE_UNDERFLOW);
      MPI_Allreduce(MPI_IN_PLACE, ones.data(), 1, type, MPI_SUM, everyone);
      fedisableexcept(FE_UNDERFLOW);
      EXPECT_TRUE(ones[0] == 4);
    }
  }
#ifdef OPEN_MPI
  MPI_Datatype selected = MPI_DATATYPE_NULL;
  MPI_Type_create_f90_real(18, MPI_UNDEFINED, &selected);
  expect_exact_in_every_form<long double>(selected, 1);
#endif
}
#endif

// Three ranks start the fourth, which runs this test too.
TEST(Spawned, RanksHaveExactSumsWithTheirParents) {
  MPI_Comm bridge = MPI_COMM_NULL;
  MPI_Comm_get_parent(&bridge);
  const bool is_child = bridge != MPI_COMM_NULL;
  if (!is_child) {
    std::string filter = "--gtest_filter=Spawned.*";
    char* arguments[] = {filter.data(), nullptr};
    MPI_Comm_spawn(program_invocation_name, arguments, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &bridge,
                   MPI_ERRCODES_IGNORE);
  }
  MPI_Intercomm_merge(bridge, is_child, &everyone);
  for (MPI_Comm comm : {bridge, everyone}) {
    for (const Form form : {kNonblocking, kPersistent, kBlocking})
      Trial{comm, form, kAllreduce, 3'012, 1}.expect_exact<double>(MPI_DOUBLE, 1);
  }
  MPI_Comm_free(&everyone);
  MPI_Comm_disconnect(&bridge);
}

}  // namespace
}  // namespace lc::test
