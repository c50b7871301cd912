#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/access/rights.h"
#include "pgtypes/values.h"
#include "sql/statement.h"

namespace varve::coordinator {

// The writing statements of one transaction, under the request_id that was set before the first of them.
//
// Its digest has up to three hashes: of what was sent, which is all that 0.1.0 recorded; of what gives that its
// meaning; and, if it changes nothing but temporary tables, of the session that has those.
class Request {
 public:
  // The ID may be empty.
  Request(std::string id, const catalog::Principal& user);

  const std::string& id() const { return id_; }

  // The digests of what a COPY reads.
  struct Files {
    std::string digest;
    std::string of_content;  // The first release had this one for a bulk load too. Only its requests need it.
  };

  void Add(const sql::Statement& statement, std::span<const pgtypes::Parameter> parameters, const Files& files,
           const std::map<std::string, std::string>& settings);
  // The second release added the name of the session's schema after each CREATE TEMP TABLE, which this must follow.
  void NoteTemporaryTable();
  // Whether that release committed it in one of the sessions that `history` names.
  bool RepeatsWithOldSchema(const catalog::KnownRequest& first,
                            const std::function<std::vector<catalog::HistoryEntry>()>& history) const;
  size_t writes() const { return writes_; }
  // That of its last write.
  uint64_t key() const;
  // A hash of the statement, with its meaning and the writes before it.
  uint64_t KeyOf(const sql::Statement& statement, std::span<const pgtypes::Parameter> parameters, const Files& files,
                 const std::map<std::string, std::string>& settings) const;
  static bool IsOfEarlierRelease(const catalog::KnownRequest& first);
  // `temporary_schema` is the session's, and may be empty.
  std::string Digest(const std::string& temporary_schema, bool only_temporary) const;
  // Throws 22023 unless it repeats the request that `first` committed.
  void RequireRepeats(const catalog::KnownRequest& first, const std::string& temporary_schema,
                      bool only_temporary) const;

  // Kept once it is found, since the catalog may forget it while the repeat is under way.
  const std::optional<catalog::KnownRequest>& FindFirstCommit(catalog::Snapshot& snapshot) {
    if (!first_ && !id_.empty()) first_ = snapshot.FindRequest(id_);
    return first_;
  }

  // A repeat's writes are only acted out, for its reads to see. Whether one of them could not be, or gave other rows.
  bool has_gaps() const { return has_gaps_; }
  void NoteGap() { has_gaps_ = true; }
  // Whether they began with the temporary tables that the first try found, though this session has what it left.
  bool has_temporary_past() const { return has_temporary_past_; }
  void NoteTemporaryPast() { has_temporary_past_ = true; }
  bool HasAllWritesOf(const catalog::KnownRequest& first) const { return first.digest.starts_with(Digest("", false)); }
  // Users, grants and warehouses have no past, so a repeat finds its changes to them made, and stages none.
  void NoteChangeWithoutPast() { has_change_without_past_ = true; }
  bool has_change_without_past() const { return has_change_without_past_; }

 private:
  std::string id_;
  std::string content_;
  std::string old_content_;             // With Files::of_content.
  std::vector<std::string> old_steps_;  // Only beside an earlier release's commit. Empty ones stand for the schema.
  std::string meaning_;
  std::optional<catalog::KnownRequest> first_;
  size_t writes_ = 0;
  bool has_gaps_ = false;
  bool has_temporary_past_ = false;
  bool has_change_without_past_ = false;
};

}  // namespace varve::coordinator
