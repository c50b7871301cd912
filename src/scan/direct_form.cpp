#include "scan/direct_form.h"

#include <cstring>

#include "columns/encoder.h"
#include "columns/loops.h"
#include "lz4.hpp"
#include "scan/page_values.h"
#include "scan/thrift_source.h"

namespace varve::scan {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb_parquet::CompressionCodec;
using duckdb_parquet::Encoding;
using duckdb_parquet::PageHeader;
using duckdb_parquet::PageType;

bool IsSignedInteger(const LogicalType& type) {
  using enum LogicalTypeId;
  return std::ranges::contains(std::array{TINYINT, SMALLINT, INTEGER, BIGINT, HUGEINT}, type.id());
}

// Whether the stored signed words are the very numbers that the scan asks for. A form does not depend on their width.
bool KeepsItsNumbers(const duckdb::ParquetColumnSchema& stored, const LogicalType& type) {
  using duckdb::DecimalType;
  using enum LogicalTypeId;
  if (stored.type.id() == DECIMAL && type.id() == DECIMAL) {
    return DecimalType::GetScale(stored.type) == DecimalType::GetScale(type) &&
           DecimalType::GetWidth(stored.type) <= DecimalType::GetWidth(type);
  }
  if (IsSignedInteger(stored.type) && IsSignedInteger(type))
    return duckdb::GetTypeIdSize(stored.type.InternalType()) <= duckdb::GetTypeIdSize(type.InternalType());
  const bool is_in_micros = stored.type_info == duckdb::ParquetExtraTypeInfo::UNIT_MICROS;
  return stored.type == type &&
         (type.id() == DATE || (is_in_micros && (type.id() == TIMESTAMP || type.id() == TIMESTAMP_TZ)));
}

// Takes a length of four bytes, and then so many bytes.
std::optional<std::string_view> TakeWithLength(std::string_view& page) {
  uint32_t length = 0;
  if (page.copy(reinterpret_cast<char*>(&length), sizeof length) != sizeof length) return std::nullopt;
  if (length > page.size() - sizeof length) return std::nullopt;
  const std::string_view taken = page.substr(sizeof length, length);
  page.remove_prefix(sizeof length + length);
  return taken;
}

// A page of codes begins with their number of bits.
uint32_t TakeBits(std::string_view& page) {
  if (page.empty()) return UINT32_MAX;
  return static_cast<uint8_t>(std::exchange(page, page.substr(1)).front());
}

bool HasCodes(Encoding::type encoding) {
  return encoding == Encoding::RLE_DICTIONARY || encoding == Encoding::PLAIN_DICTIONARY;
}

// These three read the values of a page. Each function is false if it cannot.
template <typename T>
class Integers {
 public:
  using Word = T;
  static constexpr bool kNeedsDictionary = false;

  bool ReadDictionary(std::string_view page, size_t count) {
    if (count > page.size() / sizeof(Word)) return false;
    dictionary_.resize(count);
    return Read(Encoding::PLAIN, page, dictionary_);
  }

  bool Read(Encoding::type encoding, std::string_view page, std::span<Word> out) const {
    if (encoding == Encoding::DELTA_BINARY_PACKED) return DecodeDeltas(page, out);
    if (encoding == Encoding::PLAIN)
      return page.copy(reinterpret_cast<char*>(out.data()), out.size_bytes()) == out.size_bytes();
    const uint32_t bits = TakeBits(page);
    return HasCodes(encoding) && DecodeEntries(page, bits, dictionary_, out);
  }

  std::span<const std::string_view> texts() const { return {}; }

 private:
  std::vector<Word> dictionary_;
};

class Booleans {
 public:
  using Word = uint8_t;
  static constexpr bool kNeedsDictionary = false;

  static bool ReadDictionary(std::string_view /*page*/, size_t /*count*/) { return false; }
  static bool Read(Encoding::type encoding, std::string_view page, std::span<Word> out) {
    return encoding == Encoding::PLAIN && DecodeBooleans(page, out);
  }
  static std::span<const std::string_view> texts() { return {}; }
};

class Texts {
 public:
  using Word = uint32_t;
  static constexpr bool kNeedsDictionary = true;

  bool ReadDictionary(std::string_view page, size_t count) {
    for (std::string_view rest = bytes_.assign(page); texts_.size() < count;) {
      const std::optional<std::string_view> text = TakeWithLength(rest);
      if (!text) return false;
      texts_.push_back(*text);
    }
    return true;
  }

  bool Read(Encoding::type encoding, std::string_view page, std::span<Word> out) const {
    const uint32_t bits = TakeBits(page);
    return HasCodes(encoding) && DecodeCodes(page, bits, out) &&
           columns::FindExtremes(out.data(), sizeof(Word), /*is_signed=*/false, out.size()).second < texts_.size();
  }

  std::span<const std::string_view> texts() const { return texts_; }

 private:
  std::string bytes_;
  std::vector<std::string_view> texts_;
};

class PageReader {
 public:
  PageReader(std::string_view pages, const ChunkInfo& chunk) : rest_(pages), chunk_(chunk) {}

  bool Next(PageHeader& header) try {
    header = TakeThrift<PageHeader>(rest_);
    return true;
  } catch (const std::out_of_range&) {
    return false;
  } catch (const duckdb_apache::thrift::TException&) {
    return false;
  }

  // Gives that page's content, which kPageSlackBytes follow. It is valid until the next call.
  std::optional<std::string_view> Decompress(const PageHeader& header) {
    const int packed = header.compressed_page_size;
    const int size = header.uncompressed_page_size;
    if (packed < 0 || size < 0 || std::cmp_greater(packed, rest_.size()) ||
        std::cmp_greater(size, chunk_.uncompressed_bytes)) {
      return std::nullopt;
    }
    content_ = std::make_unique_for_overwrite<char[]>(size + kPageSlackBytes);
    std::fill_n(content_.get() + size, kPageSlackBytes, 0);
    const char* from = std::exchange(rest_, rest_.substr(packed)).data();
    if (duckdb_lz4::LZ4_decompress_safe(from, content_.get(), packed, size) != size) return std::nullopt;
    return std::string_view(content_.get(), size);
  }

 private:
  std::string_view rest_;
  const ChunkInfo& chunk_;
  std::unique_ptr<char[]> content_;
};

template <typename Values>
std::optional<cache::Chunk> Convert(PageReader pages, const LogicalType& held_as, uint32_t rows) {
  columns::Encoder encoder(held_as, rows);
  const std::span out(reinterpret_cast<Values::Word*>(encoder.room_for_all()), rows);
  std::vector<uint64_t> validity((rows + 63) / 64 + 1);
  Values values;
  uint32_t filled = 0;
  for (uint32_t row = 0, page_number = 0; row < rows; ++page_number) {
    PageHeader header;
    if (!pages.Next(header) || (Values::kNeedsDictionary && page_number == 0 && !header.__isset.dictionary_page_header))
      return std::nullopt;
    std::optional<std::string_view> page = pages.Decompress(header);
    if (!page) return std::nullopt;
    if (header.type == PageType::DICTIONARY_PAGE && header.__isset.dictionary_page_header && page_number == 0) {
      if (!values.ReadDictionary(*page, header.dictionary_page_header.num_values)) return std::nullopt;
      continue;
    }
    const duckdb_parquet::DataPageHeader& data = header.data_page_header;
    const auto count = static_cast<uint32_t>(data.num_values);
    if (header.type != PageType::DATA_PAGE || !header.__isset.data_page_header || count > rows - row ||
        data.definition_level_encoding != Encoding::RLE) {
      return std::nullopt;
    }
    const std::optional<std::string_view> flags = TakeWithLength(*page);
    if (!flags || !DecodeFlags(*flags, row, count, validity)) return std::nullopt;
    row += count;
    const uint32_t present = columns::CountSetBits(validity.data(), validity.size()) - filled;
    if (present != 0 && !values.Read(data.encoding, *page, out.subspan(filled, present))) return std::nullopt;
    filled += present;
  }
  encoder.TakeAll(validity, values.texts());
  return encoder.Finish();
}

}  // namespace

std::optional<cache::Chunk> MakeFormDirectly(std::string_view pages, const ChunkInfo& chunk,
                                             const duckdb::ParquetColumnSchema& stored, const LogicalType& type,
                                             uint32_t rows) {
  using Physical = duckdb_parquet::Type;
  const bool is_plain_column = stored.children.empty() && stored.max_define == 1 && stored.max_repeat == 0;
  if (!is_plain_column || chunk.codec != CompressionCodec::LZ4_RAW) return std::nullopt;
  if (stored.parquet_type == Physical::INT32 && KeepsItsNumbers(stored, type))
    return Convert<Integers<uint32_t>>({pages, chunk}, LogicalType::INTEGER, rows);
  if (stored.parquet_type == Physical::INT64 && KeepsItsNumbers(stored, type))
    return Convert<Integers<uint64_t>>({pages, chunk}, LogicalType::BIGINT, rows);
  if (stored.parquet_type == Physical::BOOLEAN && type.id() == LogicalTypeId::BOOLEAN)
    return Convert<Booleans>({pages, chunk}, type, rows);
  if (stored.parquet_type == Physical::BYTE_ARRAY && stored.type == type && type.id() == LogicalTypeId::VARCHAR) {
    return Convert<Texts>({pages, chunk}, type, rows);
  }
  return std::nullopt;
}

}  // namespace varve::scan
