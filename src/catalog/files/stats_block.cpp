#include "catalog/files/stats_block.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <ranges>

#include "base/error.h"
#include "catalog/sorted_ranges.h"

#include "catalog/files/masked_file.h"

namespace varve::catalog {
namespace {

// How the minimums of a column are stored, or its maximums: their common prefix once, then for each row the key's size,
// if those differ, and its rest.
struct KeyLayout {
  uint8_t prefix_size = 0;
  uint8_t longest = 0;  // Of use only if sizes do not vary.
  bool sizes_vary = false;

  // A key that is not known takes the room of the prefix alone, or of any other key if all have one size.
  void Write(const Key& key, bool known, char*& out) const {
    const uint8_t size = known ? key.size : sizes_vary ? prefix_size : longest;
    if (sizes_vary) *out++ = size;
    if (known) std::ranges::copy(key.view().substr(prefix_size), out);
    out += size - prefix_size;
  }

  bool Fits(const Key& key, bool known, const Key& prefix) const {
    if (!known) return true;
    return (sizes_vary || key.size == longest) && key.view().starts_with(prefix.view().substr(0, prefix_size));
  }

  void SkipRest(const char*& in) const {
    const uint8_t size = sizes_vary ? *in++ : longest;
    in += size - prefix_size;
  }

  Key ReadPrefix(const char*& in) const {
    Key key{.size = longest};
    std::copy_n(in, prefix_size, key.bytes.data());
    in += prefix_size;
    return key;
  }

  void ReadRest(Key& key, const char*& in) const {
    if (sizes_vary) key.size = *in++;
    std::copy_n(in, key.size - prefix_size, key.bytes.data() + prefix_size);
    in += key.size - prefix_size;
  }
};

// A packed column is this, the two prefixes, and for each row its facts, if those differ, its minimum and its maximum.
struct Layout {
  KeyLayout min;
  KeyLayout max;
  uint8_t facts = 0;
  bool facts_vary = false;
};
static_assert(sizeof(Layout) == 8, "Checkpoints hold these bytes.");

// A block is its columns, then an entry for each in the order of their IDs, then a Footer.
struct ColumnEntry {
  ColumnId id = 0;
  uint32_t offset = 0;
};

struct Footer {
  uint32_t rows = 0;
  uint32_t columns = 0;
};

template <typename Plain>
Plain ReadPlain(const char* in) {
  Plain value;
  std::memcpy(&value, in, sizeof value);
  return value;
}

template <typename Plain>
void WritePlain(const Plain& value, std::string& out) {
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

Footer FooterOf(std::string_view block) { return ReadPlain<Footer>(&block[block.size() - sizeof(Footer)]); }

auto ColumnsOf(std::string_view block) {
  const uint32_t count = FooterOf(block).columns;
  const char* entries = &block[block.size() - sizeof(Footer) - count * sizeof(ColumnEntry)];
  return std::views::iota(0U, count) | std::views::transform([entries](uint32_t i) {
           return ReadPlain<ColumnEntry>(entries + i * sizeof(ColumnEntry));
         });
}

// Returns the prefix.
std::string_view FitKeys(std::span<const Bounds* const> rows, Key Bounds::* side, Bounds::Fact known,
                         KeyLayout& layout) {
  std::optional<std::string_view> prefix;
  for (const Bounds* row : rows) {
    if (!row->Has(known)) continue;
    const std::string_view key = (row->*side).view();
    if (prefix && key.size() != layout.longest) layout.sizes_vary = true;
    layout.longest = std::max<size_t>(layout.longest, key.size());
    prefix = key.substr(0, std::ranges::mismatch(key, prefix.value_or(key)).in1 - key.begin());
    layout.prefix_size = prefix->size();
  }
  return prefix.value_or("");
}

void WriteRows(const Layout& layout, std::span<const Bounds* const> rows, std::string& block) {
  const size_t begin = block.size();
  block.resize(begin + rows.size() * sizeof(Bounds));
  char* out = block.data() + begin;
  for (const Bounds* row : rows) {
    if (layout.facts_vary) *out++ = row->facts;
    layout.min.Write(row->min, row->Has(Bounds::kHasMin), out);
    layout.max.Write(row->max, row->Has(Bounds::kHasMax), out);
  }
  block.resize(out - block.data());
}

void PackColumn(std::span<const Bounds* const> rows, std::string& block) {
  Layout layout{.facts = rows.front()->facts};
  layout.facts_vary = std::ranges::any_of(rows, [&](const Bounds* row) { return row->facts != layout.facts; });
  const std::string_view min_prefix = FitKeys(rows, &Bounds::min, Bounds::kHasMin, layout.min);
  const std::string_view max_prefix = FitKeys(rows, &Bounds::max, Bounds::kHasMax, layout.max);

  WritePlain(layout, block);
  block.append(min_prefix).append(max_prefix);
  WriteRows(layout, rows, block);
}

Blob Finish(std::string block, std::span<const ColumnEntry> columns, size_t rows) {
  for (const ColumnEntry column : columns) WritePlain(column, block);
  WritePlain(Footer(rows, columns.size()), block);
  return MakeBlob(block);
}

// Goes through one column's rows.
class ColumnReader {
 public:
  ColumnReader(std::string_view block, ColumnEntry column)
      : begin_(&block[column.offset]),
        layout_(ReadPlain<Layout>(begin_)),
        in_(begin_ + sizeof layout_),
        bounds_{.min = layout_.min.ReadPrefix(in_), .max = layout_.max.ReadPrefix(in_), .facts = layout_.facts} {}

  const Bounds& Next() {
    if (layout_.facts_vary) bounds_.facts = *in_++;
    layout_.min.ReadRest(bounds_.min, in_);
    layout_.max.ReadRest(bounds_.max, in_);
    return bounds_;
  }

  void Skip(size_t rows) {
    for (; rows > 0; --rows) {
      if (layout_.facts_vary) ++in_;
      layout_.min.SkipRest(in_);
      layout_.max.SkipRest(in_);
    }
  }

  // Writes a column of the first `kept` rows and then `more`. No row may have been read.
  void CopyWith(size_t kept, std::span<const Bounds* const> more, std::string& block) {
    if (std::ranges::all_of(more, [this](const Bounds* row) { return Fits(*row); })) {
      Skip(kept);
      block.append(begin_, in_);
      return WriteRows(layout_, more, block);
    }
    std::vector<Bounds> old(kept);
    std::vector<const Bounds*> rows;
    rows.reserve(kept + more.size());
    for (Bounds& row : old) rows.push_back(&(row = Next()));
    rows.append_range(more);
    PackColumn(rows, block);
  }

 private:
  bool Fits(const Bounds& row) const {
    return (layout_.facts_vary || row.facts == layout_.facts) &&
           layout_.min.Fits(row.min, row.Has(Bounds::kHasMin), bounds_.min) &&
           layout_.max.Fits(row.max, row.Has(Bounds::kHasMax), bounds_.max);
  }

  const char* const begin_;
  const Layout layout_;
  const char* in_;
  Bounds bounds_;
};

template <typename Visit>
void ForEachRow(std::string_view block, ColumnEntry column, Visit visit) {
  ColumnReader reader(block, column);
  for (size_t row = 0, rows = FooterOf(block).rows; row < rows; ++row) visit(row, reader.Next());
}

}  // namespace

StatsRow::StatsRow(const pb::NewFile& file) {
  cells_.reserve(file.stats_size());
  for (const auto& stats : file.stats()) {
    cells_.push_back({stats.column_id(), Bounds::From(stats, StoredRows(file.file()))});
  }
  std::ranges::stable_sort(cells_, {}, &Cell::column);
  cells_.erase(std::ranges::unique(cells_, {}, &Cell::column).begin(), cells_.end());
}

Bounds StatsRow::Find(ColumnId column) const {
  const auto cell = std::ranges::lower_bound(cells_, column, {}, &Cell::column);
  return cell != cells_.end() && cell->column == column ? cell->bounds : Bounds{};
}

void StatsRow::Set(ColumnId column, const Bounds& bounds) {
  auto cell = std::ranges::lower_bound(cells_, column, {}, &Cell::column);
  if (cell == cells_.end() || cell->column != column) cell = cells_.insert(cell, {column, {}});
  cell->bounds = bounds;
}

void StatsRow::Include(const StatsRow& other) {
  auto theirs = other.cells_.begin();
  for (Cell& cell : cells_) {
    while (theirs != other.cells_.end() && theirs->column < cell.column) ++theirs;
    if (theirs != other.cells_.end() && theirs->column == cell.column) {
      cell.bounds.Include(theirs->bounds);
    } else {
      cell.bounds = {};
    }
  }
}

StatsBlock::StatsBlock(std::span<const StatsRow> rows) {
  VARVE_CHECK(rows.size() <= kMaxRows);
  static constexpr Bounds kUnknown;
  std::array<std::span<const StatsRow::Cell>, kMaxRows> unread;
  for (size_t row = 0; row < rows.size(); ++row) unread[row] = rows[row].cells_;
  std::string block;
  std::vector<ColumnEntry> columns;
  while (true) {
    std::optional<ColumnId> id;
    for (const auto cells : std::span(unread).first(rows.size())) {
      if (!cells.empty() && (!id || cells.front().column < *id)) id = cells.front().column;
    }
    if (!id) break;
    std::array<const Bounds*, kMaxRows> column{};
    for (size_t row = 0; row < rows.size(); ++row) {
      const bool present = !unread[row].empty() && unread[row].front().column == *id;
      column[row] = present ? &unread[row].front().bounds : &kUnknown;
      if (present) unread[row] = unread[row].subspan(1);
    }
    columns.emplace_back(*id, block.size());
    PackColumn(std::span(column).first(rows.size()), block);
  }
  blob_ = Finish(std::move(block), columns, rows.size());
}

StatsBlock StatsBlock::WithMoreRows(std::span<const StatsRow> more) const {
  VARVE_CHECK(rows() + more.size() <= kMaxRows);
  auto columns = std::ranges::to<std::vector>(ColumnsOf(*blob_));
  const auto has_same_columns = [&](const StatsRow& row) {
    return std::ranges::equal(row.cells_, columns, {}, &StatsRow::Cell::column, &ColumnEntry::id);
  };
  if (!std::ranges::all_of(more, has_same_columns)) {
    std::vector<StatsRow> all = Unpack();
    all.append_range(more);
    return StatsBlock(all);
  }
  std::string block;
  block.reserve(2 * blob_->size());
  std::vector<const Bounds*> added(more.size());
  for (size_t i = 0; i < columns.size(); ++i) {
    std::ranges::transform(more, added.begin(), [i](const StatsRow& row) { return &row.cells_[i].bounds; });
    ColumnReader reader(*blob_, columns[i]);
    columns[i].offset = block.size();
    reader.CopyWith(rows(), added, block);
  }
  return StatsBlock(Finish(std::move(block), columns, rows() + more.size()));
}

StatsBlock StatsBlock::WithWiderLastRow(const StatsRow& more) const {
  auto columns = std::ranges::to<std::vector>(ColumnsOf(*blob_));
  std::string block;
  block.reserve(2 * blob_->size());
  for (ColumnEntry& column : columns) {
    ColumnReader reader(*blob_, column);
    ColumnReader last = reader;
    last.Skip(rows() - 1);
    Bounds wider = last.Next();
    wider.Include(more.Find(column.id));
    column.offset = block.size();
    reader.CopyWith(rows() - 1, std::array<const Bounds*, 1>{&wider}, block);
  }
  return StatsBlock(Finish(std::move(block), columns, rows()));
}

size_t StatsBlock::rows() const { return FooterOf(*blob_).rows; }

std::vector<StatsRow> StatsBlock::Unpack() const {
  const auto columns = ColumnsOf(*blob_);
  std::vector<StatsRow> unpacked(rows());
  for (StatsRow& row : unpacked) row.cells_.reserve(columns.size());
  for (const ColumnEntry column : columns) {
    ForEachRow(*blob_, column,
               [&](size_t row, const Bounds& bounds) { unpacked[row].cells_.push_back({column.id, bounds}); });
  }
  return unpacked;
}

std::vector<Bounds> StatsBlock::Unpack(ColumnId column) const {
  std::vector<Bounds> unpacked(rows());
  for (const ColumnEntry entry : ColumnsOf(*blob_)) {
    if (entry.id == column)
      ForEachRow(*blob_, entry, [&](size_t row, const Bounds& bounds) { unpacked[row] = bounds; });
  }
  return unpacked;
}

StatsRow StatsBlock::Summarize() const {
  const auto columns = ColumnsOf(*blob_);
  StatsRow summary;
  summary.cells_.reserve(columns.size());
  for (const ColumnEntry column : columns) {
    Bounds all = Bounds::OfNoRows();
    ForEachRow(*blob_, column, [&](size_t, const Bounds& bounds) { all.Include(bounds); });
    summary.cells_.push_back({column.id, all});
  }
  return summary;
}

StatsBlock::Matches StatsBlock::Judge(const Predicate& predicate) const {
  using Kind = Predicate::Kind;
  Matches matches;
  if (IsGroup(predicate)) {
    const bool all_of = predicate.kind == Kind::kAnd;
    matches.fill(all_of ? Match::kAll : Match::kNone);
    for (const Predicate& child : predicate.children) {
      const Matches part = Judge(child);
      for (size_t row = 0; row < kMaxRows; ++row) {
        matches[row] = all_of ? std::min(matches[row], part[row]) : std::max(matches[row], part[row]);
      }
    }
    return matches;
  }
  matches.fill(Match::kSome);
  const auto columns = ColumnsOf(*blob_);
  const auto column =
      std::ranges::lower_bound(columns, predicate.column, {}, [](ColumnEntry entry) { return entry.id; });
  if (predicate.kind != Kind::kOpaque && column != columns.end() && (*column).id == predicate.column) {
    size_t near = 0;
    ForEachRow(*blob_, *column,
               [&](size_t row, const Bounds& bounds) { matches[row] = bounds.Judge(predicate, near); });
  }
  return matches;
}

}  // namespace varve::catalog
