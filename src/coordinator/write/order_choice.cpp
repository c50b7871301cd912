#include "coordinator/write/order_choice.h"

#include <algorithm>
#include <ranges>

#include "catalog/names.h"
#include "catalog/tables/sort_order.h"
#include "coordinator/transaction/operations.h"
#include "coordinator/write/period_length.h"
#include "load/periods.h"

namespace varve::coordinator {
namespace {

using catalog::ColumnId;

// A smaller table is scanned in a few milliseconds.
constexpr uint64_t kFewestRows = 4'000'000;
// Finding one key's rows in one period costs as much as scanning these.
constexpr double kRowsPerRange = 16'000;
// Of the rows that the scans read. An order replaces another only if it saves this much more.
constexpr double kLeastSaving = 0.2;
// A period is given another length once it is this many times too long or too short.
constexpr double kMostMisfit = 8;

bool MayChoose(uint64_t rows, const catalog::pb::TableOptions& options) {
  return rows >= kFewestRows && !options.manual_compaction() && !catalog::HasDeclaredOrder(options);
}

// The share of the rows that the scan's filters on the column leave, if it has any. That of a range is not known.
std::optional<double> ShareOf(const sql::ScanNeed& scan, ColumnId column) {
  std::optional<double> share;
  for (const sql::ScanNeed::Filter& filter : scan.filters) {
    if (filter.attribute.column_id() == column) share = std::min(share.value_or(1), filter.share);
  }
  return share;
}

// The mean of `part` over the rows that the scans read.
double MeanOf(std::span<const sql::ScanNeed> scans, const auto& part) {
  double all = 1;
  double sum = 0;
  for (const sql::ScanNeed& scan : scans) {
    all += static_cast<double>(scan.rows);
    sum += static_cast<double>(scan.rows) * part(scan);
  }
  return sum / all;
}

// A calendar's weeks are ranges too.
double ShareWithRanges(std::span<const sql::ScanNeed> scans, ColumnId column) {
  return MeanOf(scans, [&](const sql::ScanNeed& scan) {
    return std::ranges::any_of(scan.filters, [&](const sql::ScanNeed::Filter& filter) {
      return filter.attribute.column_id() == column && (filter.values == 0 || !filter.attribute.look_ups().empty());
    });
  });
}

double Saving(const OrderFacts& table, std::span<const sql::ScanNeed> scans, ColumnId time, ColumnId key) {
  if (key == time || !table.times.contains(time) || !table.distinct.contains(key)) return 0;
  const double ranges = table.times.at(time).periods * static_cast<double>(table.distinct.at(key));
  const double cost_of_row = 1 + (ranges * kRowsPerRange / static_cast<double>(table.rows));
  const double saving = MeanOf(scans, [&](const sql::ScanNeed& scan) {
    // In the order of arrival, a window reads only its own row groups. Sorted, it reads the periods at its ends whole.
    const double rows = static_cast<double>(scan.rows) + 1;
    const auto all = static_cast<double>(table.rows);
    const double growth = ShareOf(scan, time) ? std::min(all + 1, rows + all / table.times.at(time).periods) / rows : 1;
    return 1 - (growth * std::min(1.0, ShareOf(scan, key).value_or(1) * cost_of_row));
  });
  return std::max(0.0, saving);
}

}  // namespace

std::optional<catalog::pb::TableOptions> ChooseOrder(const OrderFacts& table, std::span<const sql::ScanNeed> scans) {
  if (!MayChoose(table.rows, table.options) || table.times.empty() || table.distinct.empty()) return std::nullopt;
  const ColumnId present = table.options.cluster_by().empty() ? 0 : table.options.cluster_by(0);
  // The present order has pruned files, and must not lose by its own success.
  std::vector<sql::ScanNeed> unsorted(std::from_range, scans);
  for (sql::ScanNeed& scan : unsorted) {
    const double rows = static_cast<double>(scan.rows) / ShareOf(scan, present).value_or(1);
    scan.rows = static_cast<uint64_t>(std::min(static_cast<double>(table.rows), rows));
  }

  const ColumnId time = std::ranges::max(table.times | std::views::keys, {}, [&](ColumnId column) {
    return std::pair(ShareWithRanges(unsorted, column), !table.times.at(column).is_integer);
  });
  const auto saving = [&](ColumnId key) { return Saving(table, unsorted, time, key); };
  const ColumnId key = std::ranges::max(table.distinct | std::views::keys, {}, saving);
  const ColumnId present_time = table.options.period().column_id();
  double fit = 1;
  if (const auto known = table.times.find(present_time); known != table.times.end()) {
    fit = static_cast<double>(known->second.length) / table.options.period().days();
  }
  const bool has_outgrown = fit <= 1 / kMostMisfit || fit >= kMostMisfit;
  if (saving(key) < kLeastSaving + (has_outgrown ? 0 : Saving(table, unsorted, present_time, present)))
    return std::nullopt;

  catalog::pb::TableOptions order;
  order.mutable_period()->set_column_id(time);
  order.mutable_period()->set_days(table.times.at(time).length);
  order.add_cluster_by(key);
  order.add_cluster_by(time);
  order.set_order_is_chosen(true);
  return order;
}

std::optional<catalog::pb::Operation> ChooseOrder(const catalog::Table& table, std::span<const sql::ScanNeed> scans) {
  const catalog::TableDefinition& definition = table.definition();
  OrderFacts facts{table.row_count(), definition.options};
  if (!MayChoose(facts.rows, facts.options) || catalog::IsTemporary(definition.name.schema)) return std::nullopt;
  for (const catalog::pb::Column& column : definition.columns) {
    const bool is_filtered =
        std::ranges::any_of(scans, [&](const auto& scan) { return ShareOf(scan, column.id()).has_value(); });
    if (is_filtered) facts.distinct[column.id()] = table.Summarize(column.id()).distinct_count();
    const bool is_integer = load::IsInteger(column);
    if (!load::ValuesPerDay(column) || (is_integer && !is_filtered)) continue;
    const std::optional<TimeSpread> spread = SpreadOf(table, column);
    // Only the order of arrival shows that an integer is a time.
    if (!spread || (is_integer && !spread->follows_files)) continue;
    const uint32_t length = PeriodLength(*spread, is_integer);
    facts.times[column.id()] = {length, CountPeriods(*spread, length), is_integer};
  }
  // Each file has few values of the present key only because it is the key.
  if (!facts.options.cluster_by().empty()) facts.times.erase(facts.options.cluster_by(0));
  return ChooseOrder(facts, scans).transform([&](const catalog::pb::TableOptions& order) {
    catalog::pb::Operation operation = NewOperation(definition, "CLUSTER");
    operation.mutable_set_options()->set_cluster_by(true);
    *operation.mutable_set_options()->mutable_options() = order;
    return operation;
  });
}

}  // namespace varve::coordinator
