#include "sql/engine/summary_step.h"

#include <fmt/ranges.h>

#include "catalog/files/table_files.h"
#include "catalog/find_column.h"
#include "sql/engine/summary_changes.h"
#include "sql/engine/summary_pieces.h"
#include "sql/hidden_columns.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/integer_text.h"
#include "sql/summary/sign_grain.h"

namespace varve::sql {
namespace {

using catalog::ColumnId;
using Texts = std::vector<std::string>;

// A longer list of values takes longer to plan than it spares.
constexpr size_t kMostListedValues = 1 << 17;

std::string ValueOf(ColumnId column) { return "facts." + TextOfColumn(column); }

class StepFinder {
 public:
  StepFinder(const SummaryTarget& target, const SummaryAndState& from, std::span<const SummaryAndState> round)
      : target_(target), summary_(from.summary), name_(from.state.stored.state()), round_(round) {
    step_.facts = FactsOf(from.state);
    for (const SummaryAndState& each : round) {
      for (const SummaryKey& key : each.summary.keys()) key_columns_.insert(key.column_id());
      for (const Measure& measure : each.summary.measures()) columns_.insert_range(measure.column_ids());
    }
    columns_.insert_range(key_columns_);
  }

  std::optional<SummaryStep> Find(const catalog::Table* held) && {
    const catalog::Table& table = target_.table();
    const uint64_t tail_rows = table.Count(ToPredicate(RegionOfTail(name_))).rows;
    if (tail_rows > 0 || !table.files().committed) step_.tail = TailText(name_);
    const std::optional<Probe> changed = ChangedRows(target_, name_, columns_, held);
    if (!changed || (!IsOnePiece(table) && table.row_count() > 2 * name_.rows())) return std::nullopt;
    if (!changed->text.empty()) AddTouching(*changed);
    if (!AddMovedMembers()) return std::nullopt;
    for (const ColumnId counted : CountedColumns(summary_)) AddCountedValues(counted, *changed);
    if (!is_any_touched_) return std::move(step_);
    Texts tests;
    for (const SummaryKey& key : summary_.keys()) AddTestsOf(key, tests);
    if (tests.empty()) return std::nullopt;
    step_.touched = fmt::format("({})", fmt::join(tests, " AND "));
    return std::move(step_);
  }

 private:
  // One look-up, with what it found for the state and finds for the target.
  struct LookUpChange {
    ColumnId column = 0;
    std::shared_ptr<const ClassMap> before;
    std::shared_ptr<const ClassMap> after;
    ClassChange change{*before, *after};
  };

  // Timestamps are listed by their days.
  std::string CodeOfKey(ColumnId column) const {
    const duckdb::LogicalType type = target_.TypeOf(column);
    return IsTimestamp(type) ? IntegerText(ValueOf(column) + "::DATE", duckdb::LogicalType::DATE)
                             : CodeText(ValueOf(column), type);
  }

  Probe RowsWhere(const std::string& condition) const {
    return {fmt::format("SELECT * FROM {} WHERE {}", FactsText(target_.definition()), condition)};
  }

  // Notes the values that these rows have in each key's column. Too many values count as kNoInteger.
  void AddTouching(const Probe& rows) {
    // The ID 0 shows whether there are any rows, also for a summary without keys.
    std::vector<ColumnId> ids = {0};
    ids.append_range(key_columns_);
    Texts codes = {"0::BIGINT"};
    for (const ColumnId column : key_columns_) codes.push_back(CodeOfKey(column));
    const auto pairs = target_.Ask(
        {fmt::format(R"(
           SELECT id::BIGINT, unnest(CASE WHEN len(codes) > {} THEN ['{}'::BIGINT] ELSE codes END) FROM (
             SELECT id, list(code) AS codes FROM (
               SELECT DISTINCT unnest([{}]) AS id, unnest([{}]) AS code FROM ({}) AS facts)
             GROUP BY id))",
                     kMostListedValues, kNoInteger, fmt::join(ids, ", "), fmt::join(codes, ", "), rows.text),
         rows.inputs});
    is_any_touched_ |= !pairs->empty();
    for (const auto pair : *pairs | std::views::chunk(2))
      touched_codes_[static_cast<ColumnId>(pair[0])].insert(pair[1]);
  }

  // Returns false if they cannot be told.
  bool AddMovedMembers() {
    for (const SummaryKey& key : summary_.keys()) {
      for (const SummaryLookUp& look_up : key.look_ups()) {
        auto before = target_.ClassesOf(key, look_up, name_);
        auto after = target_.ClassesNow(key, look_up);
        if (!before || !after) return false;
        const auto& moved = look_ups_.emplace_back(key.column_id(), std::move(before), std::move(after)).change.moved();
        if (moved.empty()) continue;
        if (moved.size() > kMostListedValues || moved.front() == kNoInteger) return false;
        AddTouching(RowsWhere(AmongText(ValueOf(key.column_id()), target_.TypeOf(key.column_id()), moved)));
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
    AddTouching(RowsWhere(fmt::format("{} AND {}", TailText(name_), within)));
  }

  // Each test holds for all touching rows, and for all of a class or none of it. Leaving one out only touches more
  // cells.
  void AddTestsOf(const SummaryKey& key, Texts& tests) {
    const ColumnId column = key.column_id();
    const duckdb::LogicalType type = target_.TypeOf(column);
    const std::vector<int64_t> codes(std::from_range, touched_codes_[column]);
    if (codes.empty() || codes.front() == kNoInteger) return;
    if (IsTimestamp(type)) {
      if (key.is_whole() || (key.grain() != 0 && key.grain() < kSignGrain)) AddTestOfDays(column, codes, tests);
      return;
    }
    if (key.is_whole()) AddTestIfNarrow(column, codes, tests);
    // A hash could stand for a member of another class too, so only integers and dates can list classes.
    for (const LookUpChange& look_up : look_ups_) {
      const auto members =
          look_up.column == column && IsIntegerOrDate(type) ? look_up.change.WholeClassesOf(codes) : std::nullopt;
      if (members && members->size() <= kMostListedValues && members->front() != kNoInteger)
        AddTestIfNarrow(column, *members, tests);
    }
  }

  void AddTestOfDays(ColumnId column, std::span<const int64_t> days, Texts& tests) const {
    constexpr int64_t kMostDays = 10'000'000;
    if (days.front() < -kMostDays || days.back() > kMostDays) return;
    IntegerSet times;
    for (const int64_t day : days) Include(times, {day * kMicrosOfDay, (day + 1) * kMicrosOfDay - 1});
    tests.push_back(WithinText(ValueOf(column), target_.TypeOf(column), times));
  }

  // A test that most rows pass costs more than it spares. A hash is dearer to test than an integer.
  void AddTestIfNarrow(ColumnId column, std::span<const int64_t> codes, Texts& tests) const {
    const duckdb::LogicalType type = target_.TypeOf(column);
    const uint64_t values = target_.table().Summarize(column).distinct_count();
    if (codes.size() * (IsIntegerOrDate(type) ? 3 : 16) <= 2 * values)
      tests.push_back(AmongText(ValueOf(column), type, codes));
  }

  const SummaryTarget& target_;
  const pb::Summary& summary_;
  const catalog::pb::StateName& name_;
  const std::span<const SummaryAndState> round_;
  std::set<ColumnId> key_columns_;  // These two are of all the round's summaries.
  std::set<ColumnId> columns_;
  std::deque<LookUpChange> look_ups_;
  std::map<ColumnId, std::set<int64_t>> touched_codes_;
  bool is_any_touched_ = false;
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
