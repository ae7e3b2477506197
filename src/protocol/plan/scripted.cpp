#include "protocol/plan/scripted.hpp"

#include "base/error.hpp"

namespace lc::protocol {

Scripted Scripted::parse(std::string_view names) {
  const bool both = names == "short,long" || names == "long,short";
  const Scripted scripted{both || names == "short", both || names == "long"};
  if (!names.empty() && !scripted.any())
    throw Error(LC_ERR_ARGUMENT, "LATECOMER_SCRIPTS must be short, long or short,long");
  return scripted;
}

}  // namespace lc::protocol
