#include "columns/encoder.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "columns/code_writer.h"

namespace varve::columns {
namespace {

constexpr uint32_t kUnknown = UINT32_MAX;

bool IsString(const duckdb::LogicalType& type) { return type.InternalType() == duckdb::PhysicalType::VARCHAR; }

// Up to three quarters of the rows may differ. Text that is nearly all distinct is found out early, to spare its
// hashing.
bool FitsDictionary(uint64_t distinct, uint64_t rows_seen, uint64_t rows) {
  constexpr uint64_t kAlwaysFit = 64;
  constexpr uint64_t kEnoughToJudge = 16384;
  if (distinct >= kEnoughToJudge && distinct * 10 > rows_seen * 9) return false;
  return distinct <= kAlwaysFit || distinct * 4 <= rows * 3;
}

// Divides multiples of `divisor` with one multiplication, by its inverse modulo 2^64.
class ExactDivisor {
 public:
  explicit ExactDivisor(uint64_t divisor)
      : shift_(std::countr_zero(divisor)), inverse_(divisor >> shift_), largest_quotient_(UINT64_MAX / divisor) {
    const uint64_t odd = divisor >> shift_;
    while (inverse_ * odd != 1) inverse_ *= 2 - odd * inverse_;
  }

  uint64_t Divide(uint64_t value) const { return std::rotr(value * inverse_, shift_); }
  bool Divides(uint64_t value) const { return Divide(value) <= largest_quotient_; }

 private:
  int shift_;
  uint64_t inverse_;
  uint64_t largest_quotient_;
};

template <typename T>
uint64_t Distance(int64_t base, T value) {
  return static_cast<uint64_t>(value) - static_cast<uint64_t>(base);
}

// `base` is the least of `values`, and `range` the distance to the greatest, which is not 0.
template <typename T>
uint64_t CommonStep(std::span<const T> values, int64_t base, uint64_t range) {
  uint64_t step = range;
  for (size_t i = 0; i < values.size() && step != 1;) {
    for (const ExactDivisor divisor(step); i < values.size() && divisor.Divides(Distance(base, values[i]));) ++i;
    if (i < values.size()) step = std::gcd(step, Distance(base, values[i]));
  }
  return step;
}

// Moves the first `present` values to the rows that are not NULL, and fills the others as FillNulls does.
template <typename T>
void SpreadOverRows(std::span<T> values, size_t present, const Validity& validity) {
  if (present == 0) values[0] = T{};
  size_t row = values.size();
  for (; present < row && present > 1; present -= IsSet(validity, row)) values[--row] = values[present - 1];
  if (present < row) std::fill_n(values.begin(), row, T{values[0]});
}

uint32_t TotalBytes(std::ranges::input_range auto&& strings) {
  uint64_t total = 0;
  for (const std::string_view text : strings) total += text.size();
  if (total > UINT32_MAX) throw Error(sqlstate::kLimitExceeded, "a row group has over 4 GB of text in one column");
  return total;
}

}  // namespace

Encoder::Encoder(const duckdb::LogicalType& type, uint32_t rows)
    : type_(type),
      value_bytes_(IsString(type) ? sizeof(uint32_t) : duckdb::GetTypeIdSize(type.InternalType())),
      header_{.rows = rows},
      validity_(AllValid(rows)),
      values_(std::make_unique_for_overwrite<char[]>(rows * value_bytes_)) {
  VARVE_CHECK(rows > 0 && !type.IsNested());
}

void Encoder::Append(duckdb::Vector& values, uint32_t count) {
  VARVE_CHECK(count <= header_.rows - appended_);
  duckdb::UnifiedVectorFormat format;
  values.ToUnifiedFormat(count, format);
  if (IsString(type_)) {
    AppendStrings(values, format, count);
  } else if (char* out = values_.get() + appended_ * value_bytes_; !format.sel->IsSet()) {
    std::memcpy(out, format.data, count * value_bytes_);
  } else {
    const auto gather = [&]<typename Value>(Value) {
      const auto* from = reinterpret_cast<const Value*>(format.data);
      std::transform(format.sel->data(), format.sel->data() + count, reinterpret_cast<Value*>(out),
                     [from](duckdb::sel_t at) { return from[at]; });
    };
    value_bytes_ <= sizeof(uint64_t) ? WithUnsigned(value_bytes_, gather) : WithPlainValue(value_bytes_, gather);
  }
  for (uint32_t i = 0; i < count && may_have_nulls_ && !format.validity.AllValid(); ++i) {
    const uint64_t is_null = !format.validity.RowIsValidUnsafe(format.sel->get_index(i));
    validity_[(appended_ + i) / 64] ^= is_null << ((appended_ + i) % 64);
    header_.nulls += is_null;
  }
  appended_ += count;
}

void Encoder::AppendStrings(duckdb::Vector& values, const duckdb::UnifiedVectorFormat& format, uint32_t count) {
  uint32_t* out = reinterpret_cast<uint32_t*>(values_.get()) + appended_;
  const auto* texts = format.GetData<duckdb::string_t>();
  const auto number_at = [&](uint32_t i, size_t at) {
    return format.validity.RowIsValid(at) ? NumberOf(texts[at], appended_ + i) : 0;
  };
  if (values.GetVectorType() != duckdb::VectorType::DICTIONARY_VECTOR ||
      !duckdb::DictionaryVector::DictionarySize(values).IsValid() ||
      duckdb::DictionaryVector::DictionaryId(values).empty()) {
    for (uint32_t i = 0; i < count; ++i) out[i] = number_at(i, format.sel->get_index(i));
    return;
  }
  if (source_dictionary_ != duckdb::DictionaryVector::DictionaryId(values)) {
    source_dictionary_ = duckdb::DictionaryVector::DictionaryId(values);
    numbers_by_source_code_.assign(duckdb::DictionaryVector::DictionarySize(values).GetIndex(), kUnknown);
  }
  for (uint32_t i = 0; i < count; ++i) {
    const size_t source_code = format.sel->get_index(i);
    uint32_t& number = numbers_by_source_code_[source_code];
    if (number == kUnknown) number = number_at(i, source_code);
    out[i] = number;
  }
}

void Encoder::TakeAll(std::span<const uint64_t> validity, std::span<const std::string_view> dictionary) {
  const uint32_t rows = appended_ = header_.rows;
  const uint64_t past_the_rows = rows % 64 == 0 ? 0 : ~uint64_t{0} << rows % 64;
  std::ranges::copy(validity.first(validity_.size()), validity_.begin());
  const uint32_t present = CountSetBits(validity_.data(), validity_.size());
  validity_.back() |= past_the_rows;
  header_.nulls = rows - present;
  nulls_are_filled_ = true;
  WithUnsigned(value_bytes_, [&]<typename Word>(Word) {
    SpreadOverRows<Word>({reinterpret_cast<Word*>(values_.get()), rows}, present, validity_);
  });
  if (!IsString(type_) || present == 0) return;
  numbers_by_source_code_.assign(dictionary.size(), kUnknown);
  auto* const codes = reinterpret_cast<uint32_t*>(values_.get());
  uint32_t* const numbers = numbers_by_source_code_.data();
  for (uint32_t row = 0; row < rows; ++row) {
    const uint32_t code = codes[row];
    if (numbers[code] == kUnknown) [[unlikely]]
      numbers[code] = NumberOf({dictionary[code].data(), static_cast<uint32_t>(dictionary[code].size())}, row);
    codes[row] = numbers[code];
  }
}

uint32_t Encoder::NumberOf(const duckdb::string_t& text, uint32_t row) {
  const std::string_view bytes(text.GetData(), text.GetSize());
  if (distinct_) {
    if (const auto found = numbers_.find(bytes); found != numbers_.end()) return found->second;
  }
  auto* copy = reinterpret_cast<char*>(heap_.GetAllocator().Allocate(bytes.size() + 1));
  std::ranges::copy(bytes, copy);
  strings_.emplace_back(copy, bytes.size());
  distinct_ = distinct_ && FitsDictionary(strings_.size(), row + 1, header_.rows);
  if (distinct_) numbers_.emplace(strings_.back(), strings_.size() - 1);
  return strings_.size() - 1;
}

cache::Chunk Encoder::FinishDictionary(std::span<uint32_t> numbers, const auto& rank) {
  if (strings_.empty()) strings_.emplace_back();
  std::vector<uint32_t> order(strings_.size());
  std::ranges::iota(order, 0);
  const auto text_of = [this](uint32_t number) { return strings_[number]; };
  std::ranges::sort(order, {}, [&](uint32_t number) { return rank(strings_[number]); });
  std::vector<uint32_t> code_of(order.size());
  for (uint32_t code = 0; code < order.size(); ++code) code_of[order[code]] = code;
  for (uint32_t& number : numbers) number = code_of[number];
  if (header_.nulls != 0 && !nulls_are_filled_) FillNulls(numbers, validity_);

  header_.encoding = Encoding::kDictionary;
  header_.strings = strings_.size();
  header_.string_bytes = TotalBytes(strings_);
  header_.max_code = strings_.size() - 1;
  Entry entry = WriteCodes(header_, numbers.data(), validity_, std::identity());
  PutStrings(entry, order | std::views::transform(text_of));
  return std::move(entry).Finish();
}

// A UUID that names a shop or a customer repeats, and its codes then give it runs, zones and one look-up for each
// value.
cache::Chunk Encoder::FinishUuids() {
  constexpr uint32_t kLeastRowsPerEntry = 4;
  if (!distinct_ || header_.nulls == header_.rows) return FinishPlainValues();
  const std::span<Int128> values(reinterpret_cast<Int128*>(values_.get()), header_.rows);
  if (header_.nulls != 0) FillNulls(values, validity_);
  std::vector<uint32_t> numbers(header_.rows);
  for (uint32_t row = 0; row < header_.rows; ++row) {
    if (row > 0 && values[row] == values[row - 1]) {
      numbers[row] = numbers[row - 1];
      continue;
    }
    const std::string_view bytes(reinterpret_cast<const char*>(&values[row]), sizeof(Int128));
    const auto [entry, is_new] = numbers_.try_emplace(bytes, strings_.size());
    numbers[row] = entry->second;
    if (!is_new) continue;
    strings_.push_back(bytes);
    if (strings_.size() * kLeastRowsPerEntry > header_.rows || !FitsDictionary(strings_.size(), row + 1, header_.rows))
      return FinishPlainValues();
  }
  return FinishDictionary(numbers, [](std::string_view bytes) {
    return duckdb::Load<Int128>(duckdb::const_data_ptr_cast(&bytes.front()));
  });
}

cache::Chunk Encoder::Finish() {
  VARVE_CHECK(appended_ == header_.rows);
  if (IsString(type_) && !distinct_) return FinishPlainStrings();
  if (IsString(type_))
    return FinishDictionary({reinterpret_cast<uint32_t*>(values_.get()), header_.rows}, std::identity());
  if (type_.id() == duckdb::LogicalTypeId::UUID) return FinishUuids();
  if (!IsHeldAsInteger(type_)) return FinishPlainValues();
  return WithIntegerType(type_, [this]<typename T>(T) { return FinishIntegers<T>(); });
}

template <typename T>
cache::Chunk Encoder::FinishIntegers() {
  const std::span<T> values(reinterpret_cast<T*>(values_.get()), header_.rows);
  if (header_.nulls != 0 && !nulls_are_filled_) FillNulls(values, validity_);
  const auto [min, max] = MinAndMax<T>(values);
  if (Clamped(min) < INT64_MIN || Clamped(max) > INT64_MAX) return FinishPlainValues();
  header_.base = static_cast<int64_t>(min);  // NOLINT(bugprone-signed-char-misuse): it is a number.
  const uint64_t range = Distance(header_.base, max);
  if (range != 0) header_.step = CommonStep<T>(values, header_.base, range);
  header_.max_code = range / header_.step;
  const auto code_of = [base = header_.base, step = ExactDivisor(header_.step)](T value) {
    return step.Divide(Distance(base, value));
  };
  return WriteCodes(header_, values.data(), validity_, code_of).Finish();
}

cache::Chunk Encoder::FinishPlainValues() {
  header_.encoding = Encoding::kPlain;
  header_.width = value_bytes_;
  Entry entry = NewEntry(header_, validity_);
  char* data = entry.At<char>(entry.layout.data);
  std::memcpy(data, values_.get(), header_.rows * value_bytes_);
  for (uint32_t row = 0; row < header_.rows && header_.nulls != 0; ++row) {
    if (!IsSet(validity_, row)) std::memset(data + row * value_bytes_, 0, value_bytes_);
  }
  return std::move(entry).Finish();
}

cache::Chunk Encoder::FinishPlainStrings() {
  const auto texts = std::views::iota(0U, header_.rows) | std::views::transform([this](uint32_t row) {
                       const uint32_t number = reinterpret_cast<const uint32_t*>(values_.get())[row];
                       return IsSet(validity_, row) ? strings_[number] : std::string_view();
                     });
  header_.encoding = Encoding::kPlain;
  header_.strings = header_.rows;
  header_.string_bytes = TotalBytes(texts);
  Entry entry = NewEntry(header_, validity_);
  PutStrings(entry, texts);
  return std::move(entry).Finish();
}

Column ConstantColumn(const duckdb::Value& value, uint32_t rows) {
  if (!value.IsNull() && IsHeldAsInteger(value.type())) {
    const Int128 integer = ClampedInteger(value);
    if (integer >= INT64_MIN && integer <= INT64_MAX) return {.rows = rows, .base = static_cast<int64_t>(integer)};
  }
  if (IsString(value.type()) || (value.IsNull() && IsHeldAsInteger(value.type()))) {
    const bool has_text = IsString(value.type());
    const std::string_view text = value.IsNull() ? std::string_view() : duckdb::StringValue::Get(value);
    Entry entry({.rows = rows,
                 .nulls = value.IsNull() ? rows : 0,
                 .strings = has_text ? 1U : 0U,
                 .string_bytes = static_cast<uint32_t>(text.size()),
                 .encoding = has_text ? Encoding::kDictionary : Encoding::kOffsets});
    if (has_text) PutStrings(entry, std::array{text});
    return *View(std::move(entry).Finish());
  }
  Encoder encoder(value.type(), rows);
  for (uint32_t first = 0; first < rows; first += STANDARD_VECTOR_SIZE) {
    duckdb::Vector values(value);
    encoder.Append(values, std::min<uint32_t>(STANDARD_VECTOR_SIZE, rows - first));
  }
  return *View(encoder.Finish());
}

Column CountingColumn(int64_t first, uint32_t rows) {
  Encoder encoder(duckdb::LogicalType::BIGINT, rows);
  duckdb::Vector values(duckdb::LogicalType::BIGINT, rows);
  std::iota(duckdb::FlatVector::GetData<int64_t>(values), duckdb::FlatVector::GetData<int64_t>(values) + rows, first);
  encoder.Append(values, rows);
  return *View(encoder.Finish());
}

}  // namespace varve::columns
