#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "pgtypes/values.h"
#include "pgwire/backend.h"
#include "pgwire/kept_memory.h"
#include "pgwire/limits.h"
#include "sql/statement.h"

// What a client can create, name and come back to.
namespace varve::pgwire {

inline constexpr uint64_t kAllRows = UINT64_MAX;

// Whether a client that was told the earlier columns would misread rows of the later ones.
inline bool Differ(const std::optional<std::vector<pgtypes::ResultColumn>>& earlier,
                   const std::optional<std::vector<pgtypes::ResultColumn>>& later) {
  const auto are_alike = [](const pgtypes::ResultColumn& a, const pgtypes::ResultColumn& b) {
    return a.name == b.name && a.type == b.type;
  };
  return earlier && later && !std::ranges::equal(*earlier, *later, are_alike);
}

struct Prepared {
  std::optional<sql::Statement> statement;  // Empty for text without a statement.
  std::vector<pgtypes::TypeOid> declared_types;
  // The last description that the client was sent. It decodes rows by it, so results must keep to it.
  std::optional<pgtypes::Description> promised;
  // The same for its portals: JDBC describes one, and reads all later ones by that.
  std::optional<std::vector<pgtypes::ResultColumn>> portal_columns;
  // A pooler shares a named one among its clients. Once its columns were described in two ways, only a description in
  // the same turn, which ends when the pooler could pass the connection on, is known to be the one that the client has.
  bool has_changed_columns = false;
  uint64_t described_in_turn = 0;
  uint64_t portal_described_in_turn = 0;
  bool named = false;
  sql::Dialect dialect = sql::Dialect::kDuckDb;
  // It keeps its tree only if the node has room for that. Otherwise it is parsed again from `text`.
  std::optional<std::string> text;
  KeptMemory::Share text_share;
  KeptMemory::Share tree_share;
  int64_t tree_bytes = 0;                  // As measured at a Parse.
  std::weak_ptr<void> portals_tree_share;  // That its portals hold together, for a tree without room of its own.
  bool has_run = false;

  // Null for another kind of statement.
  template <typename Body>
  const Body* As() const {
    return statement ? std::get_if<Body>(&statement->body) : nullptr;
  }
  size_t bytes() const {
    return (text ? text->size() : statement ? statement->text.size() : 0) + std::span(declared_types).size_bytes();
  }
};

// A statement with its parameters, and its progress. DECLARE makes one too.
struct Portal {
  std::shared_ptr<Prepared> prepared;
  std::vector<pgtypes::Parameter> parameters;
  // None for text, one for all columns, or one for each.
  std::vector<pgtypes::Format> formats;
  // As for Prepared, if the portal was described before it started.
  std::optional<pgtypes::Description> promised;

  bool describes_itself = false;  // The client is about to be told the columns of its rows.
  bool started = false;
  bool with_hold = false;
  bool committed = false;            // Its transaction has, so it lasts until it is closed.
  bool failed = false;               // It has lost rows, and is kept only for its client to close.
  uint64_t savepoint = 0;            // The session's, when a query was bound or another statement started.
  std::optional<Error> early_error;  // It was started before its Execute, which is to get this.
  std::string tag;
  std::shared_ptr<pgtypes::Rows> rows;  // A FETCH shares its cursor's.
  uint64_t rows_allowed = kAllRows;
  bool has_given_all_rows = false;
  // An open query keeps the settings of its start, where PostgreSQL's follows later ones. So it gives no rows while one
  // that it follows has another value.
  sql::FollowedSettings followed;
  std::optional<sql::FollowedSettings::Values> first_settings;  // It is empty until a setting is changed.
  std::optional<std::string> changed_setting;
  KeptMemory::Share share;
  KeptMemory::Share tree_share;

  void Fail() {
    failed = true;
    rows.reset();
  }
  void RefuseIfFailed(const std::string& name) const {
    if (failed) throw Error("55000", "cursor \"{}\" has failed, and can only be closed", name);
  }
  size_t bytes() const {
    size_t total = prepared->bytes() + std::span(parameters).size_bytes();
    for (const pgtypes::Parameter& parameter : parameters) total += parameter.bytes ? parameter.bytes->size() : 0;
    return total;
  }
};

// One for each of `count` values. Throws if `formats` is meant for another number.
inline std::vector<pgtypes::Format> ExpandFormats(std::vector<pgtypes::Format> formats, size_t count) {
  if (count > UINT16_MAX) throw Error(sqlstate::kLimitExceeded, "a result has at most {} columns", UINT16_MAX);
  if (formats.size() <= 1) formats.resize(count, formats.empty() ? pgtypes::Format::kText : formats.front());
  if (formats.size() != count) {
    throw Error(sqlstate::kProtocolViolation, "{} formats were given for {} values", formats.size(), count);
  }
  return formats;
}

// Statements or portals by name. The one with the empty name is replaced by the next.
template <typename T>
class Registry {
 public:
  struct Kind {
    std::string_view noun;
    size_t max_count;
    std::string_view duplicate_code;
    std::string_view missing_code;
  };

  explicit Registry(const Kind& kind) : kind_(kind) {}

  void Add(const std::string& name, std::shared_ptr<T> item) {
    if (name.empty()) Remove(name);
    if (entries_.contains(name)) throw Error(kind_.duplicate_code, "{} \"{}\" already exists", kind_.noun, name);
    // The unnamed one is always admitted, so that a client at the limit can still clean up.
    const size_t bytes = name.empty() ? 0 : name.size() + item->bytes();
    const bool full = entries_.size() - entries_.count("") >= kind_.max_count || bytes_ + bytes > kMaxRetainedBytes;
    if (full && !name.empty()) {
      throw Error(sqlstate::kLimitExceeded, "a connection may keep {} {}s, of {} MB together; close some",
                  kind_.max_count, kind_.noun, kMaxRetainedBytes >> 20);
    }
    entries_.emplace(name, Entry{std::move(item), bytes});
    bytes_ += bytes;
  }

  std::shared_ptr<T> Find(const std::string& name) const {
    const auto found = entries_.find(name);
    return found == entries_.end() ? nullptr : found->second.item;
  }

  std::shared_ptr<T> Get(const std::string& name) const {
    if (auto item = Find(name)) return item;
    throw Error(kind_.missing_code, "{} \"{}\" does not exist", kind_.noun, name);
  }

  void Remove(const std::string& name) {
    if (const auto entry = entries_.extract(name)) bytes_ -= entry.mapped().bytes;
  }

  void RemoveIf(const auto& unwanted) {
    std::erase_if(entries_, [&](const auto& named) {
      if (!unwanted(*named.second.item)) return false;
      bytes_ -= named.second.bytes;
      return true;
    });
  }

  void ForEach(const auto& visit) {
    for (const auto& [name, entry] : entries_) visit(*entry.item);
  }

  // All but `kept`.
  void Clear(const T* kept = nullptr) {
    RemoveIf([kept](const T& item) { return &item != kept; });
  }

  bool AllOf(const auto& holds) const {
    return std::ranges::all_of(entries_, [&](const auto& named) { return holds(*named.second.item); });
  }

  size_t size() const { return entries_.size(); }
  size_t bytes() const { return bytes_; }

 private:
  struct Entry {
    std::shared_ptr<T> item;
    size_t bytes;
  };

  Kind kind_;
  std::map<std::string, Entry> entries_;
  size_t bytes_ = 0;
};

}  // namespace varve::pgwire
