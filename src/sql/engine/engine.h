#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "pgtypes/values.h"
#include "sql/cursor.h"
#include "sql/run/engine_options.h"
#include "sql/statement.h"
#include "sql/statement_context.h"

namespace varve::sql {

struct QueryNeeds;

struct Probe;

// Plans queries, hands their fragments to an exchange and runs the rest on the calling thread. Thread-safe.
// It throws nothing but varve::Error.
class Engine {
 public:
  explicit Engine(EngineOptions options);
  ~Engine();

  // Keeps the given parameter types and infers the others; Execute then returns the types described, unless a table
  // has changed since or they depend on a parameter's value. The rows of an INSERT are described as no columns.
  pgtypes::Description Describe(const Query& query, std::span<const pgtypes::TypeOid> parameter_types,
                                StatementContext context);
  std::unique_ptr<Cursor> Execute(const Query& query, std::span<const pgtypes::Parameter> parameters,
                                  StatementContext context);
  // Like Execute, but the query is only planned until its first rows are asked for.
  std::unique_ptr<Cursor> ExecuteOnDemand(const Query& query, std::span<const pgtypes::Parameter> parameters,
                                          StatementContext context);
  // Like Execute, for a SELECT whose rows go to the client. With reuse on they may be those of another execution.
  std::unique_ptr<Cursor> Answer(const Query& query, std::span<const pgtypes::Parameter> parameters,
                                 StatementContext context);
  // One line of text each.
  std::vector<std::string> Explain(const sql::Explain& explain, std::span<const pgtypes::Parameter> parameters,
                                   StatementContext context);

  // Binds the query, and tells what it asks of its tables.
  QueryNeeds NeedsOf(const Query& query, std::span<const pgtypes::Parameter> parameters, StatementContext context);
  // Like Execute, with the probe's text and inputs.
  std::unique_ptr<Cursor> Execute(const Probe& query, StatementContext context);

  ViewText DefineView(const CreateView& view, StatementContext context);

  // Completes a condition that has only its text and dialect. Throws whatever binding it does.
  void DefineCondition(catalog::pb::Policy::Condition& condition, const catalog::TableDefinition& table,
                       StatementContext context);
  // Only to throw whatever binding its conditions does.
  void BindPolicy(const catalog::pb::Policy& policy, const catalog::TableDefinition& table, StatementContext context);
  // Throws 22023 for a time in the future, but leaves it to the reader of a table to check a version.
  catalog::Version Evaluate(const PastVersion& version, std::span<const pgtypes::Parameter> parameters,
                            StatementContext context);

  // For a setting of DuckDB that sessions may change: its canonical value, or its default if `value` is empty.
  // Throws 42704 for any other name and 22023 for a bad value.
  std::string CheckSetting(const std::string& name, const std::optional<std::string>& value);
  // Reads text such as '2026-03-01 12:00' in the time zone of `settings`.
  Timestamp ParseTimestamp(const std::string& text, const std::map<std::string, std::string>& settings);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace varve::sql
