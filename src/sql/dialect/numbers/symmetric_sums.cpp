// Looker sums a value whose rows a join repeats by adding a 128-bit hash of the rows' key to it:
//
//   SUM(DISTINCT value + hash(key)) - SUM(DISTINCT hash(key))
//
// The hash can have 39 digits, which no exact number here holds, and it cancels out. So this puts a sum of each key's
// one value in its place. If a key has several values, or NULL, the hashes would not cancel, and the sum is refused.

#include <duckdb/common/types/decimal.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/postgres_dialect.hpp>

#include <map>

#include "sql/dialect/by_row.h"
#include "sql/dialect/numbers/parts.h"
#include "sql/dialect/walk.h"

namespace varve::sql::dialect {
namespace {

using duckdb::hugeint_t;
using duckdb::LogicalType;
using duckdb::ParsedExpression;

constexpr const char* kIdentity = "pg_identity_of_key";

// In these two, `key`, `identity` and `amount` stand for expressions.
constexpr const char* kWithHashes = R"(
    sum(DISTINCT amount::DECIMAL(65, 0) + ('x' || md5(key))::bit(64)::bigint::DECIMAL(65, 0) * 18446744073709551616
                 + ('x' || substr(md5(key), 17))::bit(64)::bigint::DECIMAL(65, 0))
    - sum(DISTINCT ('x' || md5(key))::bit(64)::bigint::DECIMAL(65, 0) * 18446744073709551616
                   + ('x' || substr(md5(key), 17))::bit(64)::bigint::DECIMAL(65, 0)))";
constexpr const char* kWithoutHashes = R"(
    pg_symmetric_sum(pg_sum_of_pairs(DISTINCT identity, amount::DECIMAL(38, 0)),
                     pg_count_of_pairs(DISTINCT identity, amount::DECIMAL(38, 0)),
                     count(DISTINCT identity))::DECIMAL(38, 0))";

Syntax Filled(const char* pattern, const std::map<std::string, const ParsedExpression*>& parts) {
  const auto fill = [&](this const auto& self, Syntax& part) -> void {
    if (const auto* name = dynamic_cast<const duckdb::ColumnRefExpression*>(part.get())) {
      part = parts.at(name->GetColumnName())->Copy();
      return;
    }
    part->query_location = duckdb::optional_idx();  // It is a place in the pattern.
    duckdb::ParsedExpressionIterator::EnumerateChildren(*part, [&](Syntax& child) { self(child); });
  };
  const duckdb::PostgresDialect dialect(true);
  Syntax filled = std::move(duckdb::Parser::ParseExpressionList(pattern).at(0));
  fill(filled);
  return filled;
}

// The argument of the first call of md5 in it, or null.
const ParsedExpression* FirstHashedIn(Syntax& expression) {
  if (const auto* hash = AsCall(expression, {"md5"}); hash && hash->children.size() == 1)
    return hash->children[0].get();
  const ParsedExpression* found = nullptr;
  duckdb::ParsedExpressionIterator::EnumerateChildren(*expression, [&](Syntax& child) {
    if (found == nullptr) found = FirstHashedIn(child);
  });
  return found;
}

// Null unless it is a call of `name` with so many arguments.
Syntax* FirstArgumentOf(Syntax* expression, std::string_view name, size_t count) {
  duckdb::FunctionExpression* call = expression != nullptr ? AsCall(*expression, {name}) : nullptr;
  return call != nullptr && call->children.size() == count ? call->children.data() : nullptr;
}

const ParsedExpression& WithoutCastToText(const ParsedExpression& key) {
  const auto* cast = dynamic_cast<const duckdb::CastExpression*>(&key);
  return cast != nullptr && Filled("key::varchar", {{"key", cast->child.get()}})->Equals(key) ? *cast->child : key;
}

// This only looks where the amount and the key would be, and then compares the whole with the pattern.
void DropHashes(Syntax& difference) {
  Syntax* summed = FirstArgumentOf(FirstArgumentOf(&difference, "-", 2), "sum", 1);
  Syntax* first = FirstArgumentOf(FirstArgumentOf(summed, "+", 2), "+", 2);
  const auto* amount = first != nullptr ? dynamic_cast<const duckdb::CastExpression*>(first->get()) : nullptr;
  if (amount == nullptr) return;
  const ParsedExpression* key = FirstHashedIn(difference->Cast<duckdb::FunctionExpression>().children[1]);
  if (key == nullptr || !Filled(kWithHashes, {{"key", key}, {"amount", amount->child.get()}})->Equals(*difference))
    return;
  const Syntax identity = MakeCall(kIdentity, WithoutCastToText(*key).Copy(), key->Copy());
  Syntax sum = Filled(kWithoutHashes, {{"identity", identity.get()}, {"amount", amount->child.get()}});
  sum->SetAlias(difference->GetAlias());
  difference = std::move(sum);
}

// Of a key and its text. Integers and UUIDs differ exactly where their texts do, and are cheaper to tell apart. Any
// other key goes by the bytes that would have been hashed.
Bound ResolveIdentity(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 2) return nullptr;
  const LogicalType& type = arguments[0]->return_type;
  if (!type.HasAlias() && (type.IsIntegral() || type == LogicalType::UUID)) return std::move(arguments[0]);
  if (arguments[1]->return_type == LogicalType::BLOB) return std::move(arguments[1]);
  return BindCall(connection, "encode", std::move(arguments[1]));
}

[[noreturn]] void RefuseHashes() {
  throw Error(sqlstate::kOutOfRange,
              "the hashes in this sum have more than 38 digits, and do not cancel out, since a key has several values "
              "or NULL; check the table's primary key in the tool's model");
}

struct Pairs {
  hugeint_t sum;
  int64_t count = 0;
  bool has_null = false;
};

// Of the rows that have a key. With DISTINCT it sees each pair of a key and an amount once.
struct OverPairs {
  static void Initialize(Pairs& state) { state = {.sum = 0}; }
  template <typename, typename>
  static void Combine(const Pairs& source, Pairs& target, duckdb::AggregateInputData&) {
    target = {duckdb::Hugeint::Add(target.sum, source.sum), target.count + source.count,
              target.has_null || source.has_null};
  }
  template <typename Result, typename>
  static void Finalize(Pairs& state, Result& result, duckdb::AggregateFinalizeData& input) {
    if constexpr (std::same_as<Result, int64_t>) {
      result = state.has_null ? -1 : state.count;
    } else if (result = state.sum; state.count == 0) {
      input.ReturnNull();
    }
  }

  static void Update(duckdb::Vector* inputs, duckdb::AggregateInputData&, duckdb::idx_t, duckdb::Vector& states,
                     duckdb::idx_t count) {
    std::array<duckdb::UnifiedVectorFormat, 3> columns;
    inputs[0].ToUnifiedFormat(count, columns[0]);
    inputs[1].ToUnifiedFormat(count, columns[1]);
    states.ToUnifiedFormat(count, columns[2]);
    for (size_t i = 0; i < count; ++i) {
      const Row row(columns, i);
      if (row.IsNull(0)) continue;
      Pairs& state = *row.Get<Pairs*>(2);
      ++state.count;
      state.has_null |= row.IsNull(1);
      if (!row.IsNull(1)) state.sum = duckdb::Hugeint::Add(state.sum, row.Get<hugeint_t>(1));
    }
  }
  static void UpdateOne(duckdb::Vector* inputs, duckdb::AggregateInputData& input, duckdb::idx_t arguments,
                        duckdb::data_ptr_t state, duckdb::idx_t count) {
    duckdb::Vector states(duckdb::Value::POINTER(duckdb::CastPointerToValue(state)));
    Update(inputs, input, arguments, states, count);
  }
};

const LogicalType& WholeNumber() {
  static const LogicalType type = LogicalType::DECIMAL(duckdb::Decimal::MAX_WIDTH_DECIMAL, 0);
  return type;
}

template <typename Result>
duckdb::AggregateFunctionSet AggregateOfPairs(const std::string& name, const LogicalType& result) {
  using duckdb::AggregateFunction;
  duckdb::AggregateFunctionSet overloads(name);
  overloads.AddFunction(AggregateFunction(
      {LogicalType::ANY, WholeNumber()}, result, AggregateFunction::StateSize<Pairs>,
      AggregateFunction::StateInitialize<Pairs, OverPairs>, OverPairs::Update,
      AggregateFunction::StateCombine<Pairs, OverPairs>, AggregateFunction::StateFinalize<Pairs, Result, OverPairs>,
      duckdb::FunctionNullHandling::SPECIAL_HANDLING, OverPairs::UpdateOne));
  return overloads;
}

// Its arguments are the sum, the number of distinct pairs, and the number of distinct keys.
hugeint_t RequireOneValuePerKey(Row row) {
  if (row.Number(1) != row.Number(2)) RefuseHashes();
  return row.Get<hugeint_t>(0);
}

}  // namespace

void AddSymmetricSums(Rules& rules) {
  rules.OnWrittenStatement([](duckdb::SQLStatement& statement) { Walk{.expression = DropHashes}.Over(statement); });
  rules.Add(kIdentity, ResolveIdentity);
  // A HUGEINT, so that the cast after it refuses a sum of 39 digits.
  rules.Add(AggregateOfPairs<hugeint_t>("pg_sum_of_pairs", LogicalType::HUGEINT));
  rules.Add(AggregateOfPairs<int64_t>("pg_count_of_pairs", LogicalType::BIGINT));
  rules.Add(ByRow("pg_symmetric_sum", {LogicalType::HUGEINT, LogicalType::BIGINT, LogicalType::BIGINT},
                  LogicalType::HUGEINT, &RequireOneValuePerKey));
}

}  // namespace varve::sql::dialect
