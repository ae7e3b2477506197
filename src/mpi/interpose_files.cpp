// MPI-IO. It always goes to MPI, and is seen for the sake of loss_alarm.hpp and MPI_Waitall.

#include <set>

#include "mpi/forwarding.hpp"
#include "mpi/loss_alarm.hpp"
#include "mpi/session.hpp"

namespace {

using lc::mpi::LossAlarm;
using lc::mpi::Session;

// The open files whose calls may wait for a lost rank. A rank's own file is not among them, nor one
// that survivors have opened: a long call on those may be writing the checkpoint.
class SharedFiles {
 public:
  static SharedFiles& instance() {
    static auto* const only = new SharedFiles;
    return *only;
  }

  void add(MPI_File file) {
    const std::lock_guard lock(mutex_);
    files_.insert(file);
  }
  // Each returns whether the file was among them.
  bool remove(MPI_File file) {
    const std::lock_guard lock(mutex_);
    return files_.erase(file) > 0;
  }
  bool contains(MPI_File file) {
    const std::lock_guard lock(mutex_);
    return files_.contains(file);
  }

 private:
  std::mutex mutex_;
  std::set<MPI_File> files_;
};

template <typename Call>
int access(bool watched, Call call) {
  const auto inside = [&] {
    const LossAlarm::InFileCall mark;
    return call();
  };
  return watched ? LossAlarm::instance().watch_over(inside) : inside();
}

int note_request(int code, const MPI_Request* request) {
  Session* session = Session::current();
  if (code == MPI_SUCCESS && session && *request != MPI_REQUEST_NULL)
    session->requests().add_file_request(*request);
  return code;
}

}  // namespace

LC_INTERPOSE(File_open, MPI_Comm comm, const char* name, int mode, MPI_Info hints, MPI_File* file) {
  const auto open = [&] { return LC_REAL(File_open)(comm, name, mode, hints, file); };
  if (comm == MPI_COMM_NULL) return open();
  int size = 0;
  PMPI_Comm_size(comm, &size);
  const int code = access(size > 1, open);
  if (code == MPI_SUCCESS && size > 1 && !LossAlarm::instance().has_sounded())
    SharedFiles::instance().add(*file);
  return code;
}

LC_INTERPOSE(File_close, MPI_File* file) {
  const auto close = [&] { return LC_REAL(File_close)(file); };
  return file ? access(SharedFiles::instance().remove(*file), close) : close();
}

#define LC_SHARED(Name, count)                                     \
  LC_WRAP(File_##Name, count) {                                    \
    return access(SharedFiles::instance().contains(a0),            \
                  [&] { return LC_FORWARD(File_##Name, count); }); \
  }

#define LC_BEGUN(Name, count, request) \
  LC_WRAP(File_##Name, count) { return note_request(LC_FORWARD(File_##Name, count), request); }

#define LC_COUNTED_CALLS(suffix)            \
  LC_SHARED(read_all##suffix, 5)            \
  LC_SHARED(read_at_all##suffix, 6)         \
  LC_SHARED(read_ordered##suffix, 5)        \
  LC_SHARED(read_shared##suffix, 5)         \
  LC_SHARED(read_all_begin##suffix, 4)      \
  LC_SHARED(read_at_all_begin##suffix, 5)   \
  LC_SHARED(read_ordered_begin##suffix, 4)  \
  LC_SHARED(write_all##suffix, 5)           \
  LC_SHARED(write_at_all##suffix, 6)        \
  LC_SHARED(write_ordered##suffix, 5)       \
  LC_SHARED(write_shared##suffix, 5)        \
  LC_SHARED(write_all_begin##suffix, 4)     \
  LC_SHARED(write_at_all_begin##suffix, 5)  \
  LC_SHARED(write_ordered_begin##suffix, 4) \
  LC_BEGUN(iread_all##suffix, 5, a4)        \
  LC_BEGUN(iread_at_all##suffix, 6, a5)     \
  LC_BEGUN(iwrite_all##suffix, 5, a4)       \
  LC_BEGUN(iwrite_at_all##suffix, 6, a5)

LC_COUNTED_CALLS()
#if MPI_VERSION >= 4
LC_COUNTED_CALLS(_c)
#endif

LC_SHARED(set_size, 2)
LC_SHARED(preallocate, 2)
LC_SHARED(set_info, 2)
LC_SHARED(set_view, 6)
LC_SHARED(set_atomicity, 2)
LC_SHARED(sync, 1)
LC_SHARED(seek_shared, 3)
LC_SHARED(read_all_end, 3)
LC_SHARED(read_at_all_end, 3)
LC_SHARED(read_ordered_end, 3)
LC_SHARED(write_all_end, 3)
LC_SHARED(write_at_all_end, 3)
LC_SHARED(write_ordered_end, 3)
