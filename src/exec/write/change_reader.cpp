#include "exec/write/change_reader.h"

#include <ranges>

#include "embedded/instance.h"
#include "embedded/order_key.h"
#include "sql/wire/batch.h"

namespace varve::exec {
namespace {

using duckdb::FlatVector;
using duckdb::idx_t;

constexpr size_t kMaxChangeBytes = 32 << 20;
constexpr size_t kMostKeys = 1 << 18;
// They are logged with the commit.
constexpr size_t kMostKeyRanges = 128;

enum : uint8_t { kFile, kRow, kAction, kFirstValue };

// Where each range of the sorted keys ends. They leave the widest gaps out, so that a few old keys among many recent
// ones do not stand for all between them.
std::vector<size_t> RangeEnds(const std::vector<std::string>& keys) {
  if (keys.empty()) return {};
  const size_t shared = std::ranges::mismatch(keys.front(), keys.back()).in1 - keys.front().begin();
  std::vector<__uint128_t> places(keys.size());
  for (auto [place, key] : std::views::zip(places, keys)) {
    for (size_t i = shared; i < shared + sizeof place; ++i)
      place = place << 8 | (i < key.size() ? static_cast<uint8_t>(key[i]) : 0);
  }
  auto ends = std::ranges::to<std::vector>(std::views::iota(size_t{1}, keys.size()));
  const size_t count = std::min(ends.size(), kMostKeyRanges - 1);
  std::ranges::nth_element(ends, ends.begin() + count, std::greater(),
                           [&](size_t end) { return places[end] - places[end - 1]; });
  ends.resize(count);
  ends.push_back(keys.size());
  std::ranges::sort(ends);
  return ends;
}

catalog::Predicate RangesOf(catalog::ColumnId column, std::vector<std::string> keys, bool or_null) {
  using catalog::Predicate;
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  Predicate ranges{.kind = Predicate::Kind::kOr};
  for (size_t begin = 0; const size_t end : RangeEnds(keys)) {
    const auto some = std::span(keys).first(end).subspan(std::exchange(begin, end));
    if (std::max(some.front().size(), some.back().size()) > embedded::kMaxBoundBytes) return {};
    ranges.children.push_back({.kind = Predicate::Kind::kRange,
                               .column = column,
                               .lower = Predicate::Bound{some.front()},
                               .upper = Predicate::Bound{some.back()}});
  }
  if (or_null) ranges.children.push_back({.kind = Predicate::Kind::kIsNull, .column = column});
  return ranges;
}

}  // namespace

catalog::Predicate ReadKeys(sql::Cursor& rows, const std::vector<sql::ChangeScan::KeyColumn>& columns) {
  return embedded::IntoDuckDb([&] {
    catalog::Predicate all{.kind = catalog::Predicate::Kind::kAnd};
    std::vector<std::vector<std::string>> keys(columns.size());
    size_t count = 0;
    while (const duckdb::DataChunk* chunk = rows.NextChunk()) {
      count += chunk->size();
      if (count > kMostKeys) return all;
      for (auto [values, listed] : std::views::zip(chunk->data, keys)) {
        for (idx_t row = 0; row < chunk->size(); ++row) {
          const duckdb::Value key = values.GetValue(row);
          if (!key.IsNull())
            listed.emplace_back(std::string_view(embedded::OrderKey(key)).substr(0, embedded::kMaxBoundBytes + 1));
        }
      }
    }
    for (auto [column, listed] : std::views::zip(columns, keys)) {
      const bool or_null = column.null_matches && listed.size() < count;
      all.children.push_back(RangesOf(column.id, std::move(listed), or_null));
    }
    return all;
  });
}

struct ChangeReader::State {
  // Whether there is a row at `next`.
  bool Fill() {
    while (!ended && (chunk == nullptr || next == chunk->size())) {
      chunk = cursor.NextChunk();
      next = 0;
      ended = chunk == nullptr;
      if (!ended) chunk->Flatten();
    }
    return !ended;
  }

  // Of the row at `next`; empty at an inserted row and at the end.
  std::optional<catalog::FileId> File() {
    if (!Fill() || FlatVector::IsNull(chunk->data[kFile], next)) return std::nullopt;
    return FlatVector::GetData<int64_t>(chunk->data[kFile])[next];
  }

  // The selected rows of the chunk, from its column `first` on.
  duckdb::DataChunk& Select(size_t first, const duckdb::SelectionVector& rows, idx_t count) {
    selected.Destroy();
    for (duckdb::Vector& column : chunk->data | std::views::drop(first))
      selected.data.emplace_back(column, rows, count);
    selected.SetCapacity(STANDARD_VECTOR_SIZE);
    selected.SetCardinality(count);
    return selected;
  }

  // Takes the chunk's further rows of `file`, each row of it once.
  duckdb::DataChunk& Take(catalog::FileId file, FileChanges& changes) {
    const auto* numbers = FlatVector::GetData<int64_t>(chunk->data[kRow]);
    const auto* actions = FlatVector::GetData<int32_t>(chunk->data[kAction]);
    duckdb::SelectionVector taken(STANDARD_VECTOR_SIZE);
    idx_t count = 0;
    for (; next < chunk->size() && File() == file; ++next) {
      if (std::cmp_less(numbers[next], untouched_from)) {
        if (!scan.shape.refuses_repeats()) continue;
        throw Error("21000", "MERGE would change a row twice, because several rows of its source match that row");
      }
      untouched_from = numbers[next] + 1;
      ++(scan.shape.actions(actions[next]).deletes() ? changes.deleted : changes.updated);
      changes.positions.push_back(numbers[next]);
      taken.set_index(count++, next);
    }
    return Select(kRow, taken, count);
  }

  FileChanges Read(catalog::FileId file) {
    FileChanges changes;
    *changes.input.mutable_file() = scan.scanned.at(file).file;
    changes.input.set_begin_row(untouched_from);
    const auto types = chunk->GetTypes();
    sql::BatchWriter batch(duckdb::Allocator::DefaultAllocator(), {types.begin() + kRow, types.end()});
    while (File() == file && batch.Measure() < kMaxChangeBytes) batch.Append(Take(file, changes));
    changes.input.set_changes(batch.Finish());
    changes.input.set_end_row(untouched_from);
    if (File() != file) {
      changes.input.set_end_row(catalog::StoredRows(changes.input.file()));
      untouched_from = 0;
    }
    return changes;
  }

  duckdb::DataChunk* NextInserted() {
    if (!Fill()) return nullptr;
    const idx_t first = std::exchange(next, chunk->size());
    return &Select(kFirstValue, duckdb::SelectionVector(first, next - first), next - first);
  }

  sql::Cursor& cursor;
  const sql::ChangeScan& scan;
  duckdb::DataChunk* chunk = nullptr;
  idx_t next = 0;
  bool ended = false;
  uint64_t untouched_from = 0;  // In the current file.
  duckdb::DataChunk selected;
};

ChangeReader::ChangeReader(sql::Cursor& rows, const sql::ChangeScan& scan)
    : state_(std::make_unique<State>(rows, scan)) {}

ChangeReader::~ChangeReader() = default;

std::optional<FileChanges> ChangeReader::Next() {
  return embedded::IntoDuckDb(
      [&] { return state_->File().transform([&](catalog::FileId file) { return state_->Read(file); }); });
}

std::optional<load::RowSource> ChangeReader::InsertedRows() {
  if (!state_->Fill()) return std::nullopt;
  return [&state = *state_] { return state.NextInserted(); };
}

}  // namespace varve::exec
