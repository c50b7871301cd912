#pragma once

#include <cstdint>
#include <optional>

#include "catalog/write.pb.h"

namespace varve::columns {

// The smallest piece of a scan: one row group.
struct Unit {
  catalog::pb::DataFile file;
  uint32_t row_group = 0;
};

class UnitSource {
 public:
  virtual ~UnitSource() = default;
  // Taking a unit promises to scan all of it. Not called again after it has given nothing.
  virtual std::optional<Unit> Next() = 0;
};

}  // namespace varve::columns
