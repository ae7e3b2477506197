#include <dlfcn.h>
#include <gmock/gmock.h>
#include <mpi.h>

#include <filesystem>

// Or the tests of a current MPI would pass on Debian's.
TEST(Launch, LoadsTheMpiThatWasAskedFor) {
  const char* folders = std::getenv("MPI_LIBRARY_PATH");
  if (folders == nullptr) return;
  Dl_info mpi{};
  dladdr(dlsym(RTLD_DEFAULT, "PMPI_Comm_rank"), &mpi);
  EXPECT_THAT(folders,
              testing::HasSubstr(std::filesystem::path(mpi.dli_fname).parent_path().string()));
}

int main(int argc, char** argv) {
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  testing::InitGoogleTest(&argc, argv);
  const int code = RUN_ALL_TESTS();
  MPI_Finalize();
  return code;
}
