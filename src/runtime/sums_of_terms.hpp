#pragma once

#include "runtime/communicator.hpp"

namespace lc::runtime {

// As lc_sum_terms has them.
struct TermArguments {
  const void* terms;
  uint64_t term_count;
  void* sums;
  uint64_t sum_count;
  lc_type type;
};

// Throws LC_ERR_ARGUMENT.
void prepare_sum_terms(Request& request, Communicator& comm, const TermArguments& arguments);

}  // namespace lc::runtime
