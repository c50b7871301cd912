#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "catalog/files/lapsed_objects.h"
#include "catalog/snapshot.h"

namespace varve::coordinator {

// What is known of a table's earlier loads: which objects they recorded, and which content they read.
class LoadHistory {
 public:
  // `table` is empty if the load creates it. `staged` has the transaction's own changes. Both must outlive this.
  LoadHistory(const std::optional<catalog::TableDefinition>& table, catalog::Snapshot& staged,
              catalog::Snapshot& committed);

  const catalog::ObjectRecord& record() const { return record_; }
  // This asks the catalog each time, and only a table that exists has a family.
  std::shared_ptr<const catalog::FamilyLoads> family() const { return staged_.LoadsOfFamily(name_, table_); }
  bool is_table_empty() const { return staged_.FindTable(name_, staged_.now())->row_count() == 0; }

  // What a commit stores for a file's fingerprint. Releases up to 0.3.0 stored that itself, which tells their loads.
  static uint64_t AsLogged(uint64_t fingerprint) { return ~fingerprint; }
  // The newest version that loaded this content.
  std::optional<catalog::Version> FindContent(uint64_t fingerprint) const;
  // Releases up to 0.2.0 recorded no objects. Throws 55000 if such a load was the last to read one of these contents.
  void RefuseUnrecorded(std::span<const std::string> names, std::span<const uint64_t> fingerprints) const;

 private:
  std::optional<catalog::Version> Find(uint64_t logged) const;

  catalog::TableId table_;
  catalog::TableName name_;
  catalog::Snapshot& staged_;
  catalog::Snapshot& committed_;
  catalog::ObjectRecord record_;
};

}  // namespace varve::coordinator
