#include "sql/logical/clock.h"

#include <duckdb/common/type_visitor.hpp>

#include <algorithm>
#include <array>

#include "embedded/zoned_call.h"
#include "sql/logical/expression_parts.h"

namespace varve::sql {
namespace {

constexpr auto kClockFunctions =
    std::to_array<std::string_view>({"age", "current_localtime", "current_localtimestamp"});

}  // namespace

bool IsClockFunction(std::string_view name) { return std::ranges::contains(kClockFunctions, name); }

bool TakesTodaysOffset(const duckdb::Expression& expression) {
  return HasPart(expression, [](const duckdb::Expression& part) {
    return (part.GetExpressionClass() == duckdb::ExpressionClass::BOUND_CAST ||
            IsCallOf(part, std::array{"timezone"})) &&
           duckdb::TypeVisitor::Contains(part.return_type, duckdb::LogicalTypeId::TIME_TZ);
  });
}

bool ReadsClock(const duckdb::Expression& expression) {
  return TakesTodaysOffset(expression) || HasPart(expression, [](const duckdb::Expression& part) {
           const duckdb::Expression* zoned = embedded::CallInZone(part);
           return zoned ? ReadsClock(*zoned) : IsCallOf(part, kClockFunctions);
         });
}

}  // namespace varve::sql
