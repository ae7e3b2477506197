#pragma once

// The whole state of a run, in reduced Lennard-Jones units. It says nothing of ranks, so any number
// of them can go on from it.

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

namespace md {

using Vec3 = std::array<double, 3>;

struct Atom {
  uint64_t id;
  Vec3 position;
  Vec3 velocity;  // Half a step behind the position.
};

struct Model {
  uint64_t lattice_cells = 10;  // Along each edge of the periodic box, with four atoms in each.
  double temperature = 1.44;
  double thermostat_time = 0.5;  // 0 for constant energy.

  uint64_t atoms() const { return 4 * lattice_cells * lattice_cells * lattice_cells; }
  double box_edge() const;
  bool operator==(const Model&) const = default;
};

struct Snapshot {
  uint64_t step = 0;
  std::vector<Atom> atoms;  // By id.
};

// FNV-1a, so that two runs can be compared by eye, and damage to a file shows.
uint64_t fingerprint(std::span<const std::byte> bytes);

// A face-centred cubic crystal with random velocities, about to melt.
Snapshot crystal(const Model& model);

// Once it returns, the disk has this checkpoint or a later one. A crash or an error before that
// leaves the old one. The file never goes back, however many nodes write to it.
void save(const Snapshot& snapshot, const Model& model, const std::filesystem::path& file);
// Gives back the room of those that killed writers have left. A live writer begins again.
void remove_drafts(const std::filesystem::path& file);
// Nothing if there is no such file. Throws if it is damaged or of another model.
std::optional<Snapshot> load(const Model& model, const std::filesystem::path& file);

}  // namespace md
