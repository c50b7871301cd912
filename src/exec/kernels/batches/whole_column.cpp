#include "exec/kernels/batches/whole_column.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

#include "columns/integers.h"
#include "exec/kernels/batches/in_blocks.h"
#include "exec/kernels/batches/large_array.h"
#include "exec/kernels/batches/values.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;
using columns::Encoding;

bool HasValue(const Column& piece) { return piece.nulls < piece.rows; }

// Where each piece starts, and where the last ends.
std::vector<size_t> StartsOf(std::span<const Column> pieces) {
  std::vector<size_t> starts = {0};
  for (const Column& piece : pieces) starts.push_back(starts.back() + piece.rows);
  return starts;
}

// For each piece, calls `new_work()(piece, rows, count, place)` with batches of its rows, which go to `place`.
void ForEachBatch(std::span<const Column> pieces, const auto& new_work) {
  const std::vector<size_t> starts = StartsOf(pieces);
  InParallel(pieces.size(), ThreadsFor(starts.back()), [&](size_t piece, size_t) {
    auto work = new_work();
    Buffer rows;
    for (size_t first = 0; first < pieces[piece].rows; first += kBatchRows) {
      const size_t count = std::min(kBatchRows, pieces[piece].rows - first);
      std::iota(rows.get(), rows.get() + count, static_cast<int64_t>(first));
      work(piece, Integers{.values = rows.get(), .ascends = true}, count, starts[piece] + first);
    }
  });
}

// Text that is nearly all distinct is found out early. Merging takes one thread, so very many entries do not repay it.
bool FitsDictionary(uint64_t entries, uint64_t rows_seen, uint64_t rows) {
  constexpr uint64_t kAlwaysFit = 64;
  constexpr uint64_t kEnoughToJudge = 1 << 16;
  constexpr uint64_t kMostEntries = 1 << 20;
  if (entries >= kEnoughToJudge && entries * 10 > rows_seen * 9) return false;
  return entries <= kAlwaysFit || entries <= std::min(rows * 3 / 4, kMostEntries);
}

}  // namespace

void WholeColumn::NewData(size_t bytes_per_row) {
  width = bytes_per_row;
  data_ = NewLargeArray<char>(size_t{rows} * width);
  data = data_.get();
}

void WholeColumn::NewCodes(uint64_t greatest) {
  max_code = greatest;
  NewData(greatest == 0 ? 0 : std::bit_ceil(static_cast<unsigned>(std::bit_width(greatest) + 7) / 8));
}

void WholeColumn::NewStrings(uint32_t count, const auto& text_of) {
  std::vector<uint64_t> starts(count / kBlockRows + 2);
  InBlocks(count, [&](size_t begin, size_t end) {
    uint64_t bytes = 0;
    for (size_t i = begin; i < end; ++i) bytes += text_of(i).size();
    starts[begin / kBlockRows + 1] = bytes;
  });
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  if (starts.back() > max_text_bytes_) throw Error(sqlstate::kOutOfMemory, "a join's side has too much text");
  offsets_ = NewLargeArray<uint32_t>(size_t{count} + 1);
  text_ = NewLargeArray<char>(starts.back());
  offsets_[0] = 0;
  InBlocks(count, [&](size_t begin, size_t end) {
    char* to = text_.get() + starts[begin / kBlockRows];
    for (size_t i = begin; i < end; ++i) {
      to = std::ranges::copy(text_of(i), to).out;
      offsets_.get()[i + 1] = to - text_.get();
    }
  });
  strings = {count, offsets_.get(), text_.get()};
}

void WholeColumn::JoinValidity(std::span<const Column> pieces) {
  if (nulls == 0) return;
  validity_ = NewLargeArray<uint64_t>(rows / 64 + 2);
  uint64_t* words = validity_.get();
  std::fill_n(words, rows / 64 + 2, ~uint64_t{0});
  validity = words;
  for (size_t start = 0; const Column& piece : pieces) {
    for (size_t row = 0; piece.validity != nullptr && row < piece.rows; row += 64) {
      const uint64_t absent = ~piece.validity[row / 64] & ~uint64_t{0} >> (64 - std::min<size_t>(piece.rows - row, 64));
      words[(start + row) / 64] &= ~(absent << start % 64);
      words[(start + row) / 64 + 1] &= ~(absent >> 1 >> (63 - start % 64));
    }
    start += piece.rows;
  }
}

void WholeColumn::JoinCodes(std::span<const Column> pieces, const auto& recode) {
  if (width == 0) return;
  columns::WithUnsigned(width, [&]<typename Code>(Code) {
    ForEachBatch(pieces, [&] {
      return [&, room = IntegerRoom()](size_t piece, const Integers& at, size_t count, size_t place) mutable {
        Code* to = reinterpret_cast<Code*>(data_.get()) + place;
        const Column& from = pieces[piece];
        if (!HasValue(from)) return static_cast<void>(std::fill_n(to, count, 0));
        const int64_t* codes = from.has_codes() ? ReadCodes(from, at, count, room).values : at.values;
        std::transform(codes, codes + count, to, recode(piece));
      };
    });
  });
}

void WholeColumn::JoinOffsets(std::span<const Column> pieces) {
  auto valued = pieces | std::views::filter(HasValue);
  if (valued.empty()) return NewCodes(0);
  base = std::ranges::min(valued | std::views::transform(&Column::min));
  const auto distance = [&](int64_t value) { return static_cast<uint64_t>(value) - static_cast<uint64_t>(base); };
  step = 0;
  for (const Column& piece : valued)
    step = std::gcd(std::gcd(step, distance(piece.min())), piece.max_code != 0 ? piece.step : 0);
  step = std::max<uint64_t>(step, 1);
  NewCodes(distance(std::ranges::max(valued | std::views::transform(&Column::max))) / step);
  JoinCodes(pieces, [&](size_t piece) {
    return [first = distance(pieces[piece].base) / step, factor = pieces[piece].step / step](uint64_t code) {
      return first + code * factor;
    };
  });
}

bool WholeColumn::JoinDictionaries(std::span<const Column> pieces) {
  absl::flat_hash_map<std::string_view, uint32_t> numbers;
  std::vector<std::vector<uint32_t>> numbers_of(pieces.size());
  uint64_t rows_seen = 0;
  for (const auto [piece, numbered] : std::views::zip(pieces, numbers_of)) {
    numbered.resize(HasValue(piece) ? piece.strings.count : 0);
    for (uint32_t i = 0; i < numbered.size(); ++i) {
      if (!piece.has_codes() && !piece.IsValid(i)) continue;
      numbered[i] = numbers.try_emplace(piece.strings[i], numbers.size()).first->second;
    }
    rows_seen += piece.rows;
    if (!FitsDictionary(numbers.size(), rows_seen, rows)) return false;
  }
  if (numbers.empty()) numbers[""] = 0;
  std::vector<std::pair<std::string_view, uint32_t>> entries(numbers.begin(), numbers.end());
  std::ranges::sort(entries);
  std::vector<uint32_t> code_of(entries.size());
  for (uint32_t code = 0; code < entries.size(); ++code) code_of[entries[code].second] = code;
  encoding = Encoding::kDictionary;
  NewStrings(entries.size(), [&](size_t code) { return entries[code].first; });
  NewCodes(entries.size() - 1);
  JoinCodes(pieces,
            [&](size_t piece) { return [&, piece](uint64_t code) { return code_of[numbers_of[piece][code]]; }; });
  return true;
}

void WholeColumn::JoinStrings(std::span<const Column> pieces) {
  const std::vector<size_t> starts = StartsOf(pieces);
  encoding = Encoding::kPlain;
  NewStrings(rows, [&](size_t place) {
    const size_t number = std::ranges::upper_bound(starts, place) - starts.begin() - 1;
    const Column& piece = pieces[number];
    const uint32_t row = place - starts[number];
    return piece.IsValid(row) ? piece.strings[piece.has_codes() ? piece.CodeAt(row) : row] : std::string_view();
  });
}

void WholeColumn::JoinValues(std::span<const Column> pieces, const duckdb::LogicalType& type) {
  encoding = Encoding::kPlain;
  NewData(duckdb::GetTypeIdSize(type.InternalType()));
  ForEachBatch(pieces, [&] {
    return [&, scratch = IntegerRoom(), room = VectorRoom()](size_t piece, const Integers& at, size_t count,
                                                             size_t place) mutable {
      duckdb::Vector& values = room.Fresh(type);
      ReadVector(pieces[piece], at, count, scratch, values);
      std::memcpy(data_.get() + place * width, values.GetData(), count * width);
    };
  });
}

WholeColumn WholeColumn::Of(std::span<const Column> pieces, const duckdb::LogicalType& type, bool wants_dictionary,
                            size_t max_text_bytes) {
  WholeColumn whole;
  whole.max_text_bytes_ = std::min<size_t>(max_text_bytes, UINT32_MAX);
  for (const Column& piece : pieces) {
    whole.rows += piece.rows;
    whole.nulls += piece.nulls;
  }
  whole.JoinValidity(pieces);
  if (type.InternalType() == duckdb::PhysicalType::VARCHAR) {
    if (!wants_dictionary || !whole.JoinDictionaries(pieces)) whole.JoinStrings(pieces);
  } else if (std::ranges::all_of(pieces, [](const Column& piece) { return piece.encoding == Encoding::kOffsets; })) {
    whole.JoinOffsets(pieces);
  } else {
    whole.JoinValues(pieces, type);
  }
  return whole;
}

WholeColumn WholeColumn::Counting(int64_t first, uint32_t rows) {
  WholeColumn whole;
  whole.rows = rows;
  whole.base = first;
  whole.NewCodes(rows - 1);
  if (whole.width == 0) return whole;
  columns::WithUnsigned(whole.width, [&]<typename Code>(Code) {
    Code* codes = reinterpret_cast<Code*>(whole.data_.get());
    std::iota(codes, codes + rows, Code{0});
  });
  return whole;
}

WholeColumn WholeColumn::Reordered(std::span<const int32_t> sources) const {
  WholeColumn whole = *this;
  whole.rows = sources.size();
  const auto source_of = [&](size_t row) { return static_cast<size_t>(std::max(sources[row], 0)); };
  if (nulls != 0) {
    whole.validity_ = NewLargeArray<uint64_t>(whole.rows / 64 + 2);
    uint64_t* words = whole.validity_.get();
    std::fill_n(words, whole.rows / 64 + 2, 0);
    InBlocks(whole.rows, [&](size_t begin, size_t end) {
      for (size_t row = begin; row < end; ++row) words[row / 64] |= uint64_t{IsValid(source_of(row))} << row % 64;
    });
    whole.nulls = whole.rows - simd::CountBits(words, whole.rows / 64 + 1);
    whole.validity = whole.nulls != 0 ? words : nullptr;
  }
  if (!has_codes() && text_)
    whole.NewStrings(whole.rows,
                     [&](size_t row) { return sources[row] >= 0 ? strings[sources[row]] : std::string_view(); });
  if (width == 0) return whole;
  whole.NewData(width);
  const auto gather = [&]<typename Item>(Item) {
    InBlocks(whole.rows, [&](size_t begin, size_t end) {
      Item* to = reinterpret_cast<Item*>(whole.data_.get());
      for (size_t row = begin; row < end; ++row) to[row] = data_as<Item>()[source_of(row)];
    });
  };
  width > sizeof(uint64_t) ? gather(std::array<uint64_t, 2>()) : columns::WithUnsigned(width, gather);
  return whole;
}

size_t WholeColumn::bytes() const {
  const size_t text = text_ ? strings.count * sizeof(uint32_t) + strings.offsets[strings.count] : 0;
  return sizeof(WholeColumn) + size_t{rows} * width + (validity_ ? rows / 8 : 0) + text;
}

}  // namespace varve::exec::kernels
