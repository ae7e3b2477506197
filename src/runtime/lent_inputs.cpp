#include "runtime/lent_inputs.hpp"

#include <csignal>

#include "base/error.hpp"
#include "base/limits.hpp"

namespace lc::runtime {

LentInputs::~LentInputs() {
  if (!thread_.joinable()) return;
  stopping_ = true;
  memory_.header().direct_reads.lenders.wake();
  thread_.join();
}

bool LentInputs::lend(Seq seq, ByteView input, shm::Address spare) {
  std::byte* spare_data = memory_.at(spare, input.size()).data();
  const std::lock_guard lock(mutex_);
  if (memory_.header().direct_reads.refused.load() || !has_thread()) return false;
  shm::PrivateMemory::Loan of_process = own_memory().lend(input);
  if (!of_process) return false;
  loans_[seq % protocol::kWindow] = {seq, input, spare, spare_data, std::move(of_process)};
  newest_ = seq;
  return true;
}

void LentInputs::take_back(Seq last) noexcept {
  if (newest_ == 0) return;
  const std::lock_guard lock(mutex_);
  for (Loan& loan : loans_) {
    if (loan.seq <= last) loan.of_process.reset();
  }
  if (newest_ <= last) newest_ = 0;
}

// Under `ulimit -v`, its stack could take the room that a later call needs.
bool LentInputs::has_thread() {
  try {
    if (!thread_.joinable() && address_space_limit_bytes() == kUnlimited)
      thread_.start("lc-lender", [this] { stage_once_refused(); });
  } catch (const Error&) {
    // Staging needs no thread.
  }
  return thread_.joinable();
}

void LentInputs::stage_once_refused() {
  shm::DirectReadHints& hints = memory_.header().direct_reads;
  const auto has_news = [&] { return stopping_ || hints.refused.load(); };
  while (!has_news()) hints.lenders.sleep_unless(has_news, std::chrono::hours(1));
  if (stopping_) return;

  // The program may provide a page only when it is touched.
  sigset_t faults{};
  sigaddset(&faults, SIGSEGV);
  sigaddset(&faults, SIGBUS);
  pthread_sigmask(SIG_UNBLOCK, &faults, nullptr);

  shm::LateCopies& copies = memory_.late_copies(local_index_);
  const std::lock_guard lock(mutex_);
  for (const Loan& loan : loans_) {
    if (!loan.of_process || !own_memory().copy_own(loan.input, loan.spare_data)) continue;
    copies.by_slot[loan.seq % protocol::kWindow] = {
        loan.seq, reinterpret_cast<uintptr_t>(loan.input.data()), loan.input.size(), loan.spare};
  }
  copies.made = true;
}

}  // namespace lc::runtime
