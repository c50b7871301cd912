#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <shared_mutex>
#include <string>

#include "base/bounded_map.h"
#include "exec/kernels/batches/value_ids.h"
#include "exec/kernels/terms/terms.h"
#include "sql/wire/fragment_plan.pb.h"

namespace varve::exec::kernels {

// The numbers of a column's values in one row group, or in a joined table: for each entry if it has a dictionary, and
// else for each row.
struct ColumnNumbers {
  std::vector<int32_t> numbers;                   // Padded.
  mutable std::atomic<uint64_t> rows_missed = 0;  // Those that were hashed while it had no numbers.
};

// Numbers the values of one column, the same for all threads and from query to query. So a value is hashed once, and
// not in every row group of every query, and threads unite their groups without reading it. It only grows. Thread-safe.
class Vocabulary {
 public:
  static constexpr int64_t kNumberOfNull = 0;

  using Cache = BoundedMap<std::string, ColumnNumbers>;
  // It calls `on_growth` whenever its bytes have changed.
  Vocabulary(duckdb::LogicalType type, size_t most_bytes, Cache& cache, std::function<void()> on_growth);

  void Number(const Keys& keys, size_t count, int64_t* numbers);
  // Null until enough of its rows have been `wanted` to repay numbering all. `column` is `part` of what has that
  // `name`.
  std::shared_ptr<const ColumnNumbers> NumbersOf(const columns::Column& column, std::string name,
                                                 const columns::UnitPart& part, size_t wanted);
  // Strings point into this object.
  void Decode(const int64_t* numbers, size_t count, duckdb::Vector& out) const;

  size_t size() const { return size_; }
  size_t bytes() const { return bytes_; }
  // Then runs should end, and new ones do without it.
  bool is_overgrown() const { return bytes_ > most_bytes_; }

 private:
  const duckdb::LogicalType type_;
  const size_t most_bytes_;
  Cache& cache_;
  const std::function<void()> on_growth_;
  const uint64_t serial_;
  mutable std::shared_mutex mutex_;
  ValueIds values_;
  std::atomic<size_t> size_ = 0;
  std::atomic<size_t> bytes_ = 0;
};

// Those that one query uses, by Slot::index.
using Numberings = std::map<uint64_t, std::shared_ptr<Vocabulary>>;

// A worker's vocabularies, which yield to more recently used ones. Thread-safe.
class Vocabularies {
 public:
  explicit Vocabularies(size_t capacity_bytes);

  // For the plan's repeating columns of the driving table, and the texts of joined tables, that the pipeline groups by.
  Numberings For(const sql::kernels::Pipeline& pipeline, const sql::pb::FragmentPlan& plan, const JoinSides& sides);

 private:
  struct Entry;

  // Null for a while after it has outgrown its share.
  std::shared_ptr<Vocabulary> Of(const sql::kernels::Relation& table, uint32_t position);
  // Under the lock: keeps it, by its present size.
  void Keep(const std::string& name, const std::shared_ptr<const Entry>& entry);

  Vocabulary::Cache numbers_;
  std::mutex mutex_;
  BoundedMap<std::string, Entry> entries_;
};

}  // namespace varve::exec::kernels
