# A keyed hash with a proof

**Decision.** A body's digest is carry-less NH, then a polynomial over GF(2^128), then SipHash. We wrote its two inner layers once, on Highway. A forger who lacks the key succeeds at odds of about 2^-63 a try.

## The problem

Anybody on a fabric may write into a receive slot. The seal over a body was SipHash of an XXH3 with a secret seed, and XXH3 promises nothing against chosen inputs.
Also, a slot can change while it is read, so only a copy can be verified. With a hash that cannot copy, that is two passes.

## The definition

The key is 256 masks `m[0..255]` of 64 bits, a point `k` of 128 bits, and a key `s` for SipHash. They are three streams of ChaCha20 under a seed that is derived from the job's key.

1. Pad the body with zeros to a multiple of 128 bytes, and read it as little-endian words of 64 bits. A word is a polynomial over GF(2), so `+` below is exclusive or.
2. Cut the words into `n` *stretches* of 256, the last perhaps shorter. For a stretch `w`, let `NH(w)` be the sum of `(w[i] + m[i]) * (w[i+8] + m[i+8])` over its `i` with `i mod 16 < 8`.
   The products are carry-less and not reduced, so their degree is under 127.
3. `V = NH(w1) k^(n-1) + NH(w2) k^(n-2) + ... + NH(wn)`, modulo `x^128 + x^7 + x^2 + x + 1`, which is irreducible. For an empty body `V` is 0.
4. The digest is SipHash-2-4 under `s` of 24 bytes: `V`, and the length before padding.

`defined_digest` in `tests/base/digest_test.cpp` is this, bit by bit, and every instruction set is compared with it.
Words are paired eight apart so that vectors of any width multiply them with no shuffle.

## The proof

Take `m`, `k` and `s` to be uniform and independent, and SipHash to be a random function. Those are the two assumptions: that ChaCha20 and SipHash are pseudorandom.
Let `A` and `B` be different bodies, chosen without knowledge of the key.

- **If their lengths differ,** so do the inputs of step 4, and the digests agree with probability 2^-64. From here on the lengths are equal. Then the padded bodies have the same shape, and differ in some stretch: `w` and `w'`.
- **`NH(w) = NH(w')` with probability at most 2^-64.** Some word differs, say `w[i]`. Let `j` be the index that it is paired with. `m[j]` occurs in one product of each sum, so `NH(w) + NH(w') = m[j] * (w[i] + w'[i]) + c`, where `c` does not depend on `m[j]`.
  Fix all the other masks. Polynomials over GF(2) have no zero divisors, so at most one of the 2^64 values of `m[j]` makes this zero. That other stretches use the same masks does no harm, since one differing stretch is all that we need.
- **Otherwise the two `V` agree with probability at most (n - 1) / 2^128.** The two values of NH are different elements of the field, as neither needs reducing. So the difference of the `V` is a polynomial in `k` that is not zero, of degree at most `n - 1`. It has at most that many roots,
  and `k` is independent of the masks.
- **Otherwise** the inputs of step 4 differ, and the digests agree with probability 2^-64.

The sum is **2^-63 + (n - 1) / 2^128**. No length of 64 bits has more than 2^53 stretches, so it is under 2^-62.99 for every length.

**Many tries.** A forger learns only that a try has failed. So the tries up to its first success can be listed in advance, and `t` of them succeed with at most `t` times that probability.

**One who sees digests.** `V` is linear in most of the key, and would give it away, which is why step 4 is there: frames over TCP carry their digests in the clear. A random function's values say nothing of `m` or `k` until two of its inputs agree.
Among `q` different bodies that happens with probability under `q^2 / 2^64.99`, which must be added for such a forger. That term is no longer small after about 2^30 bodies. It is a loose bound for bodies that differ in many words, but we have proved no better,
and [SECURITY.md](../SECURITY.md) promises nothing against those who can read the traffic.

**A source that changes.** The copy and the products come from one load, with a compiler barrier after it. A last part of under 128 bytes is hashed from the copy. So the digest is that of the copy, and the copy is the `B` above.

**The seal.** Over libfabric the digest is sent in a trailer with the sender, the receiver and a serial, which has a digest of its own under another key ([one seal](cheap-messages.md)). A forger must change the body or the trailer, so a try still succeeds at about 2^-63.

The proof was written by a model and checked by another, and no cryptographer has read it. A third reading, at 5c64cc6c, found that the code follows the definition, and that the bound holds for a seal.
It found one gap in SECURITY.md: a user who poses as a rank to the provider is sent messages, and so sees digests and a password. That page now gives the further term for such a user.

## The options

Microseconds for 32 KiB in the core's own cache, on a busy virtual EPYC with AVX-512 and VPCLMULQDQ. Medians of one run, with Debian 12's libraries.

| | us | proven | copies as it hashes |
|---|--:|---|---|
| XXH3 with a seed | 0.45 | no | no |
| Nettle's UMAC-64 | 2.3 | yes | no |
| OpenSSL 3.0's Poly1305 | 2.6 | yes | no |
| OpenSSL 3.0's GMAC | 3.9 | yes | no |
| libsodium's Poly1305 | 11.1 | yes | no |
| **Ours** | **0.41** | yes | yes |
| ours with only AVX2 and PCLMUL | 1.3 | | |
| ours with no carry-less product | 22 | | |

Debian has neither UMASH nor CLHASH, which are of our kind. Intel's multi-buffer library is for x86 alone, and HighwayHash has no proof, so we timed neither.
From memory ours takes 10 to 15% longer than XXH3, and under heavy load up to 35% in cache. For 64 bytes it takes 41 ns and XXH3 5, the difference being mostly SipHash. Expanding a key takes 1.4 us. The NEON build has not been run.

**Copying.** `benchmarks/kernels/landed_benchmark` (at 88fe0e1f) puts the source and the destination in three places. On the rig, each call chose its variant at random, in three jobs.

| us for 32 KiB | own cache | a distant core's | memory | in a job on the rig |
|---|--:|--:|--:|--:|
| memcpy, then the digest of the copy | 0.75 | **2.14** | 2.07 | 4.04, 4.09, 3.82 |
| one load | 0.58 | 5.78 | 2.15 | |
| **one load, asking ahead for the destination's lines** | 0.59 | 4.62 | 2.11 | **3.59, 3.71, 3.57** |
| the same, and for the first lines of both at once | 0.59 | 4.74 | 2.06 | 3.60, 3.63, 3.47 |

Where a distant core holds the destination, memcpy wins by far. We suppose that its string instruction takes whole lines without fetching them. We chose by the job, where one load wins by a tenth.

## What went wrong

- The polynomial's step first used three products and shifts in integer registers, to spare the multiplier. Moving there and back cost more than it spared: 1.7 times XXH3's time, against 0.9 to 1.4 with six products in vector registers.
- Taking the prefetches' conditions out of the inner loop made verified sums up to a tenth quicker in cache, and no quicker from memory. It was left out.
