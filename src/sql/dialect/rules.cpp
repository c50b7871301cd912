#include "sql/dialect/rules.h"

#include <duckdb/parser/parsed_data/create_aggregate_function_info.hpp>
#include <duckdb/parser/parsed_data/create_scalar_function_info.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/postgres_spellings.hpp>
#include <duckdb/parser/statement/create_statement.hpp>

#include "embedded/instance.h"
#include "sql/dialect/repeated_operands.h"

namespace varve::sql::dialect {
namespace {

// DuckDB's callbacks are plain pointers, so the resolvers travel with the function, and then with the call.
struct Resolving : duckdb::ScalarFunctionInfo {
  Resolving(std::string function, const std::vector<Resolver>& all) : name(std::move(function)), resolvers(all) {}

  std::string name;
  const std::vector<Resolver>& resolvers;
};

struct ResolvingCall : duckdb::FunctionData {
  explicit ResolvingCall(const Resolving& of) : function(of) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<ResolvingCall>(function); }
  bool Equals(const FunctionData& other) const override { return &function == &other.Cast<ResolvingCall>().function; }

  const Resolving& function;
};

duckdb::unique_ptr<duckdb::FunctionData> NoteResolver(duckdb::ClientContext&, duckdb::ScalarFunction& function,
                                                      Arguments&) {
  return duckdb::make_uniq<ResolvingCall>(function.function_info->Cast<Resolving>());
}

Bound Resolve(duckdb::FunctionBindExpressionInput& input) {
  const Resolving& function = input.bind_data->Cast<ResolvingCall>().function;
  try {
    for (const Resolver& resolve : function.resolvers) {
      if (Bound resolved = ResolveUsingOnce(input.context, resolve, input.children)) return resolved;
    }
  } catch (const Error& error) {
    embedded::ThrowThroughDuckDb(error);
  }
  const std::string written(WrittenName(function.name));
  if (written == function.name) throw duckdb::BinderException("No function matches these arguments of %s", written);
  return BindCall(input.context, written, std::move(input.children));
}

}  // namespace

void Rules::Add(const std::string& name, Resolver resolver) {
  std::vector<Resolver>& of_name = resolvers[name];
  of_name.push_back(std::move(resolver));
  if (of_name.size() > 1) return;
  duckdb::ScalarFunction function(name, {}, duckdb::LogicalType::ANY, nullptr, NoteResolver);
  function.varargs = duckdb::LogicalType::ANY;
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  function.bind_expression = Resolve;
  function.function_info = duckdb::make_shared_ptr<Resolving>(name, of_name);
  Add(function);
}

void Rules::Add(const duckdb::ScalarFunction& function) {
  functions.push_back(duckdb::make_uniq<duckdb::CreateScalarFunctionInfo>(function));
}

void Rules::Add(const duckdb::ScalarFunctionSet& overloads) {
  functions.push_back(duckdb::make_uniq<duckdb::CreateScalarFunctionInfo>(overloads));
}

void Rules::Add(const duckdb::AggregateFunctionSet& overloads) {
  functions.push_back(duckdb::make_uniq<duckdb::CreateAggregateFunctionInfo>(overloads));
}

void Rules::AddMacros(const std::string& script) {
  const duckdb::PostgresSpellings never(false);
  duckdb::Parser parser;
  parser.ParseQuery(script);
  for (const auto& statement : parser.statements) {
    auto& macro = statement->Cast<duckdb::CreateStatement>().info;
    macro->schema = DEFAULT_SCHEMA;
    macro->internal = macro->temporary = true;
    functions.push_back(duckdb::unique_ptr_cast<duckdb::CreateInfo, duckdb::CreateFunctionInfo>(std::move(macro)));
  }
}

}  // namespace varve::sql::dialect
