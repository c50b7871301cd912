#pragma once

// The program runs on any x86-64 processor, so a loop that gains by newer instructions is compiled twice.
namespace varve {

inline bool HasWideInstructions() {
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi") && __builtin_cpu_supports("bmi2");
}

[[gnu::target("avx2,bmi,bmi2,popcnt"), gnu::flatten]] auto RunWide(const auto& work) { return work(); }

auto WithWideInstructions(const auto& work) { return HasWideInstructions() ? RunWide(work) : work(); }

}  // namespace varve
