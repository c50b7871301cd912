#include "sql/object_scan.h"

#include <duckdb/common/serializer/deserializer.hpp>
#include <duckdb/common/serializer/serializer.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/storage/statistics/node_statistics.hpp>

#include "embedded/instance.h"
#include "sql/table_scan.pb.h"

namespace varve::sql {
namespace {

using duckdb::FunctionData;
using duckdb::unique_ptr;

constexpr duckdb::field_id_t kListingField = 100;
constexpr duckdb::field_id_t kScanField = 101;

void Serialize(duckdb::Serializer& serializer, const duckdb::optional_ptr<FunctionData> bind_data,
               const duckdb::TableFunction&) {
  const auto& data = bind_data->Cast<ObjectScanData>();
  pb::TableScan scan;
  scan.set_table_name(data.location);
  scan.mutable_columns()->Assign(data.columns.begin(), data.columns.end());
  scan.set_estimated_rows(data.estimated_rows);
  serializer.WriteProperty(kListingField, "listing", data.listing);
  serializer.WriteProperty(kScanField, "scan", scan.SerializeAsString());
}

unique_ptr<FunctionData> Deserialize(duckdb::Deserializer& deserializer, duckdb::TableFunction&) {
  auto data = duckdb::make_uniq<ObjectScanData>();
  data->listing = deserializer.ReadProperty<uint64_t>(kListingField, "listing");
  pb::TableScan scan;
  if (!scan.ParseFromString(deserializer.ReadProperty<std::string>(kScanField, "scan")))
    embedded::ThrowThroughDuckDb(Error(sqlstate::kCorrupt, "a plan holds a damaged scan of objects"));
  data->location = scan.table_name();
  data->columns.assign_range(scan.columns());
  data->estimated_rows = scan.estimated_rows();
  return data;
}

unique_ptr<FunctionData> RefuseCall(duckdb::ClientContext&, duckdb::TableFunctionBindInput&,
                                    duckdb::vector<duckdb::LogicalType>&, duckdb::vector<std::string>&) {
  embedded::ThrowThroughDuckDb(Error(sqlstate::kNotAllowed, "{} cannot be called by name", kObjectScanName));
}

}  // namespace

unique_ptr<FunctionData> ObjectScanData::Copy() const { return duckdb::make_uniq<ObjectScanData>(*this); }

bool ObjectScanData::Equals(const FunctionData& other) const { return listing == other.Cast<ObjectScanData>().listing; }

duckdb::TableFunction ObjectScanFunction() {
  duckdb::TableFunction function(kObjectScanName, {}, nullptr, RefuseCall);
  function.projection_pushdown = true;
  function.serialize = Serialize;
  function.deserialize = Deserialize;
  function.cardinality = [](duckdb::ClientContext&, const FunctionData* data) {
    return duckdb::make_uniq<duckdb::NodeStatistics>(data->Cast<ObjectScanData>().estimated_rows);
  };
  function.get_virtual_columns = [](duckdb::ClientContext&, duckdb::optional_ptr<FunctionData>) {
    return duckdb::virtual_column_map_t{{duckdb::COLUMN_IDENTIFIER_EMPTY, {"", duckdb::LogicalType::BOOLEAN}}};
  };
  function.to_string = [](duckdb::TableFunctionToStringInput& input) {
    duckdb::InsertionOrderPreservingMap<std::string> properties;
    properties["Location"] = input.bind_data->Cast<ObjectScanData>().location;
    return properties;
  };
  return function;
}

const ObjectScanData* AsObjectScan(const duckdb::LogicalOperator& op) {
  if (op.type != duckdb::LogicalOperatorType::LOGICAL_GET) return nullptr;
  const auto& get = op.Cast<duckdb::LogicalGet>();
  return get.function.name == kObjectScanName ? &get.bind_data->Cast<ObjectScanData>() : nullptr;
}

}  // namespace varve::sql
