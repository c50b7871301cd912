#include "sql/bind/sized_text.h"

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <ranges>

#include "sql/dialect/binding.h"
#include "sql/logical/statement_state.h"

namespace varve::sql {
namespace {

using dialect::BindCall;
using dialect::BindConstant;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using duckdb::Value;
using embedded::TextLength;
using Lengths = std::vector<TextLength>;

constexpr TextLength kBpchar{TextLength::kAny, true};

bool IsOneOf(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::contains(names, name);
}

duckdb::BoundFunctionExpression* AsCall(Expression& expression, std::initializer_list<std::string_view> names) {
  auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&expression);
  return call && IsOneOf(call->function.name, names) ? call : nullptr;
}

// The operands of which it gives one's value.
std::vector<ExpressionPtr*> ChoicesOf(Expression& expression) {
  std::vector<ExpressionPtr*> choices;
  if (auto* cases = dynamic_cast<duckdb::BoundCaseExpression*>(&expression)) {
    for (duckdb::BoundCaseCheck& check : cases->case_checks) choices.push_back(&check.then_expr);
    choices.push_back(&cases->else_expr);
  } else if (expression.GetExpressionType() == ExpressionType::OPERATOR_COALESCE ||
             AsCall(expression, {"least", "greatest"})) {
    duckdb::ExpressionIterator::EnumerateChildren(expression,
                                                  [&](ExpressionPtr& operand) { choices.push_back(&operand); });
  }
  return choices;
}

// Null unless it is an aggregate or window function that gives this operand's value in one of the rows.
Expression* OperandPickedBy(Expression& expression) {
  const auto picks = [](const duckdb::AggregateFunction& function) {
    return IsOneOf(function.name, {"min", "max", "first", "last", "any_value", "mode", "quantile_disc"});
  };
  if (auto* call = dynamic_cast<duckdb::BoundAggregateExpression*>(&expression)) {
    return picks(call->function) ? call->children[0].get() : nullptr;
  }
  auto* window = dynamic_cast<duckdb::BoundWindowExpression*>(&expression);
  return window && (!window->aggregate || picks(*window->aggregate)) ? window->children.at(0).get() : nullptr;
}

bool Compares(const Expression& expression) {
  return expression.GetExpressionClass() == ExpressionClass::BOUND_COMPARISON ||
         expression.GetExpressionClass() == ExpressionClass::BOUND_BETWEEN ||
         expression.GetExpressionType() == ExpressionType::COMPARE_IN ||
         expression.GetExpressionType() == ExpressionType::COMPARE_NOT_IN;
}

ExpressionPtr Padded(duckdb::ClientContext& connection, ExpressionPtr text, TextLength length) {
  if (!length.is_padded) return text;
  if (length == kBpchar) {
    throw Error(sqlstate::kNotSupported,
                "the padding of char values of several lengths is not kept here; cast them to text or to one char(n)");
  }
  return BindCall(connection, "rpad", std::move(text), BindConstant(static_cast<int32_t>(length.characters)),
                  BindConstant(" "));
}

ExpressionPtr TextColumn(duckdb::ColumnBinding column) {
  return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(duckdb::LogicalType::VARCHAR, column);
}

bool IsAboveSelectList(const LogicalOperator& op) {
  using enum LogicalOperatorType;
  return std::ranges::contains(std::array{LOGICAL_ORDER_BY, LOGICAL_LIMIT, LOGICAL_MATERIALIZED_CTE}, op.type);
}

class Follower {
 public:
  // A column of `result` that is a char(n) only in some rows is padded there.
  Follower(duckdb::Binder& binder, const LogicalOperator* result)
      : binder_(binder), connection_(binder.context), result_(result) {}

  void Visit(LogicalOperator& op) {
    const Lengths of_outer_query = correlated_;
    for (const OperatorPtr& child : op.children) {
      Visit(*child);
      correlated_ = of_outer_query;
      if (op.type == LogicalOperatorType::LOGICAL_DELIM_JOIN && child == op.children.front()) {
        correlated_.clear();
        for (const ExpressionPtr& column : op.Cast<duckdb::LogicalComparisonJoin>().duplicate_eliminated_columns) {
          correlated_.push_back(LengthOf(*column));
        }
      }
      const auto* with = dynamic_cast<duckdb::LogicalCTE*>(&op);
      if (with && child == op.children.front()) with_queries_[with->table_index] = LengthsOf(*child);
    }
    if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&op)) {
      for (duckdb::JoinCondition& condition : join->conditions) CompareAlike({&condition.left, &condition.right});
    }
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* root) { MindSpaces(**root); });
    if (op.type == LogicalOperatorType::LOGICAL_PROJECTION) NoteLiterals(op);
    if (const Lengths lengths = NewLengthsOf(op); std::ranges::any_of(lengths, &TextLength::characters)) {
      for (const auto& [column, length] : std::views::zip(op.GetColumnBindings(), lengths)) columns_[column] = length;
    }
    if (auto* list = dynamic_cast<duckdb::LogicalProjection*>(&op)) NotePadded(op.expressions, list->table_index);
    if (auto* grouping = dynamic_cast<duckdb::LogicalAggregate*>(&op))
      NotePadded(grouping->groups, grouping->group_index);
    if (&op == result_ && op.type == LogicalOperatorType::LOGICAL_PROJECTION) {
      for (ExpressionPtr& column : op.expressions) {
        if (!LengthOf(*column)) Pad(column);
      }
    }
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* root) { RemoveMarks(*root); });
  }

  // Empty if none has one.
  Lengths LengthsOf(LogicalOperator& op) {
    Lengths lengths;
    if (columns_.empty()) return lengths;
    for (const duckdb::ColumnBinding& column : op.GetColumnBindings()) lengths.push_back(columns_[column]);
    return lengths;
  }

  // For a new table, to which a choice between a char(n) and constants is a bpchar.
  Lengths StoredLengthsOf(LogicalOperator& op) {
    Lengths lengths = LengthsOf(op);
    for (auto [length, column] : std::views::zip(lengths, op.GetColumnBindings())) {
      if (!length && padded_.contains(column)) length = kBpchar;
    }
    return lengths;
  }

  // One of the operator's columns with its padding. That of a bpchar is carried up in a further column.
  ExpressionPtr Shown(LogicalOperator& op, duckdb::ColumnBinding column) {
    using enum LogicalOperatorType;
    const TextLength length = columns_[column];
    if (length == kBpchar && op.type == LOGICAL_PROJECTION) {
      ExpressionPtr value = op.expressions[column.column_index]->Copy();
      if (const auto* passed = dynamic_cast<duckdb::BoundColumnRefExpression*>(value.get())) {
        value = Shown(*op.children[0], passed->binding);
      } else {
        Pad(value);
      }
      op.expressions.push_back(std::move(value));
      return TextColumn(op.GetColumnBindings().back());
    }
    if (length == kBpchar && op.type == LOGICAL_UNION && op.Cast<duckdb::LogicalSetOperation>().setop_all) {
      for (OperatorPtr& side : op.children) {
        AddProjection(side);
        const auto own = side->children[0]->GetColumnBindings()[column.column_index];
        side->expressions.push_back(Shown(*side->children[0], own));
      }
      ++op.Cast<duckdb::LogicalSetOperation>().column_count;
      return TextColumn(op.GetColumnBindings().back());
    }
    if (length == kBpchar && (IsAboveSelectList(op) || op.type == LOGICAL_FILTER))
      return Shown(*op.children.back(), column);
    return Padded(connection_, TextColumn(column), length);
  }

 private:
  void AddProjection(OperatorPtr& op) {
    op->ResolveOperatorTypes();
    const duckdb::idx_t table = binder_.GenerateTableIndex();
    Expressions columns;
    for (const auto& [type, column] : std::views::zip(op->types, op->GetColumnBindings())) {
      const duckdb::ColumnBinding passed(table, columns.size());
      columns_[passed] = columns_[column];
      if (literals_.contains(column)) literals_[passed] = literals_.at(column);
      columns.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(type, column));
    }
    auto projection = duckdb::make_uniq<duckdb::LogicalProjection>(table, std::move(columns));
    projection->children.push_back(std::move(op));
    op = std::move(projection);
  }

  void NoteLiterals(LogicalOperator& projection) {
    for (const auto& [column, value] : std::views::zip(projection.GetColumnBindings(), projection.expressions)) {
      // A cast that the binder added has the place of its operand.
      const auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(value.get());
      const bool is_implied = cast != nullptr && cast->GetQueryLocation() == cast->child->GetQueryLocation();
      const auto* constant =
          dynamic_cast<duckdb::BoundConstantExpression*>(is_implied ? cast->child.get() : value.get());
      if (constant) literals_[column] = constant->value;
    }
  }

  // Of a set operation's column. The first side that is no literal says whether it is a char, a varchar or text.
  TextLength Unite(LogicalOperator& op, size_t place) {
    std::optional<TextLength> first;
    Lengths lengths;
    for (const OperatorPtr& side : op.children) {
      const duckdb::ColumnBinding column = side->GetColumnBindings()[place];
      if (!first && !literals_.contains(column)) first = columns_[column];
      if (!literals_.contains(column) || !literals_[column].IsNull()) lengths.push_back(columns_[column]);
    }
    if (!first || !*first) return {};
    if (lengths.front() == lengths.back()) return *first;
    if (first->is_padded) {
      for (OperatorPtr& side : op.children) HoldAsChar(side, place);
    }
    return {TextLength::kAny, first->is_padded};
  }

  void HoldAsChar(OperatorPtr& op, size_t place) {
    if (LengthsOf(*op)[place].is_padded) return;
    AddProjection(op);
    op->expressions[place] = Fitted(connection_, std::move(op->expressions[place]), kBpchar);
    columns_[op->GetColumnBindings()[place]] = kBpchar;
  }

  TextLength LengthOf(Expression& value) const {
    if (!dialect::IsText(value.return_type)) return {};
    if (const auto* column = dynamic_cast<duckdb::BoundColumnRefExpression*>(&value)) {
      const auto known = columns_.find(column->binding);
      return known != columns_.end() ? known->second : TextLength();
    }
    if (const auto* fit = AsCall(value, {embedded::kFitTextFunction})) {
      const auto characters = dialect::ValueOf(connection_, *fit->children[1]).value_or(Value());
      const auto is_padded = dialect::ValueOf(connection_, *fit->children[2]).value_or(Value());
      if (!characters.IsNull() && !is_padded.IsNull())
        return {characters.GetValue<uint32_t>(), is_padded.GetValue<bool>()};
    }
    if (Expression* picked = OperandPickedBy(value)) return LengthOf(*picked);
    std::optional<TextLength> common;
    for (const ExpressionPtr* choice : ChoicesOf(value)) {
      if (HasNoValue(**choice)) continue;
      const TextLength length = LengthOf(**choice);
      if (!length || common.value_or(length) != length) return {};
      common = length;
    }
    return common.value_or(TextLength());
  }

  bool HasNoValue(Expression& expression) const {
    if (AsCall(expression, {"error"})) return true;
    const auto value = dialect::ValueOf(connection_, expression);
    return value && value->IsNull();
  }

  // Of its columns from the first on. Empty for an operator that only passes on those of its inputs.
  Lengths NewLengthsOf(LogicalOperator& op) {
    Lengths lengths;
    const auto add = [&](const duckdb::vector<ExpressionPtr>& columns) {
      for (const ExpressionPtr& column : columns) lengths.push_back(LengthOf(*column));
    };
    if (const TableScanData* table = AsTableScan(op)) {
      for (const duckdb::ColumnIndex& column : op.Cast<duckdb::LogicalGet>().GetColumnIds()) {
        const auto place = column.GetPrimaryIndex();
        const bool is_stored = std::cmp_less(place, table->scan.columns_size());
        lengths.push_back(is_stored ? TextLength::Of(table->scan.columns(static_cast<int>(place))) : TextLength());
      }
    } else if (op.type == LogicalOperatorType::LOGICAL_PROJECTION) {
      add(op.expressions);
    } else if (op.type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
      add(op.Cast<duckdb::LogicalAggregate>().groups);
      add(op.expressions);
    } else if (op.type == LogicalOperatorType::LOGICAL_WINDOW) {
      lengths = LengthsOf(*op.children[0]);
      lengths.resize(op.children[0]->GetColumnBindings().size());
      add(op.expressions);
    } else if (op.type == LogicalOperatorType::LOGICAL_DELIM_GET) {
      lengths = correlated_;
    } else if (op.type == LogicalOperatorType::LOGICAL_CTE_REF) {
      lengths = with_queries_[op.Cast<duckdb::LogicalCTERef>().cte_index];
    } else if (dynamic_cast<duckdb::LogicalSetOperation*>(&op) ||
               op.type == LogicalOperatorType::LOGICAL_RECURSIVE_CTE) {
      const size_t count = LengthsOf(*op.children[0]).size();
      for (size_t place = 0; place < count; ++place) lengths.push_back(Unite(op, place));
    }
    return lengths;
  }

  void Pad(ExpressionPtr& text) const {
    if (auto* fit = AsCall(*text, {embedded::kFitTextFunction}); fit && LengthOf(*fit) == kBpchar) {
      text = std::move(fit->children[0]);
    } else if (const TextLength length = LengthOf(*text)) {
      text = Padded(connection_, std::move(text), length);
    } else {
      for (ExpressionPtr* choice : ChoicesOf(*text)) Pad(*choice);
    }
  }

  // Also of a choice between a char(n) and constants, which has no one length.
  bool IsPadded(Expression& text) const {
    if (!dialect::IsText(text.return_type)) return false;
    const auto* column = dynamic_cast<duckdb::BoundColumnRefExpression*>(&text);
    if (column && padded_.contains(column->binding)) return true;
    std::vector<ExpressionPtr*> choices = ChoicesOf(text);
    std::erase_if(choices, [](const ExpressionPtr* choice) { return (*choice)->IsFoldable(); });
    const auto is_padded = [&](const ExpressionPtr* choice) { return IsPadded(**choice); };
    return LengthOf(text).is_padded || (!choices.empty() && std::ranges::all_of(choices, is_padded));
  }

  void NotePadded(const duckdb::vector<ExpressionPtr>& columns, duckdb::idx_t table) {
    for (size_t i = 0; i < columns.size(); ++i) {
      if (IsPadded(*columns[i])) padded_.emplace(table, i);
    }
  }

  // Whether it is taken for a char(n) beside one, as text is not.
  bool YieldsToPadded(Expression& operand) const {
    const TextLength length = LengthOf(operand);
    return operand.IsFoldable() || (length && !length.is_padded);
  }

  void CompareAlike(const std::vector<ExpressionPtr*>& operands) const {
    if (std::ranges::none_of(operands, [&](ExpressionPtr* operand) { return IsPadded(**operand); })) return;
    for (ExpressionPtr* operand : operands) {
      if (YieldsToPadded(**operand)) *operand = BindCall(connection_, "rtrim", std::move(*operand), BindConstant(" "));
    }
  }

  void MindSpaces(Expression& expression) const {
    std::vector<ExpressionPtr*> compared;
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](ExpressionPtr& operand) {
      MindSpaces(*operand);
      if (Compares(expression) && dialect::IsText(operand->return_type)) compared.push_back(&operand);
    });
    auto* aggregate = dynamic_cast<duckdb::BoundAggregateExpression*>(&expression);
    if (!compared.empty()) {
      CompareAlike(compared);
    } else if (auto* fit = AsCall(expression, {embedded::kFitTextFunction}); fit && LengthOf(*fit) == kBpchar) {
      if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(fit->children[0].get())) Pad(cast->child);
    } else if (auto* match = AsCall(expression, {"~~", "!~~", "~~*", "!~~*", "like_escape", "not_like_escape",
                                                 "ilike_escape", "not_ilike_escape", "prefix", "suffix", "contains",
                                                 "regexp_matches", "pg_check_regex_text", "strlen"})) {
      Pad(match->children[0]);
    } else if (AsCall(expression, {"concat", "concat_ws", "pg_format", "list_value", "row", "struct_pack", "to_json",
                                   "pg_to_json"}) ||
               (aggregate && aggregate->function.name == "array_agg")) {
      auto& operands = aggregate ? aggregate->children : expression.Cast<duckdb::BoundFunctionExpression>().children;
      for (ExpressionPtr& operand : operands) Pad(operand);
    }
  }

  // Kernels would not see through them.
  void RemoveMarks(ExpressionPtr& expression) const {
    duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](ExpressionPtr& operand) { RemoveMarks(operand); });
    if (auto* fit = AsCall(*expression, {embedded::kFitTextFunction}); fit && !LengthOf(*fit).is_padded) {
      expression = std::move(fit->children[0]);
    }
    auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(expression.get());
    if (cast && dialect::IsText(cast->return_type) && dialect::IsText(cast->child->return_type) &&
        cast->child->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) {
      expression = std::move(cast->child);
    }
  }

  duckdb::Binder& binder_;
  duckdb::ClientContext& connection_;
  const LogicalOperator* result_;
  duckdb::column_binding_map_t<TextLength> columns_;
  duckdb::column_binding_set_t padded_;
  duckdb::column_binding_map_t<Value> literals_;  // Without a type of their own.
  std::map<duckdb::idx_t, Lengths> with_queries_;
  Lengths correlated_;  // Of the outer query's columns that the subquery being visited reads.
};

const LogicalOperator* SelectListOf(const LogicalOperator& op) {
  return IsAboveSelectList(op) ? SelectListOf(*op.children.back()) : &op;
}

}  // namespace

void FollowTextLengths(BoundQuery& query, bool is_select) {
  duckdb::ClientContext& connection = query.binder->context;
  StatementState& state = *StatementState::Find(connection);
  const bool is_sent = is_select && !state.makes_table;
  Follower follower(*query.binder, is_sent ? SelectListOf(*query.plan) : nullptr);
  follower.Visit(*query.plan);
  Lengths& lengths = state.result_lengths = {};
  if (is_select) lengths = is_sent ? follower.LengthsOf(*query.plan) : follower.StoredLengthsOf(*query.plan);
  // A kept plan would come without them.
  if (state.makes_table && !lengths.empty()) state.stability.stable = false;
  if (!is_sent || std::ranges::none_of(lengths, &TextLength::is_padded)) return;
  LogicalOperator& rows = *query.plan;
  ChangeResult(query, [&](ExpressionPtr column, size_t i) {
    return lengths[i].is_padded ? follower.Shown(rows, column->Cast<duckdb::BoundColumnRefExpression>().binding)
                                : std::move(column);
  });
}

Lengths TextLengthsOf(duckdb::ClientContext& connection, const duckdb::TableCatalogEntry& table) {
  catalog::Snapshot& snapshot = *StatementState::Find(connection)->context.snapshot;
  const auto stored = snapshot.FindTable({table.schema.name, table.name}, snapshot.now());
  VARVE_CHECK(stored);
  return {std::from_range, stored->definition().columns | std::views::transform(TextLength::Of)};
}

ExpressionPtr Fitted(duckdb::ClientContext& connection, ExpressionPtr value, TextLength length) {
  if (!length.is_limited() && !length.is_padded) return value;
  return BindCall(connection, embedded::kFitTextFunction, std::move(value),
                  BindConstant(Value::UINTEGER(length.characters)), BindConstant(Value::BOOLEAN(length.is_padded)));
}

}  // namespace varve::sql
