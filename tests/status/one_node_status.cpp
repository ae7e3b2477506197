// Prints what `latecomer status --json` would, if the node of one process had the machine to
// itself.

#include <fcntl.h>
#include <fmt/core.h>

#include <filesystem>

#include "base/clock.hpp"
#include "status/json.hpp"

int main(int argc, char** argv) {
  if (argc != 2) return EXIT_FAILURE;
  for (const auto& link :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", argv[1]))) {
    std::error_code gone;
    if (!read_symlink(link, gone).native().starts_with("/memfd:latecomer-comm")) continue;
    const auto file = std::make_shared<lc::Fd>(::open(link.path().c_str(), O_RDONLY | O_CLOEXEC));
    if (const auto view = lc::status::NodeView::open(file, 0)) {
      fmt::print("{}\n", lc::status::to_json_text(
                             {{lc::status::make_report({&*view, 1}, lc::monotonic_now())}}));
      return EXIT_SUCCESS;
    }
  }
  return EXIT_FAILURE;
}
