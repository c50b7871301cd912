#include "catalog/stats_block.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/error.h"

namespace varve::catalog {
namespace {

// A packed column is this, the prefix, and for each row [facts] [min's size] min's rest [max's size] max's rest.
struct Layout {
  uint8_t prefix_size = 0;
  uint8_t key_size = 0;  // Of the longest key; the others are padded.
  uint8_t facts = 0;     // Of every row, unless they vary.
  bool facts_vary = false;
  bool sizes_vary = false;

  size_t rest_size() const { return key_size - prefix_size; }
  size_t row_size() const { return (facts_vary ? 1 : 0) + 2 * ((sizes_vary ? 1 : 0) + rest_size()); }
};

std::string PackColumn(std::span<const Bounds* const> rows) {
  Layout layout{.facts = rows.front()->facts};
  std::optional<std::string_view> prefix;
  const auto measure = [&](std::string_view key) {
    if (prefix && key.size() != layout.key_size) layout.sizes_vary = true;
    layout.key_size = std::max<size_t>(layout.key_size, key.size());
    prefix = key.substr(0, std::ranges::mismatch(key, prefix.value_or(key)).in1 - key.begin());
  };
  for (const Bounds* row : rows) {
    if (row->facts != layout.facts) layout.facts_vary = true;
    if (row->Has(Bounds::kHasMin)) measure(row->min.view());
    if (row->Has(Bounds::kHasMax)) measure(row->max.view());
  }
  layout.prefix_size = prefix.value_or("").size();

  std::string packed(sizeof layout + layout.prefix_size + rows.size() * layout.row_size(), '\0');
  std::memcpy(packed.data(), &layout, sizeof layout);
  char* out = std::ranges::copy(prefix.value_or(""), packed.data() + sizeof layout).out;
  const auto write = [&](const Key& key, bool known) {
    if (layout.sizes_vary) *out++ = known ? key.size : 0;
    if (known) std::ranges::copy(key.view().substr(layout.prefix_size), out);
    out += layout.rest_size();
  };
  for (const Bounds* row : rows) {
    if (layout.facts_vary) *out++ = row->facts;
    write(row->min, row->Has(Bounds::kHasMin));
    write(row->max, row->Has(Bounds::kHasMax));
  }
  return packed;
}

template <typename Visit>
void ForEachRow(const std::string& packed, size_t rows, Visit visit) {
  Layout layout;
  std::memcpy(&layout, packed.data(), sizeof layout);
  const char* in = packed.data() + sizeof layout;
  Bounds bounds{.min = {.size = layout.key_size}, .facts = layout.facts};
  std::copy_n(in, layout.prefix_size, bounds.min.bytes.data());
  bounds.max = bounds.min;
  in += layout.prefix_size;
  const auto read = [&](Key& key) {
    if (layout.sizes_vary) key.size = *in++;
    std::copy_n(in, layout.rest_size(), key.bytes.data() + layout.prefix_size);
    in += layout.rest_size();
  };
  for (size_t row = 0; row < rows; ++row) {
    if (layout.facts_vary) bounds.facts = *in++;
    read(bounds.min);
    read(bounds.max);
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
