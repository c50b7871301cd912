#include "sql/engine/summary_step.h"

#include <fmt/ranges.h>

#include "catalog/files/table_files.h"
#include "catalog/find_column.h"
#include "sql/engine/summary_changes.h"
#include "sql/engine/summary_pieces.h"
#include "sql/hidden_columns.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/integer_text.h"

namespace varve::sql {
namespace {

using catalog::ColumnId;
using Texts = std::vector<std::string>;

// One query of a step reads at most about as many rows as so many pieces of a build do.
constexpr double kMostPiecesOfWork = 2;

// Returns false if the moved members cannot be told.
bool AddLookUps(StepBasis& basis) {
  Texts moved_rows;
  for (const SummaryKey& key : basis.from.summary.keys()) {
    for (const SummaryLookUp& look_up : key.look_ups()) {
      const auto before = basis.target.ClassesOf(key, look_up, basis.name());
      const auto after = basis.target.ClassesNow(key, look_up, &basis.name());
      if (!before || !after) return false;
      const ColumnId column = key.column_id();
      const auto& moved =
          basis.look_ups.emplace_back(column, look_up, before, after, basis.target.Compare(before, after))
              .change->moved();
      if (moved.empty()) continue;
      if (moved.size() > kMostListedValues || moved.front() == kNoInteger) return false;
      moved_rows.push_back(AmongText(ValueOf(column), basis.target.TypeOf(column), moved));
    }
  }
  if (!moved_rows.empty()) basis.moved = fmt::format("({})", fmt::join(moved_rows, " OR "));
  return true;
}

Columns Gather(const StepBasis& basis, const StepBasis::Among& among, Columns (*columns_of)(const pb::Summary&)) {
  Columns columns = columns_of(basis.from.summary);
  for (const SummaryAndState& each : basis.round) {
    if (!among || among(basis, each)) columns.insert_range(columns_of(each.summary));
  }
  return columns;
}

class StepFinder {
 public:
  explicit StepFinder(const StepBasis& basis)
      : basis_(basis), step_{.tail = basis.tail, .facts = FactsOf(basis.from.state)} {}

  std::optional<SummaryStep> Find() && {
    if (!basis_.changed.text.empty()) touching_.Add(basis_.changed, basis_.KeysOfRound());
    if (!basis_.moved.empty()) touching_.Add(RowsWhere(basis_.moved), basis_.KeysOfRound(&StepBasis::HasMoved));
    for (const ColumnId counted : CountedColumns(summary_)) AddCountedValues(counted, basis_.changed);
    if (touching_.empty()) return std::move(step_);
    const TouchedFor purpose = CountedColumns(summary_).empty() ? TouchedFor::kFormerCells : TouchedFor::kWholeCells;
    std::optional<std::string> touched = TouchedText(target_, summary_, touching_, basis_.look_ups, purpose);
    if (!touched) return std::nullopt;
    step_.touched = *std::move(touched);
    return std::move(step_);
  }

 private:
  Probe RowsWhere(const std::string& condition) const {
    return {fmt::format("SELECT * FROM {} WHERE {}", FactsText(target_.definition()), condition)};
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
    std::set<std::string> texts = basis_.OpenSpreadTexts(counted);
    texts.insert(TailText(name_));
    const ColumnId enclosing = step_.facts.enclosing_id();
    SpreadSearch search(target_, counted, enclosing);
    search.SearchAmong(texts, {fmt::to_string(fmt::join(sources, " UNION ALL ")), changed.inputs});
    search.AddTo(summary_, step_.facts);
    const IntegerSet& continued = search.RangesOf(TailText(name_));
    if (continued.ranges.empty()) return;
    const std::string within =
        IsEverywhere(continued) ? "true" : WithinText(ValueOf(enclosing), target_.TypeOf(enclosing), continued);
    touching_.Add(RowsWhere(fmt::format("{} AND {}", TailText(name_), within)), basis_.KeysOfRound());
  }

  const StepBasis& basis_;
  const SummaryTarget& target_ = basis_.target;
  const pb::Summary& summary_ = basis_.from.summary;
  const catalog::pb::StateName& name_ = basis_.name();
  TouchingRows touching_{target_, summary_};
  SummaryStep step_;
};

// Gives what may follow FROM to read the first input as `facts`.
std::string CellsText(const std::vector<catalog::pb::Column>& columns) {
  return fmt::format("(FROM varve_changed_files(0)) AS facts({})", NamesOf(columns));
}

}  // namespace

std::optional<StepBasis> StepBasis::Of(const SummaryTarget& target, const SummaryAndState& from,
                                       std::span<const SummaryAndState> round, const catalog::Table* held) {
  std::optional<StepBasis> basis(std::in_place, target, from, round);
  const catalog::Table& table = target.table();
  const catalog::pb::StateName& name = basis->name();
  if (table.Count(ToPredicate(RegionOfTail(name))).rows > 0 || !table.files().committed) basis->tail = TailText(name);
  std::optional<Probe> changed = ChangedRows(target, name, basis->ColumnsOfRound(), held);
  if (!changed && basis->ColumnsOfRound() != ColumnsOf(from.summary)) {
    // The earlier versions may lack only another summary's columns. This one then shares no query.
    const auto is_own = [&](const SummaryAndState& each) { return &each.summary == &from.summary; };
    const auto own = std::ranges::find_if(round, is_own);
    basis->round = {own, own == round.end() ? own : own + 1};
    changed = ChangedRows(target, name, basis->ColumnsOfRound(), held);
  }
  if (!changed || (!IsOnePiece(table) && table.row_count() > 2 * name.rows()) || !AddLookUps(*basis))
    return std::nullopt;
  basis->changed = *std::move(changed);
  return basis;
}

bool StepBasis::IsMixed() const {
  Columns with_moves;
  for (const LookUpChange& look_up : look_ups) {
    if (!look_up.change->moved().empty()) with_moves.insert(look_up.column);
  }
  return with_moves.size() + (changed.text.empty() ? 0 : 1) > 1;
}

double StepBasis::EstimateMovedRows() const {
  double share = 0;
  for (const LookUpChange& look_up : look_ups) {
    share = std::max(share, static_cast<double>(look_up.change->moved().size()) /
                                static_cast<double>(look_up.after->entries.size() + 1));
  }
  return share * static_cast<double>(target.table().row_count());
}

bool StepBasis::HasMoved(const SummaryAndState& other) const {
  const catalog::pb::StateName& earlier = other.state.stored.state();
  for (const SummaryKey& key : other.summary.keys()) {
    for (const SummaryLookUp& look_up : key.look_ups()) {
      const auto before = target.ClassesOf(key, look_up, earlier);
      const auto after = target.ClassesNow(key, look_up, &earlier);
      if (before && after && !target.Compare(before, after)->moved().empty()) return true;
    }
  }
  return false;
}

Columns StepBasis::ColumnsOfRound(const Among& among) const { return Gather(*this, among, ColumnsOf); }

Columns StepBasis::KeysOfRound(const Among& among) const { return Gather(*this, among, KeysOf); }

bool StepBasis::Determines(ColumnId counted, ColumnId column) const {
  const auto rows_of = [](const catalog::pb::StateName& one) {
    return std::tuple(one.table_id(), one.as_of(), one.through());
  };
  return std::ranges::any_of(round, [&](const SummaryAndState& other) {
    const SummaryKey* key = FindKey(other.summary.keys(), column);
    return key != nullptr && (!key->look_ups().empty() || KeepsDaysApart(*key)) &&
           rows_of(other.state.stored.state()) == rows_of(name()) &&
           std::ranges::contains(CountedColumns(other.summary), counted) &&
           SpreadOf(FactsOf(other.state), counted, column).ranges.empty();
  });
}

std::set<std::string> StepBasis::OpenSpreadTexts(ColumnId counted) const {
  std::set<std::string> texts;
  for (const auto& [summary, state] : round) {
    if (!std::ranges::contains(CountedColumns(summary), counted)) continue;
    for (const SummaryKey& key : summary.keys()) {
      if (!IsEverywhere(SpreadOf(FactsOf(state), counted, key.column_id()))) texts.insert(SpreadText(key));
    }
  }
  return texts;
}

std::optional<SummaryStep> FindStep(const StepBasis& basis) { return StepFinder(basis).Find(); }

Probe TouchedCells(const SummaryTarget& target, const pb::Summary& summary, const SummaryStep& step,
                   const std::vector<catalog::pb::DataFile>& files) {
  std::vector<catalog::pb::Column> columns = LayoutOfCells(summary, target.definition()).columns;
  columns.push_back(HiddenColumn(kFileColumn));
  columns.push_back(HiddenColumn(kRowColumn));
  return {fmt::format("SELECT {}, {} FROM {} WHERE {}", ValueOf(kFileColumn), ValueOf(kRowColumn), CellsText(columns),
                      step.touched),
          {ProbeInput(files, columns)}};
}

std::vector<Probe> NewCells(const SummaryTarget& target, const pb::Summary& summary, const SummaryStep& step,
                            const std::vector<catalog::pb::DataFile>& folded, double touched_share) {
  const catalog::TableDefinition& table = target.definition();
  const std::string is_untouched = step.touched.empty() ? "true" : step.touched + " IS NOT true";
  std::vector<Probe> queries;
  Probe query;
  Texts pieces;
  const double work = touched_share * static_cast<double>(PiecesOfBuild(target.table(), summary).size());
  if (work > kMostPiecesOfWork) {
    const auto joined = static_cast<size_t>(kMostPiecesOfWork / touched_share);
    for (const std::string& range : PiecesOfBuild(target.table(), summary, joined))
      queries.emplace_back(CellsQuery(summary, table, fmt::format("{} AND {}", range, step.touched)));
  } else if (!step.touched.empty()) {
    pieces.push_back(CellsQuery(summary, table, step.touched));
  }
  if (!step.tail.empty()) pieces.push_back(CellsQuery(summary, table, step.tail + " AND " + is_untouched));
  if (!folded.empty()) {
    const std::vector<catalog::pb::Column> columns = LayoutOfCells(summary, table).columns;
    pieces.push_back(fmt::format("SELECT * FROM {} WHERE {}", CellsText(columns), is_untouched));
    query.inputs.push_back(ProbeInput(folded, columns));
  }
  query.text = fmt::to_string(fmt::join(pieces, " UNION ALL "));
  if (!folded.empty()) query.text = MergedCellsQuery(summary, table, query.text);
  if (!pieces.empty()) queries.push_back(std::move(query));
  return queries;
}

}  // namespace varve::sql
