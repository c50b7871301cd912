#include "coordinator/transaction.h"

#include "base/crypto.h"

namespace varve::coordinator {

Transaction::Transaction(meta::Client& meta, std::shared_ptr<catalog::Snapshot> base)
    : meta_(meta), base_(std::move(base)), view_(base_) {}

void Transaction::NoteRequest(std::string_view content) { digest_ = Sha256(digest_ + Sha256(content)); }

void Transaction::NoteReads(const std::vector<catalog::TableId>& tables) { tables_read_.insert_range(tables); }

void Transaction::Stage(std::vector<catalog::pb::Operation> operations) {
  catalog::pb::Write extended = write_;
  extended.set_base_version(version());
  for (catalog::pb::Operation& operation : operations) *extended.add_operations() = std::move(operation);
  view_ = catalog::WithUncommitted(base_, extended);
  write_ = std::move(extended);
}

meta::Upload& Transaction::upload() {
  if (!upload_) upload_ = meta_.BeginUpload();
  return *upload_;
}

catalog::Version Transaction::Commit(const std::string& user, const std::string& request_id,
                                     const Cancellation& cancel) {
  if (const auto known = request_id.empty() ? std::nullopt : base_->FindRequest(request_id)) {
    if (known->digest == digest_) return known->version;
    throw Error(sqlstate::kInvalidParameter, "request_id \"{}\" was already used, for other content, in version {}",
                request_id, known->version);
  }
  if (write_.operations().empty()) return version();
  write_.set_user_name(user);
  write_.set_request_id(request_id);
  write_.set_request_digest(digest_);
  for (const catalog::pb::Operation& operation : write_.operations()) {
    const catalog::TableId table = operation.table().id();
    if (table != 0 && tables_read_.erase(table) > 0) write_.add_read_table_ids(table);
  }
  return meta_.Commit(write_, cancel).version;
}

}  // namespace varve::coordinator
