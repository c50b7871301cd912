#include "sql/parse/clauses.h"

#include "embedded/instance.h"
#include "sql/syntax/tokens.h"

namespace varve::sql {

std::optional<std::string> CopyDestination(const Statement& copy) {
  return embedded::IntoDuckDb([&]() -> std::optional<std::string> {
    const std::vector<Token> tokens = Tokenize(copy.text);
    TokenReader reader(tokens, copy.text);
    reader.Expect({"copy"});
    do reader.Skip();
    while (reader.Accept({"."}));
    if (reader.At({"("})) reader.Skip();
    reader.Expect({"to"});
    if (reader.At({"stdout"})) return std::nullopt;
    return reader.Value();
  });
}

bool IsWithHold(const Statement& declare) {
  return embedded::IntoDuckDb([&] {
    const std::vector<Token> tokens = Tokenize(declare.text);
    TokenReader reader(tokens, declare.text);
    reader.Expect({"declare"});
    reader.Name();
    while (!reader.Accept({"cursor"})) reader.Skip();
    return reader.At({"with", "hold"});
  });
}

}  // namespace varve::sql
