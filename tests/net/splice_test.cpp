// Bodies that lie in a file, whose pages the kernel refers to until the peer has read them.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/time.h>

#include <csignal>

#include "net/rig.hpp"
#include "net/socket_write.hpp"

namespace lc::net {
namespace {

using testing::IsEmpty;

constexpr size_t kFileBytes = 32 * kMiB;
constexpr size_t kStart = 4 * kKiB;
// More than is ever copied, and less than a new connection holds.
constexpr size_t kHeldBytes = 40 * kKiB;

struct SharedFile {
  SharedFile() {
    EXPECT_EQ(::ftruncate(fd.get(), kFileBytes), 0);
    data = static_cast<std::byte*>(
        ::mmap(nullptr, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd.get(), 0));
  }
  SharedFile(const SharedFile&) = delete;
  ~SharedFile() { ::munmap(data, kFileBytes); }

  Body put(ByteView bytes, size_t offset) {
    copy_bytes(bytes, data + offset);
    return {.bytes = {data + offset, bytes.size()}, .home = &home, .file_offset = offset};
  }

  Fd fd{::memfd_create("splice test", MFD_CLOEXEC)};
  Home home{.file = fd.get()};
  std::byte* data;
};

class Splice : public testing::Test {
 protected:
  Splice() {
    a.transport->send(1, Lane::kBulk, pattern(8, 0), {});
    EXPECT_TRUE(rig.run_until([&] { return !b.frames.empty() && a.transport->drained(); }));
    b.frames.clear();
  }

  // The kernel then has all of it, and the peer has read none.
  void write_unread(const Frame& frame) {
    a.transport->send(1, Lane::kBulk, frame.head, file.put(frame.body, kStart));
    a.transport->flush();
    ASSERT_EQ(a.transport->backlog_bytes(), 0);
  }

  SharedFile file;
  Rig rig;
  Process& a = rig.add(0);
  Process& b = rig.add(1);
  const Frame held{0, pattern(8, 1), pattern(kHeldBytes, 2)};
};

TEST_F(Splice, DeliversBodiesOfAnyLengthAndPlaceAmongCopiedOnes) {
  std::vector<Frame> sent;
  size_t offset = kStart;
  for (const size_t bytes : {600, 32'767, 32'768, 65'537, 100, 20'000'003, 262'144, 262'144}) {
    const Frame& frame = sent.emplace_back(0, pattern(8, offset), pattern(bytes, offset));
    a.transport->send(1, Lane::kBulk, frame.head, file.put(frame.body, offset));
    offset += bytes;
    const Frame& copied = sent.emplace_back(0, pattern(9, offset), pattern(bytes % 70'000, 1));
    a.transport->send(1, Lane::kBulk, copied.head, body_of(copied.body));
  }
  ASSERT_TRUE(rig.run_until([&] { return b.frames.size() == sent.size(); }));
  EXPECT_TRUE(b.frames == sent);
  EXPECT_THAT(b.damages, IsEmpty());
}

TEST_F(Splice, APageThatChangesInTheKernelIsWithdrawnAndTheStreamGoesOn) {
  write_unread(held);
  file.data[kStart + kHeldBytes / 2] ^= std::byte{1};
  const Frame next{0, pattern(8, 3), pattern(kHeldBytes, 4)};
  a.transport->send(1, Lane::kBulk, next.head, file.put(next.body, kMiB));

  ASSERT_TRUE(rig.run_until([&] { return !b.frames.empty(); }));
  EXPECT_TRUE(b.frames == std::vector{next});
  EXPECT_TRUE(b.withdrawn == (std::vector<Frame>{{0, held.head}}));
  EXPECT_THAT(b.damages, IsEmpty());
  EXPECT_THAT(a.losses, IsEmpty());
  EXPECT_THAT(b.losses, IsEmpty());
}

TEST_F(Splice, APageThatIsFreedGoesToNobodyElseBeforeItIsRead) {
  write_unread(held);
  ASSERT_EQ(::fallocate(file.fd.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kMiB), 0);
  // The pages that were freed last are the first to be given out.
  SharedFile others;
  others.put(pattern(kFileBytes, 5), 0);
  file.put(pattern(kMiB, 6), 0);

  ASSERT_TRUE(rig.run_until([&] { return !b.frames.empty() || !b.withdrawn.empty(); }));
  EXPECT_TRUE(b.frames == std::vector{held});
}

bool broken_pipe_is_pending() {
  sigset_t pending{};
  sigpending(&pending);
  return sigismember(&pending, SIGPIPE) != 0;
}

void write_to_closed_socket() {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const Fd socket(ends[0]);
  ::close(ends[1]);
  SharedFile file;
  iovec piece{file.data, kHeldBytes};
  const FilePlace place{file.fd.get(), 0};
  EXPECT_EQ(write_pieces(socket.get(), {&piece, 1}, {&place, 1}, 0), -1);
  EXPECT_EQ(errno, EPIPE);
}

TEST(SocketWrite, RaisesNoSignalAndLeavesTheProgramsOwn) {
  ASSERT_NE(std::signal(SIGPIPE, SIG_DFL), SIG_ERR);
  write_to_closed_socket();

  sigset_t broken_pipe{};
  sigset_t before{};
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, &before);
  EXPECT_EQ(sigismember(&before, SIGPIPE), 0);
  write_to_closed_socket();
  EXPECT_FALSE(broken_pipe_is_pending());

  ASSERT_EQ(std::raise(SIGPIPE), 0);
  write_to_closed_socket();
  ASSERT_TRUE(broken_pipe_is_pending());
  int taken = 0;
  sigwait(&broken_pipe, &taken);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

// Unlike sendmsg, sendfile can be interrupted even if the socket does not block.
TEST(SocketWrite, IsNotFailedByTheProgramsSignals) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Fd writer(ends[0]);
  const Fd reader(ends[1]);
  SharedFile file;
  iovec piece{file.data, kHeldBytes};
  const FilePlace place{file.fd.get(), 0};

  struct sigaction without_restart {};
  without_restart.sa_handler = [](int) {};
  ASSERT_EQ(::sigaction(SIGALRM, &without_restart, nullptr), 0);
  const itimerval often{{0, 100}, {0, 100}};
  ASSERT_EQ(::setitimer(ITIMER_REAL, &often, nullptr), 0);
  int failures = 0;
  for (int i = 0; i < 20'000; ++i) {
    failures += write_pieces(writer.get(), {&piece, 1}, {&place, 1}, 0) < 0;
    ::recv(reader.get(), file.data + kMiB, kHeldBytes, 0);
  }
  const itimerval never{};
  ::setitimer(ITIMER_REAL, &never, nullptr);
  EXPECT_EQ(failures, 0);
}

TEST(SocketWrite, CopiesWhatTheKernelRefusesToSplice) {
  int ends[2];
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
  const Fd writing(ends[0]);
  const Fd reading(ends[1]);
  ::fcntl(writing.get(), F_SETFL, O_APPEND);  // For which sendfile says EINVAL.
  SharedFile file;
  const Body body = file.put(pattern(1000, 1), kStart);
  std::array pieces{iovec{body.bytes.data(), body.bytes.size()}};
  const std::array places{FilePlace{file.fd.get(), kStart}};
  ASSERT_EQ(write_pieces(writing.get(), pieces, places, 0), 1000);
  Bytes read(1000);
  EXPECT_EQ(::read(reading.get(), read.data(), read.size()), 1000);
  EXPECT_EQ(read, pattern(1000, 1));
}

}  // namespace
}  // namespace lc::net
