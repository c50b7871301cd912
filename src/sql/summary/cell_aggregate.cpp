#include "sql/summary/cell_aggregate.h"

#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/common/types/decimal.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/optimizer/column_binding_replacer.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <array>
#include <ranges>

#include "catalog/stored_places.h"
#include "embedded/column_type.h"
#include "sql/aggregates/set_functions.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/hidden_columns.h"
#include "sql/kernels/pipeline.h"
#include "sql/logical/expression_parts.h"
#include "sql/summary/choices.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/rates.h"

namespace varve::sql {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalType;
using duckdb::make_uniq;
using duckdb::Value;

bool HoldsRowsOfCell(const LogicalType& type) { return Value::UINTEGER(UINT32_MAX).DefaultTryCastAs(type); }

ExpressionPtr Constant(Value value) { return make_uniq<duckdb::BoundConstantExpression>(std::move(value)); }

ExpressionPtr OrZero(ExpressionPtr sum) {
  auto either = make_uniq<duckdb::BoundOperatorExpression>(ExpressionType::OPERATOR_COALESCE, sum->return_type);
  either->children.push_back(std::move(sum));
  either->children.push_back(Constant(Value::Numeric(either->return_type, 0)));
  return either;
}

ExpressionPtr IsNotNull(ExpressionPtr value) {
  auto test = make_uniq<duckdb::BoundOperatorExpression>(ExpressionType::OPERATOR_IS_NOT_NULL, LogicalType::BOOLEAN);
  test->children.push_back(std::move(value));
  return test;
}

// Only summaries store it.
catalog::pb::Column CellColumn(catalog::ColumnId id, const std::string& name, const LogicalType& type,
                               const char* value_of_rows = nullptr) {
  catalog::pb::Column column;
  column.set_id(id);
  column.set_name("#" + name);
  column.set_type(type.ToString());
  if (value_of_rows != nullptr) column.set_absent_value(value_of_rows);
  return column;
}

// Rows have its values. So have cells if it is their key.
catalog::pb::Column UncountedValues(catalog::pb::Column column) {
  column.set_measure(kUncountedValues);
  column.set_not_null(false);
  return column;
}

Measure CountOf(const catalog::pb::Column& column) {
  Measure count;
  count.set_kind(Measure::DISTINCT_COUNT);
  count.set_type("BIGINT");
  count.set_argument(TextOfColumn(column.id()));
  count.add_column_ids(column.id());
  return count;
}

}  // namespace

std::optional<LogicalType> TypeOfSums(const LogicalType& type) {
  constexpr uint8_t kDigitsOfWord = 18;
  if (type.id() == duckdb::LogicalTypeId::DECIMAL) {
    return LogicalType::DECIMAL(std::max(duckdb::DecimalType::GetWidth(type), kDigitsOfWord),
                                duckdb::DecimalType::GetScale(type));
  }
  if (type == LogicalType::DOUBLE) return type;
  return type.IsIntegral() && kernels::IsNarrowInteger(type) ? std::optional<LogicalType>(LogicalType::BIGINT)
                                                             : std::nullopt;
}

CellAggregate::CellAggregate(duckdb::Binder& binder, duckdb::LogicalOperator& top, const Star& star,
                             Distincts distincts, ColumnsWithSets with_sets)
    : binder_(binder),
      star_(star),
      distincts_(distincts),
      with_sets_(std::move(with_sets)),
      keys_(binder.context, star) {
  if (top.type != duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
    for (const ExpressionPtr& column : ColumnsOf(*top.children.back())) keys_.NoteRead(*column);
  } else {
    const auto& aggregate = top.Cast<duckdb::LogicalAggregate>();
    for (const auto [position, group] : std::views::enumerate(aggregate.groups)) {
      keys_.NoteRead(*group);
      const auto has_it = [&](const duckdb::GroupingSet& set) { return set.contains(position); };
      if (std::ranges::all_of(aggregate.grouping_sets, has_it)) keys_.NoteGroupOfEverySet(*group);
    }
    for (const ExpressionPtr& call : aggregate.expressions) {
      replacements_.push_back(Replace(call->Cast<BoundAggregateExpression>()));
    }
  }
  if (is_possible_) needs_ = keys_.With(measures_);
}

CellAggregate::Replacement CellAggregate::Replace(const BoundAggregateExpression& call) {
  const std::string& name = call.function.name;
  if (call.order_bys || call.children.size() > 1) return Keep(call);
  const ExpressionPtr any_row = Constant(Value::BIGINT(1));
  const Expression& argument = call.children.empty() ? *any_row : *call.children[0];
  const LogicalType& type = argument.return_type;
  if (call.IsDistinct()) {
    const bool adds_counts = name == "count" && distincts_ == Distincts::kAsCounts && !star_.has_other_rows();
    return adds_counts ? ReplaceDistinctCount(call, *OverFacts(argument)) : Keep(call);
  }
  if (name == kDistinctSet) return ReplaceSet(call, *star_.Inlined(argument));
  const auto count = [&] { return Over(call, "sum", Share(Measure::COUNT, argument, LogicalType::BIGINT)); };
  if (name == "count" || name == "count_star") {
    return {ListOf(count()),
            [this](Expressions sums) { return OrZero(Cast(std::move(sums[0]), LogicalType::BIGINT)); }};
  }
  if (name == "min" || name == "max") {
    if (!TextOf(*star_.Inlined(argument), star_.facts()) || !(type.IsNumeric() || kernels::EqualsByBytes(type)) ||
        type.HasAlias())
      return Keep(call);
    return {ListOf(Over(call, name, Share(name == "min" ? Measure::MIN : Measure::MAX, argument, type)))};
  }
  // DuckDB divides the sums of the narrowest integers with less precision.
  const bool averages =
      name == dialect::kNumericAverage || (name == "avg" && type.InternalType() != duckdb::PhysicalType::INT16);
  std::optional<LogicalType> sum_type = TypeOfSums(type);
  if (!sum_type || (name != "sum" && !averages)) return Keep(call);
  const auto is_rated = [&](const Expression& part) { return AsRatedAmount(part, star_.facts()).has_value(); };
  if (type.id() == duckdb::LogicalTypeId::DECIMAL && HasPart(*star_.Inlined(argument), is_rated))
    sum_type = LogicalType::DECIMAL(duckdb::Decimal::MAX_WIDTH_DECIMAL, duckdb::DecimalType::GetScale(type));
  Replacement replacement{ListOf(Over(call, "sum", Share(Measure::SUM, argument, *sum_type)))};
  if (!averages) {
    is_possible_ &= replacement.calls[0]->return_type == call.return_type;
    return replacement;
  }
  replacement.calls.push_back(count());
  replacement.finish = [this, result = call.return_type](Expressions sums) {
    sums[1] = Cast(std::move(sums[1]), LogicalType::BIGINT);
    if (sums[0]->return_type == LogicalType::DOUBLE) return Call(binder_, "/", std::move(sums));
    sums.push_back(Constant(Value::INTEGER(0).DefaultCastAs(result)));
    return Call(binder_, dialect::kAverageOfSum, std::move(sums));
  };
  return replacement;
}

ExpressionPtr CellAggregate::OverFacts(const Expression& argument) const {
  ExpressionPtr inlined = star_.Inlined(argument);
  const Star::Side* side = star_.SideWithKey(*star_.Resolved(argument));
  if (side == nullptr || side->from->table_index != star_.facts().table_index) return inlined;
  const catalog::pb::Column& column = *ListedColumn(star_.facts(), *side->from);
  const LogicalType type = embedded::ParseType(column.type());
  if (!CanHaveSets(type) || !type.IsIntegral()) return inlined;
  return make_uniq<duckdb::BoundCaseExpression>(
      IsNotNull(std::move(inlined)), make_uniq<duckdb::BoundColumnRefExpression>(column.name(), type, *side->from),
      Constant(Value(type)));
}

const catalog::pb::Column* CellAggregate::CountedColumn(const Expression& argument) {
  std::set<const catalog::pb::Column*> counted;
  MapChoices(argument, argument.return_type, [&](const Expression& value) {
    const auto column = BindingOf(value);
    counted.insert(column && TextOf(value, star_.facts()) ? ListedColumn(star_.facts(), *column) : nullptr);
    return value.Copy();
  });
  const catalog::pb::Column* column = counted.size() == 1 ? *counted.begin() : nullptr;
  return column && !column->has_absent_value() && kernels::EqualsByBytes(argument.return_type) ? column : nullptr;
}

// The choice becomes a filter, so that no set is copied by a CASE.
ExpressionPtr CellAggregate::OverSets(const BoundAggregateExpression& call, const std::string& function,
                                      const Expression& argument, const catalog::pb::Column& column) {
  Expressions arguments = ListOf(Read(UncountedValues(column)));
  arguments.push_back(Read(CellColumn(FieldOf(AsSet(CountOf(column))), "set", LogicalType::BLOB)));
  ExpressionPtr over = Over(call, function, std::move(arguments));
  if (BindingOf(argument)) return over;
  ExpressionPtr is_taken =
      MapChoices(argument, LogicalType::BOOLEAN, [](const auto&) { return Constant(Value::BOOLEAN(true)); });
  ExpressionPtr& filter = over->Cast<BoundAggregateExpression>().filter;
  filter = !filter ? std::move(is_taken)
                   : make_uniq<duckdb::BoundConjunctionExpression>(ExpressionType::CONJUNCTION_AND, std::move(filter),
                                                                   std::move(is_taken));
  return over;
}

CellAggregate::Replacement CellAggregate::ReplaceSet(const BoundAggregateExpression& call, const Expression& argument) {
  const catalog::pb::Column* column = CountedColumn(argument);
  if (column == nullptr || !CanHaveSets(argument.return_type) || star_.has_other_rows()) return Keep(call);
  measures_.push_back(AsSet(CountOf(*column)));
  return {ListOf(OverSets(call, kDistinctSet, argument, *column))};
}

// The values that come as rows are counted as ever. A cell has no value, but a set that joins them or a count that is
// added.
CellAggregate::Replacement CellAggregate::ReplaceDistinctCount(const BoundAggregateExpression& call,
                                                               const Expression& argument) {
  const catalog::pb::Column* column = CountedColumn(argument);
  if (column == nullptr) return Keep(call);
  const auto values = [&](const auto&) { return Read(UncountedValues(*column)); };
  const auto sets = CanHaveSets(argument.return_type) ? with_sets_.find(column->id()) : with_sets_.end();
  Expressions calls =
      ListOf(sets != with_sets_.end() ? OverSets(call, kCountMembers, argument, *column)
                                      : Over(call, "count", MapChoices(argument, argument.return_type, values)));
  calls[0]->Cast<BoundAggregateExpression>().aggr_type = duckdb::AggregateType::DISTINCT;
  if (sets != with_sets_.end() && !sets->second) {
    measures_.push_back(CountOf(*column));
    return {std::move(calls)};
  }
  calls.push_back(Over(call, "sum", Share(Measure::DISTINCT_COUNT, argument, LogicalType::BIGINT)));
  return {std::move(calls), [this](Expressions counts) {
            counts[1] = OrZero(Cast(std::move(counts[1]), LogicalType::BIGINT));
            return Call(binder_, "+", std::move(counts));
          }};
}

CellAggregate::Replacement CellAggregate::Keep(const BoundAggregateExpression& call) {
  constexpr std::array kIgnoreRepeats{"min", "max", "bool_and", "bool_or", "bit_and", "bit_or"};
  constexpr std::array kIgnoreOrder{"count", "sum", "avg", dialect::kNumericAverage};
  // A name has these properties only with one argument: max(x, n) gives the n greatest values, with their repeats.
  is_possible_ &= call.children.size() == 1;
  is_possible_ &= std::ranges::contains(kIgnoreRepeats, call.function.name) ||
                  (call.IsDistinct() && std::ranges::contains(kIgnoreOrder, call.function.name));
  keys_.NoteRead(call);
  return {ListOf(call.Copy())};
}

ExpressionPtr CellAggregate::Over(const BoundAggregateExpression& call, const std::string& function,
                                  ExpressionPtr argument) {
  return Over(call, function, ListOf(std::move(argument)));
}

ExpressionPtr CellAggregate::Over(const BoundAggregateExpression& call, const std::string& function,
                                  Expressions arguments) {
  auto& overloads = duckdb::Catalog::GetSystemCatalog(binder_.context)
                        .GetEntry<duckdb::AggregateFunctionCatalogEntry>(binder_.context, DEFAULT_SCHEMA, function)
                        .functions;
  const duckdb::AggregateFunction chosen = overloads.GetFunctionByArguments(
      binder_.context, {std::from_range, arguments | std::views::transform(&Expression::return_type)});
  if (call.filter) keys_.NoteRead(*call.filter);
  return duckdb::FunctionBinder(binder_).BindAggregateFunction(chosen, std::move(arguments),
                                                               call.filter ? call.filter->Copy() : nullptr);
}

// A CASE chooses by keys, so that one summary serves it with any constants.
ExpressionPtr CellAggregate::MapChoices(const Expression& argument, const LogicalType& type,
                                        const std::function<ExpressionPtr(const Expression&)>& map) {
  if (const auto value = ConstantOf(binder_.context, argument); value && value->IsNull()) return Constant(Value(type));
  const bool is_one_measure = IsBestStoredWhole(argument) && TextOf(argument, star_.facts());
  const ExpressionPtr outermost = is_one_measure ? nullptr : WithChoiceOutermost(argument);
  if (!outermost) return map(argument);
  const auto& choices = outermost->Cast<duckdb::BoundCaseExpression>();
  auto mapped = make_uniq<duckdb::BoundCaseExpression>(type);
  for (const duckdb::BoundCaseCheck& choice : choices.case_checks) {
    keys_.NoteRead(*choice.when_expr);
    mapped->case_checks.push_back({choice.when_expr->Copy(), MapChoices(*choice.then_expr, type, map)});
  }
  mapped->else_expr = MapChoices(*choices.else_expr, type, map);
  return mapped;
}

ExpressionPtr CellAggregate::Share(Measure::Kind kind, const Expression& argument, const LogicalType& type) {
  const ExpressionPtr inlined = star_.Inlined(argument);
  ExpressionPtr share = MapChoices(WithoutWidening(*inlined), type, [&](const Expression& value) {
    return ShareOfValue(kind, WithoutWidening(value), type);
  });
  return star_.has_other_rows() ? OrOfRow(std::move(share), kind, argument) : std::move(share);
}

ExpressionPtr CellAggregate::OrOfRow(ExpressionPtr of_cell, Measure::Kind kind, const Expression& value) {
  ExpressionPtr is_cell = Read(CellColumn(kIsCellColumn, "is_cell", LogicalType::BOOLEAN, "false"));
  ExpressionPtr of_row = Cast(kind == Measure::COUNT ? IsNotNull(value.Copy()) : value.Copy(), of_cell->return_type);
  return make_uniq<duckdb::BoundCaseExpression>(std::move(is_cell), std::move(of_cell), std::move(of_row));
}

ExpressionPtr CellAggregate::ShareOfValue(Measure::Kind kind, const Expression& value, const LogicalType& type) {
  const std::optional<std::string> text = DividesUnguarded(value) ? std::nullopt : TextOf(value, star_.facts());
  if (!text && kind == Measure::COUNT) {
    ExpressionPtr counts = IsNotNull(value.Copy());
    keys_.NoteRead(*counts);
    return make_uniq<duckdb::BoundCaseExpression>(
        std::move(counts), ShareOfValue(kind, *Constant(Value::BIGINT(1)), type), Constant(Value(type)));
  }
  if (const auto rated = kind == Measure::SUM ? AsRatedAmount(value, star_.facts()) : std::nullopt) {
    keys_.NoteRead(*rated->rate);
    ExpressionPtr amounts = ShareOfValue(kind, *rated->amount, TypeOfSums(rated->amount->return_type).value());
    const int places = duckdb::DecimalType::GetScale(value.return_type);
    return Cast(dialect::BindProduct(std::move(amounts), rated->rate->Copy(), places), type);
  }
  is_possible_ &= text.has_value();
  if (!text) return Constant(Value(type));
  const std::optional<Value> constant = ConstantOf(binder_.context, value);
  const auto sums = [&](int number) { return constant && kind == Measure::SUM && *constant == Value::INTEGER(number); };
  if (sums(0)) return Cast(value.Copy(), type);

  const bool counts_rows = (sums(1) && HoldsRowsOfCell(type)) || (constant && kind == Measure::COUNT);
  Measure& measure = measures_.emplace_back();
  if (counts_rows) {
    measure.set_type("BIGINT");
    return Cast(Read(CellColumn(FieldOf(measure), "rows", LogicalType::BIGINT, "1")), type);
  }
  measure.set_kind(kind);
  measure.set_argument(*text);
  measure.set_type(type.ToString());
  for (const auto column : ColumnsUsedBy(value))
    measure.add_column_ids(catalog::ListedId(ListedColumn(star_.facts(), column)->id()));
  const catalog::ColumnId field = FieldOf(measure);
  if (kind == Measure::DISTINCT_COUNT) return Read(CellColumn(field, "distinct", type, "0"));

  // Then the scanner chooses for each file, and rows cost no more than before.
  if (const auto bare = BindingOf(value); bare && kind != Measure::COUNT) {
    catalog::pb::Column column = *ListedColumn(star_.facts(), *bare);
    column.set_measure(field);
    column.set_type(measure.type());
    return Read(std::move(column));
  }
  return OrOfRow(Read(CellColumn(field, "measure", type)), kind, value);
}

ExpressionPtr CellAggregate::Read(catalog::pb::Column column) {
  const auto identity = [](const catalog::pb::Column& one) { return std::pair(one.id(), one.measure()); };
  const size_t position = std::ranges::find(added_columns_, identity(column), identity) - added_columns_.begin();
  const duckdb::ColumnBinding binding(star_.facts().table_index, star_.facts().GetColumnIds().size() + position);
  ExpressionPtr read =
      make_uniq<duckdb::BoundColumnRefExpression>(column.name(), embedded::ParseType(column.type()), binding);
  if (position == added_columns_.size()) added_columns_.push_back(std::move(column));
  return read;
}

ExpressionPtr CellAggregate::Cast(ExpressionPtr value, const LogicalType& type) {
  return duckdb::BoundCastExpression::AddCastToType(binder_.context, std::move(value), type);
}

void CellAggregate::Apply(OperatorPtr& top, OperatorPtr& plan) && {
  duckdb::LogicalGet& facts = star_.facts();
  pb::TableScan& scan = AsTableScan(facts)->scan;
  scan.set_summary_needs(needs_.value().SerializeAsString());
  for (catalog::pb::Column& column : added_columns_) {
    facts.AddColumnId(scan.columns_size());
    facts.names.push_back(column.name());
    facts.returned_types.push_back(embedded::ParseType(column.type()));
    *scan.add_columns() = std::move(column);
  }
  if (added_columns_.empty()) return;

  auto& aggregate = top->Cast<duckdb::LogicalAggregate>();
  const Bindings before = aggregate.GetColumnBindings();
  Expressions results = ColumnsOf(aggregate);
  aggregate.expressions.clear();
  for (auto [position, replacement] : std::views::enumerate(replacements_)) {
    Expressions parts;
    for (ExpressionPtr& call : replacement.calls) {
      star_.Lift(call);
      const duckdb::ColumnBinding binding(aggregate.aggregate_index, aggregate.expressions.size());
      parts.push_back(make_uniq<duckdb::BoundColumnRefExpression>(call->GetName(), call->return_type, binding));
      aggregate.expressions.push_back(std::move(call));
    }
    results[aggregate.groups.size() + position] =
        replacement.finish ? replacement.finish(std::move(parts)) : std::move(parts[0]);
  }
  if (std::ranges::none_of(replacements_, [](const Replacement& one) { return one.finish != nullptr; })) return;

  PutProjectionAbove(top, binder_.GenerateTableIndex(), std::move(results));
  top->has_estimated_cardinality = false;
  duckdb::ColumnBindingReplacer replacer;
  for (const auto [old, fresh] : std::views::zip(before, top->GetColumnBindings()))
    replacer.replacement_bindings.emplace_back(old, fresh);
  replacer.stop_operator = top.get();
  replacer.VisitOperator(*plan);
}

}  // namespace varve::sql
