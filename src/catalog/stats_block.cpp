#include "catalog/stats_block.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/error.h"

namespace varve::catalog {
namespace {

// How the minimums of a column are stored, or its maximums: their common prefix once, then for each row the key's size,
// if those differ, and its rest, padded to the longest.
struct KeyLayout {
  uint8_t prefix_size = 0;
  uint8_t longest = 0;
  bool sizes_vary = false;

  size_t rest_size() const { return longest - prefix_size; }
  size_t row_size() const { return (sizes_vary ? 1 : 0) + rest_size(); }

  void Write(const Key& key, bool known, char*& out) const {
    if (sizes_vary) *out++ = known ? key.size : 0;
    if (known) std::ranges::copy(key.view().substr(prefix_size), out);
    out += rest_size();
  }

  Key ReadPrefix(const char*& in) const {
    Key key{.size = longest};
    std::copy_n(in, prefix_size, key.bytes.data());
    in += prefix_size;
    return key;
  }

  void ReadRest(Key& key, const char*& in) const {
    if (sizes_vary) key.size = *in++;
    std::copy_n(in, rest_size(), key.bytes.data() + prefix_size);
    in += rest_size();
  }
};

// A packed column is this, the two prefixes, and for each row its facts, if those differ, its minimum and its maximum.
struct Layout {
  KeyLayout min;
  KeyLayout max;
  uint8_t facts = 0;
  bool facts_vary = false;

  size_t row_size() const { return (facts_vary ? 1 : 0) + min.row_size() + max.row_size(); }
};
static_assert(sizeof(Layout) == 8, "Checkpoints hold these bytes.");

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

std::string PackColumn(std::span<const Bounds* const> rows) {
  Layout layout{.facts = rows.front()->facts};
  layout.facts_vary = std::ranges::any_of(rows, [&](const Bounds* row) { return row->facts != layout.facts; });
  const std::string_view min_prefix = FitKeys(rows, &Bounds::min, Bounds::kHasMin, layout.min);
  const std::string_view max_prefix = FitKeys(rows, &Bounds::max, Bounds::kHasMax, layout.max);

  std::string packed(sizeof layout + min_prefix.size() + max_prefix.size() + rows.size() * layout.row_size(), '\0');
  std::memcpy(packed.data(), &layout, sizeof layout);
  char* out = std::ranges::copy(min_prefix, packed.data() + sizeof layout).out;
  out = std::ranges::copy(max_prefix, out).out;
  for (const Bounds* row : rows) {
    if (layout.facts_vary) *out++ = row->facts;
    layout.min.Write(row->min, row->Has(Bounds::kHasMin), out);
    layout.max.Write(row->max, row->Has(Bounds::kHasMax), out);
  }
  return packed;
}

template <typename Visit>
void ForEachRow(const std::string& packed, size_t rows, Visit visit) {
  Layout layout;
  std::memcpy(&layout, packed.data(), sizeof layout);
  const char* in = packed.data() + sizeof layout;
  Bounds bounds{.min = layout.min.ReadPrefix(in), .max = layout.max.ReadPrefix(in), .facts = layout.facts};
  for (size_t row = 0; row < rows; ++row) {
    if (layout.facts_vary) bounds.facts = *in++;
    layout.min.ReadRest(bounds.min, in);
    layout.max.ReadRest(bounds.max, in);
    visit(row, bounds);
  }
}

}  // namespace

StatsRow::StatsRow(const pb::NewFile& file) {
  cells_.reserve(file.stats_size());
  for (const auto& stats : file.stats()) {
    cells_.push_back({stats.column_id(), Bounds::From(stats, file.file().row_count())});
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

StatsBlock::StatsBlock(std::span<const StatsRow> rows) : rows_(rows.size()) {
  VARVE_CHECK(rows_ <= kMaxRows);
  static constexpr Bounds kUnknown;
  std::array<std::span<const StatsRow::Cell>, kMaxRows> unread;
  for (size_t row = 0; row < rows_; ++row) unread[row] = rows[row].cells_;
  while (true) {
    std::optional<ColumnId> id;
    for (const auto cells : std::span(unread).first(rows_)) {
      if (!cells.empty() && (!id || cells.front().column < *id)) id = cells.front().column;
    }
    if (!id) break;
    std::array<const Bounds*, kMaxRows> column{};
    for (size_t row = 0; row < rows_; ++row) {
      const bool present = !unread[row].empty() && unread[row].front().column == *id;
      column[row] = present ? &unread[row].front().bounds : &kUnknown;
      if (present) unread[row] = unread[row].subspan(1);
    }
    columns_.push_back({*id, PackColumn(std::span(column).first(rows_))});
  }
  columns_.shrink_to_fit();
}

StatsBlock::StatsBlock(pb::SavedStats&& saved) : rows_(saved.rows()) {
  columns_.reserve(saved.columns_size());
  for (auto& column : *saved.mutable_columns()) columns_.push_back({column.id(), std::move(*column.mutable_packed())});
}

void StatsBlock::Save(pb::SavedStats& saved) const {
  saved.set_rows(rows_);
  for (const Column& column : columns_) {
    auto& out = *saved.add_columns();
    out.set_id(column.id);
    out.set_packed(column.packed);
  }
}

std::vector<StatsRow> StatsBlock::Unpack() const {
  std::vector<StatsRow> rows(rows_);
  for (StatsRow& row : rows) row.cells_.reserve(columns_.size());
  for (const Column& column : columns_) {
    ForEachRow(column.packed, rows_,
               [&](size_t row, const Bounds& bounds) { rows[row].cells_.push_back({column.id, bounds}); });
  }
  return rows;
}

StatsRow StatsBlock::Summarize() const {
  StatsRow summary;
  summary.cells_.reserve(columns_.size());
  for (const Column& column : columns_) {
    Bounds all = Bounds::OfNoRows();
    ForEachRow(column.packed, rows_, [&](size_t, const Bounds& bounds) { all.Include(bounds); });
    summary.cells_.push_back({column.id, all});
  }
  return summary;
}

StatsBlock::Matches StatsBlock::Judge(const Predicate& predicate) const {
  using Kind = Predicate::Kind;
  Matches matches;
  if (predicate.kind == Kind::kAnd || predicate.kind == Kind::kOr) {
    const bool all_of = predicate.kind == Kind::kAnd;
    matches.fill(all_of ? Match::kAll : Match::kNone);
    for (const Predicate& child : predicate.children) {
      const Matches part = Judge(child);
      for (size_t row = 0; row < rows_; ++row) {
        matches[row] = all_of ? std::min(matches[row], part[row]) : std::max(matches[row], part[row]);
      }
    }
    return matches;
  }
  matches.fill(Match::kSome);
  const auto column = std::ranges::lower_bound(columns_, predicate.column, {}, &Column::id);
  if (predicate.kind != Kind::kOpaque && column != columns_.end() && column->id == predicate.column) {
    ForEachRow(column->packed, rows_,
               [&](size_t row, const Bounds& bounds) { matches[row] = bounds.Judge(predicate); });
  }
  return matches;
}

}  // namespace varve::catalog
