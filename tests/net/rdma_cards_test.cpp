#include "net/rdma_cards.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace lc::net {
namespace {

namespace fs = std::filesystem;

TEST(RdmaCards, OnlyOneWhoseLinkIsUpCountsAndItsDriverNamesTheProvider) {
  const fs::path classes = testing::TempDir() + "classes-" + std::to_string(::getpid());
  const auto add_port = [&](const std::string& card, const char* port, const char* state) {
    const fs::path folder = classes / "infiniband" / card / "ports" / port;
    fs::create_directories(folder);
    std::ofstream(folder / "state") << state << '\n';
  };
  const auto found = [&] {
    const std::optional<RdmaCard> card = find_rdma_card(classes);
    return card ? card->name + " " + card->provider : "none";
  };
  EXPECT_EQ(found(), "none");
  add_port("mlx5_0", "1", "1: DOWN");
  add_port("mlx5_1", "1", "2: INIT");
  EXPECT_EQ(found(), "none");
  add_port("mlx5_1", "2", "4: ACTIVE");
  EXPECT_EQ(found(), "mlx5_1 verbs");
  fs::create_directories(classes / "infiniband/mlx5_1/device");
  fs::create_symlink("../../bus/pci/drivers/efa", classes / "infiniband/mlx5_1/device/driver");
  EXPECT_EQ(found(), "mlx5_1 efa");
  fs::create_directories(classes / "cxi/cxi0");
  EXPECT_EQ(found(), "cxi0 cxi");
  fs::remove_all(classes);
}

}  // namespace
}  // namespace lc::net
