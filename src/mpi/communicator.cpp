#include "mpi/communicator.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "base/fingerprint.hpp"
#include "mpi/blocking_call.hpp"
#include "mpi/newer_calls.hpp"
#include "mpi/right_mpi.hpp"
#include "mpi/session.hpp"

namespace lc::mpi {

namespace {

constexpr size_t kMostInUse = 128;
constexpr size_t kFewInUse = 8;
constexpr size_t kMostForRequests = 32;

// Nothing if some are from another job.
std::optional<std::vector<int>> world_ranks_of(MPI_Comm comm, int size) {
  std::vector<int> world_ranks = world_ranks_in(comm, size);
  if (std::ranges::count(world_ranks, MPI_UNDEFINED) > 0) return std::nullopt;
  return world_ranks;
}

std::vector<Neighbour> numbered(const std::vector<int>& ranks) {
  std::vector<Neighbour> neighbours;
  for (size_t block = 0; block < ranks.size(); ++block) {
    if (ranks[block] != MPI_PROC_NULL)
      neighbours.push_back({ranks[block], static_cast<int>(block)});
  }
  return neighbours;
}

// What is sent downwards arrives from above. Listing the sources in that order keeps the two blocks
// apart in a periodic dimension of one or two ranks, where both neighbours are the same rank.
Neighbourhood cartesian_neighbours(MPI_Comm comm) {
  int dimensions = 0;
  PMPI_Cartdim_get(comm, &dimensions);
  std::vector<int> ranks(2 * dimensions);
  for (int d = 0; d < dimensions; ++d)
    PMPI_Cart_shift(comm, d, 1, &ranks[2 * d], &ranks[2 * d + 1]);
  Neighbourhood neighbourhood{numbered(ranks), numbered(ranks)};
  std::ranges::reverse(neighbourhood.sources);
  std::ranges::stable_sort(neighbourhood.sources, {},
                           [](Neighbour source) { return source.block / 2; });
  return neighbourhood;
}

Neighbourhood graph_neighbours(MPI_Comm comm, int rank) {
  int count = 0;
  PMPI_Graph_neighbors_count(comm, rank, &count);
  std::vector<int> ranks(count);
  if (count > 0) PMPI_Graph_neighbors(comm, rank, count, ranks.data());
  return {numbered(ranks), numbered(ranks)};
}

Neighbourhood distributed_graph_neighbours(MPI_Comm comm) {
  int in = 0;
  int out = 0;
  int weighted = 0;
  PMPI_Dist_graph_neighbors_count(comm, &in, &out, &weighted);
  // MPI refuses null arrays, even for no neighbours.
  std::vector<int> sources(in + 1, MPI_PROC_NULL);
  std::vector<int> targets(out + 1, MPI_PROC_NULL);
  std::vector<int> weights(std::max(in, out) + 1);
  PMPI_Dist_graph_neighbors(comm, in, sources.data(), weights.data(), out, targets.data(),
                            weights.data());
  return {numbered(targets), numbered(sources)};
}

}  // namespace

int call_handler(MPI_Comm comm, int code, const std::string& text) {
  if (LossAlarm::InFileCall::holds) LossAlarm::instance().end_job(text.c_str());
  int has_world = 0;
  PMPI_Initialized(&has_world);
  if (comm == MPI_COMM_WORLD && has_world == 0) {  // As for a wait in a program of sessions.
    if (!LossAlarm::instance().program_handles_errors()) abort_job(MPI_COMM_NULL, text.c_str());
    LossAlarm::instance().note_error_raised();
    return code;
  }
  // A fatal handler may cut the text short, or be killed before it has printed anything.
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  PMPI_Comm_get_errhandler(comm, &handler);
  if (is_fatal(handler)) fmt::print(stderr, "latecomer: {}\n", text);
  PMPI_Errhandler_free(&handler);
  LossAlarm::instance().note_error_raised();
  PMPI_Comm_call_errhandler(comm, code);
  return code;
}

std::vector<int> world_ranks_in(MPI_Comm comm, int size) {
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Group world = MPI_GROUP_NULL;
  PMPI_Comm_group(comm, &group);
  PMPI_Comm_group(MPI_COMM_WORLD, &world);
  std::vector<int> ranks(size);
  std::vector<int> world_ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  PMPI_Group_translate_ranks(group, size, ranks.data(), world, world_ranks.data());
  PMPI_Group_free(&group);
  PMPI_Group_free(&world);
  return world_ranks;
}

Communicator::Communicator(lc_comm* world)
    : comm_(MPI_COMM_WORLD),
      rank_(lc_comm_rank(world)),
      size_(lc_comm_size(world)),
      disposition_(size_ == 1 ? Disposition::kOneRank : Disposition::kTaken),
      library_(world) {}

Communicator::Communicator(MPI_Comm comm, std::shared_ptr<CommPool> pool)
    : comm_(comm), pool_(std::move(pool)), origin_(origin_of(comm)) {
  int inter = 0;
  PMPI_Comm_test_inter(comm, &inter);
  PMPI_Comm_rank(comm, &rank_);
  PMPI_Comm_size(comm, &size_);
  if (origin_.of_a_session) disposition_ = Disposition::kNoWorld;
  if (size_ == 1) disposition_ = Disposition::kOneRank;
  if (inter) disposition_ = Disposition::kForeignComm;
}

Communicator::~Communicator() {
  if (pool_ && library_) pool_->park(library_, /*usable=*/!revoked_);
}

std::shared_ptr<Communicator> Communicator::for_one_request(
    const std::shared_ptr<Communicator>& parent, std::shared_ptr<CommPool> pool) {
  auto made = std::make_shared<Communicator>(parent->comm_, std::move(pool));
  made->parent_ = parent;
  {
    const std::lock_guard lock(parent->revoking_);
    std::erase_if(parent->children_, [](const auto& child) { return child.expired(); });
    parent->children_.push_back(made);
  }
  CommPool::Venue venue{parent->comm_};
  if (made->awaits_set_up() && !made->lease(kMostForRequests, venue))
    made->disposition_ = Disposition::kNoRoom;
  return made;
}

bool Communicator::on_one_node() {
  if (!on_one_node_) {
    const lc_comm* world = pool_ ? pool_->world() : library_;
    const auto members = world_ranks_of(comm_, size_);
    on_one_node_ = members && std::ranges::all_of(*members, [&](int member) {
                     return lc_comm_node(world, member) == lc_comm_node(world, members->front());
                   });
  }
  return *on_one_node_;
}

void Communicator::set_up(bool has_deadline) {
  if (!awaits_set_up() || set_up_error_) return;
  Session& session = *Session::current();
  CommPool::Venue venue{comm_};
  const auto lease_one = [&] { return lease(kMostInUse, venue); };
  if (origin_.name == 0 || !session.mailbox()) {
    if (!block_in_mpi(lease_one)) disposition_ = Disposition::kNoRoom;
    return;
  }
  const std::vector<int> members = world_ranks_in(comm_, size_);
  const auto loss = [&]() -> std::optional<std::string> {
    const LossAlarm& alarm = LossAlarm::instance();
    if (alarm.has_sounded() && alarm.has_lost_any(members)) return alarm.text();
    return std::nullopt;
  };
  Meeting meeting(*session.mailbox(), fingerprint_of(origin_.name, ++meetings_), members,
                  has_deadline ? session.deadline() : Duration(0), loss);
  venue.meeting = &meeting;
  if (!wait_clock.time(lease_one)) disposition_ = Disposition::kNoRoom;
  set_up_error_ = meeting.error();
}

void Communicator::set_up_if_cheap() {
  if (disposition_ != Disposition::kNotSetUp) return;
  CommPool::Venue venue{comm_};
  lease(kFewInUse, venue);
  if (disposition_ == Disposition::kForeignComm) return;
  origin_.name = fingerprint_of(world_ranks_in(comm_, 1).front(), venue.ballot.new_serial);
  note_origin(comm_, origin_);
}

// Returns false, and changes nothing, if a member has `limit` in use already.
bool Communicator::lease(size_t limit, CommPool::Venue& venue) {
  const auto members = world_ranks_of(comm_, size_);
  if (!members) {
    disposition_ = Disposition::kForeignComm;
    return true;
  }
  try {
    const Ulfm::Unheard unheard(comm_);
    if (Ulfm::is_on() && Ulfm::knows_of_a_loss(comm_))
      throw Error(LC_ERR_FAILED, "a member is lost");
    lc_comm* leased = pool_->lease(venue, *members, limit);
    if (!leased) return false;
    const std::lock_guard lock(revoking_);
    library_ = leased;
    if (revoked_) lc_comm_abort(library_);
    disposition_ = Disposition::kTaken;
  } catch (const Error&) {
    disposition_ = Disposition::kSetUpFailed;
  }
  return true;
}

const std::optional<Neighbourhood>& Communicator::neighbourhood() {
  if (neighbourhood_) return neighbourhood_;
  int topology = MPI_UNDEFINED;
  PMPI_Topo_test(comm_, &topology);
  if (topology == MPI_CART) neighbourhood_ = cartesian_neighbours(comm_);
  if (topology == MPI_GRAPH) neighbourhood_ = graph_neighbours(comm_, rank_);
  if (topology == MPI_DIST_GRAPH) neighbourhood_ = distributed_graph_neighbours(comm_);
  return neighbourhood_;
}

void Communicator::revoke() {
  const std::lock_guard lock(revoking_);
  if (revoked_.exchange(true)) return;
  if (library_) lc_comm_abort(library_);
  for (const auto& child : children_) {
    if (const auto alive = child.lock()) alive->revoke();
  }
}

void Communicator::pass_revocation_to(MPI_Comm copy) const {
  static const bool mpi_revokes = kOurKind == MpiKind::kOpenMpi && find_newer("Comm_is_revoked");
  if (copy == comm_) return;
  int revoked = revoked_ ? 1 : 0;
  if (mpi_revokes && !is_freed()) LC_REAL_NEWER(Comm_is_revoked)(comm_, &revoked);
  if (revoked != 0) LC_REAL_NEWER(Comm_revoke)(copy);
}

int Communicator::raise(const std::string& text) const {
  return raise_on(handle_for_errors(), text);
}

int Communicator::raise_failure(const std::string& text) const {
  lc_failure failure{};
  if ((Ulfm::is_on() || revoked_) && Session::current()) lc_comm_failure(library_, &failure);
  if (failure.cause != LC_CAUSE_LOST && failure.cause != LC_CAUSE_ABORTED) return raise(text);
  const int code = Ulfm::code_for(failure.cause, is_freed() ? MPI_COMM_NULL : comm_);
  return call_handler(handle_for_errors(), code, text);
}

std::shared_ptr<Communicator> known_as(MPI_Comm comm) {
  Session* session = Session::current();
  return session ? session->directory().find(comm) : nullptr;
}

bool is_fatal(MPI_Errhandler handler) {
#if defined(MPI_ERRORS_ABORT)
  const MPI_Errhandler aborts = MPI_ERRORS_ABORT;
#elif !defined(OPEN_MPI)
  const MPI_Errhandler aborts = MPI_ERRORS_ARE_FATAL;
#else  // The Open MPI that we run under may have it.
  static const auto aborts =
      static_cast<MPI_Errhandler>(dlsym(RTLD_DEFAULT, "ompi_mpi_errors_abort"));
#endif
  return handler == MPI_ERRORS_ARE_FATAL || handler == aborts;
}

int raise_for_request(MPI_Comm comm, const std::string& text) {
  return raise_on(Session::current() ? MPI_COMM_WORLD : comm, text);
}

int raise_on(MPI_Comm comm, const std::string& text) {
  // One code for all, because MPI has only so many and a failed communicator fails every call.
  static const int code = [] {
    // MPICH 4.0 garbles the string of a code that is added to a predefined class.
    int error_class = MPI_ERR_OTHER;
    int added = MPI_ERR_OTHER;
    PMPI_Add_error_class(&error_class);
    PMPI_Add_error_code(error_class, &added);
    return added;
  }();
  const std::string line = "latecomer: " + text;
  PMPI_Add_error_string(code, line.substr(0, MPI_MAX_ERROR_STRING - 1).c_str());
  return call_handler(comm, code, text);
}

}  // namespace lc::mpi
