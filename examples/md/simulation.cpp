#include "simulation.hpp"

#include <algorithm>
#include <cmath>

namespace md {
namespace {

constexpr double kCutoff = 2.5;
constexpr double kTimeStep = 0.005;
// Over the mean density. Atoms repel each other too hard for more, which would fail the exchange.
constexpr int kMostCrowding = 3;

constexpr double pair_potential(double inverse_r6) { return 4 * inverse_r6 * (inverse_r6 - 1); }
constexpr double kPotentialAtCutoff =
    pair_potential(1 / (kCutoff * kCutoff * kCutoff * kCutoff * kCutoff * kCutoff));

}  // namespace

Simulation::Simulation(latecomer::Communicator& comm, const Model& model, const Snapshot& start)
    : comm_(comm),
      model_(model),
      box_edge_(model.box_edge()),
      grid_(box_edge_, kCutoff, comm.size()),
      step_(start.step),
      cells_(grid_.cells()),
      own_map_(comm.allocate<double>(kMapSide * kMapSide)) {
  for (int cell = 0; cell < grid_.cells(); ++cell) {
    cells_around_.push_back(grid_.around(cell, 1));
    ranks_needing_.push_back(grid_.owners_around(cell, 1));
    if (grid_.owner(cell) == comm.rank()) own_cells_.push_back(cell);
    // An atom moves into the next cell at most, and is then needed one cell further.
    if (std::ranges::count(grid_.owners_around(cell, 2), comm.rank()) == 0) continue;
    std::vector<Atom>& room = peers_[grid_.owner(cell)].room;
    room.resize(room.size() + kMostCrowding * (model.atoms() / grid_.cells() + 1));
  }
  for (const Atom& atom : start.atoms) cells_[grid_.cell_of(atom.position)].push_back(atom);
}

void Simulation::compute() {
  for (std::vector<double>& terms : terms_) terms.clear();
  std::ranges::fill(own_map_, 0);
  for (auto& [rank, peer] : peers_) peer.outgoing.clear();
  for (const int cell : own_cells_) {
    for (Atom atom : cells_[cell]) {
      advance(atom, pull_on(atom, cell));
      add_to_map(atom.position);
      for (const int rank : ranks_needing_[grid_.cell_of(atom.position)]) {
        peers_.at(rank).outgoing.push_back(atom);
      }
    }
  }
}

Simulation::Pull Simulation::pull_on(const Atom& atom, int cell) const {
  Pull pull;
  for (const int near : cells_around_[cell]) {
    for (const Atom& other : cells_[near]) {
      Vec3 apart;
      double r2 = 0;
      for (int axis = 0; axis < 3; ++axis) {
        const double direct = atom.position[axis] - other.position[axis];
        const bool wraps = std::abs(direct) > box_edge_ / 2;
        apart[axis] = wraps ? direct - std::copysign(box_edge_, direct) : direct;
        r2 += apart[axis] * apart[axis];
      }
      if (r2 >= kCutoff * kCutoff || other.id == atom.id) continue;
      const double inverse_r6 = 1 / (r2 * r2 * r2);
      const double strength = 24 * inverse_r6 * (2 * inverse_r6 - 1) / r2;
      for (int axis = 0; axis < 3; ++axis) pull.force[axis] += strength * apart[axis];
      pull.potential += (pair_potential(inverse_r6) - kPotentialAtCutoff) / 2;
    }
  }
  return pull;
}

void Simulation::advance(Atom& atom, const Pull& pull) {
  double kinetic = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double midway = atom.velocity[axis] + pull.force[axis] * kTimeStep / 2;
    kinetic += midway * midway / 2;
    atom.velocity[axis] += pull.force[axis] * kTimeStep;
    atom.position[axis] += atom.velocity[axis] * kTimeStep;
    atom.position[axis] -= std::floor(atom.position[axis] / box_edge_) * box_edge_;
  }
  terms_[kKinetic].push_back(kinetic);
  terms_[kPotential].push_back(pull.potential);
}

// Cloud in cell: an atom is shared among the four nearest columns.
void Simulation::add_to_map(const Vec3& position) {
  const double y = position[1] / box_edge_ * kMapSide;
  const double z = position[2] / box_edge_ * kMapSide;
  for (const int row : {static_cast<int>(y), static_cast<int>(y) + 1}) {
    for (const int column : {static_cast<int>(z), static_cast<int>(z) + 1}) {
      own_map_[row % kMapSide * kMapSide + column % kMapSide] +=
          (1 - std::abs(y - row)) * (1 - std::abs(z - column));
    }
  }
}

void Simulation::exchange() {
  confirm();
  map_ = {};
  unconfirmed_.push_back(start_atom_exchange());
  std::vector<double>& terms = terms_[kKinetic];  // Both sums go in one call.
  terms.insert(terms.end(), terms_[kPotential].begin(), terms_[kPotential].end());
  unconfirmed_.push_back(comm_.isum_terms(terms, energies_));
  unconfirmed_map_ = comm_.iallreduce_shared(own_map_);
  map_ = unconfirmed_map_->wait_local();  // The earlier two are then ready as well.

  sort_into_cells();
  if (model_.thermostat_time > 0) apply_thermostat();
  ++step_;
}

void Simulation::confirm() {
  comm_.agree();
  unconfirmed_.clear();
  unconfirmed_map_.reset();
}

// No rank knows how many atoms it will get.
latecomer::Request Simulation::start_atom_exchange() {
  std::vector<lc_tagged_send> sends;
  std::vector<lc_bounded_receive> receives;
  for (auto& [rank, peer] : peers_) {
    sends.push_back(latecomer::send_to(rank, 0, peer.outgoing));
    receives.push_back(latecomer::receive_from(rank, 0, peer.room, peer.incoming_bytes));
  }
  return comm_.ihalo_bounded(sends, receives);
}

void Simulation::sort_into_cells() {
  for (auto& atoms : cells_) atoms.clear();
  for (const auto& [rank, peer] : peers_) {
    for (const Atom& atom : std::span(peer.room).first(peer.incoming_bytes / sizeof(Atom)))
      cells_[grid_.cell_of(atom.position)].push_back(atom);
  }
  for (auto& atoms : cells_) std::ranges::sort(atoms, {}, &Atom::id);
}

void Simulation::apply_thermostat() {
  const double shortfall = model_.temperature / temperature() - 1;
  const double scale = std::sqrt(1 + kTimeStep / model_.thermostat_time * shortfall);
  for (const int cell : own_cells_) {
    for (Atom& atom : cells_[cell]) {
      for (double& component : atom.velocity) component *= scale;
    }
  }
}

std::vector<Atom> Simulation::own_atoms() {
  confirm();
  std::vector<Atom> atoms;
  for (const int cell : own_cells_) std::ranges::copy(cells_[cell], std::back_inserter(atoms));
  return atoms;
}

// Each atom has one owner, and is all zero bits on every other rank.
Snapshot Simulation::snapshot() {
  Snapshot all{step_, std::vector<Atom>(model_.atoms())};
  for (const Atom& atom : own_atoms()) all.atoms[atom.id] = atom;
  const auto bytes = std::as_writable_bytes(std::span(all.atoms));
  comm_.allreduce(bytes, bytes, LC_BIT_OR);
  return all;
}

}  // namespace md
