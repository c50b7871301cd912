#include "sql/copies/copy_index.h"

#include <algorithm>
#include <span>

#include "base/error.h"
#include "base/require.h"
#include "embedded/order_key.h"

namespace varve::sql {
namespace {

using catalog::Predicate;
using Ranges = std::vector<CopyRows>;

std::string_view Cut(std::string_view key) { return key.substr(0, embedded::kMaxBoundBytes); }

uint64_t CountRows(const pb::CopyFacts& facts) {
  return std::ranges::fold_left(facts.row_group_rows(), uint64_t{0}, std::plus());
}

// Takes both bounds as inclusive.
CopyRows RowsBetween(const pb::CopyFacts& facts, const Predicate& range) {
  const auto& keys = facts.mark_keys();
  const auto row_of = [&](auto mark) {
    return mark == keys.end() ? facts.first_null_row() : facts.mark_rows(static_cast<int>(mark - keys.begin()));
  };
  CopyRows rows{0, facts.first_null_row()};
  if (range.lower) {
    // An equal mark that was cut may stand for a higher value.
    const std::string_view key = Cut(range.lower->key);
    const auto after = key.size() == embedded::kMaxBoundBytes ? std::lower_bound(keys.begin(), keys.end(), key)
                                                              : std::upper_bound(keys.begin(), keys.end(), key);
    if (after != keys.begin()) {
      // Marks that are further apart enclose a single value.
      const bool is_past_it = *(after - 1) < key && row_of(after) - row_of(after - 1) > facts.step();
      rows.first = row_of(is_past_it ? after : after - 1);
    }
  }
  if (range.upper) rows.end = row_of(std::upper_bound(keys.begin(), keys.end(), Cut(range.upper->key)));
  return rows;
}

Ranges Merged(Ranges ranges) {
  std::ranges::sort(ranges, {}, &CopyRows::first);
  Ranges merged;
  for (const CopyRows rows : ranges) {
    if (rows.first >= rows.end) continue;
    if (merged.empty() || merged.back().end < rows.first) merged.push_back(rows);
    merged.back().end = std::max(merged.back().end, rows.end);
  }
  return merged;
}

Ranges Gaps(const Ranges& ranges, uint64_t all) {
  Ranges gaps;
  uint64_t next = 0;
  for (const CopyRows rows : ranges) gaps.push_back({std::exchange(next, rows.end), rows.first});
  gaps.push_back({next, all});
  return gaps;
}

Ranges Find(const pb::CopyFacts& facts, uint64_t all, catalog::ColumnId column, const Predicate& condition) {
  using enum Predicate::Kind;
  if (condition.kind == kAnd || condition.kind == kOr) {
    // An intersection is what the union of the gaps leaves.
    Ranges united;
    for (const Predicate& child : condition.children) {
      const Ranges rows = Find(facts, all, column, child);
      united.append_range(condition.kind == kOr ? rows : Gaps(rows, all));
    }
    united = Merged(std::move(united));
    return condition.kind == kOr ? united : Merged(Gaps(united, all));
  }
  if (condition.kind == kOpaque || condition.column != column) return {{0, all}};
  return Merged({condition.kind == kIsNull ? CopyRows{facts.first_null_row(), all} : RowsBetween(facts, condition)});
}

}  // namespace

void CopyMarker::AddRun(uint64_t end, const std::optional<std::string>& key) {
  if (key) {
    facts_.add_mark_keys(Cut(*key));
    facts_.add_mark_rows(facts_.first_null_row());
  }
  facts_.set_first_null_row(end);
}

const pb::CopyFacts& FactsOfCopy(const catalog::DerivedPart& part) {
  return part.Decoded([](const catalog::pb::DerivedPart& stored) {
    pb::CopyFacts facts;
    VARVE_REQUIRE(facts.ParseFromString(stored.facts()));
    return facts;
  });
}

double ShareOfNulls(const pb::CopyFacts& facts) {
  return 1 - static_cast<double>(facts.first_null_row()) / static_cast<double>(CountRows(facts));
}

Ranges FindCopyRows(const pb::CopyFacts& facts, catalog::ColumnId column, const Predicate& condition) {
  return Find(facts, CountRows(facts), column, condition);
}

std::vector<pb::CopyReading> ReadingsOf(const catalog::pb::DerivedPart& part, const pb::CopyFacts& facts,
                                        const Ranges& rows) {
  std::vector<pb::CopyReading> readings;
  std::span<const CopyRows> left = rows;
  CopyRows group;
  int number = 0;
  for (const catalog::pb::NewFile& stored : part.files()) {
    for (uint32_t row_group = 0; row_group < stored.file().row_groups() && !left.empty(); ++row_group) {
      group = {group.end, group.end + facts.row_group_rows(number++)};
      if (left.front().first >= group.end) continue;
      if (readings.empty() || readings.back().file().id() != stored.file().id())
        *readings.emplace_back().mutable_file() = stored.file();
      pb::CopyReading::Piece& piece = *readings.back().add_pieces();
      piece.set_row_group(row_group);
      for (; !left.empty() && left.front().first < group.end; left = left.subspan(1)) {
        piece.add_bounds(std::max(left.front().first, group.first) - group.first);
        piece.add_bounds(std::min(left.front().end, group.end) - group.first);
        if (left.front().end > group.end) break;
      }
    }
  }
  return readings;
}

uint64_t RowsOf(const pb::CopyReading& reading) {
  uint64_t rows = 0;
  for (const pb::CopyReading::Piece& piece : reading.pieces()) {
    for (int i = 0; i < piece.bounds_size(); i += 2) rows += piece.bounds(i + 1) - piece.bounds(i);
  }
  return rows;
}

catalog::pb::DataFile EntryOf(const pb::CopyReading& reading) {
  catalog::pb::DataFile entry;
  entry.set_id(reading.file().id());
  entry.set_row_groups(reading.pieces_size());
  entry.set_row_count(RowsOf(reading));
  entry.set_bytes(1 + reading.file().bytes() * entry.row_count() / reading.file().row_count());
  entry.set_copy_reading(reading.SerializeAsString());
  return entry;
}

}  // namespace varve::sql
