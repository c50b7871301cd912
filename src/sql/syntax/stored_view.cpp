#include "sql/syntax/stored_view.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "base/error.h"
#include "catalog/tables/view_ties.h"

namespace varve::sql {
namespace {

// One of these starts a stored query. One without was written by 0.1.0, and is read in that release's dialect.
constexpr std::string_view kDuckDbMark = "-- dialect 2\n";
constexpr std::string_view kPostgresMark = "-- dialect postgres 2\n";
constexpr std::string_view kOldPostgresMark = "-- dialect postgres\n";  // Releases 0.3.0 and 0.4.0 wrote this one.
// Starts a line before that, with ViewSources in Base64. Releases before 0.2.0 wrote schemas into the query instead.
constexpr std::string_view kSourcesMark = "-- sources ";

}  // namespace

StoredView::StoredView(const catalog::TableDefinition& view) {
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

std::string StoredQuery(std::string_view query, Dialect dialect, const catalog::pb::ViewSources& sources,
                        bool is_tied) {
  return fmt::format("{}{}{}\n{}{}", is_tied ? catalog::kTiedMark : "", kSourcesMark,
                     absl::Base64Escape(sources.SerializeAsString()),
                     dialect == Dialect::kPostgres ? kPostgresMark : kDuckDbMark, query);
}

}  // namespace varve::sql
