#pragma once

// ULFM is the extension by which an MPI program outlives a rank: calls that needed the rank return
// an error, and the program *revokes* its communicators, which fails all their calls everywhere,
// and *shrinks* them to the survivors. If a job was started with it, the shim changes in four ways:
//
//   - MPI tells of losses in its own calls, and only in those that need the lost rank. The alarm
//     (loss_alarm.hpp) would fail the others too, so it stays silent. But MPI may never notice a
//     rank that is frozen or cut off. If it has not, a call that is polled raises that loss, once.
//   - A call that is taken fails with one of ULFM's two classes of error.
//   - Revoking aborts the library's communicator, since ranks may be waiting there for this one.
//   - A constructor may succeed on some ranks only. Those would wait for ever for the rest to set
//     the communicator up, so only a shrink, on which all agree, does that.

#include <atomic>

#include "latecomer/latecomer.h"
#include "mpi/real_mpi.hpp"

namespace lc::mpi {

class Ulfm {
 public:
  // Lasts as long as a call of the shim's own on `comm`. The program's handler may repair or jump,
  // so it must not see that call fail. The program's own call then fails in the same way.
  class Unheard {
   public:
    explicit Unheard(MPI_Comm comm);
    Unheard(const Unheard&) = delete;
    ~Unheard();

   private:
    MPI_Comm comm_;
    MPI_Errhandler programs_ = MPI_ERRHANDLER_NULL;
  };

  // Once the real MPI has started.
  static void detect();
  static bool is_on() { return on; }

  // Whether MPI has reported the loss of a member to this rank.
  static bool knows_of_a_loss(MPI_Comm comm);
  // Collective. Open MPI may fail a collective on only some ranks, and leave the rest waiting, if a
  // member died while `comm` was being made. After this, all know of such a loss.
  static void share_losses(MPI_Comm comm);

  // The code for a call whose library communicator has failed for `cause`, LC_CAUSE_LOST or
  // LC_CAUSE_ABORTED. MPI's queries on `comm`, unless that is null, then say the same.
  static int code_for(lc_cause cause, MPI_Comm comm);
  // The code for a nonblocking collective of MPI's that has failed with `code`.
  static int code_for_round(int code);

  // The world has lost a rank. From any thread, and `text` is never freed.
  static void note_loss(const char* text) { untold_loss = text; }
  // The program has had an error, or is making its repair.
  static void note_told() { untold_loss = nullptr; }
  // For a look at a call on `comm` that has found nothing. Returns the code for the program.
  static int raise_unnoticed_loss(MPI_Comm comm) {
    const char* text = untold_loss;
    return text ? raise_if_due(comm, text) : MPI_SUCCESS;
  }

 private:
  static int raise_if_due(MPI_Comm comm, const char* text);

  static inline std::atomic<const char*> untold_loss = nullptr;
  static inline bool on = false;
};

}  // namespace lc::mpi
