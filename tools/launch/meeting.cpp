#include "launch/meeting.hpp"

namespace lc::launch {

bootstrap::Rendezvous rendezvous_of(const Options& options, const Settings& settings) {
  bootstrap::Rendezvous rendezvous{.noun = "node",
                                   .member = options.launcher,
                                   .members = options.launchers,
                                   .ranks = options.ranks,
                                   .nodes = options.emulated_nodes};
  if (options.launchers > 1) {
    const auto address = bootstrap::parse_host_port(options.rendezvous);
    if (!address) throw Error(LC_ERR_ARGUMENT, "several --nodes need --rendezvous HOST:PORT");
    rendezvous.address = *address;
    rendezvous.name = options.replacement
                          ? bootstrap::replacements_job_name(settings)
                          : bootstrap::founders_job_name(settings, options.launchers);
    rendezvous.name.given ^= options.ticket;
  }
  return rendezvous;
}

MetLaunchers meet_launchers(bootstrap::Rendezvous rendezvous, const Options& options,
                            const Settings& settings, const Overseer& overseer, Ticket& ticket) {
  rendezvous.moved_to = overseer.rendezvous;
  rendezvous.has_spares = options.has_spares;
  if (options.max_restarts == 0) {
    bootstrap::JoinResult joined = bootstrap::form_tree(rendezvous, settings);
    return {{rendezvous, settings, std::move(joined.welcome), std::move(joined.port)},
            std::move(joined.tree)};
  }
  using enum bootstrap::Role;
  const auto founding = options.stands_in ? kStandIn : kFounder;
  bool told = false;
  const auto note = [&](bootstrap::Reach reach) {
    const bool is_met = reach == bootstrap::Reach::kMet;
    if (options.replacement) ticket.follow_job(is_met && !told);
    if (std::exchange(told, is_met) != is_met) overseer.tell(Calling{is_met});
  };
  return {
      {rendezvous, settings, options.replacement ? kReplacement : founding, options.command, note}};
}

}  // namespace lc::launch
