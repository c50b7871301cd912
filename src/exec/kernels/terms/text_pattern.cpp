#include "exec/kernels/terms/text_pattern.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <duckdb/planner/expression/list.hpp>

#include "exec/kernels/terms/calculator.h"
#include "exec/kernels/terms/text_search.h"
#include "sql/dialect/kernel_names.h"

namespace varve::exec::kernels {
namespace {

using duckdb::BoundFunctionExpression;
using duckdb::Expression;

// A search may compare the whole pattern at each byte, and sees no cancel. DuckDB's does.
constexpr size_t kMostPatternBytes = 64;

// The only others whose lower or upper case is ASCII: dotted and dotless i, long s, and the Kelvin sign.
constexpr std::array<std::pair<std::string_view, std::string_view>, 4> kLookalikes = {
    {{"iI", "\u0130"}, {"iI", "\u0131"}, {"sS", "\u017f"}, {"kK", "\u212a"}}};

}  // namespace

std::optional<TextPattern> TextPattern::For(const Expression& expression) {
  const BoundFunctionExpression* call = AsCall(expression);
  if (call == nullptr || call->children.size() != 2) return std::nullopt;
  const duckdb::Value* constant = ValueOf(*call->children[1]);
  if (constant == nullptr || !IsPlainText(constant->type())) return std::nullopt;
  const std::string& text = duckdb::StringValue::Get(*constant);
  if (text.size() > kMostPatternBytes) return std::nullopt;
  TextPattern pattern;
  const Expression* column = call->children[0].get();
  if (const BoundFunctionExpression* recased = AsCall(*column)) {
    const std::string& name = recased->function.name;
    pattern.ignores_case_ = (name == "lower" && text == absl::AsciiStrToLower(text)) ||
                            ((name == "upper" || name == sql::dialect::kUpper) && text == absl::AsciiStrToUpper(text));
    if (pattern.ignores_case_) column = recased->children[0].get();
  }
  if (!sql::kernels::IsSlot(*column) || !IsPlainText(column->return_type)) return std::nullopt;
  pattern.slot_ = sql::kernels::Slot::Of(*column);
  return pattern.SetPattern(call->function.name, text) ? std::optional(std::move(pattern)) : std::nullopt;
}

bool TextPattern::SetPattern(const std::string& function, const std::string& text) {
  needle_ = text;
  if (function == "contains") {
    pieces_ = {"", text, ""};
  } else if (function == "prefix" || function == "starts_with") {
    pieces_ = {text, ""};
  } else if (function == "suffix" || function == "ends_with") {
    pieces_ = {"", text};
  } else if (std::ranges::contains(std::array{"~~", "!~~", "~~*", "!~~*"}, function) && !text.contains('\\')) {
    pieces_ = absl::StrSplit(text, '%');
    const std::vector<std::string> literals = absl::StrSplit(text, absl::ByAnyChar("%_"));
    needle_ = std::ranges::max(literals, {}, &std::string::size);
    has_wildcards_ = text.contains('_');
    negates_ = function.starts_with('!');
    ignores_case_ |= function.ends_with('*');
  }
  return !pieces_.empty() && !needle_.empty() && (!ignores_case_ || std::ranges::all_of(text, absl::ascii_isascii));
}

// Moves `at` past it.
bool TextPattern::IsAt(std::string_view text, size_t& at, std::string_view piece) const {
  const auto continues_character = [&](size_t place) { return place < text.size() && (text[place] & 0xc0) == 0x80; };
  if (continues_character(at) && !piece.empty()) return false;
  for (const char wanted : piece) {
    if (at == text.size()) return false;
    const char found = text[at++];
    if (wanted == '_' && has_wildcards_) {
      while (continues_character(at)) ++at;
    } else if (found != wanted && !(ignores_case_ && absl::ascii_tolower(found) == absl::ascii_tolower(wanted))) {
      return false;
    }
  }
  return true;
}

bool TextPattern::Matches(std::string_view text) const {
  size_t at = 0;
  if (!IsAt(text, at, pieces_.front())) return false;
  if (pieces_.size() == 1) return at == text.size();
  for (const std::string& piece : pieces_ | std::views::drop(1)) {
    const bool is_last = &piece == &pieces_.back();
    if (!is_last && !has_wildcards_ && !ignores_case_) {
      const size_t found = text.find(piece, at);
      if (found == std::string_view::npos) return false;
      at = found + piece.size();
      continue;
    }
    size_t start = at;
    if (is_last && !(has_wildcards_ && piece.contains('_')))
      start = std::max(at, text.size() - std::min(text.size(), piece.size()));
    for (at = start; !IsAt(text, at, piece) || (is_last && at != text.size()); at = start) {
      if (++start > text.size()) return false;
    }
  }
  return true;
}

bool TextPattern::Match(const columns::Strings& strings, int64_t* flags) const {
  const auto find = [&](std::string_view needle, bool ignores_case) {
    return simd::FindInStrings(strings.bytes, strings.offsets, strings.count, needle, ignores_case, flags);
  };
  for (const auto& [letters, lookalike] : kLookalikes) {
    const auto has_letter = [&](const std::string& piece) { return piece.find_first_of(letters) != std::string::npos; };
    if (ignores_case_ && std::ranges::any_of(pieces_, has_letter) && find(lookalike, false)) return false;
  }
  const bool is_needle = pieces_.size() == 3 && pieces_[0].empty() && pieces_[1] == needle_ && pieces_[2].empty();
  if (find(needle_, ignores_case_) && !is_needle) {
    for (size_t i = 0; i < strings.count; ++i) {
      if (flags[i] != 0) flags[i] = Matches(strings[i]) ? 1 : 0;
    }
  }
  for (size_t i = 0; negates_ && i < strings.count; ++i) flags[i] ^= 1;
  return true;
}

}  // namespace varve::exec::kernels
