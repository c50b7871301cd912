#include "pgwire/control.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>

namespace varve::pgwire {
namespace {

constexpr size_t kLongestQuickText = 16 << 10;

template <typename... Bodies>
bool IsAnyOf(const sql::Statement& statement) {
  return (std::holds_alternative<Bodies>(statement.body) || ...);
}

}  // namespace

bool IsControl(const sql::Statement& statement, const Session& session) {
  if (IsAnyOf<sql::Commit>(statement)) return session.status() == TransactionStatus::kFailed || !session.has_writes();
  return IsAnyOf<sql::Begin, sql::Rollback, sql::Savepoint, sql::Set, sql::SetTransaction, sql::DiscardAll,
                 sql::DiscardPart, sql::CloseCursor, sql::Deallocate, sql::Unlisten>(statement);
}

bool MayBlock(const sql::Statement& control) {
  const auto* set = std::get_if<sql::Set>(&control.body);
  return set && set->value && (set->name == "warehouse" || set->name == "as_of");
}

std::string_view AfterLeadingComments(std::string_view text) {
  for (size_t depth = 0; !text.empty();) {
    size_t passed = 1;
    if (text.starts_with("/*") || (depth > 0 && text.starts_with("*/"))) {
      text.front() == '/' ? ++depth : --depth;
      passed = 2;
    } else if (depth == 0 && text.starts_with("--")) {
      passed = std::min(text.find_first_of("\r\n"), text.size());
    } else if (depth == 0 && !absl::ascii_isspace(text.front())) {
      break;
    }
    text.remove_prefix(passed);
  }
  return text;
}

bool LooksLikeControl(std::string_view text) {
  constexpr auto kFirstWords =
      std::to_array<std::string_view>({"abort", "begin", "close", "commit", "deallocate", "discard", "end", "release",
                                       "reset", "rollback", "savepoint", "set", "start", "unlisten"});
  if (text.size() > kLongestQuickText) return false;
  text = AfterLeadingComments(text);
  return std::ranges::any_of(kFirstWords,
                             [&](std::string_view word) { return absl::StartsWithIgnoreCase(text, word); });
}

}  // namespace varve::pgwire
