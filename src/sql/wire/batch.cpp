#include "sql/wire/batch.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <duckdb/common/types/long_arrays.hpp>

#include "base/packed_bits.h"
#include "embedded/append_rows.h"
#include "sql/logical/plan_tree.h"

// A chunk is its number of rows and then its vectors. A vector is its NULLs, and streams of words: one for each word of
// a fixed-size value or of an array of integers, such as an aggregate's state. A stream is its least word, a number of
// bits, and each word's distance from the least in that many. So a sum of 24 bytes usually travels in 3 or 4.
namespace varve::sql {
namespace {

using duckdb::FlatVector;
using duckdb::idx_t;
using duckdb::PhysicalType;
using duckdb::string_t;
using duckdb::ValidityMask;
using duckdb::Vector;

constexpr size_t kMaxSharedPrefix = 32;
// Somewhat under the size at which the stream would double again.
constexpr size_t kOverflowBytes = 14 << 20;

void Require(bool sound) {
  if (!sound) throw duckdb::SerializationException("a batch is damaged");
}

// Calls `visit` with each stream's first word, its number of words, and the distance between them.
void ForEachStream(Vector& vector, idx_t rows, size_t interleaved, auto&& visit) {
  const size_t bytes = duckdb::GetTypeIdSize(vector.GetType().InternalType());
  const size_t word_bytes = std::min(bytes, sizeof(uint64_t));
  const size_t streams = interleaved * bytes / word_bytes;
  const auto visit_as = [&]<typename Word>(Word) {
    if (sizeof(Word) != word_bytes) return;
    auto* words = reinterpret_cast<Word*>(vector.GetData());
    for (size_t stream = 0; stream < streams; ++stream) visit(words + stream, rows / interleaved, streams);
  };
  visit_as(int8_t{});
  visit_as(int16_t{});
  visit_as(int32_t{});
  visit_as(int64_t{});
}

// Whether the array's places are better off with a stream each.
bool IsState(const duckdb::LogicalType& array) {
  constexpr size_t kMaxWords = 16;
  return duckdb::ArrayType::GetChildType(array) == duckdb::LogicalType::UBIGINT &&
         duckdb::ArrayType::GetSize(array) <= kMaxWords;
}

class VectorWriter {
 public:
  explicit VectorWriter(duckdb::MemoryStream& stream) : stream_(stream) {}

  void WriteNumber(uint64_t number) {
    for (; number >= 0x80; number >>= 7) stream_.Write(static_cast<uint8_t>(number | 0x80));
    stream_.Write(static_cast<uint8_t>(number));
  }

  // Within a list every word takes a bit, so that a reader can tell from the bytes how many there may be.
  void Write(Vector& vector, idx_t rows, bool in_list, size_t interleaved = 1) {
    vector.Flatten(rows);
    const ValidityMask& valid = FlatVector::Validity(vector);
    const bool has_nulls = !valid.CheckAllValid(rows);
    WriteNumber(has_nulls ? 1 : 0);
    if (has_nulls) stream_.WriteData(duckdb::const_data_ptr_cast(valid.GetData()), (rows + 7) / 8);
    auto write_stream = [&, place = size_t{0}](const auto* words, size_t count, size_t stride) mutable {
      const size_t first = interleaved == 1 ? 0 : place++;
      if (!has_nulls)
        return WriteWords(count, in_list, [=](size_t i, int64_t) -> int64_t { return words[i * stride]; });
      WriteWords(count, in_list, [&](size_t i, int64_t otherwise) -> int64_t {
        return valid.RowIsValidUnsafe(i * interleaved + first) ? words[i * stride] : otherwise;
      });
    };
    switch (vector.GetType().InternalType()) {
      case PhysicalType::VARCHAR:
        return WriteStrings(FlatVector::GetData<string_t>(vector), valid, rows, in_list);
      case PhysicalType::STRUCT:
        for (const auto& field : duckdb::StructVector::GetEntries(vector)) Write(*field, rows, in_list);
        return;
      case PhysicalType::ARRAY: {
        const size_t size = duckdb::ArrayType::GetSize(vector.GetType());
        return Write(duckdb::ArrayVector::GetEntry(vector), rows * size, in_list, IsState(vector.GetType()) ? size : 1);
      }
      default:
        ForEachStream(vector, rows, interleaved, write_stream);
    }
    if (vector.GetType().InternalType() != PhysicalType::LIST) return;
    WriteNumber(duckdb::ListVector::GetListSize(vector));
    Write(duckdb::ListVector::GetEntry(vector), duckdb::ListVector::GetListSize(vector), true);
  }

 private:
  // `word(i, otherwise)` gives `otherwise` for a NULL.
  void WriteWords(size_t count, bool in_list, const auto& word) {
    int64_t least = INT64_MAX;
    int64_t greatest = INT64_MIN;
    for (size_t i = 0; i < count; ++i) {
      least = std::min(least, word(i, INT64_MAX));
      greatest = std::max(greatest, word(i, INT64_MIN));
    }
    if (least > greatest) least = greatest = 0;
    const auto base = static_cast<uint64_t>(least);
    const int bits = std::max(BitsFor(static_cast<uint64_t>(greatest) - base), in_list ? 1 : 0);
    WriteNumber(base << 1 ^ static_cast<uint64_t>(least >> 63));
    WriteNumber(bits);
    if (bits == 0) return;
    const size_t bytes = PackedBytes(count, bits);
    room_.resize(std::max(room_.size(), bytes + kPackingSlack));
    PackBits(count, bits, reinterpret_cast<char*>(room_.data()),
             [&](size_t i) { return static_cast<uint64_t>(word(i, least)) - base; });
    stream_.WriteData(room_.data(), bytes);
  }

  // The start that all share, as keys and addresses often do, then the sizes and the bytes of the rest.
  void WriteStrings(const string_t* strings, const ValidityMask& valid, idx_t rows, bool in_list) {
    const auto view = [&](size_t row) { return std::string_view(strings[row].GetData(), strings[row].GetSize()); };
    std::optional<std::string_view> shared;
    for (size_t row = 0; row < rows && shared != ""; ++row) {
      if (!valid.RowIsValid(row)) continue;
      if (!shared) shared = view(row).substr(0, kMaxSharedPrefix);
      if (!view(row).starts_with(*shared)) shared = {shared->begin(), std::ranges::mismatch(*shared, view(row)).in1};
    }
    const std::string_view prefix = shared.value_or("");
    WriteNumber(prefix.size());
    WriteBytes(prefix);
    WriteWords(rows, in_list, [&](size_t row, int64_t otherwise) {
      return valid.RowIsValid(row) ? static_cast<int64_t>(strings[row].GetSize() - prefix.size()) : otherwise;
    });
    for (size_t row = 0; row < rows; ++row) {
      if (valid.RowIsValid(row)) WriteBytes(view(row).substr(prefix.size()));
    }
  }

  void WriteBytes(std::string_view bytes) {
    stream_.WriteData(duckdb::const_data_ptr_cast(std::to_address(bytes.begin())), bytes.size());
  }

  duckdb::MemoryStream& stream_;
  std::vector<uint8_t> room_;
};

// It trusts no count or offset.
class VectorReader {
 public:
  explicit VectorReader(std::string_view& rest) : rest_(rest) {}

  uint64_t ReadNumber() {
    uint64_t number = 0;
    for (int shift = 0;; shift += 7) {
      Require(shift < 64);
      const auto byte = static_cast<uint8_t>(Take(1)[0]);
      number |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return number;
    }
  }

  void Read(Vector& out, idx_t rows, size_t interleaved = 1) {
    ValidityMask& valid = FlatVector::Validity(out);
    const idx_t room = std::max<idx_t>(rows, STANDARD_VECTOR_SIZE);
    valid.Reset(room);
    if (ReadNumber() != 0) {
      valid.Initialize(room);
      std::ranges::copy(Take((rows + 7) / 8), reinterpret_cast<char*>(valid.GetData()));
    }
    switch (out.GetType().InternalType()) {
      case PhysicalType::VARCHAR:
        return ReadStrings(out, rows);
      case PhysicalType::STRUCT:
        for (const auto& field : duckdb::StructVector::GetEntries(out)) Read(*field, rows);
        return;
      case PhysicalType::ARRAY: {
        const size_t size = duckdb::ArrayType::GetSize(out.GetType());
        return Read(duckdb::ArrayVector::GetEntry(out), rows * size, IsState(out.GetType()) ? size : 1);
      }
      default:
        ForEachStream(out, rows, interleaved,
                      [&](auto* words, size_t count, size_t stride) { ReadWords(words, count, stride); });
    }
    if (out.GetType().InternalType() == PhysicalType::LIST) ReadElements(out, rows);
  }

 private:
  std::string_view Take(size_t bytes) {
    Require(bytes <= rest_.size());
    return std::exchange(rest_, rest_.substr(bytes)).substr(0, bytes);
  }

  template <typename Word>
  void ReadWords(Word* out, size_t count, size_t stride) {
    const uint64_t folded = ReadNumber();
    const uint64_t base = folded >> 1 ^ (0 - (folded & 1));
    const auto bits = static_cast<int>(std::min<uint64_t>(ReadNumber(), 65));
    Require(PackableBits(bits) == bits);
    UnpackBits(Take(PackedBytes(count, bits)), count, bits,
               [=](size_t i, uint64_t code) { out[i * stride] = static_cast<Word>(base + code); });
  }

  void ReadStrings(Vector& out, idx_t rows) {
    const std::string_view prefix = Take(ReadNumber());
    Require(prefix.size() <= kMaxSharedPrefix);
    sizes_.resize(rows);
    ReadWords(sizes_.data(), rows, 1);
    const ValidityMask& valid = FlatVector::Validity(out);
    auto* strings = FlatVector::GetData<string_t>(out);
    for (size_t row = 0; row < rows; ++row) {
      const std::string_view own = Take(valid.RowIsValid(row) ? sizes_[row] : 0);
      const size_t size = prefix.size() + own.size();
      string_t& text = strings[row];
      text = size <= string_t::INLINE_LENGTH ? string_t(static_cast<uint32_t>(size))
                                             : duckdb::StringVector::EmptyString(out, size);
      std::ranges::copy(own, std::ranges::copy(prefix, text.GetDataWriteable()).out);
      text.Finalize();
    }
  }

  void ReadElements(Vector& lists, idx_t rows) {
    const uint64_t size = ReadNumber();
    Require(size / 8 <= rest_.size());
    for (const duckdb::list_entry_t& entry : std::span(duckdb::ListVector::GetData(lists), rows)) {
      Require(entry.offset <= size && entry.length <= size - entry.offset);
    }
    duckdb::ListVector::Reserve(lists, size);
    duckdb::ListVector::SetListSize(lists, size);
    Read(duckdb::ListVector::GetEntry(lists), size);
  }

  std::string_view& rest_;
  std::vector<uint32_t> sizes_;
};

}  // namespace

BatchWriter::BatchWriter(duckdb::Allocator& allocator, const duckdb::vector<duckdb::LogicalType>& types,
                         Overflow* overflow, duckdb::idx_t chunk_rows)
    : stream_(allocator), overflow_(overflow) {
  pending_.Initialize(allocator, types, chunk_rows);
}

// The copy fills chunks up after selective filters, and drops the parts of nested values that no row uses.
void BatchWriter::Append(duckdb::DataChunk& chunk) {
  if (pending_.size() + chunk.size() > pending_.GetCapacity()) Flush();
  if (overflow_) overflow_->NoteSize(overflowed_bytes_ + stream_.GetPosition());
  if (overflow_ && stream_.GetPosition() >= kOverflowBytes) {
    overflowed_bytes_ += stream_.GetPosition();
    overflow_->Add(std::string(Written(stream_)));
    stream_.Rewind();
  }
  // Room for a full chunk of long arrays is dear, so each chunk of them goes as it is.
  const bool has_long_arrays = std::ranges::any_of(pending_.data, [](const Vector& column) {
    return duckdb::TypeVisitor::Contains(column.GetType(), duckdb::IsLongArray);
  });
  if (has_long_arrays) {
    pending_.Reset();
    duckdb::FitLongArrays(pending_, chunk.size());
  }
  for (size_t i = 0; i < pending_.ColumnCount(); ++i) {
    embedded::AppendRows(chunk.data[i], chunk.size(), pending_.data[i], pending_.size());
  }
  pending_.SetCardinality(pending_.size() + chunk.size());
  if (has_long_arrays) Flush();
}

std::string BatchWriter::Finish() {
  Flush();
  return std::string(Written(stream_));
}

void BatchWriter::Flush() {
  if (pending_.size() == 0) return;
  VectorWriter writer(stream_);
  writer.WriteNumber(pending_.size());
  for (Vector& column : pending_.data) writer.Write(column, pending_.size(), false);
  pending_.Reset();
}

bool BatchReader::Next(duckdb::DataChunk& out) {
  if (rest_.empty()) return false;
  VectorReader reader(rest_);
  const uint64_t rows = reader.ReadNumber();
  if (rows > out.GetCapacity()) throw duckdb::SerializationException("a batch holds an oversized chunk");
  duckdb::FitLongArrays(out, rows);
  for (Vector& column : out.data) reader.Read(column, rows);
  out.SetCardinality(rows);
  return true;
}

}  // namespace varve::sql
