#include "exec/kernels/terms/text_capture.h"

#include <absl/strings/ascii.h>

#include <duckdb/planner/expression/list.hpp>

#include "exec/kernels/terms/calculator.h"
#include "exec/kernels/terms/text_search.h"

namespace varve::exec::kernels {
namespace {

constexpr size_t kMostPatternBytes = 200;
constexpr std::string_view kSpecial = R"(\^$.|?*+()[]{})";

bool Take(std::string_view& pattern, std::string_view front) {
  if (!pattern.starts_with(front)) return false;
  pattern.remove_prefix(front.size());
  return true;
}

std::optional<char> TakeCharacter(std::string_view& pattern) {
  const bool is_escaped = pattern.starts_with('\\');
  const size_t size = is_escaped ? 2 : 1;
  if (pattern.size() < size) return std::nullopt;
  const char character = pattern[size - 1];
  const bool is_special = kSpecial.contains(character);
  if (!absl::ascii_isprint(character) || (is_escaped ? !is_special && character != '/' : is_special))
    return std::nullopt;
  pattern.remove_prefix(size);
  return character;
}

std::optional<std::string_view> TextOf(const duckdb::Expression& expression) {
  const duckdb::Value* value = ValueOf(expression);
  if (value == nullptr || !IsPlainText(value->type())) return std::nullopt;
  return duckdb::StringValue::Get(*value);
}

}  // namespace

std::optional<TextCapture> TextCapture::For(const duckdb::Expression& expression) {
  const duckdb::BoundFunctionExpression* call = AsCall(expression);
  if (call == nullptr || call->children.size() < 2) return std::nullopt;
  const std::string& name = call->function.name;
  const sql::Expressions& arguments = call->children;
  const duckdb::Value* third = arguments.size() == 3 ? ValueOf(*arguments[2]) : nullptr;
  const bool replaces =
      (name == "regexp_replace" || name == "pg_regexp_replace") && third != nullptr && TextOf(*arguments[2]) == R"(\1)";
  const bool extracts = name == "regexp_extract" && third != nullptr && third->type().IsIntegral() && *third == 1;
  if (!replaces && !extracts && (name != "pg_regexp_group" || arguments.size() != 2)) return std::nullopt;
  std::string_view pattern = TextOf(*arguments[1]).value_or("");
  if (!sql::kernels::IsSlot(*arguments[0]) || !IsPlainText(arguments[0]->return_type) ||
      pattern.size() > kMostPatternBytes || !Take(pattern, "^")) {
    return std::nullopt;
  }
  TextCapture capture;
  capture.slot_ = sql::kernels::Slot::Of(*arguments[0]);
  while (!pattern.empty() && pattern != "$") {
    if (!capture.TakePiece(pattern)) return std::nullopt;
  }
  capture.reaches_end_ = !pattern.empty();
  // Otherwise a replacement would keep the rest, and PostgreSQL would look for a longer match.
  if ((!capture.reaches_end_ && !extracts) || std::ranges::count(capture.pieces_, true, &Piece::is_captured) != 1)
    return std::nullopt;
  return capture;
}

bool TextCapture::TakePiece(std::string_view& pattern) {
  Piece piece;
  if (Take(pattern, "(?:")) {
    while (const std::optional<char> character = TakeCharacter(pattern)) piece.literal += *character;
    if (piece.literal.empty() || !Take(pattern, ")")) return false;
  } else if (const std::optional<char> character = TakeCharacter(pattern)) {
    piece.literal = *character;
  } else {
    const bool is_captured = Take(pattern, "(");
    std::optional<Piece> run = TakeRun(pattern);
    if (!run || (is_captured && !Take(pattern, ")"))) return false;
    run->is_captured = is_captured;
    pieces_.push_back(*std::move(run));
    return true;
  }
  piece.is_optional = Take(pattern, "?");
  if (!piece.is_optional && !pieces_.empty() && !pieces_.back().literal.empty() && !pieces_.back().is_optional) {
    pieces_.back().literal += piece.literal;
  } else {
    pieces_.push_back(std::move(piece));
  }
  return true;
}

// A class names only ASCII characters, so it has either all the bytes of another character or none.
std::optional<TextCapture::Piece> TextCapture::TakeRun(std::string_view& pattern) {
  Piece run;
  run.is_dot = Take(pattern, ".");
  if (!run.is_dot) {
    if (!Take(pattern, "[")) return std::nullopt;
    const bool is_negated = Take(pattern, "^");
    const auto is_plain = [](char member) {
      return absl::ascii_isprint(member) && !std::string_view("[]\\-").contains(member);
    };
    char last = 0;
    for (; !pattern.empty() && is_plain(pattern[0]); pattern.remove_prefix(1)) {
      const char first = pattern[0];
      if (pattern.size() > 2 && pattern[1] == '-' && is_plain(pattern[2])) pattern.remove_prefix(2);
      last = pattern[0];
      // Such a class may be meant as a named one.
      if (last < first || (run.members.none() && !is_negated && std::string_view(":.=").contains(first)))
        return std::nullopt;
      for (char member = first; member <= last; ++member) run.members.set(member);
    }
    if (run.members.none() || !Take(pattern, "]")) return std::nullopt;
    if (is_negated && run.members.count() == 1) run.only_other = last;
    if (is_negated) run.members.flip();
  }
  run.is_optional = Take(pattern, "*");
  return run.is_optional || Take(pattern, "+") ? std::optional(run) : std::nullopt;
}

size_t TextCapture::Piece::RunAt(std::string_view text) const {
  if (is_dot) return text.size();
  if (only_other) return std::min(text.find(*only_other), text.size());
  return std::ranges::find_if(text, [this](uint8_t byte) { return !members[byte]; }) - text.begin();
}

std::optional<std::string_view> TextCapture::Of(std::string_view text) const {
  std::string_view captured;
  for (const Piece& piece : pieces_) {
    // The dialects differ in whether a dot matches a line's end.
    if (piece.is_dot && text.contains('\n')) return std::nullopt;
    const size_t bytes = piece.literal.empty()             ? piece.RunAt(text)
                         : text.starts_with(piece.literal) ? piece.literal.size()
                                                           : 0;
    if (bytes == 0 && !piece.is_optional) return std::nullopt;
    if (piece.is_captured) captured = text.substr(0, bytes);
    text.remove_prefix(bytes);
  }
  return text.empty() || !reaches_end_ ? std::optional(captured) : std::nullopt;
}

}  // namespace varve::exec::kernels
