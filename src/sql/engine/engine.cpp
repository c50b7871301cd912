#include "sql/engine/engine.h"

#include <duckdb/function/cast/cast_function_set.hpp>
#include <duckdb/parser/written_values.hpp>
#include <duckdb/planner/expression_binder.hpp>
#include <duckdb/planner/untyped_columns.hpp>
#include <duckdb/planner/written_cast.hpp>

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "base/text.h"
#include "embedded/instance.h"
#include "embedded/numeric_type.h"
#include "embedded/time_places.h"
#include "pgtypes/dimensions.h"
#include "pgtypes/object_reference.h"
#include "pgtypes/parameter.h"
#include "pgtypes/types.h"
#include "sql/bind/bound_query.h"
#include "sql/bind/dialect_scope.h"
#include "sql/bind/exported_numbers.h"
#include "sql/bind/signal_calls.h"
#include "sql/bind/snapshot_schema.h"
#include "sql/bind/view_sources.h"
#include "sql/bind/views.h"
#include "sql/dialect/binding.h"
#include "sql/dialect/numbers/column_scales.h"
#include "sql/dialect/numbers/declared_time_places.h"
#include "sql/dialect/results.h"
#include "sql/engine/parameter_values.h"
#include "sql/keys/small_tables.h"
#include "sql/needs/find_needs.h"
#include "sql/parameters/signature.h"
#include "sql/parse/trees.h"
#include "sql/pg_catalog/oid_columns.h"
#include "sql/pg_catalog/pg_catalog.h"
#include "sql/plans/plan_cache.h"
#include "sql/policies/bound_condition.h"
#include "sql/policies/row_tests.h"
#include "sql/reuse/reuse.h"
#include "sql/reuse/signature_cache.h"
#include "sql/row_rules/ruled_scans.h"
#include "sql/run/constant_subqueries.h"
#include "sql/run/execution.h"
#include "sql/run/live_bounds.h"
#include "sql/run/query_cursor.h"
#include "sql/run/run_probes.h"
#include "sql/run/workspace.h"
#include "sql/search_path.h"
#include "sql/syntax/parsed_query.h"

namespace varve::sql {
namespace {

using duckdb::LogicalType;

constexpr size_t kMaxResultColumns = 32767;  // The protocol counts them in 16 bits.

// What planning keeps for later statements.
struct Planning {
  explicit Planning(uint64_t memory_bytes)
      : plans(memory_bytes / 4), signatures(memory_bytes / 128), row_tests(memory_bytes / 32) {}

  PlanCache plans;
  SignatureCache signatures;
  mutable RowTests row_tests;
};

void CheckColumnCount(size_t count) {
  if (count > kMaxResultColumns) throw Error("54011", "a result can have at most {} columns", kMaxResultColumns);
}

// Runs the query that finds a PIVOT's columns, at the statement's own snapshot.
LogicalType FindPivotColumns(Workspace& workspace, const duckdb::SQLStatement& statement) {
  Execution execution(workspace, [&] {
    BoundQuery query = BindQuery(workspace.connection(), statement, {});
    if (query.types.size() != 1) throw Error(sqlstate::kSyntaxError, "the subquery of a PIVOT must return one column");
    CastResult(query, {LogicalType::VARCHAR});
    return query;
  });
  execution.Start();

  std::set<std::string> seen;
  duckdb::Vector ordered(LogicalType::VARCHAR, kMaxResultColumns);
  while (const auto chunk = execution.Next()) {
    for (size_t row = 0; row < chunk->size(); ++row) {
      const duckdb::Value value = chunk->GetValue(0, row);
      if (value.IsNull() || !seen.insert(value.ToString()).second) continue;
      CheckColumnCount(seen.size());
      ordered.SetValue(seen.size() - 1, value);
    }
  }
  return LogicalType::ENUM(ordered, seen.size());
}

void DefinePivotTypes(Workspace& workspace, const ParsedQuery& query) {
  for (const ParsedQuery::PivotColumns& pivot : query.pivots) {
    workspace.state().pivot_types.emplace(pivot.type_name, FindPivotColumns(workspace, *pivot.values));
    workspace.ThrowIfCanceled();
  }
}

void NameColumns(const ParsedQuery& query, std::vector<std::string>& names) {
  CheckColumnCount(names.size());
  if (query.column_names.size() > names.size()) {
    throw Error(sqlstate::kSyntaxError, "more column names are given than the query has columns");
  }
  std::ranges::copy(query.column_names, names.begin());
}

// A constant can give a result a narrower type than its parameter promised; this widens it again.
LogicalType PromisedType(const LogicalType& actual, const LogicalType* described, duckdb::ClientContext& connection) {
  const auto is_exact = [](const LogicalType& type) { return pgtypes::OidOf(type) == pgtypes::oid::kNumeric; };
  const bool loses_digits = described != nullptr && ((described->IsFloating() && is_exact(actual)) ||
                                                     (actual.IsFloating() && is_exact(*described)));
  if (described != nullptr && !loses_digits &&
      (duckdb::ExpressionBinder::ContainsNullType(actual) || pgtypes::OidOf(actual) != pgtypes::OidOf(*described)) &&
      duckdb::CastFunctionSet::ImplicitCastCost(connection, actual, *described) >= 0) {
    // The sample's places and width say nothing about a whole number.
    return actual.IsIntegral() && is_exact(*described) ? LogicalType::HUGEINT : *described;
  }
  return actual;
}

// A parameter that takes a fraction is an integer if its value is whole, and round() of an integer is a float.
void ConvertResultsOfWholeValues(BoundQuery& query, const Signature& signature) {
  if (std::ranges::none_of(signature.parameters, &Signature::Parameter::takes_fraction)) return;
  const auto differs = [&](size_t i) {
    const LogicalType& actual = pgtypes::InnermostElement(query.types[i]);
    const LogicalType& described = pgtypes::InnermostElement(signature.types[i]);
    return actual.IsNumeric() && described.IsNumeric() && actual.IsFloating() != described.IsFloating();
  };
  if (std::ranges::none_of(std::views::iota(size_t{0}, query.types.size()), differs)) return;
  const auto cast = [&](ExpressionPtr column, LogicalType type) {
    for (size_t i = pgtypes::DimensionsOf(column->return_type); i > 0; --i) type = LogicalType::LIST(type);
    return dialect::BindCast(query.binder->context, std::move(column), type);
  };
  ChangeResult(query, [&](ExpressionPtr column, size_t i) {
    if (!differs(i)) return column;
    if (pgtypes::InnermostElement(signature.types[i]).IsFloating()) return cast(std::move(column), LogicalType::DOUBLE);
    // By way of text, a float gets just the digits that tell it from its neighbours.
    return cast(cast(std::move(column), LogicalType::VARCHAR), embedded::NumericType());
  });
}

bool IsSentInPostgres(const ParsedQuery& query) {
  return query.dialect == Dialect::kPostgres && !query.makes_table && query.is_select();
}

// A cast of a time to its own type lifts its precision, but the binder drops it. So the query is bound once more,
// with those casts.
std::vector<int> TimePlacesAfterIdleCasts(duckdb::ClientContext& connection, const duckdb::SQLStatement& statement,
                                          const ParameterValues& values) try {
  duckdb::WrittenCast::keeps_idle_ones_of_times = true;
  const absl::Cleanup restore = [] { duckdb::WrittenCast::keeps_idle_ones_of_times = false; };
  const BoundQuery bound = BindQuery(connection, statement, values);
  std::vector<int> places = dialect::FindTimePlaces(*bound.plan);
  for (const auto& [name, count] : std::views::zip(bound.names, places)) {
    if (count != dialect::kDoubtfulTimePlaces) continue;
    throw Error(
        sqlstate::kNotSupported,
        "column \"{}\" comes from a join on times of two precisions with USING; cast it to the type it should have",
        name);
  }
  return places;
} catch (const duckdb::Exception& error) {
  if (duckdb::ErrorData(error).Type() != duckdb::ExceptionType::BINDER) throw;
  throw Error(sqlstate::kNotSupported,
              "a cast of a time to its own type leaves the new table's precisions unclear; leave that cast out");
}

// Also notes the precision of each time.
BoundQuery BindNewTable(duckdb::ClientContext& connection, const duckdb::SQLStatement& statement,
                        ParameterValues values) {
  BoundQuery bound = BindQuery(connection, statement, values);
  const auto is_declared = [](int places) { return places < embedded::kAllTimePlaces; };
  if (std::ranges::none_of(dialect::FindTimePlaces(*bound.plan), is_declared)) return bound;
  StatementState& state = *StatementState::Find(connection);
  state.result_time_places = TimePlacesAfterIdleCasts(connection, statement, values);
  state.stability.stable = false;  // A kept plan would come without them.
  // The statement's state must be that of the plan that runs.
  return BindQuery(connection, statement, std::move(values));
}

BoundQuery BindAsDescribed(duckdb::ClientContext& connection, const ParsedQuery& query,
                           const duckdb::SQLStatement& statement, ParameterValues values,
                           const std::optional<Signature>& signature) {
  const auto bind = query.makes_table && query.dialect == Dialect::kPostgres ? BindNewTable : BindQuery;
  BoundQuery bound = bind(connection, statement, std::move(values));
  SignalOnlyForResultRows(bound);
  const bool described = signature && query.is_select() && signature->names == bound.names;
  NameColumns(query, bound.names);
  if (IsSentInPostgres(query)) CastResult(bound, dialect::WithRowsAsRecords(*bound.plan, bound.types));

  if (described) ConvertResultsOfWholeValues(bound, *signature);

  duckdb::vector<LogicalType> types;
  for (size_t i = 0; i < bound.types.size(); ++i) {
    LogicalType type = PromisedType(bound.types[i], described ? &signature->types[i] : nullptr, connection);
    if (IsSentInPostgres(query)) type = dialect::WithNullAsText(type);
    types.push_back(pgtypes::WithObjectNames(duckdb::ExpressionBinder::ExchangeNullType(type)));
  }
  pg::TypeOidColumns(query, *bound.plan, types);
  if (query.asks_catalogs) std::ranges::transform(types, types.begin(), pgtypes::WithOidArrays);
  if (query.makes_table && query.dialect == Dialect::kPostgres) dialect::ChooseColumnScales(*bound.plan, types);
  if (IsSentInPostgres(query)) dialect::FitResult(query.text, bound.names, types);
  const auto scope = DialectScope(connection);
  CastResult(bound, types);
  if (query.makes_table && query.dialect == Dialect::kPostgres) AppendPlacesOfNewTable(bound);
  if (query.exported) KeepPlacesInExport(bound, *query.exported);
  return bound;
}

void RequireParameters(const ParsedQuery& query, std::span<const pgtypes::Parameter> parameters) {
  if (parameters.size() < query.parameter_count)
    throw Error("42P02", "there is no parameter ${}", query.parameter_count);
}

// All that BindAsDescribed goes by for a query with a shape, beside its text and its values.
std::string WishesOf(const std::optional<Signature>& signature) {
  std::string wishes;
  if (!signature) return wishes;
  for (const LogicalType& type : signature->types) wishes += SerializeNode(type);
  return wishes;
}

const std::shared_ptr<const ParsedQuery>& AsMeant(const Query& query, const StatementContext& context) {
  for (const std::string& name : query.parsed->over_own_tables.names) {
    for (const std::string& schema : SearchPathOf(context.settings, context.client)) {
      if (context.snapshot->FindTable({schema, name}, context.as_of.value_or(context.snapshot->now()))) {
        return query.parsed->over_own_tables.query.parsed;
      }
    }
  }
  return query.parsed;
}

std::unique_ptr<Execution> Plan(Planning& kept, Workspace& workspace, const Query& statement,
                                std::span<const pgtypes::Parameter> parameters) {
  const std::shared_ptr<const ParsedQuery>& meant = AsMeant(statement, workspace.state().context);
  const ParsedQuery& query = *meant;
  RequireParameters(query, parameters);
  if (const auto& before_planning = workspace.state().context.before_planning) before_planning();
  duckdb::ClientContext& connection = workspace.connection();
  DefinePivotTypes(workspace, query);
  if (const auto& after_waits = workspace.state().context.after_waits) after_waits();

  const auto read_by_pivots = workspace.state().tables_read;
  auto [signature, values, texts] = ReadParameters(kept.signatures, workspace, query, parameters);
  workspace.state().tables_read = read_by_pivots;  // Inference may look at other versions than the query will.
  const auto bound_user = kept.row_tests.FindUser(workspace.state().context.client);
  const auto bind = [&connection, &query, signature, values, texts](const duckdb::SQLStatement& tree) {
    if (texts.empty()) return BindAsDescribed(connection, query, tree, values, signature);
    const auto typed = tree.Copy();
    dialect::TypeTextParameters(*typed, texts);
    return BindAsDescribed(connection, query, *typed, values, signature);
  };
  const PlanCache::Request request{.query = meant,
                                   .parameters = values,
                                   .wishes = WishesOf(signature) + (bound_user ? bound_user->roles : ""),
                                   .bind = bind};
  // A kept plan knows its parameters only by their values.
  auto execution = std::make_unique<Execution>(workspace, [&kept, &workspace, request, is_kept = texts.empty()] {
    const bool has_gaps = workspace.state().error_for_subquery != nullptr;
    return is_kept && !has_gaps ? kept.plans.Plan(workspace, request) : request.bind(*TreeOf(*request.query));
  });
  if (!workspace.state().stability.shows_bounds) return execution;
  return std::make_unique<Execution>(
      workspace, WithLiveBounds(workspace, [request] { return request.bind(*TreeOf(*request.query)); }));
}

std::unique_ptr<Cursor> StartCursor(std::unique_ptr<Workspace> workspace,
                                    const std::function<std::unique_ptr<Execution>(Workspace&)>& plan) {
  auto execution = workspace->Run([&] { return plan(*workspace); });
  workspace->Run([&] { execution->Start(); });
  const Execution& described = *execution;
  return MakeCursor(std::move(workspace), described.names(), described.types(),
                    [execution = std::move(execution)] { return execution->Next(); });
}

double Milliseconds(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

}  // namespace

struct Engine::State {
  explicit State(const EngineOptions& options)
      : database(std::make_shared<PlanningDatabase>(options)),
        planning(options.memory_bytes),
        reuse(options.reuse_bytes),
        small_tables(std::make_shared<SmallTables>(options.memory_bytes / 3)) {
    duckdb::keeps_quoted_columns_text = IsBindingOldView;
    duckdb::quoted_value_reader = [](duckdb::ClientContext& connection, const std::string& text,
                                     const LogicalType& type) {
      if (IsBindingOldView()) return duckdb::Value();
      return embedded::FromDuckDb([&] { return pgtypes::QuotedValue(text, type, connection); });
    };
  }

  std::unique_ptr<Workspace> Open(StatementContext context, std::string text = {}) const {
    context.small_tables = small_tables;
    auto workspace = embedded::IntoDuckDb(
        [&] { return std::make_unique<Workspace>(database, std::move(context), std::move(text)); });
    planning.row_tests.Serve(*workspace);
    return workspace;
  }

  // A prepared statement keeps its dialect, whatever the session's has become.
  std::unique_ptr<Workspace> Open(StatementContext context, const ParsedQuery& query) const {
    context.settings[kDialectSetting] = NameOf(query.dialect);
    auto workspace = Open(std::move(context), query.text);
    workspace->state().makes_table = query.makes_table;
    return workspace;
  }

  std::unique_ptr<Workspace> OpenToRun(StatementContext context, const ParsedQuery& query) {
    auto workspace = Open(std::move(context), query);
    if (Reuse::IsAllowed(workspace->state().context)) reuse.UsePartials(*workspace);
    return workspace;
  }

  std::shared_ptr<PlanningDatabase> database;  // Shared with cursors.
  Planning planning;
  Reuse reuse;
  std::shared_ptr<SmallTables> small_tables;
};

Engine::Engine(EngineOptions options)
    : state_(embedded::IntoDuckDb([&] { return std::make_unique<State>(options); })) {}

Engine::~Engine() = default;

pgtypes::Description Engine::Describe(const Query& query, std::span<const pgtypes::TypeOid> parameter_types,
                                      StatementContext context) {
  const ParsedQuery& parsed = *AsMeant(query, context);
  const auto workspace = state_->Open(std::move(context), parsed);
  return workspace->Run([&] {
    DefinePivotTypes(*workspace, parsed);
    Signature signature = state_->planning.signatures.Infer(*workspace, parsed, parameter_types);
    if (parsed.asks_catalogs) {
      std::ranges::transform(signature.types, signature.types.begin(), pgtypes::WithOidArrays);
      for (auto& parameter : signature.parameters) parameter.type = parameter.type.transform(pgtypes::WithOidArrays);
    }
    pgtypes::Description description{.parameters = DescribeParameters(signature, parameter_types)};
    if (!parsed.is_select()) return description;
    NameColumns(parsed, signature.names);
    if (IsSentInPostgres(parsed)) dialect::FitResult(parsed.text, signature.names, signature.types);
    description.columns = DescribeColumns(signature.names, signature.types);
    // A decimal's width and scale may follow a parameter's value.
    for (pgtypes::ResultColumn& column : *description.columns) {
      if (parsed.parameter_count > 0) column.modifier = -1;
    }
    return description;
  });
}

std::unique_ptr<Cursor> Engine::Execute(const Query& query, std::span<const pgtypes::Parameter> parameters,
                                        StatementContext context) {
  return StartCursor(state_->OpenToRun(std::move(context), *query.parsed),
                     [&](Workspace& workspace) { return Plan(state_->planning, workspace, query, parameters); });
}

std::unique_ptr<Cursor> Engine::ExecuteOnDemand(const Query& query, std::span<const pgtypes::Parameter> parameters,
                                                StatementContext context) {
  auto workspace = state_->OpenToRun(std::move(context), *query.parsed);
  auto execution = workspace->Run([&] { return Plan(state_->planning, *workspace, query, parameters); });
  const Execution& described = *execution;
  return MakeCursor(std::move(workspace), described.names(), described.types(),
                    [execution = std::move(execution), has_started = false] mutable {
                      if (!std::exchange(has_started, true)) execution->Start();
                      return execution->Next();
                    });
}

std::unique_ptr<Cursor> Engine::Execute(const Probe& query, StatementContext context) {
  return StartCursor(state_->Open(std::move(context)),
                     [&](Workspace& workspace) { return PlanProbe(workspace, query); });
}

std::unique_ptr<Cursor> Engine::Answer(const Query& query, std::span<const pgtypes::Parameter> parameters,
                                       StatementContext context) {
  if (!Reuse::IsAllowed(context)) return Execute(query, parameters, std::move(context));
  const ParsedQuery& parsed = *query.parsed;
  auto opened = state_->Open(std::move(context), parsed);
  const auto user = state_->planning.row_tests.FindUser(opened->state().context.client);
  const std::string own_text = user ? user->name + '\0' + parsed.plain_text() : "";
  const ReuseKey key(opened->state(), user ? own_text : parsed.plain_text(), parameters);
  return state_->reuse.Answer(key, std::move(opened), [&](Workspace& workspace) {
    return Plan(state_->planning, workspace, query, parameters);
  });
}

std::vector<std::string> Engine::Explain(const sql::Explain& explain, std::span<const pgtypes::Parameter> parameters,
                                         StatementContext context) {
  const Instant began = Now();
  const auto workspace = state_->OpenToRun(std::move(context), *explain.query.parsed);
  return workspace->Run([&] {
    const auto execution = Plan(state_->planning, *workspace, explain.query, parameters);
    const Duration planning = Now() - began;
    std::vector<std::string> lines = execution->Explain(explain.analyze);
    // The plan follows from the bounds of all rows, and would show them.
    if (const std::set<std::string> ruled = RuledTables(workspace->connection()); !ruled.empty()) {
      lines.erase(lines.begin(), lines.end() - (explain.analyze ? 1 : 0));
      lines.insert(lines.begin(), fmt::format("Row policies hide the plan: {}", fmt::join(ruled, ", ")));
    }
    if (!explain.analyze) return lines;
    const Duration running = Now() - began - planning;
    lines.push_back(fmt::format("Planning time: {:.3f} ms", Milliseconds(planning)));
    lines.push_back(fmt::format("Execution time: {:.3f} ms", Milliseconds(running)));
    return lines;
  });
}

QueryNeeds Engine::NeedsOf(const Query& query, std::span<const pgtypes::Parameter> parameters,
                           StatementContext context) {
  const ParsedQuery& parsed = *AsMeant(query, context);
  const auto workspace = state_->Open(std::move(context), parsed);
  return workspace->Run([&] {
    RequireParameters(parsed, parameters);
    auto [signature, values, texts] = ReadParameters(state_->planning.signatures, *workspace, parsed, parameters);
    // Or a char(n) would be padded, and no longer a bare column.
    workspace->state().makes_table = workspace->state().feeds_plans = true;
    BoundQuery bound = BindAsDescribed(workspace->connection(), parsed, *TreeOf(parsed), std::move(values), signature);
    InlineConstantSubqueries(*bound.plan);
    const bool is_materializable =
        RuledTables(workspace->connection()).empty() && workspace->state().stability.other_input.empty();
    QueryNeeds needs = FindNeeds(*bound.binder, std::move(bound.plan));
    needs.is_materializable = is_materializable;
    return needs;
  });
}

ViewText Engine::DefineView(const CreateView& view, StatementContext context) {
  const auto workspace = state_->Open(std::move(context), *view.query.parsed);
  return workspace->Run([&] { return sql::DefineView(workspace->connection(), view); });
}

void Engine::DefineCondition(catalog::pb::Policy::Condition& condition, const catalog::TableDefinition& table,
                             StatementContext context) {
  const auto workspace = state_->Open(std::move(context));
  workspace->Run([&] { sql::DefineCondition(workspace->connection(), condition, table); });
}

void Engine::BindPolicy(const catalog::pb::Policy& policy, const catalog::TableDefinition& table,
                        StatementContext context) {
  const auto workspace = state_->Open(std::move(context));
  workspace->Run([&] { sql::BindPolicy(workspace->connection(), policy, table); });
}

catalog::Version Engine::Evaluate(const PastVersion& version, std::span<const pgtypes::Parameter> parameters,
                                  StatementContext context) {
  const auto workspace = state_->Open(std::move(context), *version.value.parsed);
  return workspace->Run([&] {
    const auto execution = Plan(state_->planning, *workspace, version.value, parameters);
    execution->Start();
    const auto rows = execution->Next();
    if (!rows || rows->size() != 1 || rows->ColumnCount() != 1)
      throw Error(sqlstate::kInvalidParameter, "a version or time must be a single value");
    const duckdb::Value value = rows->GetValue(0, 0);
    return VersionOf(version.by_time, value, workspace->connection(), *workspace->state().context.snapshot);
  });
}

std::string Engine::CheckSetting(const std::string& name, const std::optional<std::string>& value) {
  if (name != kTimeZoneSetting) throw Error(sqlstate::kUndefinedObject, "there is no setting \"{}\"", name);
  if (!value) return "UTC";
  const auto workspace = state_->Open({});
  duckdb::ClientContext& connection = workspace->connection();
  try {
    duckdb::Value zone(*value);
    duckdb::DBConfig::GetConfig(connection)
        .extension_parameters.at(name)
        .set_function(connection, duckdb::SetScope::SESSION, zone);
    return zone.ToString();
  } catch (const duckdb::Exception&) {
    throw Error(sqlstate::kInvalidParameter, "unknown time zone \"{}\"; pg_timezone_names() lists them", *value);
  }
}

Timestamp Engine::ParseTimestamp(const std::string& text, const std::map<std::string, std::string>& settings) {
  const auto workspace = state_->Open({.settings = settings});
  return workspace->Run([&] {
    const duckdb::Value instant = duckdb::Value(text).CastAs(workspace->connection(), LogicalType::TIMESTAMP_TZ);
    return Timestamp(Duration(instant.GetValueUnsafe<int64_t>()));
  });
}

}  // namespace varve::sql
