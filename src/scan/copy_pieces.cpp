#include "scan/copy_pieces.h"

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "cache/entry_name.h"
#include "sql/copies/copy.pb.h"
#include "sql/copies/copy_columns.h"

namespace varve::scan {
namespace {

using columns::kZoneRows;
using columns::RowRange;

// Both ranges count from the row group's first row.
void Exclude(RowRange hidden, RowRange unit, ExcludedRows& excluded) {
  const uint32_t first = std::max(hidden.first, unit.first);
  const uint32_t end = std::min(hidden.end, unit.end);
  if (first < end) excluded.AddRange(first - unit.first, end - unit.first);
}

// Gives a bit for each of `rows`, which is set if it is of one of those sources. Their numbers are small, and ascend.
std::vector<uint64_t> FindRowsOf(const auto& numbers, const columns::Column& sources, RowRange rows) {
  std::vector<uint8_t> is_wanted(*numbers.rbegin() + size_t{2});
  for (const auto number : numbers) is_wanted[number] = 1;
  std::vector<uint64_t> words((rows.count() + 63) / 64);
  std::array<int64_t, kZoneRows> source{};
  for (uint32_t done = 0; done < rows.count(); done += kZoneRows) {
    const uint32_t count = std::min(kZoneRows, rows.count() - done);
    columns::DecodeIntegers(sources, {rows.first + done, count}, source.data());
    for (uint32_t first = 0; first < count; first += 64) {
      uint64_t word = 0;
      for (uint32_t row = std::min(first + 64, count); row-- > first;)
        word = 2 * word + is_wanted[std::min<uint64_t>(source[row], is_wanted.size() - 1)];
      words[(done + first) / 64] = word;
    }
  }
  return words;
}

}  // namespace

void NarrowToPiece(const columns::Unit& unit, UnitPlan& plan) {
  const auto& bounds = unit.copy->pieces(0).bounds();
  for (int i = 0; i < bounds.size(); i += 2) plan.candidates.push_back({bounds[i], bounds[i + 1]});
  plan.rows = {plan.candidates.front().first / kZoneRows * kZoneRows,
               std::min((plan.candidates.back().end + kZoneRows - 1) / kZoneRows * kZoneRows, plan.group_rows)};
}

void CopyExclusion::Apply(const columns::Unit& unit, const UnitPlan& plan, ExcludedRows& excluded) {
  // A reader that takes whole row groups is thus spared the rest.
  if (plan.candidates.empty()) {
    const auto& bounds = unit.copy->pieces(0).bounds();
    for (int i = 0; i <= bounds.size(); i += 2) {
      Exclude({i == 0 ? 0 : bounds[i - 1], i == bounds.size() ? plan.group_rows : bounds[i]}, plan.rows, excluded);
    }
  }
  if (!unit.copy->dropped_sources().empty()) ExcludeDropped(unit, plan.rows, excluded);
  if (unit.copy->masked_sources().empty()) return;
  const cache::Chunk masked = MaskedRows(unit);
  excluded.AddAll({reinterpret_cast<const uint32_t*>(masked.bytes.data()), masked.bytes.size() / sizeof(uint32_t)},
                  plan.rows.first);
}

const columns::Column& CopyExclusion::SourcesOf(const columns::Unit& unit) {
  if (!sources_) sources_ = open_(sql::kSourceColumn);
  sources_->Start({unit.file, unit.row_group});
  return sources_->Get(0);
}

void CopyExclusion::ExcludeDropped(const columns::Unit& unit, RowRange rows, ExcludedRows& excluded) {
  const columns::Column& sources = SourcesOf(unit);
  const auto is_dropped = [&](uint32_t index) {
    return std::ranges::binary_search(unit.copy->dropped_sources(), sources.ValueOf(sources.StoredCode(index)));
  };
  if (sources.is_constant()) {
    if (is_dropped(0)) Exclude(rows, rows, excluded);
  } else if (sources.run_ends.empty()) {
    excluded.AddWords(FindRowsOf(unit.copy->dropped_sources(), sources, rows));
  } else {
    for (uint32_t first = rows.first, run = sources.RunOf(first); first < rows.end; first = sources.run_ends[run++]) {
      if (is_dropped(run)) Exclude({first, sources.run_ends[run]}, rows, excluded);
    }
  }
}

// Kept, so that positions are read only after a mask has changed.
cache::Chunk CopyExclusion::MaskedRows(const columns::Unit& unit) {
  std::array<uint64_t, 2> part = {unit.row_group, 0};
  for (const auto& masked : unit.copy->masked_sources()) part[1] = MixBits(part[1] + MixBits(masked.entry().id()));
  const std::string name =
      cache::EntryName(cache::EntryKind::kPlaces, unit.file.id(), {reinterpret_cast<const char*>(&part), sizeof part});
  if (std::optional<cache::Chunk> known = cache_.Get(name)) {
    cache_.Touch(name);
    return *std::move(known);
  }
  const std::vector<uint32_t> rows = FindMaskedRows(unit);
  const memory::WorkingFor shared(memory::kNobody);
  cache::Chunk chunk =
      cache::Chunk::Of(std::string(reinterpret_cast<const char*>(rows.data()), std::span(rows).size_bytes()));
  cache_.KeepInMemory(name, chunk, {.uses = cache::Heat::kHotUses});
  return chunk;
}

std::vector<uint32_t> CopyExclusion::FindMaskedRows(const columns::Unit& unit) {
  std::vector<PositionsPtr> dead;
  for (const auto& masked : unit.copy->masked_sources()) {
    dead.resize(masked.number());
    dead.push_back(masks_.Get(masked.entry(), reads_));
  }
  const columns::Column& sources = SourcesOf(unit);
  const std::unique_ptr<columns::ColumnSource> positions = open_(sql::kPositionColumn);
  positions->Start({unit.file, unit.row_group});
  std::vector<uint32_t> masked;
  std::array<int64_t, kZoneRows> source{};
  std::array<int64_t, kZoneRows> position{};
  for (uint32_t first = 0; first < sources.rows; first += kZoneRows) {
    const columns::Rows rows{first, std::min(kZoneRows, sources.rows - first)};
    columns::DecodeIntegers(sources, rows, source.data());
    columns::DecodeIntegers(positions->Get(0), rows, position.data());
    for (uint32_t i = 0; i < rows.count; ++i) {
      if (std::cmp_less(source[i], dead.size()) && dead[source[i]] && dead[source[i]]->Contains(position[i]))
        masked.push_back(first + i);
    }
  }
  return masked;
}

}  // namespace varve::scan
