#include "report/page.hpp"

#include <ostream>

#include "base/error.hpp"

// Makes a file's text a C string. The build knows that this object depends on those files.
#define LC_EMBED(name, path)                                                            \
  asm(".pushsection .rodata\n" #name ": .incbin \"" path "\"\n.byte 0\n.popsection\n"); \
  extern "C" __attribute__((visibility("hidden"))) const char name[]  // NOLINT(*-parentheses)

LC_EMBED(lc_report_html, LATECOMER_PAGE_DIR "/page.html");
LC_EMBED(lc_report_js, LATECOMER_PAGE_DIR "/page.js");
LC_EMBED(lc_report_chart_js, LATECOMER_CHART_JS);

namespace lc::report {
namespace {

// A name in the data must not be able to end its script element.
std::string script_literal(const nlohmann::json& value) {
  std::string text;
  for (const char letter : value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)) {
    letter == '<' ? text += "\\u003c" : text += letter;
  }
  return text;
}

}  // namespace

void write_page(std::ostream& out, nlohmann::json runs, uint64_t run_steps) {
  if (*lc_report_chart_js == '\0') {
    throw Error(LC_ERR_ARGUMENT,
                "built without Chart.js: see LATECOMER_CHART_JS in docs/reports.md");
  }
  const nlohmann::json data = {{"run_steps", run_steps}, {"runs", std::move(runs)}};
  out << lc_report_html << "<script>\n"
      << lc_report_chart_js << "\n</script>\n<script>\n"
      << lc_report_js << "\nshowReport(" << script_literal(data) << ");\n</script>\n";
}

}  // namespace lc::report
