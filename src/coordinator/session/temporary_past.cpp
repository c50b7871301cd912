#include "coordinator/session/temporary_past.h"

#include "base/error.h"

namespace varve::coordinator {
namespace {

std::shared_ptr<const catalog::Table> Find(catalog::Snapshot& snapshot, const catalog::NameKey& name) {
  return snapshot.FindTable({name.first, name.second}, snapshot.now());
}

}  // namespace

std::optional<TemporaryPast> TemporaryPast::Of(const Transaction& transaction, const std::string& schema,
                                               const TemporaryLineage::Staged& staged, TemporaryLineage::Try own) try {
  TemporaryPast past;
  catalog::NamedTables before;
  std::vector<catalog::TableId> ids;
  for (const auto& [name, rows] : staged.tables) {
    // The next repeat may replace a stand-in.
    if (rows.is_doubtful) return std::nullopt;
    const catalog::NameKey key = catalog::KeyOf({schema, name});
    const auto& table = before.tables[key] = Find(transaction.committed(), key);
    if (table) ids.push_back(table->definition().id);
    past.remains_[key] = Find(*transaction.snapshot(), key) != nullptr;
  }
  before.pin = transaction.committed().Narrowed(ids);
  if (!before.pin) return std::nullopt;
  past.own_ = own;
  past.before_ = std::make_shared<const catalog::NamedTables>(std::move(before));
  return past;
} catch (const Error&) {
  return std::nullopt;  // It is not worth the commit.
}

std::shared_ptr<const catalog::NamedTables> TemporaryPast::Before(TemporaryLineage::Try one,
                                                                  catalog::Snapshot& present) const try {
  if (one != own_) return nullptr;
  for (const auto& [name, table] : before_->tables) {
    // After an unknown outcome, the commit may be that of another session.
    if ((Find(present, name) != nullptr) != remains_.at(name)) return nullptr;
    if (table) before_->pin->FindTableById(table->definition().id, before_->pin->version());
  }
  return before_;
} catch (const Error& error) {
  if (error.code() != sqlstate::kVersionExpired) throw;
  return nullptr;  // The pin's lease was closed.
}

std::shared_ptr<const catalog::NamedTables> TemporaryPast::After(
    const std::shared_ptr<catalog::Snapshot>& present) const {
  catalog::NamedTables after{.pin = present};
  for (const auto& [name, remains] : remains_) after.tables[name] = Find(*present, name);
  return std::make_shared<const catalog::NamedTables>(std::move(after));
}

}  // namespace varve::coordinator
