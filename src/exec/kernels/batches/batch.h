#pragma once

#include <duckdb/common/types/vector.hpp>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <memory>
#include <numeric>
#include <vector>

#include "exec/kernels/simd/simd.h"

// What the kernels pass to each other. Values, row numbers, IDs and flags (0 or 1) are all int64_t, so that one loop
// serves them all.
namespace varve::exec::kernels {

inline constexpr size_t kBatchRows = 1024;

// An item for each row of a batch. It takes its memory at first use.
class Buffer {
 public:
  int64_t* get() {
    if (!items_) items_ = std::make_unique_for_overwrite<Items>();
    return items_->all.data();
  }
  const int64_t* get() const { return items_->all.data(); }
  int64_t* Fill(int64_t value, size_t count = kBatchRows) {
    simd::Fill(value, count, get());
    return get();
  }

 private:
  struct alignas(64) Items {
    std::array<int64_t, kBatchRows + simd::kPadding> all;
  };
  std::unique_ptr<Items> items_;
};

// kBatchRows times `kValue`.
template <int64_t kValue>
const int64_t* Repeated() {
  alignas(64) static constexpr auto kItems = [] {
    std::array<int64_t, kBatchRows + simd::kPadding> items{};
    items.fill(kValue);
    return items;
  }();
  return kItems.data();
}

// 0, 1, 2 and so on.
inline const int64_t* Counting() {
  alignas(64) static constexpr auto kItems = [] {
    std::array<int64_t, kBatchRows + simd::kPadding> items{};
    std::iota(items.begin(), items.end(), 0);
    return items;
  }();
  return kItems.data();
}

// Values that DuckDB holds as integers, of any width, or the bits of doubles, which also stand for floats.
struct Integers {
  const int64_t* values = nullptr;
  const int64_t* nulls = nullptr;  // Null if there are none.
  // They enclose all `values`, those of NULLs too.
  int64_t min = 0;
  int64_t max = 0;
  bool ascends = false;  // Strictly. Only said of row numbers.
};

// Whether these are the flags of a constant NULL, which all are set.
inline bool AreAllSet(const int64_t* flags) { return flags == Repeated<1>(); }

// Values to hash: integers for a type that always fits them, or else a vector.
struct Keys {
  const Integers* integers = nullptr;
  duckdb::Vector* vector = nullptr;
};

// Flags that are set where either's are. Null stands for none, in and out.
inline const int64_t* Either(const int64_t* a, const int64_t* b, size_t count, Buffer& room) {
  if (a == nullptr || b == nullptr) return a == nullptr ? b : a;
  simd::Apply(simd::Operation::kOr, a, b, count, room.get());
  return room.get();
}

// For Batch::matched, which says nothing of later relations.
inline uint64_t BitOf(uint32_t relation) { return relation < 64 ? uint64_t{1} << relation : 0; }

// Rows on their way through a pipeline.
class Batch {
 public:
  // The row numbers of one relation. Those of the first ascend; any other is -1 for no partner.
  struct Rows {
    uint32_t relation = 0;
    Buffer numbers;
  };

  // Becomes the rows of `from`, which may be this batch, at the ascending `positions`, or at all if that is null.
  void Take(const Batch& from, const int64_t* positions, size_t count) {
    rows.resize(from.rows.size());
    for (size_t i = 0; i < rows.size(); ++i) {
      rows[i].relation = from.rows[i].relation;
      const int64_t* all = from.rows[i].numbers.get();
      int64_t* taken = rows[i].numbers.get();
      if (positions == nullptr) {
        std::memmove(taken, all, count * sizeof(int64_t));
      } else {
        simd::Take(all, positions, count, taken);
      }
    }
    ascends = from.ascends;
    matched = from.matched;
    Changed(count);
  }
  void Changed(size_t count) {
    // A run may go on in another thread, so no two have the same stamps.
    static std::atomic<uint64_t> threads = 0;
    thread_local uint64_t last_stamp = ++threads << 40;
    size = count;
    stamp = ++last_stamp;
  }

  // The scanned relation, then those that repeat its rows. A unique key's partner is looked up when needed.
  std::vector<Rows> rows = std::vector<Rows>(1);
  size_t size = 0;
  uint64_t stamp = 0;    // Tells results for other rows apart.
  bool ascends = false;  // The first relation's rows are known to ascend strictly.
  uint64_t matched = 0;  // A bit for each relation in which every row is known to have a partner.
};

}  // namespace varve::exec::kernels
