#pragma once

#include <duckdb.hpp>
#include <duckdb/common/type_visitor.hpp>

namespace varve::load {

// The same nesting, of VARCHARs.
inline duckdb::LogicalType WithTextLeaves(const duckdb::LogicalType& type) {
  return duckdb::TypeVisitor::VisitReplace(
      type, [](const duckdb::LogicalType& part) { return part.IsNested() ? part : duckdb::LogicalType::VARCHAR; });
}

// Calls visit(leaf, count) for the first `count` rows of `vector` or, if it is nested, for each vector of scalars in
// it, in the order of its type's fields. The leaves are flat, and may also hold values of rows that are not there.
template <typename Visit>
void ForEachLeaf(duckdb::Vector& vector, duckdb::idx_t count, const Visit& visit) {
  vector.Flatten(count);
  switch (vector.GetType().InternalType()) {
    case duckdb::PhysicalType::STRUCT:
      for (const auto& field : duckdb::StructVector::GetEntries(vector)) ForEachLeaf(*field, count, visit);
      return;
    case duckdb::PhysicalType::LIST:
      ForEachLeaf(duckdb::ListVector::GetEntry(vector), duckdb::ListVector::GetListSize(vector), visit);
      return;
    case duckdb::PhysicalType::ARRAY:
      ForEachLeaf(duckdb::ArrayVector::GetEntry(vector), count * duckdb::ArrayType::GetSize(vector.GetType()), visit);
      return;
    default:
      visit(vector, count);
  }
}

// Calls visit(value) for each value of a flat vector that is not NULL.
template <typename T, typename Visit>
void ForEachValue(duckdb::Vector& vector, duckdb::idx_t count, const Visit& visit) {
  const T* values = duckdb::FlatVector::GetData<T>(vector);
  const duckdb::ValidityMask& validity = duckdb::FlatVector::Validity(vector);
  if (validity.AllValid()) {
    for (duckdb::idx_t row = 0; row < count; ++row) visit(values[row]);
    return;
  }
  for (duckdb::idx_t row = 0; row < count; ++row) {
    if (validity.RowIsValidUnsafe(row)) visit(values[row]);
  }
}

inline uint64_t DecodedBytes(duckdb::Vector& vector, duckdb::idx_t count) {
  uint64_t bytes = 0;
  ForEachLeaf(vector, count, [&](duckdb::Vector& leaf, duckdb::idx_t leaf_count) {
    const duckdb::PhysicalType type = leaf.GetType().InternalType();
    bytes += leaf_count * duckdb::GetTypeIdSize(type);
    if (type != duckdb::PhysicalType::VARCHAR) return;
    ForEachValue<duckdb::string_t>(leaf, leaf_count, [&](const auto& text) { bytes += text.GetSize(); });
  });
  return bytes;
}

}  // namespace varve::load
