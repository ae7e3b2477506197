#pragma once

// A launcher's first meeting with the others, at which it learns its ranks' numbers.

#include "launch/options.hpp"
#include "launch/overseer.hpp"
#include "launch/ticket.hpp"

namespace lc::launch {

struct MetLaunchers {
  bootstrap::RejoinRendezvous rejoin;
  bootstrap::Tree tree;  // For lc_init and for MPI. A job that restarts ranks has none.
};

// Throws if the options and settings do not say where to meet, or under which name.
bootstrap::Rendezvous rendezvous_of(const Options& options, const Settings& settings);

MetLaunchers meet_launchers(bootstrap::Rendezvous rendezvous, const Options& options,
                            const Settings& settings, const Overseer& overseer, Ticket& ticket);

}  // namespace lc::launch
