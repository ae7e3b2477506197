// The one entry point of the Fortran module's collectives and waits.
//
// Any array that Fortran passes may be a copy that lasts only for the call. So a start reads its
// input before it returns, and a request holds its output until a wait names an array for it.

#include <fmt/format.h>

#include <bit>

#include "latecomer/extension.h"
#include "runtime/fortran/collective.hpp"
#include "runtime/issue.hpp"

namespace lc::runtime::fortran {

namespace {

// In the order of `Function`: the name of each, and that of its form as a request.
constexpr std::array<const char*, 2> kNames[] = {{"lc_allreduce", "lc_iallreduce"},
                                                 {"lc_allreduce_shared", "lc_iallreduce_shared"},
                                                 {"lc_reduce", "lc_ireduce"},
                                                 {"lc_reduce_scatter", "lc_ireduce_scatter"},
                                                 {"lc_broadcast", "lc_ibroadcast"},
                                                 {"lc_allgather", "lc_iallgather"},
                                                 {"lc_allgatherv", "lc_iallgatherv"},
                                                 {"lc_barrier", "lc_ibarrier"},
                                                 {"lc_halo", "lc_ihalo"},
                                                 {"lc_wait"},
                                                 {"lc_wait_all"},
                                                 {"lc_test"},
                                                 {"lc_wait_for"},
                                                 {"lc_wait_local"},
                                                 {"lc_test_local"},
                                                 {"lc_wait_local_for"},
                                                 {"lc_sum_terms", "lc_isum_terms"},
                                                 {"lc_save", "lc_isave"},
                                                 {"lc_restore", "lc_irestore"},
                                                 {"lc_alltoall", "lc_ialltoall"},
                                                 {"lc_alltoallv", "lc_ialltoallv"},
                                                 {"lc_gather", "lc_igather"},
                                                 {"lc_gatherv", "lc_igatherv"},
                                                 {"lc_scatter", "lc_iscatter"},
                                                 {"lc_scatterv", "lc_iscatterv"},
                                                 {"lc_halo_bounded", "lc_ihalo_bounded"}};

constexpr View kUnnamed{};

const char* name_of(const Arguments& arguments, bool starts = false) {
  return kNames[static_cast<size_t>(arguments.function)][starts ? 1 : 0];
}

Request& request_of(OpenRequest& open) { return *reinterpret_cast<Request*>(open.request); }

lc_status run_collective(const Arguments& arguments, const Views& views) {
  OwnBuffers buffers;
  const auto prepare = [&](Request& request, const Group&) {
    prepare_collective(request, unwrap(arguments.comm), arguments, views, buffers);
  };
  const lc_status status = run(name_of(arguments), arguments.comm, prepare);
  if (status != LC_OK) return status;
  return guarded(name_of(arguments), nullptr,
                 [&] { buffers.output.hand_over(views.outs[0], views.outs[1]); });
}

lc_status start_collective(const Arguments& arguments, const Views& views, OpenRequest*& started) {
  started = nullptr;
  std::unique_ptr<OpenRequest> open;
  const auto prepare = [&](Request& request, const Group&) {
    open = std::make_unique<OpenRequest>();
    prepare_collective(request, unwrap(arguments.comm), arguments, views, open->buffers);
  };
  lc_request* request = nullptr;
  const lc_status status =
      start(name_of(arguments, /*starts=*/true), arguments.comm, prepare, &request);
  if (status != LC_OK) return status;
  open->request = request;
  static std::atomic<uint64_t> starts;
  open->order = ++starts;
  started = open.release();
  return LC_OK;
}

// The call of C that `arguments` stand for.
lc_status advance(Arguments& arguments, lc_request*& request) {
  switch (arguments.function) {
    case Function::kTest:
      return lc_test(&request, &arguments.done);
    case Function::kWaitFor:
      return lc_wait_for(&request, arguments.timeout_s, &arguments.done);
    case Function::kWaitLocal:
      return lc_wait_local(request);
    case Function::kTestLocal:
      return lc_test_local(request);
    case Function::kWaitLocalFor:
      return lc_wait_local_for(request, arguments.timeout_s);
    default:
      return lc_wait(&request);
  }
}

// If that fails, the request stays open and keeps its output.
lc_status hand_over(Arguments& arguments, OpenRequest*& open, const View& out,
                    const View& counts = kUnnamed) {
  const lc_status status =
      guarded(name_of(arguments), nullptr, [&] { open->buffers.output.hand_over(out, counts); });
  if (status != LC_OK) arguments.done = 0;
  const bool ends = arguments.function < Function::kWaitLocal && !open->request;
  if (status == LC_OK && ends) delete std::exchange(open, nullptr);
  return status;
}

// Without handing over. A request that has failed is freed.
lc_status advance(Arguments& arguments, OpenRequest*& open) {
  lc_request* none = nullptr;
  const lc_status status = advance(arguments, open ? open->request : none);
  if (open && !open->request && status != LC_OK && status != LC_READY)
    delete std::exchange(open, nullptr);
  return status;
}

lc_status wait_for_one(Arguments& arguments, OpenRequest*& open, const Views& views) {
  using enum Function;
  const View& out = views.outs[0];
  // Only a call that stays until the output is whole can let the request write into its array.
  const Function function = arguments.function;
  const bool stays = function == kWait || function == kWaitAll || function == kWaitLocal;
  if (stays && out.given && open->request) open->buffers.output.move_into(out, request_of(*open));

  const lc_status status = advance(arguments, open);
  if (!open || (status != LC_READY && open->request)) return status;
  const lc_status handed = hand_over(arguments, open, out, views.outs[1]);
  return handed == LC_OK ? status : handed;
}

// No output is written until every input has been read, and then they are in the order of issue.
lc_status wait_for_several(Arguments& arguments, const Views& views,
                           std::span<OpenRequest*> requests) {
  lc_status first = LC_OK;
  ErrorText first_text;
  // The mistake of an output that is not named comes again, so it must not hide a request's error.
  const auto weight = [](lc_status status) {
    return status == LC_ERR_FAILED ? 2 : status == LC_ERR_ARGUMENT || status == LC_OK ? 0 : 1;
  };
  const auto note = [&](lc_status status) {
    if (status == LC_OK || weight(status) < weight(first)) return;
    first = status;
    first_text = last_error();
  };
  // Backwards, as lc_wait_all does.
  for (size_t i = requests.size(); i-- > 0;) {
    note(advance(arguments, requests[i]));
    const bool named = i < views.outs.size() && views.outs[i].given;
    if (!named && requests[i] && !requests[i]->request)
      note(hand_over(arguments, requests[i], kUnnamed));
  }

  std::array<std::pair<uint64_t, size_t>, std::tuple_size_v<decltype(views.outs)>> named{};
  for (size_t i = 0; i < views.outs.size(); ++i) {
    if (views.outs[i].given && requests[i] && !requests[i]->request)
      named[i] = {requests[i]->order, i};
  }
  std::ranges::sort(named);
  for (const auto& [order, i] : named) {
    if (order > 0) note(hand_over(arguments, requests[i], views.outs[i]));
  }
  if (first != LC_OK) last_error() = first_text;
  return first;
}

// The compiler writes its copy of an array back whole after the call, and so undoes any other
// output in that array. Nothing shows which array it has copied.
void require_copy_to_be_alone(const Arguments& arguments, const Views& views) {
  if (arguments.function != Function::kWaitAll || arguments.count == 0) return;
  if (std::ranges::count(views.outs, true, &View::given) < 2) return;
  throw Error(LC_ERR_ARGUMENT,
              fmt::format("output {} is the compiler's copy of an array with gaps, such as a%x, "
                          "and could undo another output: give its request an lc_wait of its own",
                          std::countr_zero(static_cast<uint64_t>(arguments.count)) + 1));
}

void check_outputs(const Arguments& arguments, const Views& views,
                   std::span<OpenRequest*> requests) {
  require_copy_to_be_alone(arguments, views);
  const bool is_for_all = arguments.function == Function::kWaitAll;
  for (size_t i = 0; i < (is_for_all ? views.outs.size() : 1); ++i) {
    if (!views.outs[i].given) continue;
    require(i < requests.size(), "there are more outputs than requests");
    try {
      require(requests[i] != nullptr,
              "the request has ended or was never started, so it has no output to give");
      requests[i]->buffers.output.check(views.outs[i], arguments.element);
      requests[i]->buffers.output.check_counts(is_for_all ? kUnnamed : views.outs[1]);
    } catch (const Error& error) {
      if (requests.size() == 1) throw;
      throw Error(error.status(), fmt::format("request {}: {}", i + 1, error.what()));
    }
  }
}

lc_status wait_for_all(Arguments& arguments, const Views& views, std::span<OpenRequest*> requests) {
  const lc_status checked =
      guarded(name_of(arguments), nullptr, [&] { check_outputs(arguments, views, requests); });
  if (checked != LC_OK) return checked;
  return requests.size() == 1 ? wait_for_one(arguments, requests[0], views)
                              : wait_for_several(arguments, views, requests);
}

}  // namespace

}  // namespace lc::runtime::fortran

lc_status lc_fortran_call(void* arguments, const void* views, void* requests) {
  using namespace lc::runtime::fortran;
  Arguments& given = *static_cast<Arguments*>(arguments);
  const Views& arrays = *static_cast<const Views*>(views);
  const std::span open(static_cast<OpenRequest**>(requests), given.request_count);
  if (is_wait(given.function)) return wait_for_all(given, arrays, open);
  return open.empty() ? run_collective(given, arrays) : start_collective(given, arrays, open[0]);
}
