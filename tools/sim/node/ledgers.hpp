#pragma once

#include <sys/mman.h>

#include "base/error.hpp"
#include "protocol/core/ledger.hpp"

namespace lc::sim {

// Every node's ledger. Few runs touch more than a tenth of one, so like the runtime's they lie in
// pages that cost nothing until they are used.
class Ledgers {
 public:
  explicit Ledgers(uint32_t nodes)
      : bytes_(nodes * sizeof(protocol::Ledger)),
        memory_(::mmap(nullptr, bytes_, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
    if (memory_ == MAP_FAILED) throw_errno(LC_ERR_RESOURCE, "map the nodes' ledgers");
    ::madvise(memory_, bytes_, MADV_NOHUGEPAGE);
  }
  Ledgers(const Ledgers&) = delete;
  ~Ledgers() { ::munmap(memory_, bytes_); }

  protocol::Ledger& of(NodeId node) { return static_cast<protocol::Ledger*>(memory_)[node]; }

 private:
  size_t bytes_;
  void* memory_;
};

}  // namespace lc::sim
