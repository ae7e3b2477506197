#include "runtime/job.hpp"

namespace lc::test {

namespace {

std::optional<latecomer::Communicator> the_world;

class LeaveTheJob : public ::testing::Environment {
  void TearDown() override { the_world.reset(); }
};

const auto* const kRegistered = ::testing::AddGlobalTestEnvironment(new LeaveTheJob);

}  // namespace

latecomer::Communicator& Job::world() {
  if (!the_world) the_world = latecomer::Communicator::init();
  return *the_world;
}

}  // namespace lc::test
