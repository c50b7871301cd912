#include "sql/summary/rates.h"

#include <duckdb/common/types/decimal.hpp>

#include <algorithm>
#include <array>

#include "sql/dialect/numbers/names.h"
#include "sql/logical/expression_parts.h"
#include "sql/summary/choices.h"
#include "sql/summary/expression_text.h"

namespace varve::sql {
namespace {

// A cell's sum of narrow amounts is a BIGINT at most.
constexpr int kDigitsOfSum = 19;

struct Digits {
  int width = 0;
  int scale = 0;
};

std::optional<Digits> DigitsOf(const duckdb::LogicalType& type) {
  uint8_t width = 0;
  uint8_t scale = 0;
  const bool is_exact = type.id() == duckdb::LogicalTypeId::DECIMAL || (type.IsIntegral() && !type.IsUnsigned());
  if (type.HasAlias() || !is_exact || !type.GetDecimalProperties(width, scale)) return std::nullopt;
  return Digits{width, scale};
}

}  // namespace

std::optional<RatedAmount> AsRatedAmount(const duckdb::Expression& product, duckdb::LogicalGet& facts) {
  if (!IsCallOf(product, std::array{"*", dialect::kNumericMultiply}) ||
      product.return_type.id() != duckdb::LogicalTypeId::DECIMAL)
    return std::nullopt;
  const Expressions& factors = product.Cast<duckdb::BoundFunctionExpression>().children;
  for (const size_t first : {0, 1}) {
    const duckdb::Expression& amount = WithoutWidening(*factors.at(first));
    const duckdb::Expression& rate = WithoutWidening(*factors.at(1 - first));
    const Bindings of_rate = ColumnsUsedBy(rate);
    if (of_rate.empty() || std::ranges::contains(of_rate, facts.table_index, &duckdb::ColumnBinding::table_index) ||
        amount.IsFoldable() || DividesUnguarded(amount) || !TextOf(amount, facts))
      continue;
    const auto [one, other, both] =
        std::array{DigitsOf(amount.return_type), DigitsOf(rate.return_type), DigitsOf(product.return_type)};
    if (one && other && both && both->scale == one->scale + other->scale && one->width + other->width <= both->width &&
        one->width <= kDigitsOfSum && kDigitsOfSum + other->width <= duckdb::Decimal::MAX_WIDTH_DECIMAL)
      return RatedAmount{&amount, &rate};
  }
  return std::nullopt;
}

}  // namespace varve::sql
