#include "sql/bind/source_recorder.h"

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/planner/expression_binder.hpp>

#include "base/text.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "embedded/zoned_call.h"
#include "sql/bind/fixed_literals.h"
#include "sql/bind/named_objects.h"
#include "sql/bind/source_columns.h"
#include "sql/bind/view_sources.h"
#include "sql/logical/statement_state.h"
#include "sql/search_path.h"
#include "sql/statement.h"
#include "sql/syntax/stars.h"

namespace varve::sql {

using duckdb::CatalogEntry;
using duckdb::LogicalType;
using duckdb::unique_ptr;

CatalogEntry& SourceRecorder::Present(CatalogEntry& found, bool qualified,
                                      duckdb::optional_ptr<duckdb::BoundAtClause> at) {
  catalog::pb::ViewSource source;
  source.set_schema(found.ParentSchema().name);
  source.set_name(found.name);
  source.set_unqualified(!qualified);
  source.set_version(VersionRead(connection_, at));
  // What is built in changes only with a release.
  if (!found.internal && source.schema() != kSystemSchema) {
    for (const SourceColumn& column : ColumnsOfSource(found)) NoteColumn(source, column, /*spreads_structs=*/true);
  }
  if (found.type == duckdb::CatalogType::VIEW_ENTRY) {
    unbound_view_ = std::move(source);
  } else {
    Note(source);
  }
  return found;
}

void SourceRecorder::ViewIsBound(const duckdb::vector<LogicalType>& types) {
  if (!unbound_view_) return;
  for (auto [column, type] : std::views::zip(*unbound_view_->mutable_columns(), types)) {
    if (column.fields() == FieldsOf(type)) continue;
    column.set_type(duckdb::ExpressionBinder::ExchangeNullType(type).ToString());
    column.set_fields(FieldsOf(type));
  }
  Note(*std::exchange(unbound_view_, std::nullopt));
}

void SourceRecorder::Parse(duckdb::Parser& parser, const std::string& text) {
  ViewScope::Parse(parser, text);
  spreads_structs_ |= MaySpreadStructs(parser);
}

// A table that is named as a regclass is a source like one that is read, and so is kept in the same way.
void SourceRecorder::BeforeCast(unique_ptr<duckdb::Expression>& literal, const LogicalType& target, bool tries) {
  const StatementState& state = *StatementState::Find(connection_);
  ShowEachName(connection_, *this, literal, target, tries);
  const NameCast cast{*literal, target, tries};
  NoteNamedObject(connection_, cast, text_, found_);
  const auto written = TableNamedBy(connection_, cast);
  if (!written) return;
  const bool is_qualified = !written->schema.empty();
  std::vector<std::string> schemas = SearchPathOf(state.context.settings, state.context.client);
  if (is_qualified) schemas.assign(1, written->schema);
  for (const std::string& schema : schemas) {
    const auto table = embedded::FromDuckDb(
        [&] { return state.context.snapshot->FindTable({schema, written->name}, state.default_version()); });
    if (!table || written->name.empty()) continue;
    catalog::pb::ViewSource source;
    source.set_schema(table->definition().name.schema);
    source.set_name(table->definition().name.name);
    source.set_unqualified(!is_qualified);
    source.set_version(VersionRead(connection_, nullptr));
    for (const catalog::pb::Column& column : table->definition().columns)
      NoteColumn(source, {column.name(), embedded::ParseType(column.type())}, /*spreads_structs=*/true);
    Qualify(*literal, table->definition().name);
    return Note(source);
  }
}

// A reader's look-up does not tell whether the text names a schema, so the function's name alone must decide.
void SourceRecorder::NoteCall(const catalog::TableDefinition& function) {
  for (const catalog::pb::ViewSource& other : found_.sources()) {
    if (Lowercase(other.name()) == Lowercase(function.name.name) && other.schema() != function.name.schema)
      throw Error(sqlstate::kNotSupported, "a stored query cannot call {} of two schemas", function.name.name);
  }
  catalog::pb::ViewSource source;
  source.set_schema(function.name.schema);
  source.set_name(function.name.name);
  source.set_version(VersionRead(connection_, nullptr));
  NoteColumn(source, {function.columns.at(0).name(), embedded::ParseType(function.columns.at(0).type())},
             /*spreads_structs=*/false);
  Note(source);
}

void SourceRecorder::Finish() {
  found_.set_time_zone(embedded::TimeZoneOf(connection_));
  if (spreads_structs_) return;
  for (catalog::pb::ViewSource& source : *found_.mutable_sources()) {
    for (catalog::pb::ViewSource::Column& column : *source.mutable_columns()) column.clear_fields();
  }
}

void SourceRecorder::Note(const catalog::pb::ViewSource& source) {
  const auto bytes = [](const catalog::pb::ViewSource& one) { return one.SerializeAsString(); };
  if (!std::ranges::contains(found_.sources(), bytes(source), bytes)) *found_.add_sources() = source;
}

void NoteFound(const catalog::TableName& table, bool qualified, catalog::Version at) {
  auto* recorder = dynamic_cast<SourceRecorder*>(duckdb::ViewScope::Current());
  if (recorder == nullptr) return;
  catalog::pb::ViewSource source;
  source.set_schema(table.schema);
  source.set_name(table.name);
  source.set_unqualified(!qualified);
  source.set_version(at);
  recorder->Note(source);
}

}  // namespace varve::sql
