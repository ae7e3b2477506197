#pragma once

// A body may still be read after its operation has committed, and while the next one writes its
// memory. Such a copy is never used: a commit needs every node to have acknowledged, and a node
// that has takes no more. journal/bugs/second-copy-withdrawn-before-the-commit.md has the argument.

#ifdef __SANITIZE_THREAD__
extern "C" void AnnotateIgnoreReadsBegin(const char* file, int line);
extern "C" void AnnotateIgnoreReadsEnd(const char* file, int line);
#endif

namespace lc::net {

// Hides `read` from ThreadSanitizer, as a card's own reads are. It must not throw.
template <typename Read>
auto allowing_stale_reads(Read read) {
#ifdef __SANITIZE_THREAD__
  AnnotateIgnoreReadsBegin(__FILE__, __LINE__);
#endif
  const auto result = read();
#ifdef __SANITIZE_THREAD__
  AnnotateIgnoreReadsEnd(__FILE__, __LINE__);
#endif
  return result;
}

}  // namespace lc::net
