#include "sql/engine/summary_small_step.h"

#include <fmt/ranges.h>

#include "base/metrics.h"
#include "catalog/find_column.h"
#include "sql/hidden_columns.h"
#include "sql/kernels/pipeline.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/held_rows.h"
#include "sql/summary/integer_text.h"

namespace varve::sql {
namespace {

using catalog::ColumnId;
using catalog::pb::DataFile;
using Texts = std::vector<std::string>;

// These bound the coordinator's memory for each of the summaries that step at once.
constexpr size_t kMostRows = 1 << 16;
constexpr size_t kMostRowsOfValues = 1 << 17;
constexpr size_t kMostCells = 1 << 17;
constexpr size_t kMostRowsInDoubt = 1 << 17;

// Lists the columns, each after a comma.
std::string ListOf(const Columns& columns) {
  std::string list;
  for (const ColumnId column : columns) list += ", " + TextOfColumn(column);
  return list;
}

std::string RoleText(const std::string& is_after, int64_t role) {
  return fmt::format("{} AS is_after, {}::BIGINT AS role", is_after, role);
}

Columns With(Columns columns, ColumnId more) {
  columns.insert(more);
  return columns;
}

StepBasis::Among Having(const Measure& measure) {
  return [&measure](const StepBasis&, const pb::Summary& summary) { return HasMeasure(summary, measure); };
}

// Gives those columns of the changed rows, and how many such rows the table has `gained`. So rows that differ only in
// other columns cancel out.
std::string GainsText(const SummaryTarget& target, const FetchedRows& changed, const Columns& columns) {
  std::string compared = TextOfColumn(catalog::kLoadedVersionColumn) + ListOf(columns);
  for (const ColumnId column : columns) {
    if (kernels::HasLookalikes(target.TypeOf(column))) compared += fmt::format(", {}::VARCHAR", TextOfColumn(column));
  }
  return fmt::format("SELECT sum(sign)::BIGINT AS gained{} FROM {} GROUP BY {}", ListOf(columns), changed.Text(),
                     compared);
}

}  // namespace

Held SmallStep::ShareRows(const std::string& condition, const Columns& columns) const {
  return target_.Share({fmt::format("SELECT true AS is_row{} FROM {} WHERE {}", ListOf(columns),
                                    FactsText(target_.definition()), condition)},
                       kMostRows);
}

bool SmallStep::changes_cells() const { return rows_ != nullptr && rows_->size() > 0; }

bool SmallStep::FetchRows() {
  const Columns own = ColumnsOf(summary_);
  // The places of a number lie in a hidden column, which only a scan of the table gives.
  const auto keeps_places = [&](ColumnId id) {
    return catalog::ColumnWithId(target_.definition().columns, id).keeps_places();
  };
  // Such a member cannot be told from NULL by its code.
  const auto has_infinite_member = [](const LookUpChange& look_up) {
    return std::ranges::any_of(std::array{look_up.before, look_up.after}, [](const auto& classes) {
      return !classes->entries.empty() && classes->entries.front().member == kNoInteger;
    });
  };
  if (std::ranges::any_of(own, keeps_places) || std::ranges::any_of(basis_.look_ups, has_infinite_member) ||
      (!basis_.changed.text.empty() && !basis_.moved.empty()))
    return false;

  if (!basis_.tail.empty()) {
    const Held tail = read_.emplace_back(ShareRows(basis_.tail, basis_.ColumnsOfRound()));
    if (!tail) return false;
    AddSource("true", Netting::kMeasuredRole, own, tail->Text());
  }
  if (!basis_.moved.empty()) {
    const std::string condition = fmt::format("{} AND NOT {}", basis_.moved, TailText(basis_.name()));
    moved_ = read_.emplace_back(ShareRows(condition, basis_.ColumnsOfRound(&StepBasis::LooksUpMoved)));
    if (!moved_) return false;
    for (const char* is_after : {"false", "true"}) AddSource(is_after, Netting::kMeasuredRole, own, moved_->Text());
  }
  if (!basis_.changed.text.empty()) {
    changed_ = read_.emplace_back(target_.Share(basis_.changed, kMostRows));
    if (!changed_) return false;
    AddSource("gained > 0", Netting::kMeasuredRole, own,
              fmt::format("(SELECT *, unnest(range(abs(gained))) FROM ({}))", GainsText(target_, *changed_, own)));
  }
  if (sources_.empty()) return true;
  // A change of other columns must not cost this summary the search for its counted values.
  if (changed_ && basis_.tail.empty()) HoldSources();
  if (rows_ && !changes_cells()) return true;

  const std::vector<Held> measured = read_;
  for (const Measure& measure : summary_.measures()) {
    if (measure.kind() == Measure::DISTINCT_SET && (changed_ || moved_)) AddRowsForSet(measure);
    if (measure.kind() == Measure::DISTINCT_COUNT && !AddRowsForCount(measure, measured)) return false;
  }
  if (!rows_ || read_.size() > measured.size()) HoldSources();
  return true;
}

void SmallStep::AddSource(const std::string& is_after, int64_t role, const Columns& columns, const std::string& from) {
  sources_.push_back(fmt::format("SELECT {}{} FROM {}", RoleText(is_after, role), ListOf(columns), from));
}

void SmallStep::HoldSources() {
  rows_ = target_.Hold({.text = fmt::format("SELECT *{} FROM ({}) AS facts", netting_.CodesText(),
                                            fmt::join(sources_, " UNION ALL BY NAME ")),
                        .held = read_});
}

Held SmallStep::ShareRowsOfValues(const Measure& measure, const Probe& values) const {
  const ColumnId column = measure.column_ids(0);
  Probe query = SpreadSearch(target_, column, 0).HasValueAmong(values);
  query.text = fmt::format("SELECT {} AS is_new{} FROM {} WHERE {}", TailText(basis_.name()),
                           ListOf(With(basis_.KeysOfRound(Having(measure)), column)), FactsText(target_.definition()),
                           query.text.empty() ? "false" : query.text);
  return target_.Share(query, kMostRowsOfValues);
}

bool SmallStep::AddRowsForCount(const Measure& count, const std::vector<Held>& measured) {
  const ColumnId counted = count.column_ids(0);
  const auto values = measured | std::views::transform([&](const Held& rows) {
                        return fmt::format("SELECT {} FROM {}", ValueOf(counted), rows->Text());
                      });
  const Held rows = read_.emplace_back(
      ShareRowsOfValues(count, {.text = fmt::to_string(fmt::join(values, " UNION ALL ")), .held = measured}));
  if (!rows) return false;
  SpreadSearch search(target_, counted, facts_.enclosing_id());
  search.SearchIn(basis_.OpenSpreadTexts(counted), rows);
  search.AddTo(summary_, facts_);

  const Columns own = With(KeysOf(summary_), counted);
  const std::string list = ListOf(own).substr(2);
  std::string before = fmt::format("SELECT 1 AS times, {} FROM {} WHERE NOT is_new", list, rows->Text());
  if (changed_) before += fmt::format(" UNION ALL SELECT -sign, {} FROM {}", list, changed_->Text());
  AddSource("true", counted, own, rows->Text());
  AddSource("false", counted, own, fmt::format("({}) GROUP BY {} HAVING sum(times) > 0", before, list));
  return true;
}

// A value stays in a cell's set if the cell has another row with it.
void SmallStep::AddRowsForSet(const Measure& set) {
  const ColumnId column = set.column_ids(0);
  // A changed row that keeps its keys and its value is such a row itself.
  const std::string lost =
      moved_ ? moved_->Text()
             : fmt::format("({}) AS facts WHERE gained < 0",
                           GainsText(target_, *changed_, With(basis_.KeysOfRound(Having(set)), column)));
  const Held rows = ShareRowsOfValues(
      set, {.text = fmt::format("SELECT {} FROM {}", ValueOf(column), lost), .held = {moved_ ? moved_ : changed_}});
  if (!rows) return netting_.DoubtSetsOf(column);
  AddSource("true", column, With(KeysOf(summary_), column), read_.emplace_back(rows)->Text());
}

std::string SmallStep::CellsOf(const Held& rows, const char* condition) const {
  TouchingRows touching(target_, summary_);
  touching.Add({.text = fmt::format("SELECT * FROM {} WHERE {}", rows->Text(), condition), .held = {rows}},
               KeysOf(summary_));
  return touching.empty() ? "" : TouchedText(target_, summary_, touching, basis_.look_ups).value_or("true");
}

Held SmallStep::FetchCells(const std::string& touched, const std::vector<DataFile>& kept,
                           const std::vector<DataFile>& folded) const {
  std::vector<catalog::pb::Column> columns = LayoutOfCells(summary_, target_.definition()).columns;
  Probe query;
  Texts sources;
  const auto add = [&](const std::vector<DataFile>& files, const std::string& condition) {
    sources.push_back(fmt::format("SELECT * FROM (FROM varve_changed_files({})) AS facts({}) WHERE {}",
                                  query.inputs.size(), NamesOf(columns), condition));
    query.inputs.push_back(ProbeInput(files, columns));
  };
  if (!folded.empty()) add(folded, "true");
  columns.append_range(std::array{HiddenColumn(kFileColumn), HiddenColumn(kRowColumn)});
  if (!touched.empty() && !kept.empty()) add(kept, touched);
  query.text = fmt::format("SELECT *, false AS is_after{} FROM ({}) AS facts", netting_.CodesText(),
                           fmt::join(sources, " UNION ALL BY NAME "));
  return target_.Hold(query, kMostCells);
}

Probe SmallStep::InLayout(Probe cells, const std::string& condition) const {
  cells.text = fmt::format("SELECT {} FROM ({}) AS facts WHERE {}",
                           NamesOf(LayoutOfCells(summary_, target_.definition()).columns), cells.text, condition);
  return cells;
}

std::optional<Probe> SmallStep::WithoutDoubts(const Probe& netted, const std::string& touched) const {
  static metrics::Counter doubts("summary_doubts_total", "Small steps that computed some cells again from their rows");
  const Held cells = target_.Hold(netted);
  const Probe all{.text = "SELECT * FROM " + cells->Text(), .held = {cells}};
  const std::string in_doubt = CellsOf(cells, "is_in_doubt");
  if (in_doubt.empty()) return InLayout(all, "true");
  doubts.Add();
  // Only the touched cells have had all their pieces taken out.
  const std::string again = fmt::format("({} AND {})", touched, in_doubt);
  const Held rows = target_.Hold(
      {fmt::format("SELECT {}{}{} FROM {} WHERE {}", RoleText("true", Netting::kWholeRole), ListOf(ColumnsOf(summary_)),
                   netting_.CodesText(), FactsText(target_.definition()), again)},
      kMostRowsInDoubt);
  if (!rows && touched == "true" && in_doubt == "true") return std::nullopt;
  const Probe anew =
      rows ? InLayout(netting_.Net(*rows, nullptr), "true") : Probe(CellsQuery(summary_, target_.definition(), again));
  Probe query = InLayout(all, again + " IS NOT true");
  query.text += " UNION ALL " + anew.text;
  query.held.append_range(anew.held);
  return query;
}

std::optional<SmallStep::Cells> SmallStep::FindCells(const std::vector<DataFile>& kept,
                                                     const std::vector<DataFile>& folded) const {
  const uint64_t folded_cells =
      std::ranges::fold_left(folded | std::views::transform(&DataFile::row_count), uint64_t{0}, std::plus());
  if (!changes_cells() || folded_cells > kMostCells) return folded.empty() ? std::optional(Cells()) : std::nullopt;
  const bool may_lose = changed_ != nullptr || !basis_.moved.empty();
  const std::string touched = may_lose ? CellsOf(rows_, "NOT is_after AND role = 0") : "";
  const bool masks = !touched.empty() && !kept.empty();
  Held old;
  if (masks || !folded.empty()) {
    old = FetchCells(touched, kept, folded);
    if (!old) return std::nullopt;
  }
  Cells cells;
  if (masks) {
    cells.replaced = target_.Fetch({.text = fmt::format("SELECT {0}, {1} FROM {2} WHERE {0} IS NOT NULL",
                                                        ValueOf(kFileColumn), ValueOf(kRowColumn), old->Text()),
                                    .held = {old}});
  }
  const Probe netted = netting_.Net(*rows_, old);
  std::optional<Probe> query = touched.empty() ? InLayout(netted, "true") : WithoutDoubts(netted, touched);
  if (!query) return std::nullopt;
  cells.query = *std::move(query);
  return cells;
}

}  // namespace varve::sql
