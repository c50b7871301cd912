#pragma once

#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

namespace varve::load {

// A row that could not be loaded.
struct Reject {
  std::string file;
  uint64_t line = 0;  // From 1. In Parquet, the row.
  std::string cause;
  std::string content;

  uint64_t bytes() const { return file.size() + cause.size() + content.size(); }
  auto operator<=>(const Reject&) const = default;
};

// The rows that one load sets aside. Thread-safe.
class Rejects {
 public:
  explicit Rejects(uint64_t most) : most_(most) {}

  bool Allows(uint64_t rows, uint64_t bytes) const { return rows <= most_ && bytes <= kMostBytes; }
  // Throws 54000 for more than that.
  void Add(Reject reject);
  // By file and line.
  std::vector<Reject> Take();

 private:
  static constexpr uint64_t kMostBytes = 32 << 20;

  const uint64_t most_;
  std::mutex mutex_;
  std::vector<Reject> rejects_;
  uint64_t bytes_ = 0;
};

}  // namespace varve::load
