#include "columns/decode.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "columns/integers.h"
#include "columns/loops.h"

namespace varve::columns {
namespace {

template <typename T>
using Scratch = std::array<T, STANDARD_VECTOR_SIZE>;

class OwnerBuffer : public duckdb::VectorBuffer {
 public:
  explicit OwnerBuffer(std::shared_ptr<const void> owner)
      : VectorBuffer(duckdb::VectorBufferType::OPAQUE_BUFFER), owner_(std::move(owner)) {}

 private:
  std::shared_ptr<const void> owner_;
};

template <typename Out>
void ExpandRuns(const Column& column, Rows rows, uint64_t base, uint64_t step, Out* out) {
  const uint32_t* ends = column.run_ends.data();
  for (uint32_t i = 0, run = column.RunOf(rows[0]); i < rows.count; ++run) {
    const auto value = static_cast<Out>(base + column.StoredCode(run) * step);
    const uint32_t end = ends[run] - rows.first;
    if (rows.offsets == nullptr) {
      std::fill(out + i, out + std::min(end, rows.count), value);
      i = end;
    } else {
      for (; i < rows.count && rows.offsets[i] < end; ++i) out[i] = value;
    }
  }
}

template <typename Out>
void ExpandRows(const Column& column, Rows rows, uint64_t base, uint64_t step, Out* out) {
  if (rows.count == 0) return;
  if (column.width == 0) {
    std::fill_n(out, rows.count, static_cast<Out>(base));
  } else if (!column.run_ends.empty()) {
    ExpandRuns(column, rows, base, step, out);
  } else if (rows.offsets == nullptr) {
    Expand(column.data_as<char>() + size_t{rows.first} * column.width, column.width, rows.count, base, step, out,
           sizeof(Out));
  } else {
    WithUnsigned(column.width, [&]<typename Code>(Code) {
      const Code* codes = column.data_as<Code>() + rows.first;
      for (uint32_t i = 0; i < rows.count; ++i) out[i] = base + codes[rows.offsets[i]] * step;
    });
  }
}

void DecodeOffsets(const Column& column, Rows rows, duckdb::Vector& out) {
  const size_t width = duckdb::GetTypeIdSize(out.GetType().InternalType());
  if (width <= sizeof(uint64_t)) {
    WithUnsigned(width, [&]<typename Out>(Out) {
      ExpandRows(column, rows, column.base, column.step, reinterpret_cast<Out*>(out.GetData()));
    });
    return;
  }
  Scratch<int64_t> narrow;
  DecodeIntegers(column, rows, narrow.data());
  for (uint32_t i = 0; i < rows.count; ++i) duckdb::Store<Int128>(narrow[i], out.GetData() + i * sizeof(Int128));
}

template <size_t kWidth>
void Gather(const Column& column, Rows rows, duckdb::data_ptr_t out) {
  const char* values = column.data_as<char>() + rows.first * kWidth;
  if (rows.offsets == nullptr) {
    std::memcpy(out, values, rows.count * kWidth);
    return;
  }
  for (uint32_t i = 0; i < rows.count; ++i) std::memcpy(out + i * kWidth, values + rows.offsets[i] * kWidth, kWidth);
}

// What string_t's constructor does, without its calls and branches on the length: the slack allows a fixed-size read.
void PutString(std::string_view text, duckdb::string_t& out) {
  static constexpr auto kKeptBytes = [] {
    std::array<uint8_t, 2 * duckdb::string_t::INLINE_LENGTH> bytes{};
    std::fill_n(bytes.begin(), duckdb::string_t::INLINE_LENGTH, 0xFF);
    return bytes;
  }();
  const size_t inlined = duckdb::string_t::INLINE_LENGTH;
  const uint8_t* kept = kKeptBytes.data() + inlined - std::min(text.size(), inlined);
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  const uint64_t prefix = duckdb::Load<uint32_t>(bytes) & duckdb::Load<uint32_t>(kept);
  const uint64_t rest = duckdb::Load<uint64_t>(bytes + 4) & duckdb::Load<uint64_t>(kept + 4);
  const std::array<uint64_t, 2> words = {text.size() | (prefix << 32),
                                         text.size() <= inlined ? rest : reinterpret_cast<uintptr_t>(bytes)};
  out = std::bit_cast<duckdb::string_t>(words);
}

void DecodeStrings(const Column& column, Rows rows, duckdb::Vector& out) {
  auto* texts = duckdb::FlatVector::GetData<duckdb::string_t>(out);
  const Strings strings = column.strings;
  if (column.has_codes()) {
    Scratch<uint32_t> codes;
    DecodeCodes(column, rows, codes.data());
    for (uint32_t i = 0; i < rows.count; ++i) PutString(strings[codes[i]], texts[i]);
  } else {
    for (uint32_t i = 0; i < rows.count; ++i) PutString(strings[rows[i]], texts[i]);
  }
  duckdb::StringVector::AddBuffer(out, duckdb::make_buffer<OwnerBuffer>(column.owner));
}

void DecodeUuids(const Column& dictionary, Rows rows, duckdb::Vector& out) {
  Scratch<uint32_t> codes;
  DecodeCodes(dictionary, rows, codes.data());
  for (uint32_t i = 0; i < rows.count; ++i)
    std::memcpy(out.GetData() + i * sizeof(Int128), dictionary.strings[codes[i]].data(), sizeof(Int128));
}

void DecodeValidity(const Column& column, Rows rows, duckdb::ValidityMask& out) {
  out.Initialize(std::max<duckdb::idx_t>(out.Capacity(), rows.count));
  uint64_t* words = out.GetData();
  if (rows.offsets == nullptr) {
    std::copy_n(column.validity + rows.first / 64, (rows.count + 63) / 64, words);
    return;
  }
  for (uint32_t i = 0; i < rows.count; ++i) words[i / 64] ^= uint64_t{!column.IsValid(rows[i])} << (i % 64);
}

}  // namespace

void DecodeCodes(const Column& column, Rows rows, uint32_t* out) { ExpandRows(column, rows, 0, 1, out); }

void DecodeIntegers(const Column& column, Rows rows, int64_t* out) {
  ExpandRows(column, rows, column.base, column.step, reinterpret_cast<uint64_t*>(out));
}

void Decode(const Column& column, Rows rows, duckdb::Vector& out) {
  if (column.encoding == Encoding::kOffsets) {
    DecodeOffsets(column, rows, out);
  } else if (column.strings.count != 0) {
    (out.GetType().id() == duckdb::LogicalTypeId::UUID ? DecodeUuids : DecodeStrings)(column, rows, out);
  } else if (column.width == 4) {
    Gather<4>(column, rows, out.GetData());
  } else if (column.width == 8) {
    Gather<8>(column, rows, out.GetData());
  } else {
    VARVE_CHECK(column.width == 16);
    Gather<16>(column, rows, out.GetData());
  }
  if (column.validity != nullptr) DecodeValidity(column, rows, duckdb::FlatVector::Validity(out));
}

duckdb::Vector StringsOf(const Column& column, const duckdb::LogicalType& type) {
  const uint32_t count = column.strings.count;
  duckdb::Vector all(type, count + 1);
  duckdb::FlatVector::SetNull(all, count, true);
  if (type.id() == duckdb::LogicalTypeId::UUID) {
    std::memcpy(all.GetData(), column.strings.bytes, count * sizeof(Int128));
    duckdb::Store<Int128>(0, all.GetData() + count * sizeof(Int128));
    return all;
  }
  auto* texts = duckdb::FlatVector::GetData<duckdb::string_t>(all);
  for (uint32_t i = 0; i < count; ++i) PutString(column.strings[i], texts[i]);
  texts[count] = duckdb::string_t("", 0);
  duckdb::StringVector::AddBuffer(all, duckdb::make_buffer<OwnerBuffer>(column.owner));
  return all;
}

}  // namespace varve::columns
