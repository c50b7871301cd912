#include "load/sort/column_buffer.h"

#include <duckdb/common/serializer/binary_deserializer.hpp>
#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>

#include <optional>

#include "load/sort/packed_integers.h"
#include "load/sort/packed_strings.h"
#include "load/support/vector_leaves.h"

namespace varve::load {
namespace {

using duckdb::string_t;
using duckdb::Vector;

template <typename T>
std::span<T> RoomFor(std::vector<T>& values, size_t at, size_t count) {
  if (values.size() < at + count) values.resize(at + count);
  return std::span(values).subspan(at, count);
}

// The copy brings the column into the cache before it is read at random.
template <typename T>
void KeepRows(std::vector<T>& values, size_t count, std::span<const uint32_t> rows, std::vector<char>& spare) {
  char* const from = RoomFor(spare, 0, count * sizeof(T)).data();
  std::memcpy(from, values.data(), count * sizeof(T));
  T* const kept = values.data();
  for (size_t i = 0; i < rows.size(); ++i)
    std::memcpy(static_cast<void*>(kept + i), from + rows[i] * sizeof(T), sizeof(T));
}

// T is string_t, or else any type of the values' size.
template <typename T>
class ScalarBuffer : public ColumnBuffer {
 public:
  explicit ScalarBuffer(duckdb::ArenaAllocator& heap) : heap_(heap) {}

  uint64_t Append(Vector& values, size_t count, size_t at) override {
    duckdb::UnifiedVectorFormat format;
    values.ToUnifiedFormat(count, format);
    const T* const from = reinterpret_cast<const T*>(format.data);
    const std::span<T> to = RoomFor(values_, at, count);
    if (const duckdb::sel_t* const rows = format.sel->data()) {
      for (size_t i = 0; i < count; ++i) to[i] = from[rows[i]];
    } else {
      std::copy_n(from, count, to.begin());
    }
    const std::span<int8_t> nulls = NullsFor(
        at, count,
        !format.validity.AllValid() && (format.sel->data() != nullptr || !format.validity.CheckAllValid(count)));
    for (size_t i = 0; i < nulls.size(); ++i) {
      nulls[i] = format.validity.RowIsValid(format.sel->get_index(i)) ? 0 : 1;
      if (nulls[i] != 0) std::memset(static_cast<void*>(&to[i]), 0, sizeof(T));
    }
    uint64_t bytes = count * sizeof(T);
    if constexpr (kIsString) {
      for (string_t& text : to) {
        if (text.IsInlined()) continue;
        text.SetPointer(
            static_cast<char*>(std::memcpy(heap_.Allocate(text.GetSize()), text.GetData(), text.GetSize())));
        bytes += text.GetSize();
      }
    }
    return bytes;
  }

  void Read(size_t begin, size_t count, Vector& out) override {
    const std::span to(reinterpret_cast<T*>(out.GetData()), count);
    std::copy_n(&values_[begin], count, to.begin());
    if constexpr (kIsString) {
      for (string_t& text : to) {
        if (!text.IsInlined()) text = duckdb::StringVector::AddStringOrBlob(out, text);
      }
    }
    if (!has_nulls_) return;
    duckdb::ValidityMask& validity = duckdb::FlatVector::Validity(out);
    validity.Initialize(count);
    duckdb::validity_t* const words = validity.GetData();
    for (size_t i = 0; i < count; ++i) words[i / 64] &= ~(static_cast<uint64_t>(nulls_[begin + i]) << (i % 64));
  }

  void Keep(size_t count, std::span<const uint32_t> rows, std::vector<char>& spare) override {
    KeepRows(values_, count, rows, spare);
    if (has_nulls_) KeepRows(nulls_, count, rows, spare);
  }

  void Pack(size_t begin, size_t count, std::string& out) override {
    const bool has_nulls = has_nulls_ && std::memchr(&nulls_[begin], 1, count) != nullptr;
    Put(has_nulls, out);
    if (has_nulls) out.append(reinterpret_cast<const char*>(&nulls_[begin]), count);
    const std::span<const T> values(&values_[begin], count);
    if constexpr (kIsString) {
      PackStrings(values, out);
    } else if constexpr (std::is_integral_v<T>) {
      PackIntegers(values, out);
    } else {
      for (const T& value : values) Put(value, out);
    }
  }

  void Unpack(const char*& in, size_t count, size_t at) override {
    const bool has_nulls = Take<bool>(in);
    const std::span<int8_t> nulls = NullsFor(at, count, has_nulls);
    if (has_nulls) {
      std::memcpy(nulls.data(), std::exchange(in, in + count), count);
    } else {
      std::ranges::fill(nulls, 0);
    }
    const std::span<T> values = RoomFor(values_, at, count);
    if constexpr (kIsString) {
      UnpackStrings(in, values);
    } else if constexpr (std::is_integral_v<T>) {
      UnpackIntegers(in, values);
    } else {
      for (T& value : values) value = Take<T>(in);
    }
  }

 private:
  static constexpr bool kIsString = std::is_same_v<T, string_t>;

  // Room for the new rows' flags, or none while no row may be NULL.
  std::span<int8_t> NullsFor(size_t at, size_t count, bool may_be_null) {
    if (at == 0) has_nulls_ = false;
    if (may_be_null && !std::exchange(has_nulls_, true)) std::ranges::fill(RoomFor(nulls_, 0, at), 0);
    return has_nulls_ ? RoomFor(nulls_, at, count) : std::span<int8_t>();
  }

  duckdb::ArenaAllocator& heap_;
  std::vector<T> values_;
  std::vector<int8_t> nulls_;
  bool has_nulls_ = false;
};

class NestedBuffer : public ColumnBuffer {
 public:
  explicit NestedBuffer(duckdb::LogicalType type) : type_(std::move(type)) {}

  uint64_t Append(Vector& values, size_t count, size_t at) override {
    if (at == 0) {
      values_.emplace(type_, capacity_ = count);
    } else if (at + count > capacity_) {
      values_->Resize(at, capacity_ = 2 * (at + count));
    }
    duckdb::VectorOperations::Copy(values, *values_, count, 0, at);
    // Not of `values`, whose lists may be part of a far longer one.
    Vector copy(type_, count);
    Read(at, count, copy);
    return DecodedBytes(copy, count);
  }

  void Read(size_t begin, size_t count, Vector& out) override {
    duckdb::VectorOperations::Copy(*values_, out, begin + count, begin, 0);
  }

  void Keep(size_t, std::span<const uint32_t> rows, std::vector<char>&) override {
    duckdb::SelectionVector selection(rows.size());
    std::ranges::copy(rows, selection.data());
    Vector kept(type_, capacity_ = rows.size());
    duckdb::VectorOperations::Copy(*values_, kept, selection, rows.size(), 0, 0);
    values_.emplace(std::move(kept));
  }

  void Pack(size_t begin, size_t count, std::string& out) override {
    Vector values(type_, count);
    Read(begin, count, values);
    duckdb::MemoryStream stream;
    duckdb::BinarySerializer serializer(stream);
    serializer.Begin();
    values.Serialize(serializer, count);
    serializer.End();
    Put<uint64_t>(stream.GetPosition(), out);
    out.append(reinterpret_cast<const char*>(stream.GetData()), stream.GetPosition());
  }

  void Unpack(const char*& in, size_t count, size_t at) override {
    const auto size = Take<uint64_t>(in);
    duckdb::MemoryStream stream(duckdb::data_ptr_cast(const_cast<char*>(in)), size);
    in += size;
    Vector values(type_, count);
    duckdb::BinaryDeserializer deserializer(stream);
    deserializer.Begin();
    values.Deserialize(deserializer, count);
    deserializer.End();
    Append(values, count, at);
  }

 private:
  const duckdb::LogicalType type_;
  std::optional<Vector> values_;
  size_t capacity_ = 0;
};

}  // namespace

std::unique_ptr<ColumnBuffer> ColumnBuffer::For(const duckdb::LogicalType& type, duckdb::ArenaAllocator& heap) {
  if (type.IsNested()) return std::make_unique<NestedBuffer>(type);
  if (type.InternalType() == duckdb::PhysicalType::VARCHAR) return std::make_unique<ScalarBuffer<string_t>>(heap);
  switch (duckdb::GetTypeIdSize(type.InternalType())) {
    case sizeof(int8_t):
      return std::make_unique<ScalarBuffer<int8_t>>(heap);
    case sizeof(int16_t):
      return std::make_unique<ScalarBuffer<int16_t>>(heap);
    case sizeof(int32_t):
      return std::make_unique<ScalarBuffer<int32_t>>(heap);
    case sizeof(int64_t):
      return std::make_unique<ScalarBuffer<int64_t>>(heap);
    default:
      return std::make_unique<ScalarBuffer<duckdb::hugeint_t>>(heap);
  }
}

}  // namespace varve::load
