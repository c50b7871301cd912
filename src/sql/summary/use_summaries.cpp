#include "sql/summary/use_summaries.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <atomic>

#include "base/metrics.h"
#include "catalog/files/masked_file.h"
#include "embedded/order_key.h"
#include "sql/derived/derived_use.h"
#include "sql/logical/plan_tree.h"
#include "sql/logical/statement_state.h"
#include "sql/summary/part_check.h"
#include "sql/summary/sign_grain.h"
#include "sql/summary/time_grain.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using catalog::DerivedPart;
using catalog::DerivedSet;
using catalog::pb::DataFile;

constexpr double kMostCellsPerRow = 0.5;
// The rows that a sorted copy gives go on to the joins, while a filter drops most cells.
constexpr double kCellsPerCopiedRow = 3;

// A query waits for probes about as long as a core would take to read these rows in their place.
constexpr uint64_t kRowsForEachMicrosecond = 200;

struct Offer {
  const DerivedSet* set = nullptr;
  const DerivedPart* part = nullptr;
  std::vector<const DataFile*> sources;  // Those that the scan lists.
  uint64_t rows = 0;                     // Of those.
  uint64_t cells = 0;
  std::expected<PartCheck::Gap, std::string> gap = std::unexpected("");
};

std::vector<const DataFile*> FilesOf(const pb::TableScan& scan) {
  return {scan.files().pointer_begin(), scan.files().pointer_end()};
}

uint64_t CellsOf(const DerivedPart& part) {
  uint64_t cells = 0;
  for (const auto& file : part.stored.files()) cells += file.file().row_count();
  return cells;
}

// Cells for each row, by a few of the files' parts.
double DensityOf(const DerivedSet& set, const std::vector<const DataFile*>& files) {
  constexpr size_t kSamples = 4;
  uint64_t cells = 1;
  uint64_t rows = 1;
  for (const DataFile* file : files | std::views::stride(files.size() / kSamples + 1)) {
    const DerivedPart* part = set.PartOf(*file);
    if (part == nullptr) continue;
    cells += CellsOf(*part);
    for (const DataFile& source : part->stored.sources()) rows += source.row_count();
  }
  return static_cast<double>(cells) / static_cast<double>(rows);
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
        check_(probes, *table_, FilesOf(data.scan), std::bind_front(&Chooser::FindTable, this)) {
    VARVE_CHECK(needs_.ParseFromString(data.scan.summary_needs()));
  }

  void NoteCuts(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan, duckdb::LogicalGet& scan) {
    for (const SummaryKey& key : needs_.summary().keys()) {
      if (key.grain() != 0 && key.grain() < kSignGrain)
        cuts_[key.column_id()] = FindCuts(connection, plan, scan, key.column_id());
    }
  }

  bool Swap(double share) {
    std::vector<const DataFile*> left = FilesOf(data_.scan);
    std::vector<std::pair<double, const DerivedSet*>> sets;
    for (const DerivedSet* set : derived_.SetsFor(table_->definition(), catalog::pb::DerivedDefinition::SUMMARY)) {
      if (Covers(SummaryOf(*set), needs_.summary())) sets.emplace_back(DensityOf(*set, left), set);
    }
    std::ranges::stable_sort(sets, {}, [](const auto& entry) { return entry.first; });
    probes_.RaisePatience(std::chrono::microseconds(RowsInFiles(data_) / kRowsForEachMicrosecond));
    for (const DerivedSet* set : sets | std::views::values) Serve(*set, share, left);
    if (std::cmp_equal(left.size(), data_.scan.files_size())) return false;
    for (const DataFile* file : left) *files_.Add() = *file;
    *data_.scan.mutable_files() = std::move(files_);
    return true;
  }

 private:
  // Takes the files that the set serves out of `left`.
  void Serve(const DerivedSet& set, double share, std::vector<const DataFile*>& left) {
    const size_t before = left.size();
    std::string reason = std::cmp_equal(before, data_.scan.files_size()) ? "it is not yet built for these files" : "";
    std::vector<Offer> offers = TakeOffers(set, left);
    // Each query begins at another part, so that they share the probes that a changed table needs for all parts.
    static std::atomic<size_t> turns = 0;
    for (size_t first = absl::HashOf(turns++) / 2, i = 0; i < offers.size(); ++i) {
      Offer& offer = offers[(first + i) % offers.size()];
      if (!HasServedSource(offer)) offer.gap = Judge(offer, share);
    }
    for (Offer& offer : offers) {
      if (offer.gap) {
        Take(offer, std::move(offer.gap->region));
        continue;
      }
      if (!offer.gap.error().empty()) reason = std::move(offer.gap).error();
      left.append_range(offer.sources);
    }
    if (left.size() < before) {
      derived_.NoteServed(table_->definition(), set, before - left.size());
      serving_.push_back(&set);
    } else if (!reason.empty()) {
      derived_.NoteUnused(table_->definition(), set, reason);
    }
  }

  // Leaves the files that have no part.
  static std::vector<Offer> TakeOffers(const DerivedSet& set, std::vector<const DataFile*>& files) {
    std::vector<Offer> offers;
    absl::flat_hash_map<const DerivedPart*, size_t> places;
    size_t place = 0;
    std::erase_if(files, [&](const DataFile* file) {
      const DerivedPart* part = set.PartOf(*file);
      if (part == nullptr) return false;
      if (offers.empty() || offers[place].part != part) place = places.try_emplace(part, offers.size()).first->second;
      if (place == offers.size()) offers.push_back({.set = &set, .part = part, .cells = CellsOf(*part)});
      offers[place].sources.push_back(file);
      offers[place].rows += file->row_count();
      return true;
    });
    return offers;
  }

  bool HasServedSource(const Offer& offer) const {
    if (std::cmp_equal(offer.sources.size(), offer.part->stored.sources_size())) return false;
    return std::ranges::any_of(serving_, [&](const DerivedSet* earlier) {
      return std::ranges::any_of(offer.part->stored.sources(),
                                 [&](const DataFile& source) { return taken_.contains(earlier->PartOf(source)); });
    });
  }

  std::expected<PartCheck::Gap, std::string> Judge(const Offer& offer, double share) {
    const auto pays = [&](uint64_t rows) {
      return static_cast<double>(rows) < share * static_cast<double>(offer.rows);
    };
    const auto too_large = [] { return std::unexpected("reading rows costs less"); };
    if (offer.cells == 0 || !pays(offer.cells)) return too_large();
    if (!KeepsClassesWhole(offer)) return std::unexpected("a condition divides one of its days, hours or minutes");
    if (!CountsAddUp(offer))
      return std::unexpected("its distinct counts do not add up across a key that the query leaves open");
    if (!OtherSourcesArePruned(offer)) return std::unexpected("some of its files are not in this version");
    if (!JoinsRepeatNothing()) return std::unexpected("a join may repeat rows");
    const bool reads_counts =
        std::ranges::contains(needs_.summary().measures(), Measure::DISTINCT_COUNT, &Measure::kind);
    auto gap = check_.GapOf(SummaryOf(*offer.set), *offer.part, offer.sources, reads_counts ? offer.set : nullptr);
    if (gap && !pays(offer.cells + gap->rows)) return too_large();
    return gap;
  }

  void Take(const Offer& offer, pb::Region region) {
    static metrics::Counter regions("summary_regions_total",
                                    "Parts of summaries that were read with some rows beside them");
    taken_.insert(offer.part);
    const auto add = [&](DataFile file) {
      if (!region.values().empty()) file.set_region(region.SerializeAsString());
      files_.Add(std::move(file));
    };
    if (!region.values().empty()) {
      regions.Add();
      for (const DataFile* source : SourcesWithin(region, offer.sources)) add(*source);
    }
    region.set_is_outside(true);
    for (const auto& cells : offer.part->stored.files()) add(cells.file());
  }

  std::vector<const DataFile*> SourcesWithin(const pb::Region& region, std::vector<const DataFile*> sources) {
    std::vector<std::string> keys;
    for (const int64_t value : region.values()) keys.push_back(embedded::OrderKey(duckdb::Value::BIGINT(value)));
    std::erase_if(sources, [&](const DataFile* source) {
      const catalog::Bounds bounds = BoundsOf(*source, region.column().id());
      if (!bounds.Has(catalog::Bounds::kHasMin) || !bounds.Has(catalog::Bounds::kHasMax)) return false;
      const auto first = std::ranges::lower_bound(keys, bounds.min.view());
      return first == keys.end() || *first > bounds.max.view();
    });
    return sources;
  }

  // They prove nothing for a file that this version lacks.
  catalog::Bounds BoundsOf(const DataFile& entry, catalog::ColumnId column) {
    auto& all = bounds_[column];
    if (!all) all = probes_.BoundsOf(*table_, column);
    const auto found = all->find(catalog::DataId(entry));
    return found == all->end() ? catalog::Bounds() : found->second;
  }

  bool KeepsClassesWhole(const Offer& offer) {
    for (const auto& [column, cuts] : cuts_) {
      const int64_t micros = FindKey(SummaryOf(*offer.set).keys(), column)->grain() * duckdb::Interval::MICROS_PER_SEC;
      if (micros == 0) continue;
      if (!cuts) return false;
      for (const int64_t time : *cuts) {
        if (time % micros == 0) continue;
        if (data_.scan.has_hidden_rows()) return false;  // The bounds would be those of hidden rows too.
        const std::string cut = embedded::OrderKey(duckdb::Value::TIMESTAMP(duckdb::timestamp_t(time)));
        const auto has_none = [&](const catalog::Predicate& side) {
          return std::ranges::all_of(offer.part->stored.sources(), [&](const DataFile& source) {
            return BoundsOf(source, column).Judge(side) == catalog::Match::kNone;
          });
        };
        constexpr auto kRange = catalog::Predicate::Kind::kRange;
        if (!has_none({.kind = kRange, .lower = {{cut}}}) && !has_none({.kind = kRange, .upper = {{cut, false}}}))
          return false;
      }
    }
    return true;
  }

  bool CountsAddUp(const Offer& offer) const {
    return std::ranges::all_of(FactsOf(*offer.part).spreads(), [&](const pb::SummaryFacts::Spread& spread) {
      const auto counts_it = [&](const Measure& measure) {
        return measure.kind() == Measure::DISTINCT_COUNT && measure.column_ids(0) == spread.counted_id();
      };
      return std::ranges::none_of(needs_.summary().measures(), counts_it) ||
             Refines(needs_.pinned(), *FindKey(SummaryOf(*offer.set).keys(), spread.key_id()));
    });
  }

  // Then no cell that has one of their rows passes the scan's conditions.
  bool OtherSourcesArePruned(const Offer& offer) {
    const auto& sources = offer.part->stored.sources();
    if (std::cmp_equal(offer.sources.size(), sources.size())) return true;
    if (!live_) {
      // A shortcut drops files whose rows may pass.
      if (std::cmp_not_equal(table_->Count(data_.conditions.value()).files, data_.scan.files_size())) return false;
      live_ = probes_.OfVersion("live", *table_, [&] {
        absl::flat_hash_set<catalog::FileId> ids;
        for (const catalog::LiveFile& live : table_->Prune({})) ids.insert(catalog::DataId(live.file));
        return ids;
      });
    }
    return std::ranges::all_of(sources,
                               [&](const DataFile& source) { return live_->contains(catalog::DataId(source)); });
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

  // As the query has it. Null if it has it in two versions.
  std::shared_ptr<const catalog::Table> FindTable(const SummaryLookUp& look_up) const {
    std::shared_ptr<const catalog::Table> found;
    for (const pb::SummaryNeeds::Join& join : needs_.joins()) {
      if (join.schema() != look_up.schema() || join.table() != look_up.table()) continue;
      auto table = TableOf(join);
      if (!table || (found && found->last_change() != table->last_change())) return nullptr;
      found = std::move(table);
    }
    if (found) return found;
    try {
      return Unwatched(
          state_.context.snapshot->FindTable({look_up.schema(), look_up.table()}, state_.default_version()));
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
  pb::SummaryNeeds needs_;
  PartCheck check_;
  std::map<catalog::ColumnId, std::optional<std::vector<int64_t>>> cuts_;  // In timestamp columns.
  std::map<catalog::ColumnId, std::shared_ptr<const Probes::BoundsByDataFile>> bounds_;
  std::shared_ptr<const absl::flat_hash_set<catalog::FileId>> live_;
  std::optional<bool> joins_repeat_nothing_;
  std::vector<const DerivedSet*> serving_;
  absl::flat_hash_set<const DerivedPart*> taken_;
  google::protobuf::RepeatedPtrField<DataFile> files_;
};

}  // namespace

bool UseSummaries(duckdb::ClientContext& connection, Probes& probes, duckdb::LogicalOperator& plan,
                  duckdb::LogicalGet& scan, double share_of_copy) {
  TableScanData& data = *AsTableScan(scan);
  if (data.scan.summary_needs().empty()) return false;
  Chooser chooser(connection, probes, data);
  data.scan.clear_summary_needs();  // Workers have no use for it.
  chooser.NoteCuts(connection, plan, scan);
  return chooser.Swap(std::min(kMostCellsPerRow, kCellsPerCopiedRow * share_of_copy));
}

}  // namespace varve::sql
