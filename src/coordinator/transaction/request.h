#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "catalog/access/rights.h"
#include "coordinator/transaction/try_record.h"
#include "pgtypes/values.h"
#include "sql/statement.h"

namespace varve::coordinator {

// Hashes of one transaction's writing statements, under the request_id that was set before the first of them.
//
// The digest tells whether a whole try repeats a commit. It has up to three hashes: of what was sent, which is all that
// 0.1.0 recorded; of what gives that its meaning; and, if nothing but temporary tables changed, of their session.
// Commits store it, so the digest of given statements must never change.
//
// A milestone is a short hash of the user and the writes up to some point. It tells the same of an unfinished try.
class Request {
 public:
  struct Write {
    const sql::Statement& statement;
    std::span<const pgtypes::Parameter> parameters;
    const std::map<std::string, std::string>& settings;
    std::string files;             // The digest of what a COPY reads.
    std::string files_by_content;  // 0.1.0 hashed a bulk load's content too. Only its requests need this.

    // Without quotes, as every release has hashed it.
    std::string SearchPath() const;
  };

  // Without an ID, nothing is hashed.
  Request(std::string id, const catalog::Principal& user);

  const std::string& id() const { return id_; }
  size_t writes() const { return writes_; }

  void Add(const Write& write);
  TryRecord::Place place() const;
  // `only_schema` is the session's temporary schema if all changes are in it, and otherwise empty.
  std::string Digest(const std::string& only_schema) const;

  // Whether these are all the writes of `first`, for a session with that temporary schema.
  bool Repeats(const catalog::KnownRequest& first, const std::string& temporary_schema) const;
  // Whether `first` is known to have begun with these writes, by the same user.
  bool BeginsToRepeat(const catalog::KnownRequest& first, const std::string& temporary_schema) const;
  // Whether it had a query after these writes, and then took some of them back.
  bool BeginsAsUndone(const catalog::KnownRequest& first, const std::string& temporary_schema) const;
  // Whether the same was sent, whatever it meant.
  bool HasContentOf(const catalog::KnownRequest& first) const;
  static bool IsOfEarlierRelease(const catalog::KnownRequest& first);

 private:
  static bool IsOfAnotherSession(const catalog::KnownRequest& first, const std::string& temporary_schema);

  std::string id_;
  std::string content_;
  std::string old_content_;  // This one has Write::files_by_content.
  std::string meaning_;
  size_t writes_ = 0;
};

}  // namespace varve::coordinator
