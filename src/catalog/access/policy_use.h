#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <set>

#include "catalog/access/users.h"

namespace varve::catalog {

// What row policies have had to do with one user's snapshot, and so with the transaction that holds it. Thread-safe.
class PolicyUse {
 public:
  // It has given a table whose rows policies or a lending view may hide.
  std::atomic<bool> has_given_rule = false;
  // A policy's condition has asked about roles or grants, so its answer holds only while those stay as they are.
  std::atomic<bool> has_asked_rights = false;
  // Null unless rights have changed since the snapshot.
  std::atomic<std::shared_ptr<const Users>> newer_users;

  // A write reads whatever its policies read.
  void NoteTablesRead(const std::set<TableId>& tables) {
    const std::lock_guard lock(mutex_);
    tables_read_.insert_range(tables);
  }
  std::set<TableId> TablesRead() const {
    const std::lock_guard lock(mutex_);
    return tables_read_;
  }

 private:
  mutable std::mutex mutex_;
  std::set<TableId> tables_read_;
};

}  // namespace varve::catalog
