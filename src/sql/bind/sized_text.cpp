#include "sql/bind/sized_text.h"

#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <ranges>
#include <set>

#include "pgtypes/dimensions.h"
#include "sql/bind/text_operands.h"
#include "sql/bind/written_values.h"
#include "sql/dialect/added_columns/keyed_sets.h"
#include "sql/dialect/typed_text.h"
#include "sql/logical/statement_state.h"

namespace varve::sql {
namespace {

using dialect::BindCall;
using dialect::BindFit;
using dialect::IsText;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using embedded::TextLength;
using Lengths = std::vector<TextLength>;

// Walks the plan from its scans upwards, and notes the shapes of each operator's columns. A char value is held without
// its trailing spaces. It is padded as it enters an array or a row, and trimmed again where it leaves one or is
// compared.
class Follower {
 public:
  // The rows of `inserted` need no common type: each value becomes its column's.
  Follower(KnownShapes& known, ShownPadding& padding, const LogicalOperator* inserted)
      : known_(known),
        padding_(padding),
        operands_(known, padding),
        connection_(known.binder.context),
        inserted_(inserted) {}

  void Visit(LogicalOperator& op) {
    const Shapes of_outer_query = correlated_;
    const auto written = WrittenValuesOf(op);
    if (written) NoteStoredPadding(*op.children.at(0), *written);
    auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&op);
    const Operands passed_inwards = join ? EachOf(join->duplicate_eliminated_columns) : Operands();
    for (const OperatorPtr& child : op.children) {
      Visit(*child);
      correlated_ = of_outer_query;
      if (op.type == LogicalOperatorType::LOGICAL_DELIM_JOIN && child == op.children.front()) {
        for (ExpressionPtr* column : passed_inwards) PassInwardsTrimmed(op.children[0], *column);
        correlated_ = known_.ShapesOf(passed_inwards);
      }
      if (auto* with = dynamic_cast<duckdb::LogicalCTE*>(&op)) known_.with_queries[with->table_index] = with;
    }
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* root) {
      if (!std::ranges::contains(passed_inwards, root)) operands_.MindSpaces(op, *root);
    });
    if (join) {
      for (duckdb::JoinCondition& condition : join->conditions)
        operands_.CompareAlike({&condition.left, &condition.right});
    }
    if (auto* distinct = dynamic_cast<duckdb::LogicalDistinct*>(&op); operands_.TrimKeys(KeysOf(op)) && distinct)
      distinct->distinct_type = duckdb::DistinctType::DISTINCT_ON;
    if (written) HoldAsStored(op.children[0]);
    if (op.type == LogicalOperatorType::LOGICAL_PROJECTION) NoteLiterals(op);
    const Shapes shapes = NewShapesOf(op);
    if (std::ranges::any_of(shapes, [](const TextShape& shape) { return shape.length || shape.HasChar(); })) {
      for (const auto& [column, shape] : std::views::zip(op.GetColumnBindings(), shapes))
        known_.columns[column] = shape.Settled();
    }
    if (auto* grouping = dynamic_cast<duckdb::LogicalAggregate*>(&op)) operands_.TrimGroups(*grouping);
    known_.nested.clear();
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op,
                                                         [&](ExpressionPtr* root) { operands_.RemoveMarks(*root); });
  }

  // Keeps padding from telling a set operation's rows apart. Call it last, since it replaces those operators.
  void CompareSetsWithoutPadding(OperatorPtr& op) {
    for (OperatorPtr& child : op->children) CompareSetsWithoutPadding(child);
    const auto compared = known_.keyed_sets.extract(op.get());
    if (!compared) return;
    Shapes shapes = known_.ShapesOf(*op);
    shapes.resize(compared.mapped());
    dialect::CompareByKeys(op, [&](Expressions columns) {
      columns.resize(shapes.size());
      for (auto [column, shape] : std::views::zip(columns, shapes)) {
        if (column->return_type.IsNested()) column = Converted(connection_, std::move(column), shape, {});
      }
      return columns;
    });
  }

 private:
  // A subquery runs once for each value of an outer column, so equal ones must not differ in their padding. Unlike a
  // projection, an unnest of one element adds the trimmed column and leaves the other bindings as they are.
  void PassInwardsTrimmed(OperatorPtr& outer_rows, ExpressionPtr& column) {
    if (const TextShape shape = known_.ShapeOf(*column); !shape.has_spaces || shape.length != kBpchar) return;
    auto element = duckdb::make_uniq<duckdb::BoundUnnestExpression>(column->return_type);
    element->child = BindCall(connection_, "list_value", BindFit(connection_, std::move(column), kBpchar));
    auto trimming = duckdb::make_uniq<duckdb::LogicalUnnest>(known_.binder.GenerateTableIndex());
    column = AddTextColumn(trimming->expressions, trimming->unnest_index, std::move(element));
    known_.columns[{trimming->unnest_index, 0}] = {kBpchar};
    trimming->AddChild(std::move(outer_rows));
    outer_rows = std::move(trimming);
    known_.passed_columns.PassNewOnes();
  }

  void NoteLiterals(LogicalOperator& projection) {
    for (const auto& [column, value] : std::views::zip(projection.GetColumnBindings(), projection.expressions)) {
      if (IsLiteral(*value)) known_.literals[column] = known_.ShapeOf(*value);
    }
  }

  void NoteStoredPadding(LogicalOperator& rows, const WrittenValues& written) {
    const Lengths lengths(std::from_range,
                          StoredColumnsOf(connection_, *written.table) | std::views::transform(TextLength::Of));
    const Types types = written.table->GetTypes();
    const auto values = rows.GetColumnBindings();
    for (const auto& [value, column] : written.columns) {
      const size_t place = std::ranges::find(values, value) - values.begin();
      const bool is_nested = types[column].IsNested();
      if (is_nested ? lengths.at(column).is_padded : lengths.at(column) == kBpchar) stored_with_padding_.insert(place);
      if (is_nested && !lengths.at(column) && IsText(pgtypes::InnermostElement(types[column])))
        stored_as_text_arrays_.insert(place);
    }
  }

  // Takes an array or a row for a column that holds only text. Up to release 0.3.0, a column of char(n) arrays was
  // stored as a text[] with padded elements, and nothing tells it from a true text[]. Trimming would be wrong for the
  // first and padding for the second, so an element for which that matters needs a cast.
  ExpressionPtr StoredAsText(ExpressionPtr value, const TextShape& shape, size_t place) const {
    return stored_as_text_arrays_.contains(place) ? RequiredUnpadded(connection_, std::move(value), shape)
                                                  : Converted(connection_, std::move(value), shape, {});
  }

  // A table's arrays and rows hold only text, unless the column is an array of char. A bpchar keeps its padding.
  void HoldAsStored(OperatorPtr& rows) {
    const Shapes shapes = known_.ShapesOf(*rows);
    if (std::ranges::none_of(shapes, &TextShape::HasChar)) return;
    rows->ResolveOperatorTypes();
    for (const auto [place, type] : Types(rows->types) | std::views::enumerate) {
      const bool has_padding = type.IsNested();
      if (!shapes[place].HasChar() || has_padding == stored_with_padding_.contains(place)) continue;
      if (rows->type != LogicalOperatorType::LOGICAL_PROJECTION) known_.AddProjection(rows);
      ExpressionPtr& value = rows->expressions[place];
      value =
          has_padding ? StoredAsText(std::move(value), shapes[place], place) : padding_.Padded(*rows, std::move(value));
    }
  }

  // Has each side hold that column as their common type is held.
  TextShape Unite(LogicalOperator& op, size_t place) {
    Shapes shapes;
    for (const OperatorPtr& side : op.children) {
      const duckdb::ColumnBinding column = side->GetColumnBindings()[place];
      shapes.push_back(known_.literals.contains(column) ? known_.literals[column] : known_.columns[column]);
    }
    const TextShape common = CommonShape(shapes);
    if (std::ranges::none_of(shapes, &TextShape::HasChar)) return common;
    op.ResolveOperatorTypes();
    const bool is_nested = op.types[place].IsNested();
    const auto* sides = dynamic_cast<duckdb::LogicalSetOperation*>(&op);
    // A recursion has already read its rows as those of its start.
    if (is_nested && !sides && !common.IsHeldLike(shapes[0])) RefuseNestedPadding();
    if (is_nested && sides && common.HasBpchar()) {
      if (sides->setop_all && op.type != LogicalOperatorType::LOGICAL_UNION) RefuseNestedPadding();
      if (!sides->setop_all) known_.keyed_sets.try_emplace(&op, sides->column_count);
    }
    for (auto [side, shape] : std::views::zip(op.children, shapes)) {
      if (is_nested ? !shape.HasChar() : common.length != kBpchar || shape.length.is_padded) continue;
      known_.AddProjection(side);
      side->expressions[place] = operands_.HeldAs(std::move(side->expressions[place]), shape, common);
      known_.columns[side->GetColumnBindings()[place]] = common.Settled();
    }
    return common;
  }

  // Of its columns from the first on. Empty for an operator that only passes on those of its inputs.
  Shapes NewShapesOf(LogicalOperator& op) {
    using enum LogicalOperatorType;
    Shapes shapes;
    if (const TableScanData* table = AsTableScan(op)) {
      if (StatementState::Find(connection_)->reads_texts_as_stored) return shapes;
      for (const duckdb::ColumnIndex& column : op.Cast<duckdb::LogicalGet>().GetColumnIds()) {
        const auto place = column.GetPrimaryIndex();
        const bool is_stored = std::cmp_less(place, table->scan.columns_size());
        shapes.emplace_back(is_stored ? TextLength::Of(table->scan.columns(static_cast<int>(place))) : TextLength());
        shapes.back().has_spaces =
            shapes.back().length == kBpchar && IsText(op.Cast<duckdb::LogicalGet>().GetColumnType(column));
      }
    } else if (auto* function = dynamic_cast<duckdb::LogicalGet*>(&op); function && !op.children.empty()) {
      const Shapes given = known_.ShapesOf(*op.children[0]);
      if (given.empty() || function->function.name != "unnest") return shapes;
      TextShape element = TakenOut(given[0], function->returned_types[0]);
      element.is_declared = false;
      for (const duckdb::ColumnIndex& column : function->GetColumnIds())
        shapes.push_back(column.GetPrimaryIndex() == 0 ? element : TextShape());
    } else if (op.type == LOGICAL_PROJECTION) {
      shapes = known_.ShapesOf(EachOf(op.expressions));
    } else if (op.type == LOGICAL_AGGREGATE_AND_GROUP_BY) {
      shapes = known_.ShapesOf(EachOf(op.Cast<duckdb::LogicalAggregate>().groups));
      shapes.append_range(known_.ShapesOf(EachOf(op.expressions)));
    } else if (op.type == LOGICAL_WINDOW || op.type == LOGICAL_UNNEST) {
      shapes = known_.ShapesOf(*op.children[0]);
      shapes.resize(op.children[0]->GetColumnBindings().size());
      shapes.append_range(known_.ShapesOf(EachOf(op.expressions)));
    } else if (op.type == LOGICAL_DELIM_GET) {
      shapes = correlated_;
    } else if (op.type == LOGICAL_CTE_REF) {
      const auto with = known_.with_queries.find(op.Cast<duckdb::LogicalCTERef>().cte_index);
      if (with != known_.with_queries.end()) shapes = known_.ShapesOf(*with->second->children[0]);
    } else if (auto* values = dynamic_cast<duckdb::LogicalExpressionGet*>(&op)) {
      for (size_t place = 0; place < values->expr_types.size(); ++place) {
        const Operands column(std::from_range,
                              values->expressions | std::views::transform([&](auto& row) { return &row[place]; }));
        if (values == inserted_ && stored_with_padding_.contains(place)) {
          for (ExpressionPtr* value : column) padding_.Pad(op, *value);
        } else if (values == inserted_ && values->expr_types[place].IsNested()) {
          for (ExpressionPtr* value : column) {
            const TextShape shape = known_.ShapeOf(**value);
            *value = StoredAsText(std::move(*value), shape, place);
          }
        }
        shapes.push_back(values == inserted_ ? TextShape() : operands_.Unite(column));
      }
    } else if (dynamic_cast<duckdb::LogicalSetOperation*>(&op) || op.type == LOGICAL_RECURSIVE_CTE) {
      const size_t count = known_.ShapesOf(*op.children[0]).size();
      for (size_t place = 0; place < count; ++place) shapes.push_back(Unite(op, place));
    }
    return shapes;
  }

  KnownShapes& known_;
  ShownPadding& padding_;
  TextOperands operands_;
  duckdb::ClientContext& connection_;
  const LogicalOperator* inserted_;
  std::set<size_t> stored_with_padding_;    // The places of the written values whose columns hold it.
  std::set<size_t> stored_as_text_arrays_;  // The places of those whose columns are a plain text[].
  Shapes correlated_;                       // Of the outer query's columns that the subquery being visited reads.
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
  KnownShapes known(*query.binder, *query.plan);
  ShownPadding padding(known);
  Follower follower(known, padding, InsertedValues(query.plan.get(), statement));
  follower.Visit(*query.plan);
  Lengths& lengths = state.result_lengths = {};
  const Shapes shapes = is_select ? known.ShapesOf(*query.plan) : Shapes();
  for (const auto& [shape, type] : std::views::zip(shapes, query.types)) {
    // Rows that feed plans come without their padding, and nothing is written to them later.
    lengths.push_back(state.feeds_plans && IsText(type) ? shape.length : shape.LengthAsColumn(type));
  }
  // A kept plan would come without them.
  if (state.makes_table && !lengths.empty()) state.stability.stable = false;
  const auto is_changed = [&](size_t i) {
    if (query.types[i].IsNested()) return !is_sent && shapes[i].HasChar() && !lengths[i].is_padded;
    return is_sent ? lengths[i].is_padded : lengths[i] == kBpchar && !state.feeds_plans;
  };
  if (std::ranges::any_of(std::views::iota(size_t{0}, lengths.size()), is_changed)) {
    LogicalOperator& rows = *query.plan;
    ChangeResult(query, [&](ExpressionPtr column, size_t i) {
      if (!is_changed(i)) return column;
      return query.types[i].IsNested() ? Converted(connection, std::move(column), shapes[i], {})
                                       : padding.Shown(rows, column->Cast<duckdb::BoundColumnRefExpression>().binding);
    });
  }
  follower.CompareSetsWithoutPadding(query.plan);
}

}  // namespace varve::sql
