#pragma once
#include <x86intrin.h>
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <cstdint>
#include <cstring>
#include <string>
namespace lc {
struct Probes {
  uint64_t* at = nullptr; uint64_t* begin = nullptr; uint64_t* end = nullptr;
  Probes() { if (getenv("PROBE")) { at = begin = (uint64_t*)malloc(8<<20); memset(at, 1, 8<<20); end = at + (1<<20); } }
  ~Probes() { if (!begin) return; FILE* f = fopen((std::string(getenv("PROBE")) + "/" + getenv("RANK")).c_str(), "w"); fwrite(begin, 8, at - begin, f); fclose(f); }
};
inline Probes probes;
inline void probe(int id) { if (probes.at < probes.end) *probes.at++ = __rdtsc() << 8 | id; }
inline const int X = getenv("X") ? atoi(getenv("X")) : 0;
}
