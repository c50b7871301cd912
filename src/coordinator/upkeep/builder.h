#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/access/users.h"
#include "catalog/derived/derived_files.h"
#include "coordinator/services/services.h"

namespace varve::coordinator {

// All of upkeep's queries are bound through this, with the name and today's rights of the user who wrote their text. It
// has no reuse and no exchange, and the settings that are left out have their defaults. Throws 28000 if she is dropped.
sql::StatementContext ContextOfUpkeep(const Services& services, const catalog::Principal& author,
                                      std::shared_ptr<catalog::Snapshot> snapshot, std::shared_ptr<Cancellation> cancel,
                                      sql::SettingValues settings = {});

// One part to build.
struct BuildJob {
  std::shared_ptr<const catalog::DerivedSet> set;
  std::vector<catalog::pb::DataFile> sources;  // All live in the table.
  // The parts that have some of those data files, and that the new one replaces.
  std::vector<const catalog::DerivedPart*> replaced;
  bool is_hurried = false;  // It does not give way to queries.
};

// What one job may use. Whatever it uploads that its part does not name is swept.
struct BuildTools {
  // For a query in DuckDB's dialect and UTC, with all rights and no derived files, at `snapshot` and on `exchange`.
  // Upkeep must have written it, and it must read other tables as their files: a name may mean a user's view by now.
  sql::StatementContext Context() const;
  // The same, but the table has only these of its files.
  sql::StatementContext ContextOver(const std::vector<catalog::pb::DataFile>& sources) const;
  // Stores an object for DerivedHost::ReadAttachment.
  catalog::pb::DataFile Attach(std::string_view bytes) const;

  const Services& services;
  store::ObjectStore& store;
  const std::shared_ptr<catalog::Snapshot> snapshot;
  const std::shared_ptr<const catalog::Table> table;
  const std::shared_ptr<sql::Exchange> exchange;  // In the background, on the default warehouse. It can shuffle.
  const std::shared_ptr<Cancellation> cancel;
  meta::Upload& upload;
  const FileNames::Ticket& ticket;              // For workers that write under `upload`.
  const std::optional<catalog::Version> as_of;  // As in Visit.
};

// Knows what is inside the parts of sorted copies. Thread-safe.
class Builder {
 public:
  virtual ~Builder() = default;

  // Sources are gathered into a part until it has about so many rows of its own.
  virtual uint64_t RowsOfFullPart() const = 0;
  virtual uint64_t MostSourceRows() const { return uint64_t{1} << 24; }
  // Gives the files, attachments and facts, and the sources unless they are the job's. After an error the job is tried
  // again, ever more seldom.
  virtual catalog::pb::DerivedPart Build(const BuildJob& job, const BuildTools& tools) = 0;
  // The share of its use, from 0 to 1, that a part has lost to what only its kind can judge: newer masks of its
  // sources, or a changed dimension. `live` are the table's entries of its data files.
  virtual double Decay(const catalog::DerivedSet& /*set*/, const catalog::DerivedPart& /*part*/,
                       const std::vector<catalog::pb::DataFile>& /*live*/, const BuildTools& /*tools*/) {
    return 0;
  }
  // For sys.derived, such as "BY outlet, day: sum(amount)".
  virtual std::string Describe(const catalog::pb::DerivedDefinition& definition,
                               const catalog::TableDefinition& table) const = 0;
};

}  // namespace varve::coordinator
