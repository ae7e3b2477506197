#pragma once

// A call that is made of other collectives, its *stages*, on buffers of its own. It is still one
// request with one number. Each stage is filled in once all before it have been committed, so it
// may depend on their results, and whoever enters it knows that every rank has entered those.

#include <memory>

#include "base/types.hpp"

namespace lc::runtime {

class Communicator;
struct Request;

// All but `take_input` may run on any thread, under the communicator's lock.
class Stages {
 public:
  virtual ~Stages() = default;

  // `bytes` of the program's input from `first` on, in order, and at least once. It lasts only for
  // this call. The rest is left out if the communicator fails.
  virtual void take_input(ByteView input, uint64_t first, uint64_t bytes) = 0;
  // Sets the request's call and its buffers or lists. Returns whether that is the last stage.
  virtual bool fill_in_next(Request& request) = 0;
  // The last stage has given its output.
  virtual void finish() noexcept = 0;
  // After a success: throws if the ranks have found together that the call cannot be done.
  virtual void check() const {}

  bool input_is_due = true;  // Until then it is the request's one block to send.
  bool next_is_due = true;
  bool has_next = true;
};

// The input is taken at once, unless an earlier request has yet to write it. Throws LC_ERR_ARGUMENT
// as Communicator::check_buffers does.
void give_stages(Request& request, Communicator& comm, std::unique_ptr<Stages> stages,
                 ByteView input);
void begin_next_stage(Request& request);

}  // namespace lc::runtime
