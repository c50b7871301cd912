#include "sql/summary/definitions.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <regex>
#include <set>

#include "base/error.h"
#include "base/hash.h"
#include "catalog/files/stats_block.h"
#include "catalog/find_column.h"
#include "catalog/sorted_ranges.h"
#include "embedded/column_type.h"
#include "sql/aggregates/set_functions.h"
#include "sql/hidden_columns.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/queries.h"
#include "sql/summary/sign_grain.h"
#include "sql/summary/time_grain.h"

namespace varve::sql {
namespace {

using LookUps = google::protobuf::RepeatedPtrField<SummaryLookUp>;

auto IdentityOf(const SummaryLookUp& look_up) {
  return std::tie(look_up.from(), look_up.schema(), look_up.table(), look_up.key());
}

auto NameOf(const Measure& measure) {
  return std::tuple<int, const std::string&, const std::string&>(measure.kind(), measure.argument(), measure.type());
}

template <typename List, typename Name = std::identity>
void SortWithoutRepeats(List& list, Name name = {}) {
  std::ranges::sort(list, {}, name);
  list.erase(std::ranges::unique(list, {}, name).begin(), list.end());
}

void MergeNamesakes(auto& list, auto name) {
  std::ranges::sort(list, {}, name);
  for (int i = list.size() - 1; i > 0; --i) {
    if (std::invoke(name, list[i]) != std::invoke(name, list[i - 1])) continue;
    list[i - 1].MergeFrom(list[i]);
    list.erase(list.begin() + i);
  }
}

void NormalizeLookUps(LookUps& look_ups) {
  MergeNamesakes(look_ups, IdentityOf);
  for (SummaryLookUp& look_up : look_ups) {
    SortWithoutRepeats(*look_up.mutable_columns());
    NormalizeLookUps(*look_up.mutable_further());
  }
}

bool HasGrain(const SummaryKey& key, uint32_t needed) {
  return needed == 0 || (key.grain() != 0 && key.grain() <= needed);
}

bool HasLookUp(const LookUps& held, const SummaryLookUp& needed) {
  const auto same = std::ranges::find(held, IdentityOf(needed), IdentityOf);
  return same != held.end() && std::ranges::includes(same->columns(), needed.columns()) &&
         std::ranges::all_of(needed.further(), [&](const SummaryLookUp& next) {
           return std::ranges::contains(same->columns(), next.from()) || HasLookUp(same->further(), next);
         });
}

// A plan then reads the key as it reads the column of a table file.
bool FollowsFromKeys(const pb::Summary& summary, const Measure& measure) {
  if (measure.kind() == Measure::COUNT || measure.kind() == Measure::SUM || measure.column_ids_size() != 1)
    return false;
  const SummaryKey* key = FindKey(summary.keys(), measure.column_ids(0));
  return key != nullptr && key->is_whole() && measure.argument() == TextOfColumn(key->column_id());
}

bool Gives(const pb::Summary& summary, const Measure& measure) {
  return HasMeasure(summary, measure) || FollowsFromKeys(summary, measure) || CountsBySets(summary, measure);
}

std::string Readable(const std::string& text, const catalog::TableDefinition& table) {
  static const std::regex kCast(R"(::[A-Z]+(\(\d+,\d+\))?)");
  std::vector<std::pair<std::string, std::string>> names;
  names.reserve(table.columns.size());
  for (const catalog::pb::Column& column : table.columns) names.emplace_back(TextOfColumn(column.id()), column.name());
  return absl::StrReplaceAll(text.contains("::") ? std::regex_replace(text, kCast, "") : text, names);
}

void ListAttributes(const LookUps& look_ups, std::vector<std::string>& list) {
  for (const SummaryLookUp& look_up : look_ups) {
    for (const std::string& column : look_up.columns()) list.push_back(look_up.table() + "." + column);
    if (look_up.columns().empty() && look_up.further().empty()) list.push_back("a match in " + look_up.table());
    ListAttributes(look_up.further(), list);
  }
}

std::string TextOfKey(const SummaryKey& key) {
  if (key.is_whole()) return TextOfColumn(key.column_id());
  std::vector<std::string> parts;
  const char* unit = key.grain() == kNullGrain   ? "presence"
                     : key.grain() == kSignGrain ? "sign"
                                                 : UnitOfGrain(key.grain());
  if (key.grain() != 0) parts.push_back(fmt::format("{} by {}", TextOfColumn(key.column_id()), unit));
  ListAttributes(key.look_ups(), parts);
  return fmt::to_string(fmt::join(parts, ", "));
}

template <typename Message>
Message Parsed(const std::string& bytes) {
  Message message;
  if (!message.ParseFromString(bytes)) throw Error(sqlstate::kCorrupt, "the description of a summary is damaged");
  return message;
}

struct DecodedState {
  pb::SummaryFacts facts;
  std::vector<catalog::StatsRow> stats;  // There is one for each file.
};

DecodedState DecodeState(const catalog::pb::DerivedPart& stored) {
  DecodedState state{Parsed<pb::SummaryFacts>(stored.facts())};
  for (const catalog::pb::NewFile& file : stored.files()) state.stats.emplace_back(file);
  return state;
}

bool MayMatch(const catalog::StatsRow& stats, const catalog::Predicate& condition) {
  const auto may_match = [&](const catalog::Predicate& child) { return MayMatch(stats, child); };
  if (condition.kind == catalog::Predicate::Kind::kAnd) return std::ranges::all_of(condition.children, may_match);
  if (catalog::IsGroup(condition)) return std::ranges::any_of(condition.children, may_match);
  return condition.kind == catalog::Predicate::Kind::kOpaque ||
         stats.Find(condition.column).Judge(condition) != catalog::Match::kNone;
}

}  // namespace

void Normalize(SummaryKeys& keys) {
  for (SummaryKey& key : keys) {
    for (const SummaryKey& other : keys) {
      if (other.column_id() == key.column_id() && !HasGrain(key, other.grain())) key.set_grain(other.grain());
    }
  }
  MergeNamesakes(keys, &SummaryKey::column_id);
  for (SummaryKey& key : keys) {
    if (key.is_whole()) {
      key.clear_grain();
      key.clear_look_ups();
    }
    NormalizeLookUps(*key.mutable_look_ups());
  }
}

void Normalize(pb::Summary& summary) {
  // A member of a class would be counted as one more value.
  for (const Measure& measure : summary.measures()) {
    for (SummaryKey& key : *summary.mutable_keys()) {
      if (measure.kind() == Measure::DISTINCT_COUNT && key.column_id() == measure.column_ids(0)) key.set_is_whole(true);
    }
  }
  Normalize(*summary.mutable_keys());
  // A plan adds a cell's count to the size of the sets, so no summary may have both.
  const pb::Summary all = summary;
  auto& measures = *summary.mutable_measures();
  const auto follows = [&](const Measure& measure) {
    return FollowsFromKeys(all, measure) || CountsBySets(all, measure);
  };
  measures.erase(std::ranges::remove_if(measures, follows).begin(), measures.end());
  SortWithoutRepeats(measures, NameOf);
}

const SummaryKey* FindKey(const SummaryKeys& keys, catalog::ColumnId column) {
  const auto found = std::ranges::find(keys, column, &SummaryKey::column_id);
  return found == keys.end() ? nullptr : &*found;
}

bool Refines(const SummaryKeys& keys, const SummaryKey& coarse) {
  const SummaryKey* fine = FindKey(keys, coarse.column_id());
  if (fine == nullptr || fine->is_whole()) return fine != nullptr;
  return !coarse.is_whole() && HasGrain(*fine, coarse.grain()) &&
         std::ranges::all_of(coarse.look_ups(),
                             [&](const auto& look_up) { return HasLookUp(fine->look_ups(), look_up); });
}

SummaryKeys PinnedOrGrouped(const pb::SummaryNeeds& needs) {
  SummaryKeys keys = needs.pinned();
  keys.MergeFrom(needs.grouped());
  Normalize(keys);
  return keys;
}

bool HasMeasure(const pb::Summary& summary, const Measure& measure) {
  return std::ranges::contains(summary.measures(), NameOf(measure), NameOf);
}

bool CanCountBySets(const catalog::pb::Column& column) { return CanHaveSets(embedded::ParseType(column.type())); }

Measure AsSet(Measure count) {
  count.set_kind(Measure::DISTINCT_SET);
  count.set_type("BLOB");
  return count;
}

bool CountsBySets(const pb::Summary& summary, const Measure& measure) {
  return measure.kind() == Measure::DISTINCT_COUNT && std::ranges::any_of(summary.measures(), [&](const Measure& held) {
           return held.kind() == Measure::DISTINCT_SET && held.argument() == measure.argument();
         });
}

bool Covers(const pb::Summary& held, const pb::Summary& needed) {
  return std::ranges::all_of(needed.keys(), [&](const SummaryKey& key) { return Refines(held.keys(), key); }) &&
         std::ranges::all_of(needed.measures(), [&](const Measure& measure) { return Gives(held, measure); });
}

bool IsLocator(const pb::Summary& summary) {
  const auto is_extreme = [](const Measure& measure) {
    return (measure.kind() == Measure::MIN || measure.kind() == Measure::MAX) && measure.column_ids_size() == 1 &&
           measure.argument() == TextOfColumn(measure.column_ids(0));
  };
  return summary.keys_size() == 1 && summary.keys(0).is_whole() && std::ranges::all_of(summary.measures(), is_extreme);
}

std::string DescribeLack(const pb::Summary& held, const pb::Summary& needed, const catalog::TableDefinition& table) {
  std::vector<std::string> lacking;
  for (const SummaryKey& key : needed.keys()) {
    if (!Refines(held.keys(), key)) lacking.push_back(TextOfKey(key));
  }
  for (const Measure& measure : needed.measures()) {
    if (!Gives(held, measure)) lacking.push_back(CallOf(measure));
  }
  return Readable(fmt::format("it lacks {}", fmt::join(lacking, ", ")), table);
}

std::string Describe(const pb::Summary& summary, const catalog::TableDefinition& table) {
  return Readable(fmt::format("BY {}: {}", fmt::join(summary.keys() | std::views::transform(TextOfKey), ", "),
                              fmt::join(summary.measures() | std::views::transform(CallOf), ", ")),
                  table);
}

catalog::ColumnId FieldOf(const Measure& measure) {
  constexpr uint64_t kFields = 1 << 29;
  return kUncountedValues + 1 + HashBytes(CallOf(measure) + measure.type()) % kFields;
}

catalog::pb::DerivedDefinition DefineSummary(pb::Summary summary, const catalog::TableDefinition& table) {
  Normalize(summary);
  std::set<catalog::ColumnId> columns;
  std::set<catalog::ColumnId> fields;
  for (const SummaryKey& key : summary.keys()) columns.insert(key.column_id());
  for (const Measure& measure : summary.measures()) {
    columns.insert_range(measure.column_ids());
    if (!fields.insert(FieldOf(measure)).second) {
      throw Error(sqlstate::kLimitExceeded, "{} needs a summary of its own", Readable(CallOf(measure), table));
    }
  }
  return catalog::DefineDerived(catalog::pb::DerivedDefinition::SUMMARY, table, columns, summary.SerializeAsString());
}

pb::Summary SummaryOf(const catalog::pb::DerivedDefinition& definition) {
  return Parsed<pb::Summary>(definition.spec());
}

const pb::Summary& SummaryOf(const catalog::DerivedSet& set) {
  return set.definition->Decoded([](const auto& stored) { return SummaryOf(stored); });
}

std::vector<catalog::ColumnId> CountedColumns(const pb::Summary& summary) {
  std::vector<catalog::ColumnId> columns;
  for (const Measure& measure : summary.measures()) {
    if (measure.kind() == Measure::DISTINCT_COUNT) columns.push_back(measure.column_ids(0));
  }
  SortWithoutRepeats(columns);
  return columns;
}

const pb::SummaryFacts& FactsOf(const catalog::DerivedPart& state) { return state.Decoded(DecodeState).facts; }

bool MayStillHave(const catalog::Table& table, const pb::SummaryFacts::Greatest& greatest) {
  const catalog::Predicate reaches{.kind = catalog::Predicate::Kind::kRange,
                                   .column = greatest.counted_id(),
                                   .lower = {{greatest.order_key(), true}}};
  return table.Count(reaches).files > 0;
}

std::vector<const catalog::pb::DataFile*> CellFilesOf(const catalog::DerivedPart& state,
                                                      const catalog::Predicate& condition) {
  std::vector<const catalog::pb::DataFile*> files;
  for (const auto [file, stats] : std::views::zip(state.stored.files(), state.Decoded(DecodeState).stats)) {
    if (MayMatch(stats, condition)) files.push_back(&file.file());
  }
  return files;
}

}  // namespace varve::sql
