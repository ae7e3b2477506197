#pragma once

// Which machines a job is to run on, from the command line, a file or Slurm.

#include <optional>
#include <string>

#include "base/types.hpp"

namespace lc::hosts {

struct Host {
  std::string name;
  uint32_t ranks = 0;

  bool operator==(const Host&) const = default;
};

// All three keep the order, and throw LC_ERR_ARGUMENT on a mistake. A host that comes without a
// count has `ranks_each`. One that comes again gets the sum, as under mpirun.

// "a,user@b:4,c[01-03,7]".
std::vector<Host> parse_host_list(std::string_view text, uint32_t ranks_each);
// Such a list on each line, perhaps followed by "slots=N". A # begins a comment.
std::vector<Host> read_host_file(const std::string& path, uint32_t ranks_each);
// Those of this process's allocation. Without `ranks_each`, they have as many ranks as tasks.
std::vector<Host> slurm_hosts(std::optional<uint32_t> ranks_each);

}  // namespace lc::hosts
