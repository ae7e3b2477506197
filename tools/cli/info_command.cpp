#include <fmt/format.h>

#include "base/settings.hpp"
#include "bootstrap/identity.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/transport_choice.hpp"
#include "cli/commands.hpp"
#include "launch/binding.hpp"
#include "net/rdma_cards.hpp"
#include "sum/reduction.hpp"

namespace lc::cli {
namespace {

void print_row(std::string_view label, std::string_view text) {
  fmt::print("{:<11}{}\n", label, text);
}

// The transport is opened, so that a setting that would stop a job shows here first.
void print_network(const Settings& settings) {
  const std::vector<bootstrap::Interface> interfaces = bootstrap::list_interfaces();
  const uint32_t ip = bootstrap::choose_ip(settings.interface, interfaces,
                                           {.default_ip = bootstrap::default_route_ip()});
  for (const bootstrap::Interface& interface : interfaces) {
    print_row("interface",
              fmt::format("{} {}{}", interface.name, bootstrap::ip_to_string(interface.ip),
                          interface.ip == ip ? " (first choice between machines)" : ""));
  }
  const std::optional<net::RdmaCard> card = net::find_rdma_card();
  print_row("RDMA card", card ? card->name : "none whose link is up");
  const bootstrap::TransportChoice choice = bootstrap::choose_transport_alone(settings, ip);
  print_row("transport", choice.describe());
  if (const std::string notice = notice_of_unused_card(choice, settings); !notice.empty())
    print_row("note", notice);
}

void run() {
  const Settings settings = load_settings(LC_CONFIG_INIT);
  print_row("version", lc_version());
  print_row("host", bootstrap::host_name());
  print_row("topology", launch::describe_topology());
  print_row("kernels", sum::kernel_set());
  print_network(settings);
  fmt::print("\n");
  for (const auto& [name, value] : describe(settings)) fmt::print("{}={}\n", name, value);
}

}  // namespace

void add_info_command(CLI::App& app) {
  app.add_subcommand("info", "Print this machine's topology, transport, kernels and settings")
      ->callback(run);
}

}  // namespace lc::cli
