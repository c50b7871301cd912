#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "catalog/state/uncommitted.h"
#include "coordinator/session/temporary_lineage.h"
#include "coordinator/transaction/transaction.h"

namespace varve::coordinator {

// The temporary tables that one request changed, as it found them. While nothing has changed the session's temporary
// tables since, its repeat can start from these, and has nothing to add to what the request left.
class TemporaryPast {
 public:
  // Of a transaction that is about to commit. Empty if the tables cannot be kept.
  static std::optional<TemporaryPast> Of(const Transaction& transaction, const std::string& schema,
                                         const TemporaryLineage::Staged& staged, TemporaryLineage::Try own);

  // Null unless that try is the one, `present` has what it left, and the files are still kept.
  std::shared_ptr<const catalog::NamedTables> Before(TemporaryLineage::Try one, catalog::Snapshot& present) const;
  // The same names' tables in `present`.
  std::shared_ptr<const catalog::NamedTables> After(const std::shared_ptr<catalog::Snapshot>& present) const;

 private:
  TemporaryLineage::Try own_ = 0;
  std::shared_ptr<const catalog::NamedTables> before_;
  std::map<catalog::NameKey, bool> remains_;
};

}  // namespace varve::coordinator
