#include "sql/engine/summary_touching.h"

#include <fmt/ranges.h>

#include "sql/summary/expression_text.h"
#include "sql/summary/integer_text.h"

namespace varve::sql {
namespace {

using catalog::ColumnId;

constexpr size_t kMostListedRows = 1 << 16;

}  // namespace

TouchingRows::Columns ColumnsOf(const pb::Summary& summary) {
  TouchingRows::Columns columns;
  for (const SummaryKey& key : summary.keys()) columns.insert(key.column_id());
  for (const Measure& measure : summary.measures()) columns.insert_range(measure.column_ids());
  return columns;
}

std::string ValueOf(ColumnId column) { return "facts." + TextOfColumn(column); }

// The first is a constant, so that a summary without keys also learns whether there are rows.
std::vector<std::string> TouchingRows::CodeTexts(const Columns& keys) const {
  std::vector<std::string> texts = {"0::BIGINT"};
  for (const ColumnId column : keys) {
    const duckdb::LogicalType type = target_.TypeOf(column);
    texts.push_back(IsTimestamp(type) ? IntegerText(ValueOf(column) + "::DATE", duckdb::LogicalType::DATE)
                                      : CodeText(ValueOf(column), type));
  }
  return texts;
}

void TouchingRows::AddRow(std::span<const int64_t> codes, const Columns& keys) {
  has_any_ = true;
  for (const auto [column, code] : std::views::zip(keys, codes.subspan(1))) {
    if (FindKey(summary_.keys(), column) != nullptr) codes_[column].push_back(code);
  }
}

void TouchingRows::Add(const Probe& rows, const Columns& keys) {
  const std::vector<std::string> texts = CodeTexts(keys);
  const auto listed = target_.Ask(
      {fmt::format("SELECT {} FROM ({}) AS facts LIMIT {}", fmt::join(texts, ", "), rows.text, kMostListedRows + 1),
       rows.inputs});
  if (listed->size() > kMostListedRows * texts.size()) return AddEachColumn(rows, keys);
  for (const auto row : *listed | std::views::chunk(texts.size())) AddRow(row, keys);
}

void TouchingRows::AddChanged(const Probe& changed, const Columns& keys, const Columns& compared) {
  std::vector<std::string> texts = CodeTexts(keys);
  const size_t sign = texts.size();
  texts.push_back("sign::BIGINT");
  const Columns own = ColumnsOf(summary_);
  std::vector<size_t> own_places = {texts.size()};
  texts.push_back(fmt::format("coalesce({}::BIGINT, -1)", ValueOf(catalog::kLoadedVersionColumn)));
  for (const ColumnId column : compared) {
    if (own.contains(column)) own_places.push_back(texts.size());
    texts.push_back(fmt::format("(hash({}::VARCHAR) >> 1)::BIGINT", ValueOf(column)));
  }
  const auto listed = target_.Ask(
      {fmt::format("SELECT {} FROM ({}) AS facts LIMIT {}", fmt::join(texts, ", "), changed.text, kMostListedRows + 1),
       changed.inputs});
  if (listed->size() > kMostListedRows * texts.size()) return AddEachColumn(changed, keys);

  struct Alike {
    int64_t gained = 0;
    std::span<const int64_t> any;
  };
  std::map<Integers, Alike> by_own_values;
  for (const std::span<const int64_t> row : *listed | std::views::chunk(texts.size())) {
    Alike& alike = by_own_values[{std::from_range, own_places | std::views::transform([&](size_t i) { return row[i]; })}];
    alike = {alike.gained + row[sign], row};
  }
  for (const Alike& alike : by_own_values | std::views::values) {
    if (alike.gained != 0) AddRow(alike.any, keys);
  }
}

void TouchingRows::AddEachColumn(const Probe& rows, const Columns& keys) {
  std::vector<ColumnId> ids = {0};
  ids.append_range(keys);
  const auto pairs = target_.Ask(
      {fmt::format(R"(
         SELECT id::BIGINT, unnest(CASE WHEN len(codes) > {} THEN ['{}'::BIGINT] ELSE codes END) FROM (
           SELECT id, list(code) AS codes FROM (
             SELECT DISTINCT unnest([{}]) AS id, unnest([{}]) AS code FROM ({}) AS facts)
           GROUP BY id))",
                   kMostListedValues, kNoInteger, fmt::join(ids, ", "), fmt::join(CodeTexts(keys), ", "), rows.text),
       rows.inputs});
  has_any_ = true;
  are_listed_ = false;
  for (const auto pair : *pairs | std::views::chunk(2)) codes_[static_cast<ColumnId>(pair[0])].push_back(pair[1]);
}

Integers TouchingRows::CodesOf(ColumnId key) const {
  Integers codes = codes_.at(key);
  std::ranges::sort(codes);
  codes.erase(std::ranges::unique(codes).begin(), codes.end());
  return codes;
}

const Integers* TouchingRows::ListOf(ColumnId key) const { return are_listed_ ? &codes_.at(key) : nullptr; }

}  // namespace varve::sql
