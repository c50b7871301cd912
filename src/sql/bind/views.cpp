#include "sql/bind/views.h"

#include <duckdb/catalog/catalog_entry/view_catalog_entry.hpp>
#include <duckdb/parser/keyword_helper.hpp>
#include <duckdb/parser/parsed_data/create_view_info.hpp>
#include <duckdb/parser/postgres_spellings.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/parser/tableref/basetableref.hpp>
#include <duckdb/parser/written_values.hpp>
#include <duckdb/planner/expression_binder.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include "catalog/tables/view_ties.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "sql/bind/bound_query.h"
#include "sql/bind/source_recorder.h"
#include "sql/bind/stars.h"
#include "sql/bind/table_entries.h"
#include "sql/bind/view_maker.h"
#include "sql/bind/view_sources.h"
#include "sql/dialect/catalog_spellings.h"
#include "sql/dialect/old_views.h"
#include "sql/dialect/reading.h"
#include "sql/dialect/results.h"
#include "sql/logical/statement_state.h"
#include "sql/row_rules/ruled_scans.h"
#include "sql/syntax/parsed_query.h"
#include "sql/syntax/syntax_tree.h"
#include "sql/syntax/tokens.h"

namespace varve::sql {
namespace {

// One of these starts a stored query. One without was written by 0.1.0, and is read in that release's dialect.
constexpr std::string_view kDuckDbMark = "-- dialect 2\n";
constexpr std::string_view kPostgresMark = "-- dialect postgres 2\n";
constexpr std::string_view kOldPostgresMark = "-- dialect postgres\n";  // Releases 0.3.0 and 0.4.0 wrote this one.
// Starts a line before that, with ViewSources in Base64. Releases before 0.2.0 wrote schemas into the query instead.
constexpr std::string_view kSourcesMark = "-- sources ";

std::string Quoted(const std::string& name) { return duckdb::KeywordHelper::WriteOptionallyQuoted(name); }
std::string QuotedWithCase(const std::string& name) {
  return duckdb::KeywordHelper::WriteOptionallyQuoted(name, '"', /*allow_caps=*/false);
}

struct StoredView {
  explicit StoredView(const catalog::TableDefinition& view) {
    std::string_view stored = view.view_query;
    if (catalog::IsTied(view)) stored.remove_prefix(catalog::kTiedMark.size());
    auto [first_line, rest] =
        std::pair<std::string_view, std::string_view>(absl::StrSplit(stored, absl::MaxSplits('\n', 1)));
    if ((rest.starts_with(kDuckDbMark) || rest.starts_with(kPostgresMark) || rest.starts_with(kOldPostgresMark)) &&
        absl::ConsumePrefix(&first_line, kSourcesMark)) {
      std::string bytes;
      if (!absl::Base64Unescape(first_line, &bytes) || !sources.ParseFromString(bytes)) {
        throw Error(sqlstate::kCorrupt, "a view's definition is damaged");
      }
      stored = rest;
      has_sources = true;
    }
    has_old_nulls = has_sources && absl::ConsumePrefix(&stored, kOldPostgresMark);
    if (has_old_nulls || (has_sources && absl::ConsumePrefix(&stored, kPostgresMark))) dialect = Dialect::kPostgres;
    has_dialect_mark = dialect == Dialect::kPostgres || absl::ConsumePrefix(&stored, kDuckDbMark);
    query = stored;
  }

  catalog::pb::ViewSources sources;
  bool has_sources = false;
  bool has_dialect_mark = false;
  bool has_old_nulls = false;
  Dialect dialect = Dialect::kDuckDb;
  std::string query;
};

class ViewEntry : public duckdb::ViewCatalogEntry, public duckdb::ScopedView {
 public:
  ViewEntry(duckdb::SchemaCatalogEntry& parent, duckdb::CreateViewInfo& info, const catalog::TableDefinition& view)
      : ViewCatalogEntry(parent.catalog, parent, info), stored_(view), options_(view.options), id_(view.id) {
    oid = kFirstTableOid + view.id;
  }

  // Or DuckDB would refuse the view once a column under it has been widened.
  bool HasTypes() const override { return false; }

  // Parsed only once it is read, so that a view that cannot be harms no listing.
  const duckdb::SelectStatement& GetQuery() override {
    if (!query) query = embedded::FromDuckDb([&] { return Parse(); });
    return *query;
  }
  std::string ToSQL() const override { return fmt::format("CREATE VIEW {} AS {}", Quoted(name), sql); }

  duckdb::unique_ptr<duckdb::ViewScope> Enter(duckdb::ClientContext& connection) override {
    const StoredText text{stored_.query, stored_.sources, id_};
    if (stored_.has_sources) return ShowSources(connection, text, options_, stored_.dialect);
    GetQuery();
    return ShowSources(connection, text,
                       OldView{{schema.name, name}, Stars(*query).may_spread_structs, !stored_.has_dialect_mark});
  }

 private:
  duckdb::unique_ptr<duckdb::SelectStatement> Parse() const {
    const duckdb::PostgresSpellings spellings(stored_.has_dialect_mark);
    const duckdb::InexactLiterals literals(!stored_.has_sources);
    auto parsed = duckdb::unique_ptr_cast<duckdb::SQLStatement, duckdb::SelectStatement>(
        dialect::ParseOne(stored_.query, stored_.dialect));
    const bool only_catalogs =
        dialect::CatalogUseOf(*parsed, stored_.query).is_exclusive &&
        std::ranges::all_of(stored_.sources.sources(), dialect::IsCatalogSchema, &catalog::pb::ViewSource::schema);
    dialect::GiveMeaning(*parsed, stored_.query, stored_.dialect, only_catalogs, stored_.sources.has_time_zone());
    if (!stored_.has_sources) KeepOldReading(*parsed, !stored_.has_dialect_mark);
    if (stored_.has_old_nulls) KeepOldNullsBesideTimes(*parsed);
    // These positions are not in the statement's text.
    SyntaxVisitor{.table = [](duckdb::TableRef& table) { table.query_location.SetInvalid(); }}.Visit(*parsed);
    return parsed;
  }

  const StoredView stored_;
  const catalog::pb::TableOptions options_;
  const catalog::TableId id_;
};

// The schema that binding found for each table that was plainly named without one, by its offset in the text.
std::map<size_t, std::string> SchemasFound(std::string_view text, duckdb::SQLStatement& copy,
                                           const StatementState& state) {
  std::map<size_t, std::string> schemas;
  SyntaxVisitor{.table = [&](duckdb::TableRef& table) {
    if (table.type != duckdb::TableReferenceType::BASE_TABLE || !table.query_location.IsValid()) return;
    const auto& named = table.Cast<duckdb::BaseTableRef>();
    const size_t offset = table.query_location.GetIndex();
    const auto found = state.schemas_found.find({offset, named.table_name});
    if (!named.schema_name.empty() || found == state.schemas_found.end()) return;
    if (offset < text.size() && text[offset] != '\'') schemas[offset] = found->second;
  }}.Visit(copy);
  return schemas;
}

// Of the name, perhaps with dots, that starts at `start`. 0 if none does.
size_t LengthOfName(std::span<const Token> tokens, const char* start) {
  auto last = std::ranges::lower_bound(tokens, start, {}, [](const Token& token) { return token.text.data(); });
  if (last == tokens.end() || last->text.data() != start || last->kind == Token::Kind::kString) return 0;
  while (tokens.end() - last > 2 && last[1].text == ".") last += 2;
  size_t length = last->text.size();
  if (last->kind == Token::Kind::kQuotedName) {
    // Its token includes the comments after it.
    length = last->text.find('"');
    while (last->text.substr(length).starts_with('"')) length = last->text.find('"', length + 1) + 1;
  }
  return last->text.data() + length - start;
}

// The offsets of mentions are in `text`.
void TieSources(catalog::pb::ViewSources& all, std::string_view text, duckdb::SQLStatement& copy,
                const StatementState& state) {
  MarkTiedSources(all, state);
  std::map<catalog::NameKey, int> places;
  for (int place = 0; place < all.sources_size(); ++place) {
    const catalog::pb::ViewSource& source = all.sources(place);
    if (source.is_tied()) places[catalog::KeyOf({source.schema(), source.name()})] = place;
  }
  const std::vector<Token> tokens = Tokenize(text);
  SyntaxVisitor{.table = [&](duckdb::TableRef& table) {
    const auto* named = dynamic_cast<duckdb::BaseTableRef*>(&table);
    if (named == nullptr || named->at_clause || !table.query_location.IsValid()) return;
    const size_t offset = table.query_location.GetIndex();
    const auto schema = state.schemas_found.find({offset, named->table_name});
    if (schema == state.schemas_found.end() || offset >= text.size()) return;
    const auto place = places.find(catalog::KeyOf({schema->second, named->table_name}));
    const size_t length = LengthOfName(tokens, &text[offset]);
    if (place == places.end() || length == 0) return;
    catalog::pb::ViewSources::Mention& mention = *all.add_mentions();
    mention.set_offset(offset);
    mention.set_length(length);
    mention.set_source(place->second);
    mention.set_has_alias(!table.alias.empty());
  }}.Visit(copy);
}

// What reads the source under its old columns' names. Empty if it is called as the query calls it, and they are too.
std::string ShownSource(const catalog::pb::ViewSource& written, const catalog::pb::TableRef& now, bool has_alias) {
  if (catalog::IsDropped(now)) return "";
  const std::string table = fmt::format("{}.{}", QuotedWithCase(now.schema()), QuotedWithCase(now.name()));
  const std::string alias = has_alias ? "" : " AS " + QuotedWithCase(written.name());
  std::vector<std::string> columns;
  bool has_renamed = false;
  for (const auto& [column, name] : std::views::zip(written.columns(), now.columns())) {
    if (name.empty()) continue;
    has_renamed |= name != column.name();
    columns.push_back(QuotedWithCase(name) + (name == column.name() ? "" : " AS " + QuotedWithCase(column.name())));
  }
  if (has_renamed) return fmt::format("(SELECT {} FROM {}){}", fmt::join(columns, ", "), table, alias);
  if (now.name() != written.name()) return table + alias;
  return now.schema() == written.schema() ? "" : table;
}

// A materialized view follows its tables, and keeps no rows. Whoever puts now() or random() in one expects them to be
// kept until a REFRESH.
void CheckMaterializable(duckdb::ClientContext& connection) {
  if (!RuledTables(connection).empty())
    throw Error(sqlstate::kNotAllowed, "permission denied: under row policies, a view cannot be materialized");
  const std::string& input = StatementState::Find(connection)->stability.other_input;
  if (input.empty()) return;
  throw Error(sqlstate::kNotSupported,
              "a materialized view is always current, so its rows must follow from its tables alone, but this one uses "
              "{}; use CREATE TABLE AS to keep today's rows, or CREATE VIEW to compute them at each read",
              input);
}

}  // namespace

void MarkTiedSources(catalog::pb::ViewSources& sources, const StatementState& state) {
  for (catalog::pb::ViewSource& source : *sources.mutable_sources())
    source.set_is_tied(!source.columns().empty() && source.version() > state.context.snapshot->version());
}

catalog::pb::TableOptions RetainedWith(const catalog::pb::ViewSources& sources, const StatementState& state) {
  catalog::pb::TableOptions options;
  for (const catalog::pb::ViewSource& source : sources.sources()) {
    catalog::Snapshot& snapshot = *state.context.snapshot;
    const bool is_past = source.version() <= snapshot.version();
    const auto table =
        snapshot.FindTable({source.schema(), source.name()}, is_past ? source.version() : state.default_version());
    catalog::pb::TableRef& noted = *options.add_sources();
    if (is_past && table) noted.set_id(table->definition().id);
    noted.set_schema(source.schema());
    noted.set_name(source.name());
    if (source.is_tied()) {
      for (const catalog::pb::ViewSource::Column& column : source.columns()) noted.add_columns(column.name());
    }
    // In case that name is later given up.
    const int64_t retention = table ? table->definition().options.retention_us() : 0;
    if (retention > options.retention_us()) options.set_retention_us(retention);
  }
  return options;
}

ViewText DefineView(duckdb::ClientContext& connection, const CreateView& view) {
  const ParsedQuery& query = *view.query.parsed;
  const auto copy = query.statement->Copy();
  const Stars stars(copy->Cast<duckdb::SelectStatement>());
  catalog::pb::ViewSources sources;
  sources.set_has_standard_names(true);
  BoundQuery bound = [&] {
    SourceRecorder recorder(connection, query.text, stars.may_spread_structs, sources);
    BoundQuery result = BindQuery(connection, *query.statement, {});
    recorder.Finish();
    return result;
  }();
  if (view.is_materialized) {
    CheckMaterializable(connection);
    const StatementContext& context = StatementState::Find(connection)->context;
    const std::string name = context.client.user();
    const auto users = context.snapshot->users();
    sources.mutable_maker()->set_written(name);
    if (const catalog::pb::User* maker = users->Find(name)) sources.mutable_maker()->set_id(maker->id());
  }
  if (view.column_names.size() > bound.names.size()) {
    throw Error(sqlstate::kSyntaxError, "more column names are given than the query has columns");
  }
  std::vector<std::string> names = bound.names;
  std::ranges::copy(view.column_names, names.begin());
  for (duckdb::LogicalType& type : bound.types) {
    if (query.dialect == Dialect::kPostgres) type = dialect::WithNullAsText(type);
    type = duckdb::ExpressionBinder::ExchangeNullType(type);
  }

  std::string before;
  if (stars.any) {
    // A star may also stand for columns of a function's result, which are no source's.
    duckdb::QueryResult::DeduplicateColumns(bound.names);
    std::ranges::transform(bound.names, bound.names.begin(), Quoted);
    before = fmt::format("SELECT {} FROM (\n", fmt::join(bound.names, ", "));
  }
  const std::string_view text = absl::StripAsciiWhitespace(query.text);
  const size_t stripped = text.data() - query.text.data();
  for (const auto& [offset, schema] :
       SchemasFound(query.text, *copy, *StatementState::Find(connection)) | std::views::reverse) {
    catalog::pb::ViewSources::ShownSchema& shown = *sources.add_shown_schemas();
    shown.set_offset(before.size() + offset - stripped);
    shown.set_schema(schema);
  }
  const bool is_tied = query.dialect == Dialect::kPostgres && !sources.sources().empty();
  if (is_tied) TieSources(sources, query.text, *copy, *StatementState::Find(connection));
  for (auto& mention : *sources.mutable_mentions()) mention.set_offset(before.size() + mention.offset() - stripped);
  // Unlike a table, a view may have a char of no one length.
  std::vector<catalog::pb::Column> columns = embedded::MakeColumns(names, bound.types, {});
  for (auto [column, length] : std::views::zip(columns, StatementState::Find(connection)->result_lengths)) {
    column.set_max_characters(length.characters);
    column.set_is_padded(length.is_padded);
  }
  return {fmt::format("{}{}{}\n{}{}{}{}", is_tied ? catalog::kTiedMark : "", kSourcesMark,
                      absl::Base64Escape(sources.SerializeAsString()),
                      query.dialect == Dialect::kPostgres ? kPostgresMark : kDuckDbMark, before, text,
                      stars.any ? "\n)" : ""),
          std::move(columns), RetainedWith(sources, *StatementState::Find(connection))};
}

std::optional<catalog::Principal> MakerOf(const catalog::TableDefinition& view) {
  const StoredView stored(view);
  if (!stored.sources.has_maker()) return std::nullopt;
  return catalog::Principal{stored.sources.maker().written(), stored.sources.maker().id()};
}

std::string QueryOfView(const catalog::TableDefinition& view) {
  StoredView stored(view);
  struct Edit {
    size_t replaced = 0;
    std::string text;
  };
  std::map<size_t, Edit, std::greater<>> edits;
  for (const auto& shown : stored.sources.shown_schemas()) edits[shown.offset()] = {0, Quoted(shown.schema()) + "."};
  for (const auto& mention : stored.sources.mentions()) {
    const catalog::pb::ViewSource& written = stored.sources.sources().at(static_cast<int>(mention.source()));
    const catalog::pb::TableRef& now = view.options.sources().at(static_cast<int>(mention.source()));
    const std::string shown = ShownSource(written, now, mention.has_alias());
    if (!shown.empty()) edits[mention.offset()] = {mention.length(), shown};
  }
  for (const auto& [offset, edit] : edits) stored.query.replace(offset, edit.replaced, edit.text);
  return std::move(stored.query);
}

std::unique_ptr<duckdb::CatalogEntry> MakeViewEntry(duckdb::SchemaCatalogEntry& schema,
                                                    const catalog::TableDefinition& view) {
  duckdb::CreateViewInfo info(schema, view.name.name);
  info.sql = QueryOfView(view);
  for (const catalog::pb::Column& column : view.columns) {
    info.names.push_back(column.name());
    info.types.push_back(embedded::ParseType(column.type()));
  }
  info.aliases = info.names;
  return std::make_unique<ViewEntry>(schema, info, view);
}

}  // namespace varve::sql
