#include "runtime/trace.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <map>
#include <utility>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/folder.hpp"
#include "base/hash.hpp"
#include "base/out_of_memory.hpp"

namespace lc::runtime {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestPollingGap = 20us;
constexpr uint64_t kRowsInAWrite = 64;
constexpr int kVersion = 4;
constexpr const char* kEndMark = "0,end,0\n";

// A workload numbers its ranks node by node, which a job need not.
size_t place_in_workload(const bootstrap::Roster& roster) {
  const uint32_t own = roster.node_of[roster.self];
  return std::ranges::count_if(roster.node_of, [own](uint32_t node) { return node < own; }) +
         std::count(roster.node_of.begin(), roster.node_of.begin() + roster.self, own);
}

// `ranks_per_node` is the size of node that most ranks are on.
std::string keys_of_ranks(const bootstrap::Roster& roster) {
  std::vector<uint32_t> sizes(roster.hosts.size());
  for (const uint32_t node : roster.node_of) ++sizes[node];
  std::map<uint32_t, uint32_t, std::greater<>> ranks_by_size;
  for (const uint32_t size : sizes) ranks_by_size[size] += size;
  const auto ranks = [](const auto& entry) { return entry.second; };
  const uint32_t usual = std::ranges::max_element(ranks_by_size, {}, ranks)->first;
  const bool is_even = sizes.back() <= usual &&
                       std::count(sizes.begin(), sizes.end() - 1, usual) == std::ssize(sizes) - 1;
  return fmt::format("ranks = {}\nranks_per_node = {}\n", roster.cards.size(), usual) +
         (is_even ? "" : fmt::format("node_ranks = [{}]\n", fmt::join(sizes, ", ")));
}

std::string program_name() {
  std::string name = program_invocation_short_name;
  std::ranges::replace_if(
      name, [](unsigned char letter) { return !std::isalnum(letter); }, '_');
  return name;
}

// As in the C API.
const char* allreduce_name(const Request& request, bool blocking) {
  if (request.shared_result) return blocking ? "allreduce_shared" : "iallreduce_shared";
  return blocking ? "allreduce" : "iallreduce";
}

std::string calls_file(size_t place) { return fmt::format("calls-{}.csv", place); }

std::string id_of(const bootstrap::Roster& roster) {
  const bootstrap::BusinessCard& first = roster.cards.front();
  return fmt::format("{:08x}", static_cast<uint32_t>(mix(first.pid, first.heap_fd.file_id)));
}

std::string head_of_calls(const bootstrap::Roster& roster) {
  return fmt::format("busy_ns,call,bytes\n0,job-{},0\n", id_of(roster));
}

// A disk of the node's own may have files for places that are now elsewhere. On a shared one their
// ranks move them to the same folder, so we cannot take a new file, and stop at a sign of those.
void set_aside_other_places(const Fd& from, const std::string& aside,
                            const bootstrap::Roster& roster) {
  const uint32_t node = roster.node_of[roster.self];
  if (std::ranges::find(roster.node_of, node) - roster.node_of.begin() != roster.self) return;
  std::set<std::string> names = names_in(std::filesystem::path(aside).parent_path());
  const size_t first = place_in_workload(roster);
  for (auto count = std::ranges::count(roster.node_of, node); count > 0; --count)
    names.erase(calls_file(first + count - 1));
  const std::string ours = head_of_calls(roster);
  const auto move = [&](const char* name) {
    return ::renameat2(from.get(), name, open_log_folder(aside).get(), name, RENAME_NOREPLACE) == 0;
  };
  for (size_t place = 0; place < roster.cards.size(); ++place) {
    const std::string name = calls_file(place);
    if (!names.contains(name)) continue;
    const Fd file(
        ::openat(from.get(), name.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
    std::string head = ours;  // So one that is still being written counts as this job's.
    if (::read(file.get(), head.data(), head.size()) < 0 || head == ours || !move(name.c_str()))
      return;
    if (name == calls_file(0) && names.contains("trace.toml")) move("trace.toml");
  }
}

// Each rank moves the file that it is about to replace, and rank 0 those that no rank will.
void set_aside_earlier_job(const LogFolder& folder, const bootstrap::Roster& roster) {
  const Fd from = open_log_folder(std::filesystem::path(folder.named) / folder.ours);
  const std::string aside = folder.path_of("earlier-" + id_of(roster));
  const auto move = [&](const std::string& name) {
    if (::faccessat(from.get(), name.c_str(), F_OK, 0) != 0) return false;
    const Fd to = open_log_folder(aside);
    if (!to ||
        (::renameat(from.get(), name.c_str(), to.get(), name.c_str()) != 0 && errno != ENOENT))
      throw_errno(LC_ERR_RESOURCE, "move the earlier recording to " + aside);
    return true;
  };
  if (roster.self == 0) {
    move("trace.toml");
    for (size_t place = roster.cards.size(); move(calls_file(place));) ++place;
  }
  move(calls_file(place_in_workload(roster)));
  if (roster.hosts.size() > 1) set_aside_other_places(from, aside, roster);
}

// Of a halo. One that may reach every rank could be a transpose, which scales quite differently.
bool is_among_neighbours(size_t blocks, size_t ranks) {
  constexpr size_t kFaces = 6;
  constexpr size_t kFacesEdgesAndCorners = 26;
  return blocks <= kFaces || (blocks <= kFacesEdgesAndCorners && blocks + 1 < ranks);
}

}  // namespace

Trace::Trace(const LogFolder& folder, const bootstrap::Roster& roster, LogFile::Need need)
    : job_ranks_(roster.cards.size()), left_at_(monotonic_now()) {
  if (need == LogFile::Need::kRequired) set_aside_earlier_job(folder, roster);
  if (roster.self == 0) {
    LogFile keys(folder, "trace.toml",
                 fmt::format("version = {}\nname = \"{}\"\n{}", kVersion, program_name(),
                             keys_of_ranks(roster)),
                 need);
    keys.hurry(need == LogFile::Need::kOptional);
  }
  file_.emplace(folder, calls_file(place_in_workload(roster)), head_of_calls(roster), need,
                kEndMark);
}

Trace::~Trace() {
  if_memory_allows([&] { write_other_bytes(); });
}

void Trace::write_other_bytes() {
  if (other_bytes_ > 0)
    file_->write(fmt::format("{},other,{}\n", busy_.count(), std::exchange(other_bytes_, 0)));
  if (sends_ > 0) {
    file_->write(fmt::format("{},sends-{},{}\n", busy_.count(), std::exchange(sends_, 0),
                             std::exchange(sent_bytes_, 0)));
  }
}

void Trace::note_wait(Duration time) {
  const std::lock_guard lock(mutex_);
  left_at_ = std::min(left_at_ + time, monotonic_now());
}

void Trace::note_other_bytes(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  other_bytes_ += bytes;
}

void Trace::note_sends(uint64_t sends, uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  sends_ += sends;
  sent_bytes_ += bytes;
}

void Trace::enter(bool polling) {
  const std::lock_guard lock(mutex_);
  const Duration away = monotonic_now() - left_at_;
  const bool still_polling = std::exchange(was_polling_, polling) && polling;
  if (threads_inside_++ == 0 && !(still_polling && away < kLongestPollingGap)) busy_ += away;
}

void Trace::leave() {
  const std::lock_guard lock(mutex_);
  if (--threads_inside_ == 0) left_at_ = monotonic_now();
}

void Trace::note(const Request& request, size_t ranks, bool blocking) {
  const protocol::Call& call = request.call;
  const bool is_halo = call.kind == protocol::Kind::kHalo;
  uint64_t bytes = is_halo ? 0 : call.vector_bytes(ranks);
  for (const lc_tagged_send& send : request.sends) bytes += send.bytes;
  const bool is_played = is_halo ? is_among_neighbours(request.sends.size(), ranks)
                                 : call.kind == protocol::Kind::kAllreduce;
  if (ranks != job_ranks_ || !is_played) return note_other_bytes(ranks > 1 ? bytes : 0);

  const std::lock_guard lock(mutex_);
  write_other_bytes();
  const std::string row = fmt::format("{},{},{}\n", busy_.count(),
                                      is_halo ? "halo" : allreduce_name(request, blocking), bytes);
  file_->write(row);
  // The first rows go at once, or an early crash would leave no step.
  if (++rows_ < kRowsInAWrite || rows_ % kRowsInAWrite == 0) file_->flush();
}

}  // namespace lc::runtime
