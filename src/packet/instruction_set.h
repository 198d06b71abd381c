// The binary runs on any x86-64 CPU, so code for newer instructions is selected at run time. Every
// choice computes the same result.
#pragma once

#include <vector>

namespace bifrost {

// Each includes the ones before it.
enum class InstructionSet {
  kPortable,
  kAvx2,    // With BMI1, BMI2 and MOVBE, which every CPU with BMI2 has.
  kAvx512,  // The F, BW, DQ and VL subsets.
};

// Returns the fastest one that this CPU supports.
inline InstructionSet detect_instruction_set() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi") &&
      __builtin_cpu_supports("bmi2")) {
    // Every CPU with VBMI2 has the four subsets. Earlier ones lower their clock for 512-bit code.
    return __builtin_cpu_supports("avx512vbmi2") ? InstructionSet::kAvx512 : InstructionSet::kAvx2;
  }
#endif
  return InstructionSet::kPortable;
}

inline std::vector<InstructionSet> list_supported_instruction_sets() {
  std::vector sets = {InstructionSet::kPortable, InstructionSet::kAvx2, InstructionSet::kAvx512};
  sets.resize(static_cast<size_t>(detect_instruction_set()) + 1);
  return sets;
}

}  // namespace bifrost

// The attributes of functions that require InstructionSet::kAvx2 and kAvx512.
#define BIFROST_AVX2_FEATURES "avx2,bmi,bmi2,movbe"
#define BIFROST_AVX512_FEATURES BIFROST_AVX2_FEATURES ",avx512f,avx512bw,avx512dq,avx512vl"
#define BIFROST_AVX2_TARGET gnu::target(BIFROST_AVX2_FEATURES)
#define BIFROST_AVX512_TARGET gnu::target(BIFROST_AVX512_FEATURES)
