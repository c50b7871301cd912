#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "catalog/snapshot.h"

namespace varve::catalog {

namespace pb {
class SavedDerivedFiles;
}
class FileFates;

using DefinitionId = uint64_t;
using PartId = uint64_t;

DefinitionId IdOf(const pb::DerivedDefinition& definition);
// Over these columns, which the table must have.
pb::DerivedDefinition DefineDerived(pb::DerivedDefinition::Kind kind, const TableDefinition& table,
                                    const std::set<ColumnId>& columns, std::string spec);
// Whether the table has each of its columns, with the same type and absent value. Only then may its files be read.
bool Fits(const pb::DerivedDefinition& definition, const TableDefinition& table);

// An immutable message, with what the owner of its kind has made of its opaque bytes. Thread-safe.
template <typename Message>
class Decodable {
 public:
  explicit Decodable(Message message) : stored(std::move(message)) {}

  // `decode(stored)` runs once, unless it throws. All callers must ask for the same type.
  template <typename Decode>
  const auto& Decoded(const Decode& decode) const {
    using Result = decltype(decode(stored));
    const std::lock_guard lock(mutex_);
    if (!decoded_) decoded_ = std::shared_ptr<const Result>(new Result(decode(stored)));
    return *static_cast<const Result*>(decoded_.get());
  }

  const Message stored;

 private:
  mutable std::mutex mutex_;
  mutable std::shared_ptr<const void> decoded_;
};

using DerivedDefinition = Decodable<pb::DerivedDefinition>;
using DerivedPart = Decodable<pb::DerivedPart>;

// All that it keeps from collection.
std::vector<FileId> ObjectsOf(const pb::DerivedPart& part);
uint64_t BytesOf(const pb::DerivedPart& part);

// All that has been built for one definition: a sorted copy's parts, or a summary's states (see state_name.h). A data
// file is a source of at most one part, under whichever mask.
struct DerivedSet {
  struct Source {
    const DerivedPart* part = nullptr;
    int number = 0;  // Among that part's sources.
  };

  // Null unless one was made from that data file, which this checks. The part may have seen another mask, and have
  // sources that the reader's version lacks.
  const DerivedPart* PartOf(const pb::DataFile& entry) const;

  DefinitionId id = 0;
  std::shared_ptr<const DerivedDefinition> definition;
  std::map<PartId, std::shared_ptr<const DerivedPart>> parts;
  absl::flat_hash_map<FileId, Source> by_data_file;  // Exactly the sources of `parts`.
};

// The registry of sorted copies and summaries. It has no versions: each part is a fact about immutable files, and
// each state one about immutable versions. Copies of the registry share their sets.
class DerivedFiles {
 public:
  struct Claim {
    DefinitionId definition = 0;
    bool is_chosen = false;
  };

  DerivedFiles() = default;
  explicit DerivedFiles(const pb::SavedDerivedFiles& saved);
  void Save(pb::SavedDerivedFiles& saved) const;

  // Those of this kind that the table has claimed, and that fit its columns.
  std::vector<const DerivedSet*> SetsFor(const TableDefinition& table, pb::DerivedDefinition::Kind kind) const;
  std::span<const Claim> ClaimsOf(TableId table) const;
  std::vector<TableId> ClaimantsOf(DefinitionId definition) const;
  const std::map<DefinitionId, std::shared_ptr<const DerivedSet>>& sets() const { return sets_; }
  // Grows with each change.
  uint64_t revision() const { return revision_; }

  // Counts the new parts' references in `fates`. Throws 40001, and changes nothing, if a part's definition has no
  // claim, or one of its objects is neither referenced nor `is_new`.
  DerivedFiles Changed(const pb::DerivedChange& change, FileFates& fates,
                       const std::function<bool(FileId)>& is_new) const;
  void ReleaseTablesIf(const std::function<bool(TableId)>& is_gone);
  // Of each definition that no such table claims. The claims stay.
  void DropPartsUnless(const std::function<bool(TableId)>& reads_them);
  // Takes back the references of the parts that were dropped by that revision.
  void Collect(uint64_t oldest_read, FileFates& fates);

 private:
  void AddClaim(const pb::DerivedChange::Claim& claim);
  void Release(TableId table, DefinitionId definition);
  DerivedSet& Editable(DefinitionId definition);
  void Add(DerivedSet& set, pb::DerivedPart part);
  void Drop(DerivedSet& set, PartId part);

  uint64_t revision_ = 0;
  PartId last_part_ = 0;
  std::map<TableId, std::vector<Claim>> claims_;
  std::map<DefinitionId, std::shared_ptr<const DerivedSet>> sets_;  // Each has a claim.
  std::map<uint64_t, std::vector<FileId>> dropped_;                 // By the first revision that lacks their part.
};

}  // namespace varve::catalog
