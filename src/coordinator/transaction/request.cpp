#include "coordinator/transaction/request.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/crypto.h"
#include "base/hash.h"
#include "pgtypes/oids.h"
#include "sql/engine/engine.h"
#include "sql/search_path.h"

namespace varve::coordinator {
namespace {

// As many as a stored verifier takes, so that the digest is no shorter way to a password.
constexpr int kPasswordRounds = 4096;
constexpr size_t kHashBytes = 32;

void Extend(std::string& hash, std::string_view bytes) { hash = Sha256(hash + Sha256(bytes)); }

// A statement's text does not show it.
const std::string* PasswordOf(const sql::Statement& statement) {
  const auto* definition = std::get_if<sql::Definition>(&statement.body);
  const auto* user = definition ? std::get_if<sql::ChangeUser>(&definition->action) : nullptr;
  return user && user->password ? &*user->password : nullptr;
}

}  // namespace

std::string Request::Write::SearchPath() const {
  return fmt::to_string(fmt::join(sql::ParseSearchPath(settings.at(sql::kSearchPathSetting)), ", "));
}

Request::Request(std::string id, const catalog::Principal& user)
    : id_(std::move(id)), meaning_(fmt::format("{}:{}", user.id, user.name)) {}

void Request::Add(const Write& write) {
  if (id_.empty()) return;
  const sql::Statement& statement = write.statement;
  ++writes_;
  std::string content = fmt::format("{}:{}", statement.text.size(), statement.text);
  std::string types;
  for (const pgtypes::Parameter& parameter : write.parameters) {
    content += parameter.bytes ? fmt::format("{}:{}", parameter.bytes->size(), *parameter.bytes) : "-";
    // As the client sent it, whether or not it had asked for the type on this connection.
    const bool is_text = parameter.format == pgtypes::Format::kText;
    const bool is_open = is_text && pgtypes::oid::IsOpen(parameter.type);
    if (parameter.bytes) types += fmt::format("{}:{},", is_open ? 0 : parameter.type, is_text);
  }
  Extend(content_, content + write.files);
  Extend(old_content_, content + write.files_by_content);
  Extend(meaning_, types);
  Extend(meaning_, write.SearchPath());
  Extend(meaning_, write.settings.at(sql::kTimeZoneSetting));
  // DuckDB's adds nothing, so that the digests of releases without dialects stay as they are.
  if (statement.dialect != sql::Dialect::kDuckDb) Extend(meaning_, sql::NameOf(statement.dialect));
  if (const std::string* password = PasswordOf(statement)) {
    Extend(meaning_, StretchPassword(*password, Sha256(id_ + content_ + meaning_), kPasswordRounds));
  }
}

TryRecord::Place Request::place() const { return {writes_, HashBytes(content_ + meaning_)}; }

std::string Request::Digest(const std::string& only_schema) const {
  return content_ + meaning_ + (only_schema.empty() ? "" : Sha256(only_schema));
}

bool Request::Repeats(const catalog::KnownRequest& first, const std::string& temporary_schema) const {
  return std::ranges::contains(std::array{content_, old_content_, Digest(""), Digest(temporary_schema)}, first.digest);
}

bool Request::IsOfAnotherSession(const catalog::KnownRequest& first, const std::string& temporary_schema) {
  return first.digest.size() == 3 * kHashBytes && !first.digest.ends_with(Sha256(temporary_schema));
}

bool Request::BeginsToRepeat(const catalog::KnownRequest& first, const std::string& temporary_schema) const {
  if (writes_ == 0 || IsOfAnotherSession(first, temporary_schema)) return false;
  if (first.later_milestones && TryRecord::IsAmong(*first.later_milestones, place())) return true;
  const uint64_t milestone = place().milestone;
  return first.digest.starts_with(Digest("")) || std::ranges::contains(first.trace->milestones(), milestone) ||
         std::ranges::contains(first.trace->figures(), milestone, &catalog::pb::RequestTrace::Figure::statement);
}

bool Request::BeginsAsUndone(const catalog::KnownRequest& first, const std::string& temporary_schema) const {
  return !IsOfAnotherSession(first, temporary_schema) &&
         std::ranges::contains(first.trace->milestones(), TryRecord::Undone(place().milestone));
}

bool Request::HasContentOf(const catalog::KnownRequest& first) const {
  return writes_ > 0 && first.digest.starts_with(content_);
}

bool Request::IsOfEarlierRelease(const catalog::KnownRequest& first) { return first.digest.size() == kHashBytes; }

}  // namespace varve::coordinator
