#include "status/node_view.hpp"

namespace lc::status {

std::optional<NodeView> NodeView::open(std::shared_ptr<Fd> file, uint32_t generation) {
  std::optional<Directory> directory = read_directory(file->get(), generation);
  if (!directory) return std::nullopt;
  return NodeView(std::move(file), std::move(*directory));
}

// What cannot be read stays zero, which is valid for everything in the file.
template <typename T>
std::vector<T> NodeView::copy(uint64_t offset, size_t count) const {
  std::vector<T> items(count);
  std::ignore = ::pread(file_->get(), items.data(), count * sizeof(T), static_cast<off_t>(offset));
  return items;
}

NodeView::Progress NodeView::progress() const {
  const auto ledger = copy<protocol::Ledger>(directory_.places.ledger);
  return {ledger[0].frozen() ? ledger[0].committed()
                             : std::max(ledger[0].committed(), ledger[0].last_decided_alone()),
          ledger[0].frozen()};
}

protocol::CommStats NodeView::stats() const {
  return copy<protocol::CommStats>(directory_.places.stats).front();
}

protocol::MechanismUses NodeView::mechanism_uses() const {
  return copy<protocol::Ledger>(directory_.places.ledger).front().mechanisms().uses();
}

std::vector<shm::LateCount> NodeView::late_counts() const {
  std::vector<shm::LateCount> counts;
  for (const shm::RankState& rank_state :
       copy<shm::RankState>(directory_.places.rank_states, directory_.locals.size()))
    counts.push_back(rank_state.late);
  return counts;
}

std::vector<Time> NodeView::waits_in_mpi() const {
  std::vector<Time> times;
  for (const shm::RankState& rank_state :
       copy<shm::RankState>(directory_.places.rank_states, directory_.locals.size()))
    times.emplace_back(std::max<int64_t>(rank_state.in_mpi_since_ns, 0));
  return times;
}

NodeView::Attendance NodeView::attendance(Seq seq) const {
  const std::vector<Directory::Local>& locals = directory_.locals;
  Attendance attendance;
  std::vector<bool> here(locals.size());
  const auto note = [&](Seq entered_seq, size_t index, const protocol::Operation& operation,
                        Time entered) {
    if (seq == 0 || entered_seq != seq || index >= locals.size()) return;
    here[index] = true;
    if (entered < attendance.first && operation.well_formed()) attendance.call = operation.call;
    attendance.first = std::min(attendance.first, entered);
    attendance.last = std::max(attendance.last, entered);
  };
  const size_t slot = seq % protocol::kWindow;
  for (const shm::Entry& entry : copy<shm::Entry>(directory_.places.entries[slot], locals.size()))
    note(entry.seq, entry.local_index, entry.operation, entry.entered);
  const uint64_t posts_offset = directory_.places.posts[slot];
  const auto posts = copy<shm::Post>(posts_offset, posts_offset == 0 ? 0 : locals.size());
  for (size_t index = 0; index < posts.size(); ++index)
    note(posts[index].seq, index, {posts[index].call}, posts[index].entered);
  for (size_t index = 0; index < locals.size(); ++index) {
    if (!here[index]) attendance.absent.push_back(locals[index]);
  }
  return attendance;
}

}  // namespace lc::status
