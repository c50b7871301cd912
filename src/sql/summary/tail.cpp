#include "sql/summary/tail.h"

#include <algorithm>
#include <atomic>

#include "base/metrics.h"
#include "catalog/files/file_bounds.h"
#include "catalog/files/table_files.h"
#include "catalog/find_column.h"
#include "embedded/column_type.h"
#include "embedded/order_key.h"
#include "sql/hidden_columns.h"
#include "sql/summary/integer_text.h"

namespace varve::sql {
namespace {

using catalog::pb::Column;
using catalog::pb::DataFile;

// Searching so many rows for a few values costs about as much as counting the distinct values of one.
constexpr uint64_t kSearchedRowsForEachRow = 8;
// A search of so few costs about as much as any query.
constexpr uint64_t kAlwaysSearchedRows = 1 << 20;

// Holds the rows that searches of one column spare, or would have spared, less those that they have cost. So under
// steady traffic each load is searched at once, and a rare tile starts no search that is dearer than its rows.
// Thread-safe.
class Account {
 public:
  static std::shared_ptr<const Account> Of(Probes& probes, catalog::TableId table, catalog::ColumnId counted) {
    const std::string subject = fmt::format("account {} {}", table, counted);
    if (auto known = probes.Find<Account>(subject)) return known;
    const memory::WorkingFor shared(memory::kNobody);
    const auto account = std::make_shared<const Account>();
    probes.Keep(subject, account, sizeof(Account));
    return account;
  }

  void Credit(uint64_t spared_rows) const { rows_ += kSearchedRowsForEachRow * spared_rows; }
  bool Affords(uint64_t searched_rows) const { return searched_rows <= std::max(kAlwaysSearchedRows, rows_.load()); }
  // Past traffic pays for at most one more search.
  void Charge(uint64_t searched_rows) const {
    rows_ = std::clamp(rows_.load(), searched_rows, 2 * searched_rows) - searched_rows;
  }

 private:
  mutable std::atomic<uint64_t> rows_ = 0;
};

// What is known of the loads up to one version.
struct Continued {
  catalog::Version through = 0;
  IntegerSet ranges;
  std::shared_ptr<const Account> account;
};

// Compares the counted values of the tail's newest rows with those of the state.
class Comparison {
 public:
  Comparison(Probes& probes, const catalog::Table& table, const catalog::DerivedPart& state, catalog::ColumnId counted,
             catalog::Version after)
      : probes_(probes),
        table_(table),
        name_(state.stored.state()),
        facts_(FactsOf(state)),
        counted_(catalog::ColumnWithId(table.definition().columns, counted)),
        newest_(RegionOfTail(name_, after)) {}

  // Returns false if it cannot tell.
  bool AddTo(IntegerSet& ranges, const Account& account) {
    const auto bounds = catalog::BoundsOfFiles(table_, ToPredicate(newest_), counted_.id());
    const auto are_greater = [&](const catalog::Bounds& file) {
      return file.Has(catalog::Bounds::kOnlyNulls) ||
             (file.Has(catalog::Bounds::kHasMin) && IsPastState(file.min.view()));
    };
    if (std::ranges::all_of(bounds | std::views::values, are_greater)) return true;

    std::vector<DataFile> newest;
    for (catalog::LiveFile& live : table_.Prune(ToPredicate(newest_))) {
      if (live.match != catalog::Match::kAll) live.file.set_region(newest_.SerializeAsString());
      newest.push_back(std::move(live.file));
    }
    const pb::TableScan values = ProbeInput(newest, {counted_});
    catalog::Predicate may_have_them;
    if (const duckdb::LogicalType type = embedded::ParseType(counted_.type()); type.IsIntegral() && HasIntegers(type)) {
      // A compaction may have put the newest rows into one file with older ones, whose bounds then prove nothing.
      const auto ends =
          probes_.Ask({"SELECT unnest([min(c0), max(c0)]::BIGINT[]) FROM varve_changed_files(0)", {values}});
      if (!ends) return false;
      if (ends->front().IsNull() || IsPastState(embedded::OrderKey(ends->front()))) return true;
      may_have_them = {.kind = catalog::Predicate::Kind::kRange,
                       .column = counted_.id(),
                       .lower = {{embedded::OrderKey(ends->front())}},
                       .upper = {{embedded::OrderKey(ends->back())}}};
    }
    const uint64_t rows = table_.Count(may_have_them).rows;
    if (!account.Affords(rows)) return false;
    // Meanwhile other queries can afford it too, and so wait for the answer.
    const bool has_answer = Search(values, may_have_them, ranges);
    account.Charge(rows);
    return has_answer;
  }

 private:
  bool IsPastState(std::string_view order_key) const {
    const auto greatest = std::ranges::find(facts_.greatest(), counted_.id(), &pb::SummaryFacts::Greatest::counted_id);
    return greatest != facts_.greatest().end() && order_key > greatest->order_key();
  }

  bool Search(const pb::TableScan& values, const catalog::Predicate& may_have_them, IntegerSet& ranges) {
    static metrics::Counter searches("summary_searches_total", "Searches of a table for the counted values of loads");
    std::vector<Column> columns = {counted_, HiddenColumn(catalog::kLoadedVersionColumn)};
    duckdb::LogicalType type = duckdb::LogicalType::BIGINT;
    if (facts_.enclosing_id() != 0) {
      columns.push_back(catalog::ColumnWithId(table_.definition().columns, facts_.enclosing_id()));
      type = embedded::ParseType(columns.back().type());
    }
    const auto files = table_.Prune(may_have_them) | std::views::transform(&catalog::LiveFile::file);
    searches.Add();
    const auto ends = probes_.Ask(
        {fmt::format(R"(
           SELECT unnest([min(least), max(greatest)]) FROM (
             SELECT min(place) AS least, max(place) AS greatest
             FROM (SELECT c0, c1, {} AS place FROM varve_changed_files(1) WHERE c0 IN (FROM varve_changed_files(0)))
             GROUP BY c0 HAVING bool_or(c1 <= {} OR c1 = {})))",
                     IntegerText(facts_.enclosing_id() != 0 ? "c2" : "NULL", type), name_.through(), name_.as_of()),
         {values, ProbeInput({std::from_range, files}, columns)}});
    if (ends && !ends->front().IsNull())
      Include(ranges, Enclosing(ends->front().GetValue<int64_t>(), ends->back().GetValue<int64_t>(), type));
    return ends != nullptr;
  }

  Probes& probes_;
  const catalog::Table& table_;
  const catalog::pb::StateName& name_;
  const pb::SummaryFacts& facts_;
  const Column& counted_;
  const pb::Region newest_;
};

}  // namespace

Matches FilesMeeting(const catalog::Table& table, const pb::Region& region) {
  Matches matches;
  for (const catalog::LiveFile& live : table.Prune(ToPredicate(region))) matches[live.file.id()] = live.match;
  return matches;
}

std::shared_ptr<const Matches> FilesOfTail(Probes& probes, const catalog::Table& table,
                                           const catalog::pb::StateName& state) {
  return probes.OfVersion(fmt::format("tail {} {}", state.as_of(), state.through()), table,
                          [&] { return FilesMeeting(table, RegionOfTail(state)); });
}

std::optional<IntegerSet> FindContinuedValues(Probes& probes, const catalog::Table& table,
                                              const catalog::DerivedPart& state, catalog::ColumnId counted,
                                              uint64_t spared_rows) {
  const catalog::pb::StateName& name = state.stored.state();
  // States of one name share the finding. What holds for later loads is safe for an earlier version too.
  const std::string subject = fmt::format("continued {} {} {} {} {}", name.table_id(), name.as_of(), name.through(),
                                          counted, FactsOf(state).enclosing_id());
  const auto known = probes.Find<Continued>(subject);
  const catalog::Version written = table.files().rows_written;
  Continued found = known ? *known : Continued{.account = Account::Of(probes, name.table_id(), counted)};
  found.account->Credit(spared_rows);
  if (known && known->through >= written) return found.ranges;
  if (!Comparison(probes, table, state, counted, found.through).AddTo(found.ranges, *found.account))
    return std::nullopt;
  found.through = written;
  const memory::WorkingFor shared(memory::kNobody);
  probes.Keep(subject, std::make_shared<const Continued>(found), std::span(found.ranges.ranges).size_bytes());
  return found.ranges;
}

}  // namespace varve::sql
