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

bool LooksLikeControl(std::string_view text) {
  constexpr auto kFirstWords =
      std::to_array<std::string_view>({"abort", "begin", "close", "commit", "deallocate", "discard", "end", "release",
                                       "reset", "rollback", "savepoint", "set", "start", "unlisten"});
  if (text.size() > kLongestQuickText) return false;
  text = absl::StripLeadingAsciiWhitespace(text);
  return std::ranges::any_of(kFirstWords,
                             [&](std::string_view word) { return absl::StartsWithIgnoreCase(text, word); });
}

}  // namespace varve::pgwire
