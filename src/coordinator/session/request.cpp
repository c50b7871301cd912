#include "coordinator/session/request.h"

#include <ranges>
#include <set>

#include "base/crypto.h"
#include "base/error.h"
#include "base/hash.h"
#include "catalog/names.h"
#include "pgtypes/oids.h"
#include "sql/engine/engine.h"

namespace varve::coordinator {
namespace {

// As many as a stored verifier takes, so that the digest is no shorter way to a password.
constexpr int kPasswordRounds = 4096;

void Extend(std::string& hash, std::string_view bytes) { hash = Sha256(hash + Sha256(bytes)); }

// A statement's text does not show it.
const std::string* PasswordOf(const sql::Statement& statement) {
  const auto* definition = std::get_if<sql::Definition>(&statement.body);
  const auto* user = definition ? std::get_if<sql::ChangeUser>(&definition->action) : nullptr;
  return user && user->password ? &*user->password : nullptr;
}

}  // namespace

Request::Request(std::string id, const catalog::Principal& user)
    : id_(std::move(id)), meaning_(fmt::format("{}:{}", user.id, user.name)) {}

void Request::Add(const sql::Statement& statement, std::span<const pgtypes::Parameter> parameters, const Files& files,
                  const std::map<std::string, std::string>& settings) {
  if (id_.empty()) return;
  ++writes_;
  std::string content = fmt::format("{}:{}", statement.text.size(), statement.text);
  std::string types;
  for (const pgtypes::Parameter& parameter : parameters) {
    content += parameter.bytes ? fmt::format("{}:{}", parameter.bytes->size(), *parameter.bytes) : "-";
    // As the client sent it, whether or not it had asked for the type on this connection.
    const bool is_text = parameter.format == pgtypes::Format::kText;
    const bool is_open = is_text && (parameter.described != 0 || pgtypes::oid::IsOpen(parameter.type));
    if (parameter.bytes) types += fmt::format("{}:{},", is_open ? 0 : parameter.type, is_text);
  }
  Extend(content_, content + files.digest);
  Extend(old_content_, content + files.of_content);
  if (first_ && IsOfEarlierRelease(*first_)) old_steps_.push_back(Sha256(content + files.digest));
  Extend(meaning_, types);
  for (const char* name : {"search_path", sql::kTimeZoneSetting}) Extend(meaning_, settings.at(name));
  // DuckDB's adds nothing, so that the digests of releases without dialects stay as they are.
  if (statement.dialect != sql::Dialect::kDuckDb) Extend(meaning_, sql::NameOf(statement.dialect));
  if (const std::string* password = PasswordOf(statement)) {
    Extend(meaning_, StretchPassword(*password, Sha256(id_ + content_ + meaning_), kPasswordRounds));
  }
}

void Request::NoteTemporaryTable() {
  if (!old_steps_.empty()) old_steps_.emplace_back();
}

bool Request::RepeatsWithOldSchema(const catalog::KnownRequest& first,
                                   const std::function<std::vector<catalog::HistoryEntry>()>& history) const {
  if (!std::ranges::contains(old_steps_, "")) return false;
  std::set<std::string> tried;
  for (const catalog::HistoryEntry& entry : history() | std::views::reverse) {
    const std::string schema = entry.table_name.substr(0, entry.table_name.find('.'));
    if (entry.version > first.version || !catalog::IsTemporary(schema) || !tried.insert(schema).second) continue;
    std::string digest;
    for (const std::string& step : old_steps_) digest = Sha256(digest + (step.empty() ? Sha256(schema) : step));
    if (digest == first.digest) return true;
  }
  return false;
}

uint64_t Request::KeyOf(const sql::Statement& statement, std::span<const pgtypes::Parameter> parameters,
                        const Files& files, const std::map<std::string, std::string>& settings) const {
  Request longer = *this;
  longer.Add(statement, parameters, files, settings);
  return longer.key();
}

uint64_t Request::key() const { return HashBytes(content_ + meaning_); }

bool Request::IsOfEarlierRelease(const catalog::KnownRequest& first) {
  return first.digest.size() == Sha256("").size();
}

std::string Request::Digest(const std::string& temporary_schema, bool only_temporary) const {
  return id_.empty() ? "" : content_ + meaning_ + (only_temporary ? Sha256(temporary_schema) : "");
}

void Request::RequireRepeats(const catalog::KnownRequest& first, const std::string& temporary_schema,
                             bool only_temporary) const {
  if (first.digest == content_ || first.digest == old_content_ || first.digest == Digest(temporary_schema, true))
    return;
  if (first.digest == Digest(temporary_schema, only_temporary)) return;
  throw Error(sqlstate::kInvalidParameter, "request_id \"{}\" was already used, {}, in version {}", id_,
              first.digest.starts_with(content_)
                  ? "with another user, search_path, time zone, dialect, password, parameter type or temporary table"
                  : "for other content",
              first.version);
}

}  // namespace varve::coordinator
