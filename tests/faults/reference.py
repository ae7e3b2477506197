"""The results that each rank should get, from the definitions in client/payload.hpp.

Sums are exact Python integers, and float() rounds those once, to nearest-even.
"""

import math
import struct
from fractions import Fraction
from functools import cache
from zlib import crc32

PERIOD = 251
HALVES_PERIOD_WORDS = 3
WEIGHT_BINADES = 21
FACTOR_BINADES = 41
_MASK = 2**64 - 1
_LEADING_BIT = 1 << 25
_REGULAR = bytes(8)


def _mix(x):
    x = (x + 0x9E3779B97F4A7C15) & _MASK
    x = ((x ^ (x >> 30)) * 0xBF58476D1CE4E5B9) & _MASK
    x = ((x ^ (x >> 27)) * 0x94D049BB133111EB) & _MASK
    return x ^ (x >> 31)


def _draw(random, binades):
    size = (_LEADING_BIT + random % _LEADING_BIT) << (random >> 32) % binades
    return -size if random & _LEADING_BIT else size


def _half_value(bits, fraction_bits):
    """In units of the least subnormal number."""
    exponent, fraction = divmod(bits & 0x7FFF, 1 << fraction_bits)
    size = (1 << fraction_bits | fraction) << exponent - 1 if exponent else fraction
    return -size if bits >> 15 else size


def _nearest_half(value, fraction_bits):
    shift = max(0, int(abs(value)).bit_length() - fraction_bits - 1)
    return (value < 0) << 15 | (shift << fraction_bits) + round(abs(value) / 2**shift)


def _word(value):
    return value.to_bytes(8, "little")


class Reference:
    """For one communicator. `yes_votes` holds the calls in which some rank voted to stop."""

    def __init__(self, seed, name, size, load, yes_votes):
        self._tag = crc32(name.encode(), seed)
        self._size = size
        self._prologue = load["prologue"]
        self._cycle = load["calls"] * load["rounds"] + [["vote", 1]]
        self._binades = load.get("binades", FACTOR_BINADES)
        self._weight_binades = load.get("weight_binades", WEIGHT_BINADES)
        self._has_hard_sums = bool(load.get("hard_sums"))
        self._yes_votes = yes_votes
        self._salt = cache(self._salt)
        self._sums = cache(self._sums)
        self._averages = cache(self._averages)
        self._halves = cache(self._halves)
        self._gathered = cache(self._gathered)
        self._total_weight = 1 if load.get("owned") else sum(map(self.weight, range(size)))
        side = next(side for side in range(1, size + 1) if side**3 >= size)
        self._halo_offsets = [sign * side**axis for axis in range(3) for sign in (1, -1)]

    def weight(self, rank):
        return _draw(_mix(self._salt(0) + rank), self._weight_binades)

    def shape(self, number):
        """The kind of a call, and its count."""
        if number <= self._prologue:
            return "split", 0
        return self._cycle[(number - self._prologue - 1) % len(self._cycle)]

    def digests(self, rank, last_number):
        """The digest of all that `rank` has got after each call, indexed by the call's number."""
        digests = [0]
        for number in range(1, last_number + 1):
            result = self._result(rank, number)
            digests.append(digests[-1] if result is None else crc32(_word(result), digests[-1]))
        return digests

    def _result(self, rank, number):
        kind, words = self.shape(number)
        root = number % self._size
        match kind:
            case "sum":
                return self._sums(number, 0, words)
            case "reduce" if rank == root:
                return self._sums(number, 0, words)
            case "reduce_scatter":
                return self._sums(number, rank * words % PERIOD, words)
            case "halo":
                sources = [(rank - offset) % self._size for offset in self._halo_offsets]
                return self._blocks(number, zip(sources, range(len(sources))))
            case "broadcast":
                return self._blocks(number, [(root, 0)])
            case "allgather":
                return self._gathered(number)
            case "gather" if rank == root:
                return self._gathered(number)
            case "alltoall" | "scatter":
                givers = range(self._size) if kind == "alltoall" else [root]
                return self._blocks(number, [(giver, 8 * self._size * rank) for giver in givers])
            case "allgatherv":
                return self._blocks(number, [(giver, 0) for giver in range(self._size)
                                             if (giver + number) % 3])
            case "average":
                return self._averages(number, words)
            case "sum_float16":
                return self._halves(number, words, fraction_bits=10, divisor=1)
            case "average_bfloat16":
                return self._halves(number, words, fraction_bits=7, divisor=self._size)
            case "vote":
                return int(number in self._yes_votes)
        return None

    def _salt(self, number):
        return _mix(self._tag << 32 | number)

    def _sums(self, number, first_element, count):
        salt = self._salt(number)
        sums = [self._sum(salt, (first_element + i) % PERIOD) for i in range(min(count, PERIOD))]
        return crc32(struct.pack(f"<{len(sums)}d", *sums) + _REGULAR)

    def _sum(self, salt, element):
        factor = _draw(_mix(salt + element), self._binades)
        if element == 0 and self._has_hard_sums:
            return math.nextafter(factor, 2 * factor)
        return float(self._total_weight * factor)

    def _averages(self, number, count):
        """Not with hard sums, whose exact values are not derived here. Division rounds once."""
        factors = (_draw(_mix(self._salt(number) + i), self._binades) for i in range(min(count, PERIOD)))
        averages = [self._total_weight * factor / self._size for factor in factors]
        return crc32(struct.pack(f"<{len(averages)}d", *averages) + _REGULAR)

    def _halves(self, number, words, fraction_bits, divisor):
        results = []
        for word in range(min(words, HALVES_PERIOD_WORDS)):
            drawn = [_mix(self._salt(number) + 8 * rank + word) for rank in range(self._size)]
            for place in range(0, 64, 16):
                total = sum(_half_value(bits >> place & 0xBFFF | 8, fraction_bits) for bits in drawn)
                results.append(_nearest_half(Fraction(total, divisor), fraction_bits))
        return crc32(struct.pack(f"<{len(results)}H", *results) + _REGULAR)

    def _blocks(self, number, sources):
        salt = self._salt(number)
        return crc32(b"".join(_word(_mix(salt + 8 * rank + block)) + _REGULAR
                              for rank, block in sources))

    def _gathered(self, number):
        return self._blocks(number, [(rank, 0) for rank in range(self._size)])
