// The module latecomer._quick: the usual calls, without the microseconds of ctypes.
//
// Each function takes a Handle of _lifetime.py and the arguments of its method in _communicator.py.
// It makes the call only if that needs nothing but the library: plain arrays of a type that the
// header has. Otherwise it does nothing and returns NotImplemented, and the method goes its own
// way, which also words every refusal. No line of Python runs here until the library has the call.
// A blocking call waits for one turn, and leaves the rest to a Request.
//
// It is compiled without exceptions: at its exit Python unwinds a daemon thread that asks for the
// GIL, and no destructor may run then.

#include <patchlevel.h>
// One module then serves every Python. The older ones have the same buffers, but promise nothing.
#if PY_VERSION_HEX >= 0x030B0000
#define Py_LIMITED_API 0x030B0000
#endif
#include <Python.h>
#include <latecomer/extension.h>

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <utility>

namespace {

struct DecRef {
  void operator()(PyObject* object) const { Py_DecRef(object); }
};
using Owned = std::unique_ptr<PyObject, DecRef>;
using Arguments = std::span<PyObject* const>;

// Set once, by `connect`.
struct {
  PyObject *ndarray, *empty, *float64, *op_codes, *undelivered, *usual_request;
  double turn_s;
  PyObject *is_open, *pointer, *users, *calls, *shape, *dtype;  // Names of attributes.
  PyObject *requests, *collect_dropped, *acquire, *release;
} known;

Owned share(PyObject* object) {
  Py_IncRef(object);
  return Owned(object);
}

Owned not_usual() {
  PyErr_Clear();
  return share(Py_NotImplemented);
}

Owned attribute(PyObject* object, PyObject* name) { return Owned(PyObject_GetAttr(object, name)); }

std::optional<int> integer(PyObject* object) {
  if (object == nullptr || !PyLong_CheckExact(object)) return std::nullopt;
  int overflow = 0;
  const long value = PyLong_AsLongAndOverflow(object, &overflow);
  return overflow == 0 && std::in_range<int>(value) ? std::optional<int>(value) : std::nullopt;
}

// NumPy puts a sign before the letter if the array is unaligned or in another byte order.
std::optional<lc_type> type_of(const char* format) {
  static_assert(sizeof(long) == 8);
  constexpr std::pair<char, lc_type> kTypes[] = {
      {'d', LC_FLOAT64}, {'f', LC_FLOAT32}, {'l', LC_INT64},  {'i', LC_INT32},
      {'L', LC_UINT64},  {'I', LC_UINT32},  {'h', LC_INT16},  {'H', LC_UINT16},
      {'b', LC_INT8},    {'B', LC_BYTE},    {'e', LC_FLOAT16}};
  for (const auto& [letter, type] : kTypes) {
    if (format[0] == letter && format[1] == 0) return type;
  }
  return std::nullopt;
}

// Its memory lasts as long as the array does, as it does for ctypes.
struct Array {
  void* data;
  uint64_t bytes;
  uint64_t count;
  lc_type type;
};

std::optional<Array> usual_array(PyObject* object, bool is_written) {
  Py_buffer view;
  const int flags = PyBUF_C_CONTIGUOUS | PyBUF_FORMAT | (is_written ? PyBUF_WRITABLE : 0);
  if (object == nullptr || reinterpret_cast<PyObject*>(Py_TYPE(object)) != known.ndarray ||
      PyObject_GetBuffer(object, &view, flags) != 0)
    return std::nullopt;
  const std::optional<lc_type> type = type_of(view.format);
  const uint64_t bytes = view.len;
  std::optional<Array> array;
  if (type) array = Array{view.buf, bytes, bytes / view.itemsize, *type};
  PyBuffer_Release(&view);
  return array;
}

// As Handle.use, it keeps the communicator from being freed. Null if that is closed.
class Use {
 public:
  explicit Use(PyObject* handle) : users_(attribute(handle, known.users)) {
    const Owned thread(PyLong_FromUnsignedLong(PyThread_get_thread_ident()));
    const Owned pointer = attribute(handle, known.pointer);
    if (key_ && users_ && thread && pointer && attribute(handle, known.is_open).get() == Py_True &&
        PyDict_SetItem(users_.get(), key_.get(), thread.get()) == 0)
      comm = static_cast<lc_comm*>(PyLong_AsVoidPtr(pointer.get()));
  }
  Use(const Use&) = delete;
  ~Use() {
    if (comm) PyDict_DelItem(users_.get(), key_.get());
  }

  lc_comm* comm = nullptr;

 private:
  const Owned users_;
  const Owned key_{PyLong_FromVoidPtr(this)};
};

bool count_call(PyObject* handle) {
  const Owned before = attribute(handle, known.calls);
  const Owned after(before ? PyLong_FromLongLong(PyLong_AsLongLong(before.get()) + 1) : nullptr);
  return after && PyObject_SetAttr(handle, known.calls, after.get()) == 0;
}

// Lists a Request for one that the library has started. A signal's handler may raise as that is
// made, and `agree` and `free` must know of it even so. So the exception waits for another try.
Owned take_over(PyObject* handle, lc_request* request, std::array<PyObject*, 2> kept,
                PyObject* result) {
  constexpr int kMostTries = 100;
  PyObject *type = nullptr, *error = nullptr, *traceback = nullptr;
  Owned made;
  for (int tries = 0; tries < kMostTries && !made; ++tries) {
    made.reset(PyObject_CallFunction(known.usual_request, "ONOOO", handle,
                                     PyLong_FromVoidPtr(request), result, kept[0], kept[1]));
    if (!made) type ? PyErr_Clear() : PyErr_Fetch(&type, &error, &traceback);
  }
  const Owned requests = attribute(handle, known.requests);
  const bool is_listed =
      made && requests && PyDict_SetItem(requests.get(), made.get(), Py_None) == 0;
  if (!is_listed) {  // Nothing else knows that the library still uses them.
    for (PyObject* object : kept) Py_IncRef(object);
  }
  if (type) PyErr_Restore(type, error, traceback);
  if (type || !is_listed) return nullptr;
  return Owned(PyObject_CallMethodObjArgs(handle, known.collect_dropped, nullptr)) ? std::move(made)
                                                                                   : nullptr;
}

enum class Form { kBlocking, kRequest };

// `start` issues the call, which uses the memory of the objects in `kept`. Returns `result` once it
// has succeeded, or a Request for that.
template <typename Start>
Owned run(Form form, PyObject* handle, std::array<PyObject*, 2> kept, PyObject* result,
          Start start) {
  Owned later;
  {
    const Use use(handle);
    if (!use.comm || PyDict_Size(known.undelivered) != 0 || !count_call(handle)) return not_usual();
    lc_request* request = nullptr;
    int done = 0;
    PyThreadState* const state = PyEval_SaveThread();
    if (form == Form::kBlocking) lc_block_in_next_start(known.turn_s);
    lc_status status = start(use.comm, &request);
    if (form == Form::kBlocking && status == LC_OK) status = lc_test(&request, &done);
    PyEval_RestoreThread(state);
    if (status != LC_OK)
      return Owned(PyObject_CallMethod(handle, "fail", "iy", status, lc_last_error()));
    if (done) return share(result);
    later = take_over(handle, request, kept, result);
  }
  if (!later || form == Form::kRequest) return later;
  return Owned(PyObject_CallMethod(later.get(), "wait", nullptr));
}

// (handle, and a Request's lock, address and failures). Returns whether it has succeeded in one
// turn.
Owned wait(Arguments arguments) {
  const auto [handle, lock, address, failures] =
      std::array{arguments[0], arguments[1], arguments[2], arguments[3]};
  const Use use(handle);
  Py_buffer view;
  if (!use.comm || PyObject_GetBuffer(address, &view, PyBUF_WRITABLE) != 0) return not_usual();
  auto** const request = static_cast<lc_request**>(view.buf);
  PyBuffer_Release(&view);
  if (Owned(PyObject_CallMethodObjArgs(lock, known.acquire, Py_False, nullptr)).get() != Py_True)
    return not_usual();
  int done = 0;
  PyThreadState* const state = PyEval_SaveThread();
  const lc_status status = lc_wait_for(request, known.turn_s, &done);
  PyEval_RestoreThread(state);
  if (status != LC_OK) {
    const Owned failure(Py_BuildValue("iy", status, lc_last_error()));
    // The request is gone, and would pass for a success.
    if (!failure || PyList_Append(failures, failure.get()) != 0) Py_FatalError("out of memory");
  }
  if (!Owned(PyObject_CallMethodObjArgs(lock, known.release, nullptr))) return nullptr;
  return share(done && PyList_Size(failures) == 0 ? Py_True : Py_False);
}

Owned empty_like(PyObject* array) {
  const Owned shape = attribute(array, known.shape);
  const Owned dtype = attribute(array, known.dtype);
  if (!shape || !dtype) return nullptr;
  return Owned(PyObject_CallFunctionObjArgs(known.empty, shape.get(), dtype.get(), nullptr));
}

Owned allreduce_number(PyObject* handle, double own, lc_op op) {
  const Owned memory(PyByteArray_FromStringAndSize(reinterpret_cast<char*>(&own), sizeof own));
  if (!memory) return not_usual();
  auto* const value = reinterpret_cast<double*>(PyByteArray_AsString(memory.get()));
  Owned outcome = run(Form::kBlocking, handle, {memory.get(), Py_None}, Py_None,
                      [=](lc_comm* comm, lc_request** request) {
                        return lc_iallreduce(comm, value, value, 1, LC_FLOAT64, op, request);
                      });
  if (outcome.get() != Py_None) return outcome;
  return Owned(PyObject_CallFunction(known.float64, "d", *value));
}

// (handle, array, op, out)
template <Form kForm>
Owned allreduce(Arguments arguments) {
  const auto [handle, given, name, out] =
      std::array{arguments[0], arguments[1], arguments[2], arguments[3]};
  const auto code =
      integer(PyUnicode_CheckExact(name) ? PyDict_GetItem(known.op_codes, name) : nullptr);
  if (!code) return not_usual();
  const auto op = static_cast<lc_op>(*code);
  if (kForm == Form::kBlocking && out == Py_None &&
      (PyFloat_CheckExact(given) || reinterpret_cast<PyObject*>(Py_TYPE(given)) == known.float64))
    return allreduce_number(handle, PyFloat_AsDouble(given), op);

  const std::optional<Array> input = usual_array(given, false);
  if (!input) return not_usual();
  const Owned result = out == Py_None ? empty_like(given) : share(out);
  const std::optional<Array> output = usual_array(result.get(), true);
  if (!output || output->type != input->type || output->count != input->count) return not_usual();
  return run(kForm, handle, {given, result.get()}, result.get(),
             [&](lc_comm* comm, lc_request** request) {
               return lc_iallreduce(comm, input->data, output->data, input->count, input->type, op,
                                    request);
             });
}

// (handle, array, root)
Owned broadcast(Arguments arguments) {
  const auto [handle, given] = std::array{arguments[0], arguments[1]};
  const std::optional<int> root = integer(arguments[2]);
  const std::optional<Array> array = usual_array(given, true);
  if (!root || !array) return not_usual();
  return run(Form::kBlocking, handle, {given, Py_None}, given,
             [&](lc_comm* comm, lc_request** request) {
               return lc_ibroadcast(comm, array->data, array->count, array->type, *root, request);
             });
}

// (handle)
Owned barrier(Arguments arguments) {
  return run(Form::kBlocking, arguments[0], {Py_None, Py_None}, Py_None, lc_ibarrier);
}

template <typename Block>
struct Blocks {
  // Only float64 needs no label: see _labels.py.
  bool read(PyObject* given, bool are_written) {
    if (!PyList_CheckExact(given) && !PyTuple_CheckExact(given)) return false;
    items.reset(PySequence_Tuple(given));
    if (!items || PyTuple_Size(items.get()) > std::ssize(list)) return false;
    for (Py_ssize_t i = 0; i < PyTuple_Size(items.get()); ++i) {
      PyObject* const item = PyTuple_GetItem(items.get(), i);
      const Py_ssize_t fields = PyTuple_CheckExact(item) ? PyTuple_Size(item) : 0;
      if (fields != 2 && fields != 3) return false;
      if (PyTuple_GetItem(item, 0) == Py_None) continue;
      const std::optional<int> rank = integer(PyTuple_GetItem(item, 0));
      const std::optional<int> tag = fields == 2 ? 0 : integer(PyTuple_GetItem(item, 2));
      const std::optional<Array> array = usual_array(PyTuple_GetItem(item, 1), are_written);
      if (!rank || !tag || !array || array->type != LC_FLOAT64) return false;
      list[count++] = {*rank, *tag, array->data, array->bytes};
    }
    return true;
  }

  Owned items;  // A copy, since another thread may change a list.
  std::array<Block, 128> list;
  size_t count = 0;
};

// (handle, sends, receives)
template <Form kForm>
Owned halo(Arguments arguments) {
  Blocks<lc_tagged_send> sends;
  Blocks<lc_tagged_receive> receives;
  if (!sends.read(arguments[1], false) || !receives.read(arguments[2], true)) return not_usual();
  return run(kForm, arguments[0], {sends.items.get(), receives.items.get()}, Py_None,
             [&](lc_comm* comm, lc_request** request) {
               return lc_ihalo_tagged(comm, sends.list.data(), sends.count, receives.list.data(),
                                      receives.count, request);
             });
}

// (ndarray, empty, float64, the codes of operations, the undelivered outputs, UsualRequest, TURN_S)
Owned connect(Arguments arguments) {
  const auto keep = [&](size_t index) { return share(arguments[index]).release(); };
  const auto name = PyUnicode_InternFromString;
  known = {keep(0),
           keep(1),
           keep(2),
           keep(3),
           keep(4),
           keep(5),
           PyFloat_AsDouble(arguments[6]),
           name("is_open"),
           name("pointer"),
           name("_users"),
           name("calls"),
           name("shape"),
           name("dtype"),
           name("_requests"),
           name("_collect_dropped"),
           name("acquire"),
           name("release")};
  return PyErr_Occurred() ? nullptr : share(Py_None);
}

template <Owned (*kFunction)(Arguments), Py_ssize_t kCount>
PyMethodDef method(const char* name) {
  const auto call = +[](PyObject*, PyObject* const* arguments, Py_ssize_t count) {
    if (count != kCount) return PyErr_Format(PyExc_TypeError, "it takes %zd arguments", kCount);
    return kFunction(Arguments(arguments, count)).release();
  };
  return {name, reinterpret_cast<PyCFunction>(reinterpret_cast<void*>(call)), METH_FASTCALL,
          nullptr};
}

}  // namespace

PyMODINIT_FUNC PyInit__quick() {  // NOLINT: Python chooses the name.
  static PyMethodDef methods[] = {method<connect, 7>("connect"),
                                  method<allreduce<Form::kBlocking>, 4>("allreduce"),
                                  method<allreduce<Form::kRequest>, 4>("iallreduce"),
                                  method<broadcast, 3>("broadcast"),
                                  method<barrier, 1>("barrier"),
                                  method<halo<Form::kBlocking>, 3>("halo"),
                                  method<halo<Form::kRequest>, 3>("ihalo"),
                                  method<wait, 4>("wait"),
                                  {}};
  static PyModuleDef module{PyModuleDef_HEAD_INIT, "latecomer._quick", nullptr, -1, methods};
  return PyModule_Create(&module);
}
