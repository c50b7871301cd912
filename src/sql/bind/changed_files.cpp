#include "sql/bind/changed_files.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/error.h"
#include "catalog/access/policies.h"
#include "catalog/files/masked_file.h"
#include "catalog/tables/column_trail.h"
#include "catalog/tables/definition.h"

namespace varve::sql {
namespace {

using catalog::ColumnId;
using catalog::TableDefinition;
using catalog::pb::Column;

// The columns of the range's end, as the files of one version have them.
struct Reading {
  catalog::Numbering numbering;
  ColumnId last_id = 0;  // No file has a higher one, so such an ID reads as its absent value.
  std::vector<Column> columns;
};

// Goes back from the range's end. A column that a version lacks has the value there that adding it gave to the rows,
// or NULL if it came with another table.
class Readings {
 public:
  explicit Readings(const TableDefinition& last) : trail_(last), now_{catalog::NumberingOf(last), 0, last.columns} {
    now_.last_id = last.last_column_id;
  }

  const Reading& StepBackTo(const TableDefinition& table) {
    const bool is_renumbered = now_.numbering != catalog::NumberingOf(table);
    ColumnId unused = std::max(table.last_column_id, std::ranges::max(now_.columns, {}, &Column::id).id());
    for (auto [column, same] : std::views::zip(now_.columns, trail_.StepTo(table))) {
      if (same) {
        const std::string name = column.name();
        (column = *same).set_name(name);
        continue;
      }
      if (is_renumbered && column.id() <= now_.last_id) column.clear_absent_value();
      if (column.id() <= table.last_column_id) column.set_id(++unused);
    }
    now_.numbering = catalog::NumberingOf(table);
    now_.last_id = table.last_column_id;
    for (Column& column : now_.columns) {
      column.clear_not_null();
      column.clear_default_value();
    }
    return now_;
  }

 private:
  catalog::ColumnTrail trail_;
  Reading now_;
};

// Changes pass to another table's columns by name, and policies by origin. The last version's rule tests every row, so
// both ways must lead to the same column.
void RequireColumnsOfRule(const TableDefinition& last, const TableDefinition& earlier, const Reading& reading) {
  for (const auto& [now, then] :
       std::views::zip(last.options.row_rule().columns(), earlier.options.row_rule().columns())) {
    const size_t place = std::ranges::find(last.columns, now.id(), &Column::id) - last.columns.begin();
    if (place < last.columns.size() && reading.columns[place].id() != then.id())
      catalog::RefuseUnderPolicies("list changes across a renaming in", earlier);
  }
}

// Whether a file that both versions have gives both the same rows.
bool AreAlike(const Reading& before, const Reading& after) {
  const ColumnId last_id = std::min(before.last_id, after.last_id);
  return std::ranges::equal(before.columns, after.columns, [&](const Column& a, const Column& b) {
    if (a.id() == b.id() && before.numbering == after.numbering) return true;
    return (a.id() == b.id() || std::min(a.id(), b.id()) > last_id) && a.has_absent_value() == b.has_absent_value() &&
           a.absent_value() == b.absent_value();
  });
}

class Groups {
 public:
  explicit Groups(const TableDefinition& last) : last_(last) {}

  ChangedFiles& Of(const std::vector<Column>& columns, bool rewrites) {
    const auto known = std::ranges::find_if(groups_, [&](const ChangedFiles& group) {
      return group.rewrites == rewrites && std::ranges::equal(group.columns, columns, catalog::SameColumn);
    });
    return known != groups_.end() ? *known : groups_.emplace_back(columns, rewrites);
  }

  void Add(const std::vector<catalog::LiveFile>& files, const Reading& reading, bool rewrites, int64_t change) {
    if (files.empty()) return;
    if (!std::ranges::equal(reading.columns, last_.columns, {}, &Column::type, &Column::type)) {
      throw Error(
          sqlstate::kNotSupported,
          "the rows that version {} changed in \"{}\" have other types than the table has at the end of the range",
          std::abs(change), last_.name.name);
    }
    ChangedFiles& group = Of(reading.columns, rewrites);
    for (const catalog::LiveFile& live : files | std::views::reverse)
      group.files.emplace_back(live.file).set_change(change);
  }

  std::vector<ChangedFiles> Finish() && {
    for (const bool rewrites : {false, true}) {
      if (!std::ranges::contains(groups_, rewrites, &ChangedFiles::rewrites)) Of(last_.columns, rewrites);
    }
    std::ranges::reverse(groups_);
    for (ChangedFiles& group : groups_) std::ranges::reverse(group.files);
    return std::move(groups_);
  }

 private:
  const TableDefinition& last_;
  std::vector<ChangedFiles> groups_;  // Until Finish, they and their files are newest first.
};

}  // namespace

std::vector<catalog::LiveFile> WithoutSharedRows(std::vector<catalog::LiveFile> files,
                                                 const std::vector<catalog::LiveFile>& others) {
  std::map<catalog::FileId, const catalog::pb::DataFile*> by_data;
  for (const catalog::LiveFile& other : others) by_data[catalog::DataId(other.file)] = &other.file;
  for (catalog::LiveFile& live : files) {
    if (const auto other = by_data.find(catalog::DataId(live.file)); other != by_data.end())
      *live.file.mutable_except() = *other->second;
  }
  std::erase_if(files,
                [](const catalog::LiveFile& live) { return live.file.has_except() && !live.file.except().has_mask(); });
  return files;
}

std::vector<ChangedFiles> GroupChangedFiles(const TableDefinition& last,
                                            const std::vector<catalog::VersionChange>& changes) {
  Readings readings(last);
  Groups groups(last);
  const auto read = [&](const std::shared_ptr<const catalog::Table>& table) {
    const bool has_rows = table && table->definition().kind == catalog::pb::TABLE;
    if (!has_rows) return Reading();
    const Reading& reading = readings.StepBackTo(table->definition());
    RequireColumnsOfRule(last, table->definition(), reading);
    return reading;
  };
  for (const catalog::VersionChange& change : changes | std::views::reverse) {
    const Reading after = read(change.after);
    const Reading before = read(change.before);
    const bool rereads = change.before && change.after && !AreAlike(before, after);
    catalog::FileDiff files =
        rereads ? catalog::FileDiff{change.after->Prune({}), change.before->Prune({})} : change.files;
    const bool rewrites = !files.added.empty() && !files.removed.empty();
    if (!rereads)
      files = {WithoutSharedRows(files.added, files.removed), WithoutSharedRows(files.removed, files.added)};
    groups.Add(files.removed, before, rewrites, -static_cast<int64_t>(change.version));
    groups.Add(files.added, after, rewrites, static_cast<int64_t>(change.version));
  }
  return std::move(groups).Finish();
}

}  // namespace varve::sql
