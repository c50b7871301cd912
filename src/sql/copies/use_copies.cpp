#include "sql/copies/use_copies.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/block_hash.h"
#include "base/bounded_map.h"
#include "catalog/files/masked_file.h"
#include "catalog/files/scan_entry.h"
#include "embedded/integer_set.h"
#include "embedded/key_set_filter.h"
#include "embedded/order_key.h"
#include "placement/scan_keys.h"
#include "sql/copies/copy_columns.h"
#include "sql/copies/copy_index.h"
#include "sql/copies/frozen_look_ups.h"
#include "sql/copies/key_classes.h"
#include "sql/derived/copy_order.h"
#include "sql/hidden_columns.h"
#include "sql/keys/scattered_keys.h"
#include "sql/logical/plan_tree.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using catalog::Predicate;
using catalog::pb::DataFile;

// Costs are counted in rows.
constexpr double kCostOfRowGroup = 4096;
// A copy competes with its table for the cache, so a small gain is none.
constexpr double kLeastGain = 2;
// Of the table's sort key, for a condition whose values cannot be counted.
constexpr double kGuessedShare = 0.1;
constexpr size_t kMostBytesOfConditions = 16 << 20;
constexpr size_t kRangesWorthRemembering = 32;
constexpr size_t kMostRangesOfFewClasses = 1024;
constexpr double kWidestGatheredShare = 0.25;

bool Restricts(const Predicate& condition, catalog::ColumnId column) {
  const auto restricts = [&](const Predicate& child) { return Restricts(child, column); };
  if (condition.kind == Predicate::Kind::kAnd) return std::ranges::any_of(condition.children, restricts);
  if (condition.kind == Predicate::Kind::kOr) return std::ranges::all_of(condition.children, restricts);
  return condition.column == column && condition.kind != Predicate::Kind::kIsNotNull;
}

Predicate FindConditionOnClasses(const KeyClasses& mapping, const embedded::IntegerSet& keys) {
  const auto as_pair = [](const auto& range) { return std::pair(range.low, range.high); };
  const auto touched = mapping.TouchedBy(std::ranges::to<std::vector>(keys.ranges | std::views::transform(as_pair)));
  if (!touched) return {};
  Predicate any{.kind = Predicate::Kind::kOr};
  const auto bound = [](int32_t number) { return Predicate::Bound{embedded::OrderKey(duckdb::Value::BIGINT(number))}; };
  for (const auto run : std::views::chunk_by(touched->classes, [](int32_t a, int32_t b) { return a + 1 == b; })) {
    any.children.push_back({.kind = Predicate::Kind::kRange,
                            .column = kFirstClassColumn,
                            .lower = bound(run.front()),
                            .upper = bound(run.back())});
  }
  if (touched->has_classless || keys.has_null)
    any.children.push_back({.kind = Predicate::Kind::kIsNull, .column = kFirstClassColumn});
  return any;
}

// Each key misses the processor's cache in the mapping, and a dashboard asks for the same keys again and again.
Predicate ConditionOnClasses(const KeyClasses& mapping, uint64_t mapping_name, const embedded::IntegerSet& keys) {
  static auto& kept = *new BoundedMap<std::string, Predicate>(kMostBytesOfConditions);
  if (keys.ranges.size() <= kRangesWorthRemembering) return FindConditionOnClasses(mapping, keys);
  const std::span ranges(keys.ranges);
  const std::string name = fmt::format("{} {} {} {}", mapping_name, keys.has_null, ranges.size(),
                                       HashBlock({reinterpret_cast<const char*>(ranges.data()), ranges.size_bytes()}));
  if (const auto known = kept.Find(name)) return *known;
  Predicate condition = FindConditionOnClasses(mapping, keys);
  const memory::WorkingFor shared(memory::kNobody);
  kept.Insert(name, std::make_shared<Predicate>(condition), (condition.children.size() + 2) * sizeof(Predicate));
  return condition;
}

// What one part would read in place of some of the scan's files.
struct Offer {
  const catalog::DerivedSet* set = nullptr;
  const catalog::DerivedPart* part = nullptr;
  std::vector<int> files;  // Their places in the scan.
  std::vector<pb::CopyReading> readings;
  double cost = 0;
  placement::KeyRange range;  // Where the readings lie among the part's rows.
};

// The rows without a class are left out, since a few new keys make every scan read them.
placement::KeyRange RangeOf(std::span<const CopyRows> rows, const pb::CopyFacts& facts) {
  if (rows.size() > 1 && rows.back().first >= facts.first_null_row()) rows = rows.first(rows.size() - 1);
  if (rows.empty()) return {};
  const double all = static_cast<double>(facts.first_null_row()) + 1;
  const placement::KeyRange range{static_cast<double>(rows.front().first) / all,
                                  static_cast<double>(rows.back().end) / all};
  // One large key may be wider than a group. It belongs to the group in which it begins.
  const bool is_one_stretch = rows.size() == 1 && range.last - range.first <= kWidestGatheredShare;
  return is_one_stretch ? placement::KeyRange{range.first, range.first} : range;
}

// A limited sort key other than the first. It has no marks, but workers skip by its zones.
struct LaterKey {
  // Up to a step of rows at each mark may belong to many small values of the first key, and are then read whole.
  double CostIn(const pb::CopyFacts& facts, double cost_of_all) const {
    return (share * cost_of_all) +
           (facts.mark_rows_size() * (static_cast<double>(facts.step()) + (pieces * kCostOfRowGroup)));
  }

  double share = 1;   // Of the rows that pass.
  double pieces = 1;  // In which they lie, for each value of the first key.
};

class Chooser {
 public:
  Chooser(DerivedUse& derived, duckdb::LogicalGet& get)
      : derived_(derived), get_(get), data_(*AsTableScan(get)), table_(data_.table->definition()) {}

  void Consider(const catalog::DerivedSet& set) {
    const pb::Attribute& lead = LeadOfCopy(set);
    const bool looks_up = !lead.look_ups().empty();
    const auto keys = looks_up ? KeysOf(lead.column_id()) : nullptr;
    const bool limits_lead = looks_up ? keys != nullptr : Restricts(*data_.conditions, lead.column_id());
    const std::optional<LaterKey> later = limits_lead ? std::nullopt : FindLaterKey(set);
    if (!limits_lead && !later) {
      return derived_.NoteUnused(table_, set, "no condition limits what it is sorted by");
    }
    if (const std::optional<std::string> lacking = ColumnLackingIn(set.definition->stored)) {
      return derived_.NoteUnused(table_, set, "it lacks the column " + *lacking);
    }
    std::map<uint64_t, Predicate> by_mapping;
    const auto on_classes = [&](const DataFile& mapping) -> const Predicate& {
      const auto [known, is_new] = by_mapping.try_emplace(mapping.footer_checksum());
      const auto classes = is_new ? KeyClasses::Read(mapping, derived_.host()) : nullptr;
      if (classes) known->second = ConditionOnClasses(*classes, mapping.footer_checksum(), *keys);
      return known->second;
    };
    std::map<catalog::PartId, Offer> offers = FilesByPart(set);
    if (const DerivedRights& rights = derived_.rights(); !rights.are_all())
      std::erase_if(offers, [&](const auto& entry) { return !rights.Allow(FrozenLookUpsOf(set, *entry.second.part)); });
    derived_.NoteUnused(table_, set, offers.empty() ? "it is not built for these files" : "it would save too little");
    awaits_copy_ |= offers.empty() && (!keys || keys->ranges.size() <= kMostRangesOfFewClasses);
    for (Offer& offer : offers | std::views::values) {
      const catalog::pb::DerivedPart& part = offer.part->stored;
      const pb::CopyFacts& facts = FactsOfCopy(*offer.part);
      const std::vector<CopyRows> rows = later ? FindCopyRows(facts, 0, {.kind = Predicate::Kind::kOpaque})
                                         : looks_up
                                             ? FindCopyRows(facts, kFirstClassColumn, on_classes(part.attachments(0)))
                                             : FindCopyRows(facts, lead.column_id(), *data_.conditions);
      offer.readings = ReadingsOf(part, facts, rows);
      offer.range = RangeOf(rows, facts);
      for (const pb::CopyReading& reading : offer.readings)
        offer.cost += static_cast<double>(RowsOf(reading)) + kCostOfRowGroup * reading.pieces_size();
      if (later) offer.cost = later->CostIn(facts, offer.cost);
      offers_.push_back(std::move(offer));
    }
  }

  double LeastShare() const {
    double least = 1;
    for (const Offer& offer : offers_) {
      double rows = 1;
      for (const int place : offer.files) rows += static_cast<double>(data_.scan.files(place).row_count());
      least = std::min(least, offer.cost / rows);
    }
    return least;
  }

  // A guess that costs next to nothing.
  double RowsToRead(double share_of_copy) const {
    constexpr double kUsualShareOfSortKey = 0.03;
    const auto& order = table_.options.cluster_by();
    const bool is_narrow = awaits_copy_ || (!order.empty() && Restricts(*data_.conditions, order[0]));
    return static_cast<double>(RowsInFiles(data_)) * std::min(share_of_copy, is_narrow ? kUsualShareOfSortKey : 1);
  }

  // Takes the offers with the most gain first, each for those of its files that are left.
  bool Swap() {
    if (offers_.empty()) return false;
    share_ = ShareLeftByOwnOrder();
    std::ranges::stable_sort(offers_, {}, [&](const Offer& offer) { return offer.cost / CostOf(offer.files); });
    std::vector<bool> is_replaced(data_.scan.files_size());
    google::protobuf::RepeatedPtrField<DataFile> files;
    const Offer* largest = nullptr;
    for (Offer& offer : offers_) {
      std::erase_if(offer.files, [&](int place) { return is_replaced[place]; });
      if (offer.cost * kLeastGain >= CostOf(offer.files)) continue;
      for (const int place : offer.files) is_replaced[place] = true;
      const pb::CopyReading sources = SourcesOf(offer);
      for (pb::CopyReading& reading : offer.readings) {
        reading.MergeFrom(sources);
        files.Add(EntryOf(reading));
      }
      derived_.NoteServed(table_, *offer.set, offer.files.size());
      derived_.NoteLookedUp(FrozenLookUpsOf(*offer.set, *offer.part));
      if (!largest || RowsOfPart(offer) > RowsOfPart(*largest)) largest = &offer;
    }
    if (!std::ranges::contains(is_replaced, true)) return false;
    // A key lies at about the same place in every part, and the largest part tells that best.
    data_.placement_group = placement::GroupOf(largest->set->id, largest->range,
                                               placement::CountGroupsOfCopy(Unwatched(data_.table)->row_count()));
    for (auto [file, replaced] : std::views::zip(*data_.scan.mutable_files(), is_replaced)) {
      if (!replaced) files.Add(std::move(file));
    }
    *data_.scan.mutable_files() = std::move(files);
    return true;
  }

 private:
  static uint64_t RowsOfPart(const Offer& offer) { return FactsOfCopy(*offer.part).first_null_row(); }

  // Valid while the scan's filters are.
  std::shared_ptr<const embedded::IntegerSet> KeysOf(catalog::ColumnId column) const {
    for (const auto& [index, filter] : get_.table_filters.filters) {
      if (duckdb::IsVirtualColumn(index) || data_.scan.columns(static_cast<int>(index)).id() != column) continue;
      const duckdb::LogicalType& type = get_.GetColumnType(duckdb::ColumnIndex(index));
      if (const embedded::IntegerSet* own = OptionalKeySetOf(*filter)) return {std::shared_ptr<void>(), own};
      auto keys = embedded::SuitsKeySet(type) ? embedded::IntegersPassing(*filter, type) : std::nullopt;
      if (keys) return std::make_shared<embedded::IntegerSet>(*std::move(keys));
    }
    return nullptr;
  }

  std::optional<std::string> ColumnLackingIn(const catalog::pb::DerivedDefinition& definition) const {
    for (const duckdb::ColumnIndex& index : get_.GetColumnIds()) {
      const std::optional<catalog::pb::Column> column = ColumnAt(data_.scan, index.GetPrimaryIndex());
      const bool is_measure =
          column && column->id() >= catalog::kFirstMeasureColumn && column->id() < catalog::kLoadedVersionColumn;
      if (column && !is_measure && !std::ranges::contains(definition.columns(), column->id(), &catalog::pb::Column::id))
        return column->name();
    }
    return std::nullopt;
  }

  std::map<catalog::PartId, Offer> FilesByPart(const catalog::DerivedSet& set) const {
    std::map<catalog::PartId, Offer> offers;
    Offer* last = nullptr;  // Neighbours are mostly of one part.
    for (int place = 0; place < data_.scan.files_size(); ++place) {
      const DataFile& file = data_.scan.files(place);
      const catalog::DerivedPart* part = catalog::IsWhole(file) ? set.PartOf(file) : nullptr;
      if (part == nullptr) continue;
      if (!last || last->part != part) last = &offers.try_emplace(part->stored.id(), &set, part).first->second;
      last->files.push_back(place);
    }
    return offers;
  }

  // Of a table file's rows, those that a scan cannot skip.
  double ShareLeftByOwnOrder() const {
    if (table_.options.cluster_by().empty()) return 1;
    // Without periods, each file has a range of keys to itself, and pruning has already taken that gain.
    const double pruned =
        table_.options.has_period() ? 1 : static_cast<double>(data_.table->file_count()) / data_.scan.files_size();
    return SharePassing(table_.options.cluster_by(0), pruned);
  }

  // Returns the first of the later keys that is a column of the table and is limited.
  std::optional<LaterKey> FindLaterKey(const catalog::DerivedSet& set) const {
    const auto& order = set.definition->Decoded(SpecOfCopy).order();
    double pieces = 1;
    for (const pb::Attribute& key : order | std::views::drop(1)) {
      if (!key.look_ups().empty() && key.column_id() == order[0].column_id()) continue;
      const double share = key.look_ups().empty() ? SharePassing(key.column_id()) : 1;
      if (share < 1) return LaterKey{share, pieces};
      pieces *= static_cast<double>(Unwatched(data_.table)->Summarize(key.column_id()).distinct_count() + 1);
    }
    return std::nullopt;
  }

  // Of the column's values, if pruning has left one in `pruned` of them.
  double SharePassing(catalog::ColumnId column, double pruned = 1) const {
    if (!Restricts(*data_.conditions, column)) return 1;
    const catalog::pb::ColumnStats all = Unwatched(data_.table)->Summarize(column);
    const auto keys = KeysOf(column);
    if (!keys || !all.has_min() || !all.has_max()) return kGuessedShare;
    const auto min = embedded::FromOrderKey(all.min(), duckdb::LogicalType::BIGINT);
    const auto max = embedded::FromOrderKey(all.max(), duckdb::LogicalType::BIGINT);
    if (!min || !max) return kGuessedShare;
    const auto first = min->GetValue<double>();
    const double end = max->GetValue<double>() + 1;
    double passing = 0;
    for (const auto& [low, high] : keys->ranges) {
      passing +=
          std::max(0.0, std::min(static_cast<double>(high) + 1, end) - std::max(static_cast<double>(low), first));
    }
    return std::min(1.0, pruned * passing / std::max(end - first, 1.0));
  }

  double CostOf(const std::vector<int>& places) const {
    double cost = 0;
    for (const int place : places) {
      const DataFile& file = data_.scan.files(place);
      cost += share_ * static_cast<double>(catalog::StoredRows(file)) +
              kCostOfRowGroup * std::max(1.0, share_ * file.row_groups());
    }
    return cost;
  }

  // A source that the scan does not list may be pruned, served elsewhere or not in this version.
  pb::CopyReading SourcesOf(const Offer& offer) const {
    pb::CopyReading reading;
    absl::flat_hash_map<catalog::FileId, int> places(offer.files.size());
    for (const int place : offer.files) places.emplace(catalog::DataId(data_.scan.files(place)), place);
    for (const auto [number, source] : std::views::enumerate(offer.part->stored.sources())) {
      const auto listed = places.find(catalog::DataId(source));
      if (listed == places.end()) {
        reading.add_dropped_sources(number);
      } else if (const DataFile& entry = data_.scan.files(listed->second); entry.has_mask()) {
        pb::CopyReading::MaskedSource& masked = *reading.add_masked_sources();
        masked.set_number(number);
        *masked.mutable_entry() = entry;
      }
    }
    return reading;
  }

  DerivedUse& derived_;
  duckdb::LogicalGet& get_;
  TableScanData& data_;
  const catalog::TableDefinition& table_;
  std::vector<Offer> offers_;
  double share_ = 1;
  bool awaits_copy_ = false;
};

}  // namespace

bool UseCopies(DerivedUse& derived, duckdb::LogicalGet& scan, const std::function<bool(double)>& first) {
  Chooser chooser(derived, scan);
  const catalog::TableDefinition& table = AsTableScan(scan)->table->definition();
  for (const catalog::DerivedSet* set : derived.SetsFor(table, catalog::pb::DerivedDefinition::SORTED_COPY))
    chooser.Consider(*set);
  const double share = chooser.LeastShare();
  if (first) derived.NoteWork(chooser.RowsToRead(share));
  if (!first || !first(share)) return chooser.Swap();
  if (share < 1) UseCopies(derived, scan, nullptr);
  return true;
}

}  // namespace varve::sql
