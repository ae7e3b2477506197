#include "snapshot.hpp"

#include <cmath>
#include <fstream>
#include <memory>
#include <random>

#include "disk.hpp"

namespace md {
namespace {

constexpr double kLatticeConstant = 1.6795961913825073;  // For a density of 0.8442.
constexpr Vec3 kBasis[] = {{0, 0, 0}, {0.5, 0.5, 0}, {0.5, 0, 0.5}, {0, 0.5, 0.5}};

template <typename T>
void read(std::istream& in, std::span<T> items) {
  in.read(reinterpret_cast<char*>(items.data()), items.size_bytes());
}

uint64_t checksum(const Snapshot& snapshot) {
  return fingerprint(std::as_bytes(std::span(snapshot.atoms))) ^ snapshot.step;
}

// Nodes may share a file system, and one that was paused may wake with an old draft at any point.
// A lock would let it hold up the rest. So each writer makes its draft, removes all drafts of other
// steps, looks at the file, and only then renames. Of two writers, either one has lost its draft
// and cannot rename it, or the later one sees what the earlier has saved.
//
// Returns false if the draft was lost.
bool try_to_save(const Snapshot& snapshot, const Model& model, const std::filesystem::path& file) {
  const std::string of_this_step = file.string() + ".draft-" + std::to_string(snapshot.step) + "-";
  const std::string draft = of_this_step + std::to_string(std::random_device()());
  OpenFile out(draft, O_WRONLY | O_CREAT | O_EXCL);
  const std::unique_ptr<const char, int (*)(const char*)> unless_renamed(draft.c_str(), ::unlink);
  out.write<Model>({&model, 1});
  out.write<uint64_t>({&snapshot.step, 1});
  out.write<Atom>(snapshot.atoms);
  out.write<uint64_t>(std::array{checksum(snapshot)});
  out.sync();

  remove_drafts_but(file, of_this_step);
  const std::optional<Snapshot> saved = load(model, file);
  if (saved && saved->step >= snapshot.step) return true;
  return put_in_place(draft, file);
}

}  // namespace

double Model::box_edge() const { return lattice_cells * kLatticeConstant; }

uint64_t fingerprint(std::span<const std::byte> bytes) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const std::byte byte : bytes) hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  return hash;
}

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
  const std::filesystem::path target = behind_links(file);
  while (!try_to_save(snapshot, model, target)) {
  }
  OpenFile(target.parent_path(), O_RDONLY).sync();
}

void remove_drafts(const std::filesystem::path& file) { remove_drafts_but(behind_links(file), ""); }

std::optional<Snapshot> load(const Model& model, const std::filesystem::path& file) {
  if (!std::filesystem::exists(file)) return std::nullopt;
  std::ifstream in(file, std::ios::binary);
  Model saved_model;
  Snapshot snapshot{.atoms = std::vector<Atom>(model.atoms())};
  read<Model>(in, {&saved_model, 1});
  read<uint64_t>(in, {&snapshot.step, 1});
  read<Atom>(in, snapshot.atoms);
  uint64_t saved_checksum = 0;
  read<uint64_t>(in, {&saved_checksum, 1});
  if (!in || saved_model != model) {
    throw std::runtime_error(file.string() + " is not a checkpoint of this model");
  }
  if (saved_checksum != checksum(snapshot)) throw std::runtime_error(file.string() + " is damaged");
  return snapshot;
}

}  // namespace md
