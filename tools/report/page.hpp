#pragma once

#include <iosfwd>
#include <nlohmann/json.hpp>

namespace lc::report {

// One HTML page that needs no other file: page.html, page.js, Chart.js and the data. `runs` is an
// array of digests, each with its "file". Hours are given for a run of `run_steps`.
void write_page(std::ostream& out, nlohmann::json runs, uint64_t run_steps);

}  // namespace lc::report
