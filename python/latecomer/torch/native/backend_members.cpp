// Who is in a group, and how that ends or changes.

#include <pybind11/chrono.h>
#include <torch/csrc/utils/pybind.h>

#include <torch/csrc/distributed/c10d/Store.hpp>

#include "backend.hpp"

namespace lc::pytorch {

Backend::Backend(int rank, int size, const py::object& group, py::object reconfigurer)
    : c10d::Backend(rank, size), reconfigurer_(share(std::move(reconfigurer))) {
  if (!group.is_none()) adopt(group);
}

void Backend::adopt(const py::object& group) {
  auto own = std::make_shared<const Members>(
      Members{group.attr("gate").cast<std::shared_ptr<Gate>>(),
              group.attr("point_to_point").cast<std::shared_ptr<PointToPoint>>(), share(group)});
  const std::lock_guard lock(mutex_);
  rank_ = lc_comm_rank(own->gate->comm());
  size_ = lc_comm_size(own->gate->comm());
  members_.swap(own);
}

std::shared_ptr<const Backend::Members> Backend::members_if_any() const {
  const std::lock_guard lock(mutex_);
  return members_;
}

std::shared_ptr<const Backend::Members> Backend::members() const {
  std::shared_ptr<const Members> own = members_if_any();
  require(own != nullptr, "the group has no members until it is reconfigured");
  return own;
}

c10::intrusive_ptr<Backend::Options> Backend::getBackendOptions() {
  return c10::make_intrusive<Options>(getBackendName(), members()->gate->timeout());
}

c10d::ErrorType Backend::getError() {
  const auto own = members_if_any();
  return own && own->gate->has_failed() ? c10d::ErrorType::COMM_ERROR : c10d::ErrorType::SUCCESS;
}

void Backend::abort() {
  if (const auto own = members_if_any()) own->gate->abort();
}

void Backend::shutdown() {
  const WithoutGil without_gil;
  if (const auto own = members_if_any()) {
    own->gate->finish();
    own->point_to_point->close();
  }
}

BackendPointer Backend::split(const StorePointer& store, const std::vector<int>& ranks,
                              const c10::intrusive_ptr<Options>& options) {
  if (std::ranges::count(ranks, rank_) == 0) return nullptr;
  const py::gil_scoped_acquire gil;
  return members()->group->attr("split")(store, ranks, options->timeout).cast<BackendPointer>();
}

BackendPointer Backend::merge(const StorePointer& store, const c10::intrusive_ptr<Options>& options,
                              const int& rank, const int& size) {
  const py::gil_scoped_acquire gil;
  return members()
      ->group->attr("merge")(store, rank, size, options->timeout)
      .cast<BackendPointer>();
}

const py::object& Backend::reconfigurer() const {
  require(!reconfigurer_->is_none(), "the group was made without enable_reconfigure=True");
  return *reconfigurer_;
}

c10d::ReconfigureHandle Backend::get_reconfigure_handle() const {
  const py::gil_scoped_acquire gil;
  return reconfigurer().attr("handle").cast<std::string>();
}

WorkPointer Backend::reconfigure(const c10d::ReconfigureOptions& options) {
  const py::gil_scoped_acquire gil;
  const py::object place = reconfigurer().attr("place_among")(options.handles);
  shutdown();
  adopt(reconfigurer().attr("join")(options.uuid, place, options.timeout));
  calls_ = 0;
  const auto done = c10::make_intrusive<c10::ivalue::Future>(c10::ListType::ofTensors());
  done->markCompleted(Tensors());
  return c10d::Work::create_from_future(done);
}

}  // namespace lc::pytorch
