#include "runtime/stages.hpp"

#include "runtime/buffer_table.hpp"
#include "runtime/communicator.hpp"

namespace lc::runtime {

namespace {

void take_input(Request& request) {
  next_input(request, {});  // Throws if it has been changed since the start.
  buffer_table::remove_inputs(request);
  const lc_tagged_send input = request.sends.front();
  request.stages->take_input({static_cast<const std::byte*>(input.data), input.bytes});
  request.stages->input_is_due = false;
  request.sends.clear();
  request.kept_input = std::vector<std::byte>();
}

}  // namespace

void give_stages(Request& request, const Communicator& comm, std::unique_ptr<Stages> stages,
                 ByteView input) {
  request.stages = std::move(stages);
  request.sends.push_back({.data = input.data(), .bytes = input.size()});
  comm.check_buffers(request);
  if (!buffer_table::uses_of(input, &comm).own.written) take_input(request);
}

void begin_next_stage(Request& request) {
  Stages& stages = *request.stages;
  if (stages.input_is_due) take_input(request);
  request.next_element = 0;
  stages.has_next = !stages.fill_in_next(request);
  stages.next_is_due = false;
}

}  // namespace lc::runtime
