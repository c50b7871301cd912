#pragma once

#include <duckdb.hpp>

namespace varve::load {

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

// Of some rows of a vector in any layout, which stays as it is.
inline uint64_t DecodedBytes(const duckdb::RecursiveUnifiedVectorFormat& vector, duckdb::idx_t begin,
                             duckdb::idx_t end) {
  const duckdb::PhysicalType type = vector.logical_type.InternalType();
  uint64_t bytes = (end - begin) * duckdb::GetTypeIdSize(type);
  if (duckdb::TypeIsConstantSize(type)) return bytes;
  for (duckdb::idx_t row = begin; row < end; ++row) {
    const duckdb::idx_t at = vector.unified.sel->get_index(row);
    if (!vector.unified.validity.RowIsValid(at)) continue;
    if (type == duckdb::PhysicalType::VARCHAR) {
      bytes += duckdb::UnifiedVectorFormat::GetData<duckdb::string_t>(vector.unified)[at].GetSize();
    } else if (type == duckdb::PhysicalType::LIST) {
      const auto list = duckdb::UnifiedVectorFormat::GetData<duckdb::list_entry_t>(vector.unified)[at];
      bytes += DecodedBytes(vector.children[0], list.offset, list.offset + list.length);
    } else if (type == duckdb::PhysicalType::ARRAY) {
      const duckdb::idx_t width = duckdb::ArrayType::GetSize(vector.logical_type);
      bytes += DecodedBytes(vector.children[0], at * width, (at + 1) * width);
    } else {
      // A struct's fields have selections of their own.
      for (const auto& field : vector.children) bytes += DecodedBytes(field, row, row + 1);
    }
  }
  return bytes;
}

inline uint64_t DecodedBytes(duckdb::Vector& vector, duckdb::idx_t count) {
  duckdb::RecursiveUnifiedVectorFormat format;
  duckdb::Vector::RecursiveToUnifiedFormat(vector, count, format);
  return DecodedBytes(format, 0, count);
}

}  // namespace varve::load
