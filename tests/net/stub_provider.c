// Stands for a provider of libfabric that is a file of its own.

#include <rdma/fabric.h>

typedef __typeof__(&fi_getinfo) Getinfo;

__attribute__((visibility("default"))) Getinfo getinfo_that_it_calls(void) { return fi_getinfo; }
