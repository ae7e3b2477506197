#include "mpi/meeting.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "mpi/backlog.hpp"
#include "sum/unaligned.hpp"

namespace lc::mpi {

namespace {

constexpr uint64_t kStepOfGivingUp = 0;
// A suspension of the job is not held against the others.
constexpr Duration kLongestLook = std::chrono::milliseconds(100);

}  // namespace

void Mailbox::send(int rank, Address address, ByteView text) {
  Bytes bytes(sizeof address + text.size());
  sum::store(address, bytes.data());
  std::ranges::copy(text, bytes.begin() + sizeof address);
  const std::lock_guard lock(mutex_);
  Letter& letter = under_way_.emplace_back(Letter{std::move(bytes)});
  LC_REAL(Isend)
  (letter.bytes.data(), letter.bytes.size(), MPI_BYTE, rank, kTag, comm_, &letter.request);
}

bool Mailbox::is_sending(uint64_t meeting) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(under_way_, [&](const Letter& letter) {
    return !letter.is_incoming && sum::load<Address>(letter.bytes.data()).meeting == meeting;
  });
}

std::optional<Bytes> Mailbox::take(Address address) {
  const std::lock_guard lock(mutex_);
  const auto entry = arrived_.extract(address);
  return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
}

// A letter fails only if a rank is lost, and the meeting hears of that in another way.
void Mailbox::poll() {
  const std::lock_guard lock(mutex_);
  int found = 0;
  MPI_Message message = MPI_MESSAGE_NULL;
  MPI_Status status;
  LC_REAL(Improbe)(MPI_ANY_SOURCE, kTag, comm_, &found, &message, &status);
  if (found != 0) {
    int bytes = 0;
    PMPI_Get_count(&status, MPI_BYTE, &bytes);
    Letter& letter = under_way_.emplace_back(Letter{Bytes(bytes), /*is_incoming=*/true});
    PMPI_Imrecv(letter.bytes.data(), bytes, MPI_BYTE, &message, &letter.request);
  }
  for (auto letter = under_way_.begin(); letter != under_way_.end();) {
    int done = 0;
    const bool failed = LC_REAL(Test)(&letter->request, &done, MPI_STATUS_IGNORE) != MPI_SUCCESS;
    if (done != 0 && !failed && letter->is_incoming) {
      arrived_[sum::load<Address>(letter->bytes.data())].assign(
          letter->bytes.begin() + sizeof(Address), letter->bytes.end());
    }
    letter = done != 0 ? under_way_.erase(letter) : std::next(letter);
  }
}

Meeting::Meeting(Mailbox& mailbox, uint64_t name, std::vector<int> members, Duration deadline,
                 Loss loss)
    : mailbox_(mailbox),
      name_(name),
      members_(std::move(members)),
      deadline_(deadline),
      loss_(std::move(loss)) {
  int rank = 0;
  PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
  place_ = std::ranges::find(members_, rank) - members_.begin();
}

int Meeting::member_at(int distance) const {
  return members_[(place_ + std::ssize(members_) + distance) % std::ssize(members_)];
}

int Meeting::allgather(const void* mine, void* all, size_t bytes, void* context) {
  Meeting& self = *static_cast<Meeting*>(context);
  const int size = self.members_.size();
  auto* const blocks = static_cast<std::byte*>(all);
  std::memmove(blocks, mine, bytes);
  for (int held = 1; held < size; held *= 2) {
    const auto more = self.exchange(held, {blocks, std::min(held, size - held) * bytes});
    if (!more) return MPI_ERR_OTHER;
    std::ranges::copy(*more, blocks + held * bytes);
  }
  std::rotate(blocks, blocks + (size - self.place_) * bytes, blocks + size * bytes);
  self.deadline_ = Duration(0);  // All have come.
  return MPI_SUCCESS;
}

std::optional<Bytes> Meeting::exchange(int distance, ByteView own) {
  const Mailbox::Address address{name_, ++steps_};
  if (!error_) error_ = loss_();
  if (!error_) mailbox_.send(member_at(-distance), address, own);
  for (std::optional<Bytes> theirs; !error_; look_for_an_end(theirs ? -distance : distance)) {
    Backlog::advance();
    mailbox_.poll();
    if (!theirs) theirs = mailbox_.take(address);
    if (theirs && !mailbox_.is_sending(name_)) return theirs;
  }
  return std::nullopt;
}

void Meeting::look_for_an_end(int awaited) {
  const Time now = monotonic_now();
  waited_ += std::min<Duration>(now - last_look_, kLongestLook);
  last_look_ = now;
  if (const auto reason = mailbox_.take({name_, kStepOfGivingUp})) {
    give_up({reinterpret_cast<const char*>(reason->data()), reason->size()});
  } else if (deadline_ > Duration(0) && waited_ > deadline_) {
    give_up(fmt::format(
        "the deadline has passed in a communicator's first call: rank {} of the world waited in "
        "vain for rank {}, or for one for which that waits",
        member_at(0), member_at(awaited)));
  } else {
    error_ = loss_();
  }
}

void Meeting::give_up(const std::string& reason) {
  error_ = reason;
  for (int distance = 1; distance < std::ssize(members_); distance *= 2)
    mailbox_.send(member_at(-distance), {name_, kStepOfGivingUp}, std::as_bytes(std::span(reason)));
}

}  // namespace lc::mpi
