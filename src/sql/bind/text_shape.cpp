#include "sql/bind/text_shape.h"

#include <algorithm>
#include <ranges>

#include "pgtypes/dimensions.h"
#include "sql/dialect/binding.h"
#include "sql/dialect/nested_spaces.h"

namespace varve::sql {
namespace {

using dialect::Spaces;
using duckdb::LogicalType;

Shapes FieldOfEach(const Shapes& rows, size_t place) {
  return {std::from_range, rows | std::views::transform([&](const TextShape& row) { return row.Field(place); })};
}

// Says what becomes of one text. It is given the part of each shape that stands for that text.
using Decide = Spaces (*)(const Shapes& parts);

void DecideEach(const LogicalType& type, const Shapes& shapes, Decide decide, std::string& decisions) {
  if (type.id() == duckdb::LogicalTypeId::LIST) {
    DecideEach(duckdb::ListType::GetChildType(type), shapes, decide, decisions);
  } else if (type.id() == duckdb::LogicalTypeId::STRUCT) {
    for (const auto [place, field] : duckdb::StructType::GetChildTypes(type) | std::views::enumerate)
      DecideEach(field.second, FieldOfEach(shapes, place), decide, decisions);
  } else {
    decisions += std::to_underlying(dialect::IsText(type) ? decide(shapes) : Spaces::kKept);
  }
}

ExpressionPtr WithSpaces(duckdb::ClientContext& connection, ExpressionPtr value, const Shapes& shapes, Decide decide) {
  std::string decisions;
  DecideEach(value->return_type, shapes, decide, decisions);
  if (decisions.find_first_not_of(std::to_underlying(Spaces::kKept)) == std::string::npos) return value;
  return dialect::BindCall(connection, dialect::kNestedSpaces, std::move(value), dialect::BindConstant(decisions));
}

}  // namespace

TextShape TextShape::Field(size_t place) const {
  return place < fields.size() ? fields[place] : TextShape{.is_literal = is_literal, .has_value = has_value};
}

bool TextShape::HasChar() const { return length.is_padded || std::ranges::any_of(fields, &TextShape::HasChar); }

bool TextShape::HasBpchar() const { return length == kBpchar || std::ranges::any_of(fields, &TextShape::HasBpchar); }

TextShape TextShape::Settled() const {
  return {.length = length,
          .has_spaces = has_spaces,
          .is_declared = is_declared,
          .fields = {std::from_range, fields | std::views::transform(&TextShape::Settled)}};
}

bool TextShape::IsHeldLike(const TextShape& other) const {
  if (!HasChar() && !other.HasChar()) return true;
  return length == other.length && std::ranges::equal(fields, other.fields, &TextShape::IsHeldLike);
}

embedded::TextLength TextShape::LengthAsColumn(const LogicalType& type) const {
  if (!dialect::IsText(pgtypes::InnermostElement(type))) return {};
  if (!length || is_declared) return length;
  return {embedded::TextLength::kAny, length.is_padded};
}

TextShape CommonShape(const Shapes& alternatives) {
  const auto first = std::ranges::find(alternatives, false, &TextShape::is_literal);
  TextShape common{.is_literal = first == alternatives.end(),
                   .has_value = std::ranges::any_of(alternatives, &TextShape::has_value),
                   .is_declared = std::ranges::all_of(alternatives, &TextShape::is_declared)};
  size_t fields = 0;
  for (const TextShape& alternative : alternatives) fields = std::max(fields, alternative.fields.size());
  for (size_t place = 0; place < fields; ++place)
    common.fields.push_back(CommonShape(FieldOfEach(alternatives, place)));
  if (common.is_literal || !first->length) return common;
  common.length = first->length;
  for (const TextShape& other : alternatives) {
    if (other.length == first->length) continue;
    common.is_declared = false;
    if (other.has_value) common.length.characters = embedded::TextLength::kAny;
  }
  return common;
}

TextShape TakenOut(const TextShape& inside, const duckdb::LogicalType& type) {
  if (!dialect::IsText(type) && !type.IsNested()) return {};
  TextShape shape = inside.Settled();
  shape.has_spaces = dialect::IsText(type) && shape.length.is_padded;
  return shape;
}

ExpressionPtr Converted(duckdb::ClientContext& connection, ExpressionPtr value, const TextShape& shape,
                        const TextShape& wanted) {
  return WithSpaces(connection, std::move(value), {shape, wanted}, [](const Shapes& parts) {
    return parts[0].length.is_padded && !parts[1].length.is_padded ? Spaces::kDropped : Spaces::kKept;
  });
}

ExpressionPtr RequiredUnpadded(duckdb::ClientContext& connection, ExpressionPtr value, const TextShape& shape) {
  return WithSpaces(connection, std::move(value), {shape},
                    [](const Shapes& parts) { return parts[0].length.is_padded ? Spaces::kRefused : Spaces::kKept; });
}

ExpressionPtr AsCompared(duckdb::ClientContext& connection, ExpressionPtr value, const TextShape& shape,
                         const Shapes& all) {
  Shapes shapes = all;
  shapes.push_back(shape);
  return WithSpaces(connection, std::move(value), shapes, [](const Shapes& parts) {
    // Only text keeps its spaces beside a char.
    return !parts.back().IsPlainText() && std::ranges::any_of(parts, &TextShape::HasChar) ? Spaces::kDropped
                                                                                          : Spaces::kKept;
  });
}

}  // namespace varve::sql
