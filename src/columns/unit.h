#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "catalog/write.pb.h"

namespace varve::sql::pb {
class CopyReading;
}

namespace varve::columns {

// The smallest piece of a scan: one row group.
struct Unit {
  catalog::pb::DataFile file;
  uint32_t row_group = 0;
  std::shared_ptr<const sql::pb::CopyReading> copy;  // If it is of a sorted copy: with its own piece alone.
};

// `number` is below the entry's row_groups, which for a sorted copy are only those to be read.
Unit UnitOf(const catalog::pb::DataFile& entry, uint32_t number);

class UnitSource {
 public:
  virtual ~UnitSource() = default;
  // Taking a unit promises to scan all of it. Not called again after it has given nothing.
  virtual std::optional<Unit> Next() = 0;
};

}  // namespace varve::columns
