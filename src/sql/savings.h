#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

namespace varve::sql {

// The ways in which a statement is spared work, as sys.queries shows them. Histories store a bit for each.
enum class Saving : uint8_t { kKeptResult, kKeptPlan, kKeySet, kDroppedJoin, kCarriedFilter };
inline constexpr auto kSavingNames =
    std::to_array<std::string_view>({"kept result", "kept plan", "key set", "dropped join", "carried filter"});

// While it lives, it collects the savings that this thread notes.
class Savings {
 public:
  Savings() : outer_(std::exchange(innermost_, this)) {}
  Savings(const Savings&) = delete;
  ~Savings() { innermost_ = outer_; }

  static void Note(Saving saving) {
    if (innermost_ != nullptr) innermost_->bits_ |= 1U << std::to_underlying(saving);
  }

  uint32_t bits() const { return bits_; }

 private:
  static inline constinit thread_local Savings* innermost_ = nullptr;

  Savings* const outer_;
  uint32_t bits_ = 0;
};

}  // namespace varve::sql
