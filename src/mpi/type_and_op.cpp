#include "mpi/type_and_op.hpp"

#include "mpi/staging.hpp"

namespace lc::mpi {

namespace {

// MPI has no call that names an operation.
std::string name_of_op(MPI_Op op) {
  static const std::pair<MPI_Op, const char*> names[] = {
      {MPI_SUM, "MPI_SUM"},         {MPI_PROD, "MPI_PROD"},     {MPI_MIN, "MPI_MIN"},
      {MPI_MAX, "MPI_MAX"},         {MPI_MINLOC, "MPI_MINLOC"}, {MPI_MAXLOC, "MPI_MAXLOC"},
      {MPI_BAND, "MPI_BAND"},       {MPI_BOR, "MPI_BOR"},       {MPI_BXOR, "MPI_BXOR"},
      {MPI_LAND, "MPI_LAND"},       {MPI_LOR, "MPI_LOR"},       {MPI_LXOR, "MPI_LXOR"},
      {MPI_REPLACE, "MPI_REPLACE"}, {MPI_NO_OP, "MPI_NO_OP"}};
  for (const auto& [candidate, name] : names) {
    if (candidate == op) return name;
  }
  return "a user operation";
}

std::string name_of_datatype(MPI_Datatype datatype) {
  if (datatype == MPI_DATATYPE_NULL) return "MPI_DATATYPE_NULL";
  if (!is_predefined(datatype)) return "a derived datatype";
  char name[MPI_MAX_OBJECT_NAME] = {};
  int length = 0;
  PMPI_Type_get_name(datatype, name, &length);
  return name;
}

}  // namespace

std::string TypeAndOp::describe() const {
  if (op != MPI_OP_NULL) return name_of_op(op) + " of " + name_of_datatype(datatype);
  return datatype == MPI_DATATYPE_NULL ? "" : name_of_datatype(datatype);
}

}  // namespace lc::mpi
