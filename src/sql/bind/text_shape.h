#pragma once

#include <vector>

#include "embedded/text_length.h"
#include "sql/logical/plan_tree.h"

namespace varve::sql {

// A char of no one length.
inline constexpr embedded::TextLength kBpchar{embedded::TextLength::kAny, true};

// The types of the texts in a value. An array has the shape of its elements.
//
// A char on its own is held without its trailing spaces, and one inside an array or a row is held with them.
struct TextShape {
  TextShape Field(size_t place) const;
  bool IsPlainText() const { return !length && !is_literal; }
  bool HasChar() const;
  // Whether equal values may differ in their padding.
  bool HasBpchar() const;
  // As a column's, which is no literal.
  TextShape Settled() const;
  bool IsHeldLike(const TextShape& other) const;
  // Of the column that a table or a view makes of such a value.
  embedded::TextLength LengthAsColumn(const duckdb::LogicalType& type) const;

  embedded::TextLength length = {};
  bool is_literal = false;
  bool has_value = true;               // NULL has no say in a common length.
  bool has_spaces = false;             // It has just left an array or a row, and still has its padding.
  bool is_declared = true;             // False if its values only happen to have this length.
  std::vector<TextShape> fields = {};  // Of a row. Empty if they are all plain text, or all literals.
};

using Shapes = std::vector<TextShape>;

// Of the operands of a choice, the sides of a set operation or the rows of VALUES. The first that is no literal says
// whether all are char, varchar or text.
TextShape CommonShape(const std::vector<TextShape>& alternatives);

// Of an element or a field of that type, once it has left its array or row.
TextShape TakenOut(const TextShape& inside, const duckdb::LogicalType& type);

// Each of these takes an array or a row of the given shape.

// Drops the padding of the chars that are none in `wanted`.
ExpressionPtr Converted(duckdb::ClientContext& connection, ExpressionPtr value, const TextShape& shape,
                        const TextShape& wanted);
// Fails when it runs if any of its chars has padding.
ExpressionPtr RequiredUnpadded(duckdb::ClientContext& connection, ExpressionPtr value, const TextShape& shape);
// Drops the trailing spaces that do not count in a comparison among values of the shapes `all`.
ExpressionPtr AsCompared(duckdb::ClientContext& connection, ExpressionPtr value, const TextShape& shape,
                         const std::vector<TextShape>& all);

}  // namespace varve::sql
