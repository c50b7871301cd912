#include "sql/engine/summary_touching.h"

#include <fmt/ranges.h>

#include "sql/summary/expression_text.h"
#include "sql/summary/held_rows.h"
#include "sql/summary/integer_text.h"

namespace varve::sql {
namespace {

using catalog::ColumnId;

constexpr size_t kMostListedRows = 1 << 16;

}  // namespace

Columns KeysOf(const pb::Summary& summary) {
  return {std::from_range, summary.keys() | std::views::transform(&SummaryKey::column_id)};
}

Columns ColumnsOf(const pb::Summary& summary) {
  Columns columns = KeysOf(summary);
  for (const Measure& measure : summary.measures()) columns.insert_range(measure.column_ids());
  return columns;
}

std::string ValueOf(ColumnId column) { return "facts." + TextOfColumn(column); }

std::string CodeOfKey(const SummaryTarget& target, ColumnId column) {
  const duckdb::LogicalType type = target.TypeOf(column);
  return IsTimestamp(type) ? IntegerText(ValueOf(column) + "::DATE", duckdb::LogicalType::DATE)
                           : CodeText(ValueOf(column), type);
}

// The first is a constant, so that a summary without keys also learns whether there are rows.
std::vector<std::string> TouchingRows::CodeTexts(const Columns& keys) const {
  std::vector<std::string> texts = {"0::BIGINT"};
  for (const ColumnId column : keys) texts.push_back(CodeOfKey(target_, column));
  return texts;
}

void TouchingRows::Add(const Probe& rows, const Columns& keys) {
  sources_.push_back(rows);
  const Held listed =
      target_.Share({fmt::format("SELECT {} FROM ({}) AS facts", fmt::join(CodeTexts(keys), ", "), rows.text),
                     rows.inputs, rows.held},
                    kMostListedRows);
  if (!listed) return AddEachColumn(rows, keys);
  has_any_ |= listed->size() > 0;
  for (duckdb::DataChunk& chunk : listed->rows().Chunks()) {
    for (const auto [column, codes] : std::views::zip(keys, chunk.data | std::views::drop(1))) {
      if (FindKey(summary_.keys(), column) != nullptr)
        codes_[column].append_range(std::span(duckdb::FlatVector::GetData<int64_t>(codes), chunk.size()));
    }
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
       rows.inputs, rows.held});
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

std::optional<Members> TouchingRows::MembersOf(ColumnId key) const {
  const std::string value = ValueOf(key);
  const duckdb::LogicalType type = target_.TypeOf(key);
  Members members;
  for (Probe query : sources_) {
    query.text = fmt::format("SELECT {}, {} FROM (SELECT DISTINCT {} FROM ({}) AS facts) AS facts",
                             CodeText(value, type), MemberDigestText(value, type), value, query.text);
    const Held values = target_.Share(query, kMostListedValues);
    if (!values) return std::nullopt;
    for (duckdb::DataChunk& chunk : values->rows().Chunks()) {
      for (const auto [code, digest] : std::views::zip(IntegersIn(chunk, 0), DigestsIn(chunk, 1)))
        members.emplace_back(code, digest);
    }
  }
  return members;
}

const Integers* TouchingRows::ListOf(ColumnId key) const { return are_listed_ ? &codes_.at(key) : nullptr; }

}  // namespace varve::sql
