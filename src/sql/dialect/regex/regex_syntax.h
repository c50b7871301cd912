#pragma once

#include <string>
#include <string_view>
#include <vector>

// PostgreSQL's patterns in the syntax of RE2. What RE2 lacks, such as back references, is left for it to refuse.
namespace varve::sql::dialect {

struct Regex {
  // For RE2 with a dot that matches a line break.
  std::string pattern;
  bool is_global = false;
  // The pattern is these flags and then these tokens. Each is an atom, a parenthesis, a bar or a quantifier.
  std::string flags;
  std::vector<std::string> tokens;
};

// Throws 22023 for an unknown flag, and 0A000 for what RE2 would take in another sense.
Regex TranslateRegex(std::string_view pattern, std::string_view flags = {});

// For those who only ask whether there is a match.
std::string TranslateRegexToTest(std::string_view pattern, std::string_view flags = {});

// RE2 would see a boundary of a word at each letter beyond ASCII. So if a translated pattern has one, a text must pass
// the second function, which throws 0A000.
bool HasWordBoundary(std::string_view translated);
void RequireAsciiLetters(std::string_view text);

// Of SIMILAR TO. The part between two marks of `escape` and a double quote is the only group. Throws 22025.
std::string SimilarToRegex(std::string_view pattern, std::string_view escape);

}  // namespace varve::sql::dialect
