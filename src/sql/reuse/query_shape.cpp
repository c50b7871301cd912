#include "sql/reuse/query_shape.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/statement/select_statement.hpp>

#include <ranges>

#include "sql/logical/plan_tree.h"
#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::ParsedExpression;
using Term = duckdb::unique_ptr<ParsedExpression>;

constexpr const char* kCurrentDate = "current_date";
// The optimiser makes a join of a longer list.
constexpr size_t kLongestList = 4;

bool IsCurrentDate(const ParsedExpression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::COLUMN_REF) return false;
  const auto& names = expression.Cast<duckdb::ColumnRefExpression>().column_names;
  return names.size() == 1 && duckdb::StringUtil::CIEquals(names[0], kCurrentDate);
}

bool IsColumn(const ParsedExpression& expression) {
  return expression.GetExpressionClass() == ExpressionClass::COLUMN_REF && !IsCurrentDate(expression);
}

// What a term's parts are made of.
struct Parts {
  void Add(const ParsedExpression& part) {
    switch (part.GetExpressionClass()) {
      case ExpressionClass::COLUMN_REF:
        reads_date |= IsCurrentDate(part);
        columns += IsColumn(part);
        return;
      case ExpressionClass::CONSTANT:
        return Add(part.Cast<duckdb::ConstantExpression>().value);
      case ExpressionClass::PARAMETER: {
        const auto given = parameters.find(part.Cast<duckdb::ParameterExpression>().identifier);
        if (given != parameters.end()) Add(given->second.GetValue());
        return;
      }
      case ExpressionClass::CAST:
      case ExpressionClass::FUNCTION:
      case ExpressionClass::OPERATOR:
        return AddChildren(part);
      default:
        plain = false;
    }
  }
  // Only the whole plan tells whether the column is a char(n), which ignores trailing spaces.
  void Add(const duckdb::Value& value) {
    plain &= value.IsNull() || value.type() != duckdb::LogicalType::VARCHAR ||
             !duckdb::StringValue::Get(value).ends_with(' ');
  }
  void AddChildren(const ParsedExpression& parent) {
    duckdb::ParsedExpressionIterator::EnumerateChildren(parent, [&](const ParsedExpression& part) { Add(part); });
  }

  const ParameterValues& parameters;
  size_t columns = 0;
  bool reads_date = false;
  bool plain = true;
};

Term* FindColumn(ParsedExpression& term) {
  switch (term.GetExpressionType()) {
    case ExpressionType::COMPARE_EQUAL:
    case ExpressionType::COMPARE_LESSTHAN:
    case ExpressionType::COMPARE_LESSTHANOREQUALTO:
    case ExpressionType::COMPARE_GREATERTHAN:
    case ExpressionType::COMPARE_GREATERTHANOREQUALTO: {
      auto& comparison = term.Cast<duckdb::ComparisonExpression>();
      return IsColumn(*comparison.left) ? &comparison.left : &comparison.right;
    }
    case ExpressionType::COMPARE_BETWEEN:
      return &term.Cast<duckdb::BetweenExpression>().input;
    case ExpressionType::COMPARE_IN: {
      auto& children = term.Cast<duckdb::OperatorExpression>().children;
      return children.size() <= 1 + kLongestList ? children.data() : nullptr;
    }
    default:
      return nullptr;
  }
}

// No SQL text holds a zero byte. What follows the number keeps apart the conditions that are planned differently.
Term Mark(Term column, size_t number, char kind) {
  Term mark = duckdb::make_uniq<duckdb::OperatorExpression>(ExpressionType::OPERATOR_IS_NULL, std::move(column));
  mark->SetAlias({'\0', static_cast<char>(number), kind});
  return mark;
}

char KindOf(const ParsedExpression& term) {
  if (term.GetExpressionType() != ExpressionType::COMPARE_IN) {
    return term.GetExpressionType() == ExpressionType::COMPARE_EQUAL ? '=' : '<';
  }
  return term.Cast<duckdb::OperatorExpression>().children.size() == 2 ? '=' : '(';
}

struct Opener {
  void Visit(Term& term, const ParsedExpression& original) {
    if (term->GetExpressionType() == ExpressionType::CONJUNCTION_AND) {
      for (const auto& [part, original_part] :
           std::views::zip(term->Cast<duckdb::ConjunctionExpression>().children,
                           original.Cast<duckdb::ConjunctionExpression>().children)) {
        Visit(part, *original_part);
      }
      return;
    }
    Term* column = FindColumn(*term);
    if (column == nullptr || !IsColumn(**column) || seen == closed.size()) return;
    Parts parts{parameters};
    parts.AddChildren(*term);
    if (!parts.plain || parts.columns != 1) return;
    const size_t number = seen++;
    if (closed[number]) return;
    conditions.push_back({number, &original});
    reads_date |= parts.reads_date;
    term = Mark(std::move(*column), number, KindOf(original));
  }

  const ParameterValues& parameters;
  QueryShape::ConditionSet closed;
  std::vector<QueryShape::Condition> conditions;
  size_t seen = 0;
  bool reads_date = false;
};

}  // namespace

std::optional<QueryShape> QueryShape::Of(const duckdb::SQLStatement& statement, const ParameterValues& parameters,
                                         ConditionSet closed) {
  if (statement.type != duckdb::StatementType::SELECT_STATEMENT) return std::nullopt;
  const duckdb::QueryNode& node = *statement.Cast<duckdb::SelectStatement>().node;
  if (node.type != duckdb::QueryNodeType::SELECT_NODE || !node.cte_map.map.empty()) return std::nullopt;
  const auto& original = node.Cast<duckdb::SelectNode>();
  if (original.from_table->type == duckdb::TableReferenceType::EMPTY_FROM) return std::nullopt;

  QueryShape shape{.statement = statement.Copy()};
  Term& where = shape.statement->Cast<duckdb::SelectStatement>().node->Cast<duckdb::SelectNode>().where_clause;
  Opener opener{.parameters = parameters, .closed = closed};
  if (where) opener.Visit(where, *original.where_clause);
  if (opener.reads_date) {
    where = duckdb::make_uniq<duckdb::ConjunctionExpression>(
        ExpressionType::CONJUNCTION_AND, std::move(where),
        Mark(duckdb::make_uniq<duckdb::ColumnRefExpression>(kCurrentDate), kDateMark, '='));
  }
  shape.conditions = std::move(opener.conditions);

  // A position that this misses only makes shapes differ. A parameter that it misses keeps the shape from binding.
  const auto visit = [&](Term& expression) {
    expression->SetQueryLocation({});
    if (expression->GetExpressionClass() != ExpressionClass::PARAMETER) return;
    const auto value = parameters.find(expression->Cast<duckdb::ParameterExpression>().identifier);
    if (value != parameters.end()) shape.parameters.insert(*value);
  };
  SyntaxVisitor{.before_children = visit}.Visit(*shape.statement);
  return shape;
}

std::string QueryShape::Serialize() const {
  std::string bytes = SerializeNode(*statement->Cast<duckdb::SelectStatement>().node);
  for (const auto& [name, value] : parameters) bytes += fmt::format("${}={}", name, SerializeNode(value));
  return bytes;
}

std::optional<size_t> MarkIn(const std::string& alias) {
  if (alias.size() != 3 || alias[0] != '\0') return std::nullopt;
  return static_cast<unsigned char>(alias[1]);
}

Term& ColumnOfTerm(ParsedExpression& term) { return *FindColumn(term); }

}  // namespace varve::sql
