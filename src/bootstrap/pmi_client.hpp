#pragma once

#include "base/types.hpp"
#include "bootstrap/pmi_wire.hpp"

namespace lc::bootstrap {

// A rank's PMI-1 session with its launcher, found through PMI_FD or PMI_PORT. Keys that were put
// before a barrier can be got by every rank after it. Methods throw LC_ERR_STARTUP if the launcher
// refuses, hangs up, or has not answered by their deadline.
class PmiClient {
 public:
  // If `begun`, someone else in this process has begun the session, and we share it.
  explicit PmiClient(Time deadline, bool begun = false);

  JobRank rank() const { return rank_; }
  uint32_t size() const { return size_; }
  const std::string& store_name() const { return store_name_; }

  void put(std::string_view key, std::string_view value, Time deadline);
  void barrier(Time deadline);
  std::optional<std::string> get(std::string_view key, Time deadline);
  // A launcher takes a rank that exits without this for failed.
  void finalize(Time deadline);
  void abort(int exit_code);

 private:
  void begin(Time deadline);
  void introduce_at_port(Time deadline);
  PmiLine await(std::string_view reply, Time deadline);
  PmiLine ask(std::string request, std::string_view reply, Time deadline);

  PmiSocket socket_;
  bool answered_ = true;  // Otherwise a late answer would be taken for that to the next question.
  JobRank rank_ = 0;
  uint32_t size_ = 0;
  std::string store_name_;
};

}  // namespace lc::bootstrap
