#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string_view>

// Ascending integers by their gaps, each as some low bits and the rest in unary. For scattered values that is within 2%
// of the least that any code can take. It goes 64 gaps at a time, and one bit of each at a time, so that it runs in
// vectors: first the low bits, then whether the rest is over 0, then of those that are whether it is over 1, and so on.
namespace varve::sql {

// For `count` values that lie less than `limit` past the first that there could be.
class RiceCode {
 public:
  RiceCode(size_t count, uint32_t limit);

  size_t usual_bytes() const;
  // With the slack that Write needs.
  size_t most_bytes() const;

  // Gives the end of what it has written.
  char* Write(std::span<const uint32_t> values, uint32_t first, char* out) const;
  // Gives `visit` some at a time, counted from `first`. False if the bytes are damaged.
  bool Read(std::string_view bytes, absl::FunctionRef<void(std::span<const uint32_t>)> visit) const;

 private:
  size_t count_;
  uint32_t limit_;
  int low_bits_;
};

}  // namespace varve::sql
