#include "snapshot.hpp"

#include <cmath>
#include <fstream>
#include <random>
#include <span>

namespace md {
namespace {

constexpr double kLatticeConstant = 1.6795961913825073;  // For a density of 0.8442.
constexpr Vec3 kBasis[] = {{0, 0, 0}, {0.5, 0.5, 0}, {0.5, 0, 0.5}, {0, 0.5, 0.5}};

template <typename T>
void write(std::ostream& out, std::span<const T> items) {
  out.write(reinterpret_cast<const char*>(items.data()), items.size_bytes());
}

template <typename T>
void read(std::istream& in, std::span<T> items) {
  in.read(reinterpret_cast<char*>(items.data()), items.size_bytes());
}

}  // namespace

double Model::box_edge() const { return lattice_cells * kLatticeConstant; }

Snapshot crystal(const Model& model) {
  const uint64_t n = model.lattice_cells;
  const double top_speed = std::sqrt(3 * model.temperature);
  std::mt19937_64 random;
  Snapshot snapshot{.atoms = std::vector<Atom>(model.atoms())};
  for (uint64_t id = 0; id < snapshot.atoms.size(); ++id) {
    Atom& atom = snapshot.atoms[id];
    atom.id = id;
    const uint64_t cell[] = {id / 4 / n / n, id / 4 / n % n, id / 4 % n};
    for (int axis = 0; axis < 3; ++axis) {
      atom.position[axis] = (cell[axis] + kBasis[id % 4][axis]) * kLatticeConstant;
      // Atoms start in pairs with opposite velocities, so that the box as a whole is at rest.
      atom.velocity[axis] = id % 2 == 0 ? top_speed * (random() * 0x1p-63 - 1)
                                        : -snapshot.atoms[id - 1].velocity[axis];
    }
  }
  return snapshot;
}

void save(const Snapshot& snapshot, const Model& model, const std::filesystem::path& file) {
  // Several nodes may be writing to one file system.
  const std::string draft = file.string() + "." + std::to_string(std::random_device()());
  std::ofstream out(draft, std::ios::binary);
  write<Model>(out, {&model, 1});
  write<uint64_t>(out, {&snapshot.step, 1});
  write<Atom>(out, snapshot.atoms);
  if (!out.flush()) throw std::runtime_error("cannot write " + draft);
  std::filesystem::rename(draft, file);
}

std::optional<Snapshot> load(const Model& model, const std::filesystem::path& file) {
  if (!std::filesystem::exists(file)) return std::nullopt;
  std::ifstream in(file, std::ios::binary);
  Model saved_model;
  Snapshot snapshot{.atoms = std::vector<Atom>(model.atoms())};
  read<Model>(in, {&saved_model, 1});
  read<uint64_t>(in, {&snapshot.step, 1});
  read<Atom>(in, snapshot.atoms);
  if (!in || saved_model != model) {
    throw std::runtime_error(file.string() + " is not a checkpoint of this model");
  }
  return snapshot;
}

}  // namespace md
