#include "mpi/reductions.hpp"

#include <algorithm>
#include <array>
#include <cfloat>

#include "base/error.hpp"
#include "base/float_traps.hpp"
#include "mpi/right_mpi.hpp"
#include "mpi/session.hpp"

namespace lc::mpi {

namespace {

struct Operation {
  MPI_Op op;
  const char* name;  // MPI has no call that gives it.
  std::optional<lc_op> ours;
};

Operation find_operation(MPI_Op op) {
  static const Operation operations[] = {
      {MPI_SUM, "MPI_SUM", LC_SUM},           {MPI_MAX, "MPI_MAX", LC_MAX},
      {MPI_MIN, "MPI_MIN", LC_MIN},           {MPI_MINLOC, "MPI_MINLOC", LC_MINLOC},
      {MPI_MAXLOC, "MPI_MAXLOC", LC_MAXLOC},  {MPI_BAND, "MPI_BAND", LC_BIT_AND},
      {MPI_BOR, "MPI_BOR", LC_BIT_OR},        {MPI_BXOR, "MPI_BXOR", LC_BIT_XOR},
      {MPI_LAND, "MPI_LAND", LC_LOGICAL_AND}, {MPI_LOR, "MPI_LOR", LC_LOGICAL_OR},
      {MPI_LXOR, "MPI_LXOR", LC_LOGICAL_XOR}, {MPI_PROD, "MPI_PROD"},
      {MPI_REPLACE, "MPI_REPLACE"},           {MPI_NO_OP, "MPI_NO_OP"}};
  const Operation* found = std::ranges::find(operations, op, &Operation::op);
  return found != std::end(operations) ? *found : Operation{op, "a user operation"};
}

// Sets of operations, with a bit for each lc_op.
constexpr uint32_t kSum = 1 << LC_SUM;
constexpr uint32_t kArithmetic = kSum | 1 << LC_MIN | 1 << LC_MAX;
constexpr uint32_t kBitwise = 1 << LC_BIT_AND | 1 << LC_BIT_OR | 1 << LC_BIT_XOR;
constexpr uint32_t kLogical = 1 << LC_LOGICAL_AND | 1 << LC_LOGICAL_OR | 1 << LC_LOGICAL_XOR;
constexpr uint32_t kLocating = 1 << LC_MINLOC | 1 << LC_MAXLOC;

// One of MPI's groups of datatypes, each of which has its own operations. What MPI forbids is
// passed on, for MPI to refuse in its usual way.
struct Family {
  std::vector<MPI_Datatype> datatypes;
  uint32_t operations;
  // By size in bytes, since that of a Fortran type depends on how MPI was built.
  std::vector<std::pair<int, lc_type>> types;
  uint32_t lanes = 1;
};

// The commonest first.
std::vector<Family> list_families() {
  const decltype(Family::types) with_sign{{4, LC_INT32}, {8, LC_INT64}};
  const decltype(Family::types) without_sign{{1, LC_BYTE}, {4, LC_UINT32}, {8, LC_UINT64}};
  return {
      {{MPI_DOUBLE, MPI_FLOAT, MPI_DOUBLE_PRECISION, MPI_REAL, MPI_REAL4, MPI_REAL8},
       kArithmetic,
       {{4, LC_FLOAT32}, {8, LC_FLOAT64}}},
      {{MPI_INT, MPI_LONG, MPI_LONG_LONG, MPI_INT32_T, MPI_INT64_T},
       kArithmetic | kBitwise | kLogical,
       with_sign},
      {{MPI_INTEGER, MPI_INTEGER4, MPI_INTEGER8, MPI_AINT, MPI_OFFSET, MPI_COUNT},
       kArithmetic | kBitwise,
       with_sign},
      {{MPI_UNSIGNED, MPI_UNSIGNED_LONG, MPI_UNSIGNED_LONG_LONG, MPI_UNSIGNED_CHAR, MPI_UINT8_T,
        MPI_UINT32_T, MPI_UINT64_T},
       kArithmetic | kBitwise | kLogical,
       without_sign},
      {{MPI_C_FLOAT_COMPLEX, MPI_C_DOUBLE_COMPLEX, MPI_CXX_FLOAT_COMPLEX, MPI_CXX_DOUBLE_COMPLEX,
        MPI_COMPLEX, MPI_DOUBLE_COMPLEX, MPI_COMPLEX8, MPI_COMPLEX16},
       kSum,
       {{8, LC_FLOAT32}, {16, LC_FLOAT64}},
       2},
      {{MPI_C_BOOL, MPI_CXX_BOOL, MPI_LOGICAL}, kLogical, without_sign},
      {{MPI_BYTE}, kBitwise, without_sign},
      {{MPI_DOUBLE_INT, MPI_FLOAT_INT}, kLocating, {{8, LC_FLOAT32_INDEX}, {12, LC_FLOAT64_INDEX}}},
      {{MPI_2INT, MPI_LONG_INT}, kLocating, {{8, LC_INT32_INDEX}, {12, LC_INT64_INDEX}}},
      {{MPI_2DOUBLE_PRECISION, MPI_2REAL},
       kLocating,
       {{8, LC_FLOAT32_PAIR}, {16, LC_FLOAT64_PAIR}}},
      {{MPI_2INTEGER}, kLocating, {{8, LC_INT32_INDEX}}}};
}

// The types of Fortran's selected kinds count as predefined too.
MPI_Datatype named_relative_of(MPI_Datatype datatype) {
  const int combiner = combiner_of(datatype);
  if (combiner == MPI_COMBINER_F90_REAL) return MPI_DOUBLE;
  if (combiner == MPI_COMBINER_F90_COMPLEX) return MPI_C_DOUBLE_COMPLEX;
  return combiner == MPI_COMBINER_F90_INTEGER ? MPI_AINT : datatype;
}

// Nothing for the types that the library treats just as MPI does.
std::optional<PairLayout> layout_of(lc_type type) {
  switch (type) {
    case LC_FLOAT64_INDEX:
      return PairLayout{8, 4, true};
    case LC_FLOAT64_PAIR:
      return PairLayout{8, 8, true};
    case LC_FLOAT32_INDEX:
    case LC_FLOAT32_PAIR:
      return PairLayout{4, 4, true};
    case LC_INT64_INDEX:
      return PairLayout{8, 4, false};
    default:
      return std::nullopt;
  }
}

const Family* family_of(MPI_Datatype datatype) {
  // Never destroyed: a program may reduce in a handler that runs at its exit.
  static const auto* const families = new std::vector<Family>(list_families());
  for (const Family& family : *families) {
    if (std::ranges::count(family.datatypes, datatype) > 0) return &family;
  }
  return nullptr;
}

// Whether it is one of Fortran's floating types, with 16 bytes to each part.
bool is_fortrans_widest(MPI_Datatype datatype) {
  const int combiner = combiner_of(datatype);
  bool is_real = combiner == MPI_COMBINER_F90_REAL;
  bool is_complex = combiner == MPI_COMBINER_F90_COMPLEX;
#if defined(MPI_REAL16) && defined(MPI_COMPLEX32)
  is_real |= datatype == MPI_REAL16;
  is_complex |= datatype == MPI_COMPLEX32;
#endif
  int bytes = 0;
  if (is_real || is_complex) PMPI_Type_size(datatype, &bytes);
  return bytes == (is_real ? 1 : 2) * kQuadruple.bytes;
}

// Of one of Fortran's widest types. The standard gives the named ones quadruple precision.
bool has_more_digits_than_long_double(MPI_Datatype datatype) {
  constexpr int kQuadrupleDigits = 33;
  std::array<int, 2> digits_and_range{kQuadrupleDigits};
  if (combiner_of(datatype) != MPI_COMBINER_NAMED)
    PMPI_Type_get_contents(datatype, 2, 0, 0, digits_and_range.data(), nullptr, nullptr);
  return digits_and_range[0] > LDBL_DIG;
}

// Such a type is long double under one MPI, and has quadruple precision under another.
bool mpi_sums_as_long_double(MPI_Datatype datatype) {
  // MPICH's named types never are, and it may end the job if it is asked for their sum.
  if (kOurKind != MpiKind::kOpenMpi && combiner_of(datatype) == MPI_COMBINER_NAMED) return false;
  // Open MPI 5 crashes in that without a world. Its named types never are either.
  if (kOurKind == MpiKind::kOpenMpi && !Session::current() &&
      Process::instance().mpi_sessions() > 0)
    return !has_more_digits_than_long_double(datatype);
  static const std::array<long double, 2> term{1.5};
  std::array<long double, 2> sum = term;
  const MaskedFloatTraps masked;  // As a quadruple number, the term is subnormal.
  PMPI_Reduce_local(term.data(), sum.data(), 1, datatype, MPI_SUM);
  return sum[0] == 3;
}

std::string name_of(MPI_Datatype datatype) {
  if (datatype == MPI_DATATYPE_NULL) return "MPI_DATATYPE_NULL";
  if (combiner_of(datatype) != MPI_COMBINER_NAMED) return "a derived datatype";
  char name[MPI_MAX_OBJECT_NAME] = {};
  int length = 0;
  PMPI_Type_get_name(datatype, name, &length);
  return name;
}

}  // namespace

std::string TypeAndOp::describe() const {
  if (op != MPI_OP_NULL) return std::string(find_operation(op).name) + " of " + name_of(datatype);
  return datatype == MPI_DATATYPE_NULL ? "" : name_of(datatype);
}

std::optional<lc_op> operation_of(MPI_Op op) { return find_operation(op).ours; }

std::optional<Reduction> reduction_of(MPI_Datatype datatype, lc_op op) {
  // An MPI that lacks one of the listed datatypes defines it as null.
  if (datatype == MPI_DATATYPE_NULL) return std::nullopt;
  const Family* family = family_of(datatype);
  if (!family) family = family_of(named_relative_of(datatype));
  if (!family || (family->operations >> op & 1) == 0) return std::nullopt;
  int bytes = 0;
  PMPI_Type_size(datatype, &bytes);
  for (const auto& [size, type] : family->types) {
    if (size == bytes) return Reduction{type, op, family->lanes, layout_of(type)};
  }
  return std::nullopt;
}

void require_one_format(MPI_Datatype datatype) {
  if (!is_fortrans_widest(datatype) || !has_more_digits_than_long_double(datatype) ||
      !mpi_sums_as_long_double(datatype))
    return;
  throw Error(LC_ERR_ARGUMENT,
              "this MPI adds " + name_of(datatype) +
                  " as long double, so a sum of quadruple numbers would be wrong. Use Open MPI 5 "
                  "or MPICH. For real(10), name MPI_LONG_DOUBLE or MPI_C_LONG_DOUBLE_COMPLEX");
}

std::optional<FloatFormat> other_format_of(MPI_Datatype datatype) {
  if (datatype == MPI_DATATYPE_NULL) return std::nullopt;
  const bool is_widest = is_fortrans_widest(datatype);
  if (is_widest && !mpi_sums_as_long_double(datatype)) return kQuadruple;
  if (is_widest || datatype == MPI_LONG_DOUBLE || datatype == MPI_C_LONG_DOUBLE_COMPLEX ||
      datatype == MPI_CXX_LONG_DOUBLE_COMPLEX) {
    for (const FloatFormat format : {kExtended, kQuadruple}) {
      if (format.fraction_bits == LDBL_MANT_DIG - 1) return format;
    }
  }
#if defined(MPI_REAL2) && defined(MPI_COMPLEX4)
  if (datatype == MPI_REAL2 || datatype == MPI_COMPLEX4) return kHalf;
#endif
#ifdef MPIX_C_FLOAT16
  if (datatype == MPIX_C_FLOAT16) return kHalf;
#endif
#ifdef MPIX_BFLOAT16
  if (datatype == MPIX_BFLOAT16) return kBfloat;
#endif
  return std::nullopt;
}

}  // namespace lc::mpi
