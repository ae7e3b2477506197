#include "mpi/reductions.hpp"

#include <utility>

namespace lc::mpi {

namespace {

// MPI's groups of datatypes, each of which has its own operations. What MPI forbids is passed on,
// for MPI to refuse in its usual way.
enum class Family : uint8_t {
  kReal,
  kComplex,
  kSigned,
  kUnsigned,
  kFortranInteger,
  kBool,
  kByte,
  kRealPair,
  kIntegerPair,
  kFortranRealPair,
  kFortranIntegerPair
};

std::optional<Family> family_of(MPI_Datatype datatype) {
  using enum Family;
  // The commonest first.
  static const std::pair<MPI_Datatype, Family> families[] = {
      {MPI_DOUBLE, kReal},
      {MPI_INT, kSigned},
      {MPI_FLOAT, kReal},
      {MPI_DOUBLE_PRECISION, kReal},
      {MPI_INTEGER, kFortranInteger},
      {MPI_LONG, kSigned},
      {MPI_LONG_LONG, kSigned},
      {MPI_INT32_T, kSigned},
      {MPI_INT64_T, kSigned},
      {MPI_UNSIGNED, kUnsigned},
      {MPI_UNSIGNED_LONG, kUnsigned},
      {MPI_UNSIGNED_LONG_LONG, kUnsigned},
      {MPI_UNSIGNED_CHAR, kUnsigned},
      {MPI_UINT8_T, kUnsigned},
      {MPI_UINT32_T, kUnsigned},
      {MPI_UINT64_T, kUnsigned},
      {MPI_REAL, kReal},
      {MPI_REAL4, kReal},
      {MPI_REAL8, kReal},
      {MPI_INTEGER4, kFortranInteger},
      {MPI_INTEGER8, kFortranInteger},
      {MPI_AINT, kFortranInteger},
      {MPI_OFFSET, kFortranInteger},
      {MPI_COUNT, kFortranInteger},
      {MPI_C_FLOAT_COMPLEX, kComplex},
      {MPI_C_DOUBLE_COMPLEX, kComplex},
      {MPI_CXX_FLOAT_COMPLEX, kComplex},
      {MPI_CXX_DOUBLE_COMPLEX, kComplex},
      {MPI_COMPLEX, kComplex},
      {MPI_DOUBLE_COMPLEX, kComplex},
      {MPI_COMPLEX8, kComplex},
      {MPI_COMPLEX16, kComplex},
      {MPI_C_BOOL, kBool},
      {MPI_CXX_BOOL, kBool},
      {MPI_LOGICAL, kBool},
      {MPI_BYTE, kByte},
      {MPI_DOUBLE_INT, kRealPair},
      {MPI_FLOAT_INT, kRealPair},
      {MPI_2INT, kIntegerPair},
      {MPI_LONG_INT, kIntegerPair},
      {MPI_2DOUBLE_PRECISION, kFortranRealPair},
      {MPI_2REAL, kFortranRealPair},
      {MPI_2INTEGER, kFortranIntegerPair}};
  for (const auto& [candidate, family] : families) {
    if (candidate == datatype && datatype != MPI_DATATYPE_NULL) return family;
  }
  return std::nullopt;
}

bool allows(Family family, lc_op op) {
  const bool arithmetic = op == LC_SUM || op == LC_MIN || op == LC_MAX;
  const bool bitwise = op == LC_BIT_AND || op == LC_BIT_OR || op == LC_BIT_XOR;
  const bool locating = op == LC_MINLOC || op == LC_MAXLOC;
  switch (family) {
    case Family::kReal:
      return arithmetic;
    case Family::kComplex:
      return op == LC_SUM;
    case Family::kSigned:
    case Family::kUnsigned:
      return !locating;
    case Family::kFortranInteger:
      return arithmetic || bitwise;
    case Family::kBool:
      return !arithmetic && !bitwise && !locating;
    case Family::kByte:
      return bitwise;
    case Family::kRealPair:
    case Family::kIntegerPair:
    case Family::kFortranRealPair:
    case Family::kFortranIntegerPair:
      return locating;
  }
  return false;
}

// By size, since that of a Fortran type depends on how MPI was built.
std::optional<lc_type> type_of(Family family, int bytes) {
  const auto by_width = [](int width, lc_type narrow, lc_type wide) -> std::optional<lc_type> {
    if (width != 4 && width != 8) return std::nullopt;
    return width == 4 ? narrow : wide;
  };
  constexpr int kIndexBytes = sizeof(int32_t);
  switch (family) {
    case Family::kReal:
      return by_width(bytes, LC_FLOAT32, LC_FLOAT64);
    case Family::kComplex:
      return by_width(bytes / 2, LC_FLOAT32, LC_FLOAT64);
    case Family::kSigned:
    case Family::kFortranInteger:
      return by_width(bytes, LC_INT32, LC_INT64);
    case Family::kUnsigned:
    case Family::kBool:
    case Family::kByte:
      return bytes == 1 ? LC_BYTE : by_width(bytes, LC_UINT32, LC_UINT64);
    case Family::kRealPair:
      return by_width(bytes - kIndexBytes, LC_FLOAT32_INDEX, LC_FLOAT64_INDEX);
    case Family::kIntegerPair:
      return by_width(bytes - kIndexBytes, LC_INT32_INDEX, LC_INT64_INDEX);
    case Family::kFortranRealPair:
      return by_width(bytes / 2, LC_FLOAT32_PAIR, LC_FLOAT64_PAIR);
    case Family::kFortranIntegerPair:
      return bytes == 2 * kIndexBytes ? std::optional(LC_INT32_INDEX) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace

std::optional<lc_op> operation_of(MPI_Op op) {
  static const std::pair<MPI_Op, lc_op> operations[] = {
      {MPI_SUM, LC_SUM},        {MPI_MAX, LC_MAX},         {MPI_MIN, LC_MIN},
      {MPI_MINLOC, LC_MINLOC},  {MPI_MAXLOC, LC_MAXLOC},   {MPI_BAND, LC_BIT_AND},
      {MPI_BOR, LC_BIT_OR},     {MPI_BXOR, LC_BIT_XOR},    {MPI_LAND, LC_LOGICAL_AND},
      {MPI_LOR, LC_LOGICAL_OR}, {MPI_LXOR, LC_LOGICAL_XOR}};
  for (const auto& [candidate, ours] : operations) {
    if (candidate == op) return ours;
  }
  return std::nullopt;
}

std::optional<Reduction> reduction_of(MPI_Datatype datatype, lc_op op) {
  const std::optional<Family> family = family_of(datatype);
  if (!family || !allows(*family, op)) return std::nullopt;
  int bytes = 0;
  PMPI_Type_size(datatype, &bytes);
  const std::optional<lc_type> type = type_of(*family, bytes);
  if (!type) return std::nullopt;
  return Reduction{*type, op, *family == Family::kComplex ? 2U : 1U};
}

}  // namespace lc::mpi
