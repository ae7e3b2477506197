// Stands for libfabric, and passes all on to the real one. But like Slingshot's provider, it takes
// only writes with one source and no data. It is also too busy for every fourth write.

#include <dlfcn.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_rma.h>
#include <stdatomic.h>
#include <stdlib.h>

#define REAL(name) ((__typeof__(&name))dlsym(dlopen(LIBFABRIC, RTLD_NOW | RTLD_DEEPBIND), #name))

// Makes `table` point at a copy whose `member` is ours, and keeps the former in `original`.
#define INTERPOSE(table, member, ours, original) \
  static __typeof__(*(table)) copy;              \
  (original) = (table)->member;                  \
  copy = *(table);                               \
  copy.member = (ours);                          \
  (table) = &copy

static struct fi_ops_rma real_rma;
static struct fi_ops_domain real_domain;
static struct fi_ops_fabric real_fabric;

static ssize_t write_plainly(struct fid_ep* from, const struct fi_msg_rma* write, uint64_t flags) {
  static atomic_uint calls;
  if (write->iov_count != 1 || (flags & FI_REMOTE_CQ_DATA) != 0) abort();
  return ++calls % 4 == 0 ? -FI_EAGAIN : real_rma.writemsg(from, write, flags);
}

static int open_endpoint(struct fid_domain* in, struct fi_info* info, struct fid_ep** out,
                         void* context) {
  const int status = real_domain.endpoint(in, info, out, context);
  if (status != 0 || info->ep_attr->type != FI_EP_RDM) return status;
  INTERPOSE((*out)->rma, writemsg, write_plainly, real_rma.writemsg);
  return 0;
}

static int open_domain(struct fid_fabric* in, struct fi_info* info, struct fid_domain** out,
                       void* context) {
  const int status = real_fabric.domain(in, info, out, context);
  if (status != 0) return status;
  INTERPOSE((*out)->ops, endpoint, open_endpoint, real_domain.endpoint);
  return 0;
}

int fi_fabric(struct fi_fabric_attr* wanted, struct fid_fabric** out, void* context) {
  const int status = REAL(fi_fabric)(wanted, out, context);
  if (status != 0) return status;
  INTERPOSE((*out)->ops, domain, open_domain, real_fabric.domain);
  return 0;
}

int fi_getinfo(uint32_t version, const char* node, const char* service, uint64_t flags,
               const struct fi_info* hints, struct fi_info** out) {
  if (hints != NULL && (hints->tx_attr->iov_limit > 1 || hints->domain_attr->cq_data_size > 0))
    return -FI_ENODATA;
  return REAL(fi_getinfo)(version, node, service, flags, hints, out);
}

struct fi_info* fi_dupinfo(const struct fi_info* info) { return REAL(fi_dupinfo)(info); }
void fi_freeinfo(struct fi_info* info) { REAL(fi_freeinfo)(info); }
const char* fi_strerror(int code) { return REAL(fi_strerror)(code); }
