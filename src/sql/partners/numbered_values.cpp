#include "sql/partners/numbered_values.h"

#include <duckdb/function/aggregate/distributive_function_utils.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/optimizer/column_binding_replacer.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <ranges>

#include "base/fallback.h"
#include "base/metrics.h"
#include "base/text.h"
#include "catalog/files/masked_file.h"
#include "catalog/names.h"
#include "sql/hidden_columns.h"
#include "sql/kernels/choice.h"
#include "sql/keys/passing_keys.h"
#include "sql/logical/join_sides.h"
#include "sql/logical/statement_short_cuts.h"
#include "sql/logical/statement_state.h"
#include "sql/split/look_ups.h"
#include "sql/split/small_sides.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using catalog::pb::Column;
using duckdb::BoundAggregateExpression;
using duckdb::ColumnBinding;
using duckdb::LogicalGet;
using duckdb::LogicalOperator;
using duckdb::LogicalType;
using duckdb::make_uniq;

// Fewer rows are hashed sooner than a further join is set up.
constexpr uint64_t kLeastCountedRows = 20'000;
// Hash sets of fewer values stay in the processor's cache.
constexpr uint64_t kLeastValues = 20'000;
// A worker hashes each value of the file once, so the facts must repeat them.
constexpr uint64_t kLeastFactsPerValue = 4;
// A worker's index of the file takes about so much for each row.
constexpr uint64_t kBytesPerListedValue = 64;
// The tables are searched for a list this often.
constexpr auto kSearchPeriod = 1min;

// A file that has each value of `key` at most once.
struct Numbering {
  std::string table_name;
  Column key;
  catalog::pb::DataFile file;
};

// That of the same name, or `id` in a table such as `customers` for a customer_id.
const Column* KeyIn(const catalog::TableDefinition& table, const Column& counted) {
  const std::string name = Lowercase(counted.name());
  const bool is_its_table =
      name.ends_with("_id") && Lowercase(table.name.name).contains(name.substr(0, name.size() - 3));
  const auto found = std::ranges::find_if(table.columns, [&](const Column& column) {
    return column.type() == counted.type() && !column.has_absent_value() &&
           (Lowercase(column.name()) == name || (is_its_table && Lowercase(column.name()) == "id"));
  });
  const bool is_open = table.kind == catalog::pb::TABLE && !table.options.has_row_rule();
  return is_open && found != table.columns.end() ? &*found : nullptr;
}

// A join by ranges, such as a rolling week's, has no useful estimate, and repeats its larger side's rows.
uint64_t EstimateRows(LogicalOperator& op) {
  if (op.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION) return EstimateRows(*op.children[0]);
  const auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&op);
  if (join == nullptr || std::ranges::any_of(join->conditions, IsEquality)) return op.estimated_cardinality;
  return std::max(EstimateRows(*op.children[0]), EstimateRows(*op.children[1]));
}

class Numberer {
 public:
  Numberer(duckdb::Binder& binder, Probes& probes)
      : binder_(binder),
        probes_(probes),
        context_(StatementState::Find(binder.context)->context),
        is_forced_(ShortCutsOf(binder.context).Forces("numbered_values")),
        snapshot_(catalog::Unrecorded(context_.snapshot)) {}

  // `op` is the place of an aggregate in `plan`. Returns whether it has changed it.
  bool Rewrite(OperatorPtr& op, OperatorPtr& plan) {
    auto& aggregate = op->Cast<duckdb::LogicalAggregate>();
    const Bindings before = aggregate.GetColumnBindings();
    Expressions results;
    for (size_t i = 0, calls = aggregate.expressions.size(); i < calls; ++i) {
      const auto& call = aggregate.expressions[i]->Cast<BoundAggregateExpression>();
      if (call.function.name != "count" || !call.IsDistinct() || call.children.size() != 1) continue;
      const std::optional<ColumnBinding> position = PositionOf(aggregate, *call.children[0]);
      if (!position) continue;
      if (results.empty()) results = ColumnsOf(aggregate);
      ExpressionPtr& result = results[aggregate.groups.size() + i];
      Expressions counts = ListOf(std::move(result));
      counts.push_back(SplitCount(aggregate, i, *position));
      result = Call(binder_, "+", std::move(counts));
    }
    if (results.empty()) return false;
    PutProjectionAbove(op, binder_.GenerateTableIndex(), std::move(results));
    duckdb::ColumnBindingReplacer replacer;
    for (const auto [old, fresh] : std::views::zip(before, op->GetColumnBindings()))
      replacer.replacement_bindings.emplace_back(old, fresh);
    replacer.stop_operator = op.get();
    replacer.VisitOperator(*plan);
    return true;
  }

 private:
  static ExpressionPtr Read(ColumnBinding position) {
    return make_uniq<duckdb::BoundColumnRefExpression>("#position", LogicalType::BIGINT, position);
  }

  // Leaves the call the values without a position, adds one for the positions, and returns the result of that.
  ExpressionPtr SplitCount(duckdb::LogicalAggregate& aggregate, size_t number, ColumnBinding position) {
    auto& call = aggregate.expressions[number]->Cast<BoundAggregateExpression>();
    ExpressionPtr of_positions = duckdb::FunctionBinder(binder_).BindAggregateFunction(
        duckdb::CountFunctionBase::GetFunction(), ListOf(Read(position)), call.filter ? call.filter->Copy() : nullptr,
        duckdb::AggregateType::DISTINCT);
    auto lacks =
        make_uniq<duckdb::BoundOperatorExpression>(duckdb::ExpressionType::OPERATOR_IS_NULL, LogicalType::BOOLEAN);
    lacks->children.push_back(Read(position));
    // The filter spares a batch in which all have one, and the CASE the hashing of those that have one in any other.
    auto null = make_uniq<duckdb::BoundConstantExpression>(duckdb::Value(call.children[0]->return_type));
    call.children[0] =
        make_uniq<duckdb::BoundCaseExpression>(lacks->Copy(), std::move(call.children[0]), std::move(null));
    if (!call.filter) call.filter = std::move(lacks);
    aggregate.expressions.push_back(std::move(of_positions));
    return make_uniq<duckdb::BoundColumnRefExpression>(
        LogicalType::BIGINT, ColumnBinding(aggregate.aggregate_index, aggregate.expressions.size() - 1));
  }

  // Gives the aggregate's input a column with the value's position, if that is worth it.
  std::optional<ColumnBinding> PositionOf(duckdb::LogicalAggregate& aggregate, const duckdb::Expression& value) {
    LogicalOperator& input = *aggregate.children[0];
    if (!SuitsKeyList(value.return_type) || (EstimateRows(input) < kLeastCountedRows && !is_forced_))
      return std::nullopt;
    const std::optional<KeyOrigin> origin = OriginOf(input, value);
    if (!origin || (IsSmall(*origin->table()) && !is_forced_) ||
        origin->table()->row_count() < RowsOfLargestTable(input))
      return std::nullopt;
    const Column& counted = AsTableScan(*origin->scan)->scan.columns(static_cast<int>(origin->column));
    // A summary may have counted the values already.
    const std::optional<Numbering> numbering =
        counted.measure() == 0 ? NumberingOf(*Unwatched(origin->table()), counted) : std::nullopt;
    if (!numbering) return std::nullopt;
    static metrics::Counter numbered("counts_numbered_total", "Distinct counts that went by the rows of another table");
    numbered.Add();
    NoteTaken("numbered_values");
    return LookUp(aggregate.children[0], *origin, *numbering);
  }

  std::shared_ptr<const catalog::Table> TableNamed(const catalog::TableName& name) const try {
    return snapshot_->FindTable(name, snapshot_->version());
  } catch (const Error& error) {
    // The query does not name it, so neither grants nor retention may fail the query.
    NoteFallback("finding a table that numbers values", error, Expected::kFaultsAndRefusals);
    return nullptr;
  }

  // Returns the name of the table beside `facts` that seems to list the column's values, or an empty one.
  catalog::TableName FindList(const catalog::Table& facts, const Column& counted) const try {
    const uint64_t values = facts.Summarize(counted.id()).distinct_count();
    if ((values < kLeastValues && !is_forced_) || values * kLeastFactsPerValue > facts.row_count()) return {};
    for (const catalog::TableDefinition& other : snapshot_->ListTables(snapshot_->version())) {
      const Column* key = other.name.schema == facts.definition().name.schema ? KeyIn(other, counted) : nullptr;
      const auto table = key != nullptr ? TableNamed(other.name) : nullptr;
      if (table && table->row_count() * 2 > values && table->row_count() * kLeastFactsPerValue <= facts.row_count() &&
          table->Summarize(key->id()).distinct_count() * 2 > table->row_count())
        return other.name;
    }
    return {};
  } catch (const Error& error) {
    NoteFallback("searching for a table that numbers values", error, Expected::kFaultsAndRefusals);
    return {};
  }

  std::optional<Numbering> NumberingOf(const catalog::Table& facts, const Column& counted) {
    const std::string subject = fmt::format("list {} {} {} {}", facts.definition().id, counted.id(), is_forced_,
                                            Now().time_since_epoch() / kSearchPeriod);
    std::shared_ptr<const catalog::TableName> name = probes_.Find<catalog::TableName>(subject);
    if (!name) {
      const catalog::TableName found = FindList(facts, counted);
      const memory::WorkingFor shared(memory::kNobody);
      probes_.Keep(subject, name = std::make_shared<const catalog::TableName>(found), sizeof found);
    }
    const auto table = name->name.empty() ? nullptr : TableNamed(*name);
    const Column* key = table ? KeyIn(table->definition(), counted) : nullptr;
    if (key == nullptr || table->file_count() == 0 || table->file_count() > kMostSmallFiles) return std::nullopt;
    const auto stored_rows = [](const catalog::LiveFile& live) { return catalog::StoredRows(live.file); };
    const Numbering numbering{name->name, *key,
                              catalog::Unmasked(std::ranges::max(table->Prune({}), {}, stored_rows).file)};
    const uint64_t rows = numbering.file.row_count();
    const uint64_t room = kernels::RoomForLookUps(context_.operator_bytes ? context_.operator_bytes() : 0);
    if (rows * 2 < table->row_count() || rows * kBytesPerListedValue > room) return std::nullopt;
    const auto is_unique = probes_.Ask(
        {"SELECT count(c0) = count(DISTINCT c0) FROM varve_changed_files(0)", {ProbeInput({numbering.file}, {*key})}});
    return is_unique && is_unique->at(0).GetValue<bool>() ? std::optional(numbering) : std::nullopt;
  }

  // It gives the key, and then the position.
  OperatorPtr ScanOf(const Numbering& numbering, const LogicalType& type) const {
    auto data = make_uniq<TableScanData>();
    data->scan = ProbeInput({numbering.file}, {numbering.key});
    data->scan.set_table_name(numbering.table_name);
    auto& bound = binder_.context.registered_state->GetOrCreate<BoundTables>(BoundTables::kKey)->tables;
    data->slot = bound.size();
    bound.push_back(nullptr);
    auto scan = make_uniq<LogicalGet>(binder_.GenerateTableIndex(), TableScanFunction(), std::move(data), Types{type},
                                      duckdb::vector<std::string>{numbering.key.name()}, HiddenColumns());
    scan->AddColumnId(0);
    scan->AddColumnId(HiddenIndex(kRowColumn));
    scan->SetEstimatedCardinality(numbering.file.row_count());
    return scan;
  }

  // Joins the file right above the scan of the values and its filter, and passes the position up to `op`.
  ColumnBinding LookUp(OperatorPtr& op, const KeyOrigin& origin, const Numbering& numbering) const {
    if (op.get() == origin.scan || op.get() == origin.filter) {
      const auto& read = origin.scan->GetColumnIds();
      const ColumnBinding value(
          origin.scan->table_index,
          std::ranges::find(read, origin.column, &duckdb::ColumnIndex::GetPrimaryIndex) - read.begin());
      const LogicalType& type = origin.scan->returned_types[origin.column];
      OperatorPtr list = ScanOf(numbering, type);
      const Bindings listed = list->GetColumnBindings();
      auto join = make_uniq<duckdb::LogicalComparisonJoin>(duckdb::JoinType::LEFT);
      duckdb::JoinCondition& equality = join->conditions.emplace_back();
      equality.left = make_uniq<duckdb::BoundColumnRefExpression>(numbering.key.name(), type, value);
      equality.right = make_uniq<duckdb::BoundColumnRefExpression>(numbering.key.name(), type, listed[0]);
      equality.comparison = duckdb::ExpressionType::COMPARE_EQUAL;
      join->right_projection_map = {1};
      join->SetEstimatedCardinality(op->estimated_cardinality);
      join->children.push_back(std::move(op));
      join->children.push_back(std::move(list));
      op = std::move(join);
      return listed[1];
    }
    const size_t child = Contains(*op->children[0], origin.scan) ? 0 : 1;
    ColumnBinding position;
    KeepingProjection(*op, child, [&] { position = LookUp(op->children[child], origin, numbering); });
    if (op->type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION) {
      op->expressions.push_back(Read(position));
      return {op->GetTableIndex()[0], op->expressions.size() - 1};
    }
    if (auto* shown = ProjectionMap(*op, child); shown != nullptr && !shown->empty()) {
      const Bindings below = op->children[child]->GetColumnBindings();
      shown->push_back(std::ranges::find(below, position) - below.begin());
    }
    return position;
  }

  duckdb::Binder& binder_;
  Probes& probes_;
  const StatementContext& context_;
  const bool is_forced_;
  // No answer depends on the file, so no kept result need rest on it.
  const std::shared_ptr<catalog::Snapshot> snapshot_;
};

bool Visit(duckdb::Binder& binder, Probes& probes, OperatorPtr& op, OperatorPtr& plan) {
  bool has_changed = false;
  for (OperatorPtr& child : op->children) has_changed |= Visit(binder, probes, child, plan);
  const auto is_distinct = [](const ExpressionPtr& call) {
    return call->Cast<BoundAggregateExpression>().IsDistinct();
  };
  if (op->type != duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY ||
      std::ranges::none_of(op->expressions, is_distinct) || !HoldsSmallTables(binder.context) ||
      !kernels::IsAllowed(binder.context))
    return has_changed;
  op->ResolveOperatorTypes();
  return Numberer(binder, probes).Rewrite(op, plan) || has_changed;
}

}  // namespace

bool NumberCountedValues(duckdb::Binder& binder, Probes& probes, OperatorPtr& plan) {
  const bool has_changed = Visit(binder, probes, plan, plan);
  if (has_changed) plan->ResolveOperatorTypes();
  return has_changed;
}

}  // namespace varve::sql
