#include "base/loaded_object.hpp"

#include <dlfcn.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace {
int allocations_left = -1;  // No limit.
}  // namespace

// The C library's own allocations must fail too.
extern "C" void* __libc_malloc(size_t bytes);
extern "C" [[gnu::visibility("default")]] void* malloc(size_t bytes) noexcept {
  if (allocations_left == 0) return nullptr;
  if (allocations_left > 0) --allocations_left;
  return __libc_malloc(bytes);
}

namespace lc {
namespace {

std::vector<LoadedObject> all_with(int allocations) {
  std::vector<LoadedObject> objects;
  allocations_left = allocations;
  try {
    objects = LoadedObject::all();
  } catch (const std::bad_alloc&) {
    // There are none, then.
  }
  allocations_left = -1;
  return objects;
}

TEST(LoadedObjects, AreAllListedOrTheLackOfMemoryIsThrown) {
  int allocations = 0;
  while (all_with(allocations).empty()) ASSERT_LT(++allocations, 100);
  EXPECT_GT(allocations, 0);
  const std::vector<LoadedObject> objects = all_with(allocations);
  EXPECT_TRUE(objects.front().holds(&allocations_left));
  size_t count = 0;
  for (const link_map* each = _r_debug.r_map; each != nullptr; each = each->l_next) ++count;
  EXPECT_EQ(objects.size(), count);
}

TEST(LoadedObjects, StayWhileTheyAreVisited) {
  void* library = dlopen("libanl.so.1", RTLD_NOW);
  ASSERT_NE(library, nullptr);
  std::atomic<bool> is_closed = false;
  std::jthread closer;
  LoadedObject::for_each([&](const LoadedObject& object) {
    if (object.soname() != "libanl.so.1") return;
    closer = std::jthread([&] { is_closed = dlclose(library) == 0; });
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    EXPECT_FALSE(is_closed);
    EXPECT_FALSE(object.exported_symbols().empty());
  });
  ASSERT_TRUE(closer.joinable());
}

}  // namespace
}  // namespace lc
