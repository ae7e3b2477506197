// Linked into a library that is built by profile_turns.py, whose compiler calls the two hooks below
// as every function starts and returns. They note the time during an engine's turns. Each turn that
// has counted anything is written out as its number of notes, its counts, and those notes.

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <string>
#include <utility>
#include <vector>

#include "engine/tally.hpp"

// A note has the counter's lower half, and above it the hook's caller within the library. Its top
// bit marks a return. No register but the flags may change.
asm(R"(
.macro HOOK name, bit
.pushsection .text
.globl \name
.hidden \name
.type \name, @function
\name:
  push %rcx
  push %rsi
  mov lc_next_note@gottpoff(%rip), %rsi
  mov %fs:(%rsi), %rcx
  test %rcx, %rcx
  jz 1f
  push %rax
  push %rdx
  lfence
  rdtsc
  mov %eax, (%rcx)
  mov 32(%rsp), %rax
  lea __ehdr_start(%rip), %rdx
  sub %rdx, %rax
  or $\bit, %eax
  mov %eax, 4(%rcx)
  add $8, %rcx
  mov %rcx, %fs:(%rsi)
  pop %rdx
  pop %rax
1:
  pop %rsi
  pop %rcx
  ret
.popsection
.endm
HOOK __fentry__, 0
HOOK __return__, 0x80000000
)");

extern "C" {
[[gnu::tls_model("initial-exec"), gnu::used]] thread_local uint64_t* lc_next_note = nullptr;
}

namespace {

// The standard containers may be the library's own, hooks and all. So they are used between turns.
struct CallLog {
  static constexpr size_t kMostNotesInTurn = 1 << 24;

  ~CallLog() {
    if (words.empty()) return;
    std::ofstream(std::string(path) + ".calls")
        .write(reinterpret_cast<const char*>(words.data()), std::ssize(words) * sizeof(uint64_t));
  }

  const char* path = std::getenv("RIG_TURNS");  // NOLINT(concurrency-mt-unsafe): before any thread.
  std::vector<uint64_t> notes = std::vector<uint64_t>(path != nullptr ? kMostNotesInTurn : 0);
  std::vector<uint64_t> words;
} call_log;

}  // namespace

// NOLINTBEGIN(*-reserved-identifier, readability-identifier-naming): as the linker's --wrap names
// them.
extern "C" {
[[gnu::weak, gnu::visibility("default")]] void __real_lc_turn_begins();
[[gnu::weak, gnu::visibility("default")]] void __real_lc_turn_ends(const lc::engine::Tally* tally);

void __wrap_lc_turn_begins() { lc_next_note = call_log.notes.data(); }

void __wrap_lc_turn_ends(const lc::engine::Tally* tally) {
  uint64_t* const end = std::exchange(lc_next_note, nullptr);
  if (end == nullptr) return;
  if (std::ranges::max(tally->counts) > 0) {
    call_log.words.push_back(end - call_log.notes.data());
    call_log.words.insert(call_log.words.end(), tally->counts.begin(), tally->counts.end());
    call_log.words.insert(call_log.words.end(), call_log.notes.data(), end);
  }
  // The turn log still marks the steps.
  __real_lc_turn_begins();
  __real_lc_turn_ends(tally);
}
}
// NOLINTEND(*-reserved-identifier, readability-identifier-naming)
