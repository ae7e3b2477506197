#include "workload/folder.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "base/error.hpp"
#include "workload/generate.hpp"

namespace lc::workload {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;

class FolderTest : public testing::Test {
 protected:
  void SetUp() override { write_workload({.name = "tiny", .ranks = 10, .steps = 3}, folder); }
  void TearDown() override { fs::remove_all(folder); }

  void put(const std::string& file, const std::string& text) {
    std::ofstream(folder / file) << text;
  }

  std::string complaint() {
    try {
      read_workload(folder);
    } catch (const Error& error) {
      return error.what();
    }
    return "accepted";
  }

  std::string complaint_about(const std::string& file, const std::string& text) {
    put(file, text);
    return complaint();
  }

  std::string complaint_after_edit(const std::string& from, const std::string& to) {
    SetUp();
    std::ifstream file(folder / "workload.toml");
    std::string text(std::istreambuf_iterator<char>(file), {});
    return complaint_about("workload.toml", text.replace(text.find(from), from.size(), to));
  }

  const fs::path folder = fs::path(testing::TempDir()) / ("workload-" + std::to_string(getpid()));
};

TEST_F(FolderTest, ReadsBackWhatItWrote) {
  for (const std::string& name : public_workload_names()) {
    Workload workload = generate({.name = name, .ranks = 21, .data = DataKind::kWide, .seed = 9});
    workload.name += " \"quoted\"";
    write_workload(workload, folder);
    EXPECT_EQ(read_workload(folder), workload) << name;
  }
}

TEST_F(FolderTest, AcceptsRowsInAnyOrderAndWindowsLineEnds) {
  put("late.csv", "step,rank,late_us\r\n2,1,5\r\n\r\n0, 9, 1.5e2\r\n0,3,7");
  const Workload workload = read_workload(folder);
  EXPECT_EQ(workload.lateness(0, 9), 150us);
  EXPECT_EQ(workload.lateness(0, 4), 0us);
  EXPECT_EQ(workload.worst_lateness(0), 150us);
  EXPECT_EQ(workload.worst_lateness(1), 0us);
  EXPECT_EQ(workload.worst_lateness(2), 5us);
}

TEST_F(FolderTest, ReadsTablesAsSpreadsheetsSaveThem) {
  const std::vector<Lateness> expected = {{0, 3, 1500ns}, {2, 1, 1234ns}};
  for (const char* table :
       {"\xef\xbb\xbfstep,rank,late_us\r\n0,3,1.5\r\n2,1,1.234\r\n",
        "\"step\",\"rank\",\"late_us\"\n\"0\",\"3\",\"1.5\"\n2,1,1.234\n",
        "sep=;\nstep;rank;late_us\n0;3;1,5\n2;1;1,234\n;;\n",
        "step;rank;late_us\n2;1;1.234\n0;3;1.5",
        ",late_us,rank,step,note\n0,1.5,3,0,\"slow, again\"\n1,1.234,1,2,\n",
        "Lateness of Monday\t\t\n\nStep\tRank\tLate_us\n0\t3\t1.5\n2\t1\t1.234\n",
        "step,rank,late_us,,\r0.0,3.0,1.5,,\r,,,,\r2,1,1.234,,\r"}) {
    put("late.csv", table);
    EXPECT_EQ(read_workload(folder).late, expected) << table;
  }
}

TEST_F(FolderTest, NamesTheCauseIfItCannot) {
  using namespace std::string_literals;
  for (const auto& [table, cause] : std::vector<std::pair<std::string, std::string>>{
           {"\xff\xfes\0t\0"s, "UTF-16"},
           {"PK\3\4\x14\0"s, "not UTF-8 text"},
           {"step;rank;late_us\n0;3;950\n2;1;1.234\n", "csv:3: '1.234' may have a decimal mark or"},
           {"step;rank;late_us\n0;3;1,5\n2;1;1.234\n", "csv:3: '1.234' has another mark"},
           {"step,rank,late_us\n0,3,\"1,234\"\n", "no unit or thousands separator, not '1,234'"},
           {"step,rank,late_us\n0,3,1,5\n", "csv:2: expected 3 fields"},
           {"0,3,1\nstep,rank,late_us\n", "csv:1: the header must name"},
           {"step,rank,late_us,note\n0,3,1,5,\n", "csv:2: expected 4 fields"},
           {"step,rank,rank,late_us\n", "once, and is 'step,rank,rank,late_us'"}}) {
    EXPECT_THAT(complaint_about("late.csv", table), HasSubstr(cause));
  }
  EXPECT_THAT(complaint_about("workload.toml", "\xff\xfen\0"s), HasSubstr("UTF-16"));
}

TEST_F(FolderTest, NamesTheKeyAndItsLine) {
  EXPECT_THAT(complaint_after_edit("steps", "stpes"), HasSubstr("toml:4: unknown key 'stpes'"));
  EXPECT_THAT(complaint_after_edit("ranks = 10", "ranks = 0"), HasSubstr("toml:2: ranks must"));
  EXPECT_THAT(complaint_after_edit("ranks = 10", "ranks = 1.5"), HasSubstr("toml:2: ranks must"));
  EXPECT_THAT(complaint_after_edit("700", "nan"), HasSubstr("toml:5: compute_us must"));
  EXPECT_THAT(complaint_after_edit("4194304", "12"), HasSubstr("toml:7: vector_bytes must"));
  EXPECT_THAT(complaint_after_edit("forces", "farces"), HasSubstr("toml:8: data must"));
  EXPECT_THAT(complaint_after_edit("seed = 1", ""), HasSubstr("'seed' is missing"));
  EXPECT_THAT(complaint_after_edit("steps =", "steps"), HasSubstr("workload.toml:4: "));
}

TEST_F(FolderTest, NamesTheLineOfABadLateRow) {
  const std::string start = "step,rank,late_us\n0,0,1\n";
  EXPECT_THAT(complaint_about("late.csv", "rank,step,late\n"), HasSubstr("late.csv:1: "));
  EXPECT_THAT(complaint_about("late.csv", start + "3,0,1"), HasSubstr("late.csv:3: step"));
  EXPECT_THAT(complaint_about("late.csv", start + "1,10,1"), HasSubstr("late.csv:3: rank"));
  EXPECT_THAT(complaint_about("late.csv", start + "1,1,-4"), HasSubstr("late.csv:3: late_us"));
  EXPECT_THAT(complaint_about("late.csv", start + "1,1,4x"), HasSubstr("late.csv:3: late_us"));
  EXPECT_THAT(complaint_about("late.csv", start + "1,1"), HasSubstr("late.csv:3: expected 3"));
  EXPECT_THAT(complaint_about("late.csv", start + "1,1,1\n0,0,2"), HasSubstr("csv:4: a second"));
}

TEST_F(FolderTest, NamesTheLineOfABadBurst) {
  const std::string start = "start_us,duration_us,node,share\n";
  EXPECT_THAT(complaint_about("bursts.csv", start + "0,1,2,0.5"), HasSubstr("bursts.csv:2: node"));
  EXPECT_THAT(complaint_about("bursts.csv", start + "0,1,1,1.5"), HasSubstr("bursts.csv:2: share"));
}

TEST_F(FolderTest, NamesAMissingFile) {
  fs::remove(folder / "bursts.csv");
  EXPECT_THAT(complaint(), HasSubstr("bursts.csv: No such file"));
}

TEST(RecordedWorkloads, AreWellFormed) {
  for (const char* name : {"lammps-droplet", "lammps-ewald", "lammps-rigid"}) {
    const Workload workload = read_workload(fs::path(LC_WORKLOADS_DIR) / name);
    EXPECT_EQ(workload.late.size(), size_t{workload.ranks} * workload.steps);
  }
}

}  // namespace
}  // namespace lc::workload
