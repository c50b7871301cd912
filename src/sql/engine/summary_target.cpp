#include "sql/engine/summary_target.h"

#include <fmt/ranges.h>

#include <duckdb/common/types/data_chunk.hpp>

#include "base/metrics.h"
#include "catalog/derived/state_name.h"
#include "catalog/files/table_files.h"
#include "catalog/find_column.h"
#include "embedded/column_type.h"
#include "sql/content_names.h"
#include "sql/engine/summary_difference.h"
#include "sql/split/options.h"
#include "sql/summary/held_rows.h"
#include "sql/summary/integer_text.h"

namespace varve::sql {
namespace {

using catalog::pb::StateName;

// Sets and long texts can make few rows large.
constexpr size_t kMostHeldBytes = 32 << 20;

const StateName::LookedUp* FindName(const StateName& state, const SummaryLookUp& look_up) {
  const auto found = std::ranges::find_if(state.looked_up(), [&](const StateName::LookedUp& name) {
    return name.schema() == look_up.schema() && name.name() == look_up.table();
  });
  return found == state.looked_up().end() ? nullptr : &*found;
}

// Appends the versions of the look-up's tables. Returns false if one is not a committed version.
bool AppendVersions(const StateName& state, const SummaryLookUp& look_up, std::string& text) {
  const StateName::LookedUp* name = FindName(state, look_up);
  if (name == nullptr || name->version() == catalog::kStaged) return false;
  text += fmt::format("{}@{} ", name->table_id(), name->version());
  return std::ranges::all_of(look_up.further(), [&](const auto& next) { return AppendVersions(state, next, text); });
}

// Gives the columns of a ClassMap::Entry for each member. It is empty if the look-up cannot be made.
std::optional<Probe> ProbeOfClasses(const SummaryLookUp& look_up, const duckdb::LogicalType& type,
                                    const FindTable& find) {
  const LookedUpTables tables(look_up, find);
  if (!tables.WhyNoClasses(type).empty()) return std::nullopt;
  return tables.ProbeOf([&](const TableText& text) {
    return fmt::format(
        "SELECT {}, {}, {} FROM (SELECT TRY_CAST(member AS {}) AS value, class FROM ({})) WHERE value IS NOT NULL",
        CodeText("value", type), MemberDigestText("value", type), DigestText("class"), type.ToString(),
        ClassesQuery(look_up, text));
  });
}

// Unlike NameOf, this stays the same when the files are committed. So the probe must read no hidden column.
std::string NameByFiles(const Probe& probe) {
  std::string name = probe.text;
  for (const pb::TableScan& input : probe.inputs) {
    name += ';';
    for (const catalog::pb::Column& column : input.columns()) name += ContentName(column);
    for (const catalog::pb::DataFile& file : input.files()) name += fmt::format("|{}", file.id());
  }
  return name;
}

// Returns the probe with those files in place of its first input's.
Probe WithFirstFiles(Probe probe, const std::vector<catalog::pb::DataFile>& files) {
  probe.inputs.front() = ProbeInput(files, {std::from_range, probe.inputs.front().columns()});
  return probe;
}

// A user's expression can fail on a row, but it was bound before it came here. So text that cannot be bound is a bug,
// which must not pass for the user's mistake.
std::unique_ptr<Cursor> RunGenerated(Engine& engine, const Probe& query, StatementContext context) try {
  return engine.Execute(query, std::move(context));
} catch (const Error& error) {
  if (!error.code().starts_with("42")) throw;
  throw Error(sqlstate::kInternal, "internal error: a query of upkeep failed with {}: {}", error.code(), error.what());
}

}  // namespace

std::shared_ptr<const void> SharedAnswers::Get(const std::string& question,
                                               const std::function<std::shared_ptr<const void>()>& find) {
  std::unique_lock of_map(mutex_);
  Entry& entry = entries_[question];
  of_map.unlock();
  const std::lock_guard of_entry(entry.mutex);
  if (!entry.answer) entry.answer = find();
  return *entry.answer;
}

std::unique_ptr<Cursor> RunForCells(Engine& engine, const Probe& query, StatementContext context) {
  // Estimates multiply the keys' values in the whole table, and would have each counted value shuffled.
  context.settings[kMostGroupsSetting] = std::to_string(kCellsOfFile);
  return RunGenerated(engine, query, std::move(context));
}

std::span<Digest> DigestsIn(duckdb::DataChunk& chunk, size_t column) {
  duckdb::Vector& digests = chunk.data[column];
  if (digests.GetType() != duckdb::LogicalType::UHUGEINT ||
      !duckdb::FlatVector::Validity(digests).CheckAllValid(chunk.size()))
    throw Error(sqlstate::kInternal, "internal error: a query of upkeep gave other values than digests");
  static_assert(sizeof(Digest) == sizeof(duckdb::uhugeint_t));
  return {reinterpret_cast<Digest*>(duckdb::FlatVector::GetData<duckdb::uhugeint_t>(digests)), chunk.size()};
}

std::span<int64_t> IntegersIn(duckdb::DataChunk& chunk, size_t column) {
  duckdb::Vector& integers = chunk.data[column];
  if (integers.GetType() != duckdb::LogicalType::BIGINT ||
      !duckdb::FlatVector::Validity(integers).CheckAllValid(chunk.size()))
    throw Error(sqlstate::kInternal, "internal error: a query of upkeep gave other values than integers");
  return {duckdb::FlatVector::GetData<int64_t>(integers), chunk.size()};
}

duckdb::LogicalType SummaryTarget::TypeOf(catalog::ColumnId column) const {
  return embedded::ParseType(catalog::ColumnWithId(definition().columns, column).type());
}

Integers SummaryTarget::Fetch(const Probe& query) const {
  const auto cursor = RunGenerated(engine_, query, context_);
  Integers values;
  while (duckdb::DataChunk* chunk = cursor->NextChunk()) {
    chunk->Flatten();
    std::vector<std::span<int64_t>> columns;
    columns.reserve(chunk->ColumnCount());
    for (size_t column = 0; column < chunk->ColumnCount(); ++column) columns.push_back(IntegersIn(*chunk, column));
    for (size_t row = 0; row < chunk->size(); ++row) {
      for (const std::span<int64_t> column : columns) values.push_back(column[row]);
    }
  }
  return values;
}

std::shared_ptr<const Integers> SummaryTarget::Ask(const Probe& query) const {
  return std::static_pointer_cast<const Integers>(
      answers_.Get("integers " + NameOf(query), [&] { return std::make_shared<const Integers>(Fetch(query)); }));
}

Held SummaryTarget::Hold(const Probe& query, const Limits& limits,
                         const std::function<void(duckdb::DataChunk&)>& revise) const {
  // A LIMIT would keep the kernels from running the query.
  const auto cursor = RunForCells(engine_, query, context_);
  std::vector<std::string> names;
  duckdb::vector<duckdb::LogicalType> types;
  for (const catalog::pb::Column& column : cursor->TableColumns()) {
    names.push_back(column.name());
    types.push_back(embedded::ParseType(column.type()));
  }
  duckdb::DataChunk* chunk = cursor->NextChunk();
  auto rows = std::make_shared<FetchedRows>(std::move(names), chunk ? chunk->GetTypes() : types);
  duckdb::DataChunk own;
  own.InitializeEmpty(rows->rows().Types());
  for (size_t read = 0; chunk != nullptr; chunk = cursor->NextChunk()) {
    read += chunk->size();
    own.Reference(*chunk);
    if (revise) revise(own);
    rows->Append(own);
    if (read > limits.read.value_or(SIZE_MAX) || rows->size() > limits.held.value_or(SIZE_MAX) ||
        ((limits.read || limits.held) && rows->rows().SizeInBytes() > kMostHeldBytes))
      return nullptr;
  }
  return rows;
}

Held SummaryTarget::Share(const Probe& query, size_t most) const {
  return std::static_pointer_cast<const FetchedRows>(
      answers_.Get(fmt::format("rows {} {}", most, NameOf(query)), [&] { return Hold(query, {.held = most}); }));
}

Held SummaryTarget::ShareSought(const Probe& query, size_t most) const {
  SummaryTarget seeker(engine_, context_, table_, answers_, class_maps_);
  seeker.context_.derived = derived_;
  return seeker.Share(query, most);
}

std::shared_ptr<const catalog::Table> SummaryTarget::FindNow(const SummaryLookUp& look_up) const {
  return snapshot().FindTable({look_up.schema(), look_up.table()}, context_.as_of.value_or(snapshot().now()));
}

void SummaryTarget::AddNames(const SummaryLookUp& look_up, StateName& state) const {
  if (const auto table = FindName(state, look_up) ? nullptr : FindNow(look_up)) {
    StateName::LookedUp& name = *state.add_looked_up();
    name.set_schema(look_up.schema());
    name.set_name(look_up.table());
    name.set_table_id(table->definition().id);
    name.set_version(catalog::ContentVersion(*table));
  }
  for (const SummaryLookUp& next : look_up.further()) AddNames(next, state);
}

std::expected<StateName, std::string> SummaryTarget::NameFor(const pb::Summary& summary,
                                                             const StateName* earlier) const {
  const catalog::TableFiles& files = table_.files();
  StateName state;
  state.set_table_id(definition().id);
  state.set_as_of(files.committed ? files.rows_written : catalog::kStaged);
  state.set_through(files.committed ? files.rows_written : version());
  state.set_rows(table_.row_count());
  for (const SummaryKey& key : summary.keys()) {
    for (const SummaryLookUp& look_up : key.look_ups()) {
      const auto classes = ClassesNow(key, look_up, earlier);
      if (!classes) {
        const LookedUpTables tables(look_up, std::bind_front(&SummaryTarget::FindNow, this));
        return std::unexpected(tables.WhyNoClasses(TypeOf(key.column_id())));
      }
      if (!classes->IsUnique()) {
        return std::unexpected(fmt::format("looking up \"{}\" by \"{}\" finds several rows for one value",
                                           look_up.table(), look_up.key()));
      }
      AddNames(look_up, state);
    }
  }
  return state;
}

// A version leaves retention from when it was replaced, also by a compaction. So the last that had that content may be
// readable when the named one is not.
std::shared_ptr<const catalog::Table> SummaryTarget::FindEarlier(const StateName::LookedUp& name) const {
  constexpr int kMostVersions = 1000;
  const auto unless_expired = [](const auto& find) -> std::shared_ptr<const catalog::Table> {
    try {
      return find();
    } catch (const Error& error) {
      if (error.code() != sqlstate::kVersionExpired) throw;
      return nullptr;
    }
  };
  if (auto named = unless_expired([&] { return snapshot().FindTableById(name.table_id(), name.version()); }))
    return named;
  catalog::Version at = version();
  for (int looks = 0; looks < kMostVersions && at >= name.version(); ++looks) {
    auto table = unless_expired([&] { return snapshot().FindTable({name.schema(), name.name()}, at); });
    if (!table || catalog::IsNamedBy(name, *table)) return table;
    at = table->last_change().value() - 1;
  }
  return nullptr;
}

FindTable SummaryTarget::TablesOf(const StateName& earlier) const {
  return [this, &earlier](const SummaryLookUp& look_up) {
    const StateName::LookedUp* name = FindName(earlier, look_up);
    return name ? FindEarlier(*name) : nullptr;
  };
}

std::shared_ptr<const ClassMap> SummaryTarget::ClassesNow(const SummaryKey& key, const SummaryLookUp& look_up,
                                                          const StateName* earlier) const {
  StateName versions;
  AddNames(look_up, versions);
  return Classes(key, look_up, versions, std::bind_front(&SummaryTarget::FindNow, this), earlier);
}

std::shared_ptr<const ClassMap> SummaryTarget::ClassesOf(const SummaryKey& key, const SummaryLookUp& look_up,
                                                         const StateName& earlier) const {
  return Classes(key, look_up, earlier, TablesOf(earlier), nullptr);
}

std::shared_ptr<const ClassMap> SummaryTarget::Classes(const SummaryKey& key, const SummaryLookUp& look_up,
                                                       const StateName& versions, const FindTable& find,
                                                       const StateName* earlier) const {
  const duckdb::LogicalType type = TypeOf(key.column_id());
  std::string subject = type.ToString() + ' ';
  const bool is_lasting = AppendVersions(versions, look_up, subject);
  subject += look_up.SerializeAsString();
  if (const auto files = is_lasting ? class_maps_.files_of_versions.Find(subject) : nullptr) {
    if (auto known = class_maps_.by_files.Find(*files)) return known;
  }
  const std::optional<Probe> probe = ProbeOfClasses(look_up, type, find);
  if (!probe) return nullptr;
  const std::string files = NameByFiles(*probe);
  const auto classes = answers_.Get("classes " + files, [&] {
    if (auto known = class_maps_.by_files.Find(files)) return known;
    std::optional<ClassMap> made = earlier ? RevisedClasses(key, look_up, *probe, *earlier) : std::nullopt;
    if (!made) made.emplace(FetchEntries(*probe));
    const memory::WorkingFor shared(memory::kNobody);
    const auto kept = std::make_shared<const ClassMap>(*made);
    class_maps_.by_files.Insert(files, kept, std::span(kept->entries).size_bytes() + files.size());
    return kept;
  });
  const memory::WorkingFor shared(memory::kNobody);
  if (is_lasting)
    class_maps_.files_of_versions.Insert(subject, std::make_shared<std::string>(files), subject.size() + files.size());
  return std::static_pointer_cast<const ClassMap>(classes);
}

std::vector<ClassMap::Entry> SummaryTarget::FetchEntries(const Probe& query) const {
  std::vector<ClassMap::Entry> entries;
  if (query.inputs.front().files().empty()) return entries;
  entries.reserve(query.inputs.front().estimated_rows());
  for (const auto cursor = RunGenerated(engine_, query, context_); duckdb::DataChunk* chunk = cursor->NextChunk();) {
    chunk->Flatten();
    for (const auto [code, digest, found] :
         std::views::zip(IntegersIn(*chunk, 0), DigestsIn(*chunk, 1), DigestsIn(*chunk, 2)))
      entries.push_back({{code, digest}, found});
  }
  std::ranges::sort(entries);
  return entries;
}

std::optional<ClassMap> SummaryTarget::RevisedClasses(const SummaryKey& key, const SummaryLookUp& look_up,
                                                      const Probe& now, const StateName& earlier) const {
  const FindTable find = TablesOf(earlier);
  const std::optional<Probe> then = ProbeOfClasses(look_up, TypeOf(key.column_id()), find);
  // With equal files, ClassesOf would wait for the very answer that is being found.
  if (!then || NameByFiles(*then) == NameByFiles(now) ||
      NameByFiles(WithFirstFiles(*then, {})) != NameByFiles(WithFirstFiles(now, {})))
    return std::nullopt;
  const auto table_then = find(look_up);
  const auto table_now = FindNow(look_up);
  if (!table_then) return std::nullopt;
  Difference difference;
  difference.Add(*table_then, *table_now);
  const auto before = difference.rows < table_now->row_count() / 2 ? ClassesOf(key, look_up, earlier) : nullptr;
  if (!before) return std::nullopt;
  static metrics::Counter revised("summary_revised_classes_total",
                                  "Maps of classes that were made from changed rows alone");
  revised.Add();
  ClassMap classes;
  classes.entries.reserve(table_now->row_count());
  std::ranges::set_difference(before->entries, FetchEntries(WithFirstFiles(now, difference.gone)),
                              std::back_inserter(classes.entries));
  const auto come =
      classes.entries.insert_range(classes.entries.end(), FetchEntries(WithFirstFiles(now, difference.come)));
  std::ranges::inplace_merge(classes.entries, come);
  return classes;
}

std::shared_ptr<const ClassChange> SummaryTarget::Compare(std::shared_ptr<const ClassMap> before,
                                                          std::shared_ptr<const ClassMap> after) const {
  struct Compared {
    std::shared_ptr<const ClassMap> before;
    std::shared_ptr<const ClassMap> after;
    ClassChange change{*before, *after};
  };
  const auto compared = std::static_pointer_cast<const Compared>(
      answers_.Get(fmt::format("change {} {}", fmt::ptr(before.get()), fmt::ptr(after.get())),
                   [&] { return std::make_shared<const Compared>(before, after); }));
  return {compared, &compared->change};
}

Integers DrawClasses(const SummaryTarget& target, std::span<const SummaryKey> keys, const std::string& condition,
                     double chance) {
  std::vector<std::string> codes;
  for (const SummaryKey& key : keys)
    codes.push_back(
        CodeText(SpreadText(key), key.is_whole() ? target.TypeOf(key.column_id()) : duckdb::LogicalType::ANY));
  return target.Fetch({fmt::format("SELECT {} FROM {} WHERE {} AND random() < {}", fmt::join(codes, ", "),
                                   FactsText(target.definition()), condition, chance)});
}

}  // namespace varve::sql
