// A rank that joins its job after its first thread has ended, prints the other's id, and stays.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <thread>

#include "latecomer/latecomer.hpp"

int main() {
  std::thread([] {
    while (::access("/proc/self/fd/1", F_OK) == 0) std::this_thread::yield();
    const latecomer::Communicator world = latecomer::Communicator::init();
    std::printf("%d\n", ::gettid());
    std::fflush(stdout);
    std::this_thread::sleep_for(std::chrono::minutes(10));
  }).detach();
  ::syscall(SYS_exit, 0);
}
