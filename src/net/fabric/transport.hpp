#pragma once

#include "net/fabric/card.hpp"
#include "net/transport.hpp"

namespace lc::net::fabric {

// Frames over a card that can write into its peers' memory. link.hpp says how.
std::unique_ptr<Transport> open_transport(const Settings& settings, const Rails& rails,
                                          std::unique_ptr<Card> card);

}  // namespace lc::net::fabric
