#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "catalog/names.h"

namespace varve::catalog {

// The ID of one of the tables that the family has had. No other family ever gets it, and 0 means none.
using FamilyId = TableId;

// What remains of a family's history once its tables and names are forgotten. Each entry holds for the versions before
// its own, and only ever rises, so forgetting can close a past but never open one.
struct FamilyMarks {
  // This key of `column_renames` stands for every name.
  static constexpr const char* kAnyColumn = "";

  void Add(const FamilyMarks& other);
  void NoteColumnRename(const std::string& column, Version version);
  // Whether a column has got or lost this name, which is in lower case, after that version.
  bool WasRenamedAfter(const std::string& column, Version version) const;

  // A forgotten table had row policies until then, or a name was forgotten then.
  Version closed_before = 0;
  // Until then, a forgotten table of this schema was the last holder of a name. Only the schema's readers are known to
  // have had a grant on it.
  std::map<std::string, Version> forgotten_holders;
  std::map<std::string, Version> column_renames;
};

// For a schema and a column that a table no longer has there, this gives the last version in which it had. A grant
// opens a column of a kept version by that, so it must outlast the versions in between.
using LostColumns = std::map<std::pair<std::string, ColumnOrigin>, Version>;

// A reader's copy of one family. It leaves out the tables that were made, and the names that were given, after the
// version for which it was taken. It may include a family that has joined this one since.
struct Family {
  struct Name {
    NameKey key;
    TableId last_holder = 0;  // It is 0 if that table is forgotten.
    // These tables have left the name, each at its version. A forgotten one appears as its heir, if that is kept.
    std::vector<std::pair<TableId, Version>> leavers;
  };

  std::vector<TableId> members;
  // These members' policies stand for those of the others. Each comes after the version that dropped it, or kNever.
  std::vector<std::pair<Version, TableId>> without_heir;
  std::vector<Name> names;
  // These members also stand for forgotten ones that had equal policies, so they bind even their own ADMINs.
  std::set<TableId> stand_ins;
  std::map<TableId, std::shared_ptr<const LostColumns>> lost_columns;  // These tell only of collected definitions.
  FamilyMarks marks;
};

}  // namespace varve::catalog
