#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "load/sources/folders.h"
#include "pgtypes/values.h"

namespace varve::coordinator {

// As load::PartitionedRows, for a CSV export, whose rows are already the text that a client would get.
class PartitionedMessages {
 public:
  PartitionedMessages(std::unique_ptr<pgtypes::Rows> rows, std::vector<size_t> keys);

  std::optional<std::vector<load::PartitionValue>> NextPartition();
  // Of that partition. This must outlive them.
  std::unique_ptr<pgtypes::Rows> RowsOfPartition();

 private:
  class Partition;

  // Puts the next row in `fields_`, unless one is there already.
  bool HasRow();
  bool IsInPartition() const;
  std::optional<std::string_view> KeyText(size_t key) const;

  const std::unique_ptr<pgtypes::Rows> rows_;
  const std::vector<size_t> keys_;
  std::vector<load::PartitionValue> partition_;
  std::string messages_;
  std::string_view unread_;
  std::vector<std::string_view> fields_;  // Each with its length.
  bool has_ended_ = false;
};

}  // namespace varve::coordinator
