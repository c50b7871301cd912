#include "coordinator/upkeep/view_needs.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/fallback.h"
#include "base/hash.h"
#include "catalog/names.h"
#include "catalog/state/state.h"
#include "coordinator/upkeep/builder.h"
#include "coordinator/upkeep/planning_limit.h"
#include "sql/bind/view_maker.h"
#include "sql/derived/query_needs.h"
#include "sql/syntax/quoted_name.h"

namespace varve::coordinator {
namespace {

constexpr Duration kLongestRound = 5s;
// The pause doubles with each failure in a row, up to about a quarter of an hour.
constexpr Duration kFirstPause = 1s;
constexpr int kMostDoublings = 10;
// After so many faults in a row, the view itself is taken for their cause, as when it is too large to plan.
constexpr int kMostPassingFaults = 5;

struct Schema {
  uint64_t hash = 0;
  std::set<catalog::TableId> materialized_views;
};

Schema SchemaOf(const catalog::Catalog& catalog) {
  Schema schema{.hash = catalog.users()->rights_changed()};
  for (const auto& [id, history] : catalog.state().tables.all()) {
    const auto table = history.At(catalog.version());
    if (!table || catalog::IsTemporary(table->definition().name.schema)) continue;
    const catalog::TableDefinition& definition = table->definition();
    if (definition.options.is_materialized()) schema.materialized_views.insert(id);
    // Sizes tell facts from dimensions.
    schema.hash = HashBytes(fmt::format("{} {} {} {} {} {}", schema.hash, id, catalog::DisplayName(definition.name),
                                        definition.columns_changed, std::bit_width(table->row_count()),
                                        definition.options.row_security().is_enabled()));
  }
  return schema;
}

// With the table itself. A view of an early release does not list its sources, and so may read any table.
std::set<catalog::NameKey> ReadersOf(const catalog::TableName& table,
                                     const std::vector<catalog::TableDefinition>& objects) {
  std::set readers = {catalog::KeyOf(table)};
  const auto is_reader = [&](const catalog::pb::TableRef& source) {
    return readers.contains(catalog::KeyOf({source.schema(), source.name()}));
  };
  for (size_t known = 0; std::exchange(known, readers.size()) != readers.size();) {
    for (const catalog::TableDefinition& view : objects) {
      const auto& sources = view.options.sources();
      if (view.kind == catalog::pb::VIEW && (sources.empty() || std::ranges::any_of(sources, is_reader)))
        readers.insert(catalog::KeyOf(view.name));
    }
  }
  return readers;
}

// An earlier release recorded no maker, but an ordinary user got ADMIN on her view along with it.
catalog::Principal AuthorOf(const catalog::TableDefinition& view, catalog::Snapshot& snapshot) {
  if (auto maker = sql::MakerOf(view)) return *std::move(maker);
  const std::optional<catalog::Fate> fate = snapshot.FateOf(view.id, snapshot.version());
  for (const auto users = snapshot.users(); const catalog::pb::User* user : users->All()) {
    const catalog::pb::Grant* grant = catalog::FindGrant(*user, catalog::OnTable(view.id));
    if (user->id() != 0 && grant && grant->level() == catalog::pb::ADMIN && fate && grant->since() <= fate->created)
      return {user->name(), user->id()};
  }
  return {catalog::kAdminUser};
}

}  // namespace

void ViewNeeds::Plan(const catalog::TableName* read, const Cancellation& cancel) {
  const catalog::Catalog catalog = services_.meta.CopyCatalog();
  const Schema schema = SchemaOf(catalog);
  std::set<catalog::TableId> due;
  {
    const std::lock_guard lock(mutex_);
    if (catalog.version() >= listed_at_) {
      listed_at_ = catalog.version();
      std::erase_if(views_, [&](const auto& entry) { return !schema.materialized_views.contains(entry.first); });
    }
    for (const catalog::TableId id : schema.materialized_views) {
      const View& view = views_[id];
      if (view.schema != schema.hash && (read != nullptr || Now() >= view.next_try)) due.insert(id);
    }
  }
  if (due.empty()) return;

  const Instant deadline = Now() + kLongestRound;
  const auto snapshot = services_.meta.Pin("upkeep", meta::PinScope::kAllTables, cancel);
  const std::vector<catalog::TableDefinition> objects = snapshot->ListObjects(snapshot->version());
  const auto readers = read != nullptr ? ReadersOf(*read, objects) : std::set<catalog::NameKey>();
  for (const catalog::TableDefinition& view : objects) {
    const bool is_wanted = read != nullptr ? readers.contains(catalog::KeyOf(view.name)) : Now() < deadline;
    if (is_wanted && due.contains(view.id)) PlanView(view, snapshot, schema.hash, cancel);
  }
}

void ViewNeeds::PlanView(const catalog::TableDefinition& view, const std::shared_ptr<catalog::Snapshot>& snapshot,
                         uint64_t schema, const Cancellation& cancel) {
  Needs needs;
  bool has_fault = false;
  bool is_slow = false;
  try {
    const PlanningLimit limit(cancel);
    const auto read =
        sql::Parse(fmt::format("FROM {}.{}", sql::QuotedName(view.name.schema), sql::QuotedName(view.name.name)));
    const sql::QueryNeeds found =
        services_.engine.NeedsOf(std::get<sql::Query>(read.at(0).body), {},
                                 ContextOfUpkeep(services_, AuthorOf(view, *snapshot), snapshot, limit.cancel()));
    for (const auto& [table, definition] : found.definitions) {
      // A view below it may have been replaced since it was made, and by another user.
      if (found.is_materializable && definition.kind() == catalog::pb::DerivedDefinition::SUMMARY)
        needs[table->definition().id].push_back(definition);
    }
  } catch (...) {
    cancel.ThrowIfCanceled();
    const Error error = CurrentError();
    NoteFallback("planning a materialized view", error, Expected::kFaultsAndRefusals);
    spdlog::info("cannot find the summaries of {}: {}", catalog::DisplayName(view.name), error.what());
    has_fault = IsFault(error);
    is_slow = error.code() == sqlstate::kCanceled;
  }
  const std::lock_guard lock(mutex_);
  View& state = views_[view.id];
  if (!has_fault) {
    // A view that is broken needs nothing, until the schema changes.
    state = {.needs = std::move(needs), .is_known = true, .schema = schema};
    return;
  }
  // After a fault its summaries must stay.
  state.failures = std::max(state.failures + 1, is_slow ? kMostPassingFaults + 1 : 0);
  state.is_known |= state.failures > kMostPassingFaults;
  state.next_try = Now() + kFirstPause * (1 << std::min(state.failures, kMostDoublings));
}

Definitions ViewNeeds::For(catalog::TableId table) const {
  Definitions all;
  for (const std::lock_guard lock(mutex_); const View& view : views_ | std::views::values) {
    if (view.needs.contains(table)) all.append_range(view.needs.at(table));
  }
  return all;
}

bool ViewNeeds::AreKnown() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(views_ | std::views::values, &View::is_known);
}

}  // namespace varve::coordinator
