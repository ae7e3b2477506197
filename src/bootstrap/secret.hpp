#pragma once

#include <filesystem>
#include <string>

#include "base/settings.hpp"

namespace lc::bootstrap {

// For processes that meet where others can reach them: LATECOMER_SECRET, or else the first line of
// a private file, which the first process to need it makes. Throws LC_ERR_STARTUP if there can be
// no such file, or if others could know what it holds.
std::string shared_secret(const Settings& settings);

// That file's folder in the user's home. These two throw as above.
std::filesystem::path state_folder();
// Of such a file at another path.
std::string secret_in(const std::filesystem::path& path);

// 256 bits, in hexadecimal.
std::string random_secret();

// For an error's text, wherever two secrets differ.
inline constexpr const char* kHowToShareASecret =
    "give all machines one LATECOMER_SECRET, or copies of one ~/.local/state/latecomer/secret";

}  // namespace lc::bootstrap
