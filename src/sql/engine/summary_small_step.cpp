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

  Probe all;
  Texts sources;
  const auto add_rows = [&](const char* is_after) {
    sources.push_back(fmt::format("SELECT {}{} FROM {}", RoleText(is_after, Netting::kMeasuredRole), ListOf(own),
                                  all.held.back()->Text()));
  };
  if (!basis_.tail.empty()) {
    if (!all.held.emplace_back(ShareRows(basis_.tail, basis_.ColumnsOfRound()))) return false;
    add_rows("true");
  }
  if (!basis_.moved.empty()) {
    const std::string condition = fmt::format("{} AND NOT {}", basis_.moved, TailText(basis_.name()));
    if (!all.held.emplace_back(ShareRows(condition, basis_.ColumnsOfRound(&StepBasis::LooksUpMoved)))) return false;
    add_rows("false");
    add_rows("true");
  }
  if (!basis_.changed.text.empty()) {
    changed_ = all.held.emplace_back(target_.Share(basis_.changed, kMostRows));
    if (!changed_) return false;
    // Rows that differ only in the columns of other summaries cancel out.
    std::string compared = TextOfColumn(catalog::kLoadedVersionColumn) + ListOf(own);
    for (const ColumnId column : own) {
      if (kernels::HasLookalikes(target_.TypeOf(column)))
        compared += fmt::format(", {}::VARCHAR", TextOfColumn(column));
    }
    sources.push_back(
        fmt::format("SELECT {0}{1} FROM (SELECT gained, unnest(range(abs(gained))){1} FROM "
                    "(SELECT sum(sign)::BIGINT AS gained{1} FROM {2} GROUP BY {3}))",
                    RoleText("gained > 0", Netting::kMeasuredRole), ListOf(own), changed_->Text(), compared));
  }
  if (sources.empty()) return true;
  const auto hold_all = [&] {
    all.text =
        fmt::format("SELECT *{} FROM ({}) AS facts", netting_.CodesText(), fmt::join(sources, " UNION ALL BY NAME "));
    rows_ = target_.Hold(all);
  };
  const std::vector<ColumnId> counted_columns = CountedColumns(summary_);
  // A change of other columns must not cost this summary the search for its counted values.
  if (counted_columns.empty() || (changed_ && basis_.tail.empty())) hold_all();
  if (counted_columns.empty() || (rows_ && !changes_cells())) return true;

  const std::vector<Held> measured = all.held;
  for (const ColumnId counted : counted_columns) {
    if (!AddRowsOfValues(counted, measured, sources, all.held)) return false;
  }
  hold_all();
  return true;
}

// A distinct count can be netted only over all rows of the values that the `measured` rows have.
bool SmallStep::AddRowsOfValues(ColumnId counted, const std::vector<Held>& measured, Texts& sources,
                                std::vector<Held>& read) {
  const auto values_of = [&](const Held& rows) {
    return fmt::format("SELECT {} FROM {}", ValueOf(counted), rows->Text());
  };
  const auto is_counting = [&](const StepBasis&, const pb::Summary& other) {
    return std::ranges::contains(CountedColumns(other), counted);
  };
  SpreadSearch search(target_, counted, facts_.enclosing_id());
  Probe query = search.HasValueAmong(
      {.text = fmt::to_string(fmt::join(measured | std::views::transform(values_of), " UNION ALL ")),
       .held = measured});
  if (!query.text.empty()) {
    Columns shared = basis_.KeysOfRound(is_counting);
    shared.insert(counted);
    query.text = fmt::format("SELECT {} AS is_new{} FROM {} WHERE {}", TailText(basis_.name()), ListOf(shared),
                             FactsText(target_.definition()), query.text);
    const Held rows = read.emplace_back(target_.Share(query, kMostRowsOfValues));
    if (!rows) return false;
    search.SearchIn(basis_.OpenSpreadTexts(counted), rows);

    Columns own = KeysOf(summary_);
    own.insert(counted);
    std::string before = fmt::format("SELECT 1 AS times{} FROM {} WHERE NOT is_new", ListOf(own), rows->Text());
    if (changed_) before += fmt::format(" UNION ALL SELECT -sign{} FROM {}", ListOf(own), changed_->Text());
    sources.push_back(fmt::format("SELECT {}{} FROM {}", RoleText("true", counted), ListOf(own), rows->Text()));
    sources.push_back(fmt::format("SELECT {}{} FROM ({}) GROUP BY {} HAVING sum(times) > 0", RoleText("false", counted),
                                  ListOf(own), before, ListOf(own).substr(2)));
  }
  search.AddTo(summary_, facts_);
  return true;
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
