#include "frame.hpp"

#include <algorithm>
#include <complex>
#include <numbers>
#include <numeric>
#include <sstream>

#include "disk.hpp"

namespace md {
namespace {

using Line = std::vector<std::complex<double>>;
constexpr size_t kSide = Simulation::kMapSide;

// Cooley and Tukey's, for a power of two.
Line fft(const Line& line) {
  const size_t half = line.size() / 2;
  if (half == 0) return line;
  std::array<Line, 2> halves;
  for (size_t i = 0; i < line.size(); ++i) halves[i % 2].push_back(line[i]);
  const Line even = fft(halves[0]);
  const Line odd = fft(halves[1]);
  Line waves(line.size());
  for (size_t k = 0; k < half; ++k) {
    const std::complex<double> turned = std::polar(1.0, -std::numbers::pi * k / half) * odd[k];
    waves[k] = even[k] + turned;
    waves[k + half] = even[k] - turned;
  }
  return waves;
}

// Each rank transforms a run of rows, and after the transposition a run of columns.
double strongest_wave(latecomer::Communicator& comm, std::span<const double> map) {
  const auto first_of = [&](int rank) { return kSide * rank / comm.size(); };
  const size_t first = first_of(comm.rank());
  const size_t own = first_of(comm.rank() + 1) - first;
  std::vector<Line> rows;
  for (size_t row = first; row < first + own; ++row)
    rows.push_back(fft({map.begin() + row * kSide, map.begin() + (row + 1) * kSide}));

  Line blocks;
  std::vector<uint64_t> counts;
  for (int rank = 0; rank < comm.size(); ++rank) {
    for (const Line& row : rows)
      blocks.insert(blocks.end(), row.begin() + first_of(rank), row.begin() + first_of(rank + 1));
    counts.push_back(own * (first_of(rank + 1) - first_of(rank)));
  }
  comm.alltoallv(blocks, counts, blocks, counts);

  double strongest = 0;
  for (size_t column = 0; column < own; ++column) {
    Line line;
    for (size_t row = 0; row < kSide; ++row) line.push_back(blocks[row * own + column]);
    line = fft(line);
    if (first + column == 0) line[0] = 0;  // That is the number of atoms.
    for (const std::complex<double> wave : line) strongest = std::max(strongest, std::abs(wave));
  }
  return comm.allreduce(strongest, LC_MAX);
}

}  // namespace

// A step that is played again writes the same file again. One before a checkpoint is never played
// again, so its frame must be on the disk first.
void write_frame(latecomer::Communicator& comm, Simulation& simulation, const std::string& prefix) {
  const std::vector<Atom> own = simulation.own_atoms();
  std::vector<uint64_t> counts(comm.size());
  comm.gather(std::array<uint64_t, 1>{own.size()}, counts, 0);
  std::vector<Atom> atoms(std::reduce(counts.begin(), counts.end()));
  comm.gatherv(own, atoms, counts, 0);
  const double wave = strongest_wave(comm, simulation.density_map());
  if (comm.rank() != 0) return;

  std::ranges::sort(atoms, {}, &Atom::id);
  std::ostringstream text;
  text << atoms.size() << "\nstrongest wave " << wave / atoms.size() << '\n';
  for (const auto& [id, at, velocity] : atoms)
    text << "Ar " << at[0] << ' ' << at[1] << ' ' << at[2] << '\n';
  write_whole(prefix + "-" + std::to_string(simulation.step()) + ".xyz", text.str());
}

}  // namespace md
