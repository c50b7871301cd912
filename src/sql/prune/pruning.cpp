#include "sql/prune/pruning.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <unordered_set>

#include "catalog/files/table_files.h"
#include "catalog/sorted_ranges.h"
#include "embedded/key_set_filter.h"
#include "embedded/order_key.h"
#include "sql/estimates/estimates.h"
#include "sql/hidden_columns.h"
#include "sql/logical/plan_tree.h"
#include "sql/logical/statement_state.h"
#include "sql/prune/cast_bounds.h"
#include "sql/prune/inversion.h"
#include "sql/table_scan.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using catalog::Predicate;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::Value;
using Kind = Predicate::Kind;

// A longer IN list of an expression prunes by its lowest and highest value alone.
constexpr size_t kMaxListedValues = 64;
constexpr size_t kLongestKey = embedded::kMaxBoundBytes + 1;
// Listing a range costs about as much as judging this many files.
constexpr uint64_t kFilesPerRange = 4;
constexpr uint64_t kAlwaysListedRanges = 64;
// Taking more ranges together closes nearly all their gaps.
constexpr uint64_t kMostUsefulTogether = 16;
// Among fewer files there is little to gain.
constexpr uint64_t kMinClusteredFiles = 4;
// Trying a value costs the coordinator about as much as scanning this many rows costs a worker.
constexpr uint64_t kRowsPerTriedValue = 64;
constexpr uint64_t kAlwaysTriedValues = 1 << 15;
constexpr uint64_t kMostTriedValues = 1 << 18;

Predicate AllOf(std::vector<Predicate> children) { return {.kind = Kind::kAnd, .children = std::move(children)}; }
Predicate AnyOf(std::vector<Predicate> children) { return {.kind = Kind::kOr, .children = std::move(children)}; }

// A list in braces would be copied, and a predicate may be large.
Predicate Both(Predicate first, Predicate second) {
  std::vector<Predicate> both(2);
  both[0] = std::move(first);
  both[1] = std::move(second);
  return AllOf(std::move(both));
}

// For a condition that the real one implies but does not equal.
Predicate Loosely(Predicate implied) { return Both(std::move(implied), {}); }

Predicate Between(catalog::ColumnId column, const std::string& lowest, const std::string& highest) {
  return {
      .kind = Kind::kRange, .column = column, .lower = Predicate::Bound{lowest}, .upper = Predicate::Bound{highest}};
}

std::string KeyOf(int64_t value) { return embedded::OrderKey(Value::BIGINT(value)); }

// No statistic has so long a key, so none can tell it from the others with its beginning.
bool IsLong(const std::string& key) { return key.size() > kLongestKey; }
std::string ShortKeyBelow(const std::string& key) { return key.substr(0, kLongestKey); }
std::string ShortKeyAbove(const std::string& key) {
  return IsLong(key) ? embedded::KeyAfterPrefix(ShortKeyBelow(key)).value_or(key) : key;
}

Predicate WithShortKeys(Predicate range) {
  const bool cuts_lower = range.lower && IsLong(range.lower->key);
  const bool cuts_upper = range.upper && IsLong(range.upper->key);
  if (cuts_lower) range.lower = {ShortKeyBelow(range.lower->key)};
  if (cuts_upper) range.upper = {ShortKeyAbove(range.upper->key)};
  return cuts_lower || cuts_upper ? Loosely(std::move(range)) : range;
}

Predicate AmongKeys(catalog::ColumnId column, std::vector<std::string> keys) {
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  std::vector<Predicate> ranges;
  ranges.reserve(keys.size());
  for (const std::string& key : keys) {
    if (!ranges.empty() && ShortKeyBelow(key) <= ranges.back().upper->key) {
      ranges.back().upper->key = std::max(ranges.back().upper->key, ShortKeyAbove(key));
    } else {
      ranges.push_back(Between(column, ShortKeyBelow(key), ShortKeyAbove(key)));
    }
  }
  Predicate among = catalog::SortedRanges(column, std::move(ranges));
  return std::ranges::any_of(keys, IsLong) ? Loosely(std::move(among)) : std::move(among);
}

// Neighbours are taken together if there are too many for a table of so many files.
Predicate AmongIntegers(catalog::ColumnId column, const embedded::IntegerSet& set, uint64_t files) {
  size_t together = 1 + set.ranges.size() / (kAlwaysListedRanges + files / kFilesPerRange);
  if (together > kMostUsefulTogether) together = 1 + set.ranges.size() / kAlwaysListedRanges;
  std::vector<Predicate> ranges;
  for (const auto part : std::views::chunk(set.ranges, static_cast<ptrdiff_t>(together))) {
    ranges.push_back(Between(column, KeyOf(part.front().low), KeyOf(part.back().high)));
  }
  Predicate among = catalog::SortedRanges(column, std::move(ranges));
  return together == 1 ? std::move(among) : Loosely(std::move(among));
}

const Value* ConstantOf(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) return nullptr;
  return &expression.Cast<duckdb::BoundConstantExpression>().value;
}

// A date reaches TIMESTAMPTZ by way of TIMESTAMP, and the two steps count as one.
const Expression& OperandOf(const duckdb::BoundCastExpression& cast) {
  const Expression& operand = *cast.child;
  if (cast.return_type != duckdb::LogicalType::TIMESTAMP_TZ || operand.return_type != duckdb::LogicalType::TIMESTAMP ||
      operand.GetExpressionClass() != ExpressionClass::BOUND_CAST) {
    return operand;
  }
  const Expression& inner = *operand.Cast<duckdb::BoundCastExpression>().child;
  return inner.return_type == duckdb::LogicalType::DATE ? inner : operand;
}

// Turns conditions on one scan's columns into predicates. What it does not understand becomes opaque.
class Translator {
 public:
  // With a connection, it also evaluates expressions of a column.
  explicit Translator(duckdb::LogicalGet& get, duckdb::ClientContext* connection = nullptr)
      : Translator(get, AsTableScan(get)->table, connection) {}
  Translator(duckdb::LogicalGet& get, const std::shared_ptr<const catalog::Table>& table,
             duckdb::ClientContext* connection)
      : get_(get), scan_(AsTableScan(get)->scan), table_(table), connection_(connection) {}

  Predicate Translate(const Expression& condition) const {
    Predicate known = TranslateByForm(condition);
    if (connection_ == nullptr || known.kind != Kind::kOpaque) return known;
    return TranslateByTrial(condition);
  }

 private:
  // One end of a range. Left out, the range is open there; with a null `value`, the end is not a constant.
  struct End {
    const Value* value;
    bool inclusive;
  };

  Predicate TranslateByForm(const Expression& condition) const {
    switch (condition.GetExpressionClass()) {
      case ExpressionClass::BOUND_CONJUNCTION: {
        std::vector<Predicate> parts;
        for (const auto& part : condition.Cast<duckdb::BoundConjunctionExpression>().children) {
          parts.push_back(Translate(*part));
        }
        const bool all = condition.GetExpressionType() == ExpressionType::CONJUNCTION_AND;
        return all ? AllOf(std::move(parts)) : AnyOf(std::move(parts));
      }
      case ExpressionClass::BOUND_COMPARISON: {
        const auto& comparison = condition.Cast<duckdb::BoundComparisonExpression>();
        const ExpressionType type = comparison.GetExpressionType();
        if (const Value* left = ConstantOf(*comparison.left)) {
          return Compare(*comparison.right, duckdb::FlipComparisonExpression(type), left);
        }
        return Compare(*comparison.left, type, ConstantOf(*comparison.right));
      }
      case ExpressionClass::BOUND_BETWEEN: {
        const auto& between = condition.Cast<duckdb::BoundBetweenExpression>();
        return Range(*between.input, {ConstantOf(*between.lower), between.lower_inclusive},
                     {ConstantOf(*between.upper), between.upper_inclusive});
      }
      case ExpressionClass::BOUND_OPERATOR:
        return TranslateOperator(condition.Cast<duckdb::BoundOperatorExpression>());
      case ExpressionClass::BOUND_FUNCTION:
        if (embedded::KeySetOf(condition)) return TranslateKeySet(condition.Cast<duckdb::BoundFunctionExpression>());
        return TranslatePrefix(condition.Cast<duckdb::BoundFunctionExpression>());
      case ExpressionClass::BOUND_CONSTANT:  // What is left of a filter that a top-N sets while it runs.
        return Value::NotDistinctFrom(*ConstantOf(condition), Value::BOOLEAN(true)) ? AllOf({}) : Predicate();
      default:
        return Equals(condition, Value::BOOLEAN(true));
    }
  }

  struct Variable {
    catalog::ColumnId column = 0;
    Domain domain;
  };

  std::optional<Variable> VariableOf(const Expression& expression) const {
    const Expression* only = OnlyColumnOf(expression);
    const auto column = only != nullptr && embedded::SuitsKeySet(only->return_type) ? ColumnOf(*only) : std::nullopt;
    const auto domain = column ? DomainOf(table_->Summarize(*column), only->return_type) : std::nullopt;
    return domain ? std::optional(Variable{*column, *domain}) : std::nullopt;
  }

  // Nothing is known of the values outside the domain.
  static Predicate OrOutside(const Variable& variable, Predicate inside) {
    const Predicate below{
        .kind = Kind::kRange, .column = variable.column, .upper = {{KeyOf(variable.domain.low), false}}};
    const Predicate above{
        .kind = Kind::kRange, .column = variable.column, .lower = {{KeyOf(variable.domain.high), false}}};
    return AnyOf({std::move(inside), Loosely(AnyOf({below, above}))});
  }

  // For any condition on a column of few values, such as a date or its integer key.
  Predicate TranslateByTrial(const Expression& condition) const {
    const std::optional<Variable> variable = VariableOf(condition);
    if (!variable) return {};
    const auto [column, domain] = *variable;
    const uint64_t most = std::clamp(table_->row_count() / kRowsPerTriedValue, kAlwaysTriedValues, kMostTriedValues);
    if (std::cmp_greater(domain.high - domain.low, most)) return {};
    const std::string middle = KeyOf(std::midpoint(domain.low, domain.high));
    if (2 * FilesForGuesses(table_)->Count(Between(column, middle, middle)).files > table_->file_count()) return {};
    const auto passing = TryEachValue(*connection_, condition, domain);
    if (!passing) return {};
    return AnyOf({OrOutside(*variable, AmongIntegers(column, *passing, table_->file_count())),
                  Loosely({.kind = Kind::kIsNull, .column = column})});
  }

  // As in `year(seen) = 2026`, or `(seen AT TIME ZONE 'Asia/Tokyo')::date >= '2026-03-01'`.
  Predicate RangeBeforeRise(const Expression& input, std::optional<End> lower, std::optional<End> upper) const {
    const std::optional<int64_t> slack = connection_ != nullptr ? SlackOfRise(*connection_, input) : std::nullopt;
    const std::optional<Variable> variable = slack ? VariableOf(input) : std::nullopt;
    if (!variable) return {};
    const auto turn = [&](const Value& limit, bool or_equal) {
      const duckdb::BoundComparisonExpression exceeds(
          or_equal ? ExpressionType::COMPARE_GREATERTHANOREQUALTO : ExpressionType::COMPARE_GREATERTHAN, input.Copy(),
          duckdb::make_uniq<duckdb::BoundConstantExpression>(limit));
      return FindTurn(*connection_, exceeds, variable->domain, *slack);
    };
    const auto [least, most] = variable->domain;
    const std::optional<Domain> start = lower ? turn(*lower->value, lower->inclusive) : Domain{least, least};
    const std::optional<Domain> end = upper ? turn(*upper->value, !upper->inclusive) : Domain{most + 1, most + 1};
    if (!start || !end) return {};
    const Domain passing = {std::max(start->low, least), std::min(end->high - 1, most)};
    Predicate range =
        passing.low > passing.high ? AnyOf({}) : Between(variable->column, KeyOf(passing.low), KeyOf(passing.high));
    return OrOutside(*variable, *slack == 0 ? std::move(range) : Loosely(std::move(range)));
  }

  std::optional<catalog::ColumnId> ColumnOf(const Expression& expression) const {
    duckdb::idx_t index = duckdb::COLUMN_IDENTIFIER_EMPTY;
    if (expression.GetExpressionClass() == ExpressionClass::BOUND_REF) {
      index = expression.Cast<duckdb::BoundReferenceExpression>().index;
    } else if (expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
      const duckdb::ColumnBinding binding = expression.Cast<duckdb::BoundColumnRefExpression>().binding;
      if (binding.table_index == get_.table_index) index = get_.GetColumnIds()[binding.column_index].GetPrimaryIndex();
    }
    return ColumnAt(scan_, index).transform(&catalog::pb::Column::id);
  }

  Predicate Range(const Expression& input, std::optional<End> lower, std::optional<End> upper) const {
    if (!embedded::HasOrderKeys(input.return_type)) return {};
    for (const std::optional<End>& end : {lower, upper}) {
      if (end && (end->value == nullptr || end->value->type() != input.return_type)) return {};
      if (end && end->value->IsNull()) return AnyOf({});
    }
    if (input.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
      const Expression& operand = OperandOf(input.Cast<duckdb::BoundCastExpression>());
      if (ColumnOf(operand)) return RangeBeforeCast(operand, lower, upper);
    }
    const auto column = ColumnOf(input);
    if (!column) return RangeBeforeRise(input, lower, upper);
    const auto to_bound = [](const End& end) {
      return Predicate::Bound{embedded::OrderKey(*end.value), end.inclusive};
    };
    return WithShortKeys({.kind = Kind::kRange,
                          .column = *column,
                          .lower = lower.transform(to_bound),
                          .upper = upper.transform(to_bound)});
  }
  Predicate Range(const Expression& input, End lower, End upper) const {
    return Range(input, std::optional(lower), std::optional(upper));
  }

  // As in `sold_at > now() - INTERVAL 1 DAY`, where DuckDB casts the column and so pushes no filter down.
  Predicate RangeBeforeCast(const Expression& input, std::optional<End> lower, std::optional<End> upper) const {
    const auto column = ColumnOf(input);
    if (!column || !embedded::HasOrderKeys(input.return_type)) return {};
    const auto bound = [&](const std::optional<End>& end, Side side) {
      return end ? BoundBeforeCast(*end->value, input.return_type, side) : std::nullopt;
    };
    return Loosely({.kind = Kind::kRange,
                    .column = *column,
                    .lower = bound(lower, Side::kLower),
                    .upper = bound(upper, Side::kUpper)});
  }

  Predicate Equals(const Expression& input, const Value& value) const {
    return Range(input, End{&value, true}, End{&value, true});
  }

  Predicate NullTest(const Expression& input, Kind kind) const {
    const auto column = ColumnOf(input);
    return column ? Predicate{.kind = kind, .column = *column} : Predicate();
  }

  Predicate Compare(const Expression& input, ExpressionType type, const Value* value) const {
    if (value == nullptr) return {};
    switch (type) {
      case ExpressionType::COMPARE_EQUAL:
        return Equals(input, *value);
      case ExpressionType::COMPARE_GREATERTHAN:
      case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
        return Range(input, End{value, type == ExpressionType::COMPARE_GREATERTHANOREQUALTO}, std::nullopt);
      case ExpressionType::COMPARE_LESSTHAN:
      case ExpressionType::COMPARE_LESSTHANOREQUALTO:
        return Range(input, std::nullopt, End{value, type == ExpressionType::COMPARE_LESSTHANOREQUALTO});
      case ExpressionType::COMPARE_NOTEQUAL:
        return AnyOf({Range(input, std::nullopt, End{value, false}), Range(input, End{value, false}, std::nullopt)});
      case ExpressionType::COMPARE_NOT_DISTINCT_FROM:
        return value->IsNull() ? NullTest(input, Kind::kIsNull) : Equals(input, *value);
      case ExpressionType::COMPARE_DISTINCT_FROM:
        if (value->IsNull()) return NullTest(input, Kind::kIsNotNull);
        return AnyOf({NullTest(input, Kind::kIsNull), Compare(input, ExpressionType::COMPARE_NOTEQUAL, value)});
      default:
        return {};
    }
  }

  Predicate TranslateOperator(const duckdb::BoundOperatorExpression& condition) const {
    switch (condition.GetExpressionType()) {
      case ExpressionType::OPERATOR_IS_NULL:
        return NullTest(*condition.children[0], Kind::kIsNull);
      case ExpressionType::OPERATOR_IS_NOT_NULL:
        return NullTest(*condition.children[0], Kind::kIsNotNull);
      case ExpressionType::OPERATOR_NOT:
        return Equals(*condition.children[0], Value::BOOLEAN(false));
      case ExpressionType::COMPARE_IN:
        return TranslateIn(condition);
      default:
        return {};
    }
  }

  Predicate TranslateIn(const duckdb::BoundOperatorExpression& condition) const {
    const Expression& input = *condition.children[0];
    std::vector<const Value*> values;
    for (size_t i = 1; i < condition.children.size(); ++i) {
      const Value* value = ConstantOf(*condition.children[i]);
      if (value == nullptr || !embedded::HasOrderKeys(value->type())) return {};
      if (!value->IsNull()) values.push_back(value);
    }
    const auto has_its_type = [&](const Value* value) { return value->type() == input.return_type; };
    if (const auto column = ColumnOf(input); column && std::ranges::all_of(values, has_its_type)) {
      const auto key_of = [](const Value* value) { return embedded::OrderKey(*value); };
      return AmongKeys(*column, {std::from_range, std::views::transform(values, key_of)});
    }
    if (values.size() > kMaxListedValues) {
      const auto [min, max] =
          std::ranges::minmax(values, {}, [](const Value* value) { return embedded::OrderKey(*value); });
      return Loosely(Range(input, End{min, true}, End{max, true}));
    }
    std::vector<Predicate> choices;
    choices.reserve(values.size());
    for (const Value* value : values) choices.push_back(Equals(input, *value));
    return AnyOf(std::move(choices));
  }

  Predicate TranslateKeySet(const duckdb::BoundFunctionExpression& call) const {
    const auto column = ColumnOf(*call.children[0]);
    return column && table_ ? AmongIntegers(*column, *embedded::KeySetOf(call), table_->file_count()) : Predicate();
  }

  // The optimiser has turned LIKE 'abc%' into prefix().
  Predicate TranslatePrefix(const duckdb::BoundFunctionExpression& call) const {
    if (call.function.name != "prefix" && call.function.name != "starts_with" && call.function.name != "^@") return {};
    const auto column = ColumnOf(*call.children[0]);
    const Value* prefix = ConstantOf(*call.children[1]);
    if (!column || prefix == nullptr || prefix->IsNull()) return {};
    const std::string key = embedded::OrderKey(*prefix);
    Predicate range{.kind = Kind::kRange, .column = *column, .lower = Predicate::Bound{key}};
    if (auto above = embedded::KeyAfterPrefix(key)) range.upper = Predicate::Bound{*std::move(above), false};
    return range;
  }

  const duckdb::LogicalGet& get_;
  const pb::TableScan& scan_;
  const std::shared_ptr<const catalog::Table>& table_;  // May be null without a connection.
  duckdb::ClientContext* const connection_;
};

Predicate ConditionsOn(duckdb::ClientContext& connection, duckdb::LogicalGet& get,
                       const duckdb::LogicalOperator* parent) {
  const Translator translator(get, AsTableScan(get)->table->file_count() >= kMinClusteredFiles ? &connection : nullptr);
  std::vector<Predicate> conditions;
  for (const auto& [index, filter] : get.table_filters.filters) {
    const duckdb::BoundReferenceExpression column(get.GetColumnType(duckdb::ColumnIndex(index)), index);
    conditions.push_back(translator.Translate(*filter->ToExpression(column)));
  }
  if (parent != nullptr && parent->type == duckdb::LogicalOperatorType::LOGICAL_FILTER) {
    for (const auto& condition : parent->expressions) conditions.push_back(translator.Translate(*condition));
  }
  return AllOf(std::move(conditions));
}

uint64_t FilesOf(const TableScanData& data) { return data.unlisted ? data.unlisted->files : data.scan.files_size(); }

void NoteFiles(duckdb::LogicalGet& get, TableScanData& data) {
  data.files_pruned = data.table->file_count() - FilesOf(data);
  const uint64_t rows = RowsInFiles(data);
  data.scan.set_estimated_rows(rows);
  if (get.has_estimated_cardinality) get.estimated_cardinality = std::min(get.estimated_cardinality, rows);
}

void List(TableScanData& data, std::vector<catalog::LiveFile> files) {
  data.unlisted.reset();
  data.scan.mutable_files()->Reserve(data.scan.files_size() + static_cast<int>(files.size()));
  for (catalog::LiveFile& live : files) *data.scan.add_files() = std::move(live.file);
}

// Workers index a joined table once for each set of its files. So it keeps the few rows that its last writes have left
// in files of their own, or each filter would have it indexed anew.
std::vector<catalog::LiveFile> FilesToRead(const TableScanData& data, bool is_joined) {
  constexpr uint64_t kRowsPerSparedRow = 8;
  constexpr uint64_t kMostFiles = 256;
  std::vector<catalog::LiveFile> files = data.table->Prune(data.conditions.value());
  const uint64_t all_files = data.table->file_count();
  if (!is_joined || data.visible || files.size() == all_files || all_files > kMostFiles) return files;
  uint64_t rows = 0;
  for (const catalog::LiveFile& live : files) rows += live.file.row_count();
  const bool spares_little = (data.table->row_count() - rows) * kRowsPerSparedRow < data.table->row_count();
  return spares_little ? data.table->Prune(AllOf({})) : files;
}

struct Pruner {
  // The files that `conditions` leave, and those that may mix open and hidden rows.
  std::vector<catalog::LiveFile> WithMixedFiles(const TableScanData& data, Predicate conditions,
                                                bool is_changed) const {
    const Predicate& visible = data.visible.value();
    std::vector<catalog::LiveFile> matching = data.table->Prune(Both(std::move(conditions), visible));
    // A change that catches up has already done some of the matching files, and must not read those again.
    if (is_changed && StatementState::Find(connection)->context.change->only_files) return matching;
    std::unordered_set<catalog::FileId> ids;
    for (const catalog::LiveFile& live : matching) ids.insert(live.file.id());
    // The further files give no row, and so are no part of a change's read set.
    std::vector<catalog::LiveFile> files = (is_changed ? WithoutRule(data.table) : data.table)->Prune(visible);
    std::erase_if(files, [&](const catalog::LiveFile& live) {
      return live.match == catalog::Match::kAll && !ids.contains(live.file.id());
    });
    return files;
  }

  void Visit(duckdb::LogicalOperator& node, const duckdb::LogicalOperator* parent) const {
    for (const auto& child : node.children) Visit(*child, &node);
    TableScanData* data = AsTableScan(node);
    if (!data || !data->table) return;  // A scan without a table came with its files.
    auto& get = node.Cast<duckdb::LogicalGet>();
    const bool is_changed = data->table->definition().id == changed;
    Predicate conditions = enabled || is_changed ? ConditionsOn(connection, get, parent) : Predicate();
    if (data->scan.has_hidden_rows() && (enabled || is_changed)) {
      List(*data, WithMixedFiles(*data, std::move(conditions), is_changed));
      if (!is_changed) data->conditions = Loosely(data->visible.value());
      return NoteFiles(get, *data);
    }
    if (enabled && !is_changed) {
      data->conditions = data->visible ? Both(std::move(conditions), *data->visible) : std::move(conditions);
      data->unlisted = {.files = data->table->file_count(), .rows = data->table->row_count()};
      return;
    }
    List(*data, data->table->Prune(conditions));
    NoteFiles(get, *data);
  }

  duckdb::ClientContext& connection;
  bool enabled;
  std::optional<catalog::TableId> changed;
};

}  // namespace

std::shared_ptr<const catalog::Table> WithoutRule(const std::shared_ptr<const catalog::Table>& table) {
  const auto definition = std::make_shared<catalog::TableDefinition>(table->definition());
  definition->columns = catalog::ScannedColumns(*definition);
  definition->options.clear_row_rule();
  return catalog::MakeTable(definition, Unwatched(table)->files());
}

void PruneScans(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan, bool enabled,
                std::optional<catalog::TableId> changed) {
  Pruner{connection, enabled, changed}.Visit(plan, nullptr);
}

void NoteVisibleRows(duckdb::ClientContext& connection, duckdb::LogicalGet& scan,
                     std::span<const duckdb::unique_ptr<Expression>> tests) {
  TableScanData& data = *AsTableScan(scan);
  if (!data.table) return data.scan.set_has_hidden_rows(true);
  const auto table = WithoutRule(data.table);
  const Translator translator(scan, table, table->file_count() >= kMinClusteredFiles ? &connection : nullptr);
  Predicate& visible = data.visible.emplace(AllOf({}));
  for (const auto& test : tests) visible.children.push_back(translator.Translate(*test));
  const catalog::FileCount count = table->Count(visible);
  data.scan.set_has_hidden_rows(count.sure_rows < count.rows);
}

void ListFiles(duckdb::LogicalOperator& plan, uint64_t most) {
  uint64_t most_rows = 0;
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    if (const TableScanData* data = AsTableScan(op); data != nullptr && data->table)
      most_rows = std::max(most_rows, data->table->row_count());
  });
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    TableScanData* data = AsTableScan(op);
    if (data == nullptr || !data->unlisted) return;
    if (data->unlisted->files > most) data->unlisted = Unwatched(data->table)->Count(data->conditions.value());
    if (data->unlisted->files <= most) List(*data, FilesToRead(*data, data->table->row_count() < most_rows));
    NoteFiles(op.Cast<duckdb::LogicalGet>(), *data);
  });
}

Predicate TranslateCondition(duckdb::LogicalGet& scan, const Expression& condition) {
  return Translator(scan).Translate(condition);
}

std::optional<catalog::ColumnId> PrunableColumn(duckdb::LogicalGet& scan, duckdb::ColumnBinding column) {
  const TableScanData& data = *AsTableScan(scan);
  const duckdb::ColumnIndex& index = scan.GetColumnIds()[column.column_index];
  if (!data.conditions || data.scan.has_hidden_rows() || index.IsVirtualColumn() ||
      !embedded::HasOrderKeys(scan.GetColumnType(index))) {
    return std::nullopt;
  }
  return ColumnAt(data.scan, index.GetPrimaryIndex()).transform(&catalog::pb::Column::id);
}

std::vector<catalog::LiveFile> FindFiles(duckdb::LogicalGet& scan, Predicate further) {
  const TableScanData& data = *AsTableScan(scan);
  return data.table->Prune(Both(data.conditions.value(), std::move(further)));
}

catalog::FileCount CountFiles(duckdb::LogicalGet& scan, Predicate further) {
  const TableScanData& data = *AsTableScan(scan);
  return Unwatched(data.table)->Count(Both(data.conditions.value(), std::move(further)));
}

void KeepFiles(duckdb::LogicalGet& scan, const std::vector<catalog::LiveFile>& files) {
  TableScanData& data = *AsTableScan(scan);
  data.scan.clear_summary_needs();  // Cells would also stand for the rows of the dropped files.
  if (data.unlisted) List(data, files);
  std::unordered_set<catalog::FileId> kept;
  for (const catalog::LiveFile& live : files) kept.insert(live.file.id());
  auto& listed = *data.scan.mutable_files();
  const auto is_dropped = [&](const catalog::pb::DataFile& file) { return !kept.contains(file.id()); };
  listed.erase(std::remove_if(listed.begin(), listed.end(), is_dropped), listed.end());
  NoteFiles(scan, data);
}

// If it is not, nearly every file spans the middle of its range.
bool IsClusteredBy(duckdb::LogicalGet& scan, duckdb::ColumnBinding column) {
  const TableScanData& data = *AsTableScan(scan);
  const std::optional<catalog::ColumnId> id = PrunableColumn(scan, column);
  if (!id || FilesOf(data) < kMinClusteredFiles) return false;
  const duckdb::LogicalType& type = scan.GetColumnType(scan.GetColumnIds()[column.column_index]);
  const catalog::pb::ColumnStats summary = data.table->Summarize(*id);
  const std::optional<Value> min = summary.has_min() ? embedded::FromOrderKey(summary.min(), type) : std::nullopt;
  const std::optional<Value> max = summary.has_max() ? embedded::FromOrderKey(summary.max(), type) : std::nullopt;
  std::string middle;
  const auto find_middle = [&]<typename T>(T) {
    middle = embedded::OrderKey(Value::CreateValue(std::midpoint(min->GetValueUnsafe<T>(), max->GetValueUnsafe<T>())));
  };
  if (!min || !max || !WithIntegerType(type, find_middle)) {
    const auto& order = data.table->definition().options.cluster_by();
    return !order.empty() && order[0] == *id;
  }
  return 2 * CountFiles(scan, Between(*id, middle, middle)).files <= CountFiles(scan, AllOf({})).files;
}

void PruneByKeys(duckdb::LogicalGet& scan, duckdb::ColumnBinding column, const duckdb::ColumnDataCollection& keys,
                 bool null_matches) {
  const catalog::ColumnId id = PrunableColumn(scan, column).value();
  std::vector<std::string> values;
  bool has_null = false;
  for (const duckdb::DataChunk& chunk : keys.Chunks()) {
    for (size_t row = 0; row < chunk.size(); ++row) {
      const Value key = chunk.GetValue(0, row);
      has_null |= key.IsNull();
      if (!key.IsNull()) values.push_back(embedded::OrderKey(key));
    }
  }
  std::vector<Predicate> choices;
  choices.push_back(AmongKeys(id, std::move(values)));
  if (has_null && null_matches) choices.push_back({.kind = Kind::kIsNull, .column = id});
  KeepFiles(scan, FindFiles(scan, AnyOf(std::move(choices))));
}

}  // namespace varve::sql
