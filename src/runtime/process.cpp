#include "runtime/process.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <map>
#include <mutex>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "bootstrap/exchange.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/stage.hpp"
#include "bootstrap/transport_choice.hpp"
#include "net/socket.hpp"
#include "runtime/buffer_table.hpp"
#include "runtime/domains.hpp"
#include "shm/memory_budget.hpp"

namespace lc::runtime {

namespace {

// Both ends of a new pipe in one descriptor. Unlike an eventfd, other processes can open it.
Fd create_doorbell() {
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) throw_errno(LC_ERR_RESOURCE, "create a pipe");
  const Fd reading(ends[0]);
  const Fd writing(ends[1]);
  return import_fd(::getpid(), export_fd(reading));
}

// The program should keep a quarter of those that it was allowed.
void require_descriptors(uint32_t local_ranks, uint64_t for_each) {
  const uint64_t needed = local_ranks * for_each;
  if (needed > open_files_limit() / 4 * 3) net::raise_open_file_limit();
  if (needed < open_files_limit()) return;
  throw Error(LC_ERR_RESOURCE,
              fmt::format("with {} ranks on its node, a process needs over {} descriptors, but the "
                          "limit on open files (ulimit -n) is {}",
                          local_ranks, needed, open_files_limit()));
}

uint64_t wall_clock_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

Bytes own_cpus() {
  cpu_set_t cpus{};
  ::sched_getaffinity(::getpid(), sizeof cpus, &cpus);
  const ByteView bytes = std::as_bytes(std::span(&cpus, 1));
  return {bytes.begin(), bytes.end()};
}

void tell_once_why_apart(std::pair<JobRank, JobRank> ranks) {
  static std::atomic<bool> told = false;  // A rejoin makes a new Process.
  if (told.exchange(true)) return;
  fmt::print(stderr,
             "latecomer: ranks {} and {} are on one machine, but must use the network and not "
             "shared memory. Give their containers one network namespace "
             "and one user, or else different values of LATECOMER_NODE.\n",
             ranks.first, ranks.second);
}

template <typename Field>
void override_with(Field& field, uint64_t setting, const char* name, uint64_t least,
                   uint64_t most) {
  if (setting == 0) return;
  if (setting < least || setting > most) {
    throw Error(LC_ERR_ARGUMENT, fmt::format("{} must be from {} to {}", name, least, most));
  }
  field = setting;
}

protocol::Tuning tuning_from(const Settings& settings) {
  protocol::Tuning tuning;
  override_with(tuning.piece_bytes, settings.piece_bytes, "LATECOMER_PIECE_BYTES", 512,
                protocol::kOperationBytes);
  override_with(tuning.row_nodes, settings.row_nodes, "LATECOMER_ROW_NODES", 2, 1024);
  override_with(tuning.tree_radix, settings.tree_radix, "LATECOMER_TREE_RADIX", 2, 1024);
  override_with(tuning.engines, settings.engines, "LATECOMER_ENGINES", 1, protocol::kMostEngines);
  tuning.piece_forced = settings.piece_bytes != 0;
  tuning.row_forced = settings.row_nodes != 0;
  tuning.disabled = protocol::parse_mechanisms(settings.disable);
  tuning.scripted = protocol::Scripted::parse(settings.scripts);
  tuning.scripted.short_calls = tuning.scripted.halos = true;
  return tuning;
}

}  // namespace

Process::Process(const lc_config& config, Settings settings, Duration startup_timeout, bool rejoins,
                 bootstrap::Stage stage,
                 const std::function<std::unique_ptr<bootstrap::Exchange>()>& connect)
    : config_(config),
      given_settings_(settings),
      settings_(std::move(settings)),
      tuning_(tuning_from(settings_)) {
  bootstrap::Discovery discovery(connect(), settings_, rejoins, stage.command);
  settings_.startup_timeout = startup_timeout;
  auto [transport, heap_file, doorbell, agreement_socket] = join(discovery, rejoins, stage);
  local_files_.start_serving();
  stage_ = bootstrap::common_stage(roster_);
  bootstrap::note_world_made();
  // By the fullest node, so that ranks with the same limits all fail alike.
  std::vector<uint32_t> ranks_on(roster_.hosts.size());
  for (const uint32_t node : roster_.node_of) ++ranks_on[node];
  const uint32_t local_ranks = std::ranges::max(ranks_on);
  shm::require_room_for_an_operation(local_ranks, ranks_on.size() == 1);
  require_descriptors(local_ranks, 1 + (ranks_on.size() > 1) + local_files_.spans_containers());
  tuning_.small_bytes = protocol::small_bytes_for(
      std::ranges::min(roster_.cards, {}, &bootstrap::BusinessCard::safe_datagram_bytes)
          .safe_datagram_bytes);
  watchdog_ =
      std::make_unique<Watchdog>(roster_, *control_socket_, settings_, transport->doorkeeper());
  const auto self = std::make_shared<shm::LocalProcess>(std::move(heap_file), std::move(doorbell));
  local_processes_.emplace(roster_.self, self);
  open_local_processes();
  assign_domains();
  core_budget_ = CoreBudget::of(roster_);
  heap_ = std::make_shared<shm::Heap>(*self, shm::most_heap_bytes_shared(local_ranks),
                                      buffer_table::is_in_use);
  heap_at_fork_ = std::make_shared<ForkFollower>(*heap_);
  open_recordings();
  summary_ = std::make_unique<status::ExitSummary>(settings_.summary && roster_.self == 0,
                                                   roster_.hosts.size() > 1 ? transport_text_ : "");
  engine_ = std::make_unique<ProgressEngine>(
      ProgressEngine::Dependencies{settings_, tuning_, roster_, core_budget_, *self, *watchdog_,
                                   *paths_},
      std::move(transport),
      DatagramCarrier::start(std::move(agreement_socket), settings_, roster_));
  if (std::ranges::max(roster_.node_of) > 0) engine_->start();
}

Process::Offered Process::join(bootstrap::Discovery& discovery, bool rejoins,
                               bootstrap::Stage stage) {
  try {
    const net::Rails& rails = discovery.rails();
    const bootstrap::Roster& so_far = discovery.roster_so_far();
    if (discovery.node_spans_containers()) local_files_.open_socket(so_far.self, so_far.key);
    if (so_far.self == 0 && discovery.kept_apart()) tell_once_why_apart(*discovery.kept_apart());
    std::unique_ptr<net::Transport> transport = open_transport(discovery);
    control_socket_ = std::make_unique<net::DatagramSocket>(settings_, rails);
    std::unique_ptr<net::DatagramSocket> agreement_socket;
    if (settings_.over_tcp() && discovery.node_count() > 1)
      agreement_socket = DatagramCarrier::open_socket(settings_, rails, so_far.node_of.size());
    const StandIn stand_in(so_far, *control_socket_);
    world_file_ = shm::create_shared_file("latecomer-comm");
    Fd heap_file = shm::create_shared_file("latecomer-heap");
    Fd doorbell = create_doorbell();
    if (so_far.self == 0 && !discovery.does_any_rejoin())
      trace_folder_.skip_places_of_other_processes();
    if (stage.command != 0) stage.is_ahead = bootstrap::has_had_a_program(discovery.commands());
    roster_ = discovery.join(
        {transport->address(), control_socket_->endpoint(),
         control_socket_->safe_bytes(bootstrap::least_mtu(rails)), rejoins ? wall_clock_ms() : 0,
         stage, ::getpid(), export_fd(heap_file), export_fd(world_file_), export_fd(doorbell),
         trace_folder_.first_free_place(), discovery.node_spans_containers() ? own_cpus() : Bytes(),
         agreement_socket ? agreement_socket->endpoint().port : uint16_t{0},
         net::quickest_cipher()});
    return {std::move(transport), std::move(heap_file), std::move(doorbell),
            std::move(agreement_socket)};
  } catch (const std::exception&) {
    discovery.withdraw();
    throw;
  }
}

std::unique_ptr<net::Transport> Process::open_transport(bootstrap::Discovery& discovery) {
  bootstrap::TransportChoice choice = bootstrap::choose_transport(discovery, settings_);
  static std::atomic<bool> told = false;  // A rejoin makes a new Process.
  if (discovery.roster_so_far().self == 0 && discovery.node_count() > 1 && !told) {
    const std::string notice = bootstrap::notice_of_unused_card(choice, settings_);
    if (!notice.empty() && !told.exchange(true)) fmt::print(stderr, "latecomer: {}.\n", notice);
  }
  settings_.transport = choice.name;
  tuning_.over_sockets = settings_.over_tcp();
  transport_text_ = choice.describe();
  return std::move(choice.transport);
}

Fd Process::import_at_start(JobRank owner, ExportedFd file) const {
  try {
    return local_files_.open(owner, file,
                             [&](Duration waited) { return waited < settings_.startup_timeout; });
  } catch (const Error& error) {
    throw bootstrap::Interrupted(fmt::format("rank {} may have died: {}", owner, error.what()));
  }
}

// All at once, and now: a process's descriptors cannot be opened after it has died.
void Process::open_local_processes() {
  for (JobRank rank = 0; rank < roster_.cards.size(); ++rank) {
    if (roster_.node_of[rank] != roster_.node_of[roster_.self] || rank == roster_.self) continue;
    const bootstrap::BusinessCard& card = roster_.cards[rank];
    Fd heap = import_at_start(rank, card.heap_fd);
    // A single node has no engine to wake.
    Fd doorbell = roster_.hosts.size() > 1 ? import_at_start(rank, card.doorbell_fd) : Fd();
    local_processes_.emplace(
        rank, std::make_shared<shm::LocalProcess>(std::move(heap), std::move(doorbell)));
    if (local_files_.spans_containers())
      watchdog_->look_through(rank, import_at_start(rank, LocalFiles::kProcFolder));
  }
}

// One rank does it for all, since reading a large machine's topology takes long.
void Process::assign_domains() {
  const bool has_domains = engine::may_have_domains(local_processes_.size());
  if (local_processes_.begin()->first != roster_.self ||
      !(has_domains || tuning_.scripted.long_sums))
    return;
  std::vector<cpu_set_t> cpus;
  cpus.reserve(local_processes_.size());
  for (const auto& [rank, process] : local_processes_) cpus.push_back(cpus_of(roster_.cards[rank]));
  const auto assign = [&](const std::vector<uint32_t>& numbers, auto field) {
    auto number = numbers.begin();
    for (const auto& [rank, process] : local_processes_) std::invoke(field, *process) = *number++;
  };
  if (has_domains) assign(find_domains(cpus), &shm::LocalProcess::domain);
  if (tuning_.scripted.long_sums) assign(find_caches(cpus), &shm::LocalProcess::cache);
}

// Steps are matched between ranks by counting, so each world has files of its own. Only the first
// may fail for want of them: later, the job's state is at stake.
void Process::open_recordings() {
  const uint64_t rejoined_at_ms =
      std::ranges::max(roster_.cards, {}, &bootstrap::BusinessCard::rejoins_at_ms).rejoins_at_ms;
  const auto need = rejoined_at_ms == 0 ? LogFile::Need::kRequired : LogFile::Need::kOptional;
  std::string ours = rejoined_at_ms == 0 ? "" : fmt::format("rejoined-{}", rejoined_at_ms);
  paths_ = std::make_unique<shm::PathLog>(LogFolder{settings_.paths_dir, ours}, roster_.self, need);
  if (settings_.trace_dir.empty()) return;
  if (rejoined_at_ms == 0) ours = TraceFolder::name_of(earlier_recordings());
  trace_ = std::make_unique<Trace>(LogFolder{settings_.trace_dir, ours}, roster_, need);
}

// Not every rank need have been in all of them.
uint16_t Process::earlier_recordings() const {
  return std::ranges::max(roster_.cards, {}, &bootstrap::BusinessCard::recordings).recordings;
}

void Process::keep_recording() const {
  if (trace_) trace_folder_.keep(earlier_recordings());
}

void Process::hurry_recordings(bool on) {
  paths_->hurry(on);
  if (trace_) trace_->hurry(on);
}

void Process::keep_heap_until_exit() const {
  [[maybe_unused]] static const void* kept = nullptr;
  kept = new std::tuple(local_process(roster_.self), heap_, heap_at_fork_, kept);
}

void Process::note_wait(Duration time) {
  waited_elsewhere_ += time.count();
  if (trace_) trace_->note_wait(time);
}

std::shared_ptr<Fd> Process::take_world_file() {
  const JobRank lowest = local_processes_.begin()->first;
  Fd own = std::move(world_file_);
  if (lowest == roster_.self) return std::make_shared<Fd>(std::move(own));
  return std::make_shared<Fd>(import_at_start(lowest, roster_.cards[lowest].world_fd));
}

}  // namespace lc::runtime
