#include "exec/kernels/terms/text_search.h"

#include <duckdb/planner/expression/list.hpp>

#include "exec/kernels/batches/values.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;

// Null unless they are a column and a constant that compare by their bytes.
const std::string* TextOf(const Expression& column, const Expression& constant) {
  if (!sql::kernels::IsSlot(column) || constant.GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) return nullptr;
  const duckdb::Value& value = constant.Cast<duckdb::BoundConstantExpression>().value;
  const bool fits = IsPlainText(column.return_type) && IsPlainText(value.type()) && !value.IsNull();
  return fits ? &duckdb::StringValue::Get(value) : nullptr;
}

// The first 8 bytes, in the order of the texts.
uint64_t HeadOf(std::string_view text) {
  const uint64_t bytes = std::byteswap(FirstWordOf(text));
  return text.size() < sizeof(bytes) ? bytes & ~(UINT64_MAX >> 8 * text.size()) : bytes;
}

}  // namespace

bool IsPlainText(const duckdb::LogicalType& type) {
  return type.id() == duckdb::LogicalTypeId::VARCHAR && duckdb::StringType::GetCollation(type).empty();
}

std::optional<TextSearch> TextSearch::For(const Expression& filter) {
  TextSearch search;
  return search.Add(filter) ? std::optional(std::move(search)) : std::nullopt;
}

bool TextSearch::Add(const Expression& filter) {
  if (filter.GetExpressionType() == ExpressionType::CONJUNCTION_OR) {
    return std::ranges::all_of(filter.Cast<duckdb::BoundConjunctionExpression>().children,
                               [&](const sql::ExpressionPtr& part) { return Add(*part); });
  }
  if (filter.GetExpressionType() == ExpressionType::COMPARE_IN) {
    const auto& operands = filter.Cast<duckdb::BoundOperatorExpression>().children;
    return std::ranges::all_of(operands | std::views::drop(1), [&](const sql::ExpressionPtr& value) {
      return AddComparison(ExpressionType::COMPARE_EQUAL, *operands[0], *value);
    });
  }
  if (filter.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
    const auto& call = filter.Cast<duckdb::BoundFunctionExpression>();
    return call.function.name == "prefix" && AddPrefix(*call.children[0], *call.children[1]);
  }
  if (filter.GetExpressionClass() != ExpressionClass::BOUND_COMPARISON) return false;
  const auto& comparison = filter.Cast<duckdb::BoundComparisonExpression>();
  return AddComparison(filter.GetExpressionType(), *comparison.left, *comparison.right);
}

bool TextSearch::AddComparison(ExpressionType comparison, const Expression& column, const Expression& constant) {
  const std::string* text = TextOf(column, constant);
  if (text == nullptr) return false;
  using enum ExpressionType;
  const auto is_any = [&](auto... kinds) { return ((comparison == kinds) || ...); };
  const size_t known = ranges_.size();
  const std::string next = *text + '\0';
  if (is_any(COMPARE_NOTEQUAL, COMPARE_LESSTHAN, COMPARE_LESSTHANOREQUALTO)) ranges_.push_back({"", *text});
  if (is_any(COMPARE_EQUAL, COMPARE_LESSTHANOREQUALTO, COMPARE_GREATERTHANOREQUALTO)) ranges_.push_back({*text, next});
  if (is_any(COMPARE_NOTEQUAL, COMPARE_GREATERTHAN, COMPARE_GREATERTHANOREQUALTO)) ranges_.push_back({next, {}});
  return ranges_.size() > known;
}

bool TextSearch::AddPrefix(const Expression& column, const Expression& constant) {
  const std::string* text = TextOf(column, constant);
  if (text != nullptr) ranges_.push_back({*text, *text + '\xff'});  // UTF-8 has no such byte.
  return text != nullptr;
}

void TextSearch::Keep(const columns::Column& column, RowMask& mask) const {
  const auto head_of = [](const std::string& text) { return HeadOf({(text + std::string(8, 0)).data(), text.size()}); };
  std::vector<std::pair<uint64_t, uint64_t>> heads;
  heads.reserve(ranges_.size());
  for (const Range& range : ranges_)
    heads.emplace_back(head_of(range.from), range.until ? head_of(*range.until) : UINT64_MAX);
  mask.KeepValid(column);
  mask.KeepIf([&, strings = column.strings](size_t row) {
    const std::string_view text = strings[row];
    const uint64_t head = HeadOf(text);
    bool passes = false;
    for (size_t i = 0; i < heads.size(); ++i) {
      const auto [low, high] = heads[i];
      if (head != low && head != high) [[likely]] {
        passes |= head - low < high - low;
      } else {
        passes |= text >= ranges_[i].from && (!ranges_[i].until || text < *ranges_[i].until);
      }
    }
    return passes;
  });
}

void TextSearch::Mark(const columns::Strings& dictionary, std::vector<uint64_t>& bits) const {
  const auto first_from = [&](std::string_view text) {
    const auto codes = std::views::iota(0U, dictionary.count);
    return std::ranges::partition_point(codes, [&](uint32_t code) { return dictionary[code] < text; }) - codes.begin();
  };
  bits.assign(dictionary.count / 64 + 1, 0);
  for (const Range& range : ranges_) {
    FillBits(bits.data(), first_from(range.from), range.until ? first_from(*range.until) : dictionary.count, true);
  }
}

}  // namespace varve::exec::kernels
