#include "base/thread.hpp"

#include <fmt/format.h>

#include <csignal>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "base/types.hpp"

namespace lc {

namespace {
constexpr size_t kStackBytes = 8 * kMiB;
}  // namespace

void BackgroundThread::start(const char* name, std::function<void()> body) {
  body_ = std::move(body);
  const auto run = [](void* function) -> void* {
    (*static_cast<std::function<void()>*>(function))();
    return nullptr;
  };
  sigset_t all{};
  sigset_t before{};
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  pthread_attr_t attributes{};
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackBytes);
  pthread_t thread{};
  int code = pthread_create(&thread, &attributes, run, &body_);
  // The program's thread-local variables lie in the stack, and may need a larger one.
  if (code == EINVAL) code = pthread_create(&thread, nullptr, run, &body_);
  pthread_attr_destroy(&attributes);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);

  if (code != 0) {
    const std::string action =
        fmt::format("start the thread {} (see ulimit -u){}", name, mention_address_space_limit());
    errno = code;
    throw_errno(LC_ERR_RESOURCE, action);
  }
  pthread_setname_np(thread, name);
  thread_ = thread;
}

}  // namespace lc
