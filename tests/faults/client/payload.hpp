#pragma once

// What ranks send, and the digest of what they get. reference.py derives the right digests from the
// same definitions, in integer arithmetic and without the library.
//
// A *term* of a sum is the rank's weight times the element's factor. Each has 26 significant bits,
// so the product is exact, and the exact sum is the sum of the weights times the factor: cheap to
// derive even for 8,192 ranks. Weights span 20 binades. That makes plain floating-point addition
// round, and still lets no contribution hide below the result's last bit. Factors are drawn afresh
// for every call, and repeat along the vector with a prime period.
//
// Two options change that, and keep the sums periodic. With `owned`, each element has one term, its
// factor, and the rest are zeros. With `hard_sums`, the first element of each period sums to the
// double just beyond its factor. In a few periods of each call it takes three ranks' terms to get
// there: either two are huge and cancel, or two make a tie that a tiny third one decides.
//
// *Halves*, the 16-bit floats, are drawn for each rank and element, and repeat after a few words.
// None is zero, and the top bit of the exponent is clear, so that no sum overflows.
//
// A *block*, for collectives that only move data, is an arithmetic progression of 64-bit words.
//
// Results are digested at the speed of memory, so that ranks spend their time in the library: the
// first period or word is hashed, with one more word that says whether the rest follows from it.

#include <cstdint>
#include <span>
#include <string>

#include "faults/client/options.hpp"

namespace lc::faults {

class Payload {
 public:
  Payload(const Options& options, const std::string& communicator, uint64_t ranks);

  // Differs for every call of every communicator.
  uint64_t salt(uint32_t call) const;

  void write_terms(uint32_t call, int rank, std::span<double> terms) const;
  void write_halves(uint32_t call, int rank, std::span<uint64_t> words) const;
  void write_block(uint32_t call, int rank, int block, std::span<uint64_t> words) const;

 private:
  void write_hard_sums(uint32_t call, int rank, std::span<double> terms) const;

  const Options& options_;
  uint64_t tag_;
  uint64_t ranks_;
};

uint32_t digest_word(uint32_t so_far, uint64_t word);
uint32_t digest_sums(uint32_t so_far, std::span<const double> sums);
uint32_t digest_halves(uint32_t so_far, std::span<const uint64_t> words);
uint32_t digest_block(uint32_t so_far, std::span<const uint64_t> words);

}  // namespace lc::faults
