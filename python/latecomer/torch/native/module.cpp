// latecomer.torch._backend: what the package's Python needs of the classes beside this file.

#include <pybind11/chrono.h>
#include <pybind11/functional.h>
#include <torch/csrc/utils/pybind.h>

#include "backend.hpp"
#include "guard.hpp"
#include "hang_up.hpp"

namespace lc::pytorch {

namespace {

const py::call_guard<py::gil_scoped_release> kWithoutGil;

class CallbackTurn final : public Turn {
 public:
  explicit CallbackTurn(PythonObject function) : function_(std::move(function)) {}

 private:
  void end() noexcept override {
    const py::gil_scoped_acquire gil;
    try {
      (*function_)();
    } catch (py::error_already_set& error) {
      error.discard_as_unraisable("a future's callback");
    }
  }

  const PythonObject function_;
};

uint64_t add_callback(Gate& gate, py::object function, Sequel* sequel) {
  const auto turn = std::make_shared<CallbackTurn>(share(std::move(function)));
  const WithoutGil without_gil;
  gate.add(turn, false);
  if (sequel) sequel->last_callback = std::weak_ptr<Turn>(turn);
  return turn->position();
}

void translate(std::exception_ptr thrown) {
  try {
    if (thrown) std::rethrow_exception(thrown);
  } catch (const Error& error) {
    // A copy, or its traceback would hold the program's frames in a cycle that runs through C++.
    const py::object made = error.in_python
                                ? py::module_::import("copy").attr("copy")(*error.in_python)
                                : py::module_::import("latecomer.torch._exceptions")
                                      .attr("error_of")(static_cast<int>(error.kind), error.what());
    py::set_error(py::type::of(made), made);
  }
}

void bind_gate(py::module_& module) {
  py::class_<Gate, std::shared_ptr<Gate>>(module, "Gate")
      .def(py::init([](py::object handle, Milliseconds timeout) {
        auto* comm = reinterpret_cast<lc_comm*>(handle.attr("pointer").cast<uintptr_t>());
        auto gate = std::make_shared<Gate>(comm, share(std::move(handle)), timeout);
        note_gate(gate);
        return gate;
      }))
      .def_property_readonly(
          "birth_ns",
          [](const Gate& gate) {
            return std::chrono::nanoseconds(gate.birth().time_since_epoch()).count();
          })
      .def("add_callback", add_callback)
      .def("set_timeout", &Gate::set_timeout)
      .def("is_own_thread", &Gate::is_own_thread)
      .def("latest_caller", &Gate::latest_caller)
      .def("note_seen", &Gate::note_seen)
      .def("has_seen", &Gate::has_seen)
      .def(
          "require_running",
          [](Gate& gate) {
            if (const std::optional<Error> reason = gate.reason_for_stop()) throw *reason;
          },
          kWithoutGil)
      .def("serve", &Gate::serve, kWithoutGil)
      .def("finish_for_exit", &Gate::finish_for_exit, kWithoutGil)
      .def("fail_if_stuck", &Gate::fail_if_stuck, kWithoutGil)
      .def("advance_until", &Gate::advance_until, kWithoutGil)
      .def("avoid_deadlock", &Gate::avoid_deadlock, kWithoutGil)
      .def("is_idle", &Gate::is_idle, kWithoutGil)
      .def("callback_has_returned", &Gate::callback_has_returned, kWithoutGil)
      .def("note_added", &Gate::note_added, kWithoutGil)
      .def("note_failed_callback", &Gate::note_failed_callback, kWithoutGil)
      .def("note_own_failure", &Gate::note_own_failure, kWithoutGil);
}

}  // namespace

PYBIND11_MODULE(_backend, module) {
  py::register_exception_translator(translate);
  bind_gate(module);
  py::class_<Sequel, std::shared_ptr<Sequel>>(module, "Sequel");
  py::class_<Work, c10::intrusive_ptr<Work>>(
      module, "Work", py::module_::import("torch._C._distributed_c10d").attr("Work"))
      .def(
          "wait",
          [](Work& work, Milliseconds timeout) {
            work.wait_for_python(timeout);
            return true;
          },
          py::arg("timeout") = kNoTimeout)
      .def("result",
           [](Work& work) {
             work.wait_for_python(kNoTimeout);
             return work.result();
           })
      .def_property_readonly("_gate", &Work::gate)
      .def_property_readonly("_sequel", &Work::sequel)
      .def_property_readonly("_position", [](const Work& work) { return work.position(); });
  py::class_<PointToPoint, std::shared_ptr<PointToPoint>>(module, "PointToPoint")
      .def(py::init([](std::optional<BackendPointer> gloo, int devices, std::string obstacle,
                       py::object store, py::object find_loss) {
        return std::make_shared<PointToPoint>(gloo.value_or(nullptr), devices, std::move(obstacle),
                                              share(std::move(store)), share(std::move(find_loss)));
      }))
      .def("close_for_exit", &PointToPoint::close_for_exit, kWithoutGil);
  module.def("guard", guard);
  module.def("hang_up_later", [](const BackendPointer& gloo) { HangUp::instance().add(*gloo); });
  module.def("hang_up_after_python", HangUp::after_python);
  module.def("calls_of_thread", [] { return calls_of_thread; });
  module.def("accepted_calls_of_thread", [] { return accepted_calls_of_thread; });
  module.def("read_inputs_at_the_line", read_inputs_at_the_line);
  module.def("await_writers_of", await_writers_of);
  module.def("await_all_turns",
             [](const BackendPointer& own) { dynamic_cast<Backend&>(*own).await_all_turns(); });
  module.def("set_in_callback", [](bool is_in) { is_in_callback = is_in; });
  module.def("create", [](int rank, int size, const py::object& group, py::object reconfigurer) {
    return BackendPointer(c10::make_intrusive<Backend>(rank, size, group, std::move(reconfigurer)));
  });
}

}  // namespace lc::pytorch
