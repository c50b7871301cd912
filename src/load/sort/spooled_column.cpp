#include "load/sort/spooled_column.h"

#include <duckdb/storage/arena_allocator.hpp>

#include <array>
#include <bit>
#include <deque>

#include "base/error.h"
#include "base/wide_instructions.h"
#include "embedded/order_key.h"
#include "load/sort/packed_integers.h"
#include "load/sort/packed_strings.h"
#include "load/sort/sort_keys.h"
#include "load/support/flag_bits.h"
#include "load/support/value_dictionary.h"

namespace varve::load {
namespace {

using duckdb::hugeint_t;
using duckdb::PhysicalType;
using duckdb::string_t;
using duckdb::UnifiedVectorFormat;

constexpr size_t kChunkRows = STANDARD_VECTOR_SIZE;
constexpr uint64_t kSignBit = uint64_t{1} << 63;

template <typename T>
using ChunkOf = std::array<T, kChunkRows>;

// One chunk's rows as they are read back. Their values begin at `in`, which the reader must move past them.
struct Record {
  size_t first = 0;
  size_t rows = 0;
  std::span<const uint8_t> is_null;
  const char* in = nullptr;
};

// Consecutive groups, whose values are put in order together.
struct Window {
  // Each row outside the window is put into one spare slot after it, since a branch would often be mispredicted.
  uint32_t SlotOf(uint32_t place) const { return std::min(place - first, rows); }

  std::span<const SortedGroup> groups;
  uint32_t first = 0;
  uint32_t rows = 0;
};

// A narrower slot gets the lowest bits.
template <typename T, typename Slot>
void Scatter(const T* values, const uint32_t* places, size_t count, Window window, Slot* slots) {
  for (size_t i = 0; i < count; ++i) slots[window.SlotOf(places[i])] = static_cast<Slot>(values[i]);
}

// Keeps the records and their NULLs, and leaves the values to a subclass.
class Spool : public SpooledColumn {
 public:
  Spool(duckdb::LogicalType type, const Options& options) : type_(std::move(type)), options_(options) {
    for (size_t share = 0; share < options.shares; ++share) shares_.emplace_back(options.space);
  }

  void Append(size_t share, duckdb::Vector& values, size_t rows, int32_t* text_bytes) final {
    VARVE_CHECK(rows > 0 && rows <= kChunkRows);
    Share& own = shares_[share];
    UnifiedVectorFormat format;
    values.ToUnifiedFormat(rows, format);
    // Each NULL takes the value of some other row, so that it widens no range.
    ChunkOf<duckdb::sel_t> sources;  // NOLINT(*-member-init): these two are filled before they are read.
    ChunkOf<uint8_t> is_null;        // NOLINT(*-member-init)
    const size_t nulls = WithWideInstructions([&] { return FindNulls(format, rows, sources, is_null); });
    Put(static_cast<uint16_t>(rows), own.pending);
    Put(static_cast<uint16_t>(nulls), own.pending);
    if (nulls > 0) AppendFlags(std::span(is_null).first(rows), own.pending);
    own.has_nulls |= nulls > 0;
    if (nulls < rows) {
      const bool is_direct = nulls == 0 && !format.sel->IsSet();
      const duckdb::sel_t* const chosen = is_direct ? nullptr : nulls > 0 ? sources.data() : format.sel->data();
      PackValues(own, {format.data, chosen, rows, nulls > 0 ? is_null.data() : nullptr}, text_bytes);
    }
    if (own.pending.size() >= options_.block_bytes) Flush(own);
  }

  void EndShare(size_t share) final {
    if (!shares_[share].pending.empty()) Flush(shares_[share]);
    shares_[share].pending.shrink_to_fit();
  }

  void ReadSorted(std::span<const uint32_t> places, std::span<const SortedGroup> groups, uint64_t memory_bytes,
                  const VisitGroup& visit) const final {
    const bool fits = BytesOfAll(places.size()) <= memory_bytes;
    while (!groups.empty()) {
      size_t count = fits ? groups.size() : 1;
      for (uint64_t bytes = MostBytesOf(groups[0]); count < groups.size(); ++count) {
        bytes += MostBytesOf(groups[count]);
        if (bytes > memory_bytes) break;
      }
      const SortedGroup& last = groups[count - 1];
      ReadWindow(places, {groups.first(count), groups[0].first, last.first + last.rows - groups[0].first}, visit);
      groups = groups.subspan(count);
    }
  }

 protected:
  struct Share {
    explicit Share(ScratchSpace& space) : blocks(space) {}

    ScratchBlocks blocks;
    std::string pending;
    bool has_nulls = false;
    int64_t least = INT64_MAX;  // These two are for values of up to 64 bits.
    int64_t greatest = INT64_MIN;
    size_t longest_text = 0;
    uint64_t entry_bytes = 0;  // Each record lists its distinct texts. They take so much when they are unpacked.
  };

  // Row n has the value at `sources[n]` of `data`, or at n if there are no sources.
  struct Values {
    const void* data = nullptr;
    const duckdb::sel_t* sources = nullptr;
    size_t rows = 0;
    const uint8_t* is_null = nullptr;
  };

  // The NULLs of a window's rows.
  class Nulls {
   public:
    Nulls(const Spool& spool, Window window) : window_(window) {
      if (std::ranges::any_of(spool.shares_, &Share::has_nulls)) is_null_.resize(window.rows + 1);
    }

    void Add(const Record& record, std::span<const uint32_t> places) {
      Scatter(record.is_null.data(), &places[record.first], record.is_null.size(), window_, is_null_.data());
    }

    void Mark(const SortedGroup& group, duckdb::Vector& values) const {
      if (is_null_.empty()) return;
      duckdb::ValidityMask& validity = duckdb::FlatVector::Validity(values);
      validity.Initialize(group.rows);
      const uint8_t* const flags = &is_null_[group.first - window_.first];
      std::string bits;
      AppendFlags({flags, group.rows}, bits);
      std::ranges::transform(bits, reinterpret_cast<char*>(validity.GetData()), std::bit_not<char>());
    }

   private:
    const Window window_;
    std::vector<uint8_t> is_null_;
  };

  virtual void PackValues(Share& share, const Values& values, int32_t* text_bytes) = 0;
  virtual uint64_t BytesOfAll(size_t rows) const = 0;
  virtual uint64_t MostBytesOf(const SortedGroup& group) const = 0;
  virtual void ReadWindow(std::span<const uint32_t> places, Window window, const VisitGroup& visit) const = 0;

  // `Record::in` is null if all of the record's rows are NULL.
  void ForEachRecord(const std::function<void(Record&)>& visit) const {
    ChunkOf<uint8_t> is_null{};
    size_t first = 0;
    for (const Share& share : shares_) {
      for (size_t number = 0; number < share.blocks.size(); ++number) {
        options_.cancel.ThrowIfCanceled();
        const std::shared_ptr<const std::string> block = share.blocks.Read(number);
        for (const char* in = block->data(), *end = in + block->size() - kSlack; in < end;) {
          Record record{.first = first, .rows = Take<uint16_t>(in)};
          const size_t nulls = Take<uint16_t>(in);
          record.is_null = std::span(is_null).first(nulls > 0 ? record.rows : 0);
          if (nulls > 0) TakeFlags(in, record.rows, is_null.data());
          if (nulls < record.rows) record.in = in;
          visit(record);
          if (nulls < record.rows) in = record.in;
          first += record.rows;
        }
      }
    }
  }

  const duckdb::LogicalType type_;
  std::deque<Share> shares_;

 private:
  static constexpr size_t kSlack = sizeof(string_t);

  static size_t FindNulls(const UnifiedVectorFormat& format, size_t rows, ChunkOf<duckdb::sel_t>& sources,
                          ChunkOf<uint8_t>& is_null) {
    const duckdb::sel_t* const chosen = format.sel->data();
    if (format.validity.AllValid() || (chosen == nullptr && format.validity.CheckAllValid(rows))) return 0;
    if (chosen != nullptr) {
      std::copy_n(chosen, rows, sources.begin());
    } else {
      std::ranges::iota(sources, 0);
    }
    const auto* const bytes = reinterpret_cast<const uint8_t*>(format.validity.GetData());
    uint32_t nulls = 0;
    for (size_t row = 0; row < rows; ++row) {
      const uint8_t is_absent = ~(bytes[sources[row] / 8] >> (sources[row] % 8)) & 1;
      is_null[row] = is_absent;
      nulls += is_absent;
    }
    if (nulls == 0) return 0;
    if (nulls == rows) return nulls;
    const duckdb::sel_t present = sources[std::ranges::find(is_null, 0) - is_null.begin()];
    for (size_t row = 0; row < rows; ++row) sources[row] = is_null[row] != 0 ? present : sources[row];
    return nulls;
  }

  static void Flush(Share& share) {
    share.blocks.Add(share.pending.append(kSlack, '\0'));
    share.pending.clear();
  }

  const Options options_;
};

// T is a signed integer of the values' size, whatever they mean.
template <typename T>
class FixedSpool final : public Spool {
 public:
  using Spool::Spool;

  size_t CountWords() const override { return kIsWide ? 2 : 1; }

  void ReadWords(size_t word, const VisitWords& visit) const override {
    const PhysicalType type = type_.InternalType();
    const bool is_unsigned = type == PhysicalType::UINT8 || type == PhysicalType::UINT16 ||
                             type == PhysicalType::UINT32 || type == PhysicalType::UINT64;
    ChunkOf<T> values{};
    ChunkOf<uint64_t> words{};
    ForEachRecord([&](Record& record) {
      Unpack(record, values);
      for (size_t i = 0; i < record.rows; ++i) {
        if constexpr (kIsWide) {
          words[i] = word == 0 ? static_cast<uint64_t>(values[i].upper) ^ kSignBit : values[i].lower;
        } else {
          words[i] = is_unsigned ? static_cast<std::make_unsigned_t<T>>(values[i])
                                 : static_cast<uint64_t>(int64_t{values[i]}) ^ kSignBit;
        }
      }
      visit(std::span(words).first(record.rows), record.is_null);
    });
  }

 private:
  static constexpr bool kIsWide = std::is_same_v<T, hugeint_t>;
  static_assert(kIsWide || std::is_signed_v<T>, "a share's least and greatest value are signed");

  void PackValues(Share& share, const Values& values, int32_t*) override {
    const T* data = static_cast<const T*>(values.data);
    ChunkOf<T> gathered;  // NOLINT(*-member-init): it is filled before it is read.
    if (values.sources != nullptr) {
      for (size_t row = 0; row < values.rows; ++row) gathered[row] = data[values.sources[row]];
      data = gathered.data();
    }
    if constexpr (kIsWide) {
      share.pending.append(reinterpret_cast<const char*>(data), values.rows * sizeof(T));
    } else {
      WithWideInstructions([&] {
        const auto [least, greatest] = PackIntegers(std::span(data, values.rows), share.pending);
        share.least = std::min<int64_t>(share.least, least);
        share.greatest = std::max<int64_t>(share.greatest, greatest);
      });
    }
  }

  static void Unpack(Record& record, ChunkOf<T>& values) {
    if (record.in == nullptr) return;
    if constexpr (kIsWide) {
      for (size_t row = 0; row < record.rows; ++row) values[row] = Take<T>(record.in);
    } else {
      WithWideInstructions([&] { UnpackIntegers(record.in, std::span(values).first(record.rows)); });
    }
  }

  uint64_t Least() const { return std::ranges::min(shares_ | std::views::transform(&Share::least)); }

  // Rows are put in order by as few of their lowest bytes as tell the column's values apart. Most of the time goes to
  // misses of the processor's cache there.
  size_t BytesOfSlot() const {
    if (kIsWide) return sizeof(T);
    const uint64_t range =
        static_cast<uint64_t>(std::ranges::max(shares_ | std::views::transform(&Share::greatest))) - Least();
    return std::bit_ceil<size_t>((std::bit_width(range | 1) + 7) / 8);
  }

  uint64_t BytesOfAll(size_t rows) const override { return rows * (BytesOfSlot() + 1); }
  uint64_t MostBytesOf(const SortedGroup& group) const override { return BytesOfAll(group.rows); }

  void ReadWindow(std::span<const uint32_t> places, Window window, const VisitGroup& visit) const override {
    if constexpr (!kIsWide && sizeof(T) > 1) {
      const size_t bytes = BytesOfSlot();
      if (bytes == 1) return ReadWindowBy<uint8_t>(places, window, visit);
      if (bytes == 2 && sizeof(T) > 2) return ReadWindowBy<uint16_t>(places, window, visit);
      if (bytes == 4 && sizeof(T) > 4) return ReadWindowBy<uint32_t>(places, window, visit);
    }
    ReadWindowBy<T>(places, window, visit);
  }

  template <typename Slot>
  void ReadWindowBy(std::span<const uint32_t> places, Window window, const VisitGroup& visit) const {
    const auto slots = std::make_unique_for_overwrite<Slot[]>(window.rows + 1);
    Nulls nulls(*this, window);
    ChunkOf<T> values{};
    ForEachRecord([&](Record& record) {
      Unpack(record, values);
      Scatter(values.data(), &places[record.first], record.rows, window, slots.get());
      nulls.Add(record, places);
    });
    std::vector<T> widened;
    for (const SortedGroup& group : window.groups) {
      Slot* const own = &slots[group.first - window.first];
      duckdb::data_ptr_t data = duckdb::data_ptr_cast(own);
      if constexpr (!std::is_same_v<Slot, T>) {
        widened.resize(group.rows);
        const auto widen = [least = Least()](Slot low) {
          return static_cast<T>(least + static_cast<Slot>(low - least));
        };
        WithWideInstructions([&] { std::transform(own, own + group.rows, widened.begin(), widen); });
        data = duckdb::data_ptr_cast(widened.data());
      }
      duckdb::Vector sorted(type_, data);
      nulls.Mark(group, sorted);
      visit(sorted, group.rows);
    }
  }
};

// A record has its distinct texts, and each row's code among them. Rows are put in order as numbers of such entries.
class TextSpool final : public Spool {
 public:
  using Spool::Spool;

  // Zeros follow a text's bytes, so the last word is its length.
  size_t CountWords() const override { return ((KeyBytes() + 7) / 8) + 1; }

  void ReadWords(size_t word, const VisitWords& visit) const override {
    const bool is_length = word + 1 == CountWords();
    Texts texts;
    ChunkOf<uint64_t> of_entries{};
    ChunkOf<uint64_t> words{};
    ForEachRecord([&](Record& record) {
      texts.Unpack(record);
      for (size_t entry = 0; entry < texts.entries.size(); ++entry) {
        const string_t& text = texts.entries[entry];
        const size_t size = std::min<size_t>(text.GetSize(), SortKeys::kLongestKey);
        uint64_t bytes = 0;
        if (!is_length && 8 * word < size)
          std::memcpy(&bytes, text.GetData() + (8 * word), std::min<size_t>(8, size - (8 * word)));
        of_entries[entry] = is_length ? size : std::byteswap(bytes);
      }
      for (size_t row = 0; row < record.rows; ++row) words[row] = of_entries[texts.codes[row]];
      visit(std::span(words).first(record.rows), record.is_null);
    });
  }

 private:
  // Rows that are longer still make a group of their own, so they need not be told apart.
  static constexpr uint32_t kFar = 1 << 30;

  struct Texts {
    void Unpack(Record& record) {
      if (record.in == nullptr) {
        entries.assign(1, string_t(uint32_t{0}));
        codes.fill(0);
        return;
      }
      entries.resize(Take<uint16_t>(record.in));
      UnpackStrings(record.in, entries);
      WithWideInstructions([&] { UnpackIntegers(record.in, std::span(codes).first(record.rows)); });
    }

    std::vector<string_t> entries;
    ChunkOf<uint16_t> codes{};
  };

  static uint64_t BytesBeside(size_t text_size) { return text_size > string_t::INLINE_LENGTH ? text_size : 0; }

  size_t Longest() const { return std::ranges::max(shares_ | std::views::transform(&Share::longest_text)); }
  size_t KeyBytes() const { return std::min(Longest(), SortKeys::kLongestKey); }

  // A column that was read from a dictionary is coded by its entries' numbers, which is cheaper than by their bytes.
  // Without sources only runs are found, since its writer has found too few repeats for a dictionary.
  static ValueDictionary<string_t> Code(const Values& values) {
    const auto* const data = static_cast<const string_t*>(values.data);
    ValueDictionary<string_t> coded;
    auto by_source = values.sources != nullptr
                         ? ValueDictionary<duckdb::sel_t>::Of({values.sources, values.rows}, values.rows)
                         : std::nullopt;
    if (by_source) {
      coded.codes = std::move(by_source->codes);
      coded.entries.reserve(by_source->entries.size());
      for (const duckdb::sel_t source : by_source->entries) coded.entries.push_back(data[source]);
      return coded;
    }
    coded.codes.resize(values.rows);
    coded.entries.reserve(values.rows);
    for (size_t row = 0; row < values.rows; ++row) {
      const string_t& text = data[values.sources != nullptr ? values.sources[row] : row];
      if (row == 0 || !(text == coded.entries.back())) coded.entries.push_back(text);
      coded.codes[row] = static_cast<uint16_t>(coded.entries.size() - 1);
    }
    return coded;
  }

  void PackValues(Share& share, const Values& values, int32_t* text_bytes) override {
    const auto [entries, codes] = Code(values);
    for (const string_t& entry : entries) {
      share.longest_text = std::max<size_t>(share.longest_text, entry.GetSize());
      share.entry_bytes += sizeof(string_t) + BytesBeside(entry.GetSize());
    }
    WithWideInstructions([&] {
      ChunkOf<uint32_t> sizes;  // NOLINT(*-member-init): it is filled before it is read.
      for (size_t row = 0; row < values.rows; ++row) sizes[row] = entries[codes[row]].GetSize();
      for (size_t row = 0; row < values.rows && values.is_null != nullptr; ++row) sizes[row] *= 1 - values.is_null[row];
      for (size_t row = 0; row < values.rows; ++row)
        text_bytes[row] = static_cast<int32_t>(std::min(text_bytes[row] + std::min(sizes[row], kFar), kFar));
    });
    Put(static_cast<uint16_t>(entries.size()), share.pending);
    PackStrings(entries, share.pending);
    WithWideInstructions([&] { PackIntegers(std::span(codes), share.pending); });
  }

  uint64_t BytesOfAll(size_t rows) const override {
    uint64_t bytes = rows * (sizeof(uint32_t) + 1);
    for (const Share& share : shares_) bytes += share.entry_bytes;
    return bytes;
  }

  uint64_t MostBytesOf(const SortedGroup& group) const override {
    return (group.rows * (sizeof(uint32_t) + 1 + sizeof(string_t))) +
           std::min(group.text_bytes, group.rows * BytesBeside(Longest()));
  }

  void ReadWindow(std::span<const uint32_t> places, Window window, const VisitGroup& visit) const override {
    const auto slots = std::make_unique_for_overwrite<uint32_t[]>(window.rows + 1);
    // Entry 0 stands for NULLs.
    const size_t most_entries = std::min<size_t>(window.rows, BytesOfAll(0) / sizeof(string_t)) + 1;
    const auto entries = std::make_unique_for_overwrite<string_t[]>(most_entries);
    entries[0] = string_t(uint32_t{0});
    uint32_t last_entry = 0;
    duckdb::ArenaAllocator heap(duckdb::Allocator::DefaultAllocator());
    Nulls nulls(*this, window);
    Texts texts;
    ChunkOf<uint32_t> numbers{};
    ForEachRecord([&](Record& record) {
      texts.Unpack(record);
      nulls.Add(record, places);
      const uint32_t* const own_places = &places[record.first];
      // An entry is copied only if a row of the window has it.
      const bool takes_all = window.rows == places.size() && record.in != nullptr;
      std::fill_n(numbers.begin(), texts.entries.size(), takes_all ? 1 : 0);
      for (size_t row = 0; row < record.rows && !takes_all; ++row) {
        const bool is_null = !record.is_null.empty() && record.is_null[row] != 0;
        numbers[texts.codes[row]] |= window.SlotOf(own_places[row]) < window.rows && !is_null ? 1 : 0;
      }
      for (size_t entry = 0; entry < texts.entries.size(); ++entry) {
        if (numbers[entry] == 0) continue;
        string_t& text = entries[numbers[entry] = ++last_entry] = texts.entries[entry];
        if (text.IsInlined()) continue;
        text.SetPointer(static_cast<char*>(std::memcpy(heap.Allocate(text.GetSize()), text.GetData(), text.GetSize())));
      }
      for (size_t row = 0; row < record.rows; ++row) slots[window.SlotOf(own_places[row])] = numbers[texts.codes[row]];
    });
    std::vector<string_t> values;
    for (const SortedGroup& group : window.groups) {
      values.resize(group.rows);
      const uint32_t* const own = &slots[group.first - window.first];
      for (size_t row = 0; row < group.rows; ++row) values[row] = entries[own[row]];
      duckdb::Vector sorted(type_, duckdb::data_ptr_cast(values.data()));
      nulls.Mark(group, sorted);
      visit(sorted, group.rows);
    }
  }
};

}  // namespace

bool SpooledColumn::CanHold(const duckdb::LogicalType& type) { return !type.IsNested(); }

bool SpooledColumn::CanOrder(const duckdb::LogicalType& type) {
  return embedded::HasOrderKeys(type) && !type.IsFloating();
}

std::unique_ptr<SpooledColumn> SpooledColumn::For(const duckdb::LogicalType& type, const Options& options) {
  VARVE_CHECK(CanHold(type));
  if (type.InternalType() == PhysicalType::VARCHAR) return std::make_unique<TextSpool>(type, options);
  switch (duckdb::GetTypeIdSize(type.InternalType())) {
    case sizeof(int8_t):
      return std::make_unique<FixedSpool<int8_t>>(type, options);
    case sizeof(int16_t):
      return std::make_unique<FixedSpool<int16_t>>(type, options);
    case sizeof(int32_t):
      return std::make_unique<FixedSpool<int32_t>>(type, options);
    case sizeof(int64_t):
      return std::make_unique<FixedSpool<int64_t>>(type, options);
    default:
      return std::make_unique<FixedSpool<hugeint_t>>(type, options);
  }
}

}  // namespace varve::load
