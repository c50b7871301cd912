#include "coordinator/transaction/transaction.h"

#include <absl/strings/ascii.h>

#include "base/text.h"
#include "base/utf8.h"
#include "catalog/access/policy_use.h"
#include "catalog/limits.h"
#include "catalog/names.h"
#include "catalog/state/state.h"
#include "catalog/tables/definition.h"
#include "meta/bounds.h"

namespace varve::coordinator {
namespace {

// A writing statement makes one or two for each table that it changes.
constexpr size_t kMaxOperations = 100'000;

bool IsOnTemporary(const catalog::pb::Operation& operation) { return catalog::IsTemporary(operation.table().schema()); }

// Each operation was allowed when it was staged, so at the commit these can only come of another commit.
bool IsOfChangedNames(const Error& error, const catalog::pb::Write& write, const catalog::Catalog& newest) {
  using namespace sqlstate;
  // That is how a session hears that its temporary tables are gone. A second try would find lasting ones.
  const auto lacks_its_schema = [&](const catalog::pb::Operation& operation) {
    const std::string& schema = operation.table().schema();
    const auto creates_it = [&](const catalog::pb::Operation& other) {
      return other.has_create_table() && other.table().schema() == schema && other.table().name().empty();
    };
    return IsOnTemporary(operation) && std::ranges::none_of(write.operations(), creates_it) &&
           newest.state().tables.HolderOf(catalog::NameOfSchema(schema), newest.version()) == nullptr;
  };
  if (error.code() == kUndefinedSchema) return std::ranges::none_of(write.operations(), lacks_its_schema);
  const std::array codes = {kUndefinedTable,  kDuplicateTable,  kDuplicateSchema,
                            kUndefinedObject, kDuplicateObject, kDependentObjects};
  return std::ranges::contains(codes, error.code());
}

}  // namespace

Transaction::Transaction(meta::Client& meta, std::shared_ptr<catalog::Snapshot> base, catalog::Principal user)
    : meta_(meta), user_(std::move(user)), base_(std::move(base)), view_(base_) {}

std::vector<catalog::TableName> Transaction::Candidates(const catalog::TableName& name) const {
  if (name.schema == catalog::kTemporarySchema) {
    const auto own = std::ranges::find_if(search_path_, catalog::IsTemporary);
    if (own != search_path_.end()) return {{*own, name.name}};
  }
  if (!name.schema.empty()) return {name};
  std::vector<catalog::TableName> names;
  names.reserve(search_path_.size());
  for (const std::string& schema : search_path_) names.push_back({schema, name.name});
  return names;
}

std::shared_ptr<const catalog::Table> Transaction::Find(const catalog::TableName& name) const {
  std::shared_ptr<const catalog::Table> first;
  for (const catalog::TableName& candidate : Candidates(name)) {
    auto table = view_->FindTable(candidate, view_->now());
    if (table && table->definition().name.name == name.name) {
      if (!first) return table;
      // PostgreSQL would pass over the first, and DuckDB would not.
      throw Error(sqlstate::kNotSupported, "the search path has both \"{}\" and \"{}\"; write the table's schema",
                  first->definition().name.name, name.name);
    }
    if (!first) first = std::move(table);
  }
  return first;
}

catalog::TableDefinition Transaction::Require(const catalog::TableName& name, catalog::pb::ObjectKind kind) const {
  const auto object = Find(name);
  if (!object) {
    if (!name.schema.empty()) NewName(name);
    throw Error(sqlstate::kUndefinedTable, "{} \"{}\" does not exist", catalog::KindName(kind),
                catalog::DisplayName(name));
  }
  catalog::RequireKind(object->definition(), kind);
  return object->definition();
}

bool Transaction::CreatesInTemporarySchema() const {
  for (const std::string& schema : search_path_) {
    if (schema == catalog::kTemporarySchema) return true;
    if (!catalog::IsTemporary(schema) && HasSchema(schema)) return false;
  }
  return false;
}

catalog::TableName Transaction::NewName(const catalog::TableName& name) const {
  if (name.schema.empty() && CreatesInTemporarySchema()) {
    throw Error(sqlstate::kNotSupported,
                "search_path would put \"{}\" in pg_temp, where this statement makes nothing; name its schema",
                name.name);
  }
  for (catalog::TableName& candidate : Candidates(name)) {
    if (name.schema.empty() && catalog::IsTemporary(candidate.schema)) continue;
    if (HasSchema(candidate.schema)) return std::move(candidate);
  }
  if (name.schema.empty()) throw Error(sqlstate::kUndefinedSchema, "search_path names no schema to create in");
  throw Error(sqlstate::kUndefinedSchema, "schema \"{}\" does not exist", name.schema);
}

bool Transaction::HasSchema(const std::string& schema) const {
  return Lowercase(schema) == catalog::kDefaultSchema || view_->FindTable(catalog::NameOfSchema(schema), view_->now());
}

TemporaryChanges Transaction::temporary_changes() const {
  if (std::ranges::none_of(operations(), IsOnTemporary)) return TemporaryChanges::kNone;
  return std::ranges::all_of(operations(), IsOnTemporary) ? TemporaryChanges::kAll : TemporaryChanges::kSome;
}

std::set<catalog::TableId> Transaction::TablesChanged() const {
  std::set<catalog::TableId> tables;
  for (const catalog::pb::Operation& operation : operations()) tables.insert(operation.table().id());
  tables.erase(0);
  return tables;
}

bool Transaction::HasLostFiles() {
  const std::vector<catalog::FileId> files = catalog::NewTableFileIds(write_);
  if (files.empty()) return false;
  meta_.Pin("lease", meta::PinScope::kTablesRead, Cancellation());  // So as to have heard of it.
  return catalog::LeaseOf(files.front()) != catalog::LeaseOf(upload().NewFileId());
}

bool Transaction::HasNewFilesIn(const std::vector<catalog::TableId>& tables) const {
  return std::ranges::any_of(operations(), [&](const catalog::pb::Operation& operation) {
    // A new table may be the clone of one that has such files.
    return !catalog::NewFilesOf(operation).empty() &&
           (std::ranges::contains(tables, operation.table().id()) || std::ranges::contains(tables, 0));
  });
}

void Transaction::NoteReads(const std::vector<catalog::TableId>& tables) {
  for (const catalog::TableId table : tables) NoteRead(table, {});
}

void Transaction::NoteReads(const std::vector<catalog::TableId>& tables, const RowsRead& rows) {
  constexpr size_t kMostKeptQueries = 64;
  for (const catalog::TableId table : tables) {
    if (queries_.count(table) < kMostKeptQueries) {
      queries_.emplace(table, rows);
    } else {
      NoteRead(table, {});
    }
  }
}

void Transaction::NoteRead(catalog::TableId table, const catalog::Predicate& rows) {
  using Kind = catalog::Predicate::Kind;
  auto& any_of = rows_read_.try_emplace(table, Kind::kOr).first->second.children;
  if (!any_of.empty() && any_of.front().kind == Kind::kOpaque) return;
  if (rows.kind == Kind::kOpaque || any_of.size() == catalog::kMaxConditionTerms) {
    any_of = {catalog::Predicate()};
  } else {
    any_of.push_back(rows);
  }
}

void Transaction::Rebase(std::shared_ptr<catalog::Snapshot> base) {
  view_ = base_ = std::move(base);
  write_.Clear();
  write_bytes_ = 0;
  texts_.clear();
  staged_buffers_.clear();
  saved_buffers_ = 0;
  staged_.reset();
  rows_read_.clear();
  queries_.clear();
  objects_read_.clear();
  policies_read_.clear();
  policies_copied_.clear();
  dependents_read_.clear();
}

void Transaction::NotePoliciesRead(catalog::TableId table) {
  if (table != 0) policies_read_.insert(table);
}

void Transaction::NotePoliciesCopied(catalog::TableId table) {
  if (table != 0) policies_copied_.insert(table);
}

void Transaction::NoteDependentsRead(catalog::TableId table) {
  if (table != 0) dependents_read_.insert(table);
}

void Transaction::NameWriter() {
  write_.set_base_version(version());
  write_.set_user_name(user_.name);
  write_.set_user_id(user_.id);
}

void Transaction::set_statement(std::string_view text) {
  // The catalog marks the cut, for which it must get more than it keeps.
  constexpr size_t kLongestCharacter = 4;
  statement_ = CutAtCharacter(absl::StripAsciiWhitespace(text), catalog::kMaxHistoryStatementBytes + kLongestCharacter);
}

void Transaction::AddStatement(catalog::pb::Operation& operation) {
  // The history lists a grant apart from the other changes of its table.
  const catalog::pb::TableRef& table = operation.table();
  const bool is_of_table = operation.has_table() && !operation.has_change_grant();
  Texts& texts = texts_[is_of_table ? catalog::KeyOf({table.schema(), table.name()}) : catalog::NameKey()];
  std::string text = operation.statement().empty() ? statement_ : operation.statement();
  operation.clear_statement();
  if (text == texts.last || texts.bytes > catalog::kMaxHistoryStatementBytes) return;
  operation.set_statement(text);
  texts = {std::move(text), texts.bytes + operation.statement().size()};
}

void Transaction::Stage(std::vector<catalog::pb::Operation> operations) {
  size_t bytes = write_bytes_;
  for (catalog::pb::Operation& operation : operations) {
    AddStatement(operation);
    bytes += operation.ByteSizeLong();
  }
  if (write_.operations_size() + operations.size() > kMaxOperations || bytes > meta::kMaxCommandBytes) {
    throw Error(sqlstate::kLimitExceeded,
                "a transaction may make {} changes, with {} MB of metadata; commit more often", kMaxOperations,
                meta::kMaxCommandBytes >> 20);
  }
  NameWriter();
  auto staged = staged_ ? std::move(staged_) : std::make_unique<catalog::Uncommitted>(base_, write_);
  for (const catalog::pb::Operation& operation : operations) staged->Add(operation);
  view_ = staged->View();
  staged_ = std::move(staged);
  for (catalog::pb::Operation& operation : operations) *write_.add_operations() = std::move(operation);
  write_bytes_ = bytes;
}

size_t Transaction::FindBuffer(const catalog::TableName& name) const {
  size_t index = saved_buffers_ - std::min(saved_buffers_, staged_buffers_.size());
  while (index < held_rows_.size() && catalog::KeyOf(held_rows_[index].table().name) != catalog::KeyOf(name)) ++index;
  return index;
}

sql::RowBuffer& Transaction::BufferFor(const catalog::TableDefinition& table) {
  const size_t index = FindBuffer(table.name);
  return index < held_rows_.size() ? held_rows_[index] : held_rows_.emplace_back(table);
}

void Transaction::StageFirstHeld(catalog::pb::Operation append) {
  if (staged_buffers_.size() == staged_buffers_.capacity()) staged_buffers_.reserve(2 * staged_buffers_.size() + 1);
  // The rows may be of many statements, and of earlier ones than the present.
  append.set_statement(fmt::format("INSERT INTO {} VALUES ...", catalog::DisplayName(held_rows_.front().table().name)));
  Stage({std::move(append)});
  staged_buffers_.push_back(write_.operations_size());
  held_rows_.erase(held_rows_.begin());
}

void Transaction::SetLastSavepoint(const Mark& mark) {
  saved_buffers_ = mark.buffers;
  for (size_t i = 0; i < held_rows_.size(); ++i) {
    if (const size_t first = FindBuffer(held_rows_[i].table().name); first < i) {
      held_rows_[first].Append(held_rows_[i]);
      held_rows_.erase(held_rows_.begin() + static_cast<std::ptrdiff_t>(i--));
    }
  }
}

void Transaction::RollBackTo(const Mark& mark) {
  // Rows that were held at the mark stay, also if they have been staged since.
  staged_buffers_.resize(std::min(staged_buffers_.size(), mark.buffers));
  held_rows_.erase(held_rows_.begin() + static_cast<std::ptrdiff_t>(mark.buffers - staged_buffers_.size()),
                   held_rows_.end());
  const int operations = std::max(mark.operations, staged_buffers_.empty() ? 0 : staged_buffers_.back());
  if (operations == write_.operations_size()) return;
  NameWriter();
  catalog::pb::Write kept = write_;
  kept.mutable_operations()->DeleteSubrange(operations, kept.operations_size() - operations);
  auto staged = std::make_unique<catalog::Uncommitted>(base_, kept);
  view_ = operations == 0 ? base_ : staged->View();
  staged_ = std::move(staged);
  write_ = std::move(kept);
  write_bytes_ = write_.ByteSizeLong();
  texts_.clear();
}

meta::Upload& Transaction::upload() {
  if (!upload_) upload_ = meta_.BeginUpload();
  return *upload_;
}

std::string Transaction::SerializedOperations() const {
  catalog::pb::Write bare;
  *bare.mutable_operations() = write_.operations();
  return bare.SerializeAsString();
}

bool Transaction::LacksStates() const {
  return !prepared_ || (!prepared_->states.empty() && prepared_->operations != SerializedOperations());
}

void Transaction::Bring(std::vector<catalog::pb::DerivedPart> states, catalog::Version prepared_at) {
  const bool has_any = !states.empty();
  prepared_ = {std::move(states), prepared_at, has_any ? SerializedOperations() : ""};
}

meta::Committed Transaction::Commit(const std::string& user, const Receipt& receipt, const Cancellation& cancel) {
  VARVE_CHECK(held_rows_.empty());
  if (write_.operations().empty() && receipt.request_id.empty()) {
    // A revocation that found nothing to take has nothing to log, but it too may have missed a grant.
    if (write_.rests_on_rights() &&
        meta_.Pin("grants", meta::PinScope::kTablesRead, cancel)->users()->rights_changed() > version())
      throw Error(sqlstate::kWriteConflict, "grants have changed meanwhile, so the revocation could miss some");
    return {version()};
  }
  NameWriter();
  write_.set_user_name(user);
  write_.set_request_id(receipt.request_id);
  write_.set_request_digest(receipt.digest);
  if (receipt.trace.ByteSizeLong() > 0) *write_.mutable_request_trace() = receipt.trace;
  write_.set_later_milestones(receipt.later_milestones);
  if (receipt.batch) *write_.mutable_batch() = *receipt.batch;
  write_.mutable_policies_read()->Assign(policies_read_.begin(), policies_read_.end());
  write_.mutable_dependents_read()->Assign(dependents_read_.begin(), dependents_read_.end());
  if (const auto policies = base_->policy_use()) {
    if (policies->has_asked_rights) NoteRightsRead();
    for (const catalog::TableId table : policies->TablesRead()) NoteRead(table, {});
  }
  write_.mutable_objects_read()->Assign(objects_read_.begin(), objects_read_.end());
  for (const catalog::pb::Operation& operation : write_.operations()) {
    if (policies_copied_.erase(operation.table().id()) > 0) write_.add_policies_read(operation.table().id());
    while (const auto query = queries_.extract(operation.table().id()))
      NoteRead(query.key(), query.mapped()(query.key()));
    const auto read = rows_read_.extract(operation.table().id());
    if (!read || read.key() == 0) continue;
    auto& noted = *write_.add_reads();
    noted.set_table_id(read.key());
    *noted.mutable_rows() = catalog::ToCondition(read.mapped());
  }
  if (prepared_ && !prepared_->states.empty() && prepared_->operations == SerializedOperations()) {
    write_.mutable_prepared_states()->Assign(prepared_->states.begin(), prepared_->states.end());
    write_.set_prepared_at(prepared_->at);
  }
  try {
    return meta_.Commit(write_, cancel);
  } catch (const Error& error) {
    if (!IsOfChangedNames(error, write_, meta_.CopyCatalog())) throw;
    throw Error(sqlstate::kWriteConflict, "nothing was committed, since after another commit {}", error.what());
  }
}

}  // namespace varve::coordinator
