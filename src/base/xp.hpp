#pragma once
#include <cstdlib>
#include <cstring>
namespace lc {
inline long xp_value(const char* name, long usual) { const char* v = std::getenv(name); return v ? std::atol(v) : usual; }
}
#define XP(name, usual) ([] { static const long value = lc::xp_value("X" #name, usual); return value; }())
