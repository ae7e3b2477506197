// PMIx is loaded only under a launcher that offers it, so that it is the site's own build, and so
// that nobody else needs to have it.

#include <dlfcn.h>
#include <fmt/format.h>
#include <pmix.h>

#include <future>

#include "base/error.hpp"
#include "bootstrap/exchange.hpp"

namespace lc::bootstrap {
namespace {

template <typename Function>
Function* load(const char* name) {
  // Its plug-ins expect to find its symbols, so it is global. It is never unloaded.
  static void* const library = [] {
    void* handle = ::dlopen("libpmix.so.2", RTLD_NOW | RTLD_GLOBAL);
    if (handle != nullptr) return handle;
    throw Error(LC_ERR_STARTUP, fmt::format("the launcher offers PMIx, but {}", ::dlerror()));
  }();
  void* symbol = ::dlsym(library, name);
  if (symbol == nullptr) throw Error(LC_ERR_STARTUP, fmt::format("libpmix has no {}", name));
  return reinterpret_cast<Function*>(symbol);
}

#define LC_PMIX(function) load<decltype(function)>(#function)

void check(pmix_status_t status, std::string_view action) {
  if (status == PMIX_SUCCESS) return;
  throw Error(LC_ERR_STARTUP, fmt::format("cannot {} through PMIx: {}", action,
                                          LC_PMIX(PMIx_Error_string)(status)));
}

// PMIx's own macros for this would link us to the library. Our values are numbers or byte strings.
struct ValueDeleter {
  void operator()(pmix_value_t* value) const {
    if (value->type == PMIX_BYTE_OBJECT) std::free(value->data.bo.bytes);
    std::free(value);
  }
};

// Serves every lc_init, and ends with the process: launchers do not expect a rank to come back.
// PMIx counts its users, so an MPI library in the process may have a session too.
class Session {
 public:
  Session() {
    check(LC_PMIX(PMIx_Init)(&self_, nullptr, 0), "reach the launcher");
    place_ = {self_.rank, get(PMIX_RANK_WILDCARD, PMIX_JOB_SIZE, PMIX_UINT32)->data.uint32};
  }
  ~Session() {
    if (owner_ == ::getpid()) finalize_(nullptr, 0);
  }

  Place place() const { return place_; }

  Table allgather(Bytes mine, Duration timeout) {
    const std::string key = fmt::format("latecomer-{}", rounds_++);
    pmix_value_t value{.type = PMIX_BYTE_OBJECT};
    value.data.bo = {reinterpret_cast<char*>(mine.data()), mine.size()};
    check(LC_PMIX(PMIx_Put)(PMIX_GLOBAL, key.c_str(), &value), "publish this rank's address");
    check(LC_PMIX(PMIx_Commit)(), "publish this rank's address");
    fence(timeout);
    Table records;
    for (JobRank rank = 0; rank < place_.size; ++rank) {
      const auto theirs = get(rank, key.c_str(), PMIX_BYTE_OBJECT);
      records.add(std::as_bytes(std::span(theirs->data.bo.bytes, theirs->data.bo.size)));
    }
    return records;
  }

 private:
  using Outcome = std::promise<pmix_status_t>;

  std::unique_ptr<pmix_value_t, ValueDeleter> get(pmix_rank_t rank, const char* key,
                                                  pmix_data_type_t type) const {
    pmix_proc_t process = self_;
    process.rank = rank;
    pmix_value_t* raw = nullptr;
    check(get_(&process, key, nullptr, 0, &raw), fmt::format("read {}", key));
    std::unique_ptr<pmix_value_t, ValueDeleter> value(raw);
    check(value->type == type ? PMIX_SUCCESS : PMIX_ERR_TYPE_MISMATCH, fmt::format("read {}", key));
    return value;
  }

  // Not every launcher honours PMIX_TIMEOUT, so we keep the time ourselves.
  void fence(Duration timeout) const {
    static const pmix_info_t collect{.key = PMIX_COLLECT_DATA,
                                     .value = {.type = PMIX_BOOL, .data = {.flag = true}}};
    const auto finish = [](pmix_status_t status, void* outcome) {
      std::unique_ptr<Outcome>(static_cast<Outcome*>(outcome))->set_value(status);
    };
    auto* outcome = new Outcome;  // `finish` may come long after we have given up.
    auto done = outcome->get_future();
    const pmix_status_t started = LC_PMIX(PMIx_Fence_nb)(nullptr, 0, &collect, 1, finish, outcome);
    if (started != PMIX_SUCCESS) {
      finish(started == PMIX_OPERATION_SUCCEEDED ? PMIX_SUCCESS : started, outcome);
    }
    if (done.wait_for(timeout) != std::future_status::ready) {
      throw Error(LC_ERR_STARTUP,
                  "some rank did not call lc_init within the start-up timeout, but PMIx does not "
                  "say which");
    }
    check(done.get(), "meet the other ranks");
  }

  decltype(PMIx_Get)* get_ = LC_PMIX(PMIx_Get);
  decltype(PMIx_Finalize)* finalize_ = LC_PMIX(PMIx_Finalize);
  pid_t owner_ = ::getpid();  // Not a forked child.
  pmix_proc_t self_{};
  Place place_;
  uint32_t rounds_ = 0;
};

class PmixExchange : public Exchange {
 public:
  PmixExchange(Session& session, Duration timeout) : session_(session), timeout_(timeout) {}

  Place place() const override { return session_.place(); }
  Table allgather(ByteView mine) override {
    return session_.allgather({mine.begin(), mine.end()}, timeout_);
  }

 private:
  Session& session_;
  Duration timeout_;
};

}  // namespace

std::unique_ptr<Exchange> open_pmix_exchange(const Settings& settings) {
  static Session session;
  return std::make_unique<PmixExchange>(session, settings.startup_timeout);
}

Place visit_pmix(const Settings& settings) {
  Session session;
  session.allgather(Bytes(1), settings.startup_timeout);
  return session.place();
}

}  // namespace lc::bootstrap
