// As much of libfabric as Latecomer uses, with one provider that asks for what verbs asks for. This
// file opens and closes the objects. An operation that is missing here is a null pointer.

#include "rig/provider.hpp"

#include <rdma/fi_cm.h>

#include <cstring>
#include <utility>

#include "rig/setup.hpp"
#include "rig/turn_log.hpp"

namespace lc::rig {
namespace {

// The library trusts the cards of verbs to checksum what they carry, and the rig plays such cards.
constexpr const char* kProviderName = "verbs;rig";

template <typename Object>
Object& object_of(fid* handle) {
  return *reinterpret_cast<Object*>(handle);
}

int bind(fid* handle, fid* other, uint64_t flags) {
  if (handle->fclass != FI_CLASS_EP || other->fclass != FI_CLASS_CQ) return 0;
  auto& object = object_of<EndpointObject>(handle);
  object_of<QueueObject>(other).endpoint = &object.endpoint;
  if ((flags & FI_TRANSMIT) != 0) object.completes_selectively = flags & FI_SELECTIVE_COMPLETION;
  return 0;
}

template <typename Object>
Object* make(size_t object_class) {
  static fi_ops common{
      .size = sizeof common,
      .close =
          [](fid* handle) {
            const ProviderTime time;
            delete &object_of<Object>(handle);
            return 0;
          },
      .bind = bind,
      .control = [](fid*, int command, void*) { return command == FI_ENABLE ? 0 : -FI_ENOSYS; }};
  auto* object = new Object{};
  object->fid = {object_class, nullptr, &common};
  return object;
}

int get_name(fid* handle, void* name, size_t* bytes) {
  const EndpointId id = object_of<EndpointObject>(handle).endpoint.id();
  if (std::exchange(*bytes, sizeof id) < sizeof id) return -FI_ETOOSMALL;
  std::memcpy(name, &id, sizeof id);
  return 0;
}

int open_endpoint(fid_domain*, fi_info* info, fid_ep** opened, void*) {
  static fi_ops_cm naming{.size = sizeof naming, .getname = get_name};
  static fi_ops_ep options{
      .size = sizeof options,
      .cancel = [](fid*, void*) -> ssize_t { return -FI_ENOENT; },
      .getopt = [](fid*, int, int, void*, size_t*) { return -FI_ENOPROTOOPT; },
      .setopt = [](fid*, int, int, const void*, size_t) { return -FI_ENOPROTOOPT; }};
  auto* object = make<EndpointObject>(FI_CLASS_EP);
  object->cm = &naming;
  object->ops = &options;
  object->default_flags = info->tx_attr->op_flags;
  offer_transfers(*object);
  *opened = object;
  return 0;
}

int open_queue(fid_domain*, fi_cq_attr* wanted, fid_cq** opened, void*) {
  if (wanted->wait_obj != FI_WAIT_NONE) return -FI_ENOSYS;
  auto* object = make<QueueObject>(FI_CLASS_CQ);
  object->entry_bytes =
      wanted->format == FI_CQ_FORMAT_DATA ? sizeof(fi_cq_data_entry) : sizeof(fi_cq_msg_entry);
  offer_completions(*object);
  *opened = object;
  return 0;
}

int insert_addresses(fid_av*, const void* names, size_t count, fi_addr_t* routes, uint64_t, void*) {
  const ProviderTime time;
  for (size_t index = 0; index < count; ++index) {
    EndpointId id = 0;
    std::memcpy(&id, static_cast<const std::byte*>(names) + index * sizeof id, sizeof id);
    routes[index] = id;
    Wire::of_job().map_pages(id);
  }
  return static_cast<int>(count);
}

int open_addresses(fid_domain*, fi_av_attr*, fid_av** opened, void*) {
  static fi_ops_av operations{.size = sizeof operations,
                              .insert = insert_addresses,
                              .remove = [](fid_av*, fi_addr_t*, size_t, uint64_t) { return 0; }};
  *opened = make<fid_av>(FI_CLASS_AV);
  (*opened)->ops = &operations;
  return 0;
}

int register_memory(fid*, const void* start, size_t, uint64_t, uint64_t, uint64_t, uint64_t,
                    fid_mr** opened, void*) {
  static std::atomic<uint32_t> keys = 0;
  const ProviderTime time;
  auto* object = make<RegionObject>(FI_CLASS_MR);
  object->mem_desc = object;
  object->key = ++keys;
  if (!setup().in_slow_motion()) object->file = MappedFile::behind(start);
  *opened = object;
  return 0;
}

int open_domain(fid_fabric*, fi_info*, fid_domain** opened, void*) {
  static fi_ops_domain operations{.size = sizeof operations,
                                  .av_open = open_addresses,
                                  .cq_open = open_queue,
                                  .endpoint = open_endpoint};
  static fi_ops_mr memory{.size = sizeof memory, .reg = register_memory};
  *opened = make<fid_domain>(FI_CLASS_DOMAIN);
  (*opened)->ops = &operations;
  (*opened)->mr = &memory;
  return 0;
}

template <typename Attributes>
Attributes* copy_of(const fi_info* original, Attributes* fi_info::*member) {
  return original != nullptr ? new Attributes(*(original->*member)) : new Attributes{};
}

void describe_provider(fi_info& info) {
  info.mode = 0;
  info.tx_attr->inject_size = kInlineBytes;
  info.tx_attr->iov_limit = kMostParts;
  info.tx_attr->rma_iov_limit = 1;
  info.tx_attr->size = info.rx_attr->size = Inbox::kTransfers;
  info.rx_attr->iov_limit = 1;
  info.ep_attr->max_msg_size = uint64_t{1} << 30;
  info.domain_attr->mr_mode = FI_MR_LOCAL | FI_MR_VIRT_ADDR | FI_MR_ALLOCATED | FI_MR_PROV_KEY;
  info.domain_attr->mr_key_size = info.domain_attr->cq_data_size = sizeof(uint32_t);
  std::free(std::exchange(info.fabric_attr->prov_name, ::strdup(kProviderName)));
}

}  // namespace
}  // namespace lc::rig

#pragma GCC visibility push(default)
extern "C" {

uint32_t fi_version() { return FI_VERSION(FI_MAJOR_VERSION, FI_MINOR_VERSION); }

const char* fi_strerror(int error) { return std::strerror(error); }

fi_info* fi_dupinfo(const fi_info* original) {
  using lc::rig::copy_of;
  auto* info = original != nullptr ? new fi_info(*original) : new fi_info{};
  info->tx_attr = copy_of(original, &fi_info::tx_attr);
  info->rx_attr = copy_of(original, &fi_info::rx_attr);
  info->ep_attr = copy_of(original, &fi_info::ep_attr);
  info->domain_attr = copy_of(original, &fi_info::domain_attr);
  info->fabric_attr = copy_of(original, &fi_info::fabric_attr);
  if (char*& name = info->fabric_attr->prov_name; name != nullptr) name = ::strdup(name);
  return info;
}

void fi_freeinfo(fi_info* info) {
  if (info == nullptr) return;
  std::free(info->fabric_attr->prov_name);
  delete info->tx_attr;
  delete info->rx_attr;
  delete info->ep_attr;
  delete info->domain_attr;
  delete info->fabric_attr;
  delete info;
}

int fi_getinfo(uint32_t, const char*, const char*, uint64_t, const fi_info* hints, fi_info** best) {
  // The library asks for some providers by name, and would treat this one as it does those.
  const char* name = hints != nullptr ? hints->fabric_attr->prov_name : nullptr;
  if (name != nullptr && !std::string_view(lc::rig::kProviderName).starts_with(name))
    return -FI_ENODATA;
  *best = fi_dupinfo(hints);
  lc::rig::describe_provider(**best);
  return 0;
}

int fi_fabric(fi_fabric_attr*, fid_fabric** opened, void*) {
  static fi_ops_fabric operations{.size = sizeof operations, .domain = lc::rig::open_domain};
  *opened = lc::rig::make<fid_fabric>(FI_CLASS_FABRIC);
  (*opened)->ops = &operations;
  return 0;
}
}
#pragma GCC visibility pop
