#pragma once

#include <duckdb/common/serializer/binary_deserializer.hpp>
#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/planner/expression.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <string>
#include <string_view>

#include "sql/table_scan.h"

// Small helpers for walking and copying DuckDB's logical plans.
namespace varve::sql {

using OperatorPtr = duckdb::unique_ptr<duckdb::LogicalOperator>;
using ExpressionPtr = duckdb::unique_ptr<duckdb::Expression>;

// Null unless `op` scans a Varve table.
TableScanData* AsTableScan(duckdb::LogicalOperator& op);
uint64_t RowsInFiles(const TableScanData& data);

// Parents first.
template <typename Visit>
void ForEachOperator(duckdb::LogicalOperator& op, const Visit& visit) {
  visit(op);
  for (OperatorPtr& child : op.children) ForEachOperator(*child, visit);
}

// Puts `parent` in the place of `op`, and `op` under it.
void PutAbove(OperatorPtr& op, OperatorPtr parent);

// One line for EXPLAIN, without the children.
std::string DescribeOperator(duckdb::LogicalOperator& op);

inline duckdb::SerializationOptions LatestSerialization() {
  duckdb::SerializationOptions options;
  static const auto latest = duckdb::SerializationCompatibility::Latest();
  options.serialization_compatibility = latest;
  return options;
}

inline std::string_view Written(const duckdb::MemoryStream& stream) {
  return {reinterpret_cast<const char*>(stream.GetData()), stream.GetPosition()};
}

// For reading only; `bytes` must outlive it.
inline duckdb::MemoryStream StreamOver(std::string_view bytes) {
  return duckdb::MemoryStream(reinterpret_cast<duckdb::data_ptr_t>(const_cast<char*>(bytes.data())), bytes.size());
}

template <typename Node>
std::string SerializeNode(const Node& node) {
  duckdb::MemoryStream stream;
  duckdb::BinarySerializer::Serialize(node, stream, LatestSerialization());
  return std::string(Written(stream));
}

// Looks functions up again, so it needs an open transaction.
template <typename Node>
duckdb::unique_ptr<Node> DeserializeNode(duckdb::ClientContext& context, std::string_view bytes) {
  duckdb::MemoryStream stream = StreamOver(bytes);
  duckdb::bound_parameter_map_t parameters;
  return duckdb::BinaryDeserializer::Deserialize<Node>(stream, context, parameters);
}

// Lets joins filter the scans under them and find out whether perfect hashing applies. It runs on each part of a split
// plan, since it links operators by pointer.
void PushJoinFiltersDown(duckdb::Binder& binder, duckdb::LogicalOperator& plan);

}  // namespace varve::sql
