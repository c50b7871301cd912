#include "sql/dialect/regex/regex_syntax.h"

#include <duckdb/common/stop_point.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <unicode/uchar.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/error.h"
#include "re2/re2.h"

namespace varve::sql::dialect {
namespace {

using duckdb_re2::RE2;

constexpr const char* kBadEscape = "22025";

std::string_view TakeBytes(std::string_view& rest, size_t count) {
  const std::string_view taken = rest.substr(0, count);
  rest.remove_prefix(taken.size());
  return taken;
}

std::string_view TakeCharacter(std::string_view& rest) {
  size_t bytes = 1;
  while (bytes < rest.size() && (rest[bytes] & 0xC0) == 0x80) ++bytes;
  return TakeBytes(rest, bytes);
}

// What follows an opening bracket, with the closing one.
std::string_view TakeBracketed(std::string_view& rest) {
  size_t end = rest.starts_with('^') ? 1 : 0;
  if (rest.substr(end).starts_with(']')) ++end;
  while (end < rest.size() && rest[end] != ']') {
    duckdb::StopPoint();
    const size_t class_end = rest.substr(end).starts_with("[:") ? rest.find(":]", end) : std::string_view::npos;
    end = class_end != std::string_view::npos ? class_end + 2 : end + (rest[end] == '\\' ? 2 : 1);
  }
  return TakeBytes(rest, end + 1);
}

// RE2's own classes hold only ASCII. This takes one from `rest`, and gives its members as they stand in brackets.
std::optional<std::string_view> TakeClass(std::string_view& rest) {
  constexpr auto kClasses = std::to_array<std::pair<std::string_view, std::string_view>>({
      {R"(\w)", R"(_\pL\d)"},
      {"[:word:]", R"(_\pL\d)"},
      {"[:alnum:]", R"(\pL\d)"},
      {"[:alpha:]", R"(\pL)"},
      {"[:upper:]", R"(\p{Lu})"},
      {"[:lower:]", R"(\p{Ll})"},
      {R"(\s)", R"(\v\s\pZ)"},
      {"[:space:]", R"(\v\s\pZ)"},
      {"[:punct:]", R"(\pP\pS)"},
      {"[:print:]", R"(\PC)"},
  });
  for (const auto& [name, members] : kClasses) {
    if (absl::ConsumePrefix(&rest, name)) return members;
  }
  return std::nullopt;
}

bool IsWordCharacter(char c) { return absl::ascii_isalnum(c) || c == '_' || !absl::ascii_isascii(c); }

[[noreturn]] void Refuse(std::string_view what) {
  throw Error(sqlstate::kNotSupported, "in a regular expression, {} is not supported", what);
}

class Translator {
 public:
  Translator(std::string_view pattern, std::string_view flags) : rest_(pattern) {
    ReadFlags(flags);
    is_literal_ = is_literal_ || absl::ConsumePrefix(&rest_, "***=");
    if (is_literal_) return;
    absl::ConsumePrefix(&rest_, "***:");
    const size_t end = rest_.find_first_not_of("bceimnpqstwx", 2);
    if (rest_.starts_with("(?") && end != std::string_view::npos && rest_[end] == ')') {
      ReadFlags(TakeBytes(rest_, end + 1).substr(2, end - 2));
    }
  }

  Regex Translate() && {
    if (ignores_case_) out_ += "(?i)";
    if (anchors_lines_) out_ += "(?m)";
    if (stops_at_lines_) out_ += "(?-s)";
    Regex regex{.pattern = {}, .is_global = is_global_, .flags = out_, .tokens = {}};
    while (!rest_.empty()) {
      const size_t start = out_.size();
      is_literal_ ? AddLiteral() : AddNext();
      regex.tokens.push_back(out_.substr(start));
    }
    regex.pattern = std::move(out_);
    return regex;
  }

 private:
  void ReadFlags(std::string_view flags) {
    for (const char flag : flags) {
      if (flag == 'g') {
        is_global_ = true;
      } else if (flag == 'i' || flag == 'c') {
        ignores_case_ = flag == 'i';
      } else if (std::string_view("mnpsw").contains(flag)) {
        anchors_lines_ = flag != 's' && flag != 'p';
        stops_at_lines_ = flag != 's' && flag != 'w';
      } else if (flag == 'q' || flag == 'l') {
        is_literal_ = true;
      } else if (std::string_view("bex").contains(flag)) {
        Refuse(fmt::format("the flag {}", flag));
      } else if (flag != 't') {
        throw Error(sqlstate::kInvalidParameter, "\"{}\" are no flags of a regular expression", flags);
      }
    }
  }

  void AddLiteral() {
    if (absl::ascii_ispunct(rest_.front())) out_ += '\\';
    out_ += TakeCharacter(rest_);
  }

  void AddNext() {
    if (absl::ConsumePrefix(&rest_, "\\m") || absl::ConsumePrefix(&rest_, "[[:<:]]")) return AddWordStart();
    if (absl::ConsumePrefix(&rest_, "\\M") || absl::ConsumePrefix(&rest_, "[[:>:]]")) return AddWordEnd();
    if (absl::ConsumePrefix(&rest_, "\\w")) return AddBracketed("\\w]");
    if (absl::ConsumePrefix(&rest_, "\\W")) return AddBracketed("^\\w]");
    if (absl::ConsumePrefix(&rest_, "\\s")) return AddBracketed("\\s]");
    if (absl::ConsumePrefix(&rest_, "\\S")) return AddBracketed("^\\s]");
    if (absl::ConsumePrefix(&rest_, "\\")) return AddEscape(rest_);
    if (absl::ConsumePrefix(&rest_, "[")) return AddBracketed(TakeBracketed(rest_), stops_at_lines_);
    const bool is_bound = rest_.size() > 1 && rest_[0] == '{' && absl::ascii_isdigit(rest_[1]) && rest_.contains('}');
    if (is_bound || std::string_view("*+?").contains(rest_.front())) {
      return AddQuantifier(TakeBytes(rest_, is_bound ? rest_.find('}') + 1 : 1));
    }
    out_ += rest_.starts_with("(?") ? TakeBytes(rest_, rest_.starts_with("(?:") ? 3 : 2) : TakeCharacter(rest_);
  }

  void AddQuantifier(std::string_view quantifier) {
    const bool is_lazy = absl::ConsumePrefix(&rest_, "?");
    (out_ += quantifier) += is_lazy ? "?" : "";
  }

  // RE2 has one sign for both ends of a word, so what stands beside it must tell them apart.
  void AddWordStart() {
    const std::string_view next = rest_.substr(std::min(rest_.find_first_not_of("(?:"), rest_.size()));
    const std::string_view first = absl::StripPrefix(next, "[");
    if (!first.starts_with("\\w") && !first.starts_with("\\d") && (first.empty() || !IsWordCharacter(first[0]))) {
      Refuse("\\m before anything but a letter or digit");
    }
    out_ += "\\b";
  }

  void AddWordEnd() {
    const std::string_view last = std::string_view(out_).substr(0, out_.find_last_not_of(")+]}") + 1);
    if (last.empty() || !IsWordCharacter(last.back()) || last.ends_with("\\s") || last.ends_with("\\S") ||
        last.ends_with("\\W") || last.ends_with("\\D")) {
      Refuse("\\M after anything but a letter or digit");
    }
    out_ += "\\b";
  }

  void AddEscape(std::string_view& rest) {
    const std::string_view letter = TakeCharacter(rest);
    if (letter == "u" || letter == "U" || letter == "x") {
      const size_t digits = std::ranges::find_if_not(rest, absl::ascii_isxdigit) - rest.begin();
      out_ += fmt::format("\\x{{{}}}", TakeBytes(rest, letter == "x" ? digits : letter == "u" ? 4 : 8));
      return;
    }
    constexpr auto kRespelled = std::to_array<std::pair<std::string_view, std::string_view>>(
        {{"y", "b"}, {"Y", "B"}, {"b", "x08"}, {"B", "\\"}, {"Z", "z"}, {"e", "x1b"}});
    const auto* other = std::ranges::find(kRespelled, letter, [](const auto& pair) { return pair.first; });
    (out_ += '\\') += other == std::end(kRespelled) ? letter : other->second;
    if (letter == "0") out_ += TakeBytes(rest, std::min(rest.find_first_not_of("01234567"), 2UZ));
  }

  // Even where a written [^...] stops at lines, \W does not.
  void AddBracketed(std::string_view inside, bool stops_at_lines = false) {
    if (inside.contains("[.") || inside.contains("[=")) {
      if (inside.contains(".]") || inside.contains("=]")) Refuse("a collating element");
    }
    out_ += '[';
    if (stops_at_lines && absl::ConsumePrefix(&inside, "^")) {
      out_ += inside.starts_with(']') || inside.starts_with('-') ? "^\\n\\" : "^\\n";
    }
    while (!inside.empty()) {
      if (const auto members = TakeClass(inside)) {
        // Without case, each of these stands for any letter.
        const bool is_of_one_case = members == R"(\p{Lu})" || members == R"(\p{Ll})";
        out_ += ignores_case_ && is_of_one_case ? R"(\pL)" : *members;
      } else if (absl::ConsumePrefix(&inside, "\\")) {
        AddEscape(inside);
      } else {
        out_ += TakeCharacter(inside);
      }
    }
  }

  std::string_view rest_;
  std::string out_;
  bool is_global_ = false;
  bool is_literal_ = false;
  bool ignores_case_ = false;
  bool anchors_lines_ = false;
  bool stops_at_lines_ = false;
};

}  // namespace

Regex TranslateRegex(std::string_view pattern, std::string_view flags) {
  return Translator(pattern, flags).Translate();
}

// RE2's \b knows only ASCII. At a pattern's end, the character beside the word can be taken into the match instead.
bool HasWordBoundary(std::string_view translated) {
  for (size_t i = 0; i + 1 < translated.size(); ++i) {
    if (translated[i] != '\\') continue;
    if (absl::ascii_tolower(translated[++i]) == 'b') return true;
  }
  return false;
}

void RequireAsciiLetters(std::string_view text) {
  if (std::ranges::all_of(text, absl::ascii_isascii)) return;
  const icu::UnicodeString characters = icu::UnicodeString::fromUTF8(text);
  for (int32_t i = 0; i < characters.length(); ++i) {
    if (characters[i] > 0x7F && u_isalpha(characters.char32At(i))) {
      Refuse(R"(\y, \m or \M for text with letters beyond ASCII, except at the ends of a pattern of ~,)");
    }
  }
}

std::string TranslateRegexToTest(std::string_view pattern, std::string_view flags) {
  std::string regex = TranslateRegex(pattern, flags).pattern;
  if (!HasWordBoundary(regex)) return regex;
  // Beside a letter, a class of letters or a choice of words, a boundary at the pattern's end can be spelled out.
  const std::string word = R"((?:[\w\pL]|\\d|\[_\\pL\\d\]|\((?:\?:)?[\w\pL]+(?:[| ][\w\pL]+)*\)))";
  RE2::Replace(&regex, RE2(R"(([^\\])" + word + R"((?:\+|\{[1-9][\d,]*\})?)\\b$)"), R"(\1(?:$|[^_\\pL\\d]))");
  RE2::Replace(&regex, RE2(R"(^(\(\?i\)|)\\b()" + word + R"((?:[^*?{]|\{[1-9]|$)))"), R"(\1(?:^|[^_\\pL\\d])\2)");
  return regex;
}

std::string SimilarToRegex(std::string_view pattern, std::string_view escape) {
  if (std::string_view rest = escape; TakeCharacter(rest) != escape) {
    throw Error(kBadEscape, "an escape must be one character, or none");
  }
  std::string regex = "^(?:";
  size_t marks = 0;
  while (!pattern.empty()) {
    const std::string_view character = TakeCharacter(pattern);
    if (character == escape && absl::ConsumePrefix(&pattern, "\"")) {
      if (++marks > 2) throw Error(kBadEscape, "a pattern can mark only one part");
      // What precedes the marked part takes as little as it can, and that part as much.
      regex += marks == 1 ? "){1,1}?(" : "){1,1}(?:";
    } else if (character == escape) {
      if (!pattern.empty()) (regex += '\\') += TakeCharacter(pattern);
    } else if (character == "[") {
      (regex += '[') += TakeBracketed(pattern);
    } else if (character == "%") {
      regex += ".*";
    } else if (character == "_" || character == "(") {
      regex += character == "_" ? "." : "(?:";
    } else {
      (regex += std::string_view("\\.^$").contains(character) ? "\\" : "") += character;
    }
  }
  return regex + ")$";
}

}  // namespace varve::sql::dialect
