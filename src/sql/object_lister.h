#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "catalog/write.pb.h"
#include "pgtypes/copy_format.h"

namespace varve::sql {

// A call of read_parquet, read_csv or iceberg_scan.
struct ObjectRequest {
  std::string location;
  pgtypes::CopyFormat format;
  std::vector<catalog::pb::Column> columns;  // If it is empty, the objects show them.
};

struct ListedObjects {
  std::string location;
  std::vector<catalog::pb::Column> columns;
  std::vector<catalog::pb::DataFile> shares;  // Each is one unit of the scan, and names its objects.
  uint64_t estimated_rows = 0;
};

// Finds users' objects for one statement. Thread-safe.
class ObjectLister {
 public:
  virtual ~ObjectLister() = default;
  // Gives the listing's number, which is the same for an equal request. Throws what COPY would, such as 42501.
  virtual size_t List(const ObjectRequest& request) = 0;
  virtual std::shared_ptr<const ListedObjects> Get(size_t number) = 0;
};

}  // namespace varve::sql
