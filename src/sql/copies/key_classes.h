#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "sql/copies/copy.pb.h"
#include "sql/cursor.h"

namespace duckdb {
class Vector;
}

namespace varve::sql {

class DerivedHost;

// A frozen mapping from a join's keys to the classes of a dimension's attribute, such as products to their suppliers.
// A copy is sorted and searched by the same one, so a change of the dimension makes it less useful, but never wrong.
// Keys are the integers that hold a column's values. NULL, and a key that it lacks, have no class.
class KeyClasses {
 public:
  struct Touched {
    std::vector<int32_t> classes;  // Ascending.
    bool has_classless = false;
  };

  // Shares of the keys.
  struct Drift {
    double moved = 0;
    double added = 0;
  };

  explicit KeyClasses(const pb::KeyClasses& stored);

  // Null if it is missing or damaged, and its part is then dropped.
  static std::shared_ptr<const KeyClasses> Read(const catalog::pb::DataFile& attachment, DerivedHost& host);

  // `rows` are distinct keys in ascending order, without NULL, each with its class as an integer from 0.
  static pb::KeyClasses Collect(Cursor& rows);

  // Makes `classes`, a flat BIGINT vector, those of `keys`.
  void Classify(duckdb::Vector& keys, size_t count, duckdb::Vector& classes) const;
  // By the keys in these inclusive ranges. Empty if that is most of the classes.
  std::optional<Touched> TouchedBy(std::span<const std::pair<int64_t, int64_t>> ranges) const;
  Drift DriftFrom(const KeyClasses& frozen) const;
  size_t bytes() const { return sizeof *this + keys_.size() * (sizeof(int64_t) + sizeof(int32_t)); }

 private:
  size_t FirstFrom(int64_t key) const;

  std::vector<int64_t> keys_;
  std::vector<int32_t> classes_;
  size_t class_count_ = 0;
};

}  // namespace varve::sql
