#include "base/settings.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <map>
#include <regex>

#include "base/error.hpp"
#include "support/scoped_environment.hpp"

namespace lc {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using testing::ScopedEnvironment;
using ::testing::ThrowsMessage;

Settings load() { return load_settings(LC_CONFIG_INIT); }

std::map<std::string, std::string> by_name(const Settings& settings) {
  std::map<std::string, std::string> values;
  for (const auto& [name, value] : describe(settings)) values[name] = value;
  return values;
}

TEST(Settings, TheDocumentListsEachOneWithItsDefault) {
  std::ifstream document(DOCS_DIR "/settings.md");
  const std::regex row(R"(^\| `(LATECOMER_\w+)` \| (?:`([^`]*)` )?\|)");
  std::map<std::string, std::string> documented;
  for (std::string line; std::getline(document, line);) {
    if (std::smatch match; std::regex_search(line, match, row)) documented[match[1]] = match[2];
  }
  EXPECT_EQ(documented, by_name(Settings{}));
}

TEST(Settings, TimesTakeUnits) {
  const std::pair<const char*, Duration> cases[] = {
      {"3", 3s}, {"0.5s", 500ms}, {"250ms", 250ms}, {"40us", 40us}, {"10m", 600s}, {"1h", 3600s}};
  for (const auto& [text, time] : cases) {
    const ScopedEnvironment environment{{"LATECOMER_TIMEOUT", text}};
    EXPECT_EQ(load().timeout, time) << text;
  }
}

TEST(Settings, AHugeTimeDoesNotOverflow) {
  const ScopedEnvironment environment{{"LATECOMER_TIMEOUT", "1e30"}};
  EXPECT_GT(load().timeout * 10, 24h * 365);
}

TEST(Settings, AMalformedValueIsAnErrorThatNamesTheVariable) {
  for (const char* text : {"soon", "-1", "0", "nan", "2 s", "ms"}) {
    const ScopedEnvironment environment{{"LATECOMER_TIMEOUT", text}};
    EXPECT_THAT(load, ThrowsMessage<Error>(HasSubstr("LATECOMER_TIMEOUT"))) << text;
  }
  const ScopedEnvironment environment{{"LATECOMER_DUMP", "maybe"}};
  EXPECT_THAT(load, ThrowsMessage<Error>(HasSubstr("LATECOMER_DUMP")));
}

TEST(Settings, TheConfigOverridesTheEnvironment) {
  const ScopedEnvironment environment{{"LATECOMER_TIMEOUT", "7"}, {"LATECOMER_PORTS", "1-2"}};
  lc_config config = LC_CONFIG_INIT;
  config.timeout_s = 9;
  EXPECT_EQ(load_settings(config).timeout, 9s);
  EXPECT_EQ(load_settings(config).ports, "1-2");
}

TEST(Settings, AnUnknownNameDrawsAWarningWithASuggestion) {
  const ScopedEnvironment environment{{"LATECOMER_TIMOUT", "1"}, {"LATECOMER_XYZZYXYZZY", "1"}};
  ::testing::internal::CaptureStderr();
  load();
  const std::string warnings = ::testing::internal::GetCapturedStderr();
  EXPECT_THAT(warnings, HasSubstr("_TIMOUT is not a setting; did you mean LATECOMER_TIMEOUT?"));
  EXPECT_THAT(warnings, HasSubstr("LATECOMER_XYZZYXYZZY is not a setting\n"));
}

TEST(Settings, TheSecretIsNeverShown) {
  EXPECT_EQ(by_name({.secret = "swordfish"})["LATECOMER_SECRET"], "(hidden)");
}

}  // namespace
}  // namespace lc
