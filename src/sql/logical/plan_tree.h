#pragma once

#include <duckdb/common/serializer/binary_deserializer.hpp>
#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/planner/expression.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/table_scan.h"

// Small helpers for walking and copying DuckDB's logical plans.
namespace varve::sql {

using OperatorPtr = duckdb::unique_ptr<duckdb::LogicalOperator>;
using ExpressionPtr = duckdb::unique_ptr<duckdb::Expression>;
using Expressions = duckdb::vector<ExpressionPtr>;
using Bindings = duckdb::vector<duckdb::ColumnBinding>;
using Types = duckdb::vector<duckdb::LogicalType>;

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

void PutProjectionAbove(OperatorPtr& op, duckdb::idx_t table_index, Expressions columns);

// A reference to each column that `op` gives.
Expressions ColumnsOf(duckdb::LogicalOperator& op);
// Without repeats.
Bindings ColumnsUsedBy(const duckdb::Expression& expression);
// Of what differs between queries that do the same.
void ForgetWording(duckdb::Expression& expression);
Expressions ListOf(ExpressionPtr only);
// Of one of DuckDB's scalar functions.
ExpressionPtr Call(duckdb::Binder& binder, const std::string& function, Expressions arguments);

// How many rows of its input a LIMIT or top-N looks at, with those that it skips, if that is a constant.
std::optional<uint64_t> RowsUpToLimit(duckdb::LogicalOperator& op);

// For EXPLAIN: an indented line for each operator.
void DescribeTree(duckdb::LogicalOperator& op, std::vector<std::string>& lines, size_t depth = 1);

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
