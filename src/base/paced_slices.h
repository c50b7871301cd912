#pragma once

namespace varve {

// Whether the last few milliseconds of a heavy statement count against its node's HeavyShare. All of a runaway's do,
// but only an eighth of the others, so statements that are merely large keep a quarter of the cores.
inline bool IsPacedSlice(bool is_runaway) {
  constexpr unsigned kSlicesPerPacedOne = 8;
  static thread_local unsigned slices = 0;
  return is_runaway || ++slices % kSlicesPerPacedOne == 0;
}

}  // namespace varve
