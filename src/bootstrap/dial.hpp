#pragma once

#include "bootstrap/link.hpp"

namespace lc::bootstrap {

// Calls `to` again and again until a Reception greets us: it may not be listening yet. At the
// deadline it throws, saying that `whom` cannot be reached and why.
Link dial(net::Endpoint to, const net::JobKey& key, Time deadline, const std::string& whom);

}  // namespace lc::bootstrap
