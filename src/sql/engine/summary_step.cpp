#include "sql/engine/summary_step.h"

#include <fmt/ranges.h>

#include "catalog/files/table_files.h"
#include "catalog/find_column.h"
#include "sql/engine/summary_changes.h"
#include "sql/engine/summary_pieces.h"
#include "sql/engine/summary_touched.h"
#include "sql/hidden_columns.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/integer_text.h"

namespace varve::sql {
namespace {

using catalog::ColumnId;
using Texts = std::vector<std::string>;

class StepFinder {
 public:
  StepFinder(const SummaryTarget& target, const SummaryAndState& from, std::span<const SummaryAndState> round)
      : target_(target), summary_(from.summary), name_(from.state.stored.state()), round_(round) {
    step_.facts = FactsOf(from.state);
    for (const SummaryAndState& each : round) columns_.insert_range(ColumnsOf(each.summary));
  }

  std::optional<SummaryStep> Find(const catalog::Table* held) && {
    const catalog::Table& table = target_.table();
    const uint64_t tail_rows = table.Count(ToPredicate(RegionOfTail(name_))).rows;
    if (tail_rows > 0 || !table.files().committed) step_.tail = TailText(name_);
    const std::optional<Probe> changed = ChangedRows(target_, name_, columns_, held);
    if (!changed || (!IsOnePiece(table) && table.row_count() > 2 * name_.rows())) return std::nullopt;
    if (!changed->text.empty()) touching_.AddChanged(*changed, KeyColumns(), columns_);
    if (!AddMovedMembers()) return std::nullopt;
    for (const ColumnId counted : CountedColumns(summary_)) AddCountedValues(counted, *changed);
    if (touching_.empty()) return std::move(step_);
    std::optional<std::string> touched = TouchedText(target_, summary_, touching_, look_ups_);
    if (!touched) return std::nullopt;
    step_.touched = *std::move(touched);
    return std::move(step_);
  }

 private:
  // Returns those of the round's summaries that look up a column, or of all if it is 0.
  TouchingRows::Columns KeyColumns(ColumnId looked_up = 0) const {
    TouchingRows::Columns columns;
    for (const SummaryAndState& each : round_) {
      const SummaryKey* key = FindKey(each.summary.keys(), looked_up);
      if (looked_up == 0 || (key != nullptr && !key->look_ups().empty()))
        columns.insert_range(each.summary.keys() | std::views::transform(&SummaryKey::column_id));
    }
    return columns;
  }

  Probe RowsWhere(const std::string& condition) const {
    return {fmt::format("SELECT * FROM {} WHERE {}", FactsText(target_.definition()), condition)};
  }

  // Returns false if they cannot be told.
  bool AddMovedMembers() {
    for (const SummaryKey& key : summary_.keys()) {
      for (const SummaryLookUp& look_up : key.look_ups()) {
        auto before = target_.ClassesOf(key, look_up, name_);
        auto after = target_.ClassesNow(key, look_up);
        if (!before || !after) return false;
        const ColumnId column = key.column_id();
        const auto& moved = look_ups_.emplace_back(column, look_up, std::move(before), std::move(after)).change.moved();
        if (moved.empty()) continue;
        if (moved.size() > kMostListedValues || moved.front() == kNoInteger) return false;
        touching_.Add(RowsWhere(AmongText(ValueOf(column), target_.TypeOf(column), moved)), KeyColumns(column));
      }
    }
    return true;
  }

  // New and changed rows may make a value span a key. And a cell must not get a second piece with a value that it has.
  void AddCountedValues(ColumnId counted, const Probe& changed) {
    Texts sources;
    if (!changed.text.empty())
      sources.push_back(fmt::format("SELECT {} FROM ({}) AS facts", ValueOf(counted), changed.text));
    if (!step_.tail.empty())
      sources.push_back(
          fmt::format("SELECT {} FROM {} WHERE {}", ValueOf(counted), FactsText(target_.definition()), step_.tail));
    if (sources.empty()) return;
    std::set<std::string> texts = {TailText(name_)};
    for (const auto& [summary, state] : round_) {
      if (!std::ranges::contains(CountedColumns(summary), counted)) continue;
      for (const SummaryKey& key : summary.keys()) {
        if (!IsEverywhere(SpreadOf(FactsOf(state), counted, key.column_id()))) texts.insert(SpreadText(key));
      }
    }
    const ColumnId enclosing = step_.facts.enclosing_id();
    SpreadSearch search(target_, counted, enclosing);
    search.SearchAmong(texts, {fmt::to_string(fmt::join(sources, " UNION ALL ")), changed.inputs});
    search.AddTo(summary_, step_.facts);
    const IntegerSet& continued = search.RangesOf(TailText(name_));
    if (continued.ranges.empty()) return;
    const std::string within =
        IsEverywhere(continued) ? "true" : WithinText(ValueOf(enclosing), target_.TypeOf(enclosing), continued);
    touching_.Add(RowsWhere(fmt::format("{} AND {}", TailText(name_), within)), KeyColumns());
  }

  const SummaryTarget& target_;
  const pb::Summary& summary_;
  const catalog::pb::StateName& name_;
  const std::span<const SummaryAndState> round_;
  TouchingRows::Columns columns_;  // All the round's summaries read these.
  std::deque<LookUpChange> look_ups_;
  TouchingRows touching_{target_, summary_};
  SummaryStep step_;
};

// Gives what may follow FROM to read the first input as `facts`.
std::string CellsText(const std::vector<catalog::pb::Column>& columns) {
  return fmt::format("(FROM varve_changed_files(0)) AS facts({})", NamesOf(columns));
}

}  // namespace

std::optional<SummaryStep> FindStep(const SummaryTarget& target, const SummaryAndState& from,
                                    std::span<const SummaryAndState> round, const catalog::Table* held) {
  return StepFinder(target, from, round).Find(held);
}

Probe TouchedCells(const SummaryTarget& target, const pb::Summary& summary, const SummaryStep& step,
                   const std::vector<catalog::pb::DataFile>& files) {
  std::vector<catalog::pb::Column> columns = LayoutOfCells(summary, target.definition()).columns;
  columns.push_back(HiddenColumn(kFileColumn));
  columns.push_back(HiddenColumn(kRowColumn));
  return {fmt::format("SELECT {}, {} FROM {} WHERE {}", ValueOf(kFileColumn), ValueOf(kRowColumn), CellsText(columns),
                      step.touched),
          {ProbeInput(files, columns)}};
}

Probe NewCells(const SummaryTarget& target, const pb::Summary& summary, const SummaryStep& step,
               const std::vector<catalog::pb::DataFile>& folded) {
  const catalog::TableDefinition& table = target.definition();
  const std::string is_untouched = step.touched.empty() ? "true" : step.touched + " IS NOT true";
  Probe query;
  Texts pieces;
  if (!step.touched.empty()) pieces.push_back(CellsQuery(summary, table, step.touched));
  if (!step.tail.empty()) pieces.push_back(CellsQuery(summary, table, step.tail + " AND " + is_untouched));
  if (!folded.empty()) {
    const std::vector<catalog::pb::Column> columns = LayoutOfCells(summary, table).columns;
    pieces.push_back(fmt::format("SELECT * FROM {} WHERE {}", CellsText(columns), is_untouched));
    query.inputs.push_back(ProbeInput(folded, columns));
  }
  query.text = fmt::to_string(fmt::join(pieces, " UNION ALL "));
  if (!folded.empty()) query.text = MergedCellsQuery(summary, table, query.text);
  return query;
}

}  // namespace varve::sql
