#include "sql/bind/sized_text.h"

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/function/scalar/struct_utils.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <ranges>
#include <set>

#include "sql/bind/text_routes.h"
#include "sql/bind/text_shape.h"
#include "sql/bind/written_values.h"
#include "sql/dialect/binding.h"
#include "sql/dialect/keyed_sets.h"
#include "sql/dialect/lambdas.h"
#include "sql/dialect/numbers/place_finder.h"
#include "sql/dialect/text_lengths.h"
#include "sql/dialect/typed_text.h"
#include "sql/logical/statement_state.h"

namespace varve::sql {
namespace {

using dialect::BindCall;
using dialect::BindConstant;
using dialect::BindFit;
using dialect::IsText;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using duckdb::Value;
using embedded::TextLength;
using Lengths = std::vector<TextLength>;
using Shapes = std::vector<TextShape>;

[[noreturn]] void RefusePadding() {
  throw Error(sqlstate::kNotSupported,
              "the padding of char values of several lengths is not kept here; cast them to text or to one char(n)");
}

[[noreturn]] void RefuseNested() {
  throw Error(sqlstate::kNotSupported,
              "the padding of char values in an array or a row is not followed here; cast them to text first");
}

// Such as the mark of a cast to text[].
bool KeepsItsType(const duckdb::BoundCastExpression& cast) {
  const duckdb::LogicalType& type = cast.return_type;
  if (type.id() != duckdb::LogicalTypeId::LIST) return IsText(type) && IsText(cast.child->return_type);
  return IsText(duckdb::ListType::GetChildType(type)) && cast.child->return_type == type;
}

// To a column, or to what a lambda is given.
bool IsReference(const Expression& value) {
  return value.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF ||
         value.GetExpressionClass() == ExpressionClass::BOUND_REF;
}

// Of what `call` takes from an array or a row of that shape.
TextShape PartOf(const Expression& call, const TextShape& whole) {
  const auto* function = dynamic_cast<const duckdb::BoundFunctionExpression*>(&call);
  const auto* field = function ? dynamic_cast<duckdb::StructExtractBindData*>(function->bind_info.get()) : nullptr;
  return field ? whole.Field(field->index) : whole;
}

TextShape TakenOut(const TextShape& inside, const duckdb::LogicalType& type) {
  if (!IsText(type) && !type.IsNested()) return {};
  TextShape shape = inside.Settled();
  shape.has_spaces = IsText(type) && shape.length.is_padded;
  if (shape.length && !shape.length.is_padded) shape.length.characters = TextLength::kAny;
  return shape;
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
                                                                         BindFit(connection, text->Copy(), kBpchar));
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

// A char value is held without its trailing spaces. Where they show, a char(n) is padded to its length, and a bpchar is
// computed once more from padded operands, in a further column of each operator that it comes through. A char is also
// padded as it enters an array or a row, and trimmed again where it leaves one or is compared.
class Follower {
 public:
  // The rows of `inserted` need no common type: each value becomes its column's.
  Follower(duckdb::Binder& binder, const LogicalOperator* inserted)
      : binder_(binder), connection_(binder.context), inserted_(inserted) {}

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
        correlated_ = ShapesOf(passed_inwards);
      }
      if (auto* with = dynamic_cast<duckdb::LogicalCTE*>(&op)) with_queries_[with->table_index] = with;
    }
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* root) {
      if (!std::ranges::contains(passed_inwards, root)) MindSpaces(op, *root);
    });
    if (join) {
      for (duckdb::JoinCondition& condition : join->conditions) CompareAlike({&condition.left, &condition.right});
    }
    if (auto* distinct = dynamic_cast<duckdb::LogicalDistinct*>(&op); TrimKeys(KeysOf(op)) && distinct)
      distinct->distinct_type = duckdb::DistinctType::DISTINCT_ON;
    if (written) HoldAsStored(op.children[0]);
    if (op.type == LogicalOperatorType::LOGICAL_PROJECTION) NoteLiterals(op);
    const Shapes shapes = NewShapesOf(op);
    if (std::ranges::any_of(shapes, [](const TextShape& shape) { return shape.length || shape.HasChar(); })) {
      for (const auto& [column, shape] : std::views::zip(op.GetColumnBindings(), shapes))
        columns_[column] = shape.Settled();
    }
    if (auto* grouping = dynamic_cast<duckdb::LogicalAggregate*>(&op)) TrimGroups(*grouping);
    nested_.clear();
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* root) { RemoveMarks(*root); });
  }

  // Empty if no column has a length.
  Shapes ShapesOf(LogicalOperator& op) {
    Shapes shapes;
    if (columns_.empty()) return shapes;
    for (const duckdb::ColumnBinding& column : op.GetColumnBindings()) shapes.push_back(columns_[column]);
    return shapes;
  }

  // One of the operator's char columns with its padding.
  ExpressionPtr Shown(LogicalOperator& op, duckdb::ColumnBinding column) {
    if (columns_[column].length != kBpchar) return Padded(op, TextColumn(column));
    if (!shown_.contains(column)) shown_.emplace(column, CarryPadding(op, column));
    return shown_.at(column)->Copy();
  }

  // Keeps padding from telling a set operation's rows apart. Call it last, since it replaces those operators.
  void CompareSetsWithoutPadding(OperatorPtr& op) {
    for (OperatorPtr& child : op->children) CompareSetsWithoutPadding(child);
    const auto compared = keyed_sets_.extract(op.get());
    if (!compared) return;
    Shapes shapes = ShapesOf(*op);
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
      const bool is_union = op.type == LogicalOperatorType::LOGICAL_UNION;
      if (sides->setop_all && !is_union) RefusePadding();
      if (!sides->setop_all) keyed_sets_.try_emplace(&op, sides->column_count);
      for (OperatorPtr& side : std::span(op.children).first(is_union ? op.children.size() : 1))
        AppendShown(side, place);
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

  // A subquery runs once for each value of an outer column, so equal ones must not differ in their padding. Unlike a
  // projection, an unnest of one element adds the trimmed column and leaves the other bindings as they are.
  void PassInwardsTrimmed(OperatorPtr& outer_rows, ExpressionPtr& column) {
    if (const TextShape shape = ShapeOf(*column); !shape.has_spaces || shape.length != kBpchar) return;
    auto element = duckdb::make_uniq<duckdb::BoundUnnestExpression>(column->return_type);
    element->child = BindCall(connection_, "list_value", BindFit(connection_, std::move(column), kBpchar));
    auto trimming = duckdb::make_uniq<duckdb::LogicalUnnest>(binder_.GenerateTableIndex());
    column = AddColumn(trimming->expressions, trimming->unnest_index, std::move(element));
    columns_[{trimming->unnest_index, 0}] = {kBpchar};
    trimming->AddChild(std::move(outer_rows));
    outer_rows = std::move(trimming);
  }

  void NoteLiterals(LogicalOperator& projection) {
    for (const auto& [column, value] : std::views::zip(projection.GetColumnBindings(), projection.expressions)) {
      if (IsLiteral(*value)) literals_[column] = ShapeOf(*value);
    }
  }

  void NoteStoredPadding(LogicalOperator& rows, const WrittenValues& written) {
    const Lengths lengths = TextLengthsOf(connection_, *written.table);
    const Types types = written.table->GetTypes();
    const auto values = rows.GetColumnBindings();
    for (const auto& [value, column] : written.columns) {
      if (types[column].IsNested() ? lengths.at(column).is_padded : lengths.at(column) == kBpchar)
        stored_with_padding_.insert(std::ranges::find(values, value) - values.begin());
    }
  }

  // A table's arrays and rows hold only text, unless the column is an array of char. A bpchar keeps its padding.
  void HoldAsStored(OperatorPtr& rows) {
    const Shapes shapes = ShapesOf(*rows);
    if (std::ranges::none_of(shapes, &TextShape::HasChar)) return;
    rows->ResolveOperatorTypes();
    for (const auto [place, type] : Types(rows->types) | std::views::enumerate) {
      const bool has_padding = type.IsNested();
      if (!shapes[place].HasChar() || has_padding == stored_with_padding_.contains(place)) continue;
      if (rows->type != LogicalOperatorType::LOGICAL_PROJECTION) AddProjection(rows);
      ExpressionPtr& value = rows->expressions[place];
      value =
          has_padding ? Converted(connection_, std::move(value), shapes[place], {}) : Padded(*rows, std::move(value));
    }
  }

  // An array or a row must have been through MindSpaces.
  TextShape ShapeOf(Expression& value) const {
    if (const auto* column = dynamic_cast<duckdb::BoundColumnRefExpression*>(&value)) {
      const auto known = columns_.find(column->binding);
      return known != columns_.end() ? known->second : TextShape();
    }
    if (const auto* given = dynamic_cast<duckdb::BoundReferenceExpression*>(&value))
      return given->index < given_to_lambda_.size() ? given_to_lambda_[given->index] : TextShape();
    if (value.return_type.IsNested() || value.GetExpressionClass() == ExpressionClass::BOUND_UNNEST) {
      if (const auto known = nested_.find(&value); known != nested_.end()) return known->second;
    }
    return {.length = LengthOf(value), .is_literal = IsLiteral(value), .has_value = !HasNoValue(value)};
  }

  Shapes ShapesOf(const Operands& operands) const {
    Shapes shapes;
    for (const ExpressionPtr* operand : operands) shapes.push_back(ShapeOf(**operand));
    return shapes;
  }

  // Has each held as their common type is.
  TextShape Unite(const Operands& choices) const {
    const Shapes shapes = ShapesOf(choices);
    const TextShape common = CommonShape(shapes);
    for (const auto [choice, shape] : std::views::zip(choices, shapes))
      *choice = HeldAs(std::move(*choice), shape, common);
    return common;
  }

  ExpressionPtr HeldAs(ExpressionPtr value, const TextShape& shape, const TextShape& common) const {
    if (value->return_type.IsNested()) return Converted(connection_, std::move(value), shape, common);
    return common.length == kBpchar && !shape.length.is_padded ? BindFit(connection_, std::move(value), kBpchar)
                                                               : std::move(value);
  }

  // Likewise for a set operation's column.
  TextShape Unite(LogicalOperator& op, size_t place) {
    Shapes shapes;
    for (const OperatorPtr& side : op.children) {
      const duckdb::ColumnBinding column = side->GetColumnBindings()[place];
      shapes.push_back(literals_.contains(column) ? literals_[column] : columns_[column]);
    }
    const TextShape common = CommonShape(shapes);
    if (std::ranges::none_of(shapes, &TextShape::HasChar)) return common;
    op.ResolveOperatorTypes();
    const bool is_nested = op.types[place].IsNested();
    const auto* sides = dynamic_cast<duckdb::LogicalSetOperation*>(&op);
    // A recursion has already read its rows as those of its start.
    if (is_nested && !sides && !common.IsHeldLike(shapes[0])) RefuseNested();
    if (is_nested && sides && common.HasBpchar()) {
      if (sides->setop_all && op.type != LogicalOperatorType::LOGICAL_UNION) RefuseNested();
      if (!sides->setop_all) keyed_sets_.try_emplace(&op, sides->column_count);
    }
    for (auto [side, shape] : std::views::zip(op.children, shapes)) {
      if (is_nested ? !shape.HasChar() : common.length != kBpchar || shape.length.is_padded) continue;
      AddProjection(side);
      side->expressions[place] = HeldAs(std::move(side->expressions[place]), shape, common);
      columns_[side->GetColumnBindings()[place]] = common.Settled();
    }
    return common;
  }

  TextLength LengthGivenBy(const duckdb::BoundFunctionExpression& fit) const {
    const auto characters = dialect::ValueOf(connection_, *fit.children[1]).value_or(Value());
    const auto is_padded = dialect::ValueOf(connection_, *fit.children[2]).value_or(Value());
    if (characters.IsNull() || is_padded.IsNull()) return {};
    return {characters.GetValue<uint32_t>(), is_padded.GetValue<bool>()};
  }

  TextLength LengthOf(Expression& value) const {
    if (!IsText(value.return_type)) return {};
    if (IsReference(value)) return ShapeOf(value).length;
    if (const auto* constant = dynamic_cast<const dialect::TypedText*>(&AsWritten(value))) return constant->length;
    if (const auto* fit = AsCall(value, {embedded::kFitTextFunction})) return LengthGivenBy(*fit);
    if (TestOfNullif(value)) return {};
    const TextLength common = CommonShape(ShapesOf(ChoicesOf(value))).length;
    if (!common.is_padded && dialect::Calls(value, {"min", "max"})) return {};  // These take a varchar as text.
    // In PostgreSQL no function's result has a length, so a column that is made from it cuts nothing.
    const bool is_call = value.GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE || value.IsWindow();
    return is_call && common && !common.is_padded ? TextLength(TextLength::kAny) : common;
  }

  // Of its columns from the first on. Empty for an operator that only passes on those of its inputs.
  Shapes NewShapesOf(LogicalOperator& op) {
    using enum LogicalOperatorType;
    Shapes shapes;
    if (const TableScanData* table = AsTableScan(op)) {
      for (const duckdb::ColumnIndex& column : op.Cast<duckdb::LogicalGet>().GetColumnIds()) {
        const auto place = column.GetPrimaryIndex();
        const bool is_stored = std::cmp_less(place, table->scan.columns_size());
        shapes.emplace_back(is_stored ? TextLength::Of(table->scan.columns(static_cast<int>(place))) : TextLength());
        shapes.back().has_spaces =
            shapes.back().length == kBpchar && IsText(op.Cast<duckdb::LogicalGet>().GetColumnType(column));
      }
    } else if (auto* function = dynamic_cast<duckdb::LogicalGet*>(&op); function && !op.children.empty()) {
      const Shapes given = ShapesOf(*op.children[0]);
      if (given.empty() || function->function.name != "unnest") return shapes;
      for (const duckdb::ColumnIndex& column : function->GetColumnIds())
        shapes.push_back(column.GetPrimaryIndex() == 0 ? TakenOut(given[0], function->returned_types[0]) : TextShape());
    } else if (op.type == LOGICAL_PROJECTION) {
      shapes = ShapesOf(EachOf(op.expressions));
    } else if (op.type == LOGICAL_AGGREGATE_AND_GROUP_BY) {
      shapes = ShapesOf(EachOf(op.Cast<duckdb::LogicalAggregate>().groups));
      shapes.append_range(ShapesOf(EachOf(op.expressions)));
    } else if (op.type == LOGICAL_WINDOW || op.type == LOGICAL_UNNEST) {
      shapes = ShapesOf(*op.children[0]);
      shapes.resize(op.children[0]->GetColumnBindings().size());
      shapes.append_range(ShapesOf(EachOf(op.expressions)));
    } else if (op.type == LOGICAL_DELIM_GET) {
      shapes = correlated_;
    } else if (op.type == LOGICAL_CTE_REF) {
      const auto with = with_queries_.find(op.Cast<duckdb::LogicalCTERef>().cte_index);
      if (with != with_queries_.end()) shapes = ShapesOf(*with->second->children[0]);
    } else if (auto* values = dynamic_cast<duckdb::LogicalExpressionGet*>(&op)) {
      for (size_t place = 0; place < values->expr_types.size(); ++place) {
        const Operands column(std::from_range,
                              values->expressions | std::views::transform([&](auto& row) { return &row[place]; }));
        if (values == inserted_ && stored_with_padding_.contains(place)) {
          for (ExpressionPtr* value : column) Pad(op, *value);
        } else if (values == inserted_) {
          TakeAsText(column);
        }
        shapes.push_back(values == inserted_ ? TextShape() : Unite(column));
      }
    } else if (dynamic_cast<duckdb::LogicalSetOperation*>(&op) || op.type == LOGICAL_RECURSIVE_CTE) {
      const size_t count = ShapesOf(*op.children[0]).size();
      for (size_t place = 0; place < count; ++place) shapes.push_back(Unite(op, place));
    }
    return shapes;
  }

  // An expression of `op`, with its padding if it is a char.
  ExpressionPtr Padded(LogicalOperator& op, ExpressionPtr text) {
    const TextLength length = LengthOf(*text);
    if (!length.is_padded) return text;
    if (length != kBpchar) {
      return BindCall(connection_, "rpad", std::move(text), BindConstant(static_cast<int32_t>(length.characters)),
                      BindConstant(" "));
    }
    if (auto* fit = AsCall(*text, {embedded::kFitTextFunction})) {
      ExpressionPtr& fitted = fit->children[0];
      return AsCall(*fitted, {embedded::kFitTextFunction}) ? Padded(op, std::move(fitted)) : std::move(fitted);
    }
    if (const auto* column = dynamic_cast<duckdb::BoundColumnRefExpression*>(text.get())) {
      LogicalOperator* input = InputWith(op, column->binding);
      if (!input) RefusePadding();
      return Shown(*input, column->binding);
    }
    if (IsReference(*text)) RefusePadding();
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
    if (!dialect::Calls(call, {"min", "max", "first", "any_value"}) || call.order_bys) RefusePadding();
    Expressions operands = ListOf(PaddedCopy(op, *call.children[0]));
    const bool compares = dialect::Calls(call, {"min", "max"});
    if (compares) operands.push_back(std::move(call.children[0]));
    return dialect::BindAggregate(connection_, (compares ? "arg_" : "") + call.function.name, std::move(operands),
                                  std::move(call.filter));
  }

  // Computed twice, a volatile value would not agree with itself.
  ExpressionPtr PaddedCopy(LogicalOperator& op, const Expression& text) {
    if (dialect::IsRandom(text)) RefusePadding();
    return Padded(op, text.Copy());
  }

  void Pad(LogicalOperator& op, ExpressionPtr& text) { text = Padded(op, std::move(text)); }

  void CompareAlike(const Operands& operands) const {
    const Shapes shapes = ShapesOf(operands);
    if (std::ranges::none_of(shapes, &TextShape::HasChar)) return;
    for (const auto [operand, shape] : std::views::zip(operands, shapes)) {
      // A literal or a varchar is taken for a char beside one, as text is not.
      const bool yields = shape.is_literal || (shape.length && !shape.length.is_padded);
      if ((*operand)->return_type.IsNested()) {
        *operand = AsCompared(connection_, std::move(*operand), shape, shapes);
      } else if (yields && IsText((*operand)->return_type)) {
        *operand = BindCall(connection_, "rtrim", std::move(*operand), BindConstant(" "));
      }
    }
  }

  // PostgreSQL gives x and the constants of x IN (...) a common type, if there are several of those.
  void UniteListedConstants(const Operands& operands) const {
    if (!LengthOf(**operands[0]).is_padded) return;
    const auto is_constant = [](const ExpressionPtr* item) { return (*item)->IsScalar(); };
    const Operands constants(std::from_range, operands | std::views::drop(1) | std::views::filter(is_constant));
    for (ExpressionPtr* item : constants) {
      if (constants.size() > 1 && !IsLiteral(**item)) *item = BindFit(connection_, std::move(*item), kBpchar);
    }
  }

  // Beside a char, the operand of IN or BETWEEN may count as one, but it does not beside the other values.
  bool NeedsEachComparison(Expression& test) const {
    using enum ExpressionType;
    if (!std::ranges::contains(std::array{COMPARE_IN, COMPARE_NOT_IN, COMPARE_BETWEEN}, test.GetExpressionType()))
      return false;
    const Operands operands = InputsOf(test);
    const Shapes shapes = ShapesOf(operands);
    if (shapes[0].HasChar() || shapes[0].IsPlainText() || std::ranges::none_of(shapes, &TextShape::HasChar))
      return false;
    if (dialect::IsRandom(**operands[0])) RefusePadding();
    return IsText((*operands[0])->return_type);
  }

  ExpressionPtr CompareWithEach(Expression& test) const {
    using enum ExpressionType;
    const ExpressionType type = test.GetExpressionType();
    const Operands operands = InputsOf(test);
    auto all =
        duckdb::make_uniq<duckdb::BoundConjunctionExpression>(type == COMPARE_IN ? CONJUNCTION_OR : CONJUNCTION_AND);
    for (size_t i = 1; i < operands.size(); ++i) {
      const ExpressionType bound = i == 1 ? COMPARE_GREATERTHANOREQUALTO : COMPARE_LESSTHANOREQUALTO;
      auto one = duckdb::make_uniq<duckdb::BoundComparisonExpression>(type == COMPARE_BETWEEN ? bound
                                                                      : type == COMPARE_IN    ? COMPARE_EQUAL
                                                                                              : COMPARE_NOTEQUAL,
                                                                      (*operands[0])->Copy(), std::move(*operands[i]));
      CompareAlike({&one->left, &one->right});
      all->children.push_back(std::move(one));
    }
    return all->children.size() == 1 ? std::move(all->children[0]) : ExpressionPtr(std::move(all));
  }

  void TakeAsText(const Operands& operands) const {
    for (ExpressionPtr* operand : operands) {
      if (!(*operand)->return_type.IsNested()) continue;
      const TextShape shape = ShapeOf(**operand);
      *operand = Converted(connection_, std::move(*operand), shape, {});
    }
  }

  // Arrays and rows may be told apart and ordered with their padding only where it is the same for all.
  bool HasUnevenPadding(const ExpressionPtr* key) const {
    return (*key)->return_type.IsNested() && ShapeOf(**key).HasBpchar();
  }

  // Returns whether any key has changed.
  bool TrimKeys(const Operands& keys) const {
    const Operands uneven(std::from_range, keys | std::views::filter([&](auto* key) { return HasUnevenPadding(key); }));
    TakeAsText(uneven);
    return !uneven.empty();
  }

  // Whoever reads such a key gets any of its rows' paddings, as in PostgreSQL. A grouping set without it has NULL.
  void TrimGroups(duckdb::LogicalAggregate& grouping) {
    for (auto [place, key] : grouping.groups | std::views::enumerate) {
      if (!HasUnevenPadding(&key)) continue;
      if (dialect::IsRandom(*key)) RefuseNested();
      const duckdb::LogicalType type = key->return_type;
      const auto column = [&](duckdb::ColumnBinding binding) {
        return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(type, binding);
      };
      const duckdb::ColumnBinding trimmed(grouping.group_index, place);
      const duckdb::ColumnBinding padded(grouping.aggregate_index, grouping.expressions.size());
      grouping.expressions.push_back(dialect::BindAggregate(connection_, "min", ListOf(key->Copy())));
      padded_keys_[trimmed] = duckdb::make_uniq<duckdb::BoundCaseExpression>(
          dialect::BindTest(duckdb::ExpressionType::OPERATOR_IS_NOT_NULL, column(trimmed)), column(padded),
          BindConstant(Value(type)));
      TakeAsText({&key});
    }
  }

  // Has min or max of unevenly padded arrays compare them without their padding. Returns whether it is one of those.
  bool PickByTrimmed(ExpressionPtr& extreme) {
    auto* call = dynamic_cast<duckdb::BoundAggregateExpression*>(extreme.get());
    if (!call || !dialect::Calls(*call, {"min", "max"}) || call->children.size() != 1 ||
        !HasUnevenPadding(call->children.data()) || dialect::IsRandom(*call)) {
      return false;
    }
    const TextShape shape = ShapeOf(*call->children[0]);
    ExpressionPtr trimmed = Converted(connection_, call->children[0]->Copy(), shape, {});
    extreme = dialect::BindAggregate(connection_, "arg_" + call->function.name,
                                     dialect::ArgumentsOf(std::move(call->children[0]), std::move(trimmed)),
                                     std::move(call->filter));
    nested_[extreme.get()] = shape;
    return true;
  }

  void RequireNoNestedChar(const Operands& operands) const {
    for (const ExpressionPtr* operand : operands) {
      if ((*operand)->return_type.IsNested() && ShapeOf(**operand).HasChar()) RefuseNested();
    }
  }

  // It gives its first operand as that is compared: as a char if either is one and neither is text, and else as text.
  void FollowNullif(LogicalOperator& op, duckdb::BoundComparisonExpression& test, ExpressionPtr& result) {
    const Operands compared{&test.left, &test.right};
    for (ExpressionPtr* part : {&test.left, &test.right, &result}) MindSpaces(op, *part);
    const Shapes shapes = ShapesOf(compared);
    CompareAlike(compared);
    const bool is_char =
        std::ranges::any_of(shapes, &TextShape::HasChar) && std::ranges::none_of(shapes, &TextShape::IsPlainText);
    if (is_char) result = HeldAs(std::move(result), shapes[0], {kBpchar});
    result->SetAlias(is_char ? "" : dialect::kTextOfNullif);
  }

  void MindSpaces(LogicalOperator& op, ExpressionPtr& expression) {
    if (auto* test = TestOfNullif(*expression))
      return FollowNullif(op, *test, expression->Cast<duckdb::BoundCaseExpression>().else_expr);
    duckdb::ExpressionIterator::EnumerateChildren(*expression,
                                                  [&](ExpressionPtr& operand) { MindSpaces(op, operand); });
    if (NeedsEachComparison(*expression)) {
      expression = CompareWithEach(*expression);
      return;
    }
    if (PickByTrimmed(expression)) return;
    TextShape shape = IsReference(*expression) ? ShapeOf(*expression) : FollowRoute(op, *expression);
    shape.is_declared &= KeepsDeclaredLength(*expression);
    if (const auto* column = dynamic_cast<duckdb::BoundColumnRefExpression*>(expression.get());
        column && padded_keys_.contains(column->binding)) {
      expression = padded_keys_.at(column->binding)->Copy();
    }
    // An unnest must stay at its root, so its column is trimmed where it is read.
    if (expression->return_type.IsNested() || expression->GetExpressionClass() == ExpressionClass::BOUND_UNNEST) {
      nested_[expression.get()] = std::move(shape);
    } else if (shape.has_spaces || (shape.length && RouteOf(*expression) == TextRoute::kTakesPart)) {
      expression = BindFit(connection_, std::move(expression), shape.length);
    } else if (const auto* type_of = AsCall(*expression, {dialect::kTypeOfText})) {
      Expression& value = *type_of->children[0];
      expression = BindConstant(Value::BIGINT(dialect::OidOfText(ShapeOf(value).length, value.return_type)));
    }
  }

  // Prepares its operands. The result counts only for an array or a row, and for what is taken out of one.
  TextShape FollowRoute(LogicalOperator& op, Expression& expression) {
    if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression)) return FollowCast(*cast);
    if (dialect::LambdaOf(expression)) return FollowLambda(op, expression);
    auto* fit = AsCall(expression, {embedded::kFitTextFunction});
    if (fit && fit->return_type.IsNested()) return FollowTypedArray(fit->children[0], LengthGivenBy(*fit));
    if (fit && LengthOf(*fit) == kBpchar) {
      if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(fit->children[0].get())) Pad(op, cast->child);
    }
    const Operands inputs = InputsOf(expression);
    const Operands keys = KeysOf(expression);
    if (inputs.empty() && keys.empty() && !AsCall(expression, {"list_value"})) return ShapeOf(expression);
    const auto pad_all = [&] {
      for (ExpressionPtr* input : inputs) Pad(op, *input);
    };
    const TextRoute route = RouteOf(expression);
    if (route == TextRoute::kTakesText) TakeAsText(inputs);
    // An operand that is also a key would lose its padding.
    for (ExpressionPtr* key : keys) {
      if (HasUnevenPadding(key) && std::ranges::contains(inputs, key)) RefuseNested();
    }
    TrimKeys(keys);
    TextShape shape;
    switch (route) {
      using enum TextRoute;
      case kChooses:
        shape = Unite(ChoicesOf(expression));
        // Operands that are each padded evenly need not be so among each other.
        if (expression.return_type.IsNested() && shape.HasBpchar() && std::ranges::contains(keys, inputs.at(0)))
          RefuseNested();
        return shape;
      case kGathers:
        shape = Unite(inputs);
        if (shape.length.is_padded) pad_all();
        if (shape.length && !shape.length.is_padded) shape.length.characters = TextLength::kAny;
        return shape.has_value ? shape.Settled() : shape;  // ARRAY['a'] is a text[].
      case kJoins:
        return Unite({std::from_range,
                      inputs | std::views::filter([](auto* input) { return (*input)->return_type.IsNested(); })});
      case kMakesRow:
        shape.fields = ShapesOf(inputs);
        pad_all();
        return shape;
      case kTakesPart:
        return (*inputs[0])->return_type.IsNested()
                   ? TakenOut(PartOf(expression, ShapeOf(**inputs[0])), expression.return_type)
                   : shape;
      case kCompares:
        // Beside text, each of the others is taken as text.
        if (IsText((*inputs[0])->return_type) && ShapeOf(**inputs[0]).IsPlainText()) return shape;
        if (expression.GetExpressionClass() == ExpressionClass::BOUND_OPERATOR) UniteListedConstants(inputs);
        CompareAlike(inputs);
        return shape;
      case kShows:
        pad_all();
        return shape;
      case kFormats:
        for (ExpressionPtr* input : inputs | std::views::drop(1)) Pad(op, *input);
        return shape;
      case kMeasures:
      case kTakesText:
        return shape;
      case kMatches:
        Pad(op, *inputs[0]);
        [[fallthrough]];
      case kUnlisted:
        RequireNoNestedChar(inputs);
    }
    return shape;
  }

  // Of an array that was cast to varchar[] or char[], or declared so. A char(n) has been padded before.
  TextShape FollowTypedArray(ExpressionPtr& array, TextLength length) const {
    const TextLength held = ShapeOf(*array).length;
    if (!length.is_padded) TakeAsText({&array});
    return {.length = length == kBpchar && held.is_padded ? held : length, .is_declared = length.is_limited()};
  }

  TextShape FollowCast(duckdb::BoundCastExpression& cast) const {
    if (!cast.return_type.IsNested() || !cast.child->return_type.IsNested())
      return {.is_literal = IsLiteral(cast), .has_value = !HasNoValue(cast)};
    TextShape shape = ShapeOf(*cast.child);
    if (!KeepsItsType(cast) && dialect::HaveSameParts(cast.child->return_type, cast.return_type)) return shape;
    TakeAsText({&cast.child});
    return {};
  }

  // The body knows its parameters, last first, and then the call's further operands, by their numbers.
  TextShape FollowLambda(LogicalOperator& op, Expression& call) {
    duckdb::ListLambdaBindData& lambda = *dialect::LambdaOf(call);
    const Operands inputs = InputsOf(call);
    const bool filters = dialect::Calls(call, {"list_filter"});
    if (!filters && !dialect::Calls(call, {"list_transform"})) {
      RequireNoNestedChar(inputs);
      return {};
    }
    Shapes given = ShapesOf(inputs);
    TextShape of_list = given[0];
    if ((*inputs[0])->return_type.id() == duckdb::LogicalTypeId::LIST)
      given[0] = TakenOut(of_list, duckdb::ListType::GetChildType((*inputs[0])->return_type));
    if (lambda.has_index) given.emplace(given.begin());
    std::swap(given, given_to_lambda_);
    MindSpaces(op, lambda.lambda_expr);
    if (!filters) {
      of_list = ShapeOf(*lambda.lambda_expr).Settled();
      Pad(op, lambda.lambda_expr);
    }
    std::swap(given, given_to_lambda_);
    return of_list;
  }

  // Kernels would not see through them.
  void RemoveMarks(ExpressionPtr& expression) const {
    duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](ExpressionPtr& operand) { RemoveMarks(operand); });
    if (auto* fit = AsCall(*expression, {embedded::kFitTextFunction}); fit && !LengthOf(*fit).is_padded) {
      expression = std::move(fit->children[0]);
    }
    auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(expression.get());
    if (cast && KeepsItsType(*cast) && cast->child->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) {
      expression = std::move(cast->child);
    }
  }

  duckdb::Binder& binder_;
  duckdb::ClientContext& connection_;
  const LogicalOperator* inserted_;
  std::set<size_t> stored_with_padding_;  // The places of the written values whose columns hold it.
  duckdb::column_binding_map_t<TextShape> columns_;
  duckdb::column_binding_map_t<ExpressionPtr> shown_;
  duckdb::column_binding_map_t<ExpressionPtr> padded_keys_;
  duckdb::column_binding_map_t<TextShape> literals_;
  std::map<duckdb::idx_t, duckdb::LogicalCTE*> with_queries_;
  std::map<const Expression*, TextShape> nested_;  // Of the arrays, rows and unnests in the operator being visited.
  std::map<const LogicalOperator*, size_t> keyed_sets_;  // How many columns each of those set operations compares.
  Shapes given_to_lambda_;
  Shapes correlated_;  // Of the outer query's columns that the subquery being visited reads.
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
  const Shapes shapes = is_select ? follower.ShapesOf(*query.plan) : Shapes();
  for (const auto& [shape, type] : std::views::zip(shapes, query.types)) lengths.push_back(shape.LengthAsColumn(type));
  // A kept plan would come without them.
  if (state.makes_table && !lengths.empty()) state.stability.stable = false;
  const auto is_changed = [&](size_t i) {
    if (query.types[i].IsNested()) return !is_sent && shapes[i].HasChar() && !lengths[i].is_padded;
    return is_sent ? lengths[i].is_padded : lengths[i] == kBpchar;
  };
  if (std::ranges::any_of(std::views::iota(size_t{0}, lengths.size()), is_changed)) {
    LogicalOperator& rows = *query.plan;
    ChangeResult(query, [&](ExpressionPtr column, size_t i) {
      if (!is_changed(i)) return column;
      return query.types[i].IsNested() ? Converted(connection, std::move(column), shapes[i], {})
                                       : follower.Shown(rows, column->Cast<duckdb::BoundColumnRefExpression>().binding);
    });
  }
  follower.CompareSetsWithoutPadding(query.plan);
}

Lengths TextLengthsOf(duckdb::ClientContext& connection, const duckdb::TableCatalogEntry& table) {
  catalog::Snapshot& snapshot = *StatementState::Find(connection)->context.snapshot;
  const auto stored = snapshot.FindTable({table.schema.name, table.name}, snapshot.now());
  VARVE_CHECK(stored);
  return {std::from_range, stored->definition().columns | std::views::transform(TextLength::Of)};
}

ExpressionPtr Fitted(duckdb::ClientContext& connection, ExpressionPtr value, TextLength length) {
  if (!length.is_limited()) return value;
  return BindFit(connection, std::move(value), length);
}

}  // namespace varve::sql
