#include <cstring>

#include "base/out_of_memory.hpp"
#include "latecomer/extension.h"
#include "net/auth.hpp"
#include "runtime/api_support.hpp"
#include "runtime/buffer_table.hpp"
#include "runtime/lifecycle.hpp"
#include "runtime/rejoin.hpp"

using lc::protocol::Algorithm;
using namespace lc::runtime;

namespace {

const Communicator* with_rank(const lc_comm* comm, int rank) {
  const bool exists = rank >= 0 && rank < lc_comm_size(comm);
  return exists ? reinterpret_cast<const Communicator*>(comm) : nullptr;
}

// A caller built against an older header passes a shorter struct.
lc_config full_config(const lc_config* given) {
  lc_config config = LC_CONFIG_INIT;
  if (!given) return config;
  require(given->struct_bytes >= sizeof given->struct_bytes,
          "the config must start as LC_CONFIG_INIT");
  std::memcpy(&config, given, std::min(given->struct_bytes, sizeof config));
  return config;
}

lc_status split_into(const char* function, lc_comm* comm, int color, int key,
                     const Algorithm* algorithm, lc_comm** part) {
  return guarded_collective(function, comm, [&](Communicator& parent) {
    check_or_refuse(parent, [&] {
      require(part != nullptr, "the pointer for the new communicator is null");
      *part = nullptr;
      require(algorithm != nullptr, "the algorithm is null, or from another version");
    });
    *part = wrap(split(parent, color, key, *algorithm));
  });
}

}  // namespace

const char* lc_version() { return LATECOMER_VERSION; }

lc_status lc_init(const lc_config* config, lc_comm** world) {
  return guarded(__func__, nullptr, [&] {
    require(world != nullptr, "the pointer for the communicator is null");
    *world = nullptr;
    *world = wrap(join_job(full_config(config)));
  });
}

lc_status lc_comm_free(lc_comm* comm) {
  if (!comm || unwrap_inherited(comm).process()->inherited()) return LC_OK;
  return guarded(__func__, nullptr, [&] {
    auto keeper = Communicator::give_to_keeper(std::unique_ptr<Communicator>(&unwrap(comm)));
    close(**keeper);
    // A failed world is freed in the middle of a run, so the one that ends well is left to tell.
    if ((*keeper)->failure_told()) return;
    const std::weak_ptr<Process> process = (*keeper)->process();
    keeper.reset();  // The last one closes the recordings.
    if (process.expired() && lc::LogLosses::take_untold()) {
      throw lc::Error(LC_ERR_RESOURCE,
                      "a recording is cut short, and standard error names its file. The "
                      "communicator is freed, and every result is right");
    }
  });
}

int lc_comm_rank(const lc_comm* comm) {
  return comm ? static_cast<int>(with_rank(comm, 0)->group().info.rank) : -1;
}

int lc_comm_size(const lc_comm* comm) {
  return comm ? reinterpret_cast<const Communicator*>(comm)->group().members.size() : 0;
}

uint64_t lc_comm_id(const lc_comm* comm) {
  const Communicator* found = with_rank(comm, 0);
  if (!found) return 0;
  const lc::CommId id = found->group().id();
  const lc::net::JobKey& key = found->process()->roster().key;
  return lc::WireReader(lc::net::compute_mac(key, "id", {lc::net::bytes_of(id)})).get<uint64_t>();
}

int lc_comm_job_rank(const lc_comm* comm, int rank) {
  const Communicator* found = with_rank(comm, rank);
  return found ? static_cast<int>(found->group().members[rank]) : -1;
}

int lc_comm_node(const lc_comm* comm, int rank) {
  const Communicator* found = with_rank(comm, rank);
  return found ? static_cast<int>(found->group().layout().node_of(rank)) : -1;
}

const char* lc_comm_host(const lc_comm* comm, int rank) {
  const Communicator* found = with_rank(comm, rank);
  return found ? found->process()->host_of(found->group().members[rank]).c_str() : nullptr;
}

const char* lc_comm_transport(const lc_comm* comm) {
  const Communicator* found = with_rank(comm, 0);
  return found ? found->process()->transport_text().c_str() : nullptr;
}

lc_status lc_comm_split(lc_comm* comm, int color, int key, lc_comm** part) {
  return split_into(__func__, comm, color, key, &Algorithm::kLatecomer, part);
}

lc_status lc_comm_dup(lc_comm* comm, lc_comm** copy) {
  return split_into(__func__, comm, 0, 0, &Algorithm::kLatecomer, copy);
}

lc_status lc_comm_create(lc_comm* comm, const int* ranks, size_t rank_count,
                         lc_allgather_fn allgather, void* context, lc_comm** part) {
  return guarded(__func__, comm, [&] {
    require(part != nullptr, "the pointer for the new communicator is null");
    *part = nullptr;
    require(ranks != nullptr && allgather != nullptr, "the list or the allgather is null");
    const Group& group = unwrap(comm).group();
    require(rank_count <= group.members.size(), "the list is longer than the communicator");
    std::vector<lc::Rank> members;
    std::vector<bool> listed;
    // The other members wait in the allgather.
    lc::retry_on_bad_alloc([&] {
      members.assign(ranks, ranks + rank_count);
      listed.resize(group.members.size());
    });
    for (const lc::Rank rank : members) {
      require(rank < listed.size() && !listed[rank],
              "a listed rank does not exist, or is there twice");
      listed[rank] = true;
    }
    require(listed[group.info.rank], "this rank is not in the list");
    *part = wrap(create(unwrap(comm), members, {allgather, context}));
  });
}

lc_status lc_note_wait(lc_comm* comm, double seconds) {
  return guarded(__func__, comm,
                 [&] { unwrap(comm).process()->note_wait(lc::from_seconds("the wait", seconds)); });
}

int64_t* lc_mpi_wait_word(lc_comm* comm) {
  const Group& group = unwrap_inherited(comm).group();
  return &group.memory->rank_state(group.local_index()).in_mpi_since_ns;
}

lc_status lc_note_unseen_bytes(lc_comm* comm, uint64_t bytes) {
  return guarded(__func__, comm, [&] {
    if (Trace* trace = unwrap(comm).process()->trace()) trace->note_other_bytes(bytes);
  });
}

lc_status lc_note_unseen_sends(lc_comm* comm, uint64_t sends, uint64_t bytes) {
  return guarded(__func__, comm, [&] {
    if (Trace* trace = unwrap(comm).process()->trace()) trace->note_sends(sends, bytes);
  });
}

lc_status lc_comm_dup_with_algorithm(lc_comm* comm, const char* version, const void* algorithm,
                                     lc_comm** copy) {
  if (!version || std::strcmp(version, lc_version()) != 0) algorithm = nullptr;
  return split_into(__func__, comm, 0, 0, static_cast<const Algorithm*>(algorithm), copy);
}

lc_status lc_flush_paths(lc_comm* comm) {
  return guarded(__func__, comm, [&] { unwrap(comm).process()->paths().flush(); });
}

lc_status lc_comm_failure(lc_comm* comm, lc_failure* failure) {
  return guarded(__func__, comm, [&] {
    require(failure != nullptr, "the pointer for the failure is null");
    *failure = unwrap(comm).failure();
    if (failure->cause != LC_CAUSE_NONE) unwrap(comm).failure_told() = true;
  });
}

lc_status lc_comm_suspicion(lc_comm* comm, lc_suspicion* suspicion) {
  return guarded(__func__, comm, [&] {
    require(suspicion != nullptr, "the pointer for the suspicion is null");
    *suspicion = unwrap(comm).suspicion();
  });
}

lc_status lc_comm_on_failure(lc_comm* comm, lc_failure_fn notify, void* context) {
  return guarded(__func__, comm, [&] { unwrap(comm).monitor().listen({notify, context}); });
}

int lc_find_survivors(lc_comm* comm, int* survives) {
  const lc::protocol::Outcome* outcome = unwrap(comm).monitor().outcome();
  if (outcome == nullptr) return 0;
  const int self = lc_comm_rank(comm);
  const auto blamed = [&](int rank) {
    return std::ranges::count(outcome->complaint.blamed, static_cast<lc::Rank>(rank)) > 0;
  };
  for (int rank = 0; rank < lc_comm_size(comm); ++rank) {
    // Without a quorum, the list of suspects on other nodes may be incomplete.
    const bool known = outcome->agreed || lc_comm_node(comm, rank) == lc_comm_node(comm, self);
    survives[rank] = rank == self || (known && !blamed(self) && !blamed(rank)) ? 1 : 0;
  }
  return outcome->agreed ? 1 : 0;
}

lc_status lc_comm_abort(lc_comm* comm) {
  return guarded(__func__, comm, [&] { unwrap(comm).abort("it called lc_comm_abort"); });
}

lc_status lc_declare_overdue(lc_request* request) {
  return guarded(__func__, nullptr, [&] {
    require(request != nullptr, "the request is null");
    const auto& own = *reinterpret_cast<Request*>(request);
    const auto keeper = own.keeper.lock();
    if (own.pending()) unless_inherited(*own.comm).declare_overdue(own);
  });
}

lc_status lc_comm_await_verdict(lc_comm* comm) {
  return guarded(__func__, comm, [&] { await_verdict(unwrap(comm)); });
}

lc_status lc_comm_shrink(lc_comm* comm, lc_comm** survivors) {
  return guarded(__func__, comm, [&] {
    require(survivors != nullptr, "the pointer for the new communicator is null");
    *survivors = nullptr;
    *survivors = wrap(shrink(unwrap(comm)));
  });
}

lc_status lc_comm_withdraw(lc_comm* comm) {
  return guarded(__func__, comm, [&] { unwrap(comm).monitor().withdraw(); });
}

lc_status lc_comm_rejoin(lc_comm* comm, double timeout_s, lc_comm** world) {
  return guarded(__func__, comm, [&] {
    require(world != nullptr, "the pointer for the new communicator is null");
    *world = nullptr;
    *world = wrap(rejoin(unwrap(comm), lc::from_seconds("timeout_s", timeout_s)));
  });
}

lc_status lc_comm_missing(lc_comm* comm, const int** ranks, size_t* rank_count) {
  return guarded(__func__, comm, [&] {
    require(ranks != nullptr && rank_count != nullptr, "a pointer for the answer is null");
    *ranks = unwrap(comm).missing_ranks().data();
    *rank_count = unwrap(comm).missing_ranks().size();
  });
}

lc_status lc_comm_dump(lc_comm* comm, int fd) {
  return guarded(__func__, comm, [&] {
    if (::dprintf(fd, "%s", unwrap(comm).dump().c_str()) < 0)
      lc::throw_errno(LC_ERR_ARGUMENT, "write");
  });
}

lc_status lc_alloc(lc_comm* comm, uint64_t bytes, void** buffer) {
  return guarded(__func__, comm, [&] {
    require(buffer != nullptr, "the pointer for the buffer is null");
    *buffer = nullptr;
    *buffer = unwrap(comm).process()->heap().allocate(bytes);
  });
}

lc_status lc_free(lc_comm* comm, void* buffer) {
  return guarded(__func__, comm, [&] {
    if (!buffer || unwrap_inherited(comm).process()->inherited()) return;
    require(unwrap(comm).process()->heap().free(buffer), "this is not a buffer from lc_alloc");
  });
}

lc_status lc_keep_buffers(lc_comm* comm) {
  return guarded(__func__, comm, [&] { unwrap(comm).process()->keep_heap_until_exit(); });
}

lc_status lc_buffer_uses(lc_comm* comm, const void* data, uint64_t bytes, int* written,
                         int* used_by_others) {
  return guarded(__func__, comm, [&] {
    const auto [own, others] =
        buffer_table::uses_of({static_cast<const std::byte*>(data), bytes}, &unwrap(comm));
    *written = own.written || others.written ? 1 : 0;
    *used_by_others = others ? 1 : 0;
  });
}

lc_status lc_release(lc_comm* comm, const void* result) {
  return guarded(__func__, comm, [&] {
    if (!result || unwrap_inherited(comm).process()->inherited()) return;
    require(unwrap(comm).release(result), "this rank holds no such shared result");
  });
}
