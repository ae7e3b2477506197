#include "sum/kernels.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "sum/kernels.cpp"
#include <hwy/foreach_target.h>
// These come after foreach_target.h, which compiles this file once for each instruction set.
#include "sum/one_pass_kernels-inl.hpp"
#include "sum/packing_kernels-inl.hpp"
#include "sum/plane_kernels-inl.hpp"
#include "sum/raw_kernels-inl.hpp"
#include "sum/total_kernels-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace lc::sum::HWY_NAMESPACE {

template <typename T>
constexpr RawKernels kRawKernels{std::numeric_limits<T>::digits, kHighestBit<T>, find<T>, split<T>,
                                 round<T>};

const Kernels* kernel_table() {
  static constexpr Kernels kKernels{kRawKernels<double>,
                                    kRawKernels<float>,
                                    kRawKernels<Float16>,
                                    kRawKernels<BFloat16>,
                                    unpack,
                                    normalise,
                                    find_non_zeros,
                                    pack,
                                    sum_in_one_pass,
                                    all_bits_clear,
                                    pack_block,
                                    unpack_block};
  return &kKernels;
}

}  // namespace lc::sum::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace lc::sum {

HWY_EXPORT(kernel_table);

const Kernels& dispatched_kernels() { return *HWY_DYNAMIC_DISPATCH(kernel_table)(); }

}  // namespace lc::sum
#endif
