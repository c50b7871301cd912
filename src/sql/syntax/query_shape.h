#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace varve::sql {

// A query's text without its comments, and the places where it compares something with constants. It is found without
// parsing, so a place is only a guess until the parser has seen the shape's Text and the condition's, each by itself.
class QueryShape {
 public:
  static constexpr size_t kMostConditions = 64;
  using ConditionSet = std::bitset<kMostConditions>;  // By number.

  // All that follows the compared operand, such as `BETWEEN 1 AND 5`. Those with the same text are one condition.
  struct Condition {
    std::string text;
    std::string_view test;   // A comparison's symbol, "between" or "in".
    bool is_literal = true;  // It has no call or cast.
    bool has_parameters = false;
  };

  // Empty unless it is one query, all of whose tokens are of the common kinds.
  static std::optional<QueryShape> Of(std::string_view statement);

  // The number of the condition for which a string constant of Text stands.
  static std::optional<size_t> NumberIn(std::string_view constant);
  // Those whose constants are anywhere in these bytes.
  static ConditionSet NumbersIn(std::string_view bytes);

  // The constants of each condition that is not `closed` are replaced by a string that no query with a shape has.
  std::string Text(ConditionSet closed = {}) const;
  // It means what the statement does.
  const std::string& plain_text() const { return text_; }
  const std::vector<Condition>& conditions() const { return conditions_; }
  // The part of the statement from its first token up to its semicolon.
  std::string_view OwnPartOf(std::string_view statement) const { return statement.substr(begin_, end_ - begin_); }

 private:
  class Finder;
  struct Place {
    size_t offset = 0;
    size_t number = 0;
  };

  std::string text_;
  std::vector<Condition> conditions_;
  std::vector<Place> places_;  // In order.
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace varve::sql
