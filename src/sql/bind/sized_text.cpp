#include "sql/bind/sized_text.h"

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <ranges>

#include "sql/dialect/binding.h"
#include "sql/dialect/text_lengths.h"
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
using Operands = std::vector<ExpressionPtr*>;

constexpr TextLength kBpchar{TextLength::kAny, true};

bool IsOneOf(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::contains(names, name);
}

duckdb::BoundFunctionExpression* AsCall(Expression& expression, std::initializer_list<std::string_view> names) {
  auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&expression);
  return call && IsOneOf(call->function.name, names) ? call : nullptr;
}

// Whether it is an aggregate or window function that gives its first operand's value in one of the rows.
bool PicksRow(const Expression& expression) {
  const auto picks = [](const duckdb::AggregateFunction& function) {
    return IsOneOf(function.name, {"min", "max", "first", "last", "any_value", "mode", "quantile_disc"});
  };
  if (const auto* call = dynamic_cast<const duckdb::BoundAggregateExpression*>(&expression))
    return picks(call->function);
  const auto* window = dynamic_cast<const duckdb::BoundWindowExpression*>(&expression);
  return window && (!window->aggregate || picks(*window->aggregate));
}

// The operands of which it gives one's value, in the order in which PostgreSQL asks them for its type.
Operands ChoicesOf(Expression& text) {
  Operands choices;
  if (text.GetExpressionClass() == ExpressionClass::BOUND_CONSTANT || !dialect::IsText(text.return_type))
    return choices;
  if (auto* cases = dynamic_cast<duckdb::BoundCaseExpression*>(&text)) {
    choices.push_back(&cases->else_expr);
    for (duckdb::BoundCaseCheck& check : cases->case_checks) choices.push_back(&check.then_expr);
  } else if (text.GetExpressionType() == ExpressionType::OPERATOR_COALESCE || AsCall(text, {"least", "greatest"})) {
    duckdb::ExpressionIterator::EnumerateChildren(text, [&](ExpressionPtr& operand) { choices.push_back(&operand); });
  } else if (PicksRow(text)) {
    auto* window = dynamic_cast<duckdb::BoundWindowExpression*>(&text);
    choices.push_back(&(window ? window->children : text.Cast<duckdb::BoundAggregateExpression>().children).at(0));
    if (window && window->default_expr) choices.push_back(&window->default_expr);
  }
  return choices;
}

// The second operand of nullif(). Null for anything else.
Expression* ComparedByNullif(Expression& expression) {
  auto* cases = dynamic_cast<duckdb::BoundCaseExpression*>(&expression);
  if (!cases || cases->else_expr->GetAlias() != dialect::kTextOfNullif) return nullptr;
  auto* test = dynamic_cast<duckdb::BoundComparisonExpression*>(cases->case_checks[0].when_expr.get());
  return test ? test->right.get() : nullptr;
}

// Whether it has no type of its own. A cast that the binder added has the place of its operand.
bool IsLiteral(const Expression& value) {
  const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&value);
  const bool is_implied = cast != nullptr && cast->GetQueryLocation() == cast->child->GetQueryLocation();
  const ExpressionClass kind = (is_implied ? *cast->child : value).GetExpressionClass();
  return kind == ExpressionClass::BOUND_CONSTANT || kind == ExpressionClass::BOUND_PARAMETER;
}

// DuckDB calls error() volatile too, and guards every scalar subquery with it.
bool IsRandom(const Expression& value) {
  bool is_random = false;
  duckdb::ExpressionIterator::VisitExpression<duckdb::BoundFunctionExpression>(value, [&](const auto& call) {
    is_random |= call.function.name != "error" && call.function.stability == duckdb::FunctionStability::VOLATILE;
  });
  return is_random;
}

// One operand of a choice, side of a set operation or row of VALUES.
struct Alternative {
  TextLength length;
  bool is_literal = false;
  bool has_value = true;
};

// The first that is no literal says whether all are char, varchar or text.
TextLength CommonLength(const std::vector<Alternative>& alternatives) {
  const auto first = std::ranges::find(alternatives, false, &Alternative::is_literal);
  if (first == alternatives.end() || !first->length) return {};
  const auto agrees = [&](const Alternative& other) { return !other.has_value || other.length == first->length; };
  return std::ranges::all_of(alternatives, agrees) ? first->length
                                                   : TextLength(TextLength::kAny, first->length.is_padded);
}

bool Compares(const Expression& expression) {
  return expression.GetExpressionClass() == ExpressionClass::BOUND_COMPARISON ||
         expression.GetExpressionClass() == ExpressionClass::BOUND_BETWEEN ||
         expression.GetExpressionType() == ExpressionType::COMPARE_IN ||
         expression.GetExpressionType() == ExpressionType::COMPARE_NOT_IN;
}

[[noreturn]] void RefusePadding() {
  throw Error(sqlstate::kNotSupported,
              "the padding of char values of several lengths is not kept here; cast them to text or to one char(n)");
}

ExpressionPtr TextColumn(duckdb::ColumnBinding column) {
  return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(duckdb::LogicalType::VARCHAR, column);
}

ExpressionPtr AddColumn(duckdb::vector<ExpressionPtr>& columns, duckdb::idx_t table, ExpressionPtr text) {
  columns.push_back(std::move(text));
  return TextColumn({table, columns.size() - 1});
}

// The first of the padded texts that is `held` but for its trailing spaces. NULL if none is.
ExpressionPtr FirstAlike(duckdb::ClientContext& connection, const Expression& held, Expressions padded) {
  auto cases = duckdb::make_uniq<duckdb::BoundCaseExpression>(duckdb::LogicalType::VARCHAR);
  for (ExpressionPtr& text : padded) {
    auto is_alike = duckdb::make_uniq<duckdb::BoundComparisonExpression>(ExpressionType::COMPARE_EQUAL, held.Copy(),
                                                                         Fitted(connection, text->Copy(), kBpchar));
    cases->case_checks.push_back({std::move(is_alike), std::move(text)});
  }
  cases->else_expr = BindConstant(Value(duckdb::LogicalType::VARCHAR));
  return cases;
}

void AddTextToReaders(LogicalOperator& op, duckdb::idx_t with_query) {
  for (const OperatorPtr& child : op.children) AddTextToReaders(*child, with_query);
  if (auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&op); reader && reader->cte_index == with_query) {
    reader->chunk_types.emplace_back(duckdb::LogicalType::VARCHAR);
    reader->bound_columns.emplace_back("padded");
  }
}

// Every char value is held without its trailing spaces. Where they show, a char(n) is padded to its length, and a
// bpchar is computed once more from padded operands, in a further column of each operator that it comes through.
class Follower {
 public:
  // The rows of `inserted` need no common type: each value becomes its column's.
  Follower(duckdb::Binder& binder, const LogicalOperator* inserted)
      : binder_(binder), connection_(binder.context), inserted_(inserted) {}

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
      if (auto* with = dynamic_cast<duckdb::LogicalCTE*>(&op)) with_queries_[with->table_index] = with;
    }
    if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&op)) {
      for (duckdb::JoinCondition& condition : join->conditions) CompareAlike({&condition.left, &condition.right});
    }
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* root) { MindSpaces(op, **root); });
    if (op.type == LogicalOperatorType::LOGICAL_PROJECTION) NoteLiterals(op);
    if (const Lengths lengths = NewLengthsOf(op); std::ranges::any_of(lengths, &TextLength::characters)) {
      for (const auto& [column, length] : std::views::zip(op.GetColumnBindings(), lengths)) columns_[column] = length;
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

  // One of the operator's char columns with its padding.
  ExpressionPtr Shown(LogicalOperator& op, duckdb::ColumnBinding column) {
    if (columns_[column] != kBpchar) return Padded(op, TextColumn(column));
    if (!shown_.contains(column)) shown_.emplace(column, CarryPadding(op, column));
    return shown_.at(column)->Copy();
  }

 private:
  static LogicalOperator* InputWith(LogicalOperator& op, duckdb::ColumnBinding column) {
    for (const OperatorPtr& input : op.children) {
      if (std::ranges::contains(input->GetColumnBindings(), column)) return input.get();
    }
    return nullptr;
  }

  ExpressionPtr CarryPadding(LogicalOperator& op, duckdb::ColumnBinding column) {
    const auto [table, place] = column;
    if (LogicalOperator* input = InputWith(op, column)) {
      // The further column must not tell rows apart.
      if (auto* distinct = dynamic_cast<duckdb::LogicalDistinct*>(&op)) {
        distinct->distinct_type = duckdb::DistinctType::DISTINCT_ON;
      }
      return Shown(*input, column);
    }
    if (auto* grouping = dynamic_cast<duckdb::LogicalAggregate*>(&op); grouping && table == grouping->group_index) {
      // Any row's padding will do, as in PostgreSQL. A grouping set without the key has NULL.
      auto any = dialect::BindAggregate(connection_, "min", ListOf(PaddedCopy(op, *grouping->groups[place])));
      any = AddColumn(op.expressions, grouping->aggregate_index, std::move(any));
      return FirstAlike(connection_, *TextColumn(column), ListOf(std::move(any)));
    }
    if (auto* values = dynamic_cast<duckdb::LogicalExpressionGet*>(&op)) {
      for (auto& row : values->expressions) row.push_back(PaddedCopy(op, *row[place]));
      values->expr_types.emplace_back(duckdb::LogicalType::VARCHAR);
    } else if (auto* sides = dynamic_cast<duckdb::LogicalSetOperation*>(&op)) {
      if (op.type != LogicalOperatorType::LOGICAL_UNION || !sides->setop_all) RefusePadding();
      for (OperatorPtr& side : op.children) AppendShown(side, place);
      ++sides->column_count;
    } else if (const auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&op)) {
      duckdb::LogicalCTE& with = *with_queries_.at(reader->cte_index);
      if (with.type != LogicalOperatorType::LOGICAL_MATERIALIZED_CTE) RefusePadding();
      AppendShown(with.children[0], place);
      AddTextToReaders(with, with.table_index);
    } else {
      if (place >= op.expressions.size()) RefusePadding();
      return AddColumn(op.expressions, table, PaddedCopy(op, *op.expressions[place]));
    }
    return TextColumn(op.GetColumnBindings().back());
  }

  // Gives the rows exactly one more column.
  void AppendShown(OperatorPtr& rows, size_t place) {
    AddProjection(rows);
    rows->expressions.push_back(PaddedCopy(*rows, *rows->expressions[place]));
  }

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
      if (IsLiteral(*value)) literals_[column] = AsAlternative(*value);
    }
  }

  Alternative AsAlternative(Expression& value) const { return {LengthOf(value), IsLiteral(value), !HasNoValue(value)}; }

  TextLength CommonLengthOf(const Operands& choices) const {
    std::vector<Alternative> alternatives;
    for (const ExpressionPtr* choice : choices) alternatives.push_back(AsAlternative(**choice));
    return CommonLength(alternatives);
  }

  // Has other text held as char where the choices' common type is char.
  TextLength Unite(const Operands& choices) const {
    const TextLength common = CommonLengthOf(choices);
    for (ExpressionPtr* choice : choices) {
      if (common == kBpchar && !IsPadded(**choice)) *choice = Fitted(connection_, std::move(*choice), kBpchar);
    }
    return common;
  }

  // Likewise for a set operation's column.
  TextLength Unite(LogicalOperator& op, size_t place) {
    std::vector<Alternative> alternatives;
    for (const OperatorPtr& side : op.children) {
      const duckdb::ColumnBinding column = side->GetColumnBindings()[place];
      alternatives.push_back(literals_.contains(column) ? literals_[column] : Alternative(columns_[column]));
    }
    const TextLength common = CommonLength(alternatives);
    if (common == kBpchar) {
      for (OperatorPtr& side : op.children) HoldAsChar(side, place);
    }
    return common;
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
    return ComparedByNullif(value) ? TextLength() : CommonLengthOf(ChoicesOf(value));
  }

  static bool HasNoValue(Expression& expression) {
    if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression)) return HasNoValue(*cast->child);
    const auto* constant = dynamic_cast<duckdb::BoundConstantExpression*>(&expression);
    return constant ? constant->value.IsNull() : AsCall(expression, {"error"}) != nullptr;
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
      const auto with = with_queries_.find(op.Cast<duckdb::LogicalCTERef>().cte_index);
      if (with != with_queries_.end()) lengths = LengthsOf(*with->second->children[0]);
    } else if (auto* values = dynamic_cast<duckdb::LogicalExpressionGet*>(&op); values && values != inserted_) {
      for (size_t place = 0; place < values->expr_types.size(); ++place) {
        const auto in_row = [&](auto& row) { return &row[place]; };
        lengths.push_back(Unite({std::from_range, values->expressions | std::views::transform(in_row)}));
      }
    } else if (dynamic_cast<duckdb::LogicalSetOperation*>(&op) ||
               op.type == LogicalOperatorType::LOGICAL_RECURSIVE_CTE) {
      const size_t count = LengthsOf(*op.children[0]).size();
      for (size_t place = 0; place < count; ++place) lengths.push_back(Unite(op, place));
    }
    return lengths;
  }

  // An expression of `op`, with its padding if it is a char.
  ExpressionPtr Padded(LogicalOperator& op, ExpressionPtr text) {
    const TextLength length = LengthOf(*text);
    if (!length.is_padded) return text;
    if (length != kBpchar) {
      return BindCall(connection_, "rpad", std::move(text), BindConstant(static_cast<int32_t>(length.characters)),
                      BindConstant(" "));
    }
    if (auto* fit = AsCall(*text, {embedded::kFitTextFunction})) return std::move(fit->children[0]);
    if (const auto* column = dynamic_cast<duckdb::BoundColumnRefExpression*>(text.get())) {
      LogicalOperator* input = InputWith(op, column->binding);
      if (!input) RefusePadding();
      return Shown(*input, column->binding);
    }
    if (AsCall(*text, {"least", "greatest"})) {
      Expressions padded;
      for (const ExpressionPtr* choice : ChoicesOf(*text)) padded.push_back(PaddedCopy(op, **choice));
      return FirstAlike(connection_, *text, std::move(padded));
    }
    if (auto* call = dynamic_cast<duckdb::BoundAggregateExpression*>(text.get())) return PaddedExtreme(op, *call);
    const auto* window = dynamic_cast<duckdb::BoundWindowExpression*>(text.get());
    if (window && window->aggregate) RefusePadding();
    for (ExpressionPtr* choice : ChoicesOf(*text)) Pad(op, *choice);
    return text;
  }

  ExpressionPtr PaddedExtreme(LogicalOperator& op, duckdb::BoundAggregateExpression& call) {
    if (!IsOneOf(call.function.name, {"min", "max", "first", "any_value"}) || call.order_bys) RefusePadding();
    Expressions operands = ListOf(PaddedCopy(op, *call.children[0]));
    const bool compares = IsOneOf(call.function.name, {"min", "max"});
    if (compares) operands.push_back(std::move(call.children[0]));
    return dialect::BindAggregate(connection_, (compares ? "arg_" : "") + call.function.name, std::move(operands),
                                  std::move(call.filter));
  }

  // Computed twice, a volatile value would not agree with itself.
  ExpressionPtr PaddedCopy(LogicalOperator& op, const Expression& text) {
    if (IsRandom(text)) RefusePadding();
    return Padded(op, text.Copy());
  }

  void Pad(LogicalOperator& op, ExpressionPtr& text) { text = Padded(op, std::move(text)); }

  bool IsPadded(Expression& text) const { return LengthOf(text).is_padded; }

  // Whether it is taken for a char(n) beside one, as text is not.
  bool YieldsToPadded(Expression& operand) const {
    const TextLength length = LengthOf(operand);
    return operand.IsFoldable() || (length && !length.is_padded);
  }

  void CompareAlike(const Operands& operands) const {
    if (std::ranges::none_of(operands, [&](ExpressionPtr* operand) { return IsPadded(**operand); })) return;
    for (ExpressionPtr* operand : operands) {
      if (YieldsToPadded(**operand)) *operand = BindCall(connection_, "rtrim", std::move(*operand), BindConstant(" "));
    }
  }

  void MindSpaces(LogicalOperator& op, Expression& expression) {
    // Only a comparison with text makes nullif() give text. Any other is an ordinary choice.
    if (Expression* other = ComparedByNullif(expression); other && LengthOf(*other)) {
      expression.Cast<duckdb::BoundCaseExpression>().else_expr->ClearAlias();
    }
    Operands compared;
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](ExpressionPtr& operand) {
      MindSpaces(op, *operand);
      if (Compares(expression) && dialect::IsText(operand->return_type)) compared.push_back(&operand);
    });
    Unite(ChoicesOf(expression));
    auto* aggregate = dynamic_cast<duckdb::BoundAggregateExpression*>(&expression);
    if (!compared.empty()) {
      CompareAlike(compared);
    } else if (auto* fit = AsCall(expression, {embedded::kFitTextFunction}); fit && LengthOf(*fit) == kBpchar) {
      if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(fit->children[0].get())) Pad(op, cast->child);
    } else if (auto* match = AsCall(expression, {"~~", "!~~", "~~*", "!~~*", "like_escape", "not_like_escape",
                                                 "ilike_escape", "not_ilike_escape", "prefix", "suffix", "contains",
                                                 "regexp_matches", "pg_check_regex_text", "strlen"})) {
      Pad(op, match->children[0]);
    } else if (AsCall(expression, {"concat", "concat_ws", "pg_format", "list_value", "row", "struct_pack", "to_json",
                                   "pg_to_json"}) ||
               (aggregate && aggregate->function.name == "array_agg")) {
      auto& operands = aggregate ? aggregate->children : expression.Cast<duckdb::BoundFunctionExpression>().children;
      for (ExpressionPtr& operand : operands) Pad(op, operand);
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
  const LogicalOperator* inserted_;
  duckdb::column_binding_map_t<TextLength> columns_;
  duckdb::column_binding_map_t<ExpressionPtr> shown_;
  duckdb::column_binding_map_t<Alternative> literals_;
  std::map<duckdb::idx_t, duckdb::LogicalCTE*> with_queries_;
  Lengths correlated_;  // Of the outer query's columns that the subquery being visited reads.
};

// Null unless it is an INSERT ... VALUES.
const LogicalOperator* InsertedValues(const LogicalOperator* plan, const duckdb::SQLStatement& statement) {
  const auto* insert = dynamic_cast<const duckdb::InsertStatement*>(&statement);
  if (!insert || !insert->select_statement || !insert->GetValuesList()) return nullptr;
  while (plan->type != LogicalOperatorType::LOGICAL_EXPRESSION_GET && !plan->children.empty())
    plan = plan->children.back().get();
  return plan;
}

}  // namespace

void FollowTextLengths(BoundQuery& query, const duckdb::SQLStatement& statement) {
  const bool is_select = statement.type == duckdb::StatementType::SELECT_STATEMENT;
  duckdb::ClientContext& connection = query.binder->context;
  StatementState& state = *StatementState::Find(connection);
  const bool is_sent = is_select && !state.makes_table;
  Follower follower(*query.binder, InsertedValues(query.plan.get(), statement));
  follower.Visit(*query.plan);
  Lengths& lengths = state.result_lengths = {};
  if (is_select) lengths = follower.LengthsOf(*query.plan);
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
