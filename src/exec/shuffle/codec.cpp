#include "exec/shuffle/codec.h"

#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <algorithm>
#include <bit>
#include <deque>
#include <functional>
#include <numeric>
#include <ranges>
#include <span>

#include "base/packed_bits.h"
#include "base/require.h"
#include "embedded/append_rows.h"
#include "exec/shuffle/slice.h"

// Each vector is a stream of NULL flags, followed by its values' streams:
//   numbers   one for each 8 bytes or fewer
//   strings   their lengths, then their bytes
//   lists     their lengths, then the vector of all their entries
//   structs and arrays   their children
namespace varve::exec {
namespace {

using duckdb::ArrayVector;
using duckdb::FlatVector;
using duckdb::ListVector;
using duckdb::LogicalType;
using duckdb::PhysicalType;
using duckdb::string_t;
using duckdb::StructVector;
using duckdb::Vector;

// Of decoded values. Larger segments make longer slices, but their columns no longer fit a core's cache.
constexpr size_t kSegmentBytes = 4 << 20;
constexpr size_t kMostWordsApart = 16;
constexpr size_t kRowsAhead = 24;

// Aggregates' states are such arrays, and each of their positions has a range of its own.
bool IsWordArray(const LogicalType& type) {
  return duckdb::ArrayType::GetChildType(type).InternalType() == PhysicalType::UINT64 &&
         duckdb::ArrayType::GetSize(type) <= kMostWordsApart;
}

size_t FixedBytes(const LogicalType& type) {
  if (type.InternalType() == PhysicalType::ARRAY) {
    return duckdb::ArrayType::GetSize(type) * FixedBytes(duckdb::ArrayType::GetChildType(type));
  }
  if (type.InternalType() != PhysicalType::STRUCT) return duckdb::GetTypeIdSize(type.InternalType());
  size_t bytes = 0;
  for (const auto& [name, child] : duckdb::StructType::GetChildTypes(type)) bytes += FixedBytes(child);
  return bytes;
}

// Beyond FixedBytes, in rows that were appended to a flat vector.
size_t VariableBytes(Vector& vector, size_t first, size_t end) {
  const duckdb::ValidityMask& valid = FlatVector::Validity(vector);
  size_t bytes = 0;
  switch (vector.GetType().InternalType()) {
    case PhysicalType::VARCHAR:
      for (size_t row = first; row < end; ++row) {
        if (valid.RowIsValid(row)) bytes += FlatVector::GetData<string_t>(vector)[row].GetSize();
      }
      return bytes;
    case PhysicalType::LIST: {
      Vector& entries = ListVector::GetEntry(vector);
      const size_t entry_bytes = FixedBytes(entries.GetType());
      for (size_t row = first; row < end; ++row) {
        if (!valid.RowIsValid(row)) continue;
        const duckdb::list_entry_t list = ListVector::GetData(vector)[row];
        bytes += list.length * entry_bytes + VariableBytes(entries, list.offset, list.offset + list.length);
      }
      return bytes;
    }
    case PhysicalType::ARRAY: {
      const size_t size = duckdb::ArrayType::GetSize(vector.GetType());
      return VariableBytes(ArrayVector::GetEntry(vector), first * size, end * size);
    }
    case PhysicalType::STRUCT:
      for (const auto& child : StructVector::GetEntries(vector)) bytes += VariableBytes(*child, first, end);
      return bytes;
    default:
      return 0;
  }
}

// Lays the streams out first, so that the segment's bytes are allocated once.
class SegmentEncoder {
 public:
  SegmentEncoder(std::span<const uint16_t> row_buckets, std::vector<uint64_t>& bucket_bytes)
      : bucket_bytes_(bucket_bytes) {
    std::vector<uint32_t> starts(bucket_bytes.size() + 1);
    for (const uint16_t bucket : row_buckets) ++starts[bucket + 1];
    std::partial_sum(starts.begin(), starts.end(), starts.begin());
    layout_.add_indexes()->mutable_starts()->Assign(starts.begin(), starts.end());
    lists_.emplace_back(row_buckets.size());
    places_.resize(row_buckets.size());
    for (uint32_t row = 0; row < row_buckets.size(); ++row) places_[row] = starts[row_buckets[row]]++;
  }

  void AddColumn(uint32_t column, Vector& vector) {
    // Numbers without NULLs go straight to their places, and need only the size of the order.
    const bool is_plain =
        duckdb::TypeIsConstantSize(vector.GetType().InternalType()) && FlatVector::Validity(vector).AllValid();
    if (!is_plain && !std::exchange(has_order_, true)) {
      for (uint32_t row = 0; row < places_.size(); ++row) lists_.front()[places_[row]] = row;
    }
    Add(vector, {.order = lists_.front(), .column = column, .dense = true});
    Weigh(0, FixedBytes(vector.GetType()));
  }

  std::pair<pb::SegmentLayout, std::string> Finish() {
    std::string data;
    data.resize_and_overwrite(size_, [&](char* bytes, size_t) {
      for (const auto& write : writes_) write(bytes);
      return size_;
    });
    return {std::move(layout_), std::move(data)};
  }

 private:
  // The entries of a vector, in the order of their buckets.
  struct Rows {
    std::span<const uint32_t> order;
    uint32_t column = 0;
    uint32_t index = 0;
    uint32_t stride = 1;
    bool dense = false;  // They are known to be its first ones, so they can also be read in turn.
  };

  void Add(Vector& vector, const Rows& rows) {
    AddNulls(vector, rows);
    const LogicalType& type = vector.GetType();
    switch (type.InternalType()) {
      case PhysicalType::VARCHAR:
        return AddStrings(vector, rows);
      case PhysicalType::LIST:
        return AddLists(vector, rows);
      case PhysicalType::ARRAY:
        return AddArrays(vector, rows);
      case PhysicalType::STRUCT:
        for (const auto& child : StructVector::GetEntries(vector)) Add(*child, rows);
        return;
      default:
        const size_t bytes = duckdb::GetTypeIdSize(type.InternalType());
        if (bytes > sizeof(int64_t)) return AddWords(vector, rows, bytes / sizeof(int64_t));
        WithUnsigned(bytes, [&]<typename Value>(Value) {
          AddNumbers(reinterpret_cast<const std::make_signed_t<Value>*>(vector.GetData()), 1, rows);
        });
    }
  }

  template <typename Value>
  void AddNumbers(const Value* values, size_t step, const Rows& rows) {
    Value min = rows.order.empty() ? 0 : values[rows.order[0] * step];
    Value max = min;
    const auto widen = [&](size_t row) {
      min = std::min(min, values[row * step]);
      max = std::max(max, values[row * step]);
    };
    if (rows.dense) {
      std::ranges::for_each(std::views::iota(size_t{0}, rows.order.size()), widen);
    } else {
      std::ranges::for_each(rows.order, widen);
    }
    const auto base = static_cast<uint64_t>(min + int64_t{0});
    const size_t width = WordBytesFor(static_cast<uint64_t>(max) - base);
    const size_t offset = AddStream(rows, width, base, rows.order.size());
    if (width == 0) return;
    const std::span<const uint32_t> places =
        rows.order.data() == lists_.front().data() ? places_ : std::span<uint32_t>();
    writes_.emplace_back([=, order = rows.order](char* data) {
      WithUnsigned(width, [=]<typename Narrow>(Narrow) {
        auto* out = reinterpret_cast<Narrow*>(data + offset);
        const auto narrow = [=](size_t row) {
          return static_cast<Narrow>(static_cast<uint64_t>(values[row * step]) - base);
        };
        if (places.empty()) std::ranges::transform(order, out, narrow);
        // Fresh memory comes into the cache far sooner in order than a line here and a line there.
        std::fill_n(out, places.size(), 0);
        // Reading in turn is faster: only a line for each bucket must stay in the cache, and not the column.
        for (size_t row = 0; row < places.size(); ++row) out[places[row]] = narrow(row);
      });
    });
  }

  void AddWords(Vector& vector, const Rows& rows, size_t words) {
    for (size_t i = 0; i < words; ++i) AddNumbers(reinterpret_cast<const int64_t*>(vector.GetData()) + i, words, rows);
  }

  void AddNulls(Vector& vector, const Rows& rows) {
    const duckdb::ValidityMask& valid = FlatVector::Validity(vector);
    const bool any = !valid.AllValid() &&
                     !std::ranges::all_of(rows.order, [&](uint32_t row) { return valid.RowIsValidUnsafe(row); });
    const size_t offset = AddStream(rows, any ? 1 : 0, 0, rows.order.size());
    if (!any) return;
    writes_.emplace_back([&valid, offset, order = rows.order](char* data) {
      char* out = data + offset;
      for (const uint32_t row : order) *out++ = valid.RowIsValidUnsafe(row) ? 0 : 1;
    });
  }

  // Gives the rows of what they measure, without an order, and their sum.
  template <typename Length>
  std::pair<Rows, size_t> AddLengths(Vector& vector, const Rows& rows, size_t bytes_each, Length length) {
    const duckdb::ValidityMask& valid = FlatVector::Validity(vector);
    std::vector<uint32_t>& lengths = lists_.emplace_back(rows.order.empty() ? 0 : std::ranges::max(rows.order) + 1);
    const auto measure = [&](uint32_t row) { lengths[row] = valid.RowIsValid(row) ? length(row) : 0; };
    if (rows.dense) {
      std::ranges::for_each(std::views::iota(size_t{0}, lengths.size()), measure);
    } else {
      std::ranges::for_each(rows.order, measure);
    }
    auto& starts = *layout_.add_indexes()->mutable_starts();
    const auto& parents = layout_.indexes(static_cast<int>(rows.index)).starts();
    starts.Reserve(parents.size());
    size_t position = 0;
    size_t sum = 0;
    for (const size_t end : parents) {
      for (; position < end * rows.stride; ++position) sum += lengths[rows.order[position]];
      starts.Add(sum);
    }
    if (sum > INT32_MAX) throw Error(sqlstate::kLimitExceeded, "rows are too large to be shuffled");
    AddNumbers(lengths.data(), 1, rows);
    const uint32_t index = layout_.indexes_size() - 1;
    Weigh(index, bytes_each);
    return {{.column = rows.column, .index = index}, sum};
  }

  void AddStrings(Vector& vector, const Rows& rows) {
    const auto* strings = FlatVector::GetData<string_t>(vector);
    const auto [bytes, sum] = AddLengths(vector, rows, 1, [&](uint32_t row) { return strings[row].GetSize(); });
    const size_t offset = AddStream(bytes, 1, 0, sum);
    size_ += string_t::INLINE_LENGTH;  // Short strings are copied with their padding, which takes no branch.
    writes_.emplace_back([=, &valid = FlatVector::Validity(vector), order = rows.order](char* data) {
      char* out = data + offset;
      for (size_t i = 0; i < order.size(); ++i) {
        __builtin_prefetch(strings + order[std::min(i + kRowsAhead, order.size() - 1)]);
        const uint32_t row = order[i];
        if (!valid.RowIsValid(row)) continue;
        const string_t text = strings[row];
        if (text.IsInlined()) {
          std::memcpy(out, text.GetPrefix(), string_t::INLINE_LENGTH);
        } else {
          std::memcpy(out, text.GetData(), text.GetSize());
        }
        out += text.GetSize();
      }
    });
  }

  void AddLists(Vector& vector, const Rows& rows) {
    const duckdb::list_entry_t* lists = ListVector::GetData(vector);
    Vector& child = ListVector::GetEntry(vector);
    auto [entries, sum] =
        AddLengths(vector, rows, FixedBytes(child.GetType()), [&](uint32_t row) { return lists[row].length; });
    std::vector<uint32_t>& order = lists_.emplace_back();
    order.reserve(sum);
    for (const uint32_t row : rows.order) {
      if (FlatVector::IsNull(vector, row)) continue;
      for (size_t i = 0; i < lists[row].length; ++i) order.push_back(lists[row].offset + i);
    }
    entries.order = order;
    Add(child, entries);
  }

  void AddArrays(Vector& vector, const Rows& rows) {
    const size_t size = duckdb::ArrayType::GetSize(vector.GetType());
    Vector& child = ArrayVector::GetEntry(vector);
    const bool words = IsWordArray(vector.GetType());
    std::vector<uint32_t>& order = lists_.emplace_back();
    if (!words || !FlatVector::Validity(child).AllValid()) {
      order.reserve(rows.order.size() * size);
      for (const uint32_t row : rows.order) {
        for (size_t i = 0; i < size; ++i) order.push_back(row * size + i);
      }
    }
    const Rows entries{order, rows.column, rows.index, static_cast<uint32_t>(rows.stride * size), rows.dense};
    if (!words) return Add(child, entries);
    AddNulls(child, entries);
    AddWords(child, rows, size);
  }

  size_t AddStream(const Rows& rows, size_t width, uint64_t base, size_t count) {
    const size_t offset = (size_ + 7) / 8 * 8;
    pb::SegmentLayout::Stream& stream = *layout_.add_streams();
    stream.set_column(rows.column);
    stream.set_index(rows.index);
    stream.set_stride(rows.stride);
    stream.set_width(width);
    stream.set_base(base);
    stream.set_offset(offset);
    size_ = offset + width * count;
    return offset;
  }

  void Weigh(uint32_t index, size_t bytes_each) {
    const uint32_t* starts = layout_.indexes(static_cast<int>(index)).starts().data();
    for (size_t i = 0; i < bucket_bytes_.size(); ++i) bucket_bytes_[i] += (starts[i + 1] - starts[i]) * bytes_each;
  }

  std::vector<uint64_t>& bucket_bytes_;
  pb::SegmentLayout layout_;
  size_t size_ = 0;
  bool has_order_ = false;
  std::vector<uint32_t> places_;             // Of each row in the order of the buckets.
  std::deque<std::vector<uint32_t>> lists_;  // Orders and lengths, which the writes refer to.
  std::vector<std::function<void(char*)>> writes_;
};

// As string_t's constructor, but without its calls and branches. It reads 16 bytes.
string_t ShortString(const char* bytes, uint32_t length) {
  unsigned __int128 all = 0;
  std::memcpy(&all, bytes, sizeof all);
  all &= (static_cast<unsigned __int128>(1) << 8 * length) - 1;
  return std::bit_cast<string_t>(all << 32 | length);
}

Error Damaged() { return {sqlstate::kCorrupt, "shuffled rows are damaged"}; }

class ReplyBuffer : public duckdb::VectorBuffer {
 public:
  explicit ReplyBuffer(std::string reply)
      : VectorBuffer(duckdb::VectorBufferType::OPAQUE_BUFFER), bytes(std::move(reply)) {}

  const std::string bytes;
};

}  // namespace

ShuffleWriter::ShuffleWriter(ShuffleStore& store, const pb::ShuffleTask& task, const duckdb::vector<LogicalType>& types,
                             const sql::pb::Folding* folding)
    : store_(store), query_(task.query()), buckets_(task.buckets()), bucket_bytes_(buckets_) {
  VARVE_REQUIRE(std::has_single_bit(buckets_) && buckets_ <= 1 << 16 && types.size() > 1);
  if (folding != nullptr) folder_.emplace(*folding, types);
  const duckdb::vector<LogicalType> kept(types.begin(), types.end() - 1);
  for (const LogicalType& type : kept) row_bytes_ += FixedBytes(type);
  pending_.Initialize(duckdb::Allocator::DefaultAllocator(), kept, kSegmentBytes / row_bytes_ + STANDARD_VECTOR_SIZE);
}

void ShuffleWriter::Append(duckdb::DataChunk& rows) {
  duckdb::DataChunk& chunk = folder_ ? folder_->Fold(rows) : rows;
  const size_t first = pending_buckets_.size();
  const size_t end = first + chunk.size();
  duckdb::UnifiedVectorFormat routes;
  chunk.data.back().ToUnifiedFormat(chunk.size(), routes);
  const auto* values = duckdb::UnifiedVectorFormat::GetData<uint64_t>(routes);
  pending_buckets_.resize(end);
  const std::span buckets = std::span(pending_buckets_).subspan(first);
  const int shift = 32 - std::countr_zero(buckets_);
  if (const duckdb::sel_t* rows = routes.sel->data()) {
    for (size_t i = 0; i < buckets.size(); ++i) buckets[i] = values[rows[i]] >> 32 >> shift;
  } else {
    for (size_t i = 0; i < buckets.size(); ++i) buckets[i] = values[i] >> 32 >> shift;
  }
  pending_bytes_ += chunk.size() * row_bytes_;
  for (size_t column = 0; column < pending_.ColumnCount(); ++column) {
    embedded::AppendRows(chunk.data[column], chunk.size(), pending_.data[column], first);
    pending_bytes_ += VariableBytes(pending_.data[column], first, end);
  }
  if (pending_bytes_ >= kSegmentBytes) Flush();
}

void ShuffleWriter::Flush() {
  if (pending_buckets_.empty()) return;
  SegmentEncoder encoder(pending_buckets_, bucket_bytes_);
  for (uint32_t column = 0; column < pending_.ColumnCount(); ++column) encoder.AddColumn(column, pending_.data[column]);
  auto [layout, data] = encoder.Finish();
  segments_.push_back(store_.Add(query_, std::move(layout), std::move(data)));
  rows_ += pending_buckets_.size();
  pending_.Reset();
  pending_buckets_.clear();
  pending_bytes_ = 0;
}

pb::KeptOutput ShuffleWriter::Finish() {
  Flush();
  pb::KeptOutput kept = store_.Publish(std::exchange(segments_, {}));
  kept.set_rows(std::exchange(rows_, 0));
  if (kept.rows() > 0) kept.mutable_bucket_bytes()->Assign(bucket_bytes_.begin(), bucket_bytes_.end());
  std::ranges::fill(bucket_bytes_, 0);
  return kept;
}

const char* SliceDecoder::Stream::Take(size_t count) { return std::to_address(TakeBytes(rest, count * width).begin()); }

template <typename Value>
void SliceDecoder::Stream::Read(Value* out, size_t count, size_t stride) {
  UnpackBits({Take(count), count * width}, count, static_cast<int>(8 * width),
             [=, least = base](size_t i, uint64_t code) { out[i * stride] = static_cast<Value>(least + code); });
}

void SliceDecoder::Start(std::string reply) {
  const auto buffer = duckdb::make_buffer<ReplyBuffer>(std::move(reply));
  rest_ = buffer->bytes;
  reply_ = buffer;
  TakeHeader<ReplyHeader>(rest_);
}

bool SliceDecoder::Fill(duckdb::DataChunk& out) {
  while (out.size() < STANDARD_VECTOR_SIZE) {
    if (rows_left_ == 0 && rest_.empty()) return false;
    if (rows_left_ == 0) StartSlice();
    const size_t count = std::min<size_t>(rows_left_, STANDARD_VECTOR_SIZE - out.size());
    next_stream_ = 0;
    for (Vector& column : out.data) Decode(column, out.size(), count);
    if (next_stream_ != streams_.size()) throw Error(sqlstate::kInternal, "shuffled rows have other types");
    out.SetCardinality(out.size() + count);
    rows_left_ -= count;
  }
  return true;
}

void SliceDecoder::StartSlice() {
  const auto slice = TakeHeader<SliceHeader>(rest_);
  rows_left_ = slice.rows;
  streams_.clear();
  for (uint32_t i = 0; i < slice.streams; ++i) {
    const auto [base, width, values] = TakeHeader<StreamHeader>(rest_);
    if (width > sizeof base || std::popcount(width) > 1) throw Damaged();
    streams_.push_back({base, width, values, TakeBytes(rest_, size_t{width} * values)});
  }
}

SliceDecoder::Stream& SliceDecoder::NextStream() {
  if (next_stream_ == streams_.size()) throw Error(sqlstate::kInternal, "shuffled rows have other types");
  return streams_[next_stream_++];
}

void SliceDecoder::Decode(Vector& out, size_t at, size_t count) {
  DecodeNulls(out, at, count);
  const LogicalType& type = out.GetType();
  switch (type.InternalType()) {
    case PhysicalType::VARCHAR:
      return DecodeStrings(out, at, count);
    case PhysicalType::LIST:
      return DecodeLists(out, at, count);
    case PhysicalType::ARRAY: {
      const size_t size = duckdb::ArrayType::GetSize(type);
      Vector& child = ArrayVector::GetEntry(out);
      if (!IsWordArray(type)) return Decode(child, at * size, count * size);
      DecodeNulls(child, at * size, count * size);
      return DecodeWords(child, at, count, size);
    }
    case PhysicalType::STRUCT:
      for (const auto& child : StructVector::GetEntries(out)) Decode(*child, at, count);
      return;
    default:
      const size_t bytes = duckdb::GetTypeIdSize(type.InternalType());
      if (bytes > sizeof(uint64_t)) return DecodeWords(out, at, count, bytes / sizeof(uint64_t));
      WithUnsigned(bytes, [&]<typename Value>(Value) {
        NextStream().Read(reinterpret_cast<Value*>(out.GetData()) + at, count);
      });
  }
}

// A NULL struct or array must have NULL children, which SetNull sees to.
void SliceDecoder::DecodeNulls(Vector& out, size_t at, size_t count) {
  Stream& stream = NextStream();
  const char* flags = stream.Take(count);
  if (stream.width == 0) return;
  duckdb::ValidityMask& valid = FlatVector::Validity(out);
  const bool nested = out.GetType().IsNested();
  for (size_t i = 0; i < count; ++i) {
    if (flags[i] == 0) continue;
    if (nested) FlatVector::SetNull(out, at + i, true);
    valid.SetInvalid(at + i);
  }
}

void SliceDecoder::DecodeWords(Vector& out, size_t at, size_t count, size_t words) {
  auto* first = reinterpret_cast<uint64_t*>(out.GetData()) + at * words;
  for (size_t i = 0; i < words; ++i) NextStream().Read(first + i, count, words);
}

void SliceDecoder::DecodeStrings(Vector& out, size_t at, size_t count) {
  numbers_.resize(count);
  NextStream().Read(numbers_.data(), count);
  Stream& text = NextStream();
  if (text.width != 1) throw Damaged();
  const char* bytes = text.Take(std::accumulate(numbers_.begin(), numbers_.end(), size_t{0}));
  string_t* strings = FlatVector::GetData<string_t>(out) + at;
  const char* const end = text.rest.data() + text.rest.size();
  for (const uint32_t length : numbers_) {
    const bool is_short = length <= string_t::INLINE_LENGTH && end - bytes >= std::ptrdiff_t{sizeof(string_t)};
    *strings++ = is_short ? ShortString(bytes, length) : string_t(bytes, length);
    bytes += length;
  }
  duckdb::StringVector::AddBuffer(out, reply_);
}

void SliceDecoder::DecodeLists(Vector& out, size_t at, size_t count) {
  numbers_.resize(count);
  NextStream().Read(numbers_.data(), count);
  const size_t first = ListVector::GetListSize(out);
  size_t end = first;
  duckdb::list_entry_t* lists = ListVector::GetData(out) + at;
  for (const uint32_t length : numbers_) *lists++ = {std::exchange(end, end + length), length};
  if (next_stream_ == streams_.size() || end - first > streams_[next_stream_].values) throw Damaged();
  ListVector::Reserve(out, end);
  ListVector::SetListSize(out, end);
  Decode(ListVector::GetEntry(out), first, end - first);
}

}  // namespace varve::exec
