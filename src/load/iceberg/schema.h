#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/write.pb.h"
#include "load/iceberg/avro.h"
#include "load/iceberg/snapshot.pb.h"

// Iceberg's types and single values, in DuckDB's terms.
namespace varve::load::iceberg {

// Iceberg's name for one of ours.
std::string NameOfLeafType(const std::string& type);
// As a struct of its columns. Throws 0A000 for a type that no table can hold, and 22P04 if an ID is used twice.
pb::Field ParseSchema(const Json& schema);
// Those of a table that would hold the rows of such a schema.
std::vector<catalog::pb::Column> ColumnsOf(const pb::Field& schema);
// The column with this leaf, and no other field in any of its structs. Nothing if the leaf lies in a list or map.
std::optional<pb::Field> FindPath(const Json& schema, int32_t leaf_id);
pb::Field LeafOf(const pb::Field& path);
pb::MappedName ParseNameMapping(const Json& mapping);
// SQL for a partition's value as ReadAvro gives it.
std::string PartitionValueSql(const pb::Field& leaf, const Json& value);

// Null if the object lacks it.
const Json& Member(const Json& object, const char* name);

}  // namespace varve::load::iceberg
