#include "coordinator/session/session_transaction.h"

#include <algorithm>

#include "catalog/limits.h"

namespace varve::coordinator {
namespace {

constexpr size_t kMaxSavepoints = 1000;

}  // namespace

void SessionTransaction::MakeSavepoint(const std::string& name, uint64_t number) {
  // JDBC sets one name before each statement and releases none. Those must not crowd out the user's own.
  if (savepoints_.size() == kMaxSavepoints) {
    std::map<std::string_view, size_t> uses = {{name, 1}};
    for (const Savepoint& savepoint : savepoints_) ++uses[savepoint.name];
    const auto oldest =
        std::ranges::max_element(savepoints_, {}, [&](const Savepoint& each) { return uses[each.name]; });
    if (uses[oldest->name] > 1) savepoints_.erase(oldest);
  }
  if (savepoints_.size() == kMaxSavepoints || name.size() > catalog::kMaxNameBytes) {
    throw Error(sqlstate::kLimitExceeded, "a transaction may keep {} savepoints, with names of up to {} bytes",
                kMaxSavepoints, catalog::kMaxNameBytes);
  }
  savepoints_.push_back({name, number, work_ ? work_->mark() : Transaction::Mark(), settings_.mark(), guard_.mark()});
  guard_.set_has_savepoint(true);
  if (work_) work_->SetLastSavepoint(savepoints_.back().work);
}

void SessionTransaction::Release(const std::string& name) { ForgetFrom(Find(name)); }

void SessionTransaction::RollBackTo(const std::string& name) {
  const auto savepoint = Find(name);
  if (work_) work_->RollBackTo(savepoint->work);
  // The level has decided which versions were read, and that cannot be taken back.
  const std::string isolation = settings_.current().Show(kIsolationSetting);
  settings_.RollBackTo(savepoint->settings);
  settings_.Set(kIsolationSetting, isolation, /*local=*/true);
  if (isolation == kSerializable) settings_.Set(kReadOnlySetting, "on", /*local=*/true);
  guard_.RollBackTo(savepoint->request);
  ForgetFrom(savepoint + 1);
  status_ = pgwire::TransactionStatus::kOpen;
}

std::vector<SessionTransaction::Savepoint>::iterator SessionTransaction::Find(const std::string& name) {
  const auto found = std::ranges::find_last(savepoints_, name, &Savepoint::name).begin();
  if (found == savepoints_.end()) throw Error("3B001", "savepoint \"{}\" does not exist", name);
  return found;
}

void SessionTransaction::ForgetFrom(std::vector<Savepoint>::iterator first) {
  savepoints_.erase(first, savepoints_.end());
  guard_.set_has_savepoint(!savepoints_.empty());
  if (work_) work_->SetLastSavepoint(savepoints_.empty() ? Transaction::Mark() : savepoints_.back().work);
}

}  // namespace varve::coordinator
