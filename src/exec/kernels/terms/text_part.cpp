#include "exec/kernels/terms/text_part.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "exec/kernels/terms/calculator.h"
#include "exec/kernels/terms/text_search.h"

namespace varve::exec::kernels {
namespace {

using duckdb::Expression;
using sql::kernels::Slot;

bool ContinuesCharacter(char byte) { return (byte & 0xc0) == 0x80; }

// How many bytes the first `characters` take.
size_t BytesOf(std::string_view text, size_t characters) {
  const uint64_t high_bits = FirstWordOf(text) & 0x8080808080808080;
  if (characters <= static_cast<size_t>(std::countr_zero(high_bits)) / 8) return std::min(characters, text.size());
  if (characters >= text.size()) return text.size();
  size_t at = 0;
  for (; characters != 0 && at < text.size(); --characters) {
    ++at;
    while (at < text.size() && ContinuesCharacter(text[at])) ++at;
  }
  return at;
}

// 0 unless it is a positive constant.
size_t NumberOf(const Expression& expression) {
  const duckdb::Value* value = ValueOf(expression);
  const int64_t given =
      value != nullptr && value->type() == duckdb::LogicalType::BIGINT ? value->GetValue<int64_t>() : 0;
  return given > 0 && given < INT32_MAX ? given : 0;
}

bool IsTextColumn(const Expression& expression) {
  return sql::kernels::IsSlot(expression) && IsPlainText(expression.return_type);
}

}  // namespace

std::optional<TextPart> TextPart::For(const Expression& expression) {
  const duckdb::BoundFunctionExpression* call = AsCall(expression);
  if (call == nullptr) return ForField(expression);
  const auto& arguments = call->children;
  if (arguments.size() < 2 || !IsTextColumn(*arguments[0]) || NumberOf(*arguments[1]) == 0) return std::nullopt;
  const std::string& name = call->function.name;
  TextPart part;
  part.slot_ = Slot::Of(*arguments[0]);
  if (name == "left" || name == "right") {
    part.taken_ = NumberOf(*arguments[1]);
    part.from_end_ = name == "right";
    return part;
  }
  if (name != "substring" && name != "substr" && name != "substring_from") return std::nullopt;
  part.skipped_ = NumberOf(*arguments[1]) - 1;
  if (arguments.size() == 3) part.taken_ = NumberOf(*arguments[2]);
  return part.taken_ != 0 ? std::optional(std::move(part)) : std::nullopt;
}

// split_part is a macro around coalesce(string_split(text, delimiter)[number], '').
std::optional<TextPart> TextPart::ForField(const Expression& expression) {
  if (expression.GetExpressionType() != duckdb::ExpressionType::OPERATOR_COALESCE) return std::nullopt;
  const auto& choices = expression.Cast<duckdb::BoundOperatorExpression>().children;
  const duckdb::BoundFunctionExpression* item = AsCall(*choices[0]);
  if (choices.size() != 2 || item == nullptr || item->function.name != "array_extract") return std::nullopt;
  const duckdb::BoundFunctionExpression* split = AsCall(*item->children[0]);
  if (split == nullptr || split->function.name != "string_split" || !IsTextColumn(*split->children[0]))
    return std::nullopt;
  const duckdb::Value* otherwise = ValueOf(*choices[1]);
  const duckdb::Value* delimiter = ValueOf(*split->children[1]);
  if (otherwise == nullptr || delimiter == nullptr || !duckdb::StringValue::Get(*otherwise).empty() ||
      duckdb::StringValue::Get(*delimiter).empty() || NumberOf(*item->children[1]) == 0) {
    return std::nullopt;
  }
  TextPart part;
  part.slot_ = Slot::Of(*split->children[0]);
  part.skipped_ = NumberOf(*item->children[1]) - 1;
  part.delimiter_ = duckdb::StringValue::Get(*delimiter);
  return part;
}

std::optional<TextPart> TextPart::BeginningIn(const Expression& expression, Slot slot) {
  std::optional<TextPart> beginning;
  bool sees_more = false;
  const std::function<void(const Expression&)> visit = [&](const Expression& node) {
    if (std::optional<TextPart> part = For(node); part && part->slot_ == slot) {
      sees_more |= part->skipped_ != 0 || part->from_end_ || (beginning && beginning != part);
      beginning = std::move(part);
    } else if (sql::kernels::IsSlot(node)) {
      sees_more |= Slot::Of(node) == slot;
    } else {
      const bool tests_for_null = node.GetExpressionType() == duckdb::ExpressionType::OPERATOR_IS_NULL ||
                                  node.GetExpressionType() == duckdb::ExpressionType::OPERATOR_IS_NOT_NULL;
      duckdb::ExpressionIterator::EnumerateChildren(node, [&](const Expression& child) {
        if (!tests_for_null || !sql::kernels::IsSlot(child)) visit(child);
      });
    }
  };
  visit(expression);
  return sees_more ? std::nullopt : beginning;
}

inline std::string_view TextPart::Of(std::string_view text) const {
  if (!delimiter_.empty()) {
    for (size_t field = 0; field < skipped_; ++field) {
      const size_t end = text.find(delimiter_);
      if (end == std::string_view::npos) return text.substr(0, 0);
      text.remove_prefix(end + delimiter_.size());
    }
    return text.substr(0, text.find(delimiter_));
  }
  if (from_end_) {
    size_t at = text.size();
    for (size_t left = taken_; left != 0 && at != 0;) left -= ContinuesCharacter(text[--at]) ? 0 : 1;
    return text.substr(at);
  }
  text.remove_prefix(BytesOf(text, skipped_));
  return text.substr(0, BytesOf(text, taken_));
}

void TextPart::Cut(const columns::Strings& strings, const int64_t* indexes, size_t count, duckdb::Vector& out) const {
  auto* parts = duckdb::FlatVector::GetData<duckdb::string_t>(out);
  PrefetchStrings(strings, indexes, count);
  for (size_t i = 0; i < count; ++i) SetString(Of(strings[indexes[i]]), parts[i]);
}

std::optional<std::string_view> TextPart::DecidingPrefix(std::string_view text) const {
  const size_t size = Of(text).size();
  return size < text.size() ? std::optional(text.substr(0, size + delimiter_.size())) : std::nullopt;
}

}  // namespace varve::exec::kernels
