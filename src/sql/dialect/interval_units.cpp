#include "sql/dialect/interval_units.h"

#include <absl/strings/match.h>

#include <vector>

#include "base/error.h"
#include "sql/syntax/tokens.h"

namespace varve::sql::dialect {
namespace {

bool EndsSelectList(const TokenReader& reader) {
  return reader.AtEnd() || reader.AtAnyOf({")", ";", "from", "into", "where", "group", "having", "window", "order",
                                           "limit", "offset", "fetch", "union", "except", "intersect"});
}

bool AcceptUnitOfDuckDb(TokenReader& reader) {
  return reader.AcceptAnyOf({"years",   "months",      "days",         "hours",       "minutes",
                             "seconds", "millisecond", "milliseconds", "microsecond", "microseconds",
                             "week",    "weeks",       "quarter",      "quarters",    "decade",
                             "decades", "century",     "centuries",    "millennium",  "millennia"});
}

}  // namespace

void RefuseUnitsThatNameColumns(std::string_view text) {
  if (!absl::StrContainsIgnoreCase(text, "interval")) return;
  const std::vector<Token> tokens = Tokenize(text);
  std::vector<bool> is_select_list{false};  // For each open bracket.
  for (size_t i = 0; i < tokens.size(); ++i) {
    TokenReader reader({tokens.data() + i, tokens.size() - i}, text);
    if (reader.At({"distinct", "from"}) || reader.At({"within", "group"})) {
      ++i;
    } else if (reader.AtAnyOf({"(", "[", "{"})) {
      is_select_list.push_back(false);
    } else if (reader.AtAnyOf({")", "]", "}"}) && is_select_list.size() > 1) {
      is_select_list.pop_back();
    } else if (reader.At({"select"}) || EndsSelectList(reader)) {
      is_select_list.back() = reader.At({"select"});
    } else if (is_select_list.back() && reader.Accept({"interval"}) && reader.At(Token::Kind::kString)) {
      reader.Skip();
      if (AcceptUnitOfDuckDb(reader) && (reader.At({","}) || EndsSelectList(reader))) {
        throw Error(
            sqlstate::kNotSupported,
            "\"{0}\" could be the interval's unit or the column's name; put it inside the quotes, or write AS {0}",
            tokens[i + 2].text);
      }
    }
  }
}

}  // namespace varve::sql::dialect
