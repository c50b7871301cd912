#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "catalog/checkpoint.pb.h"
#include "catalog/snapshot.h"

namespace varve::catalog {

// A definition that shares its unchanged columns and comments with the one before it. Reading it takes a copy, so it is
// for the past of dropped tables.
class PackedDefinition {
 public:
  struct Difference {
    TableDefinition definition;  // With only the columns and comments that are not shared.
    pb::SavedTable::Sharing sharing;
  };

  // `before` is null for the first.
  static Difference Compare(TableDefinition whole, const PackedDefinition* before);
  PackedDefinition(Difference difference, const PackedDefinition* before);

  TableDefinition Unpack() const;
  // One copy for all who hold it at a time, such as the versions of a change list. Thread-safe.
  std::shared_ptr<const TableDefinition> Whole() const;
  // What it takes however much it shares.
  uint64_t pointer_bytes() const { return (columns_.size() + comments_.size()) * sizeof(columns_[0]); }

 private:
  TableDefinition rest_;
  std::vector<std::shared_ptr<const pb::Column>> columns_;
  std::vector<std::shared_ptr<const pb::Comment>> comments_;
  mutable std::atomic<std::weak_ptr<const TableDefinition>> whole_;
};

}  // namespace varve::catalog
