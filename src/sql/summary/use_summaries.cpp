#include "sql/summary/use_summaries.h"

#include <algorithm>
#include <cmath>
#include <expected>

#include "base/metrics.h"
#include "base/text.h"
#include "catalog/find_column.h"
#include "embedded/column_type.h"
#include "embedded/order_key.h"
#include "sql/derived/derived_use.h"
#include "sql/logical/plan_tree.h"
#include "sql/logical/statement_state.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/integer_text.h"
#include "sql/summary/sign_grain.h"
#include "sql/summary/states.h"
#include "sql/summary/tail.h"
#include "sql/summary/time_grain.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using catalog::DerivedPart;
using catalog::DerivedSet;
using catalog::Match;
using catalog::pb::DataFile;

constexpr double kMostCellsPerRow = 0.5;
// The rows that a sorted copy gives go on to the joins, while a filter drops most cells.
constexpr double kCellsPerCopiedRow = 3;
// Testing whether a row lies in a region costs this share of reading it.
constexpr double kCostOfTest = 0.125;
// A byte of a file of sets holds about a member, which costs this share of a row.
constexpr double kCostOfMember = 0.25;
// A query waits for probes about as long as a core would take to read these rows in their place.
constexpr uint64_t kRowsForEachMicrosecond = 200;

// What a scan would read with one state.
struct Offer {
  double cost() const { return static_cast<double>(cells) + kCostOfMember * static_cast<double>(members); }

  const DerivedSet* set = nullptr;
  const DerivedPart* state = nullptr;
  std::vector<const DataFile*> cell_files;
  uint64_t cells = 0;
  uint64_t members = 0;  // The sets that it reads have at most about so many.
};

// The files that a scan would read with one offer, and their cost in rows.
struct Reading {
  google::protobuf::RepeatedPtrField<DataFile> files;
  double cost = 0;
  bool has_region = false;  // Some rows stand in for cells.
};

// The error says why a summary does not serve, in words for EXPLAIN.
template <typename T>
using OrReason = std::expected<T, std::string>;

// A plan also reads the fields of measures that follow from a key, or from a set in place of a count and the other way
// round. It relies on the cells not to have those. But a field is only a hash, which another measure may share.
bool HasFieldOfAbsentMeasure(const pb::Summary& summary, const catalog::TableDefinition& table) {
  const std::set<catalog::ColumnId> fields(std::from_range, summary.measures() | std::views::transform(FieldOf));
  const auto clashes = [&](Measure::Kind kind, catalog::ColumnId column, const std::string& type) {
    Measure measure;
    measure.set_kind(kind);
    measure.set_argument(TextOfColumn(column));
    measure.set_type(type);
    return fields.contains(FieldOf(measure)) && !HasMeasure(summary, measure);
  };
  const auto of_counts = [&](catalog::ColumnId column) {
    return clashes(Measure::DISTINCT_COUNT, column, "BIGINT") || clashes(Measure::DISTINCT_SET, column, "BLOB");
  };
  const auto of_key = [&](const SummaryKey& key) {
    if (!key.is_whole()) return false;
    const catalog::ColumnId column = key.column_id();
    const std::string type = embedded::ParseType(catalog::ColumnWithId(table.columns, column).type()).ToString();
    return clashes(Measure::MIN, column, type) || clashes(Measure::MAX, column, type) || of_counts(column);
  };
  const auto of_measure = [&](const Measure& measure) {
    const bool counts = measure.kind() == Measure::DISTINCT_COUNT || measure.kind() == Measure::DISTINCT_SET;
    return counts && of_counts(measure.column_ids(0));
  };
  return std::ranges::any_of(summary.keys(), of_key) || std::ranges::any_of(summary.measures(), of_measure);
}

class Chooser {
 public:
  Chooser(duckdb::ClientContext& connection, Probes& probes, TableScanData& data)
      : state_(*StatementState::Find(connection)),
        bound_(connection.registered_state->GetOrCreate<BoundTables>(BoundTables::kKey)->tables),
        derived_(*state_.context.derived),
        probes_(probes),
        data_(data),
        table_(Unwatched(data.table)),
        rows_(RowsInFiles(data)) {
    VARVE_CHECK(needs_.ParseFromString(data.scan.summary_needs()));
  }

  void NoteCuts(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan, duckdb::LogicalGet& scan) {
    for (const SummaryKey& key : needs_.summary().keys()) {
      if (key.grain() != 0 && key.grain() < kSignGrain)
        cuts_[key.column_id()] = FindCuts(connection, plan, scan, key.column_id());
    }
  }

  // Takes the summary that costs least, of those that cost less than this share of the rows.
  std::optional<uint64_t> Swap(double share) {
    probes_.RaisePatience(std::chrono::microseconds(rows_ / kRowsForEachMicrosecond));
    const std::optional<uint64_t> members = SwapAtOnce(share);
    return !members && AwaitStep(share) ? SwapAtOnce(share) : members;
  }

 private:
  std::optional<uint64_t> SwapAtOnce(double share) {
    const std::vector<Offer> offers = Offers();
    const Offer* best = nullptr;
    Reading cheapest{.cost = share * static_cast<double>(rows_)};
    // One with more cells may still cost less, if it leaves fewer rows to read.
    for (const Offer& offer : offers) {
      if (best != nullptr && offer.cost() >= cheapest.cost) break;
      if (OrReason<Reading> reading = ReadingOf(offer, cheapest.cost)) {
        best = &offer;
        cheapest = *std::move(reading);
      } else if (best == nullptr) {
        derived_.NoteUnused(table_->definition(), *offer.set, reading.error());
      }
    }
    if (best == nullptr) return std::nullopt;
    static metrics::Counter regions("summary_regions_total",
                                    "Scans that read rows in place of some of a summary's cells");
    if (cheapest.has_region) regions.Add();
    derived_.NoteServed(table_->definition(), *best->set, data_.scan.files_size());
    *data_.scan.mutable_files() = std::move(cheapest.files);
    return best->members;
  }

  // Returns whether a summary that lagged, and that is small enough to be taken, has caught up.
  bool AwaitStep(double share) {
    Lag lag{.table = table_->definition().id, .rows = derived_.work()};
    for (const auto& [summary, latest] : lagging_) {
      double cells = 0;
      for (const DataFile* file : CellFilesOf(*latest, data_.conditions.value()))
        cells += static_cast<double>(file->row_count());
      if (cells < share * static_cast<double>(rows_)) lag.summaries.push_back(summary);
    }
    if (lag.summaries.empty()) return false;
    lag.serves = [this](const DerivedSet& set) { return ServingState(set) != nullptr; };
    const Instant began = Now();
    const bool has_caught_up = derived_.CatchUp(lag);
    probes_.AddPatience(Now() - began);
    return has_caught_up;
  }

  const DerivedPart* ServingState(const DerivedSet& set) const {
    return sql::ServingState(set, *table_, [&](const auto& named) {
      auto table = FindLookedUp(named.schema(), named.name());
      return table && IsOpenFor(set, {named.schema(), named.name()}, table->definition()) ? table : nullptr;
    });
  }

  // DerivedRights goes by today's names, but a state of an earlier version has looked up the columns of that version.
  bool IsOpenFor(const DerivedSet& set, const catalog::TableName& name, const catalog::TableDefinition& seen) const {
    if (derived_.rights().are_all()) return true;
    const auto name_of = [](const catalog::pb::Column& column) { return Lowercase(column.name()); };
    const auto is_open = [&](const LookedUpColumn& column) {
      return column.table != catalog::KeyOf(name) || std::ranges::contains(seen.columns, column.name, name_of);
    };
    return !seen.options.has_row_rule() && std::ranges::all_of(ColumnsLookedUpBy(set.definition->stored), is_open);
  }

  std::vector<Offer> Offers() {
    std::vector<Offer> offers;
    for (const DerivedSet* set : derived_.SetsFor(table_->definition(), catalog::pb::DerivedDefinition::SUMMARY)) {
      if (!Covers(SummaryOf(*set), needs_.summary()) || !CanRead(SummaryOf(*set))) continue;
      derived_.host().NoteWanted(set->id);
      const DerivedPart* state = ServingState(*set);
      if (state == nullptr) {
        if (const DerivedPart* latest = sql::LatestState(*set, table_->definition().id)) lagging_[set->id] = latest;
        derived_.NoteUnused(table_->definition(), *set, WhyNoStateServes(*set));
        continue;
      }
      Offer& offer = offers.emplace_back(set, state, CellFilesOf(*state, data_.conditions.value()));
      for (const DataFile* file : offer.cell_files) offer.cells += file->row_count();
      offer.members = EstimateMembers(SummaryOf(*set), *state, offer.cells);
    }
    std::ranges::stable_sort(offers, {}, &Offer::cost);
    return offers;
  }

  // Only the sets of cells that pass are united, and those are taken to have the scan's share of the table.
  uint64_t EstimateMembers(const pb::Summary& held, const DerivedPart& state, uint64_t cells) const {
    double words_of_cell = 0;
    for (const Measure& measure : held.measures()) {
      if (measure.kind() == Measure::DISTINCT_SET && Reads(measure)) words_of_cell += 1 + (SpanOf(measure) / 64);
    }
    if (words_of_cell == 0) return 0;
    // A byte may hold hundreds of members, each of which then takes a place in a hash set.
    if (words_of_cell == HUGE_VAL) return rows_;
    double bytes = 0;
    for (const catalog::pb::NewFile& file : state.stored.files()) bytes += static_cast<double>(file.file().bytes());
    // The sets of a small domain, such as stores, are united a word at a time.
    return static_cast<uint64_t>(
        std::min(bytes * static_cast<double>(rows_) / static_cast<double>(table_->row_count() + 1),
                 words_of_cell * static_cast<double>(cells)));
  }

  // Returns the distance between the extremes of its column, which is infinite unless a bitmap can hold that.
  double SpanOf(const Measure& set) const {
    const catalog::pb::ColumnStats stats = table_->Summarize(set.column_ids(0));
    if (!stats.has_min() || !stats.has_max()) return HUGE_VAL;
    const auto least = embedded::FromOrderKey(stats.min(), duckdb::LogicalType::BIGINT);
    const auto greatest = embedded::FromOrderKey(stats.max(), duckdb::LogicalType::BIGINT);
    if (!least || !greatest) return HUGE_VAL;
    const __int128 span = __int128{greatest->GetValue<int64_t>()} - least->GetValue<int64_t>();
    return span < UINT32_MAX ? static_cast<double>(span) : HUGE_VAL;
  }

  bool Reads(const Measure& measure) const {
    return std::ranges::contains(data_.scan.columns(), FieldOf(measure), &catalog::pb::Column::id);
  }

  // A plan reads sets and counts only if summaries had them when it was made.
  bool CanRead(const pb::Summary& held) const {
    return std::ranges::all_of(needs_.summary().measures(), [&](const Measure& measure) {
      if (measure.kind() != Measure::DISTINCT_COUNT) return true;
      return CountsBySets(held, measure) ? Reads(AsSet(measure)) : !HasMeasure(held, measure) || Reads(measure);
    });
  }

  const char* WhyNoStateServes(const DerivedSet& set) const {
    const DerivedPart* latest = sql::LatestState(set, table_->definition().id);
    if (latest == nullptr) return "it is not built yet";
    return catalog::HasRowsOf(latest->stored.state(), *table_)
               ? "it was built for another version of a table that it looks up"
               : "it was built for another version of the rows";
  }

  OrReason<Reading> ReadingOf(const Offer& offer, double most_cost) {
    constexpr const char* kTooDear = "reading rows costs less";
    if (offer.cost() >= most_cost) return std::unexpected(kTooDear);
    if (HasFieldOfAbsentMeasure(SummaryOf(*offer.set), table_->definition()))
      return std::unexpected("one of its measures cannot be told from another, so spell that one differently");
    if (!JoinsRepeatNothing()) return std::unexpected("a join may repeat rows");
    OrReason<pb::Region> doubtful = DoubtfulRegion(offer);
    if (!doubtful) return std::unexpected(std::move(doubtful).error());

    Reading reading{.cost = offer.cost()};
    AddRows(offer.state->stored.state(), *doubtful, reading);
    if (reading.cost >= most_cost) return std::unexpected(kTooDear);
    doubtful->set_is_outside(true);
    for (const DataFile* file : offer.cell_files) {
      DataFile& added = *reading.files.Add() = *file;
      if (reading.has_region) added.set_region(doubtful->SerializeAsString());
    }
    return reading;
  }

  // Adds the scan's files that may have rows of the state's tail or of the region. If none has the latter, no cell
  // inside the region passes the scan's filters either.
  void AddRows(const catalog::pb::StateName& name, const pb::Region& doubtful, Reading& reading) {
    const std::shared_ptr<const Matches> of_tail = FilesOfTail(probes_, *table_, name);
    const Matches of_region = doubtful.sets().empty() ? Matches() : FilesMeeting(*table_, doubtful);
    const auto match = [](const Matches& matches, const DataFile& file) {
      const auto found = matches.find(file.id());
      return found == matches.end() ? Match::kNone : found->second;
    };
    for (const DataFile& file : data_.scan.files()) {
      const Match in_tail = match(*of_tail, file);
      const Match in_region = match(of_region, file);
      if (in_tail == Match::kNone && in_region == Match::kNone) continue;
      reading.has_region |= in_region != Match::kNone;
      DataFile& added = *reading.files.Add() = file;
      const bool is_whole = in_tail == Match::kAll || in_region == Match::kAll;
      reading.cost += static_cast<double>(file.row_count()) * (is_whole ? 1 : kCostOfTest);
      if (is_whole) continue;
      pb::Region wanted = in_region == Match::kNone ? pb::Region() : doubtful;
      if (in_tail != Match::kNone) wanted.MergeFrom(RegionOfTail(name));
      added.set_region(wanted.SerializeAsString());
    }
  }

  // Returns the region in which the cells cannot stand for the rows in this query.
  OrReason<pb::Region> DoubtfulRegion(const Offer& offer) {
    const SummaryKeys& keys = SummaryOf(*offer.set).keys();
    pb::Region region;
    for (const auto& [column, cuts] : cuts_) {
      const int64_t length = FindKey(keys, column)->grain() * duckdb::Interval::MICROS_PER_SEC;
      if (length == 0) continue;
      if (!cuts) return std::unexpected("the query tells apart times within its days, hours or minutes");
      IntegerSet divided;
      for (const int64_t time : *cuts) {
        if (time % length == 0) continue;
        if (!IsOrdinaryTime(time)) return std::unexpected("a condition divides one of its days, hours or minutes");
        Include(divided, {StartOfGrain(time, length), StartOfGrain(time, length) + length - 1});
      }
      AddSet(region, ColumnOf(column), divided);
    }
    const OrReason<IntegerSet> miscounted = MiscountedRanges(offer);
    if (!miscounted) return std::unexpected(miscounted.error());
    if (!miscounted->ranges.empty()) AddSet(region, ColumnOf(FactsOf(*offer.state).enclosing_id()), *miscounted);
    return region;
  }

  // Returns the ranges of the enclosing column that have all rows of the values which one group would count twice.
  OrReason<IntegerSet> MiscountedRanges(const Offer& offer) {
    IntegerSet ranges;
    const auto include = [&](const IntegerSet& more) {
      for (const IntegerSet::Range& range : more.ranges) Include(ranges, range);
      return !IsEverywhere(ranges);
    };
    for (const catalog::ColumnId counted : CountedColumns(needs_.summary())) {
      const SummaryKeys& keys = SummaryOf(*offer.set).keys();
      // Otherwise its values are read from the cells' keys or sets.
      if (!std::ranges::contains(CountedColumns(SummaryOf(*offer.set)), counted)) continue;
      for (const SummaryKey& key : keys) {
        const IntegerSet spread = SpreadOf(FactsOf(*offer.state), counted, key.column_id());
        if (!spread.ranges.empty() && !IsPinned(key) && !include(spread))
          return std::unexpected("its distinct counts do not add up across a key that the query leaves open");
      }
      if (!ReadsTail(offer)) continue;
      const auto continued =
          FindContinuedValues(probes_, *table_, *offer.state, counted, static_cast<uint64_t>(derived_.work()));
      if (!continued || !include(*continued)) return std::unexpected("later loads may have values that it counts");
    }
    return ranges;
  }

  // Whether all rows of any one group lie in one of the key's classes.
  bool IsPinned(const SummaryKey& key) {
    if (Refines(needs_.pinned(), key)) return true;
    const SummaryKey* grouped = FindKey(needs_.grouped(), key.column_id());
    const auto find = [&](const SummaryLookUp& look_up) { return FindLookedUp(look_up.schema(), look_up.table()); };
    return grouped != nullptr && Refines(PinnedOrGrouped(needs_), key) &&
           std::ranges::all_of(grouped->look_ups(), [&](const auto& one) { return probes_.FindsNoNull(one, find); });
  }

  bool ReadsTail(const Offer& offer) {
    const std::shared_ptr<const Matches> of_tail = FilesOfTail(probes_, *table_, offer.state->stored.state());
    return std::ranges::any_of(data_.scan.files(), [&](const DataFile& file) { return of_tail->contains(file.id()); });
  }

  const catalog::pb::Column& ColumnOf(catalog::ColumnId id) const {
    return catalog::ColumnWithId(table_->definition().columns, id);
  }

  bool JoinsRepeatNothing() {
    if (joins_repeat_nothing_) return *joins_repeat_nothing_;
    return joins_repeat_nothing_.emplace(std::ranges::all_of(needs_.joins(), [&](const pb::SummaryNeeds::Join& join) {
      SummaryLookUp look_up;
      look_up.set_key(join.key());
      *look_up.mutable_columns() = join.other_keys();
      return !join.must_be_unique() ||
             probes_.IsUnique(
                 look_up, [&](const auto&) { return TableOf(join); }, /*with_columns=*/!join.other_keys().empty());
    }));
  }

  std::shared_ptr<const catalog::Table> TableOf(const pb::SummaryNeeds::Join& join) const {
    return join.slot() < bound_.size() ? Unwatched(bound_[join.slot()]) : nullptr;
  }

  // Returns the table as the query has it, or null if the query has it in two versions.
  std::shared_ptr<const catalog::Table> FindLookedUp(const std::string& schema, const std::string& name) const {
    std::shared_ptr<const catalog::Table> found;
    for (const pb::SummaryNeeds::Join& join : needs_.joins()) {
      if (join.schema() != schema || join.table() != name) continue;
      auto table = TableOf(join);
      if (!table || (found && found->last_change() != table->last_change())) return nullptr;
      found = std::move(table);
    }
    if (found) return found;
    try {
      return Unwatched(state_.context.snapshot->FindTable({schema, name}, state_.default_version()));
    } catch (const Error&) {
      return nullptr;  // The query does not read it, so neither grants nor retention may fail the query.
    }
  }

  StatementState& state_;
  const std::vector<std::shared_ptr<const catalog::Table>>& bound_;
  DerivedUse& derived_;
  Probes& probes_;
  TableScanData& data_;
  const std::shared_ptr<const catalog::Table> table_;
  const uint64_t rows_;  // The scan's files have so many.
  pb::SummaryNeeds needs_;
  std::map<catalog::ColumnId, std::optional<std::vector<int64_t>>> cuts_;  // These are in timestamp columns.
  std::optional<bool> joins_repeat_nothing_;
  std::map<catalog::DefinitionId, const DerivedPart*> lagging_;  // These do not serve, and have this latest state.
};

}  // namespace

std::optional<uint64_t> UseSummaries(duckdb::ClientContext& connection, Probes& probes, duckdb::LogicalOperator& plan,
                                     duckdb::LogicalGet& scan, double share_of_copy) {
  TableScanData& data = *AsTableScan(scan);
  if (data.scan.summary_needs().empty()) return std::nullopt;
  Chooser chooser(connection, probes, data);
  data.scan.clear_summary_needs();  // Workers have no use for it.
  chooser.NoteCuts(connection, plan, scan);
  return chooser.Swap(std::min(kMostCellsPerRow, kCellsPerCopiedRow * share_of_copy));
}

}  // namespace varve::sql
