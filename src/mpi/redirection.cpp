#include "mpi/redirection.hpp"

#include <dlfcn.h>
#include <mpi.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <set>
#include <string>

#include "base/loaded_object.hpp"
#include "base/settings.hpp"
#include "mpi/right_mpi.hpp"

namespace lc::mpi {

namespace {

struct Function {
  void* real;
  void* ours;
};

using Functions = std::map<std::string_view, Function>;

bool is_of_mpi(std::string_view name) {
  return name.starts_with("MPI") || name.starts_with("PMPI");
}

// Not by RTLD_NEXT, which may give a profiler's wrappers and so leave MPI's own symbols as they
// are.
Functions functions_of(const LoadedObject& shim) {
  void* mpi = handle_of(mpi_library_in(RTLD_DEFAULT));
  Functions functions;
  for (const LoadedObject::Symbol& symbol : shim.exported_symbols()) {
    const std::string_view name = shim.name_of(symbol);
    if (!is_of_mpi(name)) continue;
    if (void* real = dlsym(mpi, name.data())) functions[name] = {real, shim.address_of(symbol)};
  }
  return functions;
}

// Only the definitions that the shim calls. Any others lie beneath those, as under a library that
// translates one MPI's interface to another's. Returns whether the system allowed all changes.
bool redirect(const LoadedObject& object, const Functions& functions) {
  const auto ours_for = [&](const LoadedObject::Symbol& symbol, const void* address) -> void* {
    const auto found = functions.find(object.name_of(symbol));
    return found != functions.end() && found->second.real == address ? found->second.ours : nullptr;
  };
  bool allowed = true;
  if (std::ranges::any_of(functions, [&](auto& one) { return object.holds(one.second.real); })) {
    for (LoadedObject::Symbol& symbol : object.exported_symbols()) {
      if (void* ours = ours_for(symbol, object.address_of(symbol)))
        allowed &= object.redefine(symbol, ours);
    }
  }
  for (const LoadedObject::Reference& reference : object.references()) {
    if (void* ours = ours_for(reference.symbol, reference.target))
      allowed &= object.rebind(reference, ours);
  }
  return allowed;
}

// Its constructor has run before the shim's, when dlsym still gave MPI's own functions.
bool may_pass_the_shim_by(const void* wrapper, const std::string& profiled_name) {
  const LoadedObject library = *LoadedObject::holding(wrapper);
  const auto imports = [&](std::string_view name) {
    return std::ranges::any_of(library.references(), [&](const auto& reference) {
      return name == library.name_of(reference.symbol);
    });
  };
  return imports("dlsym") && !imports(profiled_name);
}

// A library behind the shim that wraps an MPI_ name gets that back, and reaches the shim by the
// PMPI_ one. It may change what calls mean, so it must not see only those that the shim lacks.
bool yield_to_wrappers(const LoadedObject& shim, const Functions& functions) {
  bool allowed = true;
  std::map<std::string_view, void*> wrappers;
  for (LoadedObject::Symbol& symbol : shim.exported_symbols()) {
    const std::string_view name = shim.name_of(symbol);
    const auto is_wrapped = [&](const std::string& some) {
      return functions.contains(some) && dlsym(RTLD_NEXT, some.c_str()) != functions.at(some).real;
    };
    const std::string profiled_name = "P" + std::string(name);
    if (!name.starts_with("MPI") || !is_wrapped(name.data()) || is_wrapped(profiled_name)) continue;
    void* wrapper = dlsym(RTLD_NEXT, name.data());
    if (may_pass_the_shim_by(wrapper, profiled_name)) continue;
    wrappers[name] = wrapper;
    allowed &= shim.redefine(symbol, wrapper);
  }
  for (const LoadedObject& object : LoadedObject::all()) {
    for (const LoadedObject::Reference& reference : object.references()) {
      const auto wrapper = wrappers.find(object.name_of(reference.symbol));
      if (wrapper != wrappers.end() && reference.target == functions.at(wrapper->first).ours)
        allowed &= object.rebind(reference, wrapper->second);
    }
  }
  return allowed;
}

// By its standard name, or by the one that it had as an extension.
bool mpi_has(std::string_view name, const Functions& functions) {
  const std::string call(name.substr(name.find('_')));
  return std::ranges::any_of(std::array{"PMPI" + call, "PMPIX" + call}, [&](const auto& some) {
    return functions.contains(some) || dlsym(RTLD_NEXT, some.c_str()) != nullptr;
  });
}

// A program may look for a call, by dlsym or a weak symbol, and take an older way if there is none.
void hide_what_mpi_lacks(const LoadedObject& shim, const Functions& functions) {
  std::set<const void*> hidden;
  for (LoadedObject::Symbol& symbol : shim.exported_symbols()) {
    if (!is_of_mpi(shim.name_of(symbol)) || mpi_has(shim.name_of(symbol), functions)) continue;
    hidden.insert(shim.address_of(symbol));
    shim.hide(symbol);
  }
  for (const LoadedObject& object : LoadedObject::all()) {
    for (const LoadedObject::Reference& reference : object.references()) {
      if (ELF64_ST_BIND(reference.symbol.st_info) == STB_WEAK && hidden.contains(reference.target))
        object.rebind(reference, nullptr);
    }
  }
}

// MPI has been started behind the shim's back. That is as it should be if the shim has merely come
// with a plug-in, into a program that runs without it.
void refuse_if_the_program_calls(const LoadedObject& shim) {
  if (!shim.holds(dlsym(dlopen(nullptr, RTLD_LAZY), "PMPI_Init"))) return;
  std::fputs(
      "latecomer: a plug-in has started MPI before the shim was ready, so its sums are not exact. "
      "Open it from main, or link the shim to the library whose constructor opens it\n",
      stderr);
  std::exit(EXIT_FAILURE);
}

Functions redirect_everything() {
  const LoadedObject shim = shim_library();
  Functions functions = functions_of(shim);
  int started = 0;
  PMPI_Initialized(&started);
  if (started != 0) {
    refuse_if_the_program_calls(shim);
    return functions;
  }
  if (!yield_to_wrappers(shim, functions)) {
    std::fputs("latecomer: a library wraps MPI's calls; preload it before the shim\n", stderr);
    std::exit(EXIT_FAILURE);
  }
  for (const LoadedObject& object : LoadedObject::all()) {
    if (redirect(object, functions) || !read_settings().mpi_plug_ins) continue;
    std::fprintf(stderr,
                 "latecomer: the system does not let the shim change the symbols of '%s', so it "
                 "would miss sums that come through dlsym or from a plug-in that is opened with "
                 "RTLD_DEEPBIND. If the program has none, set LATECOMER_MPI_PLUG_INS=0\n",
                 object.path());
    std::exit(EXIT_FAILURE);
  }
  hide_what_mpi_lacks(shim, functions);
  return functions;
}

// Another library's constructor may call MPI before ours has run, or its destructor after ours.
const Functions& functions() {
  static const auto* const only = new Functions(redirect_everything());
  return *only;
}

[[gnu::constructor]] void redirect_when_loaded() { functions(); }

}  // namespace

void* real_definition(const char* name) {
  const auto found = functions().find(name);
  return found == functions().end() ? dlsym(RTLD_NEXT, name) : found->second.real;
}

}  // namespace lc::mpi
