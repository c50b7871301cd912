#include "pgtypes/row_encoder.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/types/decimal.hpp>
#include <duckdb/common/types/uuid.hpp>
#include <duckdb/main/client_context.hpp>

#include <array>
#include <charconv>
#include <cmath>

#include "base/error.h"
#include "embedded/numeric_type.h"
#include "pgtypes/array_text.h"
#include "pgtypes/bytes.h"
#include "pgtypes/cells.h"
#include "pgtypes/datetime.h"
#include "pgtypes/digits.h"
#include "pgtypes/dimensions.h"
#include "pgtypes/embedded_json.h"
#include "pgtypes/nested_text.h"
#include "pgtypes/numeric.h"
#include "pgtypes/oids.h"
#include "pgtypes/types.h"

namespace varve::pgtypes {
namespace {

using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::string_t;
using duckdb::Vector;

// Rows are cast in batches of this size, so that little is cast in vain when a few wide rows fill the output.
constexpr idx_t kBatchRows = 512;

std::string_view View(const string_t& text) { return {text.GetData(), text.GetSize()}; }

void AppendChars(std::string& out, auto... number_and_format) {
  std::array<char, 32> text;
  out.append(text.data(), std::to_chars(text.data(), text.data() + text.size(), number_and_format...).ptr);
}

void AppendString(std::string& out, string_t text) { out += View(text); }
void AppendBool(std::string& out, bool value) { out += value ? 't' : 'f'; }

void AppendInteger(std::string& out, int64_t value) { AppendChars(out, value); }

template <typename T>
void AppendFloat(std::string& out, T value) {
  constexpr T kSmallestFixed = 1e-4;
  constexpr T kFixedBelow = std::is_same_v<T, float> ? 1e6 : 1e15;
  if (std::isnan(value)) {
    out += "NaN";
  } else if (std::isinf(value)) {
    out += value > 0 ? "Infinity" : "-Infinity";
  } else {
    const bool fixed = value == 0 || (std::abs(value) >= kSmallestFixed && std::abs(value) < kFixedBelow);
    AppendChars(out, value, fixed ? std::chars_format::fixed : std::chars_format::scientific);
  }
}

// DuckDB leaves out the zero before the point when the type has no digit there.
void AppendNumeric(std::string& out, string_t decimal) {
  const size_t first_digit = out.size() + (View(decimal).starts_with('-') ? 1 : 0);
  out += View(decimal);
  if (out[first_digit] == '.') out.insert(first_digit, 1, '0');
}

void AppendNumericDigits(std::string& out, string_t decimal) { AppendBinaryNumeric(out, View(decimal)); }

// For a decimal with a point.
template <auto kAppend>
void AppendWithoutIdleZeros(std::string& out, string_t decimal) {
  const std::string_view text = View(decimal).substr(0, View(decimal).find_last_not_of('0') + 1);
  kAppend(out, string_t(text.data(), text.size() - (text.ends_with('.') ? 1 : 0)));
}

void AppendBytea(std::string& out, string_t bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  out += "\\x";
  for (const unsigned char byte : View(bytes)) (out += kDigits[byte >> 4]) += kDigits[byte & 15];
}

// JSON has no NaN or Infinity, so they become strings, as in PostgreSQL's to_json. A JSON field may also spell them as
// nan or inf, in any case.
void AppendStrictJson(std::string& out, string_t json) {
  for (std::string_view rest = View(json); !rest.empty();) {
    size_t length = std::min(rest.find_first_of("\"NnIi-", 1), rest.size());
    if (rest.front() == '"') {
      for (length = 1; length < rest.size() && rest[length] != '"';) length += rest[length] == '\\' ? 2 : 1;
      length = std::min(length + 1, rest.size());
    }
    const size_t sign = rest.size() > 1 && rest.front() == '-' ? 1 : 0;
    const bool is_infinite = rest[sign] == 'I' || rest[sign] == 'i';
    if (is_infinite || rest[sign] == 'N' || (rest[sign] == 'n' && !rest.starts_with("null"))) {
      length = std::min(rest.find_first_of(",]} \t\r\n"), rest.size());
      out += !is_infinite ? "\"NaN\"" : sign == 0 ? "\"Infinity\"" : "\"-Infinity\"";
    } else {
      out += rest.substr(0, length);
    }
    rest.remove_prefix(length);
  }
}

void AppendUuid(std::string& out, duckdb::hugeint_t uuid) { out += duckdb::UUID::ToString(uuid); }

void AppendBinaryUuid(std::string& out, duckdb::hugeint_t uuid) {
  const duckdb::uhugeint_t bits = duckdb::UUID::ToUHugeint(uuid);
  AppendInt(out, bits.upper);
  AppendInt(out, bits.lower);
}

// How the cells of one type are written in one format, once their column is cast to `type`.
struct Codec {
  LogicalType type;
  void (*append)(std::string& out, const void* cells, idx_t row) = nullptr;
  bool is_verbatim = false;  // A cell is its string.
};

template <typename T, auto kAppend>
Codec MakeCodec(const LogicalType& type) {
  return {type, [](std::string& out, const void* cells, idx_t row) {
            // Copied as bytes, since binary formats read a float as its bits.
            kAppend(out, duckdb::Load<T>(static_cast<duckdb::const_data_ptr_t>(cells) + row * sizeof(T)));
          }};
}

Codec VerbatimCodec(const LogicalType& type) { return {type, MakeCodec<string_t, AppendString>(type).append, true}; }

bool InUtc(duckdb::ClientContext& context) {
  duckdb::Value zone;
  context.TryGetCurrentSetting("TimeZone", zone);
  const std::string name = zone.ToString();
  return name == "UTC" || name == "Etc/UTC";
}

// DuckDB's own text drops the seconds of an offset, which zones had until the 1970s, and so names another instant.
std::vector<ZonedTimestamp> WithLocalTimes(duckdb::ClientContext& context, Vector& utc, idx_t count) {
  Vector local(LogicalType::TIMESTAMP, count);
  if (InUtc(context)) {
    local.Reinterpret(utc);
  } else {
    duckdb::VectorOperations::Cast(context, utc, local, count);
    local.Flatten(count);
  }
  std::vector<ZonedTimestamp> zoned(count);
  for (idx_t row = 0; row < count; ++row) {
    zoned[row] = {duckdb::FlatVector::GetValue<duckdb::timestamp_t>(utc, row),
                  duckdb::FlatVector::GetValue<duckdb::timestamp_t>(local, row)};
  }
  return zoned;
}

Codec TextCodec(TypeOid type) {
  switch (type) {
    case oid::kBool:
      return MakeCodec<bool, AppendBool>(LogicalType::BOOLEAN);
    case oid::kInt2:
      return MakeCodec<int16_t, AppendInteger>(LogicalType::SMALLINT);
    case oid::kInt4:
      return MakeCodec<int32_t, AppendInteger>(LogicalType::INTEGER);
    case oid::kInt8:
      return MakeCodec<int64_t, AppendInteger>(LogicalType::BIGINT);
    case oid::kFloat4:
      return MakeCodec<float, AppendFloat<float>>(LogicalType::FLOAT);
    case oid::kFloat8:
      return MakeCodec<double, AppendFloat<double>>(LogicalType::DOUBLE);
    case oid::kNumeric:
      return MakeCodec<string_t, AppendNumeric>(LogicalType::VARCHAR);
    case oid::kBytea:
      return MakeCodec<string_t, AppendBytea>(LogicalType::BLOB);
    case oid::kUuid:
      return MakeCodec<duckdb::hugeint_t, AppendUuid>(LogicalType::UUID);
    case oid::kDate:
      return MakeCodec<duckdb::date_t, AppendDate>(LogicalType::DATE);
    case oid::kTime:
      return MakeCodec<duckdb::dtime_t, AppendTime>(LogicalType::TIME);
    case oid::kTimeTz:
      return MakeCodec<duckdb::dtime_tz_t, AppendTimeTz>(LogicalType::TIME_TZ);
    case oid::kTimestamp:
      return MakeCodec<duckdb::timestamp_t, AppendTimestamp>(LogicalType::TIMESTAMP);
    case oid::kTimestampTz:
      return MakeCodec<ZonedTimestamp, AppendZonedTimestamp>(LogicalType::TIMESTAMP_TZ);
    case oid::kInterval:
      return MakeCodec<duckdb::interval_t, AppendInterval>(LogicalType::INTERVAL);
    case oid::kJson:
      return VerbatimCodec(LogicalType::JSON());
    default:
      return VerbatimCodec(LogicalType::VARCHAR);
  }
}

void AppendBinaryJsonb(std::string& out, string_t text) {
  out += '\1';  // The format's version.
  out.append(text.GetData(), text.GetSize());
}

Codec BinaryCodec(TypeOid type) {
  const LogicalType stored = type == oid::kNumeric ? LogicalType::VARCHAR : *TypeOfOid(type);
  switch (type) {
    case oid::kBool:
      return MakeCodec<uint8_t, AppendInt<uint8_t>>(stored);
    case oid::kInt2:
      return MakeCodec<int16_t, AppendInt<int16_t>>(stored);
    case oid::kInt4:
    case oid::kOid:
    case oid::kFloat4:
      return MakeCodec<int32_t, AppendInt<int32_t>>(stored);
    case oid::kInt8:
    case oid::kFloat8:
    case oid::kTime:
      return MakeCodec<int64_t, AppendInt<int64_t>>(stored);
    case oid::kNumeric:
      return MakeCodec<string_t, AppendNumericDigits>(stored);
    case oid::kUuid:
      return MakeCodec<duckdb::hugeint_t, AppendBinaryUuid>(stored);
    case oid::kDate:
      return MakeCodec<duckdb::date_t, AppendBinaryDate>(stored);
    case oid::kTimeTz:
      return MakeCodec<duckdb::dtime_tz_t, AppendBinaryTimeTz>(stored);
    case oid::kTimestamp:
    case oid::kTimestampTz:
      return MakeCodec<duckdb::timestamp_t, AppendBinaryTimestamp>(stored);
    case oid::kInterval:
      return MakeCodec<duckdb::interval_t, AppendBinaryInterval>(stored);
    case oid::kInt2Vector:
      throw Error(sqlstate::kNotSupported, "an int2vector has no binary format here; cast it to int2[]");
    case oid::kJsonb:
      return MakeCodec<string_t, AppendBinaryJsonb>(stored);
    default:
      return VerbatimCodec(stored);
  }
}

bool IsSmallDecimal(const LogicalType& type) {
  return type.id() == duckdb::LogicalTypeId::DECIMAL && type.InternalType() != duckdb::PhysicalType::INT128;
}

bool HasNanoseconds(const LogicalType& type) {
  return duckdb::TypeVisitor::Contains(type, duckdb::LogicalTypeId::TIMESTAMP_NS) ||
         duckdb::TypeVisitor::Contains(type, duckdb::LogicalTypeId::TIME_NS);
}

// Not for a value of the type JSON, which arrives as it is spelled.
bool MayHoldNaN(const LogicalType& type) {
  return type.IsNested() && duckdb::TypeVisitor::Contains(
                                type, [](const LogicalType& part) { return part.IsFloating() || part.IsJSONType(); });
}

// A map's key is written as DuckDB's text, which quotes the elements of a list, but not those of a fixed-size array.
bool HasArrayInKey(const LogicalType& type) {
  return duckdb::TypeVisitor::Contains(type, [](const LogicalType& part) {
    return part.id() == duckdb::LogicalTypeId::MAP &&
           duckdb::TypeVisitor::Contains(duckdb::MapType::KeyType(part), duckdb::LogicalTypeId::ARRAY);
  });
}

// A range of one column, cast and flattened once so that writing a cell needs no decision about its type.
class ColumnEncoder {
 public:
  ColumnEncoder(duckdb::ClientContext& context, const Vector& column, idx_t begin, idx_t count, Format format)
      : cells_(column, begin, begin + count), format_(OnTheWire(format)) {
    if (IsSmallDecimal(column.GetType())) {
      TakeDecimals(count);
      return;
    }
    if (format == Format::kCopyBinary && column.GetType().GetAlias() == kDimensionsAlias) {
      if (HasNanoseconds(column.GetType())) {
        format_ = OnTheWire(format = Format::kCopyText);
      } else {
        as_text_ = std::make_unique<ColumnEncoder>(context, column, begin, count, Format::kCopyText);
      }
    }
    const TypeOid type = OidOf(column.GetType());
    if (format_ == Format::kText && (type == oid::kInt2 || type == oid::kInt4 || type == oid::kInt8)) {
      CastTo(context, TextCodec(type).type, count);
      scale_ = 0;
      return;
    }
    const bool is_copy = format != format_;
    if (type == oid::kJson && is_copy && HasArrayInKey(column.GetType())) {
      CastTo(context, duckdb::ArrayType::ConvertToList(column.GetType()), count);
    }
    if (type == oid::kJson && duckdb::TypeVisitor::Contains(column.GetType(), duckdb::LogicalTypeId::BLOB)) {
      cells_.ReferenceAndSetType(WithBytesAsText(cells_, count));
    }
    if (type == oid::kJson && is_copy && HasEmbeddedJson(cells_.GetType())) {
      cells_.ReferenceAndSetType(WithEmbeddedJsonAsSpelled(context, cells_, count));
    }
    element_type_ = ElementOid(type);
    const TypeOid scalar = element_type_.value_or(type);
    codec_ = format_ == Format::kText ? TextCodec(scalar) : BinaryCodec(scalar);
    if (scalar == oid::kNumeric && duckdb::TypeVisitor::Contains(column.GetType(), embedded::IsNumericType)) {
      codec_ = format_ == Format::kText ? MakeCodec<string_t, AppendWithoutIdleZeros<AppendNumeric>>(codec_.type)
                                        : MakeCodec<string_t, AppendWithoutIdleZeros<AppendNumericDigits>>(codec_.type);
    }
    if (format == Format::kCopyText && scalar != oid::kJson && HasNanoseconds(column.GetType())) {
      codec_ = VerbatimCodec(LogicalType::VARCHAR);
    }
    if (!is_copy && type == oid::kJson && MayHoldNaN(column.GetType())) {
      codec_ = MakeCodec<string_t, AppendStrictJson>(LogicalType::JSON());
    }
    LogicalType encoded = codec_.type;
    const LogicalType lists = element_type_ ? duckdb::ArrayType::ConvertToList(column.GetType()) : encoded;
    for (const LogicalType* level = &lists; level->id() == duckdb::LogicalTypeId::LIST;
         level = &duckdb::ListType::GetChildType(*level)) {
      encoded = LogicalType::LIST(encoded);
    }
    CastTo(context, encoded, count);

    Vector* level = &cells_;
    idx_t scalar_count = count;
    while (level->GetType().id() == duckdb::LogicalTypeId::LIST) {
      dimensions_.push_back(level);
      scalar_count = duckdb::ListVector::GetListSize(*level);
      level = &duckdb::ListVector::GetEntry(*level);
      level->Flatten(scalar_count);
    }
    Vector& scalars = *level;
    scalars_ = duckdb::FlatVector::GetData(scalars);
    scalar_validity_ = duckdb::FlatVector::Validity(scalars);
    if (scalar == oid::kTimestampTz && format_ == Format::kText) {
      zoned_ = WithLocalTimes(context, scalars, scalar_count);
      scalars_ = zoned_.data();
    }
  }

  // PostgreSQL loads an array only if it names the very type of the column's elements.
  void NameTextsAs(TypeOid type) {
    if (element_type_ == oid::kText) element_type_ = type;
  }

  // Its first `count` rows, or as many as take about kEncodeBytes.
  void Write(idx_t count, Cells& out) {
    out.Reset(count);
    if (scale_) {
      WithNumbers([&](const auto* unscaled) { WriteNumbers(unscaled, count, out); });
    } else if (!element_type_ && codec_.is_verbatim) {
      WriteTexts(count, out);
    } else {
      const duckdb::ValidityMask& valid = duckdb::FlatVector::Validity(cells_);
      while (out.rows < count && out.bytes.size() < kEncodeBytes) {
        if (valid.RowIsValid(out.rows)) AppendCell(out.bytes, out.rows);
        out.EndCell(!valid.RowIsValid(out.rows));
      }
    }
    out.AddSlack();
  }

 private:
  void CastTo(duckdb::ClientContext& context, const LogicalType& type, idx_t count) {
    if (cells_.GetType() != type) {
      Vector cast(type, count);
      duckdb::VectorOperations::Cast(context, cells_, cast, count);
      cells_.ReferenceAndSetType(cast);
    }
    cells_.Flatten(count);
  }

  void WithNumbers(const auto& use) {
    const duckdb::PhysicalType type = cells_.GetType().InternalType();
    if (type == duckdb::PhysicalType::INT16) return use(duckdb::FlatVector::GetData<int16_t>(cells_));
    if (type == duckdb::PhysicalType::INT32) return use(duckdb::FlatVector::GetData<int32_t>(cells_));
    use(duckdb::FlatVector::GetData<int64_t>(cells_));
  }

  void TakeDecimals(idx_t count) {
    const uint8_t scale = duckdb::DecimalType::GetScale(cells_.GetType());
    cells_.Flatten(count);
    if (format_ == Format::kText) {
      scale_ = scale;
      return;
    }
    codec_ = MakeCodec<SmallDecimal, AppendBinaryDecimal>(cells_.GetType());
    decimals_.resize(count);
    WithNumbers([&](const auto* unscaled) {
      for (idx_t row = 0; row < count; ++row) decimals_[row] = {unscaled[row], scale};
    });
    scalars_ = decimals_.data();
  }

  // For cells that take at most `most_bytes` in all. `write(row, to)` gives the end of one.
  void WriteInPlace(idx_t count, size_t most_bytes, Cells& out, const auto& write) {
    const duckdb::ValidityMask valid = duckdb::FlatVector::Validity(cells_);
    out.bytes.resize_and_overwrite(most_bytes + Cells::kSlack,
                                   [&, starts = out.starts.data(), nulls = out.nulls.data()](char* all, size_t) {
                                     char* to = all;
                                     for (idx_t row = 0; row < count; ++row) {
                                       const bool is_null = !valid.RowIsValid(row);
                                       if (!is_null) to = write(row, to);
                                       nulls[row] = is_null ? 1 : 0;
                                       starts[row + 1] = to - all;
                                     }
                                     return to - all;
                                   });
    out.rows = count;
  }

  void WriteNumbers(const auto* unscaled, idx_t count, Cells& out) {
    const int scale = scale_.value_or(0);
    uint64_t unit = 1;
    for (int place = 0; place < scale; ++place) unit *= 10;
    WriteInPlace(count, count * kRoomForNumber, out,
                 [=](idx_t row, char* to) { return WriteDecimal(to, unscaled[row], scale, unit); });
  }

  void WriteTexts(idx_t count, Cells& out) {
    const auto* texts = static_cast<const string_t*>(scalars_);
    size_t bytes = 0;
    idx_t rows = 0;
    for (; rows < count && bytes < kEncodeBytes; ++rows)
      bytes += scalar_validity_.RowIsValid(rows) ? texts[rows].GetSize() : 0;
    if (bytes > INT32_MAX) throw Error(sqlstate::kLimitExceeded, "a row of more than 2 GB cannot be sent");
    WriteInPlace(rows, bytes, out, [texts](idx_t row, char* to) {
      const string_t& text = texts[row];
      text.IsInlined() ? std::memcpy(to, text.GetPrefix(), string_t::INLINE_LENGTH)
                       : std::memcpy(to, text.GetData(), text.GetSize());
      return to + text.GetSize();
    });
  }

  void AppendCell(std::string& out, idx_t row) const {
    if (!element_type_) return codec_.append(out, scalars_, row);
    format_ == Format::kText ? AppendTextElement(out, 0, row) : AppendBinaryArray(out, row);
  }

  // Empty for NULL.
  duckdb::list_entry_t ListAt(size_t dimension, idx_t row) const {
    if (duckdb::FlatVector::IsNull(*dimensions_[dimension], row)) return {0, 0};
    return duckdb::FlatVector::GetData<duckdb::list_entry_t>(*dimensions_[dimension])[row];
  }

  void AppendScalar(std::string& out, idx_t row) const {
    if (!scalar_validity_.RowIsValid(row)) return AppendInt(out, kNullLength);
    AppendSized(out, [&] { codec_.append(out, scalars_, row); });
  }

  void AppendTextElement(std::string& out, size_t dimension, idx_t row) const {
    const bool is_scalar = dimension == dimensions_.size();
    if (is_scalar ? !scalar_validity_.RowIsValid(row) : duckdb::FlatVector::IsNull(*dimensions_[dimension], row)) {
      out += "NULL";
    } else if (is_scalar) {
      const size_t start = out.size();
      codec_.append(out, scalars_, row);
      QuoteArrayElement(out, start);
    } else {
      const auto list = ListAt(dimension, row);
      out += '{';
      for (idx_t i = 0; i < list.length; ++i) {
        if (i > 0) out += ',';
        AppendTextElement(out, dimension + 1, list.offset + i);
      }
      out += '}';
    }
  }

  bool IsRectangular(std::span<const idx_t> sizes, size_t dimension, idx_t row) const {
    const auto list = ListAt(dimension, row);
    if (list.length == 0 || list.length != sizes[dimension]) return false;
    for (idx_t i = 0; dimension + 1 < sizes.size() && i < list.length; ++i) {
      if (!IsRectangular(sizes, dimension + 1, list.offset + i)) return false;
    }
    return true;
  }

  // Whether one of them is NULL.
  bool AppendBinaryElements(std::string& out, std::span<const idx_t> sizes, size_t dimension, idx_t row) const {
    if (dimension == sizes.size()) {
      AppendScalar(out, row);
      return !scalar_validity_.RowIsValid(row);
    }
    const auto list = ListAt(dimension, row);
    bool has_null = false;
    for (idx_t i = 0; i < list.length; ++i)
      has_null |= AppendBinaryElements(out, sizes, dimension + 1, list.offset + i);
    return has_null;
  }

  void AppendBinaryArray(std::string& out, idx_t row) const {
    std::vector<idx_t> sizes(ListAt(0, row).length == 0 ? 0 : dimensions_.size());
    duckdb::list_entry_t first(row, 1);
    for (size_t dimension = 0; dimension < sizes.size() && first.length > 0; ++dimension) {
      first = ListAt(dimension, first.offset);
      sizes[dimension] = first.length;
    }
    if (!sizes.empty() && !IsRectangular(sizes, 0, row)) {
      if (as_text_) return as_text_->AppendCell(out, row);
      throw Error(sqlstate::kNotSupported,
                  "arrays inside an array have a binary format only if they have one size above 0; use to_json");
    }
    AppendInt<int32_t>(out, sizes.size());
    AppendInt<int32_t>(out, 0);
    const size_t null_flag = out.size() - 1;
    AppendInt(out, *element_type_);
    for (const idx_t size : sizes) {
      AppendInt<int32_t>(out, size);
      AppendInt<int32_t>(out, 1);  // The first element's index.
    }
    if (!sizes.empty() && AppendBinaryElements(out, sizes, 0, row)) out[null_flag] = 1;
  }

  Vector cells_;
  Format format_;
  std::optional<TypeOid> element_type_;  // Set for arrays.
  std::optional<int> scale_;             // Set for integers and small decimals as text, which need no codec.
  std::vector<Vector*> dimensions_;      // The lists of an array, from the outermost on.
  Codec codec_;
  // The cells themselves, or the elements of all arrays.
  const void* scalars_ = nullptr;
  duckdb::ValidityMask scalar_validity_;
  std::vector<ZonedTimestamp> zoned_;
  std::vector<SmallDecimal> decimals_;
  // For the ragged arrays of a binary COPY, since a load must get back what COPY wrote.
  std::unique_ptr<const ColumnEncoder> as_text_;
};

}  // namespace

size_t EncodeRows(duckdb::ClientContext& context, duckdb::DataChunk& chunk, size_t offset, size_t limit,
                  std::span<const Format> formats, const Rewriter& rewriter, std::string& out,
                  std::span<const TypeOid> copied_elements) {
  VARVE_CHECK(formats.size() == chunk.ColumnCount() && offset <= chunk.size());
  const size_t wanted = std::min<size_t>(limit, chunk.size() - offset);
  const size_t full = out.size() + kEncodeBytes;
  std::vector<Cells> columns(formats.size());
  size_t done = 0;
  while (done < wanted && out.size() < full) {
    idx_t count = std::min<idx_t>(kBatchRows, wanted - done);
    for (size_t i = 0; i < formats.size(); ++i) {
      ColumnEncoder column(context, chunk.data[i], offset + done, count, formats[i]);
      if (formats[i] == Format::kCopyBinary && i < copied_elements.size()) column.NameTextsAs(copied_elements[i]);
      column.Write(count, columns[i]);
      count = columns[i].rows;
    }
    rewriter ? rewriter(columns, count, out) : AppendSizedRows(out, 'D', columns, count);
    done += count;
  }
  return done;
}

Vector EncodeAsTexts(duckdb::ClientContext& context, const Vector& values, size_t count) {
  Vector texts(LogicalType::VARCHAR, count);
  Cells cells;
  for (size_t done = 0; done < count; done += cells.rows) {
    const idx_t batch = std::min<idx_t>(kBatchRows, count - done);
    ColumnEncoder(context, values, done, batch, Format::kText).Write(batch, cells);
    for (size_t row = 0; row < cells.rows; ++row) {
      duckdb::FlatVector::GetData<string_t>(texts)[done + row] =
          duckdb::StringVector::AddString(texts, cells[row].data(), cells[row].size());
      duckdb::FlatVector::SetNull(texts, done + row, cells.nulls[row] != 0);
    }
  }
  return texts;
}

}  // namespace varve::pgtypes
