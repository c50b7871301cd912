#pragma once

#include <memory>
#include <string>
#include <vector>

#include "catalog/files/table_files.h"
#include "catalog/snapshot.h"

namespace varve::sql {

using TableColumns = std::vector<catalog::pb::Column>;

// The content of these is the digest of the test by which policies show a user rows. It can change while the table does
// not.
inline const TableColumns kVisibleRows;

// A table that notes what a statement learns of it, since a kept result holds only while all that stays true.
class WatchedContent {
 public:
  virtual ~WatchedContent() = default;
  virtual std::shared_ptr<const catalog::Table> unwatched() const = 0;
  // See HeldRows::content.
  virtual void NoteContent(const TableColumns& columns, const std::string& content) const = 0;
};

// For questions that cannot change the answer: guesses, and all that follows from a content that has been noted.
inline std::shared_ptr<const catalog::Table> Unwatched(const std::shared_ptr<const catalog::Table>& table) {
  const auto* watched = dynamic_cast<const WatchedContent*>(table.get());
  return watched != nullptr ? watched->unwatched() : table;
}

// A guess lists files through this. A table that is being changed would note its condition as one that the change
// reads.
inline std::shared_ptr<const catalog::Table> FilesForGuesses(const std::shared_ptr<const catalog::Table>& table) {
  return catalog::MakeTable({table, &table->definition()}, Unwatched(table)->files());
}

}  // namespace varve::sql
