#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <algorithm>

#include "embedded/numeric_type.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/placed_numbers.h"
#include "sql/dialect/numbers/unknown_places.h"

// Applies decimal.h's arithmetic to vectors.
namespace varve::sql::dialect {

// Reads placed numbers, and integers and decimals of any size, since DuckDB's cast to the widest costs more than a
// product.
class ExactColumn {
 public:
  ExactColumn(duckdb::Vector& column, duckdb::idx_t count)
      : has_idle_zeros_(embedded::IsNumericType(column.GetType())) {
    duckdb::Vector* digits = &column;
    if (column.GetType().IsNested()) {
      column.Flatten(count);
      const auto& fields = duckdb::StructVector::GetEntries(column);
      for (const auto& field : fields) field->Flatten(count);  // A filter leaves a flat row of sliced fields.
      digits = fields[0].get();
      row_places_ = duckdb::FlatVector::GetData<int32_t>(*fields[1]);
    }
    type_ = digits->GetType().InternalType();
    places_ = DigitsOf(digits->GetType()).places;
    digits->ToUnifiedFormat(count, format_);
  }

  bool IsNull(duckdb::idx_t row) const { return !format_.validity.RowIsValid(format_.sel->get_index(row)); }
  Decimal operator[](duckdb::idx_t row) const { return {DigitsAt(format_.sel->get_index(row)), places_}; }
  // With the places that it would have in PostgreSQL. row_places.h passes a placed number where no type tells them.
  Decimal AsShown(duckdb::idx_t row) const {
    if (HasUnknownPlaces(row)) ThrowUnknownPlaces();
    if (row_places_ != nullptr) return {DigitsAt(row), row_places_[row]};
    return has_idle_zeros_ ? Trimmed((*this)[row]) : (*this)[row];
  }
  bool HasUnknownPlaces(duckdb::idx_t row) const {
    return row_places_ != nullptr && row_places_[row] >= catalog::kUnknownPlaces;
  }
  Decimal WithMostPlaces(duckdb::idx_t row) const {
    return HasUnknownPlaces(row) ? Decimal{DigitsAt(row), row_places_[row] - catalog::kUnknownPlaces} : AsShown(row);
  }
  Decimal WithFewestPlaces(duckdb::idx_t row) const {
    return HasUnknownPlaces(row) ? Trimmed(WithMostPlaces(row)) : AsShown(row);
  }

 private:
  template <typename T>
  T At(duckdb::idx_t index) const {
    return duckdb::Load<T>(format_.data + index * sizeof(T));
  }

  Int128 DigitsAt(duckdb::idx_t index) const {
    switch (type_) {
      using enum duckdb::PhysicalType;
      case INT8:
        return At<int8_t>(index);
      case INT16:
        return At<int16_t>(index);
      case INT32:
        return At<int32_t>(index);
      case INT64:
        return At<int64_t>(index);
      case UINT8:
        return At<uint8_t>(index);
      case UINT16:
        return At<uint16_t>(index);
      case UINT32:
        return At<uint32_t>(index);
      case UINT64:
        return At<uint64_t>(index);
      default:
        return ToInt128(At<duckdb::hugeint_t>(index));
    }
  }

  duckdb::PhysicalType type_;
  int places_;
  bool has_idle_zeros_;
  const int32_t* row_places_ = nullptr;
  duckdb::UnifiedVectorFormat format_;
};

// See unknown_places.h. It is rare, and so stays out of the loops over rows.
[[gnu::noinline]] Decimal ComputeBothWays(const ExactColumn& left, const ExactColumn& right, duckdb::idx_t row,
                                          const auto& compute) {
  return Agreed(compute(left.WithFewestPlaces(row), right.WithFewestPlaces(row)),
                compute(left.WithMostPlaces(row), right.WithMostPlaces(row)));
}

// `compute` gets two numbers with their places, and gives one.
Decimal ComputeShown(const ExactColumn& left, const ExactColumn& right, duckdb::idx_t row, const auto& compute) {
  if (left.HasUnknownPlaces(row) || right.HasUnknownPlaces(row)) return ComputeBothWays(left, right, row, compute);
  return compute(left.AsShown(row), right.AsShown(row));
}

// `compute` gets the first and the last column, and a row in which neither is NULL.
template <typename Result>
[[gnu::flatten]] void ComputeRows(duckdb::DataChunk& operands, duckdb::Vector& result, const auto& compute) {
  const bool is_constant = operands.AllConstant();
  const duckdb::idx_t count = is_constant ? 1 : operands.size();
  const ExactColumn left(operands.data[0], count);
  const ExactColumn right(operands.data.back(), count);
  result.SetVectorType(duckdb::VectorType::FLAT_VECTOR);
  auto* out = duckdb::FlatVector::GetData<Result>(result);
  for (duckdb::idx_t row = 0; row < count; ++row) {
    if (left.IsNull(row) || right.IsNull(row)) {
      duckdb::FlatVector::SetNull(result, row, true);
    } else {
      out[row] = compute(left, right, row);
    }
  }
  if (is_constant) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

// As ComputeRows, for a placed result. `compute` gets two numbers, and gives one.
void ComputePlaced(duckdb::DataChunk& operands, duckdb::Vector& result, const auto& compute) {
  const bool is_constant = operands.AllConstant();
  const duckdb::idx_t count = is_constant ? 1 : operands.size();
  const ExactColumn left(operands.data[0], count);
  const ExactColumn right(operands.data.back(), count);
  result.SetVectorType(duckdb::VectorType::FLAT_VECTOR);
  const auto& fields = duckdb::StructVector::GetEntries(result);
  auto* digits = duckdb::FlatVector::GetData<duckdb::hugeint_t>(*fields[0]);
  auto* places = duckdb::FlatVector::GetData<int32_t>(*fields[1]);
  for (duckdb::idx_t row = 0; row < count; ++row) {
    if (left.IsNull(row) || right.IsNull(row)) {
      duckdb::FlatVector::SetNull(result, row, true);
    } else {
      const Decimal number = ComputeShown(left, right, row, compute);
      digits[row] = ToHugeint(number.digits);
      places[row] = number.places;
    }
  }
  if (is_constant) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

inline int WholeDigits(Decimal number) { return CountDigits(number.digits) - number.places; }

// Places are given up where a result might otherwise exceed 38 digits.
inline int PlacesThatFit(int wanted, int whole_digits) {
  return std::clamp(std::min(wanted, embedded::kMostDigits - whole_digits), 0, embedded::kMostDigits);
}

}  // namespace varve::sql::dialect
