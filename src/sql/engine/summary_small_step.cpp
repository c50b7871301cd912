#include "sql/engine/summary_small_step.h"

#include <fmt/ranges.h>

#include "base/metrics.h"
#include "catalog/find_column.h"
#include "sql/bind/table_changes.h"
#include "sql/hidden_columns.h"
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
// Cells that only pass the condition are dropped as they come, which is still far cheaper than a large step.
constexpr size_t kMostSievedCells = 1 << 23;
// Fetching rows until they prove too many can read much of the table.
constexpr double kHopelessMovedRows = 8 * kMostRows;
// A witness for a cell is sought beside at most so many of its lost rows.
constexpr size_t kPlacesOfCell = 2;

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
  return [&measure](const StepBasis&, const SummaryAndState& other) { return HasMeasure(other.summary, measure); };
}

// Lists what tells rows of those columns apart, each after a comma.
std::string ComparedText(const SummaryTarget& target, const Columns& columns) {
  std::string compared;
  for (const ColumnId id : columns)
    compared += ", " + TextsToCompare(catalog::ColumnWithId(target.definition().columns, id), TextOfColumn(id));
  return compared;
}

// Gives those columns of the changed rows, and how many such rows the table has `gained`. So rows that differ only in
// other columns cancel out.
std::string GainsText(const SummaryTarget& target, const FetchedRows& changed, const Columns& columns) {
  return fmt::format("SELECT sum(sign)::BIGINT AS gained{} FROM {} GROUP BY {}{}", ListOf(columns), changed.Text(),
                     TextOfColumn(catalog::kLoadedVersionColumn), ComparedText(target, columns));
}

}  // namespace

Probe SmallStep::RowsWhere(const std::string& condition, const Columns& columns) const {
  return {fmt::format("SELECT true AS is_row{} FROM {} WHERE {}", ListOf(columns), FactsText(target_.definition()),
                      condition)};
}

size_t SmallStep::rows() const { return rows_ ? rows_->size() : 0; }

bool SmallStep::FetchRows() {
  const Columns own = ColumnsOf(summary_);
  // The places of a number lie in a hidden column, which only a scan of the table gives.
  const auto keeps_places = [&](ColumnId id) {
    return catalog::ColumnWithId(target_.definition().columns, id).keeps_places();
  };
  if (std::ranges::any_of(own, keeps_places)) return false;
  if (basis_.EstimateMovedRows() > kHopelessMovedRows) return false;

  if (!basis_.tail.empty()) {
    tail_ = read_.emplace_back(target_.Share(RowsWhere(basis_.tail, basis_.ColumnsOfRound()), kMostRows));
    if (!tail_) return false;
    AddSource("true", Netting::kMeasuredRole, own, tail_->Text());
  }
  if (!basis_.changed.text.empty()) {
    changed_ = read_.emplace_back(target_.Share(basis_.changed, kMostRows));
    if (!changed_) return false;
    AddSource("gained > 0", Netting::kMeasuredRole, own,
              fmt::format("(SELECT *, unnest(range(abs(gained))) FROM ({}))", GainsText(target_, *changed_, own)));
  }
  if (!basis_.moved.empty()) {
    // This takes the tail's rows too, since a sorted copy does not know when its rows were loaded.
    Columns columns = basis_.ColumnsOfRound(&StepBasis::HasMoved);
    if (places_) columns.insert({places_->time(), places_->key()});
    moved_ = read_.emplace_back(target_.ShareSought(RowsWhere(basis_.moved, columns), kMostRows));
    if (!moved_) return false;
    AddMovedRows(own);
  }
  if (sources_.empty()) return true;
  // A change of other columns must not cost this summary the search for its counted values.
  if (changed_ && basis_.tail.empty()) HoldSources();
  if (rows_ && rows() == 0) return true;

  const std::vector<Held> measured = read_;
  for (const Measure& measure : summary_.measures()) {
    if (measure.kind() == Measure::DISTINCT_SET && (changed_ || moved_)) AddRowsForSet(measure);
    if (measure.kind() == Measure::DISTINCT_COUNT && !AddRowsForCount(measure, measured)) return false;
  }
  if (!rows_ || read_.size() > measured.size()) HoldSources();
  return true;
}

// Each leaves one class and enters another. But the state never had those that a load or a change has brought.
void SmallStep::AddMovedRows(const Columns& own) {
  std::string weighted = fmt::format("SELECT 1 AS weight{} FROM {}", ListOf(own), moved_->Text());
  if (tail_) weighted += fmt::format(" UNION ALL SELECT -1{} FROM {}", ListOf(own), tail_->Text());
  if (changed_) {
    weighted += fmt::format(" UNION ALL SELECT -gained{} FROM ({}) WHERE gained > 0", ListOf(own),
                            GainsText(target_, *changed_, own));
  }
  const std::string rows =
      fmt::format("(SELECT *, unnest(range(times)) FROM (SELECT sum(weight)::BIGINT AS times{} FROM ({}) GROUP BY {}))",
                  ListOf(own), weighted, ComparedText(target_, own).substr(2));
  for (const char* is_after : {"false", "true"}) AddSource(is_after, Netting::kMeasuredRole, own, rows);
}

void SmallStep::AddSource(const std::string& is_after, int64_t role, const Columns& columns, const std::string& from) {
  sources_.push_back(fmt::format("SELECT {}{} FROM {}", RoleText(is_after, role), ListOf(columns), from));
}

void SmallStep::HoldSources() {
  rows_ = ids_.Hold({.text = fmt::to_string(fmt::join(sources_, " UNION ALL BY NAME ")), .held = read_});
}

Held SmallStep::ShareRowsOfValues(const Probe& values, ColumnId column, const Columns& keys,
                                  const std::string& condition) const {
  // A plan that reads held rows takes all of their columns to the workers.
  const Held distinct = target_.Share(
      {.text = fmt::format("SELECT DISTINCT * FROM ({})", values.text), .held = values.held}, kMostRowsOfValues);
  if (!distinct) return nullptr;
  Probe query =
      SpreadSearch(target_, column, 0).HasValueAmong({.text = "SELECT * FROM " + distinct->Text(), .held = {distinct}});
  query.text =
      fmt::format("SELECT {} AS is_new{} FROM {} WHERE {} AND {}", TailText(basis_.name()), ListOf(With(keys, column)),
                  FactsText(target_.definition()), condition, query.text.empty() ? "false" : query.text);
  return target_.Share(query, kMostRowsOfValues);
}

// A member's baskets are of all times, so seeking them by their numbers would read that column of the whole table.
Held SmallStep::ShareRowsForCount(const Measure& count, std::vector<Held> measured) const {
  static metrics::Counter nearby("summary_nearby_searches_total", "Searches of small steps that read only some places");
  const ColumnId counted = count.column_ids(0);
  const Columns columns = With(basis_.KeysOfRound(Having(count)), counted);
  const auto seek = [&](const std::vector<Held>& sources) {
    Texts values;
    for (const Held& rows : sources) values.push_back(fmt::format("SELECT {} FROM {}", ValueOf(counted), rows->Text()));
    return ShareRowsOfValues({.text = fmt::to_string(fmt::join(values, " UNION ALL ")), .held = sources}, counted,
                             columns, "true");
  };
  if (!moved_ || !places_ || !basis_.Determines(counted, places_->time()) ||
      !basis_.Determines(counted, places_->key()))
    return seek(measured);

  // The facts say nothing of a value that a load or a change has touched.
  std::erase(measured, moved_);
  const Held touched = measured.empty() ? nullptr : seek(measured);
  if (!measured.empty() && !touched) return nullptr;
  Probe others{.text = fmt::format("SELECT * FROM {} WHERE {} IS NOT NULL", moved_->Text(), ValueOf(counted)),
               .held = {moved_}};
  if (touched) {
    others.text += fmt::format(" AND {0} NOT IN (SELECT {0} FROM {1})", ValueOf(counted),
                               others.held.emplace_back(touched)->Text());
  }
  std::optional<Probe> query = places_->RowsAround(others, columns);
  measured.push_back(moved_);
  if (!query) return seek(measured);
  nearby.Add();
  const Held values = query->held.emplace_back(
      target_.Share({.text = fmt::format("SELECT DISTINCT {} FROM ({}) AS facts", ValueOf(counted), others.text),
                     .held = others.held},
                    kMostRows));
  if (!values) return nullptr;
  query->text = fmt::format("SELECT false AS is_new{} FROM {} WHERE {} IN (SELECT * FROM {})", ListOf(columns),
                            query->text, ValueOf(counted), values->Text());
  Held around = target_.Share(*query, kMostRowsOfValues);
  if (!around || !touched) return around;
  return target_.Share(
      {.text = fmt::format("SELECT * FROM {} UNION ALL SELECT * FROM {}", touched->Text(), around->Text()),
       .held = {touched, around}},
      2 * kMostRowsOfValues);
}

bool SmallStep::AddRowsForCount(const Measure& count, const std::vector<Held>& measured) {
  const ColumnId counted = count.column_ids(0);
  const Held rows = read_.emplace_back(ShareRowsForCount(count, measured));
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
  const Columns own = With(KeysOf(summary_), column);
  const std::string list = ListOf(own).substr(2);
  Probe lost;
  Texts sources;
  if (moved_) sources.push_back(fmt::format("SELECT {} FROM {}", list, lost.held.emplace_back(moved_)->Text()));
  if (changed_) {
    // A changed row that keeps its keys and its value is such a row itself.
    sources.push_back(fmt::format("SELECT {} FROM ({}) WHERE gained < 0", list,
                                  GainsText(target_, *lost.held.emplace_back(changed_), own)));
  }
  lost.text =
      fmt::format("SELECT * FROM ({}) WHERE {} IS NOT NULL", fmt::join(sources, " UNION ALL "), TextOfColumn(column));
  const std::string cells = Enclosing(lost);
  if (cells.empty()) return;
  lost.text = fmt::format("SELECT {} FROM ({})", TextOfColumn(column), lost.text);
  const Held rows = ShareRowsOfValues(lost, column, own, cells);
  if (!rows) return netting_.DoubtSetsOf(column);
  AddSource("true", column, own, read_.emplace_back(rows)->Text());
}

std::string SmallStep::Enclosing(const Probe& rows) const {
  TouchingRows touching(target_, summary_);
  touching.Add(rows, KeysOf(summary_));
  if (touching.empty()) return "";
  return TouchedText(target_, summary_, touching, basis_.look_ups, TouchedFor::kSieving).value_or("true");
}

SmallStep::SomeCells SmallStep::CellsOf(const Held& rows, const char* condition) const {
  const auto select = [&](const char* columns) {
    return Probe{.text = fmt::format("SELECT {} FROM {} WHERE {}", columns, rows->Text(), condition), .held = {rows}};
  };
  SomeCells cells;
  std::set<int64_t> own_codes;
  for (const Integers pairs = target_.Fetch(select("cell_id, own_code"));
       const auto pair : pairs | std::views::chunk(2)) {
    cells.ids.insert(pair[0]);
    own_codes.insert(pair[1]);
  }
  if (cells.ids.empty()) return cells;
  cells.condition = Enclosing(select("*"));
  if (const std::string test = ids_.AmongOwnCodes({std::from_range, own_codes}); !test.empty())
    cells.condition = fmt::format("({} AND {})", cells.condition, test);
  return cells;
}

Held SmallStep::FetchCells(const SomeCells& touched, const std::vector<DataFile>& kept,
                           const std::vector<DataFile>& folded) const {
  std::vector<catalog::pb::Column> columns = LayoutOfCells(summary_, target_.definition()).columns;
  Probe query;
  Texts sources;
  const auto add = [&](const std::vector<DataFile>& files, bool is_needed, const std::string& condition) {
    sources.push_back(fmt::format(
        "SELECT *, false AS is_after, {} AS is_needed FROM (FROM varve_changed_files({})) AS facts({}) WHERE {}",
        is_needed, query.inputs.size(), NamesOf(columns), condition));
    query.inputs.push_back(ProbeInput(files, columns));
  };
  if (!folded.empty()) add(folded, true, "true");
  columns.append_range(std::array{HiddenColumn(kFileColumn), HiddenColumn(kRowColumn)});
  if (!touched.ids.empty() && !kept.empty()) add(kept, false, touched.condition);
  query.text = fmt::to_string(fmt::join(sources, " UNION ALL BY NAME "));
  return ids_.Hold(query, &touched.ids, {.held = 2 * kMostCells, .read = kMostSievedCells});
}

Probe SmallStep::InLayout(Probe cells, const std::string& condition) const {
  cells.text = fmt::format("SELECT {} FROM ({}) AS facts WHERE {}",
                           NamesOf(LayoutOfCells(summary_, target_.definition()).columns), cells.text, condition);
  return cells;
}

Probe SmallStep::RowsInDoubt(const Held& netted) const {
  Probe all{FactsText(target_.definition())};
  const SummaryKey* time = places_ ? FindKey(summary_.keys(), places_->time()) : nullptr;
  const SummaryKey* key = places_ ? FindKey(summary_.keys(), places_->key()) : nullptr;
  if (time == nullptr || key == nullptr) return all;
  TouchingRows touching(target_, summary_);
  touching.Add({.text = fmt::format("SELECT * FROM {} WHERE is_in_doubt", netted->Text()), .held = {netted}},
               KeysOf(summary_));
  return places_->RowsAround(TouchedPairs(target_, touching, basis_.look_ups, *time, *key), ColumnsOf(summary_))
      .value_or(all);
}

// Most doubts of a move are only whether the cell has another row. One mostly lies beside the row that it has lost.
Held SmallStep::WithWitnesses(const Held& netted) const {
  static metrics::Counter searches("summary_witness_searches_total", "Small steps that sought rows of cells in doubt");
  if (!moved_ || !places_ || summary_.keys().empty()) return nullptr;
  // Such a cell has hardly any other rows than those, and is as soon computed again.
  if (const SummaryKey* key = FindKey(summary_.keys(), places_->key()); key != nullptr && key->is_whole())
    return nullptr;
  const SomeCells in_doubt = CellsOf(netted, "is_in_doubt");
  if (in_doubt.ids.empty()) return nullptr;
  const Held lost =
      ids_.Hold({.text = "SELECT *, false AS is_after, false AS is_needed FROM " + moved_->Text(), .held = {moved_}},
                &in_doubt.ids, {});
  const std::string some = fmt::format("SELECT * FROM {} QUALIFY row_number() OVER (PARTITION BY cell_id) <= {}",
                                       lost->Text(), kPlacesOfCell);
  std::optional<Probe> query = places_->RowsAround({.text = some, .held = {lost}}, KeysOf(summary_));
  if (!query) return nullptr;
  searches.Add();
  pb::Summary keys = summary_;
  keys.clear_measures();
  query->text =
      fmt::format("SELECT *, {}, false AS is_needed FROM ({}) AS facts({})", RoleText("true", Netting::kWitnessRole),
                  CellsQuery(keys, target_.definition(), in_doubt.condition, query->text),
                  NamesOf(LayoutOfCells(keys, target_.definition()).columns));
  const Held witnesses = ids_.Hold(*query, &in_doubt.ids, {});
  return target_.Hold(
      {.text = fmt::format("SELECT * FROM {} UNION ALL BY NAME SELECT * FROM {}", rows_->Text(), witnesses->Text()),
       .held = {rows_, witnesses}},
      {});
}

std::optional<Probe> SmallStep::WithoutDoubts(const Held& cells, const SomeCells& touched) const {
  static metrics::Counter doubts("summary_doubts_total", "Small steps that computed some cells again from their rows");
  const Probe all{.text = "SELECT * FROM " + cells->Text(), .held = {cells}};
  const SomeCells in_doubt = CellsOf(cells, "is_in_doubt");
  if (in_doubt.ids.empty()) return InLayout(all, "true");
  // A sure cell that shares its ID with one in doubt might be computed again as well, and then be there twice.
  const Integers sure = target_.Fetch(
      {.text = fmt::format("SELECT cell_id FROM {} WHERE NOT is_in_doubt", cells->Text()), .held = {cells}});
  if (std::ranges::any_of(sure, [&](int64_t id) { return in_doubt.ids.contains(id); })) return std::nullopt;
  doubts.Add();
  // Only the touched cells have had all their pieces taken out.
  const std::string again = fmt::format("({} AND {})", touched.condition, in_doubt.condition);
  Probe grouped = RowsInDoubt(cells);
  grouped.text = fmt::format("SELECT *, true AS is_after, false AS is_needed FROM ({}) AS facts({})",
                             CellsQuery(summary_, target_.definition(), again, grouped.text),
                             NamesOf(LayoutOfCells(summary_, target_.definition()).columns));
  const Held anew = ids_.Hold(grouped, &in_doubt.ids, {});
  Probe query = InLayout(all, "NOT is_in_doubt");
  query.text += " UNION ALL " + InLayout({"SELECT * FROM " + anew->Text()}, "true").text;
  query.held.push_back(anew);
  return query;
}

std::optional<SmallStep::Cells> SmallStep::FindCells(const std::vector<DataFile>& kept,
                                                     const std::vector<DataFile>& folded) const {
  const uint64_t folded_cells =
      std::ranges::fold_left(folded | std::views::transform(&DataFile::row_count), uint64_t{0}, std::plus());
  if (rows() == 0 || folded_cells > kMostCells) return folded.empty() ? std::optional(Cells()) : std::nullopt;
  const bool may_lose = changed_ != nullptr || !basis_.moved.empty();
  const SomeCells touched = may_lose ? CellsOf(rows_, "NOT is_after AND role = 0") : SomeCells();
  const bool masks = !touched.ids.empty() && !kept.empty();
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
  const Probe netted = netting_.Net(rows_, old);
  if (touched.ids.empty()) {
    cells.query = InLayout(netted, "true");
    return cells;
  }
  Held held = netting_.Hold(netted);
  if (const Held rows = WithWitnesses(held)) held = netting_.Hold(netting_.Net(rows, old));
  std::optional<Probe> query = WithoutDoubts(held, touched);
  if (!query) return std::nullopt;
  cells.query = *std::move(query);
  return cells;
}

}  // namespace varve::sql
