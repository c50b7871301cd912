#include "load/write/scalar_encoder.h"

#include <writer/parquet_write_stats.hpp>

#include <array>

#include "base/error.h"
#include "base/wide_instructions.h"
#include "embedded/order_key.h"
#include "load/support/flag_bits.h"
#include "load/support/value_dictionary.h"
#include "load/write/page_encodings.h"
#include "load/write/parquet_format.h"
#include "lz4.hpp"

namespace varve::load {
namespace {

using duckdb::hugeint_t;
using duckdb::LogicalTypeId;
using duckdb::PhysicalType;
using duckdb::string_t;
using duckdb_parquet::Encoding;

constexpr size_t kRowsForEachEntry = 5;
// For integers, a larger dictionary saves nothing over deltas.
constexpr size_t kMostIntegerEntries = 4096;

template <typename T>
void AppendBytesOf(std::span<const T> values, std::string& out) {
  out.append(reinterpret_cast<const char*>(values.data()), values.size_bytes());
}

// What DuckDB holds as a `Held` is encoded as this type, of which Parquet has the same width.
template <typename Held>
using Word = std::conditional_t<
    !std::is_arithmetic_v<Held>, Held,
    std::conditional_t<std::is_same_v<Held, bool>, uint8_t, std::conditional_t<sizeof(Held) == 8, uint64_t, uint32_t>>>;

template <typename Held>
Word<Held> ToWord(Held value) {
  if constexpr (std::is_floating_point_v<Held>) {
    return std::bit_cast<Word<Held>>(value);
  } else {
    return static_cast<Word<Held>>(value);
  }
}

// Makes the chunk of a column whose values DuckDB holds as `Held`.
template <typename Held>
class ChunkEncoder {
 public:
  explicit ChunkEncoder(const duckdb::LogicalType& type) : type_(type) {}

  EncodedColumn Encode(std::span<const ColumnPiece> pieces) && {
    WithWideInstructions([&] { Gather(pieces); });
    const auto dictionary = MakeDictionary();
    if (dictionary) AddDictionaryPage(dictionary->entries);
    metadata_.data_page_offset = std::ssize(bytes_);
    std::string page = Levels();
    const Encoding::type encoding = dictionary ? AppendCodes(*dictionary, page) : AppendValues(page);
    AddDataPage(page, encoding);

    EncodedColumn column{.summary = Summarize(dictionary ? std::span<const T>(dictionary->entries) : values_)};
    Describe(column.summary);
    const auto bytes = std::make_shared<const std::string>(std::move(bytes_));
    EncodedColumn::Leaf& leaf = column.leaves.emplace_back();
    leaf.metadata.__set_meta_data(metadata_);
    leaf.bytes = *bytes;
    column.owner = bytes;
    return column;
  }

 private:
  using T = Word<Held>;
  using Dictionary = ValueDictionary<T>;
  static constexpr bool kIsText = std::is_same_v<Held, string_t>;
  static constexpr bool kIsWide = std::is_same_v<Held, hugeint_t>;

  void Gather(std::span<const ColumnPiece> pieces) {
    for (const ColumnPiece& piece : pieces) rows_ += piece.rows;
    if constexpr (std::is_same_v<Held, T> || (std::is_integral_v<Held> && sizeof(Held) >= sizeof(uint32_t))) {
      // A sort gives a whole chunk as one piece, whose values then need no copy.
      duckdb::Vector& only = pieces.front().values;
      if (pieces.size() == 1 && duckdb::FlatVector::Validity(only).CheckAllValid(rows_)) {
        values_ = {reinterpret_cast<const T*>(duckdb::FlatVector::GetData<Held>(only)), rows_};
        return;
      }
    }
    gathered_ = std::make_unique_for_overwrite<T[]>(rows_);
    T* end = gathered_.get();
    for (size_t first = 0; const auto& [vector, rows] : pieces) {
      const Held* const held = duckdb::FlatVector::GetData<Held>(vector);
      const duckdb::ValidityMask& validity = duckdb::FlatVector::Validity(vector);
      if (validity.CheckAllValid(rows)) {
        end = std::transform(held, held + rows, end, ToWord<Held>);
      } else {
        is_present_.resize(rows_, 1);
        const duckdb::validity_t* const words = validity.GetData();
        uint16_t* const flags = &is_present_[first];
        // What stands in the place of a NULL may be no valid boolean, so it is not read as one.
        using Read = std::conditional_t<std::is_same_v<Held, bool>, uint8_t, Held>;
        for (size_t row = 0; row < rows; ++row) {
          *end = static_cast<T>(ToWord(reinterpret_cast<const Read*>(held)[row]));
          end += flags[row] = (words[row / 64] >> (row % 64)) & 1;
        }
      }
      first += rows;
    }
    values_ = {gathered_.get(), end};
  }

  std::optional<Dictionary> MakeDictionary() const {
    if (std::is_same_v<Held, bool> || (kIsWide && type_.id() == LogicalTypeId::DECIMAL) || values_.empty())
      return std::nullopt;
    const size_t most = std::min(rows_ / kRowsForEachEntry, std::is_integral_v<Held> ? kMostIntegerEntries : SIZE_MAX);
    auto dictionary = Dictionary::Of(values_, most);
    if constexpr (kIsText) {
      if (dictionary && BytesOfTexts(dictionary->entries) > kMostDictionaryBytes) return std::nullopt;
    }
    return dictionary;
  }

  static size_t BytesOfTexts(std::span<const string_t> texts) {
    size_t bytes = 0;
    for (const string_t& text : texts) bytes += text.GetSize();
    return bytes;
  }

  // A data page begins with which rows have a value.
  std::string Levels() const {
    std::string page(sizeof(uint32_t), '\0');
    if (is_present_.empty()) {
      AppendRun(1, rows_, 1, page);
    } else {
      AppendRuns(is_present_, 1, page);
    }
    duckdb::Store<uint32_t>(page.size() - sizeof(uint32_t), duckdb::data_ptr_cast(page.data()));
    return page;
  }

  void AppendPlain(std::span<const T> values, std::string& out) const {
    if constexpr (kIsText) {
      for (const string_t& text : values) {
        const auto size = static_cast<uint32_t>(text.GetSize());
        AppendBytesOf(std::span(&size, 1), out);
        out.append(text.GetData(), size);
      }
    } else if constexpr (kIsWide) {
      // DuckDB holds a UUID with its highest bit inverted, so that it compares as a signed number.
      const uint64_t inverted = type_.id() == LogicalTypeId::UUID ? uint64_t{1} << 63 : 0;
      for (const hugeint_t& value : values) {
        const std::array big_endian{std::byteswap(static_cast<uint64_t>(value.upper) ^ inverted),
                                    std::byteswap(value.lower)};
        AppendBytesOf<uint64_t>(big_endian, out);
      }
    } else {
      AppendBytesOf(values, out);
    }
  }

  static Encoding::type AppendCodes(const Dictionary& dictionary, std::string& page) {
    const int bits = std::bit_width((dictionary.entries.size() - 1) | 1);
    page.push_back(static_cast<char>(bits));
    AppendRuns(dictionary.codes, bits, page);
    return Encoding::RLE_DICTIONARY;
  }

  Encoding::type AppendValues(std::string& page) const {
    if constexpr (kIsText) {
      AppendTexts(page);
      return Encoding::DELTA_LENGTH_BYTE_ARRAY;
    } else if constexpr (kIsWide) {
      AppendPlain(values_, page);
      return Encoding::PLAIN;
    } else if constexpr (std::is_same_v<Held, bool>) {
      AppendFlags(values_, page);
      return Encoding::PLAIN;
    } else if constexpr (std::is_floating_point_v<Held>) {
      AppendByteStreams(values_, page);
      return Encoding::BYTE_STREAM_SPLIT;
    } else {
      AppendDeltas(values_, page);
      return Encoding::DELTA_BINARY_PACKED;
    }
  }

  void AppendTexts(std::string& page) const {
    std::vector<uint32_t> sizes(values_.size());
    std::ranges::transform(values_, sizes.begin(), &string_t::GetSize);
    AppendDeltas(sizes, page);
    const size_t start = page.size();
    const size_t end = start + BytesOfTexts(values_);
    page.resize_and_overwrite(end + string_t::INLINE_LENGTH, [&](char* bytes, size_t) {
      for (char* at = bytes + start; const string_t& text : values_) {
        // A copy of a constant size is far quicker.
        if (text.IsInlined()) {
          std::memcpy(at, text.GetPrefix(), string_t::INLINE_LENGTH);
        } else {
          std::memcpy(at, text.GetData(), text.GetSize());
        }
        at += text.GetSize();
      }
      return end;
    });
  }

  void AddDictionaryPage(std::span<const T> entries) {
    std::string page;
    AppendPlain(entries, page);
    duckdb_parquet::PageHeader header;
    header.type = duckdb_parquet::PageType::DICTIONARY_PAGE;
    header.__isset.dictionary_page_header = true;
    header.dictionary_page_header.num_values = static_cast<int32_t>(entries.size());
    header.dictionary_page_header.encoding = Encoding::PLAIN;
    metadata_.__set_dictionary_page_offset(0);
    metadata_.statistics.__set_distinct_count(std::ssize(entries));
    AddPage(header, page);
  }

  void AddDataPage(const std::string& page, Encoding::type encoding) {
    duckdb_parquet::PageHeader header;
    header.type = duckdb_parquet::PageType::DATA_PAGE;
    header.__isset.data_page_header = true;
    header.data_page_header.num_values = static_cast<int32_t>(rows_);
    header.data_page_header.encoding = encoding;
    header.data_page_header.definition_level_encoding = Encoding::RLE;
    header.data_page_header.repetition_level_encoding = Encoding::RLE;
    metadata_.encodings.push_back(encoding);
    AddPage(header, page);
  }

  void AddPage(duckdb_parquet::PageHeader& header, const std::string& page) {
    if (page.size() > LZ4_MAX_INPUT_SIZE) throw Error(sqlstate::kLimitExceeded, "a value is too long to be stored");
    header.uncompressed_page_size = static_cast<int32_t>(page.size());
    const int room = duckdb_lz4::LZ4_compressBound(header.uncompressed_page_size);
    const auto compressed = std::make_unique_for_overwrite<char[]>(room);
    header.compressed_page_size =
        duckdb_lz4::LZ4_compress_default(page.data(), compressed.get(), header.uncompressed_page_size, room);
    VARVE_CHECK(header.compressed_page_size > 0);
    metadata_.total_uncompressed_size += AppendThrift(header, bytes_) + header.uncompressed_page_size;
    bytes_.append(compressed.get(), header.compressed_page_size);
  }

  // `distinct` has each of the values at least once.
  ColumnSummary Summarize(std::span<const T> distinct) const {
    const auto of = [&](const auto& held) {
      duckdb::Vector values(type_, const_cast<duckdb::data_ptr_t>(duckdb::const_data_ptr_cast(held.data())));
      return ColumnSummary(rows_, rows_ - values_.size(), values, held.size());
    };
    if constexpr (sizeof(T) == sizeof(Held)) {
      return of(distinct);
    } else {
      return of(std::vector<Held>(distinct.begin(), distinct.end()));
    }
  }

  void Describe(const ColumnSummary& summary) {
    metadata_.type = duckdb::ParquetWriter::DuckDBTypeToParquetType(type_);
    metadata_.path_in_schema.resize(1);
    metadata_.codec = duckdb_parquet::CompressionCodec::LZ4_RAW;
    metadata_.num_values = static_cast<int64_t>(rows_);
    metadata_.total_compressed_size = std::ssize(bytes_);
    metadata_.__isset.statistics = true;
    metadata_.statistics.__set_null_count(static_cast<int64_t>(summary.null_count()));
    if (!values_.empty()) SetBounds(summary.min(), summary.max());
  }

  void SetBounds(const duckdb::Value& min, const duckdb::Value& max) {
    duckdb_parquet::Statistics& statistics = metadata_.statistics;
    if constexpr (kIsText) {
      duckdb::StringStatisticsState cut(type_.id());
      for (const duckdb::Value* bound : {&min, &max}) cut.Update(duckdb::StringValue::Get(*bound));
      if (!cut.HasStats()) return;
      statistics.__set_min_value(cut.min);
      statistics.__set_max_value(cut.max);
      statistics.__set_is_min_value_exact(cut.MinIsExact());
      statistics.__set_is_max_value_exact(cut.MaxIsExact());
    } else {
      // A NaN counts as the greatest value. Readers take bounds to mean that there is none.
      if constexpr (std::is_floating_point_v<Held>) {
        if (std::isnan(max.GetValueUnsafe<Held>())) return;
      }
      const auto plain = [&](const duckdb::Value& bound) {
        std::string bytes;
        AppendPlain(std::array{ToWord(bound.GetValueUnsafe<Held>())}, bytes);
        return bytes;
      };
      statistics.__set_min_value(plain(min));
      statistics.__set_max_value(plain(max));
      statistics.__set_is_min_value_exact(true);
      statistics.__set_is_max_value_exact(true);
    }
  }

  const duckdb::LogicalType& type_;
  size_t rows_ = 0;
  std::unique_ptr<T[]> gathered_;
  std::span<const T> values_;         // NULLs are left out.
  std::vector<uint16_t> is_present_;  // It is empty if no row is NULL.
  duckdb_parquet::ColumnMetaData metadata_;
  std::string bytes_;
};

using Encode = EncodedColumn (*)(const duckdb::LogicalType&, std::span<const ColumnPiece>);

template <typename Held>
EncodedColumn EncodeAs(const duckdb::LogicalType& type, std::span<const ColumnPiece> pieces) {
  return ChunkEncoder<Held>(type).Encode(pieces);
}

// Only for the types whose values Parquet stores as DuckDB holds them.
Encode EncoderOf(const duckdb::LogicalType& type) {
  switch (type.id()) {
    using enum LogicalTypeId;
    case BOOLEAN:
      return EncodeAs<bool>;
    case UTINYINT:
      return EncodeAs<uint8_t>;
    case USMALLINT:
      return EncodeAs<uint16_t>;
    case UINTEGER:
      return EncodeAs<uint32_t>;
    case UBIGINT:
      return EncodeAs<uint64_t>;
    case TINYINT:
      return EncodeAs<int8_t>;
    case SMALLINT:
      return EncodeAs<int16_t>;
    case INTEGER:
    case DATE:
      return EncodeAs<int32_t>;
    case BIGINT:
    case TIME:
    case TIMESTAMP:
    case TIMESTAMP_TZ:
    case TIMESTAMP_NS:
      return EncodeAs<int64_t>;
    case FLOAT:
      return EncodeAs<float>;
    case DOUBLE:
      return EncodeAs<double>;
    case UUID:
      return EncodeAs<hugeint_t>;
    case VARCHAR:
      return EncodeAs<string_t>;
    case BLOB:
      return type.HasAlias() ? nullptr : EncodeAs<string_t>;
    case DECIMAL:
      return type.InternalType() == PhysicalType::INT16   ? EncodeAs<int16_t>
             : type.InternalType() == PhysicalType::INT32 ? EncodeAs<int32_t>
             : type.InternalType() == PhysicalType::INT64 ? EncodeAs<int64_t>
                                                          : EncodeAs<hugeint_t>;
    default:
      return nullptr;
  }
}

}  // namespace

// The chunk's bounds are those of its summary, which has none without order keys.
bool HasScalarEncoder(const duckdb::LogicalType& stored) {
  return EncoderOf(stored) != nullptr && embedded::HasOrderKeys(stored);
}

EncodedColumn EncodeScalars(const duckdb::LogicalType& stored, std::span<const ColumnPiece> pieces) {
  VARVE_CHECK(HasScalarEncoder(stored));
  return EncoderOf(stored)(stored, pieces);
}

}  // namespace varve::load
