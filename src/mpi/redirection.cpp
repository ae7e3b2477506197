#include "mpi/redirection.hpp"

#include <dlfcn.h>
#include <mpi.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <set>
#include <string>

#include "base/loaded_object.hpp"
#include "base/settings.hpp"
#include "mpi/displaced_wrappers.hpp"
#include "mpi/kept_addresses.hpp"
#include "mpi/right_mpi.hpp"

namespace lc::mpi {

namespace {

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

// A library behind the shim that wraps a name gets that back, and finds the shim where it looks for
// MPI. It may change what calls mean, so it must not see only those that the shim lacks.
bool yield_to_wrappers(const LoadedObject& shim, const Functions& functions) {
  bool allowed = true;
  std::map<std::string_view, void*> wrappers;
  for (LoadedObject::Symbol& symbol : shim.exported_symbols()) {
    const auto function = functions.find(shim.name_of(symbol));
    void* next = function == functions.end() ? nullptr : dlsym(RTLD_NEXT, shim.name_of(symbol));
    if (!next || next == function->second.real || defines_mpi(*LoadedObject::holding(next)))
      continue;
    wrappers[function->first] = next;
    allowed &= shim.redefine(symbol, next);
  }
  if (wrappers.empty()) return true;
  for (const LoadedObject& object : LoadedObject::all()) {
    for (const LoadedObject::Reference& reference : object.references(/*with_own_symbols=*/true)) {
      const auto wrapper = wrappers.find(object.name_of(reference.symbol));
      if (wrapper != wrappers.end() && reference.target == functions.at(wrapper->first).ours)
        allowed &= object.rebind(reference, wrapper->second);
    }
  }
  return allowed;
}

// The shim lies beneath all wrappers, also in the calls that it makes and does not define.
void pass_wrappers_by(const LoadedObject& shim) {
  void* mpi = handle_of(mpi_library_in(RTLD_DEFAULT));
  for (const LoadedObject::Reference& reference : shim.references()) {
    const char* name = shim.name_of(reference.symbol);
    void* real = is_of_mpi(name) ? dlsym(mpi, name) : nullptr;
    if (real && real != dlsym(RTLD_DEFAULT, name)) shim.rebind(reference, real);
  }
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

std::atomic<bool> has_begun = false;

Functions redirect_everything() {
  has_begun = true;
  const LoadedObject shim = shim_library();
  Functions functions = functions_of(shim);
  int started = 0;
  PMPI_Initialized(&started);
  if (started != 0) {
    refuse_if_the_program_calls(shim);
    return functions;
  }
  pass_wrappers_by(shim);
  if (!restore_displaced_wrappers() || !yield_to_wrappers(shim, functions)) {
    std::fputs("latecomer: a library wraps MPI's calls; preload it before the shim\n", stderr);
    std::exit(EXIT_FAILURE);
  }
  redirect_kept_addresses(functions);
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

void* wrapper_passed_over(const char* name) {
  if (has_begun) return nullptr;
  functions();
  void* found = dlsym(handle_of(shim_library()), name);
  return shim_library().holds(found) ? nullptr : found;
}

void* real_definition(const char* name) {
  const auto found = functions().find(name);
  return found == functions().end() ? dlsym(RTLD_NEXT, name) : found->second.real;
}

}  // namespace lc::mpi
