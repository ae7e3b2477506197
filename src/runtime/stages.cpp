#include "runtime/stages.hpp"

#include "runtime/buffer_table.hpp"
#include "runtime/communicator.hpp"

namespace lc::runtime {

namespace {

// `goes_on` is asked between two pieces.
void take_input(Request& request, std::predicate auto goes_on) {
  next_input(request, {});  // Throws if it has been changed since the start.
  buffer_table::remove_inputs(request);
  const ByteView input(static_cast<const std::byte*>(request.sends.front().data),
                       request.sends.front().bytes);
  uint64_t first = 0;
  do {
    request.stages->take_input(input, first, std::min(kInputPieceBytes, input.size() - first));
    first += kInputPieceBytes;
  } while (first < input.size() && goes_on());
  request.stages->input_is_due = false;
  request.sends.clear();
  request.kept_input = std::vector<std::byte>();
}

}  // namespace

void give_stages(Request& request, Communicator& comm, std::unique_ptr<Stages> stages,
                 ByteView input) {
  request.stages = std::move(stages);
  request.sends.push_back({.data = input.data(), .bytes = input.size()});
  comm.check_buffers(request);
  if (buffer_table::uses_of(input, &comm).own.written) return;
  // Nothing is posted after a failure.
  take_input(request, [&] {
    comm.note_call_in_preparation();
    return !comm.group().memory->ledger().frozen();
  });
}

void begin_next_stage(Request& request) {
  Stages& stages = *request.stages;
  if (stages.input_is_due) {
    const auto is_healthy = [&] { return !request.comm->group().memory->ledger().frozen(); };
    take_input(request, is_healthy);
    if (!is_healthy()) throw Error(LC_ERR_FAILED, "the communicator has failed");
  }
  request.next_element = 0;
  stages.has_next = !stages.fill_in_next(request);
  stages.next_is_due = false;
}

}  // namespace lc::runtime
