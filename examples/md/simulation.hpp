#pragma once

// One rank's part of a Lennard-Jones liquid, integrated by leapfrog with a Berendsen thermostat.
//
// A step ends with three collectives in flight together: a halo exchange that both migrates atoms
// and renews the copies of neighbours' atoms, the sum of the energies, and the sum of a density
// map. With local completion the rank goes on as soon as it has their results, and confirms them
// only before it next communicates.
//
// Latecomer's sums do not depend on who arrives when, so nothing here does. The trajectory does not
// depend on the number of ranks either, which takes two things from this program: an atom's forces
// are added in an order that the decomposition cannot change, and the library is given the energy
// of each atom, not a rank's subtotal.

#include <latecomer/latecomer.hpp>
#include <map>

#include "cell_grid.hpp"

namespace md {

class Simulation {
 public:
  static constexpr int kMapSide = 64;

  Simulation(latecomer::Communicator& comm, const Model& model, const Snapshot& start);

  // Moves this rank's atoms on by one step. No communication.
  void compute();
  // Collective. Ends the step, but the step may still fail until it has been confirmed.
  void exchange();
  // Throws if the latest step has failed. This simulation is then of no more use.
  void confirm();
  // As of a confirmed step.
  std::vector<Atom> own_atoms();
  // Collective. Gives every rank all atoms, as of a confirmed step.
  Snapshot snapshot();

  uint64_t step() const { return step_; }
  // These three describe the whole box in the latest step.
  double temperature() const { return 2 * energies_[kKinetic] / (3.0 * model_.atoms()); }
  double energy_per_atom() const {
    return (energies_[kKinetic] + energies_[kPotential]) / model_.atoms();
  }
  // Atoms in each of kMapSide x kMapSide columns along x.
  std::span<const double> density_map() const { return map_; }

 private:
  enum Energy { kKinetic, kPotential };

  struct Peer {
    std::vector<Atom> outgoing;
    std::vector<Atom> room;  // For as many as it may send.
    uint64_t incoming_bytes = 0;
  };

  struct Pull {
    Vec3 force{};
    double potential = 0;
  };

  Pull pull_on(const Atom& atom, int cell) const;
  void advance(Atom& atom, const Pull& pull);
  void add_to_map(const Vec3& position);
  latecomer::Request start_atom_exchange();
  void sort_into_cells();
  void apply_thermostat();

  latecomer::Communicator& comm_;
  const Model model_;
  const double box_edge_;
  const CellGrid grid_;
  uint64_t step_;

  std::vector<int> own_cells_;
  std::vector<std::vector<int>> cells_around_;
  std::vector<std::vector<int>> ranks_needing_;  // The atoms of each cell.
  std::vector<std::vector<Atom>> cells_;         // Each by id. Far ones are empty.
  std::map<int, Peer> peers_;                    // By rank, this one included.

  std::array<std::vector<double>, 2> terms_;  // Of each energy, one for each own atom.
  std::array<double, 2> energies_{};
  latecomer::Buffer<double> own_map_;
  latecomer::SharedResult<double> map_;
  std::vector<latecomer::Request> unconfirmed_;
  std::optional<latecomer::SharedRequest<double>> unconfirmed_map_;
};

}  // namespace md
