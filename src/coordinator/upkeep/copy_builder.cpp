#include "coordinator/upkeep/copy_builder.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/bounded_map.h"
#include "base/fallback.h"
#include "base/text.h"
#include "catalog/files/masked_file.h"
#include "catalog/stored_places.h"
#include "coordinator/upkeep/upkeep.h"
#include "coordinator/write/rewrites.h"
#include "sql/copies/copy_columns.h"
#include "sql/copies/copy_index.h"
#include "sql/copies/frozen_look_ups.h"
#include "sql/copies/key_classes.h"
#include "sql/derived/attribute.pb.h"
#include "sql/derived/copy_order.h"
#include "sql/summary/probe.h"
#include "sql/syntax/quoted_name.h"

namespace varve::coordinator {
namespace {

using sql::QuotedName;
using sql::pb::Attribute;

// A query pays for each part, and hardly for the rows of other weeks in it. journal/sorted-copies.md has the figures.
constexpr uint64_t kRowsOfFullPart = 16'000'000;
// Each key that lies apart from its class costs a query a further piece of every part.
constexpr double kMostKeysAstray = 0.05;
constexpr double kLossPerKeyAstray = 4;
// The largest one fits.
constexpr size_t kBytesOfPresentMappings = 64 << 20;

// Such attributes make one class together, as a department and a category do.
bool LookUpOneKey(const Attribute& a, const Attribute& b) {
  return a.column_id() == b.column_id() && !a.look_ups().empty() && !b.look_ups().empty();
}

// It is null also if a view has the name, whose text must never run with upkeep's rights.
std::shared_ptr<const catalog::Table> TableOf(const catalog::TableName& name, const BuildTools& tools) {
  auto table = tools.snapshot->FindTable(name, tools.snapshot->version());
  return table && table->definition().kind == catalog::pb::TABLE ? table : nullptr;
}

std::shared_ptr<const catalog::Table> TableOf(const Attribute::LookUp& step, const BuildTools& tools) {
  return TableOf({step.schema(), step.table()}, tools);
}

const catalog::pb::Column* FindColumn(const catalog::Table& table, const std::string& name) {
  const auto& columns = table.definition().columns;
  const auto found =
      std::ranges::find(columns, Lowercase(name), [](const auto& each) { return Lowercase(each.name()); });
  return found == columns.end() ? nullptr : &*found;
}

// Gives the table and the column, or throws a refusal.
std::pair<std::shared_ptr<const catalog::Table>, catalog::pb::Column> RequireColumn(const catalog::TableName& name,
                                                                                    const std::string& column,
                                                                                    const BuildTools& tools) {
  const auto table = TableOf(name, tools);
  if (!table) throw Error(sqlstate::kUndefinedTable, "there is no table \"{}\" to look up", name.name);
  if (const catalog::pb::Column* found = FindColumn(*table, column)) return {table, *found};
  throw Error(sqlstate::kUndefinedColumn, "the looked-up table \"{}\" has no column \"{}\"", name.name, column);
}

// Adds the table's files to the probe. Returns what may follow FROM, with the columns `key` and `value`.
std::string AddInput(const Attribute::LookUp& step, const BuildTools& tools, sql::Probe& probe) {
  const auto [table, key] = RequireColumn({step.schema(), step.table()}, step.key(), tools);
  const catalog::pb::Column value = RequireColumn({step.schema(), step.table()}, step.column(), tools).second;
  std::vector<catalog::pb::Column> columns = {key};
  if (value.id() != key.id()) columns.push_back(value);
  const std::vector files(std::from_range, table->Prune({}) | std::views::transform(&catalog::LiveFile::file));
  probe.inputs.push_back(sql::ProbeInput(files, columns));
  return fmt::format("(SELECT c0 AS key, c{} AS value FROM varve_changed_files({}))", columns.size() - 1,
                     probe.inputs.size() - 1);
}

// Readers' rights are judged by these.
void NoteLookUps(const catalog::pb::DerivedDefinition& definition, const BuildTools& tools, sql::pb::CopyFacts& facts) {
  facts.set_looked_up_at(tools.snapshot->version());
  for (const sql::LookedUpColumn& named : sql::ColumnsLookedUpBy(definition)) {
    const auto [table, column] = RequireColumn({named.table.first, named.table.second}, named.name, tools);
    sql::pb::CopyFacts::LookedUp& noted = *facts.add_looked_up();
    noted.set_schema(named.table.first);
    noted.set_table(named.table.second);
    noted.set_table_id(table->definition().id);
    noted.set_epoch(table->definition().epoch);
    noted.set_column_id(column.id());
  }
}

// Whether the part is ordered by a column that no kept version has any more, or by an unknown one. Nobody can then tell
// who may learn of its values.
bool HasLostItsSource(const sql::LookedUpColumn& column, const BuildTools& tools) {
  const catalog::TableName name{column.table.first, column.table.second};
  const auto today = TableOf(name, tools);
  if (column.frozen->at > tools.snapshot->version() || (today && column.frozen->IsIn(today->definition())))
    return false;
  try {
    return column.frozen->at == 0 || !tools.snapshot->FindTable(name, column.frozen->at);
  } catch (const Error& error) {
    if (error.code() != sqlstate::kVersionExpired) throw;
    return true;
  }
}

// Whether a part serves only administrators, while there are other users whom a new one could serve.
bool IsClosedToReaders(const catalog::DerivedSet& set, const catalog::DerivedPart& part, const BuildTools& tools) {
  const auto is_lost = [&](const sql::LookedUpColumn& column) { return HasLostItsSource(column, tools); };
  const auto exists = [&](const sql::LookedUpColumn& column) {
    const auto table = TableOf(catalog::TableName{column.table.first, column.table.second}, tools);
    return table && FindColumn(*table, column.name) != nullptr;
  };
  const auto is_ordinary = [](const catalog::pb::User* user) { return user->id() != 0 && !user->admin(); };
  const auto users = tools.snapshot->users();
  return std::ranges::any_of(sql::FrozenLookUpsOf(set, part), is_lost) &&
         std::ranges::all_of(sql::ColumnsLookedUpBy(set.definition->stored), exists) &&
         std::ranges::any_of(users->Unordered(), is_ordinary);
}

// Gives each `key` of the first table once, with a `value` that it finds.
std::string ValuesQuery(const Attribute& attribute, const std::string& key_type, const BuildTools& tools,
                        sql::Probe& probe) {
  std::string tables;
  std::string value;
  for (const auto [number, step] : std::views::enumerate(attribute.look_ups())) {
    const std::string table = fmt::format("{} AS t{}", AddInput(step, tools, probe), number);
    tables += number == 0 ? table : fmt::format(" LEFT JOIN {} ON t{}.key = {}", table, number, value);
    value = fmt::format("t{}.value", number);
  }
  return fmt::format("SELECT TRY_CAST(t0.key AS {}) AS key, min({}) AS value FROM {} GROUP BY 1", key_type, value,
                     tables);
}

sql::pb::KeyClasses FreezeMapping(const auto& attributes, const catalog::pb::DerivedDefinition& definition,
                                  const BuildTools& tools) {
  const auto key = std::ranges::find(definition.columns(), attributes.front().column_id(), &catalog::pb::Column::id);
  VARVE_CHECK(key != definition.columns().end());
  if (const auto table = TableOf(attributes.front().look_ups(0), tools);
      table && table->row_count() > sql::kMostLookedUpRows) {
    throw Error(sqlstate::kLimitExceeded, "a sorted copy cannot take its order from a table of over {} rows",
                sql::kMostLookedUpRows);
  }
  sql::Probe probe;
  std::string tables;
  std::vector<std::string> order;
  for (const Attribute& attribute : attributes) {
    const std::string table =
        fmt::format("({}) AS a{}", ValuesQuery(attribute, key->type(), tools, probe), order.size());
    tables += order.empty() ? table : fmt::format(" FULL JOIN {} USING (key)", table);
    order.push_back(fmt::format("a{}.value", order.size()));
  }
  probe.text = fmt::format("SELECT key, dense_rank() OVER (ORDER BY {}) - 1 FROM {} WHERE key IS NOT NULL ORDER BY 1",
                           fmt::join(order, ", "), tables);
  return sql::KeyClasses::Collect(*tools.services.engine.Execute(probe, tools.Context()));
}

// It copies masked rows too, so that the copy serves every version of its sources.
exec::pb::WritePlan PlanOf(const BuildJob& job, const BuildTools& tools) {
  const catalog::pb::DerivedDefinition& definition = job.set->definition->stored;
  exec::pb::WritePlan plan;
  *plan.mutable_namer() = tools.ticket.namer();
  *plan.mutable_columns() = definition.columns();
  plan.set_is_hurried(job.is_hurried);
  exec::pb::CopyPlan& copy = *plan.mutable_copy();
  const auto sort_by_new = [&](catalog::ColumnId id) {
    catalog::pb::Column& column = *plan.add_columns();
    column.set_id(id);
    column.set_type("BIGINT");
    plan.mutable_options()->add_cluster_by(id);
  };
  for (const sql::pb::CopySpec spec = sql::SpecOfCopy(definition);
       const auto attributes : std::views::chunk_by(spec.order(), LookUpOneKey)) {
    const catalog::ColumnId key = attributes.front().column_id();
    if (attributes.front().look_ups().empty()) {
      plan.mutable_options()->add_cluster_by(key);
      continue;
    }
    sort_by_new(sql::kFirstClassColumn + copy.classes_size());
    exec::pb::CopyPlan::Classes& classes = *copy.add_classes();
    classes.set_key_column(key);
    *classes.mutable_mapping() = FreezeMapping(attributes, definition, tools);
  }
  sort_by_new(sql::kSourceColumn);
  sort_by_new(sql::kPositionColumn);
  for (catalog::pb::Column& column : *plan.mutable_columns()) column.set_name(fmt::format("c{}", column.id()));
  for (const catalog::pb::DataFile& source : job.sources) {
    exec::pb::RewriteInput& input = *plan.add_inputs();
    *input.mutable_file() = catalog::Unmasked(source);
    input.set_end_row(catalog::StoredRows(source));
  }
  return plan;
}

class CopyBuilder : public Builder {
 public:
  uint64_t RowsOfFullPart() const override { return kRowsOfFullPart; }

  catalog::pb::DerivedPart Build(const BuildJob& job, const BuildTools& tools) override {
    const exec::pb::WritePlan plan = PlanOf(job, tools);
    const std::optional<std::string> batch = tools.exchange->Start(FragmentOf(plan))->Next();
    VARVE_CHECK(batch);
    exec::pb::Written written = ParseWritten(*batch);
    catalog::pb::DerivedPart part;
    part.mutable_files()->Swap(written.mutable_files());
    NoteLookUps(job.set->definition->stored, tools, *written.mutable_copy_facts());
    part.set_facts(written.copy_facts().SerializeAsString());
    if (plan.options().cluster_by(0) == sql::kFirstClassColumn) {
      *part.add_attachments() = tools.Attach(plan.copy().classes(0).mapping().SerializeAsString());
    }
    return part;
  }

  // Only a changed dimension counts. While that is missing, the copy stays as it is.
  double Decay(const catalog::DerivedSet& set, const catalog::DerivedPart& part,
               const std::vector<catalog::pb::DataFile>&, const BuildTools& tools) override {
    if (IsClosedToReaders(set, part, tools)) return 1;
    if (part.stored.attachments().empty()) return 0;
    const sql::KeyClasses::Drift drift = DriftOf(set, part.stored.attachments(0), tools);
    // A new key matters only to a part that has rows without a class.
    const double astray = drift.moved + std::min(drift.added, sql::ShareOfNulls(sql::FactsOfCopy(part)));
    return astray < kMostKeysAstray ? 0 : std::min(1.0, kLossPerKeyAstray * astray);
  }

  std::string Describe(const catalog::pb::DerivedDefinition& definition,
                       const catalog::TableDefinition& table) const override {
    const auto name_of = [&](catalog::ColumnId id) {
      const auto column = std::ranges::find(table.columns, id, &catalog::pb::Column::id);
      return column != table.columns.end() ? QuotedName(column->name()) : "a dropped column";
    };
    std::vector<std::string> order;
    for (const sql::pb::CopySpec spec = sql::SpecOfCopy(definition); const Attribute& attribute : spec.order()) {
      const auto last = attribute.look_ups().rbegin();
      order.push_back(attribute.look_ups().empty() ? name_of(attribute.column_id())
                                                   : QuotedName(last->table()) + "." + QuotedName(last->column()));
    }
    const auto columns = definition.columns() | std::views::transform(&catalog::pb::Column::id) |
                         std::views::filter(std::not_fn(catalog::IsPlacesColumn)) | std::views::transform(name_of) |
                         std::ranges::to<std::vector>();
    const double share = sql::ShareOfCopy(definition);
    const std::string rows = share < 1 ? fmt::format(", for the latest 1/{} of the rows", 1 / share) : "";
    return fmt::format("BY {}{}: {}", fmt::join(order, ", "), rows, fmt::join(columns, ", "));
  }

 private:
  sql::KeyClasses::Drift DriftOf(const catalog::DerivedSet& set, const catalog::pb::DataFile& mapping,
                                 const BuildTools& tools) {
    const sql::pb::CopySpec spec = sql::SpecOfCopy(set.definition->stored);
    const auto attributes = std::views::chunk_by(spec.order(), LookUpOneKey).front();
    std::string name = fmt::to_string(set.id);
    for (const auto& step : attributes | std::views::transform([](const Attribute& one) -> auto& {
                              return one.look_ups();
                            }) | std::views::join) {
      const auto table = TableOf(step, tools);
      if (!table) return {};
      name += fmt::format(" {}@{}", table->definition().id, table->last_change().value_or(0));
    }
    const std::string pair = fmt::format("{} {}", name, mapping.footer_checksum());
    if (const auto known = drifts_.Find(pair)) return *known;
    sql::KeyClasses::Drift drift;
    try {
      auto present = present_.Find(name);
      if (!present) {
        present = std::make_shared<const sql::KeyClasses>(FreezeMapping(attributes, set.definition->stored, tools));
        present_.Insert(name, present, present->bytes());
      }
      if (const auto frozen = sql::KeyClasses::Read(mapping, tools.services.upkeep))
        drift = present->DriftFrom(*frozen);
    } catch (const Error& error) {
      if (!IsRefusal(error)) throw;  // A refusal says that the dimension no longer suits the definition.
    }
    drifts_.Insert(pair, std::make_shared<const sql::KeyClasses::Drift>(drift), 1);
    return drift;
  }

  // By the versions of the dimensions.
  BoundedMap<std::string, sql::KeyClasses> present_{kBytesOfPresentMappings};
  BoundedMap<std::string, sql::KeyClasses::Drift> drifts_{8192};  // Each entry has the size 1.
};

}  // namespace

std::unique_ptr<Builder> NewCopyBuilder() { return std::make_unique<CopyBuilder>(); }

}  // namespace varve::coordinator
