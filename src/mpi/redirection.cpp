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
#include "mpi/right_mpi.hpp"

namespace lc::mpi {

namespace {

struct Function {
  void* real;
  void* ours;
};

using Functions = std::map<std::string_view, Function>;
using Addresses = std::map<std::string_view, void*>;

// Not by RTLD_NEXT, which may give a profiler's wrappers. Nor by a handle: dlopen would initialise
// the C library now, which would lose the program's name and arguments.
Addresses mpis_definitions() {
  const LoadedObject mpi = mpi_library_in(RTLD_DEFAULT);
  Addresses addresses;
  for (const LoadedObject::Symbol& symbol : mpi.exported_symbols()) {
    if (symbol.st_shndx != SHN_UNDEF && is_of_mpi(mpi.name_of(symbol)))
      addresses[mpi.name_of(symbol)] = mpi.address_of(symbol);
  }
  return addresses;
}

Functions functions_of(const LoadedObject& shim, const Addresses& mpis) {
  Functions functions;
  for (const LoadedObject::Symbol& symbol : shim.exported_symbols()) {
    if (const auto real = mpis.find(shim.name_of(symbol)); real != mpis.end())
      functions[real->first] = {real->second, shim.address_of(symbol)};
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
  Addresses wrappers;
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
void pass_wrappers_by(const LoadedObject& shim, const Addresses& mpis) {
  for (const LoadedObject::Reference& reference : shim.references()) {
    const char* name = shim.name_of(reference.symbol);
    const auto real = mpis.find(name);
    if (real != mpis.end() && real->second != dlsym(RTLD_DEFAULT, name))
      shim.rebind(reference, real->second);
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
    // These are for the static linker (interpose_fortran.cpp), and would hide a plug-in's own.
    if (std::string_view(shim.name_of(symbol)).starts_with("mpi_finalize")) shim.hide(symbol);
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

constinit std::atomic<bool> has_begun = false;

Functions redirect_everything(bool is_first) {
  has_begun = true;
  const LoadedObject shim = shim_library();
  const Addresses mpis = mpis_definitions();
  Functions functions = functions_of(shim, mpis);
  // MPI may have started if the shim comes with a plug-in, into a program that runs without it.
  int started = 0;
  if (!is_first) PMPI_Initialized(&started);
  if (started != 0) return functions;
  pass_wrappers_by(shim, mpis);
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

// Another library's destructor may call MPI after ours.
const Functions& functions(bool is_first = false) {
  static const auto* const only = new Functions(redirect_everything(is_first));
  return *only;
}

}  // namespace

void redirect_mpi(bool is_first) {
  if (!has_begun) functions(is_first);
}

void* real_definition(const char* name) {
  const auto found = functions().find(name);
  return found == functions().end() ? dlsym(RTLD_NEXT, name) : found->second.real;
}

}  // namespace lc::mpi
