#include "catalog/tables/definition.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/text.h"
#include "base/units.h"
#include "catalog/derived/derived_files.h"
#include "catalog/files/implied_stats.h"
#include "catalog/find_column.h"
#include "catalog/limits.h"
#include "catalog/stored_places.h"
#include "catalog/tables/sort_order.h"

namespace varve::catalog {
namespace {

constexpr std::string_view kInvalidDefinition = "42P16";

void CheckName(std::string_view what, const std::string& name) {
  if (name.empty()) throw Error(kInvalidDefinition, "a {} needs a name", what);
  if (name.size() > kMaxNameBytes) {
    throw Error(sqlstate::kLimitExceeded, "a {} name may have at most {} bytes", what, kMaxNameBytes);
  }
}

void CheckColumns(const TableDefinition& table) {
  if (table.columns.empty()) throw Error(kInvalidDefinition, "a table needs at least one column");
  if (table.columns.size() > kMaxColumns) {
    throw Error("54011", "a table may have at most {} columns", kMaxColumns);
  }
  std::set<std::string> names;
  std::set<ColumnId> ids{0};
  for (const pb::Column& column : table.columns) {
    CheckName("column", column.name());
    if (table.kind == pb::TABLE && Lowercase(column.name()) == kLoadedVersionName) {
      throw Error(sqlstate::kDuplicateColumn, "\"{}\" is the name of a hidden column", column.name());
    }
    if (!names.insert(Lowercase(column.name())).second) {
      throw Error(sqlstate::kDuplicateColumn, "column \"{}\" is given more than once", column.name());
    }
    if (column.default_value().size() > kMaxDefaultBytes) {
      throw Error(sqlstate::kLimitExceeded, "a default may have at most {} bytes", kMaxDefaultBytes);
    }
    if (!ids.insert(column.id()).second || column.id() >= kLoadedVersionColumn) {
      throw Error(kInvalidDefinition, "column \"{}\" has no ID of its own", column.name());
    }
  }
}

void CheckKeys(const TableDefinition& table) {
  const auto& keys = table.options.keys();
  if (std::ranges::count(keys, pb::Key::PRIMARY, &pb::Key::kind) > 1) {
    throw Error(kInvalidDefinition, "table \"{}\" can have only one primary key", table.name.name);
  }
  std::set<std::string> names;
  for (const pb::Key& key : keys) {
    CheckName("key", key.name());
    if (keys.size() > kMaxKeys || key.column_ids_size() > kMaxKeyColumns) {
      throw Error(sqlstate::kLimitExceeded, "a table may have {} keys and indexes, of up to {} columns", kMaxKeys,
                  kMaxKeyColumns);
    }
    if (!names.insert(Lowercase(key.name())).second) {
      throw Error(sqlstate::kDuplicateObject, "key or index \"{}\" already exists", key.name());
    }
  }
}

void CheckOptions(const TableDefinition& table) {
  CheckKeys(table);
  for (const ColumnId id : table.options.cluster_by()) {
    if (!std::ranges::contains(table.columns, id, &pb::Column::id)) {
      throw Error(sqlstate::kUndefinedColumn, "cluster_by names a column that \"{}\" does not have", table.name.name);
    }
  }
  if (const Duration retention(table.options.retention_us()); retention < 0s || retention > kMaxRetention) {
    throw Error(sqlstate::kInvalidParameter, "retention must be from 0 to {}", FormatDuration(kMaxRetention));
  }
}

ColumnId HighestId(const std::vector<pb::Column>& columns) {
  return columns.empty() ? 0 : std::ranges::max(columns, {}, &pb::Column::id).id();
}

void ReplaceColumns(TableChange& change, std::vector<pb::Column> columns) {
  TableDefinition& table = change.definition;
  if (std::ranges::equal(columns, table.columns, SameColumn)) return;
  table.columns = std::move(columns);
  table.last_column_id = std::max(table.last_column_id, HighestId(table.columns));
  table.columns_changed = change.files.at;
  DropOptionsOfLostColumns(table);
  change.redefined = true;
}

// Every file counts the NULLs of the columns that it has, and has their absent values in the others.
void RequireNoNulls(const TableChange& change, const pb::Column& column) {
  Predicate is_null{.kind = Predicate::Kind::kIsNull, .column = column.id()};
  if (column.has_absent_value()) is_null = {Predicate::Kind::kAnd, {is_null, HasColumn(column.id())}};
  if (change.files.index.Prune(is_null, change.files.at).empty()) return;
  throw Error(sqlstate::kNotNullViolation, "column \"{}\" of table \"{}\" contains null values", column.name(),
              change.definition.name.name);
}

}  // namespace

void DropOptionsOfLostColumns(TableDefinition& table) {
  auto& keys = *table.options.mutable_cluster_by();
  const auto is_gone = [&](ColumnId id) {
    return !std::ranges::contains(table.columns, ListedId(id), &pb::Column::id);
  };
  keys.erase(std::remove_if(keys.begin(), keys.end(), is_gone), keys.end());
  if (table.options.has_period() && (keys.empty() || is_gone(table.options.period().column_id()))) {
    table.options.clear_period();
    if (table.options.order_is_chosen()) CopyOrder({}, table.options);
  }
  const auto is_void = [&](const pb::Key& key) {
    return std::ranges::any_of(key.column_ids(), [&](ColumnId id) {
      return is_gone(id) || (key.kind() == pb::Key::PRIMARY && !ColumnWithId(table.columns, id).not_null());
    });
  };
  auto& declared = *table.options.mutable_keys();
  declared.erase(std::remove_if(declared.begin(), declared.end(), is_void), declared.end());
  auto& derived = *table.options.mutable_derived();
  const auto reads_gone = [&](const pb::DerivedDeclaration& each) {
    return std::ranges::any_of(each.definition().columns(), is_gone, &pb::Column::id);
  };
  derived.erase(std::remove_if(derived.begin(), derived.end(), reads_gone), derived.end());
}

bool SameColumn(const pb::Column& a, const pb::Column& b) {
  const auto traits = [](const pb::Column& column) {
    return std::tuple(column.id(), std::string_view(column.name()), std::string_view(column.type()), column.not_null(),
                      column.has_default_value(), std::string_view(column.default_value()), column.has_absent_value(),
                      std::string_view(column.absent_value()), column.max_characters(), column.is_padded());
  };
  return traits(a) == traits(b) && a.default_expression() == b.default_expression() &&
         a.keeps_places() == b.keeps_places() && a.has_time_places() == b.has_time_places() &&
         a.time_places() == b.time_places();
}

const char* KindName(pb::ObjectKind kind) {
  if (kind == pb::TABLE) return "table";
  if (kind == pb::FUNCTION) return "function";
  return kind == pb::VIEW ? "view" : "schema";
}

void RequireKind(const TableDefinition& object, pb::ObjectKind kind) {
  if (object.kind == kind) return;
  throw Error(sqlstate::kWrongObjectType, "\"{}\" is a {}, not a {}", DisplayName(object.name), KindName(object.kind),
              KindName(kind));
}

void CheckName(const TableName& name, pb::ObjectKind kind) {
  CheckName(KindName(kind), kind == pb::SCHEMA ? name.schema : name.name);
}

TableDefinition NewDefinition(TableName name, const pb::Operation::CreateTable& create) {
  TableDefinition table{.name = std::move(name),
                        .columns = {create.columns().begin(), create.columns().end()},
                        .options = create.options(),
                        .kind = create.kind(),
                        .view_query = create.view_query()};
  table.last_column_id = HighestId(table.columns);
  if (table.view_query.size() > kMaxViewBytes) {
    throw Error(sqlstate::kLimitExceeded, "the query of a view may have at most {} bytes", kMaxViewBytes);
  }
  if (table.kind != pb::SCHEMA) CheckColumns(table);
  CheckOptions(table);
  return table;
}

void SetOptions(TableChange& change, const pb::Operation::SetOptions& set) {
  pb::TableOptions& options = change.definition.options;
  if (set.cluster_by() && !(set.options().order_is_chosen() && HasDeclaredOrder(options)))
    CopyOrder(set.options(), options);
  change.sets_retention |= set.retention();
  if (set.retention()) options.clear_retention_us();
  if (set.retention() && set.options().has_retention_us()) options.set_retention_us(set.options().retention_us());
  if (set.file_rows()) options.set_file_rows(set.options().file_rows());
  if (set.manual_compaction()) options.set_manual_compaction(set.options().manual_compaction());
  change.redefined = true;
  CheckOptions(change.definition);
}

void SetColumns(TableChange& change, const pb::Operation::SetColumns& set) {
  const TableDefinition& table = change.definition;
  for (const pb::Column& column : set.columns()) {
    const auto old = std::ranges::find(table.columns, column.id(), &pb::Column::id);
    const bool is_new = old == table.columns.end();
    if (is_new && column.id() <= table.last_column_id) {
      throw Error(sqlstate::kWriteConflict, "the columns of table \"{}\" were changed meanwhile", table.name.name);
    }
    if (column.not_null() && (is_new || !old->not_null())) RequireNoNulls(change, column);
  }
  ReplaceColumns(change, {set.columns().begin(), set.columns().end()});
  CheckColumns(table);
}

void SetKey(TableChange& change, const pb::Key& key) {
  auto& keys = *change.definition.options.mutable_keys();
  if (!key.column_ids().empty() || key.has_check()) {
    *keys.Add() = key;
  } else if (const auto old = std::ranges::find(keys, key.name(), &pb::Key::name); old != keys.end()) {
    keys.erase(old);
  }
  change.redefined = true;
  CheckKeys(change.definition);
}

void SetDerived(TableChange& change, const pb::DerivedDeclaration& declaration) {
  auto& all = *change.definition.options.mutable_derived();
  const auto old = std::ranges::find(all, declaration.name(), &pb::DerivedDeclaration::name);
  if (old != all.end()) all.erase(old);
  change.redefined = true;
  if (!declaration.has_definition()) return;
  CheckName("sorted copy or summary", declaration.name());
  if (!Fits(declaration.definition(), change.definition)) {
    throw Error(sqlstate::kUndefinedColumn, "\"{}\" reads a column that the table no longer has", declaration.name());
  }
  if (all.size() >= kMaxKeys) {
    throw Error(sqlstate::kLimitExceeded, "a table may have {} sorted copies and summaries", kMaxKeys);
  }
  *all.Add() = declaration;
}

void SetComment(TableChange& change, const pb::Comment& comment) {
  if (comment.text().size() > kMaxCommentBytes) {
    throw Error(sqlstate::kLimitExceeded, "a comment may have at most {} bytes", kMaxCommentBytes);
  }
  auto& comments = *change.definition.options.mutable_comments();
  const auto is_outdated = [&](const pb::Comment& old) {
    return old.column_id() == comment.column_id() ||
           (old.column_id() != 0 &&
            !std::ranges::contains(change.definition.columns, old.column_id(), &pb::Column::id));
  };
  comments.erase(std::remove_if(comments.begin(), comments.end(), is_outdated), comments.end());
  if (!comment.text().empty()) *comments.Add() = comment;
  change.redefined = true;
}

void RestoreColumns(TableChange& change, const TableDefinition& source) {
  change.definition.epoch = source.id == change.definition.id ? source.epoch : change.files.at;
  change.definition.last_column_id = std::max(change.definition.last_column_id, source.last_column_id);
  change.redefined = true;
  ReplaceColumns(change, source.columns);
}

void RestoreOptionsOfReturnedColumns(TableChange& change, const std::vector<pb::Column>& before,
                                     const TableDefinition& source) {
  const auto has_returned = [&](ColumnId id) {
    const auto is_in = [&](const auto& columns) {
      return std::ranges::contains(columns, ListedId(id), &pb::Column::id);
    };
    return !is_in(before) && is_in(source.columns);
  };
  pb::TableOptions& options = change.definition.options;
  // An order that has been declared since stays.
  const bool is_remnant = std::ranges::all_of(
      options.cluster_by(), [&](ColumnId id) { return std::ranges::contains(source.options.cluster_by(), id); });
  if ((is_remnant || (!HasDeclaredOrder(options) && HasDeclaredOrder(source.options))) &&
      (std::ranges::any_of(source.options.cluster_by(), has_returned) ||
       has_returned(source.options.period().column_id()))) {
    CopyOrder(source.options, options);
  }
  for (const pb::Key& key : source.options.keys()) {
    const auto is_in_the_way = [&](const pb::Key& other) {
      return Lowercase(other.name()) == Lowercase(key.name()) ||
             (key.kind() == pb::Key::PRIMARY && other.kind() == pb::Key::PRIMARY);
    };
    if (std::ranges::any_of(key.column_ids(), has_returned) && options.keys_size() < kMaxKeys &&
        std::ranges::none_of(options.keys(), is_in_the_way)) {
      *options.add_keys() = key;
    }
  }
  for (const pb::DerivedDeclaration& derived : source.options.derived()) {
    if (std::ranges::any_of(derived.definition().columns(), has_returned, &pb::Column::id) &&
        options.derived_size() < kMaxKeys &&
        !std::ranges::contains(options.derived(), derived.name(), &pb::DerivedDeclaration::name)) {
      *options.add_derived() = derived;
    }
  }
  for (const pb::Comment& comment : source.options.comments()) {
    if (has_returned(comment.column_id()) &&
        !std::ranges::contains(options.comments(), comment.column_id(), &pb::Comment::column_id)) {
      *options.add_comments() = comment;
    }
  }
}

void RestoreOptionsOfColumns(TableChange& change, const TableDefinition& source) {
  CopyOrder(source.options, change.definition.options);
  *change.definition.options.mutable_comments() = source.options.comments();
  *change.definition.options.mutable_keys() = source.options.keys();
  *change.definition.options.mutable_derived() = source.options.derived();
}

}  // namespace varve::catalog
