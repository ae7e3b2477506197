// Stands for a provider of libfabric that is a file of its own.

#include <rdma/fabric.h>

typedef __typeof__(&fi_getinfo) Getinfo;

__attribute__((visibility("default"))) Getinfo getinfo_that_it_calls(void) { return fi_getinfo; }

// As if it had been built for an older libfabric.
struct fi_info* old_dupinfo(const struct fi_info* info);
__asm__(".symver old_dupinfo, fi_dupinfo@FABRIC_1.0");

__attribute__((visibility("default"))) __typeof__(&old_dupinfo) dupinfo_that_it_calls(void) {
  return old_dupinfo;
}
