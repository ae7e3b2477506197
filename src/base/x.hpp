#pragma once
#include <cstdlib>
#define X(name, dflt) ([] { static const unsigned long v = std::getenv("X_" #name) ? std::atol(std::getenv("X_" #name)) : (dflt); return v; }())
