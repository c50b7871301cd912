#include "embedded/append_rows.h"

#include <cstring>
#include <span>
#include <utility>

namespace varve::embedded {
namespace {

using duckdb::FlatVector;
using duckdb::string_t;

template <size_t kBytes>
void CopyValues(const duckdb::UnifiedVectorFormat& from, size_t count, duckdb::Vector& to, size_t at) {
  const uint8_t* __restrict values = from.data;
  uint8_t* __restrict out = to.GetData() + at * kBytes;
  const duckdb::sel_t* rows = from.sel->data();
  if (rows == nullptr) return static_cast<void>(std::memcpy(out, values, count * kBytes));
  for (size_t i = 0; i < count; ++i) std::memcpy(out + i * kBytes, values + size_t{rows[i]} * kBytes, kBytes);
}

// Gives `to` its own copy of the strings that lie elsewhere, all in one piece.
void OwnStrings(duckdb::Vector& to, size_t at, size_t count) {
  const std::span strings(FlatVector::GetData<string_t>(to) + at, count);
  size_t bytes = 0;
  for (const string_t& text : strings) bytes += text.IsInlined() ? 0 : text.GetSize();
  if (bytes == 0) return;
  char* out = reinterpret_cast<char*>(duckdb::StringVector::GetStringBuffer(to).GetStringAllocator().Allocate(bytes));
  for (string_t& text : strings) {
    if (text.IsInlined()) continue;
    std::memcpy(out, text.GetData(), text.GetSize());
    text.SetPointer(std::exchange(out, out + text.GetSize()));
  }
}

// Such as the states of an aggregate. The room for longer arrays is made only as they are copied.
bool IsPlainArray(duckdb::Vector& arrays) {
  const auto is_plain = [](duckdb::Vector& vector) {
    return vector.GetVectorType() == duckdb::VectorType::FLAT_VECTOR && FlatVector::Validity(vector).AllValid();
  };
  constexpr size_t kMostItems = 8;
  return duckdb::ArrayType::GetSize(arrays.GetType()) <= kMostItems && is_plain(arrays) &&
         is_plain(duckdb::ArrayVector::GetEntry(arrays)) &&
         duckdb::TypeIsConstantSize(duckdb::ArrayType::GetChildType(arrays.GetType()).InternalType());
}

}  // namespace

void AppendRows(duckdb::Vector& from, size_t count, duckdb::Vector& to, size_t at) {
  if (count == 0) return;
  const duckdb::PhysicalType type = from.GetType().InternalType();
  if (type == duckdb::PhysicalType::ARRAY && IsPlainArray(from)) {
    duckdb::Vector& items = duckdb::ArrayVector::GetEntry(from);
    const size_t bytes =
        duckdb::ArrayType::GetSize(from.GetType()) * duckdb::GetTypeIdSize(items.GetType().InternalType());
    std::memcpy(duckdb::ArrayVector::GetEntry(to).GetData() + at * bytes, items.GetData(), count * bytes);
    return;
  }
  const bool is_string = type == duckdb::PhysicalType::VARCHAR;
  if ((!is_string && !duckdb::TypeIsConstantSize(type)) || count > STANDARD_VECTOR_SIZE) {
    return duckdb::VectorOperations::Copy(from, to, count, 0, at);
  }
  duckdb::UnifiedVectorFormat format;
  from.ToUnifiedFormat(count, format);
  const size_t bytes = duckdb::GetTypeIdSize(type);
  const auto copy = bytes == 1   ? CopyValues<1>
                    : bytes == 2 ? CopyValues<2>
                    : bytes == 4 ? CopyValues<4>
                    : bytes == 8 ? CopyValues<8>
                                 : CopyValues<16>;
  copy(format, count, to, at);
  for (size_t i = 0; !format.validity.AllValid() && i < count; ++i) {
    if (format.validity.RowIsValidUnsafe(format.sel->get_index(i))) continue;
    FlatVector::Validity(to).SetInvalid(at + i);
    std::memset(to.GetData() + (at + i) * bytes, 0, bytes);  // An empty string.
  }
  if (is_string) OwnStrings(to, at, count);
}

}  // namespace varve::embedded
