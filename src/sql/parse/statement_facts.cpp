#include "sql/parse/statement_facts.h"

#include <duckdb/parser/expression/function_expression.hpp>

#include <algorithm>

#include "base/error.h"
#include "base/overloaded.h"
#include "embedded/instance.h"
#include "pgtypes/oids.h"
#include "sql/parse/trees.h"
#include "sql/syntax/parsed_query.h"
#include "sql/syntax/syntax_tree.h"

namespace varve::sql {

const Query* QueryOf(const Statement& statement) {
  return std::visit<const Query*>(
      Overloaded{[](const Query& query) { return &query; }, [](const Explain& explain) { return &explain.query; },
                 [](const DeclareCursor& declare) { return &declare.query; },
                 [](const CopyOut& copy) { return &copy.query; }, [](const Insert& insert) { return &insert.rows; },
                 [](const Change& change) { return &change.rows; },
                 [](const DeleteHistory& removal) { return &removal.statements; },
                 [](const CreateTable& create) { return create.as ? &*create.as : nullptr; },
                 [](const Definition& definition) { return definition.query(); }, [](const auto&) { return nullptr; }},
      statement.body);
}

bool CommitsOrRollsBack(const Statement& statement) {
  const auto* savepoint = std::get_if<Savepoint>(&statement.body);
  return std::holds_alternative<Commit>(statement.body) || std::holds_alternative<Rollback>(statement.body) ||
         (savepoint && savepoint->verb == Savepoint::Verb::kRollBackTo);
}

size_t CountParameters(const Statement& statement) {
  const Query* query = QueryOf(statement);
  return query ? query->parsed->parameter_count : 0;
}

void RefuseUnusedParameters(const Statement& statement, std::span<const pgtypes::TypeOid> declared_types) {
  const size_t count = CountParameters(statement);
  for (size_t i = 0; i < std::max(count, declared_types.size()); ++i) {
    const bool is_used = i < count && !QueryOf(statement)->parsed->skipped_parameters.contains(i);
    if (is_used || (i < declared_types.size() && !pgtypes::oid::IsOpen(declared_types[i]))) continue;
    throw Error(sqlstate::kIndeterminateType,
                "could not determine data type of parameter ${}, since the statement does not use it", i + 1);
  }
}

bool FindsColumnsAsItRuns(const Query& query) {
  return !query.parsed->version_parameters.empty() || !query.parsed->pivots.empty();
}

bool MayTakeNamesFromParameters(const Query& query) {
  return embedded::IntoDuckDb([&] {
    bool found = false;
    SyntaxVisitor{.before_children = [&](SyntaxVisitor::Expression& part) {
      const auto* call = dynamic_cast<duckdb::FunctionExpression*>(part.get());
      const bool may_give_names =
          (call && !call->is_operator) || part->GetExpressionType() == duckdb::ExpressionType::ARRAY_EXTRACT;
      found = found || (may_give_names && part->HasParameter());
    }}.Visit(*TreeOf(*query.parsed)->Copy());
    return found;
  });
}

}  // namespace varve::sql
