#include "coordinator/system/query_tables.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <ranges>

#include "catalog/access/policies.h"
#include "catalog/access/rights.h"
#include "coordinator/system/cells.h"
#include "sql/savings.h"
#include "sql/stored_rows.h"

namespace varve::coordinator {
namespace {

using Record = pb::QueryRecord;

constexpr const char* kText = "VARCHAR";
constexpr const char* kNumber = "BIGINT";
constexpr const char* kMillis = "DOUBLE";
constexpr const char* kTimeColumn = "started_at";

enum class Secrecy : uint8_t {
  kNone,
  kWork,   // Work tells of all rows, so it is hidden from a user whom policies bind.
  kAdmin,  // A statement may find tables of which its user must not hear, as through a policy.
};

struct Column {
  const char* name;
  const char* type;
  std::function<Cell(const Record&)> of;  // It is empty for the coordinator, which a record does not name.
  Secrecy secrecy = Secrecy::kNone;
};

Cell Millis(int64_t microseconds) { return ToCell(static_cast<double>(microseconds) / 1e3); }

std::string NamesOfSavings(uint32_t bits) {
  std::string names;
  for (size_t i = 0; i < sql::kSavingNames.size(); ++i) {
    if ((bits >> i) % 2 == 1) names.append(names.empty() ? "" : ", ").append(sql::kSavingNames[i]);
  }
  return names;
}

std::string ListOf(const google::protobuf::RepeatedPtrField<std::string>& names) {
  const auto quoted = [](const std::string& name) {
    return fmt::format("'{}'", absl::StrReplaceAll(name, {{"\\", "\\\\"}, {"'", "\\'"}}));
  };
  return fmt::format("[{}]", fmt::join(names | std::views::transform(quoted), ", "));
}

std::vector<Column> MakeColumns() {
  using enum Secrecy;
  std::vector<Column> columns = {
      {"query_id", kText, [](const Record& q) { return q.query_id(); }},
      {"user_name", kText, [](const Record& q) { return q.user_name(); }},
      {"warehouse", kText, [](const Record& q) { return q.warehouse(); }},
      {"sql", kText, [](const Record& q) { return q.sql(); }},
      {"version", kNumber, [](const Record& q) { return q.has_version() ? ToCell(q.version()) : Cell(); }},
      {"state", kText, [](const Record& q) { return q.state(); }},
      {"elapsed_ms", kMillis, [](const Record& q) { return Millis(q.elapsed_us()); }},
      {"coordinator", kText, nullptr},
      {kTimeColumn, "TIMESTAMP WITH TIME ZONE",
       [](const Record& q) { return ToCell(Timestamp(Duration(q.started_at_us()))); }},
      {"sqlstate", kText, [](const Record& q) { return NullIfEmpty(q.sqlstate()); }},
      {"pid", "INTEGER", [](const Record& q) { return ToCell(q.pid()); }},
      {"queued_ms", kMillis, [](const Record& q) { return Millis(q.queued_us()); }},
  };
  for (int at = 0; const NamedCounter& counter : kScanCounters) {
    const auto of = [at](const Record& q) { return at < q.counters_size() ? ToCell(q.counters(at)) : Cell(); };
    columns.push_back({counter.name, kNumber, of, kWork});
    ++at;
  }
  columns.insert(
      columns.end(),
      {{"worker_cpu_ms", kMillis, [](const Record& q) { return Millis(q.worker_cpu_us()); }, kWork},
       {"coordinator_cpu_ms", kMillis, [](const Record& q) { return Millis(q.coordinator_cpu_us()); }, kWork},
       {"served_by", kText, [](const Record& q) { return NullIfEmpty(q.served_by()); }, kWork},
       {"savings", kText, [](const Record& q) { return NamesOfSavings(q.savings()); }, kWork},
       {"application_name", kText, [](const Record& q) { return q.application_name(); }},
       {"client_address", kText, [](const Record& q) { return NullIfEmpty(q.client_address()); }},
       {"query_tag", kText, [](const Record& q) { return NullIfEmpty(q.query_tag()); }},
       {"tables", "VARCHAR[]", [](const Record& q) { return ListOf(q.tables()); }, kAdmin}});
  return columns;
}

const std::vector<Column>& Columns() {
  static const std::vector<Column> columns = MakeColumns();
  return columns;
}

// It decides what one user sees of statements.
class Viewer {
 public:
  Viewer(const SystemScope& scope, std::vector<size_t> columns)
      : only_user_(scope.only_user), user_id_(scope.user_id), columns_(std::move(columns)) {
    if (!only_user_) return;
    const catalog::Rights rights(scope.snapshot->users(), {*only_user_, user_id_});
    is_bound_ = std::ranges::any_of(scope.snapshot->ListTables(scope.snapshot->now()),
                                    [&](const auto& table) { return catalog::RuleFor(rights, table).has_value(); });
  }

  void AddRow(const Record& query, const std::string& coordinator, std::vector<sql::TextRow>& rows) const {
    if (only_user_ && (query.user_id() != user_id_ || query.user_name() != *only_user_)) return;
    // The record's own mark hides the work even once the table or the grant is gone.
    const bool sees_work = !is_bound_ && query.is_free_of_policies();
    const Secrecy most = !only_user_ ? Secrecy::kAdmin : sees_work ? Secrecy::kWork : Secrecy::kNone;
    sql::TextRow& row = rows.emplace_back();
    row.reserve(columns_.size());
    for (const size_t at : columns_) {
      const Column& column = Columns().at(at);
      row.push_back(column.secrecy > most ? Cell() : column.of ? column.of(query) : coordinator);
    }
  }

 private:
  std::optional<std::string> only_user_;
  uint64_t user_id_;
  std::vector<size_t> columns_;
  bool is_bound_ = false;
};

class Archived final : public sql::StoredRows {
 public:
  explicit Archived(std::shared_ptr<const SystemScope> scope) : scope_(std::move(scope)) {}

  size_t time_column() const override {
    return std::ranges::find(Columns(), std::string_view(kTimeColumn), &Column::name) - Columns().begin();
  }

  Reader Read(Request request) const override {
    if (scope_->archive->is_on()) scope_->cluster.SaveQueryHistory(ClusterView::IfStoreIsFull::kGoOn);
    return [viewer = Viewer(*scope_, std::move(request.columns)),
            stored = scope_->archive->Read(request.earliest, request.latest)](size_t most) mutable {
      std::vector<sql::TextRow> rows;
      for (Record query; rows.size() < most && stored.Next(query);) viewer.AddRow(query, stored.coordinator(), rows);
      return rows;
    };
  }

 private:
  const std::shared_ptr<const SystemScope> scope_;
};

}  // namespace

std::vector<std::pair<std::string, std::string>> ColumnsOfQueries() {
  std::vector<std::pair<std::string, std::string>> described;
  for (const Column& column : Columns()) described.emplace_back(column.name, column.type);
  return described;
}

std::vector<sql::TextRow> RecentQueries(const SystemScope& scope) {
  const Viewer viewer(scope, {std::from_range, std::views::iota(size_t{0}, Columns().size())});
  std::vector<sql::TextRow> rows;
  for (const pb::Activity& activity : scope.cluster.Queries()) {
    for (const Record& query : activity.queries()) viewer.AddRow(query, activity.coordinator(), rows);
  }
  return rows;
}

std::shared_ptr<const sql::StoredRows> ArchivedQueries(std::shared_ptr<const SystemScope> scope) {
  return std::make_shared<Archived>(std::move(scope));
}

// The archive gives its oldest statements first, so each round rewrites few segments that an earlier one has.
uint64_t DeleteFromArchive(QueryArchive& archive, ClusterView& cluster, sql::Cursor& statements) {
  constexpr size_t kMostIdsAtOnce = 500'000;
  for (uint64_t deleted = 0;;) {
    QueryIds ids;
    Timestamp earliest = Timestamp::max();
    Timestamp latest = Timestamp::min();
    bool has_ended = false;
    while (!has_ended && ids.size() < kMostIdsAtOnce) {
      const std::vector<sql::TextRow> rows = sql::NextRowsAsText(statements);
      has_ended = rows.empty();
      for (const sql::TextRow& row : rows) {
        ids.insert(row.at(0).value());
        const Timestamp began{Duration(std::stoll(row.at(1).value()))};
        earliest = std::min(earliest, began);
        latest = std::max(latest, began);
      }
    }
    if (!ids.empty()) {
      // The store comes last, so that a deletion which has failed finds the same statements again.
      cluster.ForgetQueries(ids);
      archive.Delete(ids, earliest, latest);
      archive.SweepAfter(cluster.SaveQueryHistory(ClusterView::IfStoreIsFull::kFail));
    }
    deleted += ids.size();
    if (has_ended) return deleted;
  }
}

}  // namespace varve::coordinator
