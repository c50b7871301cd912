#include "sql/syntax/query_shape.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <functional>

#include "sql/syntax/plain_tokens.h"

namespace varve::sql {
namespace {

using Kind = Token::Kind;
using Words = std::initializer_list<std::string_view>;

constexpr size_t kLongestStatement = 64 << 10;
// An open list is tested value by value. For a longer one, the optimiser's hash join is worth a plan of its own.
constexpr size_t kLongestList = 12;
// A letter for the condition's number follows it.
constexpr std::string_view kMark = "\x01open\x02";
constexpr char kFirstNumber = '0';

constexpr auto kTests = std::to_array<std::string_view>({"=", "<", ">", "<=", ">=", "<>", "!=", "between", "in"});

constexpr auto kIsWord = [](std::string_view text, std::string_view word) {
  return text.size() == word.size() && (text.empty() || (text[0] | ' ') == (word[0] | ' ')) &&
         absl::EqualsIgnoreCase(word, text);
};

std::string StandIn(std::string_view test, size_t number) {
  const std::string constant = '\'' + std::string(kMark) + static_cast<char>(kFirstNumber + number) + '\'';
  if (test == "between") return " between " + constant + " and " + constant + ' ';
  return test == "in" ? " in (" + constant + ')' : std::string(test) + ' ' + constant + ' ';
}

}  // namespace

class QueryShape::Finder {
 public:
  Finder(const PlainTokens& tokens, QueryShape& shape) : tokens_(tokens), shape_(shape) {}

  bool IsQuery() const { return Is(0, {"select", "with", "from", "("}); }

  void FindAll() {
    for (size_t i = 1; i < tokens_.spans.size(); ++i) {
      const auto test = std::ranges::find_if(kTests, std::bind_front(kIsWord, TextAt(i)));
      // As in WHERE 1 = 0, which decides the whole plan.
      if (test == kTests.end() || (IsValue(i - 1) && (i < 2 || KindAt(i - 2) == Kind::kWord || Is(i - 2, {"("}))))
        continue;
      // A summary by a column's sign serves that.
      if (Is(i + 1, {"0", "0.0", "0.00"}) && *test != "between") continue;
      found_ = {.test = *test};
      if (const std::optional<size_t> end = EndOfCondition(i + 1); end && EndsCondition(*end)) {
        Add(tokens_.spans[i].begin, tokens_.spans[*end - 1].end);
        i = *end;
      }
    }
  }

 private:
  std::string_view TextAt(size_t i) const {
    if (i >= tokens_.spans.size()) return {};
    return {tokens_.text.data() + tokens_.spans[i].begin, tokens_.spans[i].end - tokens_.spans[i].begin};
  }
  Kind KindAt(size_t i) const { return i < tokens_.spans.size() ? tokens_.spans[i].kind : Kind::kSymbol; }
  bool Is(size_t i, Words words) const { return std::ranges::any_of(words, std::bind_front(kIsWord, TextAt(i))); }
  bool IsValue(size_t i) const {
    return KindAt(i) == Kind::kString || KindAt(i) == Kind::kNumber || TextAt(i).starts_with('$');
  }

  // None of these binds more tightly than a comparison.
  bool EndsCondition(size_t i) const {
    return Is(i, {"",       ")",     ",",     "and",   "or",     "then",      "when",    "else",   "end",
                  "as",     "from",  "where", "group", "having", "order",     "limit",   "offset", "fetch",
                  "window", "union", "join",  "left",  "except", "intersect", "qualify", "inner",  "full"});
  }

  bool IsClock(size_t i) const {
    return Is(i + 1, {"("}) ? Is(i, {"now", "today", "transaction_timestamp", "statement_timestamp"})
                            : Is(i, {"current_timestamp", "current_date", "localtimestamp"});
  }

  // Whether the word seems to belong to the grammar, or to name a function, a type or a unit, and so no column.
  bool IsConstantWord(size_t i, size_t depth) const {
    if (Is(i, {"select"})) return depth > 0;
    if (Is(i, {"from"})) return Is(i - 3, {"extract"});
    if (Is(i + 1, {"("})) return !Is(i, {"values", "any", "all", "some", "over", "filter"});
    const bool names_type = Is(i - 1, {"::", "as"}) || Is(i, {"as"}) || KindAt(i + 1) == Kind::kString;
    const bool continues_phrase = Is(i, {"with", "without", "time", "zone", "precision"}) &&
                                  Is(i - 1, {"timestamp", "with", "without", "at", "time", "double"});
    const bool names_unit =
        Is(i - 2, {"extract"}) || Is(i + 1, {"=>"}) || (Is(i - 2, {"interval"}) && KindAt(i - 1) == Kind::kString);
    return names_type || continues_phrase || names_unit || IsClock(i) || (Is(i, {"at"}) && Is(i + 1, {"time"}));
  }

  // Of an expression that has values or the clock, and no column.
  std::optional<size_t> EndOfConstant(size_t i) {
    bool has_value = false;
    for (size_t depth = 0; depth > 0 || !EndsCondition(i); ++i) {
      if (i >= tokens_.spans.size() || KindAt(i) == Kind::kQuotedName) return std::nullopt;
      if (KindAt(i) == Kind::kWord && !IsConstantWord(i, depth)) return std::nullopt;
      depth = depth + Is(i, {"("}) - Is(i, {")"});
      has_value |= IsValue(i) || IsClock(i);
      found_.has_parameters |= TextAt(i).starts_with('$');
      found_.is_literal &= KindAt(i) != Kind::kWord || Is(i, {"text"});
    }
    return has_value ? std::optional(i) : std::nullopt;
  }

  std::optional<size_t> EndOfCondition(size_t i) {
    if (found_.test != "in") {
      const std::optional<size_t> end = EndOfConstant(i);
      if (!end || found_.test != "between") return end;
      return Is(*end, {"and"}) ? EndOfConstant(*end + 1) : std::nullopt;
    }
    std::optional<size_t> end = i;
    for (size_t count = 0; end && count < kLongestList && Is(*end, {count == 0 ? "(" : ","}); ++count) {
      end = EndOfConstant(*end + 1);
      if (end && Is(*end, {")"})) return *end + 1;
    }
    return std::nullopt;
  }

  void Add(size_t begin, size_t end) {
    found_.text = tokens_.text.substr(begin, end - begin);
    std::vector<Condition>& known = shape_.conditions_;
    const size_t number = std::ranges::find(known, found_.text, &Condition::text) - known.begin();
    if (number == kMostConditions) return;
    if (number == known.size()) known.push_back(std::move(found_));
    shape_.places_.push_back({begin, number});
  }

  const PlainTokens& tokens_;
  QueryShape& shape_;
  Condition found_;
};

std::optional<QueryShape> QueryShape::Of(std::string_view statement) {
  std::optional<PlainTokens> tokens = statement.size() <= kLongestStatement ? ReadPlainTokens(statement) : std::nullopt;
  if (!tokens) return std::nullopt;
  QueryShape shape;
  Finder finder(*tokens, shape);
  if (!finder.IsQuery()) return std::nullopt;
  finder.FindAll();
  shape.text_ = std::move(tokens->text);
  shape.begin_ = tokens->begin;
  shape.end_ = tokens->end;
  return shape;
}

std::optional<size_t> QueryShape::NumberIn(std::string_view constant) {
  if (constant.size() != kMark.size() + 1 || !constant.starts_with(kMark)) return std::nullopt;
  return static_cast<size_t>(constant.back() - kFirstNumber) % kMostConditions;
}

QueryShape::ConditionSet QueryShape::NumbersIn(std::string_view bytes) {
  ConditionSet numbers;
  for (size_t at = 0; (at = bytes.find(kMark, at)) != std::string_view::npos; ++at) {
    if (const auto number = NumberIn(bytes.substr(at, kMark.size() + 1))) numbers.set(*number);
  }
  return numbers;
}

std::string QueryShape::Text(ConditionSet closed) const {
  std::string text;
  text.reserve(text_.size() + places_.size() * 4 * kMark.size());
  size_t copied = 0;
  for (const auto [offset, number] : places_) {
    if (closed[number]) continue;
    text.append(text_, copied, offset - copied).append(StandIn(conditions_[number].test, number));
    copied = offset + conditions_[number].text.size();
  }
  text.append(text_, copied);
  return text;
}

}  // namespace varve::sql
