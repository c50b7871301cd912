#include "sql/bind/sql_functions.h"

#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/parser/expression/case_expression.hpp>
#include <duckdb/parser/expression/cast_expression.hpp>
#include <duckdb/parser/expression/columnref_expression.hpp>
#include <duckdb/parser/expression/parameter_expression.hpp>
#include <duckdb/parser/parsed_data/create_scalar_function_info.hpp>
#include <duckdb/parser/postgres_dialect.hpp>
#include <duckdb/parser/postgres_spellings.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_binder/where_binder.hpp>

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <ranges>

#include "base/memory/budget.h"
#include "base/text.h"
#include "catalog/tables/functions.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "sql/bind/source_recorder.h"
#include "sql/bind/view_sources.h"
#include "sql/bind/views.h"
#include "sql/dialect/binding.h"
#include "sql/dialect/reading.h"
#include "sql/dialect/repeated_operands.h"
#include "sql/dialect/walk.h"
#include "sql/logical/column_replacement.h"
#include "sql/logical/statement_state.h"
#include "sql/parse/element_comparisons.h"
#include "sql/syntax/quoted_name.h"
#include "sql/syntax/stored_view.h"

namespace varve::sql {
namespace {

using catalog::pb::Column;
using dialect::Arguments;
using dialect::Bound;
using dialect::Syntax;
using duckdb::ClientContext;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::make_uniq;

constexpr int kMostNestedCalls = 32;

[[noreturn]] void RefuseBody() {
  throw Error(sqlstate::kNotSupported,
              "the body of a function must be SELECT and one expression, without tables or subqueries");
}

std::string NameOfArgument(size_t place) { return fmt::format("argument {}", place + 1); }

duckdb::unique_ptr<duckdb::SQLStatement> ParseBody(std::string_view text, Dialect dialect) {
  const duckdb::PostgresSpellings spellings;
  return dialect::ParseOne(text, dialect);
}

Syntax& ValueOfBody(duckdb::SQLStatement& statement) {
  auto* query = dynamic_cast<duckdb::SelectStatement*>(&statement);
  auto* select = query ? dynamic_cast<duckdb::SelectNode*>(query->node.get()) : nullptr;
  if (!select || select->select_list.size() != 1 ||
      select->from_table->type != duckdb::TableReferenceType::EMPTY_FROM || select->where_clause || select->having ||
      select->qualify || select->sample || !select->modifiers.empty() || !select->groups.grouping_sets.empty() ||
      !select->cte_map.map.empty()) {
    RefuseBody();
  }
  return select->select_list[0];
}

class BodyBinder : public duckdb::WhereBinder {
 public:
  explicit BodyBinder(duckdb::Binder& parent) : WhereBinder(parent, parent.context) {
    target_type = LogicalType::INVALID;
  }

 protected:
  duckdb::BindResult BindExpression(Syntax& written, duckdb::idx_t depth, bool is_root) override {
    const duckdb::ExpressionClass kind = written->GetExpressionClass();
    if (kind == duckdb::ExpressionClass::SUBQUERY || kind == duckdb::ExpressionClass::WINDOW)
      embedded::FromDuckDb(RefuseBody);
    return WhereBinder::BindExpression(written, depth, is_root);
  }
  std::string UnsupportedAggregateMessage() override { return "the body of a function cannot have an aggregate"; }
};

// A binder of its own sees no name of the calling query.
Bound BindOver(ClientContext& connection, Syntax value, const Arguments& arguments) {
  const auto binder = duckdb::Binder::CreateBinder(connection);
  Stability& stability = StatementState::Find(connection)->stability;
  binder->SetCatalogLookupCallback([&stability](duckdb::CatalogEntry& entry) { stability.NoteLookup(entry); });
  LetFindFunctions(*binder);
  duckdb::vector<std::string> names;
  duckdb::vector<LogicalType> types;
  for (const Bound& argument : arguments) {
    names.push_back(NameOfArgument(names.size()));
    types.push_back(argument->return_type);
  }
  binder->bind_context.AddGenericBinding(binder->GenerateTableIndex(), "arguments of the call", names, types);
  value->ClearAlias();
  Bound bound = BodyBinder(*binder).Bind(value);
  ReplaceColumns(bound, [&](duckdb::ColumnBinding column) { return arguments.at(column.column_index)->Copy(); });
  bound->ClearAlias();
  return bound;
}

// A numeric keeps its places, and a char(n) loses its padding. Only a written cast says so.
Bound Converted(ClientContext& connection, Bound value, const Column& declared, Dialect dialect) {
  const LogicalType type = embedded::ParseType(declared.type());
  const bool is_numeric = type.id() == LogicalTypeId::DECIMAL;
  if (is_numeric && value->return_type.id() == LogicalTypeId::DECIMAL) return value;
  if (!is_numeric && type != LogicalType::VARCHAR) return dialect::BindCast(connection, std::move(value), type);
  const std::string text = fmt::format("SELECT {}::{}", QuotedName(NameOfArgument(0)), is_numeric ? "numeric" : "text");
  const auto cast = ParseBody(text, dialect);
  if (const auto constant = is_numeric ? dialect::ValueOf(connection, *value) : std::nullopt)
    ValueOfBody(*cast)->Cast<duckdb::CastExpression>().child = dialect::MakeConstant(*constant);
  dialect::GiveMeaning(*cast, text, dialect, /*only_catalogs=*/false);
  return BindOver(connection, std::move(ValueOfBody(*cast)), dialect::ArgumentsOf(std::move(value)));
}

struct Body {
  std::string_view text;
  Dialect dialect;
  std::string name;
  const catalog::pb::Function& function;
  const Column& result;
};

// Returns the place of the parameter that it names, and leaves in `fields` what follows that name.
std::optional<size_t> ParameterNamedBy(const duckdb::ParsedExpression& part, const Body& body,
                                       duckdb::vector<std::string>& fields) {
  const auto& parameters = body.function.parameters();
  if (const auto* numbered = dynamic_cast<const duckdb::ParameterExpression*>(&part)) {
    int number = 0;
    if (!absl::SimpleAtoi(numbered->identifier, &number) || number < 1 || number > parameters.size())
      throw Error("42P02", "there is no parameter ${}", numbered->identifier);
    return number - 1;
  }
  const auto* named = dynamic_cast<const duckdb::ColumnRefExpression*>(&part);
  if (named == nullptr) return std::nullopt;
  fields = named->column_names;
  if (fields.size() > 1 && absl::EqualsIgnoreCase(fields[0], body.name)) fields.erase(fields.begin());
  const auto found = std::ranges::find_if(parameters, [&](const Column& parameter) {
    return body.dialect == Dialect::kPostgres ? parameter.name() == fields[0]
                                              : absl::EqualsIgnoreCase(parameter.name(), fields[0]);
  });
  fields.erase(fields.begin());
  return found == parameters.end() ? std::nullopt : std::optional<size_t>(found - parameters.begin());
}

Bound Inline(ClientContext& connection, const Body& body, const Arguments& given) {
  Arguments arguments;
  for (const auto& [value, parameter] : std::views::zip(given, body.function.parameters()))
    arguments.push_back(Converted(connection, value->Copy(), parameter, body.dialect));

  const auto statement = ParseBody(body.text, body.dialect);
  ValueOfBody(*statement);
  const auto put_argument = [&](Syntax& part) {
    duckdb::vector<std::string> names;
    const std::optional<size_t> place = ParameterNamedBy(*part, body, names);
    if (!place) return;
    // The type or plan of a call such as round(x, places) depends on a constant. A decimal's would lose its places.
    const LogicalType& type = given[*place]->return_type;
    const bool is_plain =
        names.empty() && (type.IsIntegral() || type == LogicalType::VARCHAR) && type == arguments[*place]->return_type;
    const std::string alias = part->GetAlias();
    if (const auto constant = is_plain ? dialect::ValueOf(connection, *given[*place]) : std::nullopt) {
      part = make_uniq<duckdb::CastExpression>(type, dialect::MakeConstant(*constant));
    } else {
      names.insert(names.begin(), NameOfArgument(*place));
      part = make_uniq<duckdb::ColumnRefExpression>(std::move(names));
    }
    part->SetAlias(alias);
  };
  dialect::Walk{.expression = put_argument}.Over(*statement);
  dialect::GiveMeaning(*statement, body.text, body.dialect, /*only_catalogs=*/false);
  CompareWithElements(ValueOfBody(*statement), /*also_constants=*/true);
  Bound result = Converted(connection, BindOver(connection, std::move(ValueOfBody(*statement)), arguments), body.result,
                           body.dialect);
  if (!body.function.is_strict() || arguments.empty()) return result;

  auto guarded = make_uniq<duckdb::BoundCaseExpression>(result->return_type);
  for (Bound& argument : arguments) {
    guarded->case_checks.push_back({dialect::BindTest(duckdb::ExpressionType::OPERATOR_IS_NULL, std::move(argument)),
                                    dialect::BindConstant(duckdb::Value(result->return_type))});
  }
  guarded->else_expr = std::move(result);
  return guarded;
}

// DuckDB's callbacks are plain pointers, so the definition travels with the function, and then with the call.
struct Stored : duckdb::ScalarFunctionInfo {
  explicit Stored(const catalog::TableDefinition& function) : definition(function), text(function) {}

  const catalog::TableDefinition definition;
  const StoredView text;
};

struct StoredCall : duckdb::FunctionData {
  explicit StoredCall(const Stored& of) : function(of) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return make_uniq<StoredCall>(function); }
  bool Equals(const FunctionData& other) const override { return &function == &other.Cast<StoredCall>().function; }

  const Stored& function;
};

duckdb::unique_ptr<duckdb::FunctionData> NoteStored(ClientContext&, duckdb::ScalarFunction& function,
                                                    Arguments& arguments) {
  for (auto [declared, argument] : std::views::zip(function.arguments, arguments)) {
    // This stands for numeric, to which Converted casts. A statement's parameter may still be looking for its type.
    if (declared.id() != LogicalTypeId::ANY) continue;
    const LogicalType given = duckdb::ExpressionBinder::GetExpressionReturnType(*argument);
    if (given.id() == LogicalTypeId::UNKNOWN) {
      declared = LogicalType::DECIMAL(18, 3);
    } else if (!argument->return_type.IsNumeric() && given.id() != LogicalTypeId::SQLNULL &&
               given.id() != LogicalTypeId::STRING_LITERAL) {
      embedded::ThrowThroughDuckDb(
          Error(sqlstate::kUndefinedFunction, "{}() takes a number, not {}", function.name, given.ToString()));
    }
  }
  return make_uniq<StoredCall>(function.function_info->Cast<Stored>());
}

Bound BindCallOfStored(duckdb::FunctionBindExpressionInput& input) {
  const Stored& stored = input.bind_data->Cast<StoredCall>().function;
  const catalog::TableDefinition& function = stored.definition;
  const dialect::Resolver resolve = [&](ClientContext& connection, Arguments& arguments) {
    const auto scope = ShowSources(connection, {stored.text.query, stored.text.sources, function.id}, function.options,
                                   stored.text.dialect);
    const Body body{stored.text.query, stored.text.dialect, catalog::CalledNameOf(function),
                    function.options.function(), function.columns.at(0)};
    return Inline(connection, body, arguments);
  };
  thread_local int depth = 0;
  const absl::Cleanup leave = [] { --depth; };
  ++depth;
  return embedded::FromDuckDb([&] {
    if (depth > kMostNestedCalls) throw Error(sqlstate::kTooComplex, "the calls of functions are nested too deeply");
    return dialect::ResolveUsingOnce(input.context, resolve, input.children);
  });
}

// The dialect rewrites some calls, such as nullif(), before any function is looked up.
void RequireFreeName(ClientContext& connection, const CreateFunction& function) {
  const std::string name = Lowercase(function.name.name);
  const std::vector<std::string> arguments(function.function.parameters_size(), "x");
  const bool is_word = std::ranges::all_of(name, absl::ascii_isalpha);  // It may be a keyword, as coalesce is.
  const std::string text = fmt::format("SELECT {}({})", is_word ? name : QuotedName(name), fmt::join(arguments, ", "));
  const auto call = ParseBody(text, Dialect::kPostgres);
  dialect::GiveMeaning(*call, text, Dialect::kPostgres, /*only_catalogs=*/false);
  const auto* kept = dynamic_cast<const duckdb::FunctionExpression*>(ValueOfBody(*call).get());
  if (kept && kept->function_name == name && name != "unnest" && name != "unlist" &&
      !IsBuiltInFunction(connection, name))
    return;
  throw Error("42723", "{} is a built-in function, so choose another name", function.name.name);
}

}  // namespace

ViewText DefineFunction(ClientContext& connection, const CreateFunction& function) {
  RequireFreeName(connection, function);
  catalog::pb::ViewSources sources;
  sources.set_has_standard_names(true);
  const Body body{function.body, function.dialect, function.name.name, function.function, function.result};
  const auto bind = [&](bool with_constants) {
    Arguments arguments;
    for (const Column& parameter : function.function.parameters()) {
      const LogicalType type = embedded::ParseType(parameter.type());
      arguments.push_back(with_constants && type.IsIntegral()
                              ? dialect::BindConstant(duckdb::Value::Numeric(type, 1))
                              : make_uniq<duckdb::BoundReferenceExpression>(type, arguments.size()));
    }
    const duckdb::PostgresDialect dialect(function.dialect == Dialect::kPostgres);
    SourceRecorder recorder(connection, function.body, /*spreads_structs=*/false, sources);
    Inline(connection, body, arguments);
    recorder.Finish();
  };
  try {
    bind(/*with_constants=*/false);
  } catch (const std::exception&) {
    bind(/*with_constants=*/true);
  }
  const StatementState& state = *StatementState::Find(connection);
  MarkTiedSources(sources, state);
  Column result = function.result;
  result.set_id(1);
  result.set_name("result");
  ViewText text{StoredQuery(function.body, function.dialect, sources, /*is_tied=*/!sources.sources().empty()),
                {result},
                RetainedWith(sources, state)};
  *text.options.mutable_function() = function.function;
  return text;
}

bool IsBuiltInFunction(ClientContext& connection, const std::string& name) {
  static const auto names = [&] {
    const memory::WorkingFor shared(memory::kNobody);
    absl::flat_hash_set<std::string> all;
    for (duckdb::SchemaCatalogEntry& schema : duckdb::Catalog::GetSystemCatalog(connection).GetSchemas(connection)) {
      for (const auto kind : {duckdb::CatalogType::SCALAR_FUNCTION_ENTRY, duckdb::CatalogType::TABLE_FUNCTION_ENTRY})
        schema.Scan(connection, kind, [&](duckdb::CatalogEntry& entry) { all.insert(Lowercase(entry.name)); });
    }
    return all;
  }();
  return names.contains(name) || names.contains(Lowercase(name));
}

std::unique_ptr<duckdb::CatalogEntry> MakeFunctionEntry(duckdb::SchemaCatalogEntry& schema,
                                                        const catalog::TableDefinition& function) {
  duckdb::vector<LogicalType> types;
  for (const Column& parameter : function.options.function().parameters()) {
    const LogicalType type = embedded::ParseType(parameter.type());
    types.push_back(type.id() == LogicalTypeId::DECIMAL ? LogicalType::ANY : type);
  }
  duckdb::ScalarFunction call(catalog::CalledNameOf(function), std::move(types),
                              embedded::ParseType(function.columns.at(0).type()), nullptr, NoteStored);
  call.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  call.bind_expression = BindCallOfStored;
  call.function_info = duckdb::make_shared_ptr<Stored>(function);
  duckdb::CreateScalarFunctionInfo info(std::move(call));
  info.internal = false;
  return std::make_unique<duckdb::ScalarFunctionCatalogEntry>(schema.catalog, schema, info);
}

}  // namespace varve::sql
