#include "sql/table_scan.h"

#include <duckdb/common/serializer/deserializer.hpp>
#include <duckdb/common/serializer/serializer.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/storage/statistics/base_statistics.hpp>
#include <duckdb/storage/statistics/node_statistics.hpp>

#include "catalog/files/masked_file.h"
#include "catalog/stored_places.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "embedded/order_key.h"
#include "sql/hidden_columns.h"

namespace varve::sql {
namespace {

using duckdb::BaseStatistics;
using duckdb::ClientContext;
using duckdb::FunctionData;
using duckdb::unique_ptr;

constexpr duckdb::field_id_t kScanField = 100;
constexpr duckdb::field_id_t kSlotField = 101;

bool MayBeInfinite(const BaseStatistics& statistics) {
  using duckdb::NumericStats;
  if (!statistics.GetType().IsTemporal() || statistics.GetStatsType() != duckdb::StatisticsType::NUMERIC_STATS)
    return false;
  if (!NumericStats::HasMinMax(statistics)) return true;
  const auto reaches_end = [&]<typename T>(T end) {
    return NumericStats::GetMin<T>(statistics) <= -end || NumericStats::GetMax<T>(statistics) >= end;
  };
  return statistics.GetType() == duckdb::LogicalType::DATE ? reaches_end(duckdb::date_t::infinity().days)
                                                           : reaches_end(duckdb::timestamp_t::infinity().value);
}

unique_ptr<BaseStatistics> StatisticsOfPositions(const catalog::pb::DataFile& file) {
  BaseStatistics statistics = BaseStatistics::CreateUnknown(duckdb::LogicalType::BIGINT);
  duckdb::NumericStats::SetMin(statistics, duckdb::Value::BIGINT(0));
  duckdb::NumericStats::SetMax(statistics, duckdb::Value::BIGINT(static_cast<int64_t>(catalog::StoredRows(file))));
  statistics.SetDistinctCount(file.row_count());
  return statistics.ToUnique();
}

// The optimiser drops filters and overflow checks on the strength of these, so they hold only what is certain.
// Bounds are for integers alone: a float's key forgets the sign of zero, and a string's may be cut.
unique_ptr<BaseStatistics> Statistics(ClientContext&, const FunctionData* bind_data, duckdb::column_t index) {
  const auto& data = bind_data->Cast<TableScanData>();
  if (!data.table && index == HiddenIndex(kRowColumn) && data.scan.files_size() == 1 && !data.scan.driving())
    return StatisticsOfPositions(data.scan.files(0));
  if (!data.table || duckdb::IsVirtualColumn(index)) return nullptr;
  const catalog::pb::Column& column = data.scan.columns(static_cast<int>(index));
  const duckdb::LogicalType type = embedded::ParseType(column.type());
  const bool is_measure = column.id() >= catalog::kFirstMeasureColumn || column.measure() > kUncountedValues;
  if (is_measure || catalog::IsPlacesColumn(column.id()) || !embedded::HasOrderKeys(type)) return nullptr;

  const catalog::pb::ColumnStats summary = embedded::FromDuckDb([&] { return data.table->Summarize(column.id()); });
  BaseStatistics statistics = BaseStatistics::CreateUnknown(type);
  statistics.SetDistinctCount(std::min(summary.distinct_count(), data.table->row_count()));
  // The optimiser leaves out what bounds prove idle, with the errors of it. Those would tell of what a view hides.
  if (data.table->definition().options.is_lent()) return statistics.ToUnique();
  if (summary.has_null_count() && summary.null_count() == 0 && column.measure() == 0) {
    statistics.Set(duckdb::StatsInfo::CANNOT_HAVE_NULL_VALUES);
  }
  if (summary.has_min() && summary.has_max() && !type.IsFloating()) {
    const auto min = embedded::FromOrderKey(summary.min(), type);
    const auto max = embedded::FromOrderKey(summary.max(), type);
    if (min && max) {
      duckdb::NumericStats::SetMin(statistics, *min);
      duckdb::NumericStats::SetMax(statistics, *max);
    }
  }
  // DuckDB takes the hour or month of a value that is not NULL to be none either, but that of an infinity is.
  if (MayBeInfinite(statistics)) statistics.Set(duckdb::StatsInfo::CAN_HAVE_NULL_VALUES);
  return statistics.ToUnique();
}

unique_ptr<duckdb::NodeStatistics> Cardinality(ClientContext&, const FunctionData* bind_data) {
  const auto& data = bind_data->Cast<TableScanData>();
  if (!data.table) return duckdb::make_uniq<duckdb::NodeStatistics>(data.scan.estimated_rows());
  return duckdb::make_uniq<duckdb::NodeStatistics>(data.scan.estimated_rows(), MostRows(data.table->row_count()));
}

// DuckDB would push `x IS DISTINCT FROM 7 OR ...` into the scan as a filter that judges statistics without regard to
// NULLs, and lose their rows. It pushes no OR that has an IS NULL in it, so this becomes `x <> 7 OR ... OR x IS NULL`.
void KeepNullsOfDistinctFrom(ClientContext&, duckdb::LogicalGet&, FunctionData*,
                             duckdb::vector<unique_ptr<duckdb::Expression>>& filters) {
  using duckdb::ExpressionType;
  const auto is_value = [](const duckdb::Expression& side) {
    return side.GetExpressionType() == ExpressionType::VALUE_CONSTANT &&
           !side.Cast<duckdb::BoundConstantExpression>().value.IsNull();
  };
  for (const auto& filter : filters) {
    if (filter->GetExpressionType() != ExpressionType::CONJUNCTION_OR) continue;
    auto& choices = filter->Cast<duckdb::BoundConjunctionExpression>().children;
    for (size_t i = choices.size(); i-- > 0;) {
      if (choices[i]->GetExpressionType() != ExpressionType::COMPARE_DISTINCT_FROM) continue;
      auto& comparison = choices[i]->Cast<duckdb::BoundComparisonExpression>();
      const bool flipped = is_value(*comparison.left);
      const duckdb::Expression& column = flipped ? *comparison.right : *comparison.left;
      if (column.GetExpressionType() != ExpressionType::BOUND_COLUMN_REF) continue;
      if (!flipped && !is_value(*comparison.right)) continue;
      auto is_null = duckdb::make_uniq<duckdb::BoundOperatorExpression>(ExpressionType::OPERATOR_IS_NULL,
                                                                        duckdb::LogicalType::BOOLEAN);
      is_null->children.push_back(column.Copy());
      comparison.SetExpressionTypeUnsafe(ExpressionType::COMPARE_NOTEQUAL);
      choices.push_back(std::move(is_null));
    }
  }
}

void Serialize(duckdb::Serializer& serializer, const duckdb::optional_ptr<FunctionData> bind_data,
               const duckdb::TableFunction&) {
  const auto& data = bind_data->Cast<TableScanData>();
  // A copy has no conditions by which to list its files later. A message that follows another adds to it.
  pb::TableScan rest;
  if (data.unlisted) {
    for (catalog::LiveFile& live : data.table->Prune(data.conditions.value())) *rest.add_files() = std::move(live.file);
  }
  serializer.WriteProperty(kScanField, "scan", data.scan.SerializeAsString() + rest.SerializeAsString());
  serializer.WriteProperty(kSlotField, "slot", data.slot);
}

unique_ptr<FunctionData> Deserialize(duckdb::Deserializer& deserializer, duckdb::TableFunction&) {
  auto data = duckdb::make_uniq<TableScanData>();
  if (!data->scan.ParseFromString(deserializer.ReadProperty<std::string>(kScanField, "scan"))) {
    embedded::ThrowThroughDuckDb(Error(sqlstate::kCorrupt, "a plan holds a damaged table scan"));
  }
  data->slot = deserializer.ReadProperty<uint32_t>(kSlotField, "slot");
  const auto bound = deserializer.Get<ClientContext&>().registered_state->Get<BoundTables>(BoundTables::kKey);
  if (bound) data->table = bound->tables.at(data->slot);
  return data;
}

duckdb::virtual_column_map_t VirtualColumns(ClientContext&, duckdb::optional_ptr<FunctionData>) {
  duckdb::virtual_column_map_t columns = HiddenColumns();
  columns.emplace(duckdb::COLUMN_IDENTIFIER_EMPTY, duckdb::TableColumn("", duckdb::LogicalType::BOOLEAN));
  return columns;
}

duckdb::InsertionOrderPreservingMap<std::string> Describe(duckdb::TableFunctionToStringInput& input) {
  duckdb::InsertionOrderPreservingMap<std::string> properties;
  properties["Table"] = input.bind_data->Cast<TableScanData>().scan.table_name();
  return properties;
}

unique_ptr<FunctionData> RefuseCall(ClientContext&, duckdb::TableFunctionBindInput&,
                                    duckdb::vector<duckdb::LogicalType>&, duckdb::vector<std::string>&) {
  embedded::ThrowThroughDuckDb(Error(sqlstate::kNotAllowed, "{} cannot be called by name", kTableScanName));
}

}  // namespace

unique_ptr<FunctionData> TableScanData::Copy() const { return duckdb::make_uniq<TableScanData>(*this); }

bool TableScanData::Equals(const FunctionData& other) const {
  const auto& that = other.Cast<TableScanData>();
  return table == that.table && scan.SerializeAsString() == that.scan.SerializeAsString();
}

duckdb::TableFunction TableScanFunction() {
  duckdb::TableFunction function(kTableScanName, {}, nullptr, RefuseCall);
  function.projection_pushdown = true;
  function.filter_pushdown = true;
  function.filter_prune = true;
  function.pushdown_complex_filter = KeepNullsOfDistinctFrom;
  function.statistics = Statistics;
  function.cardinality = Cardinality;
  function.serialize = Serialize;
  function.deserialize = Deserialize;
  function.get_virtual_columns = VirtualColumns;
  function.to_string = Describe;
  return function;
}

}  // namespace varve::sql
